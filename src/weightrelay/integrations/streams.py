"""Asking an OpenAI-compatible server, and reading its replies. `server` is its name in errors."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterator, Mapping
from http import HTTPStatus
from pathlib import Path

import aiohttp
import msgspec

from weightrelay.errors import BadConfig, Missing, Rejected, Unavailable
from weightrelay.runtime.tasks import cancel
from weightrelay.worker.engine import Json, Request
from weightrelay.worker.passing import Call, Event

KEEP_ALIVE_S = 3.0  # vLLM and SGLang close an idle connection after 5 s.
_ABORT_EVERY_S = 0.5
_LEAST_STALL_S = 15.0
_OPTION_BYTES = 256 << 10
# What goes into a prompt, which servers tokenize apart from their loops, and lists of token ids.
_MAY_BE_LONG = {"prompt", "messages", "tools", "input_ids", "logit_bias", "allowed_token_ids"}
_MAY_BE_LONG |= {"input", "instructions", "system", "token_ids", "features", "content_parts"}


def key_in(key_file: str) -> str:
    try:
        return Path(key_file).read_text().strip()
    except OSError as error:
        raise BadConfig(f"can't read {key_file}: {error.strerror}; check api_key_file") from None


def stall_s(step_timeout_s: float) -> float:
    """How long a silence may last before new requests are refused. Whoever raises the timeout
    expects long steps."""
    return max(_LEAST_STALL_S, step_timeout_s / 4)


def check_sizes(body: Json) -> None:
    """A server works through words to stop at or avoid on its event loop. Many megabytes of them
    would silence it for so long that it would be taken for dead."""
    options = {name: it for name, it in body.items() if name not in _MAY_BE_LONG}
    if len(msgspec.json.encode(options)) > _OPTION_BYTES:
        raise Rejected(
            f"beside its prompt, a request may have {_OPTION_BYTES >> 10} KiB of options"
        )


@contextlib.asynccontextmanager
async def aborting(
    request: Request | Call, abort: Callable[[], Awaitable[object]]
) -> AsyncIterator[None]:
    """From the request's cut until the block ends, tells the server again and again to abort it.
    Once is not enough: a server ignores that for a request which it is still tokenizing."""

    async def insist() -> None:
        await request.cut.wait()
        while True:
            with contextlib.suppress(Rejected, Unavailable):  # The request itself then fails.
                await abort()
            await asyncio.sleep(_ABORT_EVERY_S)

    insisting = asyncio.create_task(insist())
    try:
        yield
    finally:
        await cancel([insisting])


@contextlib.asynccontextmanager
async def posting(
    server: str,
    session: aiohttp.ClientSession,
    route: str,
    body: Json,
    headers: Mapping[str, str] | None = None,
) -> AsyncIterator[aiohttp.ClientResponse]:
    """Gives a successful reply. Any failure, also in reading that, is Rejected or Unavailable."""
    with broken_as_unavailable(server):
        async with session.post(route, json=body, headers=headers) as reply:
            if reply.status != 200:
                raise await error_of(server, reply.status, reply)
            yield reply


async def getting(
    server: str,
    session: aiohttp.ClientSession,
    route: str,
    headers: Mapping[str, str] | None = None,
) -> tuple[str, bytes]:
    """For `PassingEngine.state`."""
    with broken_as_unavailable(server):
        async with session.get(route, headers=headers) as reply:
            if reply.status == HTTPStatus.NOT_FOUND:
                raise Missing(f"{server} has been started without {route}")
            if reply.status != 200:
                raise await error_of(server, reply.status, reply)
            return reply.headers.get("Content-Type", reply.content_type), await reply.read()


async def read_chunks(server: str, reply: aiohttp.ClientResponse) -> AsyncGenerator[Json, None]:
    async with contextlib.aclosing(read_events(server, reply)) as events:
        async for _, chunk in events:
            if chunk is None:
                await reply.content.read()  # so that the connection is kept
                return
            yield chunk
    raise Unavailable(f"{server}'s reply broke off")


async def read_events(server: str, reply: aiohttp.ClientResponse) -> AsyncGenerator[Event, None]:
    rest = b""
    async for data in reply.content.iter_any():
        *events, rest = (rest + data).split(b"\n\n")
        for event in events:
            name, _, said = event.partition(b"data: ")
            if said == b"[DONE]":
                yield Event(None, None)
            elif said:
                chunk = msgspec.json.decode(said)
                if error := chunk.get("error"):
                    raise _blame(server, error.get("code"), error.get("message"))
                yield Event(name.removeprefix(b"event: ").strip().decode() or None, chunk)


async def error_of(
    server: str, status: int, reply: aiohttp.ClientResponse
) -> Rejected | Unavailable:
    return _blame(server, status, await complaint(reply))


async def complaint(reply: aiohttp.ClientResponse) -> str:
    text = await reply.text()
    with contextlib.suppress(msgspec.DecodeError, KeyError, TypeError, AttributeError):
        said = msgspec.json.decode(text)
        text = str(said.get("error", said)["message"])
    return " ".join(text.split())[:500]


@contextlib.contextmanager
def broken_as_unavailable(server: str) -> Iterator[None]:
    try:
        yield
    except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
        # Its `repr` may have the request's headers, with the server's key.
        raise Unavailable(f"{server} is not answering: {type(error).__name__}: {error}") from None


def _blame(server: str, status: int, message: str) -> Rejected | Unavailable:
    return Rejected(message) if status in (400, 404, 422) else Unavailable(f"{server}: {message}")
