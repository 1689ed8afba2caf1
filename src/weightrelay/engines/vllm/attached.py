"""A vLLM that the user has started: the same server as the worker's own, with another life.

The worker can't start it again with other files, another dtype or room for an adapter. So it
refuses a version that would need that, and says how to start the server.
"""

import asyncio
import contextlib
import json
import os
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

import aiohttp
import msgspec

from weightrelay.config import Seconds
from weightrelay.engines.vllm.adapter import EXPERTS_FLAG, model_for
from weightrelay.engines.vllm.base import Vllm
from weightrelay.engines.vllm.connection import ANSWER_S, Connection
from weightrelay.engines.vllm.fitness import Model
from weightrelay.engines.vllm.self_check import (
    Findings,
    aside,
    decoy_for,
    examine,
    may_see,
    mismatch,
    probe,
)
from weightrelay.engines.vllm.server import Options
from weightrelay.errors import BadConfig, BadWeights, Unavailable
from weightrelay.integrations.fit import Fit, shapes_in
from weightrelay.integrations.reference import Question, Reference
from weightrelay.integrations.streams import KEEP_ALIVE_S, key_in
from weightrelay.integrations.temporary_folder import MOST_SOCKET_BYTES
from weightrelay.integrations.vllm.wire import (
    AS_STARTED,
    CHECKED,
    COMPARE_FILES,
    FIT,
    OWN_FOLDER,
    PROTOCOL,
    REFERENCE,
    UNMOVED,
    UNTESTED,
    Description,
)
from weightrelay.runtime.threads import in_thread
from weightrelay.runtime.writing import replace_file
from weightrelay.weights.adapter import Adapter
from weightrelay.weights.difference import some_of
from weightrelay.worker.engine import Load, Setup

_SOCKET = "unix:"
_PASSED = b"null"  # A verdict is JSON, and says why the reload is wrong.


