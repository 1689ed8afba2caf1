"""This module runs the ranks' calls for a stream, and remembers what the next one should bring."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from weightrelay.errors import BadWeights, Unexpected
from weightrelay.publisher.casting import rules_of
from weightrelay.publisher.description import describe_kinds
from weightrelay.publisher.ranks.group import Group
from weightrelay.publisher.ranks.place import Ranks
from weightrelay.publisher.share import Share
from weightrelay.publisher.snapshot import Copier
from weightrelay.publisher.stream.intake import Expected, Intake
from weightrelay.publisher.stream.kept import Kept
from weightrelay.publisher.stream.pairs import Pairs, Replicated
from weightrelay.publisher.tensors import Tensors
from weightrelay.publisher.version import Version
from weightrelay.runtime.logging import logger
from weightrelay.runtime.threads import in_thread

V = TypeVar("V", bound=Version | None)

_MANY_SHARED_BYTES = 1 << 30


def unanimous(notes: list[bytes]) -> bytes:
    """Returns the note that all ranks gave at a call's first meeting, or b"" if they differ. A rank
    that has no stream gives an empty note."""
    return notes[0] if len(set(notes)) == 1 else b""


class Streams:
    """Publishes streams, in the three group calls that are numbered from `meeting` on.

    An expected stream is published in the second call. A stream that is kept whole is published in
    the third, like a state dict, so some ranks may give a stream while others give a state dict.
    """

    def __init__(self, group: Group, ranks: Ranks, share: Share, copier: Copier) -> None:
        self._group, self._ranks, self._share, self._copier = group, ranks, share, copier
        self._expected: Expected | None = None
        self._has_warned = False

    def forget(self) -> None:
        """Stops expecting the last stream's tensors, as the layout or shares may have changed."""
        self._expected = None

    def pairs_of(self, weights: object) -> Pairs:
        if isinstance(weights, Replicated):
            return Pairs(self._ranks, is_replicated=True, compares=weights.compare)
        return Pairs(self._ranks, is_replicated=False)

    async def begin(
        self, meeting: int, dtype: object, pairs: Pairs, *, may_expect: bool, snapshots: bool
    ) -> Intake:
        """Meets the other ranks before any of them starts its stream, which may run collectives.

        Either all ranks expect their streams or none does. A mixture would deadlock: some streams
        would wait for the coder, and the coder for the offer of a rank that waits for those
        streams.
        """
        last, group = self._expected, self._group
        expected = last if last and may_expect and last.rules == rules_of(dtype) else None
        if group.followers:
            note, heard = asyncio.Future[bytes](), list[bytes]()
            note.set_result(b"%d" % expected.call if expected else b"")
            await group.call(meeting, lambda: group.meet(lambda: note, unanimous, heard.append))
            if not heard:
                expected = None
                await group.call(meeting + 1, group.meet)
        return Intake(pairs, expected, self._copier, snapshots=snapshots)

    async def finish(
        self, meeting: int, intake: Intake, dtype: object, work: Callable[[Tensors], Awaitable[V]]
    ) -> V:
        """Runs `work`, a publish or a resume, while the trainer feeds the intake."""
        if intake.expected:
            try:
                return await self._group.call(meeting + 1, lambda: work(intake), intake.stuck_s)
            except Unexpected:
                logger.info("the stream has other tensors than the last one, so it is coded again")
        return await self._group.call(
            meeting + 2, lambda: self._as_a_whole(meeting, intake, dtype, work), intake.stuck_s
        )

    async def _as_a_whole(
        self, meeting: int, intake: Intake, dtype: object, work: Callable[[Tensors], Awaitable[V]]
    ) -> V:
        await self._group.take_part(intake.await_end())
        scales = await in_thread(None, intake.pairs.scales)
        tensors = await in_thread(None, lambda: Kept(intake.take_all(), dtype, scales))
        about = await in_thread(None, describe_kinds, intake.kinds, rules_of(dtype), scales)
        last, self._expected = self._expected, None
        for wanted, held in zip(about.holdings, tensors.holdings, strict=True):
            if wanted.dtype != held.dtype:
                raise BadWeights(
                    f"{held.name!r} was cast before the stream showed it to be a scale: publish"
                    " again"
                )
        # Tensors that were already coded have been cast, and rank 0 must hear of every cast.
        tensors.holdings, elsewhere = about.holdings, intake.pairs.elsewhere
        tensors.sampled, tensors.elsewhere = intake.pairs.sampled, tuple(sorted(elsewhere))
        try:
            version = await work(tensors)
        except BadWeights:  # The version was refused, so the head is still the last stream.
            self._expected = last
            raise
        # A rank that lends edges to other ranks, or compares replicas, needs all its tensors at
        # once. Only a rank that did neither can code its next stream as it arrives.
        if not tensors.left_bytes and (version or self._share.has_head_layout):
            size_bytes = sum(it.size_bytes for it in about.holdings)
            self._expected = Expected(
                meeting, rules_of(dtype), intake.kinds, about, size_bytes, elsewhere
            )
        elif isinstance(version, Version) and not (version.is_quantized or self._has_warned):
            self._has_warned = tensors.left_bytes > _MANY_SHARED_BYTES
            if self._has_warned:
                logger.warning(
                    "other ranks' streams have this rank's tensors too, so it keeps each stream"
                    " whole. If every rank gets every tensor, give weightrelay.Replicated(stream)"
                )
        return version
