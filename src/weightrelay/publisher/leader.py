"""The steps of a publish, as rank 0 takes them. It gives each order to itself too.

compare replicas -> check against the last version -> plan who codes what -> recall the base
-> code and store the pieces -> the manifest -> commit -> after a resume, the same again
"""

from collections.abc import Awaitable, Callable, Sequence
from typing import NoReturn, TypeVar

from weightrelay.codec.piece import Attempt, plan_delta_pieces
from weightrelay.config import Cluster
from weightrelay.errors import BadWeights, Missing, Unavailable, Uncertain, WeightRelayError
from weightrelay.net.client import Client
from weightrelay.protocol import messages
from weightrelay.protocol.announcements import PendingVersion
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.publisher.casting import find_scales
from weightrelay.publisher.files import WithFiles
from weightrelay.publisher.previous import Options, Previous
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
from weightrelay.publisher.resuming import Resuming
from weightrelay.publisher.session import Session
from weightrelay.publisher.share import Share
from weightrelay.publisher.tensors import Tensors
from weightrelay.publisher.version import Version
from weightrelay.runtime.logging import logger
from weightrelay.runtime.tasks import first_of, gather_or_cancel
from weightrelay.weights.layout import Layout

T = TypeVar("T")
_NEARLY_ALL = 0.8  # A step of RL changes a few weights in a hundred.


