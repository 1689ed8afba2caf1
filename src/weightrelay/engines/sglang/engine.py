"""This module loads versions into an SGLang server, and passes on its replies.

SGLang is always asked for a whole reply. Its streams can repeat or lose text, have no token ids in
a chat, and don't say which weights made them. A whole reply has the server's `weight_version`. That
*label* was only ever given to one process, in the very call that gave it the weights.
"""

import asyncio
import contextlib
import sys
from collections import defaultdict
from collections.abc import AsyncGenerator, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from weightrelay.config import Seconds
from weightrelay.engines.patches import FULL, Observation, Patches
from weightrelay.engines.sglang import decoding, logprobs
from weightrelay.engines.sglang.across import Across
from weightrelay.engines.sglang.adapter import Lora, unload_adapters
from weightrelay.engines.sglang.departures import check_computes_as_configured
from weightrelay.engines.sglang.endings import heed_endings
from weightrelay.engines.sglang.examining import checksums, observe, score
from weightrelay.engines.sglang.fitness import Fitness
from weightrelay.engines.sglang.folder import Folder, check_unchanged
from weightrelay.engines.sglang.native import OTHER_ROUTES, Generate, choice_of
from weightrelay.engines.sglang.probe import Findings, Probe
from weightrelay.engines.sglang.ranks import Base, SglangRanks
from weightrelay.engines.sglang.requests import check_gives_own_logprobs, check_request
from weightrelay.engines.sglang.server import Server, check_label
from weightrelay.engines.sglang.settings import PLAIN_CACHES, SANITIZE, Settings
from weightrelay.errors import BadConfig, BadWeights, Rejected, Unavailable
from weightrelay.integrations.fit import Fit, fit_in, shapes_in
from weightrelay.integrations.patch_orders import Offer
from weightrelay.integrations.precision import dtype_for
from weightrelay.integrations.reference import (
    Comparisons,
    Question,
    Reference,
    reference_in,
)
from weightrelay.integrations.scrub import Scrub
from weightrelay.integrations.sglang.wire import (
    BEFORE_HASH,
    RESUMED,
    TELLS_STEPS,
    WOULD_ROUND,
    Manifest,
    public_name,
)
from weightrelay.integrations.small_files import Comparer
from weightrelay.integrations.streams import aborting, stall_s
from weightrelay.integrations.verdicts import Verdicts
from weightrelay.runtime.tasks import cancel
from weightrelay.runtime.threads import in_thread
from weightrelay.weights.adapter import base_hash, base_hash_of_data, base_of, has_adapter
from weightrelay.weights.layout import Layout
from weightrelay.worker.engine import PROGRESS, Json, Load, PatchFile, Request, Setup, progress_of
from weightrelay.worker.passing import Call, Event

_IDLE_WAIT_S = 30
_WHOLE: Json = {"stream": False, "stream_options": None, "return_token_ids": True}
_TRIAL: Json = {"prompt": "Hello, and how are you?", "max_tokens": 1, "temperature": 0}


