"""This module defines what a worker asks of an inference engine. tests/engines/contract.py tests
it.

An engine has room for one version. The worker decides when that changes, and does the draining,
tagging and refusing. An engine only has to keep one rule: **whatever it yields was made entirely by
the load whose token the request names.** It must check that with the request itself, since a server
can restart between any two calls. The one exception is a request that goes on across versions: see
`PausingEngine`.

The worker calls these methods from its event loop, which they must not block.
"""

import asyncio
import itertools
import secrets
import time
from collections.abc import AsyncGenerator, Awaitable, Callable, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal, Protocol, TypeVar, runtime_checkable

import msgspec

from weightrelay.errors import BadConfig, BadWeights, Unavailable
from weightrelay.weights.adapter import has_adapter
from weightrelay.weights.folder import files_in
from weightrelay.weights.layout import Layout
from weightrelay.weights.parts import WHOLE, Part

T = TypeVar("T")

Json = dict[str, Any]
Route = Literal["completions", "chat/completions"]  # These routes are under /v1/.
# This returns each answer under its host's name, or raises Stale with a host that gave none.
AskOthers = Callable[[Json], Awaitable[dict[str, Json]]]

# This is the `finish_reason` of a choice that was cut short, as in vLLM and SGLang.
UNFINISHED = "abort"
SPANS = "weights_spans"  # This is a key in a choice: see `PausingEngine`.
PROGRESS = "weightrelay_progress"  # This is a key in an answer: see `progress_of`.


async def _at_once() -> None:
    pass


async def _ask_nobody(_: Json) -> dict[str, Json]:
    return {}


@dataclass(frozen=True, slots=True)
class PatchFile:
    """This is a `codec.patch.Patch` in shared memory: the changes from an older version.

    Its memory is reused for later patches. A reader that comes too late gets Corrupt.
    """

    path: Path
    identity: int  # This is `Patch.identity`. An engine must ignore a file with another identity.
    layout: Layout  # Both versions' weights have this layout on this host.
    base_hash: str  # Only an engine that holds the version with this hash may take the patch.


@dataclass(frozen=True, slots=True)
class Load:
    """This describes one verified version in shared memory, or this host's part of it."""

    token: str  # This is random hex, unique even among loads of the same version.
    version: int
    hash: str
    path: Path  # This is a safetensors file.
    layout: Layout  # This is the layout of that file, which has only the weights.
    # This is that file after its header. Writes to this view don't reach the file.
    data: memoryview
    # This folder has the file as model.safetensors, beside any small files of the version.
    folder: Path
    # These name the small files. A cleanup job may delete them, so don't list the folder.
    file_names: tuple[str, ...]
    # This discards any writes to `data`. It blocks, so call it on a thread.
    undo_writes: Callable[[], None] = lambda: None
    # These are the manifest's hashes, for `weights.adapter.base_hash`.
    chunk_hashes: bytes | memoryview = b""
    # The patch leads from the engine's last load to `data`, and may be taken instead of a full
    # load. It is complete, but may leave out a few tensors, which must then be copied from `data`.
    patch: PatchFile | None = None
    # With a patch, the weights in `data`, `path` and `folder` are ready only after this returns.
    # The worker calls it itself, unless the engine says `awaits_data`: see `PatchingEngine`.
    # It raises Unavailable once the host's other engines have needed the buffer for a later
    # version. So an engine that remembers anything of the weights must call it after reading them.
    until_written: Callable[[], Awaitable[object]] = _at_once
    # These fields go into a rollout's tag.
    step: int | None = None
    run: int = 0
    files_hash: str = ""  # This covers only the small files.
    # These fields are for a replica of several hosts.
    # This is the layout of all the weights, to which `chunk_hashes` refers.
    whole_layout: Layout | None = None
    # This calls the other hosts' `answer`, in the order of their parts.
    ask_others: AskOthers = _ask_nobody
    # This is the last load's token, if its requests continue with this load.
    follows: str | None = None

    @property
    def model_layout(self) -> Layout:
        """Returns the layout of the weights on all hosts."""
        return self.whole_layout or self.layout

    def read_files(self) -> dict[str, bytes]:
        """Returns the version's small files by name. It blocks, so call it on a thread."""
        try:
            return files_in(self.folder, self.file_names)
        except FileNotFoundError as error:
            raise Unavailable(f"{error.filename} has been deleted") from None


