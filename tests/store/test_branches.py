"""Seeded histories of a log that forks, in which no store may delete a version by itself.

Servers are put back on old copies, stores lag or are emptied, etcd loses its record or its links,
and the operator restores, rejoins and releases. The proofs, the restore's choices and the rule for
garbage are the real ones. The model knows each state's true past without any link, and checks
every deletion against that.
"""

import asyncio
import random
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from unittest.mock import AsyncMock, Mock, patch

from msgspec.structs import replace

from weightrelay.codec.piece import Attempt
from weightrelay.errors import BadLog, Missing, OtherLog, Unavailable
from weightrelay.log.ancestors import Ancestors, Source
from weightrelay.operations.branches import _needs_merging
from weightrelay.operations.restore import _merged_places, _set_aside
from weightrelay.operations.restore_plan import _find_forks
from weightrelay.operations.restore_survey import Survey
from weightrelay.protocol import ancestry
from weightrelay.protocol.committing import commit, take_fence
from weightrelay.protocol.compacting import expire_ended_chains
from weightrelay.protocol.keeps import add_keep, remove_keep
from weightrelay.protocol.log import Branch, Chain, Link, LogState
from weightrelay.protocol.manifest import Entry
from weightrelay.protocol.messages import Inventory
from weightrelay.protocol.restoring import begin_restore, finish_restore
from weightrelay.protocol.retention import is_garbage

_EMPTY, _NO_OLD_COMMITS = LogState("test"), AsyncMock(return_value=False)
# What a state descends from: an earlier state, a commit, a keep that was let go, or a release.
Event = tuple[str, LogState | Entry | Branch | tuple[int, Entry]]


@dataclass
class _Disk:
    """etcd's or a store's."""

    state: LogState = _EMPTY
    links: set[Link] = field(default_factory=set)
    held: set[Attempt] = field(default_factory=set)
    orphans: set[Entry] = field(default_factory=set)  # versions of branches that it has left

    async def read(self, segment: int) -> list[Link]:
        return [it for it in self.links if ancestry.segment_of(it) == segment]

    def copy(self) -> "_Disk":
        return _Disk(self.state, set(self.links), set(self.held), set(self.orphans))


