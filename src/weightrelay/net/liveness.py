"""This module detects dead and frozen nodes from one client's requests.

No single timeout can tell a slow link from a frozen node. So a transfer may take minutes, but a
node that goes quiet in the middle of a transfer is sent a probe.
"""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator, Awaitable, Callable, Collection

from weightrelay.errors import Unavailable, WeightRelayError
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.tasks import SingleFlight, cancel, mark_seen

_QUIET_S = 1.0  # A node that has sent nothing for this long is probed.
_PROBE_TICKS, _TICK_S = 15, 0.1  # It has this long to answer the probe.
_PROBE_TIMEOUT_S = 15.0  # It has up to this long if the prober's own ticks are late.
_TRANSFER_TIMEOUT_S = 300.0


class Liveness:
    def __init__(
        self, listed: Collection[str], ask_ready: Callable[..., Awaitable[object]]
    ) -> None:
        """Makes a detector. It soon forgets unlisted addresses, of which a relay can name many."""
        self._listed = listed
        self._ask_ready = ask_ready
        self._heard_at_s: dict[str, float] = {}
        self._suspects: set[str] = set()
        self._probes = SingleFlight[str, bool]()
        # These are in the order in which they began.
        self._transfers: dict[str, dict[asyncio.Timeout, None]] = {}
        self._watches: dict[str, asyncio.Task[None]] = {}

    @property
    def watches(self) -> Collection[asyncio.Task[None]]:
        """Returns the tasks that the client must cancel as it closes."""
        return self._watches.values()

    def hear(self, address: str) -> None:
        if address not in self._heard_at_s:
            for worker in filter(self.is_quiet, self._heard_at_s.keys() - self._listed):
                del self._heard_at_s[worker]
        self._heard_at_s[address] = now_s()
        self._suspects.discard(address)

    def blame(self, address: str) -> None:
        if address in self._listed:
            self._suspects.add(address)

    def is_quiet(self, address: str) -> bool:
        return now_s() - self._heard_at_s.get(address, -math.inf) > _QUIET_S

    def is_suspect(self, address: str) -> bool:
        """Returns whether a node's last request failed. If so, a probe may clear the suspicion."""
        if address in self._suspects:
            self._probes.start(address, lambda: self._probe(address))
        return address in self._suspects

    @contextlib.asynccontextmanager
    async def watched(self, address: str) -> AsyncIterator[None]:
        """Watches a transfer. All transfers from one node fail together if it falls silent."""
        transfers = self._transfers.setdefault(address, {})
        if address not in self._watches or self._watches[address].done():
            self._watches[address] = asyncio.create_task(self._watch(address))
            self._watches[address].add_done_callback(mark_seen)
        deadline = asyncio.timeout(_TRANSFER_TIMEOUT_S)
        try:
            async with deadline:
                transfers[deadline] = None
                yield
        except TimeoutError:
            self._suspects.add(address)
            raise Unavailable(f"{address}: not ready, or not answering") from None
        finally:
            transfers.pop(deadline, None)

    async def _watch(self, address: str) -> None:
        transfers = self._transfers[address]
        await asyncio.sleep(_QUIET_S)
        while transfers:
            if self.is_quiet(address):
                ready = await self._probes.join(address, lambda: self._probe(address))
                if not ready and self.is_quiet(address):
                    break
            await asyncio.sleep(max(_TICK_S, self._heard_at_s[address] + _QUIET_S - now_s()))
        for deadline in transfers:
            if not deadline.expired():
                deadline.reschedule(asyncio.get_running_loop().time())

    async def _probe(self, address: str) -> bool:
        """Probes a node. The timeout is in ticks, so a starved prober doesn't blame the other."""
        reply = asyncio.ensure_future(self._ask_ready(address, timeout_s=_PROBE_TIMEOUT_S))
        try:
            for _ in range(_PROBE_TICKS):
                await asyncio.wait([reply], timeout=_TICK_S)
                if reply.done():
                    with contextlib.suppress(WeightRelayError):
                        reply.result()
                        return True
                    break
        finally:
            await cancel([reply])
        self._suspects.add(address)
        return False