@dataclass(frozen=True, slots=True)
class Request:
    token: str  # The load with this token must answer the request.
    route: Route
    # This is the client's body, with `model` set to the configured name. Options pass through.
    body: Json
    # This is false if the client wants only token ids. The worker then empties each choice's text.
    wants_text: bool = True
    # The worker sets this event to cut the request short: see `Engine.generate`.
    cut: asyncio.Event = field(default_factory=asyncio.Event)
    across_versions: bool = False  # Only a `PausingEngine` gets such a request.
    wants_progress: bool = False  # See `progress_of`. An engine may ignore it.
    # The reply, and its progress, must begin with these tokens, as if the engine had just drawn
    # them. Their logprobs may be anything. The worker refuses a reply that begins otherwise.
    resumed_ids: tuple[int, ...] = ()

    @property
    def is_chat(self) -> bool:
        return self.route == "chat/completions"

    @property
    def is_streamed(self) -> bool:
        return bool(self.body.get("stream"))

    @property
    def prompt_count(self) -> int:
        """Counts the prompts. vLLM answers each of `prompt_embeds` as one more prompt."""
        fields = () if self.is_chat else ("prompt", "prompt_embeds")
        return sum(_count_prompts(self.body.get(it)) for it in fields) or 1

    def new_envelope(self) -> Json:
        """Returns the fields that the reply, or each of its chunks, begins with."""
        chat_kind = "chat.completion.chunk" if self.is_streamed else "chat.completion"
        return {
            "id": f"{'chatcmpl' if self.is_chat else 'cmpl'}-{secrets.token_hex(12)}",
            "object": chat_kind if self.is_chat else "text_completion",
            "created": int(time.time()),
            "model": self.body["model"],
        }

    def text_field(self, text: str, is_first: bool = True) -> Json:
        """Returns the field of a choice that has its text, or in a stream the next part of it."""
        if not self.is_chat:
            return {"text": text}
        message = ({"role": "assistant"} if is_first else {}) | {"content": text}
        return {"delta" if self.is_streamed else "message": message}


def _count_prompts(given: object) -> int:
    """Counts the prompts in a field, which may be a text, token ids, or a list of either."""
    if isinstance(given, list) and not (given and isinstance(given[0], int)):
        return len(given)
    return 0 if given is None else 1


class Engine(Protocol):
    @property
    def maps_buffer(self) -> bool:
        """Returns True if the engine generates from the buffer itself, which then stays pinned
        until just before the next load. Any other engine must not read the buffer after `load`."""

    async def load(self, load: Load) -> None:
        """Loads a version, and returns once the engine has every tensor and has dropped its caches.

        It starts or restarts whatever it needs, and waits for closed requests to be really gone. No
        `generate` is open meanwhile, unless `load.follows` is set.

        If it raises, or is cancelled at `load_timeout_s`, the engine is taken to hold nothing, and
        `load` is called again. That call must repair anything, and outlast what is left of the last
        call. The error's text is shown to operators.
        """

    def generate(self, request: Request) -> AsyncGenerator[Json, None]:
        """Yields the engine's own answer to the body, to which the worker adds only the tag.

        That is one whole reply, as OpenAI's API has it. If the body says `stream`, it is either
        OpenAI's chunks, or one whole reply all the same, which the worker sends as a chunk.
        If the body says `return_token_ids`, choices have `token_ids` and, as in vLLM, a chat or
        a completion's choice has `prompt_token_ids`. Logprobs are the model's own, before
        temperature and every other option, and only the body may shape the sampling.

        Once `request.cut` is set, which may be before the first token, the engine has 3 s to end
        the answer by itself. Each choice that was still running then has the `finish_reason`
        UNFINISHED, its tokens and logprobs so far, and all their text. Otherwise the client gets
        an error. A cut reaches every running request at once, except those that go on across
        versions, and no other follows it on that load. So an engine that can't pause may abort all.

        If the client has gone, the worker cancels and closes the generator, which must free the
        engine, and promptly. Raises Rejected for a request that is the client's fault, or that it
        would answer wrongly, and Unavailable for anything else, such as a token that it doesn't
        hold, or a server that dies part way.
        """

    async def decode(self, request: Request, prompt_ids: list[int], ids: list[int]) -> Json:
        """Returns what the reply's choice would say if the model had made `ids` after `prompt_ids`.

        That is `{"text": ...}` for a completion, and for a chat `{"message": ...}`, with any
        reasoning and tool calls parsed. `segments` uses this to get the text of a rollout that was
        cut.

        It decodes all of `ids`, which are never empty, and looks for no end token or stop string.
        The body has the request's options, and a chat's messages, but a completion's `prompt` is
        `prompt_ids`. It raises as `generate` does. It must reject a request that a completion of
        its token ids would not have continued rightly, as when its template has stop strings, or
        the server adds a penalty.
        """

    async def holds(self, token: str) -> bool:
        """Returns whether the engine is alive and still has that load. To say why not, it may
        raise.

        The worker asks every second, and after a failure. The answer only makes the worker load
        again, and no tag depends on it.
        """

    async def close(self) -> None:
        """Ends any process that the engine started, because the worker is stopping."""


