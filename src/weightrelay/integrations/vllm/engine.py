"""The worker's side of vLLM.

A server is only trusted while its state is known. One whose load broke off, for whatever reason,
is killed at once: so no load finishes late, or reads a buffer that the worker has moved on from.
"""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, AsyncIterator, Iterator

import aiohttp
import msgspec

from weightrelay.errors import BadWeights, Rejected, Unavailable
from weightrelay.integrations.vllm.gate import LOAD, TOKEN_HEADER, UNFIT
from weightrelay.integrations.vllm.server import Options, Server
from weightrelay.weights.layout import WEIGHTS_FILE
from weightrelay.worker.engine import Json, Load, Request, Setup

_FOREIGN_STATE = ("kv_transfer_params", "ec_transfer_params")


class VllmEngine:
    maps_buffer = False

    def __init__(self, setup: Setup) -> None:
        self._setup = setup
        self._options = setup.options_as(Options)
        self._server: Server | None = None

    async def load(self, load: Load) -> None:
        server = await self._server_for(await asyncio.to_thread(_small_files, load))
        order = {"token": load.token, "path": str(load.path.absolute())}
        try:
            with _broken_as_unavailable():
                async with server.session.post(LOAD, json=order) as reply:
                    if reply.status not in (200, UNFIT):
                        raise Unavailable(f"vLLM failed to load: {await _complaint(reply)}")
                    unfit = await _complaint(reply) if reply.status == UNFIT else None
        except BaseException:
            server.kill()
            raise
        if unfit:
            raise BadWeights(f"version {load.version} does not fit vLLM's model: {unfit}")

    async def generate(self, request: Request) -> AsyncGenerator[Json, None]:
        if foreign := [option for option in _FOREIGN_STATE if request.body.get(option)]:
            raise Rejected(f"leave out {foreign[0]}: it may bring in a cache of other weights")
        if self._server is None or not self._server.running:
            raise Unavailable("vLLM is not running")
        body, headers = _streamed(request.body), {TOKEN_HEADER: request.token}
        asking = self._server.session.post(f"/v1/{request.route}", json=body, headers=headers)
        with _broken_as_unavailable():
            async with asking as reply:
                if reply.status != 200:
                    raise _error(reply.status, await _complaint(reply))
                if not body["stream"]:
                    yield msgspec.json.decode(await reply.read())
                    return
                async for chunk in _chunks(reply):
                    yield chunk

    async def holds(self, token: str) -> bool:
        return self._server is not None and await self._server.held() == token

    async def close(self) -> None:
        if self._server is not None:
            await self._server.close()

    async def _server_for(self, files: dict[str, bytes]) -> Server:
        """vLLM reads the configuration and the tokenizer only once: new ones need a new server."""
        if self._server is None or self._server.files != files or await self._server.has_failed():
            await self.close()
            self._server = Server(self._setup, self._options, files)
        await self._server.started()
        return self._server


def _small_files(load: Load) -> dict[str, bytes]:
    return {f.name: f.read_bytes() for f in load.folder.iterdir() if f.name != WEIGHTS_FILE}


def _streamed(body: Json) -> Json:
    """The request as a stream, unless vLLM can't stream what it asks for."""
    options = body.get("stream_options")
    rest = {key: value for key, value in body.items() if key != "stream_options"}
    if body.get("prompt_logprobs") is not None or body.get("use_beam_search"):
        return rest | {"stream": False}
    options = options if isinstance(options, dict) else {}
    return rest | {"stream": True, "stream_options": options | {"include_usage": True}}


async def _chunks(reply: aiohttp.ClientResponse) -> AsyncIterator[Json]:
    rest = b""
    async for data in reply.content.iter_any():
        *events, rest = (rest + data).split(b"\n\n")
        for event in events:
            if event == b"data: [DONE]":
                await reply.content.read()  # so that the connection is kept
                return
            if event.startswith(b"data: "):
                chunk = msgspec.json.decode(event.removeprefix(b"data: "))
                if error := chunk.get("error"):
                    raise _error(error.get("code"), error.get("message"))
                yield chunk
    raise Unavailable("vLLM's reply broke off")


async def _complaint(reply: aiohttp.ClientResponse) -> str:
    text = await reply.text()
    with contextlib.suppress(msgspec.DecodeError, KeyError, TypeError):
        text = str(msgspec.json.decode(text)["error"]["message"])
    return " ".join(text.split())[:500]


def _error(status: int, message: str) -> Rejected | Unavailable:
    return Rejected(message) if status in (400, 404, 422) else Unavailable(f"vLLM: {message}")


@contextlib.contextmanager
def _broken_as_unavailable() -> Iterator[None]:
    try:
        yield
    except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
        raise Unavailable(f"vLLM stopped answering: {error!r}") from None
