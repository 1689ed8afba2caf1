"""The first stage of a vLLM server, which has the API. On one host it is the whole server.

The API is on a Unix socket in a folder that only the worker's user may enter, and on no port.
"""

import asyncio
import os

import aiohttp

from weightrelay.errors import Unavailable
from weightrelay.integrations.vllm.gate import HELD
from weightrelay.integrations.vllm.stage import POLL_S, Options, Rendezvous, Stage
from weightrelay.worker.engine import Setup

_ANSWER_S = 10.0


class Server(Stage):
    def __init__(self, setup: Setup, options: Options, files: dict[str, bytes]) -> None:
        super().__init__(setup, options, files, Rendezvous.on(setup.host))
        self.is_warm = False
        # A socket's name may have only 107 bytes. The server inherits this descriptor.
        self._folder_fd = os.open(self._folder, os.O_PATH)
        self._socket = f"/proc/self/fd/{self._folder_fd}/socket"
        self.session = aiohttp.ClientSession(
            "http://vllm",
            connector=aiohttp.UnixConnector(self._socket, limit=0),
            timeout=aiohttp.ClientTimeout(),
        )

    async def started(self) -> None:
        """The start goes on if this is cancelled: it may well outlast several versions."""
        await asyncio.shield(self._starting)

    async def has_failed(self) -> bool:
        return bool(self.fault()) or (self._starting.done() and await self.held() is None)

    async def held(self) -> str | None:
        """The token of its load, or "" if it has none. None if it is dead, frozen or not up yet."""
        if not self.running:
            return None
        try:
            async with asyncio.timeout(_ANSWER_S), self.session.get(HELD) as reply:
                return await reply.text() if reply.status == 200 else None
        except (aiohttp.ClientError, OSError):
            return None

    async def close(self) -> None:
        await super().close()
        if not self.session.closed:
            os.close(self._folder_fd)
            await self.session.close()

    async def _start(self) -> None:
        api = ["--uds", self._socket, "--middleware", "weightrelay.integrations.vllm.gate.Gate"]
        try:
            async with asyncio.timeout(self._options.start_timeout_s):
                await self._spawn(api, [self._folder_fd])
                while await self.held() is None:
                    if not self.running:
                        raise Unavailable(self._last_words())
                    await asyncio.sleep(POLL_S)
        except TimeoutError:
            self.kill()
            raise Unavailable(
                f"vLLM is not up after start_timeout_s: see {self._log_path}"
            ) from None