def progress_of(token: str, prompt_ids: list[int], ids: list[int], logprobs: list[float]) -> Json:
    """Returns a progress report, which lets a rollout survive the loss of its worker.

    `generate` may yield one after each step but the last, if the request `wants_progress`. Such a
    request is for a whole reply of one choice. The load with this `token` has made the new `ids`.
    Only the first report needs `prompt_ids`.
    """
    made = {"token": token, "prompt_ids": prompt_ids, "ids": ids, "logprobs": logprobs}
    return {"choices": [], PROGRESS: made}


def check_takes(engine: Engine, layout: Layout) -> None:
    """Raises if a version has a LoRA adapter that this engine would ignore.

    An engine sets `takes_adapters = True` if it applies or refuses an adapter: see
    `weights.adapter`. Any other engine would serve the bare base.
    """
    if has_adapter(layout) and not getattr(engine, "takes_adapters", False):
        raise BadWeights(
            "it has a LoRA adapter, and this engine doesn't say takes_adapters: use one that does,"
            " or publish with merge_lora=True"
        )


@runtime_checkable
class CheckingEngine(Protocol):
    """An engine may have this method too. Without it, every version is tried."""

    async def check(self, load: Load) -> None:
        """Raises a WeightRelayError that says why, if the engine can tell that a version won't
        load.

        The worker then skips the version. Requests go on meanwhile, and nothing may disturb them.

        Later versions need the buffer of the version being served. So an engine that maps that
        buffer must take a copy before it raises, and have `maps_buffer` false until its next load.
        """


@runtime_checkable
class PausingEngine(Protocol):
    """An engine may have this method too. Without it, the worker refuses `across_versions`.

    Such a request stays open during each load that has `follows`, which has the same layout and
    files as the last. It then goes on as it would have, but from a cache that is computed again.
    It must answer a cut at any time, also while a load hangs and after one has failed.

    Each choice that has a `finish_reason` also has SPANS: a `{"token", "start", "end"}` for each
    load that made some of its tokens, which are counted from the choice's first.
    """

    async def pause(self) -> None:
        """Keeps every request from reading the buffer until the next load. An engine that has its
        own copy should go on generating for as long as it can, and pause in that load."""


def spans_of(makers: list[str]) -> list[Json]:
    """Returns the value for SPANS, given the token of the load that made each output token."""
    spans, end = [], 0
    for token, run in itertools.groupby(makers):
        start, end = end, end + len(list(run))
        spans.append({"token": token, "start": start, "end": end})
    return spans


