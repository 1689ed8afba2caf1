"""Rank 0's dealings with all the ranks, itself among them: what each holds, and its orders."""

from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple, NoReturn, TypeVar

from weightrelay.codec.piece import Attempt
from weightrelay.errors import BadWeights, Missing, Unavailable, Uncertain
from weightrelay.protocol import messages
from weightrelay.protocol.manifest import Entry, PieceInfo
from weightrelay.publisher.casting import find_scales
from weightrelay.publisher.files import WithFiles
from weightrelay.publisher.ranks import replicas
from weightrelay.publisher.ranks.group import Group
from weightrelay.publisher.ranks.messages import (
    Compare,
    Hashes,
    Offer,
    Order,
    Ready,
    Recall,
    Upload,
    Uploaded,
)
from weightrelay.publisher.ranks.ownership import Holding, Plan, layout_of, make_plan
from weightrelay.publisher.share import Share
from weightrelay.publisher.tensors import Tensors
from weightrelay.runtime.tasks import first_of, gather_or_cancel
from weightrelay.weights.layout import Layout

T = TypeVar("T")


class Sealed(NamedTuple):
    pieces: list[PieceInfo]
    hashes: bytes  # of every chunk
    changed_bytes: int  # of weights, in elements that changed


class Coordinator:
    def __init__(self, group: Group, share: Share) -> None:
        self._group, self._share = group, share
        self._offered: list[list[Holding]] = []  # the weights, by rank
        self.layout = Layout([])  # of those
        self._shared: list[list[Holding]] = []  # those that another rank has too
        self._holdings: list[list[Holding]] = []  # the same, and rank 0's files
        self._plans: dict[bool, Plan] = {}  # for those holdings: a delta's and a keyframe's

    async def collect_offers(self, own: Offer) -> set[int]:
        """Raises BadWeights unless the ranks agree on the step and on each tensor's shape."""
        offers = [own, *await self._unless_one_fails(self._replies(Offer))]
        for rank, offer in enumerate(offers):
            if offer.moment != own.moment:
                raise BadWeights(
                    f"rank 0 is publishing {own.moment or 'no step'}, and rank {rank}"
                    f" {offer.moment or 'none'}: have every rank call publish each time"
                )
        if self._group.followers and own.moment is None:
            raise BadWeights(
                "with several ranks, publish needs step=: nothing else shows that a rank has"
                " skipped a call, and would add another step's weights"
            )
        holdings = replicas.with_statistics_once([offer.holdings for offer in offers])
        if holdings != self._offered:
            layout = layout_of(holdings)
            _check_scales(layout, holdings)
            self._offered, self.layout = holdings, layout
            self._shared = replicas.shared(holdings)
        return {offer.members_tag for offer in offers}

    async def compare_replicas(self, weights: Tensors) -> None:
        if any(self._shared):
            own, *orders = map(Compare, self._shared)
            replies = await self._order(
                orders, lambda: self._share.hash_replicas(own, weights), Hashes
            )
            replicas.check_alike(self._shared, [reply.by_name for reply in replies])

    def add_files(self, tensors: WithFiles) -> None:
        holdings = [tensors.holdings, *self._offered[1:]]
        if holdings != self._holdings:
            self._holdings, self._plans = holdings, {}

    def plan(self, base: Entry | None) -> Plan:
        delta = base is not None
        if delta not in self._plans:
            self._plans[delta] = make_plan(self._holdings, delta=delta)
        return self._plans[delta]

    async def recall(self, base: Entry | None) -> None:
        """Raises Missing unless each rank then holds the base's bits of its own chunks."""
        own, *orders = (Recall(assignment, base) for assignment in self.plan(base).assignments)
        for ready in await self._order(orders, lambda: self._share.recall(own), Ready):
            if ready.missing is not None:
                raise Missing(ready.missing)

    async def upload(
        self, attempt: Attempt, tensors: Tensors, then: Callable[[Sealed], Awaitable[T]]
    ) -> T:
        """Returns once every piece is on two stores. `then` may run before the last ones are."""
        orders = [Upload(attempt) for _ in self._group.followers]
        uploads = await self._order(orders, lambda: self._share.upload(attempt, tensors), Uploaded)
        pieces = _in_order([upload.pieces for upload in uploads])
        runs = _in_order([upload.hashes for upload in uploads])
        hashes = b"".join(runs)
        return await then(Sealed(pieces, hashes, sum(it.changed_bytes for it in uploads)))

    # The followers.

    async def _order(
        self,
        orders: Sequence[Compare | Recall | Upload],
        obey: Callable[[], Awaitable[T]],
        kind: type[T],
    ) -> list[T]:
        """Sends each follower its order, and does its own part. Returns every rank's reply."""

        async def everywhere() -> list[T]:
            ranked = zip(self._group.followers, orders, strict=True)
            await gather_or_cancel(
                *(self._group.send(r, messages.encode(Order(it))) for r, it in ranked)
            )
            return [await obey(), *await self._replies(kind)]

        return await self._unless_one_fails(everywhere())

    async def _replies(self, kind: type[T]) -> list[T]:
        group = self._group
        return [messages.decode(await group.receive(rank), kind) for rank in group.followers]

    async def _unless_one_fails(self, work: Awaitable[T]) -> T:
        async def failure() -> NoReturn:
            await self._group.ending()
            raise AssertionError("only rank 0 can end a publish well")

        try:
            return await first_of(work, failure())
        except Uncertain as error:  # This rank knows that it has not committed.
            raise Unavailable(str(error)) from None


def _check_scales(layout: Layout, holdings: list[list[Holding]]) -> None:
    """A rank can't tell that a tensor is a scale if another rank has the quantised weight."""
    scales = find_scales(layout.tensors)
    for rank, held in enumerate(holdings):
        for name in (it.name for it in held if it.is_cast_by_default and it.name in scales):
            raise BadWeights(
                f"rank {rank} would round {name!r}, which may scale a quantised weight: keep"
                f" it with dtype={{{name!r}: None, '*': ...}}, or name its dtype there"
            )


def _in_order(parts: list[dict[int, T]]) -> list[T]:
    merged = {index: item for part in parts for index, item in part.items()}
    return [merged[index] for index in sorted(merged)]