class AttachedOptions(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    url: str  # of the server itself, and not of a router. `unix:PATH` is for its `--uds`.
    api_key_file: str | None = None
    step_timeout_s: Seconds = Options().step_timeout_s
    self_check: bool = True
    scratch_tensors: list[str] = []
    trusted_settings: list[str] = []


class AttachedVllm(Vllm[Connection]):
    def __init__(self, setup: Setup) -> None:
        if setup.part.count > 1:
            raise BadConfig(
                "the workers of a replica must start their stages of vLLM: leave out url"
            )
        self._options = setup.options_as(AttachedOptions)
        super().__init__(setup, self._options.scratch_tensors)
        self._server = self._connection = _connect(setup, self._options)
        self._told = Description(PROTOCOL)
        self._compared: tuple[object, str | None] = None, None  # the last: of what, and its answer
        self._failure = "", ""  # of the self-check: on which server, and why

    async def check(self, load: Load) -> None:
        try:
            await self._examine()
        except (Unavailable, BadConfig):
            return  # That is no fault of the version's.
        with contextlib.suppress(Unavailable):
            await super().check(load)

    async def load(self, load: Load) -> None:
        await self._examine()
        await super().load(load)

    @property
    def _served_name(self) -> str:
        return self._told.model

    async def _examine(self) -> None:
        try:
            async with asyncio.timeout(max(ANSWER_S, self._options.step_timeout_s)):
                told = await self._connection.describe()
        except TimeoutError:
            raise Unavailable(f"vLLM at {self._options.url} does not answer") from None
        if told.server_id != self._told.server_id:
            self._connection.is_warm, self._loaded, self._placeless = False, None, None
        self._told = told
        if told.doubt:
            raise BadConfig(f"vLLM can't tell which files it has read: {told.doubt}")
        if told.weights == "broken":
            raise Unavailable("a load has broken vLLM's model: see its log, and restart it")
        if told.weights == "loading":
            raise Unavailable("vLLM is still on an earlier load: if that hangs, restart it")

    async def _base_model(self, load: Load) -> Model:
        told = self._told
        started_with = Options(["--dtype", told.dtype, *["--tokenizer"] * told.has_own_tokenizer])
        model = await in_thread(None, Model.of, load, started_with, told.config)
        if "config.json" in model.files:
            if self._compared[0] != (asked := (told.server_id, model.files)):
                self._compared = asked, await self._connection.call(COMPARE_FILES, model.files)
            if name := self._compared[1]:
                raise BadConfig(
                    f"version {load.version} has another {name} than vLLM has read: restart vLLM"
                    " on a folder from `weightrelay export --folder`"
                )
        return model

    async def _model_with(self, adapter: Adapter, model: Model, obstacle: str | None) -> Model:
        told = self._told
        if not told.lora_rank and told.dtype == "float32":
            obstacle = "vLLM has been started without LoRA"
        model = await in_thread(None, model_for, adapter, model, obstacle)
        lacks_experts = EXPERTS_FLAG in model.arguments and not told.takes_experts_lora
        if model.lora_rank > told.lora_rank or lacks_experts:
            raise BadConfig(
                f"for this adapter, start vLLM with {' '.join(model.arguments)}, or if it has no"
                " LoRA for this model, with --dtype float32"
            )
        return model

    def _adapter_folder(self, load: Load) -> Path:
        """Shared memory is the only place that the server must see."""
        number = self._setup.number
        return load.path.with_name("vllm-adapter" if number is None else f"vllm-adapter-{number}")

    async def _fit(self, model: Model) -> Fit:
        asked = {"config": model.config, "shapes": shapes_in(model.layout)}
        return msgspec.convert(await self._connection.call(FIT, asked), Fit)

    async def _checked_server(self, model: Model, load: Load) -> Connection:
        if self._loaded is None and (why := await self._prepare(self._connection, load)):
            raise BadConfig(
                f"vLLM's ranks can't read the worker's shared memory ({why}): run them on this"
                " host, in the worker's group, with its shm_dir mounted under the same path"
            )
        if self._options.self_check and not self._told.is_checked:
            if not await self._has_passed() and (why := await self._why_wrong(load)):
                raise BadConfig(why)
            await self._connection.call(CHECKED, self._told.server_id)
        return self._connection

    async def _compared_setup(self, model: Model) -> object:
        return self._told.setup_hash if self._options.self_check else None

    async def _reference(self, asked: Question, server: Connection, load: Load) -> Reference:
        """The worker's own environment may have no transformers."""
        return msgspec.convert(await server.call(REFERENCE, asked), Reference)

    async def _has_passed(self) -> bool:
        """Looks at each try, so a server that waits for a verdict needs no restart to get one."""
        return await in_thread(None, self._verdicts.find, self._told.setup_hash) == _PASSED

    async def _why_wrong(self, load: Load) -> str | None:
        if self._failure[0] != self._told.server_id and (why := await self._check_reload(load)):
            self._failure = self._told.server_id, why
        return self._failure[1] if self._failure[0] == self._told.server_id else None

    async def _check_reload(self, load: Load) -> str | None:
        """Says why its reload can't be trusted, if so.

        What a server keeps of the weights that it started on is right for those, so only a start on
        dummies shows all that is stale. Its verdict stands for later starts of the same setup.
        """
        setup_hash, fresh = self._told.setup_hash, await self._fresh_answer(load)
        verdict = await in_thread(None, self._verdicts.find, setup_hash)
        if verdict == _PASSED:  # Another server of this host has just shown it.
            return None
        if self._told.began_on_dummies:
            why = await self._compare_with(fresh, load)
            await in_thread(None, self._verdicts.keep, setup_hash, json.dumps(why).encode())
            return why
        with contextlib.suppress(ValueError):
            return f"at its last start with --load-format dummy, {json.loads(verdict or b'')}"
        if untested := await self._connection.call(UNTESTED):
            return (
                f"the self-check of {untested} needs a second start: restart vLLM once with the"
                " same folder and arguments, and --load-format dummy. Or put the verdict of a host"
                f" that has done so into {self._verdicts.given}"
            )
        return await self._compare_with(fresh, load)

    async def _compare_with(self, fresh: Findings, load: Load) -> str | None:
        """It goes by the weights in the server's own folder, since the version that those were has
        usually been replaced by now."""
        server, own = self._connection, aside(load, OWN_FOLDER)
        try:
            await self._fill(server, decoy := decoy_for(own))
            await probe(server, decoy.token, may_see(fresh))
            unmoved = await server.call(UNMOVED)
            await self._fill(server, own)
        except BadWeights as error:
            return f"for the self-check, vLLM can't load its own folder again: {error.__cause__}"
        if unmoved:
            return (
                f"vLLM's reload leaves {some_of(unmoved)} as it started, which may be a copy of its"
                " first weights. To find out, start it on the same folder with --load-format dummy"
            )
        reloaded = await examine(server, own.token, may_see(fresh))
        return mismatch(reloaded, fresh, self._options.scratch_tensors)

    async def _fresh_answer(self, load: Load) -> Findings:
        """It is kept for a worker that stops in the check, and for a later start on dummies."""
        path = self._folder / "fresh" / f"{self._told.setup_hash}-{self._told.folder_hash}"
        answer: Findings | None = None
        with contextlib.suppress(OSError, msgspec.DecodeError):
            answer = msgspec.json.decode(await in_thread(None, path.read_bytes), type=Findings)
        if self._told.weights == "own":
            await self._fill(self._connection, started := aside(load, AS_STARTED))
            answer = await examine(self._connection, started.token, may_see(answer))
            await _keep(path, answer)
        if answer is None:
            raise BadConfig(
                "the self-check needs a vLLM that has just started on its folder's weights: restart"
                " it, without --load-format dummy, or set self_check = false"
            )
        return answer


async def _keep(path: Path, found: object) -> None:
    data = json.dumps(msgspec.to_builtins(found)).encode()
    with contextlib.suppress(OSError):  # A full disk must not keep it from serving.
        path.parent.mkdir(parents=True, exist_ok=True)
        await in_thread(None, partial(replace_file, path, data, durable=False))


def _connect(setup: Setup, options: AttachedOptions) -> Connection:
    key = key_in(options.api_key_file) if options.api_key_file else None
    url = options.url
    connector: aiohttp.BaseConnector
    if url.startswith(_SOCKET):
        path, url = url.removeprefix(_SOCKET), "http://vllm"
        if len(os.fsencode(path)) > MOST_SOCKET_BYTES:
            raise BadConfig(
                f"a socket's path may have only {MOST_SOCKET_BYTES} bytes: give vLLM's --uds, and"
                " url in [engine.options], a shorter one"
            )
        connector = aiohttp.UnixConnector(path, limit=0, keepalive_timeout=KEEP_ALIVE_S)
    elif urlsplit(url).scheme in ("http", "https") and urlsplit(url).path in ("", "/"):
        connector = aiohttp.TCPConnector(limit=0, keepalive_timeout=KEEP_ALIVE_S)
    else:
        raise BadConfig(f"give url in [engine.options] as http://HOST:PORT or {_SOCKET}PATH")
    return Connection(setup, options.step_timeout_s, url, connector, options.trusted_settings, key)
