"""Fills the standby buffer of a worker that has nothing, or is far behind, from its peers' buffers.

Each span is taken at the head of its moment, so nothing comes twice, however many steps the whole
takes. What has been gathered follows the head by deltas, while the peers still have those at hand:
old ones would have to come from a relay again.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from functools import partial

from weightrelay.errors import Unavailable, WeightRelayError
from weightrelay.io.pieces.chain import Supply, find_route, named_manifest
from weightrelay.io.process.clock import now_s
from weightrelay.io.process.logging import logger
from weightrelay.io.process.tasks import each, first_of, together
from weightrelay.protocol.catchup import Route, Step
from weightrelay.protocol.manifest import Manifest
from weightrelay.worker.buffers import Buffer, Buffers
from weightrelay.worker.heads import Heads

Build = Callable[[Buffer, Route, Manifest, range], Awaitable[None]]

_FRUITLESS_S = 58.0  # just short of the time that one gift is given
_REFUSED_S = 25.0  # with nothing gained. A donor that is late may take 10 s to refuse.
_AGAIN_S = 0.5
_FEW_SPANS = 6  # twice as many as are ever asked for at once


class Joiner:
    def __init__(
        self, supply: Supply, heads: Heads, buffers: Buffers, build: Build, build_width: int
    ) -> None:
        self._supply = supply
        self._heads = heads
        self._buffers = buffers
        self._build = build
        self._build_width = build_width
        self._standby: Buffer | None = None
        self._oldest: Manifest | None = None
        self._gathered: set[int] = set()  # chunks
        self._gained_at_s = 0.0

    async def gather(self, width: int) -> Manifest | None:
        """Returns the oldest version that went into it, or None if the peers can't give it all."""
        if self._heads.is_current:  # whatever its relay says
            return None
        await self._heads.find_donors()
        self._gained_at_s = now_s()
        while await self._has_donors():
            assert self._heads.state and self._heads.state.head
            target = await named_manifest(self._supply, self._heads.state.head)
            claimed_at_s = now_s()
            standby = await self._buffers.claim_standby(target.layout)
            self._gained_at_s += now_s() - claimed_at_s  # Large buffers take long to allocate.
            is_expired = self._oldest and self._oldest.version < self._heads.state.floor
            if standby is not self._standby or is_expired:
                self._standby, self._oldest, self._gathered = standby, target, set()
            if not (spans := [span for span in target.spans if self._lacks(standby, span)]):
                return self._oldest
            try:
                work = self._catch_up(standby, target), self._round(standby, target, spans, width)
                await first_of(together(*work), self._fail_if_fruitless())
            except WeightRelayError as error:
                if await self._gives_up(target):
                    logger.warning(
                        "joining from a keyframe, as peers didn't deliver: %s",
                        error,
                        extra={"version": target.version},
                    )
                    break
        return None

    def forget(self) -> None:
        self._standby, self._oldest, self._gathered = None, None, set()

    async def _has_donors(self) -> bool:
        """Those of its relay may have died or moved to another, or it may have moved itself."""
        if not self._heads.guide.has_donors:
            await self._heads.find_donors()
        return self._heads.guide.has_donors

    async def _gives_up(self, target: Manifest) -> bool:
        """Not at the first refusal: a keyframe costs the relay as much as fifty deltas."""
        if self._patience_left_s() <= 0:
            await self._heads.change_relay()  # The peers may be its inventions.
            return True
        if self._heads.version != target.version:  # That may be the reason.
            return False
        await asyncio.sleep(_AGAIN_S)
        return now_s() - self._gained_at_s > _REFUSED_S

    def _patience_left_s(self) -> float:
        return self._gained_at_s + _FRUITLESS_S - now_s()

    async def _fail_if_fruitless(self) -> None:
        while (left_s := self._patience_left_s()) > 0:
            await asyncio.sleep(left_s)
        raise Unavailable(f"next to nothing has come for {_FRUITLESS_S:g} s")

    def _lacks(self, standby: Buffer, span: range) -> bool:
        return not (self._gathered.issuperset(span) and all(standby.holds[span.start : span.stop]))

    async def _catch_up(self, standby: Buffer, target: Manifest) -> None:
        """Applies deltas to what has been gathered. If this fails, the next round tries again."""
        assert self._oldest
        if self._oldest.version >= target.version:
            return
        spans = [span for span in target.spans if not self._lacks(standby, span)]
        with contextlib.suppress(WeightRelayError):
            route = await find_route(self._supply, self._oldest, target)
            build = partial(self._build, standby, route, target)
            await each(spans, build, width=self._build_width)
            self._oldest = target

    async def _round(
        self, standby: Buffer, target: Manifest, spans: list[range], width: int
    ) -> None:
        """Gathers until the head moves or a span fails. Those on their way by then are kept.

        A few spans and then a failure count as no gain, or liars could string it along for ever.
        """
        route, errors = Route(None, (Step(target, folded=True),)), list[WeightRelayError]()
        taken: list[range] = []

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
                taken.append(span)
                if len(taken) > _FEW_SPANS:
                    self._gained_at_s = now_s()

        await each(spans, take, width=width)
        if errors:
            raise errors[0]
        self._gained_at_s = now_s()
