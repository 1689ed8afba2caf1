"""What a worker asks of an inference engine. tests/engines/contract.py holds each one to it.

An engine has room for one version. The worker decides when that changes, and does the draining,
tagging and refusing. An engine only has to keep one rule: **a chunk that it yields was made
entirely by the load whose token the request names.** It must check that with the request itself,
since a server can restart between any two calls.

The worker calls from its event loop, which nothing here may block.
"""

from collections.abc import AsyncGenerator, Awaitable, Callable, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal, Protocol, TypeVar, runtime_checkable

import msgspec

from weightrelay.errors import BadConfig
from weightrelay.weights.layout import WEIGHTS_FILE, Layout
from weightrelay.weights.parts import WHOLE, Part

T = TypeVar("T")

Json = dict[str, Any]
Route = Literal["completions", "chat/completions"]  # under /v1/
# Gives each answer under its host's name. Raises Unavailable, naming a host that gave none.
AskOthers = Callable[[Json], Awaitable[dict[str, Json]]]


async def _ask_nobody(_: Json) -> dict[str, Json]:
    return {}


@dataclass(frozen=True, slots=True)
class Load:
    """One version, or this host's part of it, verified, in shared memory."""

    token: str  # Random hex. No other load has it, not even one of the same version.
    version: int
    hash: str
    path: Path  # a safetensors file
    layout: Layout  # of that file: the weights alone
    data: memoryview  # that file after its header. Never write to it.
    folder: Path  # It again, as model.safetensors, beside the version's small files, if it has any.
    model_layout: Layout | None = None  # of all the weights, in case `layout` is only a part's
    # Puts a question to `answer` on the replica's other hosts, in the order of their parts.
    ask_others: AskOthers = _ask_nobody

    def read_files(self) -> dict[str, bytes]:
        """The version's small files, by name. It blocks, so call it on a thread."""
        return {f.name: f.read_bytes() for f in self.folder.iterdir() if f.name != WEIGHTS_FILE}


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

        Each choice ends with a `finish_reason`. A last chunk has `usage`. Choices have `token_ids`,
        and the first chunk `prompt_token_ids`, if the body says `return_token_ids`, as in vLLM.

        To stop it, the worker cancels and closes the generator, which must free the engine, and
        promptly. Raises Rejected for a request that is the client's fault, and Unavailable for
        anything else, a token that it doesn't hold included.
        """

    async def holds(self, token: str) -> bool:
        """Whether it is alive and still has that load. Asked every second, and after a failure.
        It only makes the worker load again: no tag depends on it. To say why not, it may raise."""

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
class SpanningEngine(Protocol):
    """An engine needs this method too, to run on a replica of several hosts.

    Each host then has an engine, and each engine's `load` gets its own host's part of the same
    version, under the same token. The first host's is called last, and all parts stay pinned until
    it returns. `holds` is asked on every host, and `check` and `generate` only on the first.
    """

    async def answer(self, token: str, question: Json) -> Json:
        """To the first host's `Load.ask_others`. Raises Unavailable unless it has that load."""


@dataclass(frozen=True, slots=True)
class Setup:
    """What an engine is made from: `[engine]` in cluster.toml, for one worker."""

    worker_name: str
    model: str
    options: Mapping[str, Any]
    data_dir: Path  # the worker's, for logs and the like
    part: Part = WHOLE
    host: str = "127.0.0.1"  # this machine, as other workers reach it

    def options_as(self, kind: type[T]) -> T:
        try:
            return msgspec.convert(self.options, kind)
        except msgspec.ValidationError as error:
            raise BadConfig(f"fix [engine.options]: {error}") from None


# Called on the worker's event loop. Leave anything slow to the first load.
MakeEngine = Callable[[Setup], Engine]


def describe(error: Exception) -> str:
    """An engine's error, as one line for operators."""
    if isinstance(error, TimeoutError):
        return "it does not answer"
    return " ".join(str(error).split())[:500] or type(error).__name__
