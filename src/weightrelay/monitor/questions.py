"""The requests of the collector. A node that fails to answer one is a finding, and not an error."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable, Sequence
from functools import partial
from typing import Any, NamedTuple, TypeVar

import msgspec
from msgspec.structs import asdict, replace

from weightrelay.codec import packing
from weightrelay.config import Node
from weightrelay.errors import Corrupt, Unavailable, WeightRelayError
from weightrelay.monitor.fleet import NodeReport
from weightrelay.net.client import Client
from weightrelay.protocol import messages
from weightrelay.protocol.manifest import Natural
from weightrelay.protocol.reports import (
    MAX_REPORT_BYTES,
    MAX_WORD,
    Condition,
    HostNames,
    PartName,
    Word,
)
from weightrelay.protocol.tracker import MAX_WORKERS
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.recent import Recent
from weightrelay.runtime.tasks import SingleFlight, cancel

T = TypeVar("T")
R = TypeVar("R", bound=NodeReport)
N = TypeVar("N", bound=Node)

TIMEOUT_S = 2.0
_SLOW_S = 1.0
_LATE_S = 0.5
_BRIEFLY_S = 0.2
_TOO_OLD_S = 10.0


class OtherWorker(Unavailable):
    def __init__(self, name: str) -> None:
        super().__init__(f"its address is now that of {name}")
        self.name = name


class _Outcome(NamedTuple):
    answer: Any
    at_s: float
    was_slow: bool


class AnswerCache:
    """The last answer to each question, or its error.

    One frozen node must not slow every collection of the status to its timeout. So a question that
    was slow last time is asked again in the background, and unless the node now answers at once,
    the caller is given the last answer.
    """

    def __init__(self) -> None:
        self._flights = SingleFlight[Hashable, None]()
        self._outcomes = Recent[Hashable, _Outcome](MAX_WORKERS)

    async def get(
        self, question: Hashable, ask: Callable[[], Awaitable[T]], good_for_s: float = 0.0
    ) -> T | WeightRelayError:
        last = self._outcomes.get(question)
        if last is None or now_s() - last.at_s >= good_for_s:
            flight = self._flights.start(question, lambda: self._ask(question, ask))
            stands_in = last and last.was_slow and now_s() - last.at_s < _TOO_OLD_S
            await asyncio.wait([flight], timeout=_BRIEFLY_S if stands_in else None)
            if flight.done():
                flight.result()
        answer: T | WeightRelayError = self._outcomes[question].answer
        return answer

    async def _ask(self, question: Hashable, ask: Callable[[], Awaitable[object]]) -> None:
        """A timeout says nothing of the node if this process stood still meanwhile."""
        for _ in range(2):
            began_s, asking = now_s(), asyncio.ensure_future(ask())
            try:
                await asyncio.wait([asking], timeout=_SLOW_S)
                stood_still = now_s() - began_s > _SLOW_S + _LATE_S
                answer = await asking
                break
            except WeightRelayError as error:
                answer = error
                if not stood_still:
                    break
            finally:
                await cancel([asking])
        self._outcomes[question] = _Outcome(answer, now_s(), now_s() - began_s > _SLOW_S)


class _WorkerStatus(msgspec.Struct):
    name: str
    version: Natural
    hash: str | None
    state: str
    reason: str | None
    delay: str | None
    staging: bool
    connected_s: Natural
    members_tag: Natural
    has_outdated_keys: bool
    replica: Word | None = None
    part: PartName | None = None
    first_host: Word | None = None
    waits_for: HostNames = ()
    keys_tag: Natural | None = None
    last_load: str | None = None
    is_unreachable: bool = False
    is_alone: bool = False
    unlisted: str | None = None


class Questions:
    def __init__(self, client: Client) -> None:
        self._client = client
        self.cache = AnswerCache()

    async def status(self, node: Node, kind: type[R]) -> R:
        """Of a store or a relay."""
        status = await self.cache.get(node.address, lambda: self._get_status(node.address, kind))
        if isinstance(status, WeightRelayError):
            status = kind(name=node.name, state="unreachable", reason=str(status))
        elif status.name != node.name:  # Or one that is listed twice would count twice.
            reason = f"its address is that of {status.name}"
            status = kind(name=node.name, state="unreachable", reason=reason)
        return replace(status, name=node.name, url=self._client.url(node.address))

    async def condition(
        self, name: str, address: str, good_for_s: float
    ) -> Condition | WeightRelayError:
        """Of a worker, in its own words."""

        async def ask() -> Condition:
            status = await self._get_status(address, _WorkerStatus)
            if status.name != name.partition("@")[0]:
                raise OtherWorker(status.name[:MAX_WORD])
            return Condition.of(name, asdict(status), status.reason)

        return await self.cache.get((name, address), ask, good_for_s)

    async def reports(
        self, nodes: Sequence[N], path: str, kind: type[T], timeout_s: float = TIMEOUT_S
    ) -> dict[N, T]:
        """From those that give one."""

        async def get(address: str) -> T:
            reply = await self._client.request(address, "GET", path, timeout_s=timeout_s)
            return messages.decode(packing.unpack(memoryview(reply), MAX_REPORT_BYTES, path), kind)

        answers = await asyncio.gather(
            *(self.cache.get((node.address, path), partial(get, node.address)) for node in nodes)
        )
        pairs = zip(nodes, answers, strict=True)
        return {node: answer for node, answer in pairs if not isinstance(answer, WeightRelayError)}

    async def _get_status(self, address: str, kind: type[T]) -> T:
        reply = await self._client.request(address, "GET", "/status", timeout_s=TIMEOUT_S)
        try:
            return msgspec.json.decode(reply, type=kind)
        except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
            raise Corrupt(f"{address}: its status is malformed ({error})") from None
