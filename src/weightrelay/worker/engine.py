"""What a worker asks of an inference engine. tests/engines/contract.py holds each one to it.

An engine has room for one version. The worker decides when that changes, and does the draining,
tagging and refusing. An engine only has to keep one rule: **a chunk that it yields was made
entirely by the load whose token the request names.** It must check that with the request itself,
since a server can restart between any two calls.

The worker calls from its event loop, which nothing here may block.
"""

from collections.abc import AsyncGenerator, Callable, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal, Protocol, TypeVar, runtime_checkable

import msgspec

from weightrelay.errors import BadConfig, Unavailable
from weightrelay.weights.folder import files_in
from weightrelay.weights.layout import Layout

T = TypeVar("T")

Json = dict[str, Any]
Route = Literal["completions", "chat/completions"]  # under /v1/

WITHHELD = "withheld"  # a key of a streamed choice: see `Engine.generate`
FINAL_MESSAGE = "final_message"  # another


@dataclass(frozen=True, slots=True)
class Load:
    """One version, verified, in shared memory."""

    token: str  # Random hex. No other load has it, not even one of the same version.
    version: int
    hash: str
    path: Path  # a safetensors file
    layout: Layout  # of that file: the weights alone
    data: memoryview  # that file after its header. What is written to it doesn't reach the file.
    folder: Path  # It again, as model.safetensors, beside the version's small files, if it has any.
    file_names: tuple[str, ...]  # of those. A cleaner may delete them, so don't list the folder.
    undo_writes: Callable[[], None] = lambda: None  # to `data`. It blocks, so call it on a thread.

    def read_files(self) -> dict[str, bytes]:
        """The version's small files, by name. It blocks, so call it on a thread."""
        try:
            return files_in(self.folder, self.file_names)
        except FileNotFoundError as error:
            raise Unavailable(f"{error.filename} has been deleted") from None


@dataclass(frozen=True, slots=True)
class Request:
    token: str  # of the load that must answer it
    route: Route
    body: Json  # The client's, with `model` set to the configured name. Options pass through.


class Engine(Protocol):
    @property
    def maps_buffer(self) -> bool:
        """If it generates from the buffer itself, which then stays pinned until just before the
        next load. Otherwise it takes a copy, and may not read the buffer after `load`."""

    async def load(self, load: Load) -> None:
        """Returns only when the engine holds every tensor and has dropped its caches. Starts or
        restarts whatever it needs, and waits for closed requests to be really gone.

        No `generate` is open meanwhile. If it raises, or is cancelled at `load_timeout_s`, the
        engine is taken to hold nothing, and it is called again: that call must then repair
        anything, and outlast what is left of the last. The error's text is shown to operators.
        """

    def generate(self, request: Request) -> AsyncGenerator[Json, None]:
        """Yields OpenAI's streamed chunks as tokens are made, whatever the body's `stream` says, so
        that the worker always has the tokens so far. It joins them for a client that doesn't
        stream. An option that can't be streamed may be answered by one whole reply instead.
        If the client doesn't stream, a chat's chunks may be followed by one, which replaces all
        of them but their logprobs. And a choice's last may have a `FINAL_MESSAGE`, which stands for
        its deltas if the others are cut.

        Each choice ends with a `finish_reason`. A last chunk has `usage`. Choices have `token_ids`,
        and the first chunk `prompt_token_ids`, if the body says `return_token_ids`, as in vLLM.
        Text may lag its tokens, since it could begin a stop string. The choice must then give all
        that is lagging, as `WITHHELD: {"text": ...}` or under its delta's field. The worker keeps
        that from the client, unless the request is cut there.

        To stop it, the worker cancels and closes the generator, which must free the engine, and
        promptly. Raises Rejected for a request that is the client's fault, and Unavailable for
        anything else, a token that it doesn't hold included.
        """

    async def holds(self, token: str) -> bool:
        """Whether it is alive and still has that load. Asked every second, and after a failure.
        It only makes the worker load again: no tag depends on it."""

    async def close(self) -> None:
        """The worker is stopping. Ends any process that the engine started."""


@runtime_checkable
class CheckingEngine(Protocol):
    """An engine may have this method too. Without it, every version is tried."""

    async def check(self, load: Load) -> None:
        """Raises a WeightRelayError that says why, if it can tell that this version won't load.
        The worker then skips the version. Requests go on meanwhile, and nothing may disturb them.

        Later versions need the buffer of the one that it serves. So an engine that maps that buffer
        must take a copy before it raises, and have `maps_buffer` false until its next load.
        """


@runtime_checkable
class StallingEngine(Protocol):
    """An engine may have this method too, if it can't soon tell a hang from a slow step."""

    def is_stalled(self) -> bool:
        """As of the last `holds`. The worker then takes no new request, but cuts none."""


@runtime_checkable
class HurryingEngine(Protocol):
    """An engine may have this method too, if a request may have more to give at a cut."""

    def hurry(self, request: Request) -> bool:
        """Every running request is being cut. Returns true if this one will now end by itself, with
        its tokens so far. The worker then gives it a moment before it closes the generator."""


@dataclass(frozen=True, slots=True)
class Setup:
    """What an engine is made from: `[engine]` in cluster.toml, for one worker."""

    worker_name: str
    model: str
    options: Mapping[str, Any]
    data_dir: Path  # the worker's, for logs and the like

    def options_as(self, kind: type[T]) -> T:
        try:
            return msgspec.convert(self.options, kind)
        except msgspec.ValidationError as error:
            raise BadConfig(f"fix [engine.options]: {error}") from None


# Called on the worker's event loop. Leave anything slow to the first load.
MakeEngine = Callable[[Setup], Engine]