@runtime_checkable
class PatchingEngine(Protocol):
    """An engine that takes `Load.patch` may have these too, to prepare while the delta arrives.

    It may also say `awaits_data = True`, to get a patch while the worker is still writing that
    version to its buffer. Its `check` and `load` must then await `Load.until_written` before they,
    or its ranks, read any weights from the buffer. The small files are ready at once.
    """

    @property
    def last_load(self) -> str:
        """Says, for `status`, whether the last load was a patch or a full load, and why."""

    async def stage(self, patch: PatchFile) -> None:
        """Reads the patch as it grows, and returns once the engine has all of it or can't use it.

        Requests go on meanwhile, and nothing that serves them may be written, because the version
        may never be committed. The engine may use what it has staged only for a load whose patch
        has the same identity. The worker may cancel the call, or may never make it. If it raises,
        the load is left to cope.
        """


@runtime_checkable
class StartingEngine(Protocol):
    """An engine may have this method too, if it can begin a slow start without the weights."""

    async def start_ahead(self, layout: Layout, files: dict[str, bytes]) -> None:
        """Starts the engine while a new worker is still fetching weights of this layout.

        The small `files` have been verified. The call is cancelled before the first load, which may
        have other files. If it raises, that load is left to report the cause.
        """


@runtime_checkable
class StallingEngine(Protocol):
    """An engine may have this method too, if it can't soon tell a hang from a slow step."""

    def is_stalled(self) -> bool:
        """Returns whether the engine seemed hung at the last `holds`. The worker then takes no new
        request, but cuts none."""


@runtime_checkable
class RestartingEngine(Protocol):
    """An engine may have this method too, if some loads take as long as a start."""

    def would_restart(self) -> bool:
        """Returns whether the version of the last `check` needs a restart. If so, a region's
        workers take turns to load it."""


@runtime_checkable
class MeteredEngine(Protocol):
    """An engine may have this method too, if it can be slow to make the replies of a cut."""

    def worked_s(self) -> float:
        """Returns the CPU time of the thread that makes replies. While that thread is busy, the
        worker waits for longer than 3 s, as long as the next version can still be in time."""


@runtime_checkable
class CachingEngine(Protocol):
    """An engine may have this method too. Without it, the logprob check has its wider limits."""

    def has_plain_cache(self) -> bool:
        """Returns whether the KV cache is known to have 16 bits or more."""


@runtime_checkable
class SpanningEngine(Protocol):
    """An engine needs this method too, to run on a replica of several hosts.

    Each host then has an engine, and each engine's `load` gets its own host's part of the same
    version, under the same token. The first host's is called last, and all parts stay pinned until
    it returns. `holds` and `check` are asked on every host, and only the first gets requests.
    """

    async def answer(self, token: str, question: Json) -> Json:
        """Answers the first host's `Load.ask_others`, or raises Unavailable without that load."""


@dataclass(frozen=True, slots=True)
class Setup:
    """An engine is made from this, which is `[engine]` in cluster.toml for one worker."""

    worker_name: str
    model: str
    options: Mapping[str, Any]
    data_dir: Path  # This is the worker's folder, for logs and the like.
    part: Part = WHOLE
    host: str = "127.0.0.1"  # Other workers reach this machine by this name.
    # This returns the workers' current secrets, if the cluster has any. Any two workers share one.
    shared_keys: Callable[[], list[bytes]] = list
    # This numbers the engines of a host that has several, each with its own `data_dir`.
    number: int | None = None
    host_dir: Path | None = None  # This is then the worker's data folder, which the engines share.
    verdicts_dir: Path | None = None  # The operator may have put the verdicts of self-checks here.

    @property
    def shared_dir(self) -> Path:
        return self.host_dir or self.data_dir

    def options_as(self, kind: type[T]) -> T:
        try:
            return msgspec.convert(self.options, kind)
        except msgspec.ValidationError as error:
            raise BadConfig(f"fix [engine.options]: {error}") from None


# This is called on the worker's event loop, so leave anything slow to the first load.
MakeEngine = Callable[[Setup], Engine]


def describe(error: Exception) -> str:
    """Returns an engine's error as one line for operators."""
    if isinstance(error, TimeoutError):
        return "it does not answer"
    return " ".join(str(error).split())[:500] or type(error).__name__