class _Model:
    def __init__(self, seed: int) -> None:
        self.rng, self.counts = random.Random(seed), Counter[str]()
        self.etcd, self.stores = _Disk(), [_Disk(), _Disk(), _Disk()]
        self.up = [0, 1, 2]
        self.backups: list[list[_Disk]] = []
        self.past: dict[LogState, frozenset[Event]] = {_EMPTY: frozenset()}
        self.routes: dict[Entry | None, list[Entry]] = {None: []}  # back to a keyframe
        self.has_lost_links = False

    # The truth.

    def versions(self, state: LogState) -> set[Entry]:
        recent = {it for chain in state.chains for it in self.routes[chain.head]}
        return recent | {it.head for it in state.keeps}

    def needed(self, versions: set[Entry]) -> set[Attempt]:
        return {it.attempt for version in versions for it in self.routes[version]}

    def left_behind(self, mark: LogState, state: LogState) -> set[Entry]:
        """The versions that `mark` has or keeps, and of which `state` has never known that."""
        past, kept = self.past[state], {it.head for it in state.keeps}
        lost = {it for it in self.versions(mark) if ("commit", it) not in past}
        # A version that was let go before the mark's keep of it has been kept again since.
        let_go = {it[1] for kind, it in past - self.past[mark] if isinstance(it, tuple)}
        return lost | ({it.head for it in mark.keeps} - kept - let_go)

    def is_released(self, version: Entry, state: LogState) -> bool:
        branches = [it for _, it in self.past[state] if isinstance(it, Branch)]
        return any(version in self.routes[it.chain.head] for it in branches)

    # The stores.

    def sources(self) -> list[Source]:
        return [self.etcd.read, *(self.stores[it].read for it in self.up)]

    def ancestors(self) -> Ancestors:
        return Ancestors(self.sources, _NO_OLD_COMMITS)

    async def follows(self, store: _Disk) -> bool:
        if (state := self.etcd.state) is (mark := store.state):
            return True
        try:
            await self.ancestors().check(state, mark)
        except BadLog as error:
            assert self.has_lost_links or ("state", mark) not in self.past[state], "it is stuck"
            if not isinstance(error, OtherLog) and state.head and mark.head:
                # This refusal stops every publish, so it is only for a log that has gone back.
                assert ("commit", state.head) in self.past[mark], "a fork is not set aside"
            self.counts["refusals"] += 1
            return False
        store.orphans |= self.left_behind(mark, state)
        store.state = state
        with suppress(Missing):
            async for link in self.ancestors().links(state):
                if link in store.links:
                    break
                store.links.add(link)
        store.held |= self.needed(self.versions(state))
        self.collect(store)
        return True

    def collect(self, store: _Disk) -> None:
        state = store.state
        kept = self.needed(self.versions(state))
        store.held = {it for it in store.held if not is_garbage(it, state, kept)}
        store.orphans = {it for it in store.orphans if not self.is_released(it, state)}
        assert kept | self.needed(store.orphans) <= store.held, "a version was deleted"
        self.counts["orphans"] += len(store.orphans)

    async def has_quorum(self) -> bool:
        return sum([await self.follows(self.stores[it]) for it in self.up]) >= 2

    # The trainer and the operator.

    def write(self, new: LogState, parent: LogState, *events: Event) -> None:
        self.etcd.state = new
        self.etcd.links |= set(new.links)
        self.past[new] = self.past[parent] | {("state", parent), *events}

    def change(self, change: Callable[[LogState], LogState], *events: Event) -> None:
        if (new := change(old := self.etcd.state)) != old:
            self.write(ancestry.linked(old, new) if new.links == old.links else new, old, *events)

    def upload(self, version: int, fence: int, base: Entry | None) -> Entry:
        entry = Entry(Attempt(version, fence, self.rng.getrandbits(60)), "", b"", version)
        self.routes[entry] = [entry, *self.routes[base]]
        return entry

    async def publish(self) -> None:
        if await self.has_quorum():
            self.change(partial(take_fence, token=self.rng.getrandbits(60), lease_s=1.0))
        for _ in range(self.rng.choice((1, 1, 2, 5))):
            if not await self.has_quorum():
                return
            state = self.etcd.state
            base = state.head if self.rng.random() < 0.6 else None
            entry = self.upload(state.version + 1, state.fence, base)
            change = partial(commit, token=state.fence_holder, entry=entry, base=base)
            self.change(change, ("commit", entry))
            self.change(partial(expire_ended_chains, every=3))
        for index in self.rng.sample(self.up, self.rng.randint(0, len(self.up))):
            await self.follows(self.stores[index])  # The last commit may stay unconfirmed.

    async def keep(self) -> None:
        if await self.has_quorum() and (state := self.etcd.state).head:
            if state.keeps and self.rng.random() < 0.4:
                self.let_go(self.rng.choice(state.keeps).head)
            else:
                keep = Chain(state.keyframes, state.head)
                self.change(partial(add_keep, keep=keep))
            await self.follows(self.stores[self.rng.choice(self.up)])

    def let_go(self, kept: Entry) -> None:
        event = "let go", (self.rng.getrandbits(60), kept)
        self.change(partial(remove_keep, version=kept.version), event)

    async def keep_and_let_go(self) -> None:
        if await self.has_quorum() and (state := self.etcd.state).head:
            self.change(partial(add_keep, keep=Chain(state.keyframes, state.head)))
            self.let_go(state.head)
            await self.has_quorum()

    async def restore(self) -> None:
        marks = [self.stores[it].state for it in self.up]
        survey, stores = Survey(Mock(), marks), Mock(link_sources=lambda **_: self.sources()[1:])
        if len(marks) < 2 or not survey.last.head:
            return
        for index, mark in zip(self.up, marks, strict=True):
            inventory = Mock(Inventory, seen=mark, caught_up=True, marked_origin=None)
            survey.inventories[Mock(failure_domain=index)] = inventory
        try:
            accept_loss = self.rng.random() < 0.7
            with patch("weightrelay.storage.descent.is_in_a_chain", _NO_OLD_COMMITS):
                await _find_forks(Mock(), stores, survey, accept_loss)
        except Unavailable:
            self.counts["refused restores"] += 1
            return
        last, old, token = survey.last, self.etcd.state, self.rng.getrandbits(60)
        heads = Counter(it.state.head for it in self.stores if it.state.head)
        for head in (it for it, stores in heads.items() if stores >= 2 and not accept_loss):
            if any(it.head == head for it in marks):
                pasts = (self.past[it] for it in marks if it.links == last.links)
                assert ("commit", head) in next(pasts), "a confirmed version is passed over"
        fence = max(it.fence for it in marks)
        begun = begin_restore(old, token, fence, fence, 1.0)
        entry = self.upload(max(it.version for it in [old, *marks]) + 1, begun.fence, last.head)
        skipped = entry.version - 1 - last.version
        carried = replace(
            last, skipped=skipped, earlier_gaps=last.gaps, set_aside=_set_aside(survey)
        )
        new = finish_restore(begun, token, entry, last.keyframes, carried)
        parent = next(it for it in marks if it.links == last.links)
        # The keeps may be another mark's, and then so is the letting go of one.
        let_go = [it for mark in marks for it in self.past[mark] if it[0] == "let go"]
        new = ancestry.linked(last, new, _merged_places(survey, []))
        self.write(new, parent, ("commit", entry), *let_go)
        for store in (self.stores[it] for it in self.up):
            assert await self.follows(store) or store.state.is_another_log(new), "it is left out"
        self.counts["restores"] += 1

    async def rejoin(self) -> None:
        mark = (store := self.stores[self.rng.choice(self.up)]).state
        with suppress(BadLog):
            ancestors, state = self.ancestors(), self.etcd.state
            if await self.has_quorum() and await _needs_merging(ancestors, state, mark):
                shared = await ancestors.shared_version(state, mark)
                self.change(partial(ancestry.merge, mark=mark, shared_version=shared))
                assert await self.follows(store), "it is left out after a rejoin"
                self.counts["rejoins"] += 1

    async def release(self) -> None:
        if await self.has_quorum() and (branches := self.etcd.state.set_aside):
            name = self.rng.choice(branches).name
            events = [("release", it) for it in branches if it.name == name]
            self.change(partial(ancestry.release_branch, name=name), *events)
            self.counts["releases"] += 1

    # The faults.

    async def back_up(self) -> None:
        self.backups.append([it.copy() for it in (self.etcd, *self.stores)])

    async def put_back(self) -> None:
        """The present disks become a backup, so that they may return later."""
        if self.backups:
            etcd, *stores = (it.copy() for it in self.rng.choice(self.backups))
            await self.back_up()
            share = self.rng.choice((0.3, 0.6, 1))
            self.etcd = etcd if self.rng.random() < share else self.etcd
            pairs = zip(stores, self.stores, strict=True)
            self.stores = [old if self.rng.random() < share else now for old, now in pairs]
            self.has_lost_links = True  # Those of the branches that are now in no server.

    async def run_on_an_old_copy(self) -> None:
        """The trainer publishes on it, and then some servers get their real disks back."""
        await self.back_up()
        await self.rng.choice((self.publish, self.keep))()
        real, (self.etcd, *self.stores) = [self.etcd, *self.stores], self.backups.pop()
        for _ in range(2):
            await self.rng.choice((self.publish, self.publish, self.keep, self.restore))()
        pairs = zip(real, [self.etcd, *self.stores], strict=True)
        self.etcd, *self.stores = (it if self.rng.random() < 0.35 else now for it, now in pairs)
        self.has_lost_links = True

    async def stop_or_start(self) -> None:
        self.up = sorted(self.rng.sample(range(3), self.rng.choice((2, 2, 3, 3))))

    async def empty_a_store(self) -> None:
        self.stores[self.rng.randrange(3)] = _Disk()
        self.has_lost_links |= len(self.up) < 3 or not await self.has_quorum()

    async def lose_the_history(self) -> None:
        self.etcd.links.clear()

    async def lose_the_log(self) -> None:
        self.etcd = _Disk()
        await self.restore()

    async def play(self, steps: int, *, is_sound: bool) -> None:
        usual = [*[self.publish] * 4, self.stop_or_start, self.stop_or_start, self.restore]
        usual += [self.keep, self.keep_and_let_go, self.lose_the_history, self.lose_the_log]
        rare = [self.back_up, self.put_back, *[self.run_on_an_old_copy] * 2, self.empty_a_store]
        rare += [self.rejoin, self.rejoin, self.release]
        for _ in range(steps):
            await self.rng.choice(usual if is_sound else [*usual, *rare])()


def _play(seeds: range, *, is_sound: bool) -> Counter[str]:
    async def play_all() -> None:
        for seed in seeds:
            await (model := _Model(seed)).play(40, is_sound=is_sound)
            counts.update(model.counts)

    counts = Counter[str]()
    # With so few, most proofs need links that the state doesn't carry.
    with patch.multiple(ancestry, RECENT_LINKS=3, SEGMENT_LINKS=16):
        asyncio.run(play_all())
    return counts


def test_no_published_or_kept_version_is_deleted_without_an_operator() -> None:
    counts = _play(range(150), is_sound=False)
    kinds = "refusals", "orphans", "restores", "refused restores", "rejoins", "releases"
    assert all(counts[it] for it in kinds), counts


def test_a_store_that_has_only_lagged_always_follows() -> None:
    assert _play(range(40), is_sound=True)["restores"]