class Leader:
    def __init__(self, cluster: Cluster, client: Client, threads: int, group: Group) -> None:
        timeout_s = cluster.settings.publish_timeout_s
        self._group, self._sign = group, client.keys.sign
        self._client = client
        self._session = Session(cluster, client)
        self._share = Share(self._session.stores, group, self._sign, threads, timeout_s)
        self._previous = Previous(self._session.stores.supply, timeout_s)
        self._resuming = Resuming(self._session.stores.supply)
        self._offered: list[list[Holding]] = []  # the weights, by rank
        self._layout = Layout([])  # of those
        self._shared: list[list[Holding]] = []  # those that another rank has too
        self._holdings: list[list[Holding]] = []  # the same, and rank 0's files
        self._plans: dict[bool, Plan] = {}  # for those holdings: a delta's and a keyframe's
        self._last: tuple[str | None, Entry] | None = None  # this one's last commit, and its step

    async def open(self, after_rollback: int | None = None) -> None:
        await self._session.open(after_rollback)

    async def close(self) -> None:
        await self._session.close()
        self._share.close()

    async def publish(self, weights: Tensors, options: Options) -> Version:
        self._session.restart_clock()
        await self._collect_offers(
            Offer(options.moment, weights.holdings, self._client.cluster.members_tag)
        )
        await self._compare_replicas(weights)
        state = await self._session.begin()
        await self._previous.check(state.head, self._layout, options)
        files = await self._previous.files_for(self._layout, options)
        tensors = WithFiles(weights, files)
        holdings = [tensors.holdings, *self._offered[1:]]
        if holdings != self._holdings:
            self._holdings, self._plans = holdings, {}
        version = await self._commit(state, tensors, options)
        if version.number < self._resuming.safe_from:
            logger.info("repeating version %d, until no worker serves an older run", version.number)
        try:
            while version.number < self._resuming.safe_from:  # It is coded from the ranks' bases.
                self._session.restart_clock()
                state = await self._session.begin()
                version = await self._attempt(state, tensors, options, keyframe=False)
        except WeightRelayError as error:
            raise Uncertain(
                f"version {version.number} is published, but workers may still serve a run that it"
                f" abandons: publish again ({error})"
            ) from None
        return version

    async def _commit(self, state: LogState, tensors: WithFiles, options: Options) -> Version:
        if not options.keyframe:
            try:
                return await self._attempt(state, tensors, options, keyframe=False)
            except Missing as error:
                state = await self._session.begin()
                await self._check_is_lost(state.head, error)
                logger.warning("sending a keyframe, as the chain can't be had: %s", error)
        return await self._attempt(state, tensors, options, keyframe=True)

    async def _check_is_lost(self, head: Entry | None, error: Missing) -> None:
        """A keyframe is slow to cross the links. So one that nobody asked for is sent only
        once every store has said that it can't get the head's chain."""
        if head and not await self._session.stores.have_all_lost(head.attempt):
            raise Unavailable(f"{error}; version {head.version} is still held, so publish again")

    async def _attempt(
        self, state: LogState, tensors: WithFiles, options: Options, keyframe: bool
    ) -> Version:
        base = None if keyframe else state.head
        await self._recall(base)
        self._session.mark("prepare")
        async with self._session.attempting(state) as attempt:
            manifest, changed = await self._upload(attempt, tensors, base, options.labels)
            self._check_is_a_new_step(options.moment, manifest)
            await self._resuming.note(state, manifest, options.begins_run)
        version = Version.of(manifest, changed)
        await self._session.finish(state, manifest, version.changed)
        self._previous.remember(manifest, tensors.contents)
        self._last = options.moment, manifest.entry
        if options.begins_run or version.number <= self._resuming.safe_from:
            return version  # The weights may well be the head's, or far from them.
        if base and (advice := _surprise(base, manifest, changed, self._share.has_head_layout)):
            logger.warning(
                "version %d %s", version.number, advice, extra={"version": version.number}
            )
        return version

    def _check_is_a_new_step(self, moment: str | None, new: Manifest) -> None:
        """Under a step that doesn't change, a rank that has skipped a call would go unnoticed.

        The same weights can be no mixture, so ranks may repeat a call whose outcome they missed.
        """
        if self._group.followers and self._last:
            last_moment, last = self._last
            if moment == last_moment and new.hash != last.hash:
                raise BadWeights(
                    f"version {last.version} is of {moment} too, with other weights: with several"
                    " ranks, give a new step each time that they change"
                )

    async def _collect_offers(self, own: Offer) -> None:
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
        self._session.ranks_tags = {offer.members_tag for offer in offers}
        holdings = replicas.with_statistics_once([offer.holdings for offer in offers])
        if holdings != self._offered:
            layout = layout_of(holdings)
            _check_scales(layout, holdings)
            self._offered, self._layout = holdings, layout
            self._shared = replicas.shared(holdings)

    async def _compare_replicas(self, weights: Tensors) -> None:
        if any(self._shared):
            own, *orders = map(Compare, self._shared)
            replies = await self._order(
                orders, lambda: self._share.hash_replicas(own, weights), Hashes
            )
            replicas.check_alike(self._shared, [reply.by_name for reply in replies])

    def _plan(self, base: Entry | None) -> Plan:
        delta = base is not None
        if delta not in self._plans:
            self._plans[delta] = make_plan(self._holdings, delta=delta)
        return self._plans[delta]

    async def _recall(self, base: Entry | None) -> None:
        """Raises Missing unless each rank then holds the base's bits of its own chunks."""
        own, *orders = (Recall(assignment, base) for assignment in self._plan(base).assignments)
        for ready in await self._order(orders, lambda: self._share.recall(own), Ready):
            if ready.missing is not None:
                raise Missing(ready.missing)

    async def _upload(
        self, attempt: Attempt, tensors: Tensors, base: Entry | None, labels: dict[str, str]
    ) -> tuple[Manifest, float]:
        """Returns the manifest, and about what share of the weights changed."""
        plan, stores = self._plan(base), self._session.stores
        # Workers pre-apply a pending version only on a base that has the same layout.
        pending_base = base.attempt if base and self._share.has_head_layout else None
        ranges = len(plan_delta_pieces(plan.layout)) if base else 0
        stores.announce(PendingVersion(attempt, pending_base, ranges))
        orders = [Upload(attempt) for _ in self._group.followers]
        uploads = await self._order(orders, lambda: self._share.upload(attempt, tensors), Uploaded)
        pieces = _in_order([upload.pieces for upload in uploads])
        runs = _in_order([upload.hashes for upload in uploads])
        hashes = b"".join(runs)
        manifest = Manifest.make(attempt, base, plan.layout, hashes, pieces, labels, self._sign)
        await stores.put(attempt, manifest.encoded)
        changed_bytes = sum(upload.changed_bytes for upload in uploads)
        return manifest, changed_bytes / max(plan.layout.weights.size_bytes, 1)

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


def _surprise(base: Entry, new: Manifest, changed: float, has_same_layout: bool) -> str | None:
    """What is odd about a delta and the likely cause, to follow the words "version N"."""
    if new.hash == base.hash:
        return (
            "changes nothing. Unless the trainer has just resumed, check that the optimizer has"
            " stepped, at a learning rate above zero, that these are the tensors it trains and not"
            " a copy, and that it keeps FP32 masters: BF16 rounds small updates away"
        )
    if changed < _NEARLY_ALL:
        return None
    wide_bytes = sum(it.size_bytes for it in new.layout.tensors if it.dtype.mantissa_bits > 10)
    if not has_same_layout:
        cause = f"Its tensors' names, dtypes or shapes are not those of version {base.version}"
    elif 2 * wide_bytes > new.layout.size_bytes:
        cause = "FP32 shows every update, however small: publish with dtype=torch.bfloat16"
    else:
        cause = "Is it another checkpoint, many steps later, or the learning rate too high?"
    share = new.size_bytes / new.layout.size_bytes
    return f"changes {changed:.0%} of the weights, and takes {share:.0%} of their size. {cause}"
