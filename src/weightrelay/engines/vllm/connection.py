"""The worker's connection to a vLLM server, whoever has started it."""

import asyncio
import contextlib
from collections.abc import Iterator
from typing import Any
from urllib.parse import quote

import aiohttp
import msgspec

from weightrelay.errors import BadConfig, Unavailable
from weightrelay.integrations.safe_settings import check_trusted
from weightrelay.integrations.streams import broken_as_unavailable, complaint, stall_s
from weightrelay.integrations.vllm.wire import (
    DESCRIBE,
    FLAGS,
    HELD,
    PROTOCOL,
    STALLED,
    STEP_TIMEOUT_HEADER,
    WORKER_HEADER,
    Description,
)
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.tasks import cancel
from weightrelay.worker.engine import Setup

ANSWER_S = 10.0


class Connection:
    def __init__(
        self,
        setup: Setup,
        step_timeout_s: float,
        url: str,
        connector: aiohttp.BaseConnector,
        trusted_settings: list[str],
        key: str | None = None,
    ) -> None:
        # The same after a restart, and no two workers that run at once have it.
        worker = f"{setup.worker_name} ({setup.host}:{setup.data_dir.absolute()})"
        headers = {WORKER_HEADER: quote(worker, " ():/"), STEP_TIMEOUT_HEADER: str(step_timeout_s)}
        self.session = aiohttp.ClientSession(
            url,
            connector=connector,
            headers=headers | ({"Authorization": f"Bearer {key}"} if key else {}),
            timeout=aiohttp.ClientTimeout(),
        )
        self.is_warm = self.is_stalled = False
        self.base_hash: str | None = None  # of its weights, if an adapter is computed beside them
        self.last_held: str | None = None  # the `public_name` of what it last said it holds
        self.told = Description(PROTOCOL)  # the latest
        self.epoch = ""  # as of which all that is known
        self._step_timeout_s, self._trusted_settings = step_timeout_s, trusted_settings
        self._question: asyncio.Task[None] | None = None
        self._asked_at_s = 0.0

    @property
    def running(self) -> bool:
        return not self.session.closed

    async def call(self, route: str, given: object = None) -> Any:
        """One of the door's."""
        with broken_as_unavailable("vLLM"):
            async with self.session.post(route, data=msgspec.json.encode(given)) as reply:
                if reply.status in (404, 405):
                    raise Unavailable(f"vLLM must be started with {' '.join(FLAGS)}")
                if reply.status != 200:
                    raise Unavailable(f"vLLM refuses this worker: {await complaint(reply)}")
                return msgspec.json.decode(await reply.read())

    async def describe(self) -> Description:
        """Raises unless it may be used. The next load goes only to the server that said this."""
        said = await self.call(DESCRIBE)
        if said["protocol"] != PROTOCOL:
            raise BadConfig("vLLM has another release of weightrelay: restart it with this one")
        told = msgspec.convert(said, Description)
        if told.fault:
            raise BadConfig(f"vLLM can't be used as it was started, since {told.fault}")
        check_trusted("vLLM", told.unknown_settings, self._trusted_settings)
        if told.epoch != self.epoch:
            self.epoch, self.base_hash = told.epoch, None
        self.told = told
        return told

    @contextlib.contextmanager
    def first_steps(self) -> Iterator[None]:
        yield

    async def held(self) -> str | None:
        """The name of its load, or "" if it has none. None if it is dead, frozen or not up yet.

        Large replies keep its event loop from answering. While that loop may be at work, its last
        answer stands for as long as a step may take. The gate checks each request's token anyway.
        """
        if not self.running:
            return None
        if self._question is None or self._question.done():
            self._question, self._asked_at_s = asyncio.create_task(self._ask()), now_s()
        before_s = self.worked_s()
        if (await asyncio.wait([self._question], timeout=ANSWER_S))[0]:
            return self.last_held
        silent_s = now_s() - self._asked_at_s
        self.is_stalled = before_s is None or silent_s >= stall_s(self._step_timeout_s)
        is_idle = before_s is not None and self.worked_s() == before_s
        return None if is_idle or silent_s >= self._step_timeout_s else self.last_held

    async def _ask(self) -> None:
        answer = None
        try:
            with contextlib.suppress(aiohttp.ClientError, OSError):
                async with self.session.get(HELD) as reply:
                    self.is_stalled = reply.status == STALLED
                    answer = await reply.text() if reply.status in (200, STALLED) else None
        finally:
            self.last_held = answer

    def worked_s(self) -> float | None:
        """The processor time of its event loop, if that can be seen."""
        return None

    def kill(self) -> None:
        """Ends it, if the worker has started it."""

    async def close(self) -> None:
        await cancel([self._question] if self._question else [])
        await self.session.close()
