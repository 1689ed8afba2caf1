"""This module lets rank 0 direct all the ranks, including itself.

Each rank sends an *offer*, which lists its *holdings*: the tensors, or rows of tensors, that it
has. Rank 0 then sends each rank *orders*, and waits for the replies.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from functools import reduce
from operator import xor
from typing import NamedTuple, NoReturn, TypeVar

from weightrelay.codec.piece import Attempt
from weightrelay.errors import BadWeights, Missing, Unavailable, Uncertain
from weightrelay.protocol import messages
from weightrelay.protocol.manifest import Entry, PieceInfo
from weightrelay.publisher.casting import find_scales
from weightrelay.publisher.files import WithFiles
from weightrelay.publisher.fp8.borders import Borders
from weightrelay.publisher.ranks import replicas
from weightrelay.publisher.ranks.group import Group
from weightrelay.publisher.ranks.messages import (
    Compare,
    Hashes,
    Offer,
    Order,
    Ready,
    Recall,
    Settle,
    Upload,
    Uploaded,
)
from weightrelay.publisher.ranks.ownership import Holding, Plan, layout_of, make_plan
from weightrelay.publisher.share import Share
from weightrelay.publisher.tensors import Tensors, check_lacks_nothing
from weightrelay.runtime.tasks import first_of, gather_or_cancel
from weightrelay.runtime.threads import in_thread
from weightrelay.weights.difference import some_of
from weightrelay.weights.layout import Layout

T = TypeVar("T")


class Sealed(NamedTuple):
    pieces: list[PieceInfo]
    hashes: bytes  # the hashes of all the chunks
    changed_bytes: int  # the total size of the weights' elements that changed


class Coordinator:
    def __init__(self, group: Group, share: Share) -> None:
        self._group, self._share = group, share
        # These are each rank's holdings, from the last offers that were accepted.
        self._given: list[list[Holding]] = []
        # This is `_given`, with each statistic on one rank only.
        self._offered: list[list[Holding]] = []
        self.layout = Layout([])  # the layout of `_offered`
        self._shared: list[list[Holding]] = []  # the holdings that another rank has too
        self._borders = Borders([])
        self._holdings: list[list[Holding]] = []  # `_offered`, plus rank 0's files
        # These are the plans for `_holdings`, keyed by whether the version is a delta.
        self._plans: dict[bool, Plan] = {}
        self._layout_with_files = self.layout
        # Every rank is known to have received these, so they need not be sent again.
        self._told_shared: list[list[Holding]] | None = None
        self._told_plan: Plan | None = None

    async def collect_offers(self, own: Offer, tensors: Tensors) -> set[int]:
        """Collects every rank's offer, and returns the ranks' `members_tag` values. Raises
        BadWeights unless the ranks agree on the step and on each tensor's shape."""
        offers = [own, *await self._unless_one_fails(self._replies(Offer))]
        for rank, offer in enumerate(offers):
            if offer.moment != own.moment:
                raise BadWeights(
                    f"rank 0 is publishing {own.moment or 'no step'}, and rank {rank}"
                    f" {offer.moment or 'none'}: have every rank call publish each time"
                )
            if offer.scheme != own.scheme:
                raise BadWeights(f"ranks 0 and {rank} differ in quantize=: give all the same")
        if self._group.followers and own.moment is None:
            raise BadWeights(
                "with several ranks, publish needs step=: nothing else shows that a rank has"
                " skipped a call, and would add another step's weights"
            )
        replicas.check_samples([offer.sampled for offer in offers])
        check_lacks_nothing([offer.lacking for offer in offers])
        given = [
            self._given[rank] if offer.holdings is None else offer.holdings
            for rank, offer in enumerate(offers)
        ]
        if given != self._given:
            await in_thread(None, self._accept, given)
        held = self.layout.starts_bytes
        if absent := sorted({it for offer in offers for it in offer.elsewhere if it not in held}):
            raise BadWeights(
                f"none of the {len(offers)} ranks that publish has {some_of(absent)}: publish from"
                " every rank that the model is sharded over"
            )
        if any(maxima := [offer.border_maxima for offer in offers]):
            first, *orders = map(Settle, await in_thread(None, self._borders.combine, maxima))
            await self._order(orders, lambda: self._share.settle(first, tensors), Ready)
        return {offer.members_tag for offer in offers}

    def _accept(self, given: list[list[Holding]]) -> None:
        holdings = replicas.with_statistics_once(given)
        layout = layout_of(holdings)
        _check_scales(layout, holdings)
        self._shared, self._borders = replicas.shared(holdings), Borders(given)
        self._given, self._offered, self.layout = given, holdings, layout

    async def compare_replicas(self, weights: Tensors) -> None:
        if any(self._shared):
            is_known, self._told_shared = self._shared is self._told_shared, None
            own, *orders = (Compare(None if is_known else it) for it in self._shared)
            replies = await self._order(
                orders, lambda: self._share.hash_replicas(own, weights), Hashes
            )
            self._told_shared = self._shared
            replicas.check_alike(self._shared, [reply.by_name for reply in replies])

    def add_files(self, tensors: WithFiles) -> None:
        holdings = [tensors.holdings, *self._offered[1:]]
        if holdings != self._holdings:
            self._layout_with_files = layout_of(holdings) if tensors.contents else self.layout
            self._holdings, self._plans = holdings, {}

    def plan(self, base: Entry | None) -> Plan:
        delta = base is not None
        if delta not in self._plans:
            self._plans[delta] = make_plan(self._holdings, self._layout_with_files, delta=delta)
        return self._plans[delta]

    async def recall(self, base: Entry | None, checkpoint: Tensors | None = None) -> int:
        """Has every rank bring its own chunks of the base to version `base`.

        Raises Missing if any rank can't. With a `checkpoint`, every rank starts from the tensors
        that it was given, and the result is the fingerprint of those tensors.
        """
        plan = self._plans.get(base is not None) or await in_thread(None, self.plan, base)
        is_known, self._told_plan = plan is self._told_plan, None
        orders = [
            Recall(None if is_known else it, base, checkpoint is not None)
            for it in plan.assignments[1:]
        ]

        async def obey() -> Ready:
            if not is_known:
                await in_thread(None, self._share.take_on, plan.assignments[0], plan.layout)
            if checkpoint:
                await self._share.load(checkpoint)
            return await self._share.recall(Recall(None, base))

        replies = await self._order(orders, obey, Ready)
        self._told_plan = plan
        for ready in replies:
            if ready.missing is not None:
                raise Missing(ready.missing)
        return reduce(xor, (ready.checkpoint for ready in replies))

    async def upload(
        self, attempt: Attempt, tensors: Tensors, then: Callable[[Sealed], Awaitable[T]]
    ) -> T:
        """Has every rank code and upload its chunks, and returns once each piece is on two stores.

        `then` is called once all the pieces are sealed, which may be before the last are stored.
        """
        orders = [Upload(attempt) for _ in self._group.followers]
        sealed, results = asyncio.Future[Uploaded](), list[T]()

        async def finish() -> None:
            uploads = await self._order(orders, lambda: sealed, Uploaded)
            pieces = _in_order([upload.pieces for upload in uploads])
            runs = _in_order([upload.hashes for upload in uploads])
            changed_bytes = sum(upload.changed_bytes for upload in uploads)
            results.append(await then(Sealed(pieces, b"".join(runs), changed_bytes)))

        async def both() -> None:
            await gather_or_cancel(finish(), self._share.upload(attempt, tensors, sealed))

        await self._unless_one_fails(both())
        return results[0]

    # These methods exchange messages with the followers.

    async def _order(
        self,
        orders: Sequence[Settle | Compare | Recall | Upload],
        obey: Callable[[], Awaitable[T]],
        kind: type[T],
    ) -> list[T]:
        """Sends each follower its order, does rank 0's part, and returns every rank's reply."""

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
        except Uncertain as error:  # Rank 0 knows that it has not committed.
            raise Unavailable(str(error)) from None


def _check_scales(layout: Layout, holdings: list[list[Holding]]) -> None:
    """Raises BadWeights if a rank would round a scale by default. A rank can't tell by itself that
    a tensor is a scale if another rank has the quantised weight."""
    if not any(it.is_cast_by_default for held in holdings for it in held):
        return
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
