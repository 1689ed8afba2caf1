"""All the ranks as one, as rank 0 sees them. It gives each order to itself too."""

from collections.abc import Awaitable, Callable, Sequence
from typing import NoReturn, TypeVar

from weightrelay.codec.piece import Attempt
from weightrelay.errors import BadWeights, Missing, Unavailable, Uncertain
from weightrelay.io.process.tasks import first_of, together
from weightrelay.protocol import messages
from weightrelay.protocol.manifest import Entry, PieceInfo
from weightrelay.publisher.group import Group
from weightrelay.publisher.letters import Offer, Order, Ready, Recall, Report, Upload
from weightrelay.publisher.ownership import Holding, Plan, make_plan
from weightrelay.publisher.share import Share
from weightrelay.publisher.tensors import Tensors

T = TypeVar("T")


class Team:
    def __init__(self, group: Group, share: Share) -> None:
        self._group, self._share = group, share
        self._holdings: list[list[Holding]] = []
        self._plans: dict[bool, Plan] = {}

    async def muster(self, own: Offer) -> None:
        offers = [own, *await self._unless_one_fails(self._replies(Offer))]
        for rank, offer in enumerate(offers):
            if offer.step != own.step:
                raise BadWeights(
                    f"rank 0 is publishing step {own.step}, and rank {rank} step {offer.step}:"
                    " have every rank call publish each time"
                )
        holdings = [offer.holdings for offer in offers]
        if holdings != self._holdings:
            self._plans = {True: make_plan(holdings, delta=True)}
            self._holdings = holdings

    def plan(self, *, delta: bool) -> Plan:
        if delta not in self._plans:
            self._plans[delta] = make_plan(self._holdings, delta=delta)
        return self._plans[delta]

    async def recall(self, head: Entry | None) -> None:
        """Raises Missing unless each rank then holds the head's bits of its own chunks."""
        plan = self.plan(delta=head is not None)
        own, *orders = (Recall(assignment, head) for assignment in plan.assignments)
        for ready in await self._order(orders, lambda: self._share.recall(own), Ready):
            if ready.missing is not None:
                raise Missing(ready.missing)

    async def upload(
        self, attempt: Attempt, tensors: Tensors
    ) -> tuple[list[PieceInfo], bytes, int]:
        """Returns the pieces and the hashes, as a manifest lists them, and `changed_bytes`."""
        orders = [Upload(attempt) for _ in self._group.followers]
        reports = await self._order(orders, lambda: self._share.upload(attempt, tensors), Report)
        pieces = sorted(item for report in reports for item in report.pieces.items())
        hashes = sorted(item for report in reports for item in report.hashes.items())
        changed_bytes = sum(report.changed_bytes for report in reports)
        return [info for _, info in pieces], b"".join(run for _, run in hashes), changed_bytes

    async def _order(
        self, orders: Sequence[Recall | Upload], obey: Callable[[], Awaitable[T]], kind: type[T]
    ) -> list[T]:
        async def everywhere() -> list[T]:
            ranked = zip(self._group.followers, orders, strict=True)
            await together(*(self._group.send(r, messages.encode(Order(it))) for r, it in ranked))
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
