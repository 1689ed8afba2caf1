"""Fills the standby buffer of a worker that has nothing, or is far behind, from its peers' buffers.

Each span is taken at the head of its moment, so nothing comes twice, however many steps the whole
takes. Deltas then bring it all level, as they would for any worker that is a few versions behind.
"""

import asyncio
from collections.abc import Awaitable, Callable

from weightrelay.errors import Unavailable, WeightRelayError
from weightrelay.io.rebuild import Supply, named_manifest
from weightrelay.io.tasks import each, first_of, logger, now_s
from weightrelay.protocol.catchup import Route, Step
from weightrelay.protocol.manifest import Manifest
from weightrelay.worker.buffers import Buffer, Buffers
from weightrelay.worker.heads import Heads

Build = Callable[[Buffer, Route, Manifest, range], Awaitable[None]]

_FRUITLESS_S = 58.0  # just short of the time that one gift is given


class Joiner:
    def __init__(self, supply: Supply, heads: Heads, buffers: Buffers, build: Build) -> None:
        self._supply = supply
        self._heads = heads
        self._buffers = buffers
        self._build = build
        self._standby: Buffer | None = None
        self._oldest: Manifest | None = None
        self._gathered: set[int] = set()  # chunks
        self._gained_at_s = 0.0

    async def gather(self, width: int) -> Manifest | None:
        """Returns the oldest version that went into it, or None if the peers can't give it all."""
        if self._heads.is_current:  # whatever its relay says
            return None
        await self._heads.find_seed()
        self._gained_at_s = now_s()
        while self._heads.guide.seeded:
            assert self._heads.state and self._heads.state.head
            target = await named_manifest(self._supply, self._heads.state.head)
            claimed_at_s = now_s()
            standby = await self._buffers.claim_standby(target.layout)
            self._gained_at_s += now_s() - claimed_at_s  # Large buffers take long to allocate.
            if standby is not self._standby:
                self._standby, self._oldest, self._gathered = standby, target, set()
            if not (spans := [span for span in target.spans if self._lacks(standby, span)]):
                return self._oldest
            try:
                await first_of(
                    self._round(standby, target, spans, width), self._fail_if_fruitless()
                )
            except WeightRelayError as error:
                # A head that has moved may be the reason, but it can't be the excuse for ever.
                is_fruitless = self._patience_left_s() <= 0
                if is_fruitless:
                    await self._heads.change_relay()  # The peers may be its inventions.
                if self._heads.version == target.version or is_fruitless:
                    logger.warning("joining from a keyframe, as peers didn't deliver: %s", error)
                    break
        return None

    def forget(self) -> None:
        self._standby, self._oldest, self._gathered = None, None, set()

    def _patience_left_s(self) -> float:
        return self._gained_at_s + _FRUITLESS_S - now_s()

    async def _fail_if_fruitless(self) -> None:
        while (left_s := self._patience_left_s()) > 0:
            await asyncio.sleep(left_s)
        raise Unavailable(f"nothing has come for {_FRUITLESS_S:g} s")

    def _lacks(self, standby: Buffer, span: range) -> bool:
        return not (self._gathered.issuperset(span) and all(standby.holds[span.start : span.stop]))

    async def _round(
        self, standby: Buffer, target: Manifest, spans: list[range], width: int
    ) -> None:
        """Until the head moves or a span fails. Those on their way by then are still kept."""
        route, errors = Route(None, (Step(target, folded=True),)), list[WeightRelayError]()

        async def take(span: range) -> None:
            # The first is taken even if the head has moved, so that every round gains something.
            if errors or (self._heads.version != target.version and span != spans[0]):
                return
            try:
                await self._build(standby, route, target, span)
            except WeightRelayError as error:
                errors.append(error)
            else:
                self._gathered.update(span)
                self._gained_at_s = now_s()

        await each(spans, take, width=width)
        if errors:
            raise errors[0]