class Options(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    model_dir: str  # The server is started on this folder.
    api_key_file: str
    url: str = "http://127.0.0.1:30000"  # This must be the server itself, and not a router.
    python: str = sys.executable  # This Python must have transformers and weightrelay.
    # The default is the version's own folder, which SGLang must reach anyway.
    scratch_dir: str | None = None
    step_timeout_s: Seconds = 60.0  # After this a step is taken to hang, and its requests fail.
    # This compares logprobs with transformers', once for each configuration.
    self_check: bool = True
    trusted_settings: tuple[str, ...] = ()  # These are allowed, beyond the known safe settings.


@dataclass(frozen=True, slots=True)
class _Plan:
    """This is a version that has passed every check that doesn't disturb the server."""

    settings: Settings
    fitness: Fitness
    findings: Findings
    lora: Lora | None
    folder_hash: str
    scratch_dir: Path
    manifest: Manifest

    def label(self, token: str) -> str:
        return _label_of(self.folder_hash, token)


def _label_of(folder_hash: str, token: str) -> str:
    return f"{token}{BEFORE_HASH}{folder_hash}"


@dataclass(frozen=True, slots=True)
class _Held:
    token: str
    label: str  # This is of the load that gave the server its base, which may be an earlier load.
    base_hash: str | None  # This is set if the version has an adapter.
    adapter: str | None  # This is the adapter's name on the server.
    settings: Settings
    vocabulary_size: float
    ends: frozenset[int | str]
    sees: bool
    has_template_stops: bool


class SglangEngine:
    maps_buffer = False
    takes_adapters = True
    awaits_data = True  # Whatever reads the buffer must first await `Load.until_written`.
    other_routes = OTHER_ROUTES

    def __init__(self, setup: Setup) -> None:
        self._options = setup.options_as(Options)
        self._server = Server(self._options.url, self._options.api_key_file)
        self._comparer = Comparer(self._options.python, heeds_all=True)
        self._held: _Held | None = None
        self._silence_s = 0.0
        verdicts = Verdicts.of(setup, "sglang")
        self._comparisons = Comparisons("SGLang", "Use another engine", verdicts)
        self._scrub = Scrub()
        self._update: asyncio.Task[_Held] | None = None
        self._abort: asyncio.Task[None] | None = None
        self._fits: dict[tuple[bytes, Layout], Fit] = {}
        self._findings = defaultdict[tuple[str, ...], Findings](Findings)
        self._patches, self._base = Patches(), Base()
        self._across = Across()
        self._ranks: SglangRanks | None = None  # These are as of the last load.

    @property
    def last_load(self) -> str:
        return self._patches.last_load

    async def stage(self, patch: PatchFile) -> None:
        if self._ranks:
            await self._patches.stage(self._ranks, patch)

    async def observe(self, load: Load) -> Observation:
        """Examines the server, which must hold that load, as the trial of patches does."""
        self._holding(load.token)
        assert self._ranks
        return await self._ranks.observe(load)

    async def check(self, load: Load) -> None:
        with contextlib.suppress(Unavailable, Rejected):  # Neither is the version's fault.
            plan = await self._plan(load)
            await self._patches.finish_staging(ranks := self._ranks_for(plan), load)
            if load.patch and await ranks.suffices(Offer.of(load.patch)):
                return
        await load.until_written()  # Otherwise the pause would wait for the buffer.

    async def pause(self) -> None:
        """Does nothing. SGLang has its own copy of the weights, so requests go on until the
        load."""

    async def load(self, load: Load) -> None:
        self._across.begin_load(load)
        last, self._held = None if self._scrub.found_rot else self._held, None
        if self._scrub.found_rot:
            self._patches.forget("the engine's weights were damaged in memory")
        await self._scrub.end()
        # SGLang can't be told to stop an update, and two at once could finish in either order.
        # A late abort would end the next version's requests.
        if self._update:
            await asyncio.wait([self._update])
        plan = await self._plan(load)
        await self._across.interrupt()
        if self._abort:
            await asyncio.wait([self._abort])
        self._update = asyncio.create_task(self._replace_weights(plan, last))
        try:
            held = await asyncio.shield(self._update)
        except Rejected as error:
            if WOULD_ROUND in str(error):
                raise BadWeights(str(error)) from None
            raise Unavailable(f"SGLang did not load version {load.version}: {error}") from None
        await self._try(held, plan)
        self._held, self._silence_s = held, 0.0
        self._scrub.begin(partial(checksums, self._server, held.label, plan.findings))
        self._across.end_load(partial(self._answer, held))

    async def holds(self, token: str) -> bool:
        self._scrub.check()
        with contextlib.suppress(Unavailable, BadConfig):
            is_held = await self._server.label() == self._holding(token).label
            self._silence_s = self._server.silence_s()
            return is_held and self._silence_s < self._options.step_timeout_s
        return False

    def has_plain_cache(self) -> bool:
        return self._held is not None and self._held.settings.get("kv_cache_dtype") in PLAIN_CACHES

    def is_stalled(self) -> bool:
        return self._silence_s >= stall_s(self._options.step_timeout_s)

    async def generate(self, request: Request) -> AsyncGenerator[Json, None]:
        if request.across_versions:
            answers = self._across.generate(request)
        else:
            answers = self._answer(self._holding(request.token), request)
        async with contextlib.aclosing(answers):
            async for answer in answers:
                yield answer if PROGRESS in answer else _with_ids_as_asked(answer, request)

    async def decode(self, request: Request, prompt_ids: list[int], ids: list[int]) -> Json:
        held = self._holding(request.token)
        with_ids = request.body | {"input_ids": prompt_ids + ids}
        check_request(with_ids, held.settings, held.vocabulary_size, held.sees)
        if request.route == "chat/completions":
            decoding.check_goes_on_by_ids(request.body, held.settings, held.has_template_stops)
        said = await decoding.decoded(self._server, held.settings, request, prompt_ids, ids)
        check_label(await self._server.label(), held.label)
        return said

    async def state(self, path: str) -> tuple[str, bytes]:
        return await self._server.state(path)

    async def pass_on(self, call: Call) -> AsyncGenerator[Json | Event, None]:
        held = self._holding(call.token)
        if OTHER_ROUTES[call.path] == "reading":
            said = await self._server.post(call.path, call.body)
            check_label(await self._server.label(), held.label)
            yield said
            return
        asked = Generate.of(call.body)
        request = Request(call.token, "completions", asked.as_completion(), cut=call.cut)
        if asked.return_logprob:
            check_gives_own_logprobs(request.body, held.settings)
        await self._check_request(held, request)
        async with aborting(request, self._abort_all):
            said = await self._post(held, call.path, asked.for_server())
        self._scrub.check()
        for reply in (replies := said if isinstance(said, list) else [said]):
            check_label(reply["meta_info"].pop("weight_version"), held.label)
            reply["meta_info"].pop("weight_versions", None)
            choice = choice_of(reply)
            logprobs.check_draws(choice, len(choice["token_ids"]), held.vocabulary_size)
            await heed_endings(self._server, [choice], request.body, held.ends)
            asked.finish(reply, choice)
        for index, reply in enumerate(replies if asked.stream else ()):
            yield Event(None, reply | ({} if reply is said else {"index": index}))
        yield Event(None, None) if asked.stream else said

    async def close(self) -> None:
        await cancel([task for task in (self._update, self._abort) if task])
        await self._scrub.end()
        await self._server.close()

    # These methods load a version.

    async def _plan(self, load: Load) -> _Plan:
        folder = await in_thread(None, Folder.read, Path(self._options.model_dir))
        carried = await in_thread(None, load.read_files)
        own = await in_thread(None, folder.counterparts, carried)
        if name := await self._comparer.differing_file(own, carried):
            raise BadConfig(
                f"version {load.version} has another {name} than {folder.path}: stop SGLang,"
                " replace that folder by `weightrelay export --folder`, and start it again"
            )
        settings = await Settings.of(self._server)
        settings.check(bool(folder.quantized_by), self._options.trusted_settings)
        await in_thread(None, folder.check_is_the_servers, settings.told)
        check_computes_as_configured(folder.config, await self._server.context_length())
        last_hash = (await self._server.label()).partition(BEFORE_HASH)[2]
        folder_hash = await in_thread(
            None, check_unchanged, folder.path, folder.files, last_hash, settings.told
        )
        base = await in_thread(None, base_of, load.layout)
        dtype = dtype_for(base, settings.dtype(folder.config))
        if has_adapter(load.layout):
            await load.until_written()
        lora = await in_thread(None, Lora.of, load, folder.config, settings, dtype)
        fitness = Fitness(load, folder, await self._fit(folder, base), dtype)
        if await in_thread(None, lambda: fitness.reads_weights):
            await load.until_written()
        await in_thread(None, fitness.check_names)
        if fitness.fit.unknown or folder.quantized_by:
            folders_fit = await self._fit(folder, folder.layout)
            await in_thread(None, fitness.check_lacks_nothing_of_folder, folders_fit)
        findings = self._findings[*settings.launch, folder_hash]
        await in_thread(None, fitness.check_against, findings)
        scratch_dir = Path(self._options.scratch_dir or load.folder)
        manifest = await in_thread(None, lambda: Manifest(fitness.withheld, fitness.ties))
        return _Plan(settings, fitness, findings, lora, folder_hash, scratch_dir, manifest)

    def _ranks_for(self, plan: _Plan) -> SglangRanks:
        observing = partial(observe, self._server, plan.settings, plan.findings)
        labelled = partial(_label_of, plan.folder_hash)
        start = plan.settings.start
        return SglangRanks(self._server, start, self._base, labelled, observing, plan.manifest)

    async def _fit(self, folder: Folder, layout: Layout) -> Fit:
        key = folder.files["config.json"], layout
        if key not in self._fits:
            try:
                fit = await fit_in(self._options.python, folder.config, shapes_in(layout))
            except OSError as error:
                raise BadConfig(
                    "the worker needs transformers, to tell which tensors config.json calls for:"
                    f" install it, or set python in [engine.options] ({error})"
                ) from None
            self._fits = dict([*self._fits.items()][-3:]) | {key: fit}
        return self._fits[key]

    async def _replace_weights(self, plan: _Plan, last: _Held | None) -> _Held:
        server, load, folder = self._server, plan.fitness.load, plan.fitness.folder
        # SGLang goes on with a closed request for a while, and can't flush until that has ended.
        await server.abort_all()
        await server.post(f"/flush_cache?timeout={_IDLE_WAIT_S}", {})
        await unload_adapters(server)
        label, own_hash = await self._replace_base(plan, last)
        if plan.lora:
            await plan.lora.load_into(server, plan.scratch_dir)
        has_template_stops = await decoding.has_built_in_template(server)
        # SGLang may have been restarted with other settings since the plan was made.
        if (await Settings.of(server)).launch != plan.settings.launch:
            raise Unavailable("SGLang has been restarted")
        skipped = await in_thread(None, plan.fitness.skipped, plan.findings)
        return _Held(
            load.token,
            label,
            own_hash,
            public_name(plan.lora.name) if plan.lora else None,
            plan.settings,
            folder.vocabulary_size,
            folder.end_tokens(),
            set(skipped).isdisjoint(plan.fitness.fit.towers),
            has_template_stops,
        )

    async def _replace_base(self, plan: _Plan, last: _Held | None) -> tuple[str, str | None]:
        """Returns the server's label, and the base's hash if there is an adapter."""
        load = plan.fitness.load
        if plan.lora and last and last.label == await self._server.label():
            wanted = await in_thread(None, base_hash, load.layout, load.chunk_hashes)
            if wanted == last.base_hash:
                self._patches.last_load = "adapter"
                return last.label, last.base_hash
        self._scrub.forget()
        probed = await in_thread(None, lambda: plan.fitness.probed)
        probe = Probe(
            self._server, plan.label, plan.scratch_dir, bool(plan.fitness.folder.quantized_by)
        )
        await probe.extend(plan.findings, probed)
        await in_thread(None, plan.fitness.check_against, plan.findings)
        label = plan.label(load.token)
        self._ranks = self._ranks_for(plan)
        if not plan.lora:
            await self._patches.load(self._ranks, load)
            return public_name(label), None
        self._patches.forget("the engine held an adapter")
        await self._server.update(load.folder, label, manifest=plan.manifest)
        self._patches.last_load = FULL + "it has an adapter"
        own_hash = await in_thread(None, base_hash_of_data, load.layout, load.data)
        await load.until_written()  # This raises if the buffer has been overwritten meanwhile.
        return public_name(label), own_hash

    async def _try(self, held: _Held, plan: _Plan) -> None:
        try:
            # Without this setting, NaN logits kill the server or fail the request anyway.
            if held.settings.is_on(SANITIZE):
                async for _ in self._ask(held, Request(held.token, "completions", _TRIAL)):
                    pass
            if self._options.self_check:
                await self._compare_with_transformers(held, plan)
        except logprobs.NoTokenToPick:
            raise BadWeights(
                "its logits are NaN, and SGLang would sample at random: roll it back"
            ) from None
        except Rejected as error:  # Some kinds of speculative decoding give no logprobs.
            raise BadConfig(
                f"SGLang must give a token with its logprob, and said: {error}"
            ) from None

    async def _compare_with_transformers(self, held: _Held, plan: _Plan) -> None:
        setup, load = (*plan.settings.launch, plan.folder_hash), plan.fitness.load
        if not self._comparisons.is_due(setup, load):
            return
        await load.until_written()
        tokens, scores = await score(self._server, held.label, held.settings)
        if plan.settings.get("kv_cache_dtype") in PLAIN_CACHES:
            asked = Question(plan.fitness.folder.config, str(load.path), tokens)
            compute = partial(reference_in, self._options.python, {}, asked)
            reference = await self._comparisons.reference(asked, load, compute)
        else:
            reference = Reference(unknown="its cache is quantized")
        self._comparisons.judge(setup, load, scores, reference)

    # These methods answer requests.

    def _holding(self, token: str) -> _Held:
        if self._held is None or self._held.token != token:
            raise Unavailable("SGLang does not hold that version")
        return self._held

    async def _answer(self, held: _Held, request: Request) -> AsyncGenerator[Json, None]:
        """Yields any progress, and then the reply with all of its token ids."""
        wanted = request.body.get("logprobs")
        if wants_logprobs := bool(wanted) if request.is_chat else wanted is not None:
            check_gives_own_logprobs(request.body, held.settings)
        await self._check_request(held, request)
        async with (
            aborting(request, self._abort_all),
            contextlib.aclosing(self._ask(held, request)) as answers,
        ):
            async for reply in answers:
                if "choices" not in reply:
                    scores = reply["logprobs"] if wants_logprobs else []
                    yield progress_of(held.token, reply["prompt_ids"], reply["ids"], scores)
        self._scrub.check()
        yield reply

    async def _check_request(self, held: _Held, request: Request) -> None:
        check_request(request.body, held.settings, held.vocabulary_size, held.sees)
        await decoding.check_prompts_end_whole(self._server, request)
        await decoding.check_no_prompt_is_empty(self._server, request)

    async def _ask(self, held: _Held, request: Request) -> AsyncGenerator[Json, None]:
        """Yields any steps of the request's progress, and then the reply."""
        route, body = request.route, request.body
        if body.get("include_stop_str_in_output"):  # SGLang would ignore vLLM's name for this.
            body = body | {"no_stop_trim": True}
        asked = logprobs.with_likeliest(route, body) | _WHOLE
        asked.pop("model", None)  # SGLang would take what follows a colon in it for an adapter.
        ours: Json = {TELLS_STEPS: True} if request.wants_progress else {}
        if ours := ours | ({RESUMED: request.resumed_ids} if request.resumed_ids else {}):
            asked["custom_params"] = (body.get("custom_params") or {}) | ours
        asked["lora_path"] = held.adapter
        answers = self._server.generate(f"/v1/{route}", asked, request.wants_progress)
        with _blaming(held):
            async with contextlib.aclosing(answers):
                async for reply in answers:
                    if "choices" not in reply:
                        check_label(reply["label"], held.label)
                        logprobs.check_step(reply, held.vocabulary_size)
                        yield reply
        check_label(reply.pop("metadata")["weight_version"], held.label)
        for choice in reply["choices"]:
            ids = choice.setdefault("token_ids", choice.get("response_token_ids"))
            logprobs.check_draws(choice, len(ids), held.vocabulary_size)
            logprobs.drop_unasked(choice, len(ids), route, body)
        await heed_endings(self._server, reply["choices"], body, held.ends)
        yield reply | {"model": body.get("model")}

    async def _post(self, held: _Held, path: str, body: Json) -> Any:
        with _blaming(held):
            return await self._server.post(path, body | {"lora_path": held.adapter})

    async def _abort_all(self) -> None:
        """Aborts all requests. A cut reaches every request at once, so they share one call."""
        if self._abort is None or self._abort.done():
            self._abort = asyncio.create_task(self._server.abort_all())
        await asyncio.shield(self._abort)


@contextlib.contextmanager
def _blaming(held: _Held) -> Iterator[None]:
    try:
        yield
    except (Rejected, Unavailable) as error:
        if "Grammar" in str(error):  # SGLang reports a grammar's dead end as its own fault.
            raise Rejected(str(error)) from None
        if held.adapter and held.adapter in str(error):
            raise Unavailable("SGLang has lost that version's adapter") from None
        raise


def _with_ids_as_asked(reply: Json, request: Request) -> Json:
    body = request.body
    if not body.get("return_token_ids"):
        for choice in reply["choices"]:
            del choice["token_ids"]
            choice.pop("response_token_ids", None)
            if not body.get("return_prompt_token_ids"):
                choice.pop("prompt_token_ids", None)
    elif request.route == "chat/completions":
        reply["prompt_token_ids"] = reply["choices"][0].get("prompt_token_ids")
    return reply
