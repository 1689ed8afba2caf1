"""Asks the stores what they hold and what they last saw of the log, as the first step of a restore.

The answers may be incomplete: a store can be silent, empty or on an old disk. A `Survey` says what
they prove, and refuses when a published version may exist of which none of them tells.
"""

import asyncio
import math
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec

from weightrelay.codec.piece import Attempt
from weightrelay.config import Cluster, StoreNode, addresses_of
from weightrelay.errors import Corrupt, Unavailable, WeightRelayError
from weightrelay.net.client import Client
from weightrelay.net.hedging import Sources
from weightrelay.net.keyring import RETIRED_TRAINER_KEYS
from weightrelay.protocol import messages
from weightrelay.protocol.committing import commit_prepared
from weightrelay.protocol.log import Keyframe, LogState, check_cluster, foreign_bucket
from weightrelay.protocol.manifest import Manifest
from weightrelay.protocol.messages import Inventory
from weightrelay.protocol.restoring import last_seen
from weightrelay.protocol.retention import is_garbage
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.tasks import cancel
from weightrelay.storage.remote import Remote
from weightrelay.storage.stores import COPIES

_SLOW_STORE_S = 20.0  # how long a store is waited for if it is down, or not needed
_ASK_AGAIN_S = 0.5


class Numbers(NamedTuple):
    """The highest of each kind that may have been used. A restore goes on above them."""

    version: int
    fence: int
    epoch: int


class Choice(NamedTuple):
    """A version that could be restored, and the keyframes that it is built from."""

    manifest: Manifest
    keyframes: tuple[Keyframe, ...]  # for the log


@dataclass
class Survey:
    """What the stores said, when they were all asked once."""

    cluster: Cluster
    seen: list[LogState]  # also what they said before
    inventories: dict[StoreNode, Inventory] = field(default_factory=dict)
    silences: dict[StoreNode, str] = field(default_factory=dict)
    signed_marks: list[LogState] = field(default_factory=list)  # They are in `seen` too.
    # The states in `seen` that the last one doesn't descend from, each with the last version that
    # the two share. `restore_plan.py` fills these in.
    forks: dict[LogState, int] = field(default_factory=dict)
    rivals: list[LogState] = field(default_factory=list)  # Of these, nothing is carried over.

    def add(self, store: StoreNode, inventory: Inventory) -> None:
        check_cluster(inventory.seen, self.cluster.cluster)
        self.seen.append(inventory.seen)
        if inventory.signed_mark and inventory.signed_mark.cluster == self.cluster.cluster:
            self.seen.append(inventory.signed_mark)
            self.signed_marks.append(inventory.signed_mark)
        self.inventories[store] = inventory
        del self.silences[store]

    @property
    def decided(self) -> list[LogState]:
        """What follows from the signed marks of a version that is prepared, and above every head.

        Such a mark bars every log without that commit. A store's own state doesn't: the log may
        have gone back before there was a mark, and the number have gone to other weights.
        """
        version = last_seen(self.seen).version
        marked = [it.prepared for it in self.signed_marks if it.decided_version > version]
        # A store's state may be later than the mark, and have released a chain that the mark kept.
        return [
            commit_prepared(state, state.prepared)
            for state in self.seen
            if state.prepared and state.prepared in marked
        ]

    @property
    def last(self) -> LogState:
        """The state of the log that the restore goes on from."""
        return last_seen([it for it in (*self.seen, *self.decided) if it not in self.rivals])

    @property
    def last_without_branches(self) -> LogState:
        """By this state, what is held only because it is set aside counts as garbage."""
        return msgspec.structs.replace(self.last, set_aside=())

    def supply(self, client: Client) -> Remote:
        return Remote(Sources(client, lambda _: addresses_of(list(self.inventories))))

    def is_reached_by(self, choice: Choice | None) -> bool:
        return (choice.manifest.version if choice else 0) >= self.last.version

    @property
    def emptied(self) -> list[StoreNode]:
        return [store for store, inventory in self.inventories.items() if not inventory.caught_up]

    @property
    def has_witness(self) -> bool:
        """Two machines of three saw each published commit, so two must remember. It is no less if
        only two are listed, as a third may have been taken off the list when it was lost."""
        lacking = {store.failure_domain for store in [*self.silences, *self.emptied]}
        return len({store.failure_domain for store in self.inventories} - lacking) >= COPIES

    def do_two_lack_head_of(self, mark: LogState) -> bool:
        """Says whether two machines that remember the log are at another head than this mark."""
        others = (
            store.failure_domain
            for store, it in self.inventories.items()
            if it.caught_up and it.seen.head != mark.head
        )
        return len(set(others)) >= COPIES

    @property
    def marked_version(self) -> int:
        return max((each.marked_version for each in self.inventories.values()), default=0)

    @property
    def marked_origins(self) -> list[Attempt]:
        return [it.marked_origin for it in self.inventories.values() if it.marked_origin]

    @property
    def origin(self) -> Attempt | None:
        """A store whose mark is damaged still knows it."""
        known = (it.origin for it in (self.last, *self.seen) if it.origin)
        return next(known, min(self.marked_origins, default=None))

    @property
    def live_attempts(self) -> set[Attempt]:
        """Those that are held, whole or not, and are not known to have failed or been released."""
        held = {it for each in self.inventories.values() for it in each.attempts}
        last = self.last_without_branches
        return {it for it in held if not is_garbage(it, last, None)}

    @property
    def highest_told(self) -> Numbers:
        inventories = self.inventories.values()
        known = [
            *(Numbers(each.decided_version, each.fence, each.epoch) for each in self.seen),
            *(Numbers(each.marked_version, 0, each.marked_epoch) for each in inventories),
            *(Numbers(it.version, it.fence, 0) for each in inventories for it in each.attempts),
        ]
        return Numbers(*map(max, zip(*known, strict=True)))

    @property
    def highest_committed(self) -> int:
        """Perhaps: disks may be old ones, and a mark's name may be false. It looks just like what
        is left of a lost head, so it counts, but only as a reason to refuse."""
        return max(self.last.version, self.marked_version)

    @property
    def highest_published(self) -> float:
        """No `publish` of a later version is known to have returned. A mark's name may be false,
        so it counts only if there is nothing better to go by."""
        if self.is_blind:
            return math.inf
        has_better = self.has_witness or self.signed_marks
        return self.last.version if has_better else max(self.last.version, self.marked_version)

    @property
    def is_blind(self) -> bool:
        """Whether versions may have been published that nothing here tells of."""
        # The bucket may have been lost too, and filled again by a store that lagged. So it stands
        # in only for disks that are gone, and not for one that is silent.
        return not (self.has_witness or (self.marked_version and not self.silences))

    def may_have_failed(self, attempt: Attempt) -> bool:
        """Whether it has a rival for a number of which only a mark's name tells."""
        has_rival = any(it.version == attempt.version for it in self.live_attempts - {attempt})
        return has_rival and self.last.version < attempt.version <= self.highest_committed

    def check_none_is_only_untrusted(self, choice: Choice | None) -> None:
        """Versions that a retired key signed are not lost, but the stores would delete them."""
        if self.is_reached_by(choice) and choice and not self.is_blind:
            return
        untrusted = {it for each in self.inventories.values() for it in each.untrusted}
        version = choice.manifest.version if choice else 0
        if later := sorted(it for it in untrusted & self.live_attempts if it.version > version):
            raise Corrupt(
                f"the stores have versions {later[0].version} to {later[-1].version}, but don't"
                f" trust their signatures: if that key was retired, see {RETIRED_TRAINER_KEYS} in"
                " the manual. To give them up, delete their folders in each store's attempts/"
            )

    def released_unknowingly(self, choice: Choice) -> list[int]:
        """The whole versions before its keyframe of which no state tells. To keep them takes a
        state, and if that keyframe never committed, one of them is the head."""
        whole = {it for each in self.inventories.values() for it in each.whole}
        between = range(self.last.version + 1, choice.keyframes[0].version)
        return sorted(it.version for it in whole & self.live_attempts if it.version in between)

    def refusal(self, accept_loss: bool) -> WeightRelayError | None:
        # A store with an empty disk can't tell whose bucket it has been given.
        marks = (LogState(self.cluster.cluster, origin=it) for it in self.marked_origins)
        if any(it.seen.is_another_log(mark) for mark in marks for it in self.inventories.values()):
            return foreign_bucket(self.cluster.cluster)
        if len({store.failure_domain for store in self.silences}) > 1:
            return Unavailable(
                "too few stores: start all but one, each with its disk if it has that, or else"
                f" empty ({'; '.join(self.silences.values())})"
            )
        if accept_loss and self.silences:
            return Unavailable(
                "--accept-loss needs every store, as a silent one may hold what would be lost:"
                f" start it, empty if its disk is gone ({'; '.join(self.silences.values())})"
            )
        if self.is_blind and not accept_loss:
            lacking = " and ".join(store.name for store in [*self.emptied, *self.silences])
            return Unavailable(
                f"too few stores remember the log, without {lacking}, so versions after"
                f" {self.last.version} may have been published: {self.way_on('any such version')}"
            )
        return None

    def way_on(self, at_stake: str) -> str:
        silent = " and ".join(store.name for store in self.silences) or "every store"
        return (
            f"start {silent} with its own disk. If that is gone, start it empty and say"
            f" --accept-loss, which gives up {at_stake}"
        )


async def take_survey(client: Client, seen: list[LogState], accept_loss: bool) -> Survey:
    """Asks every store, and raises if too few answer. `seen` has what they said before."""
    stores = client.cluster.stores
    silences = {store: f"{store.address}: no answer in time" for store in stores}
    survey = Survey(client.cluster, list(seen), silences=silences)

    deadline_s = now_s() + _SLOW_STORE_S

    async def ask(store: StoreNode) -> None:
        """One that is needed is asked again, as it may be starting."""
        await ask_once(store)
        while store in survey.silences and now_s() < deadline_s and survey.refusal(accept_loss):
            await asyncio.sleep(_ASK_AGAIN_S)
            await ask_once(store)

    async def ask_once(store: StoreNode) -> None:
        try:
            reply = await client.transfer(store.address, "GET", "/inventory")
            inventory = messages.decode(reply, Inventory)
            if inventory.store not in ("", store.name):
                raise Unavailable(f"{store.name}'s address is that of {inventory.store}")
        except WeightRelayError as error:
            survey.silences[store] = str(error)
        else:
            survey.add(store, inventory)

    asks = [asyncio.ensure_future(ask(store)) for store in stores]
    try:
        _, pending = await asyncio.wait(asks, timeout=_SLOW_STORE_S)
        while pending and survey.refusal(accept_loss):
            _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        for each in asks:
            if each.done():
                each.result()
    finally:
        await cancel(asks)
    if refusal := survey.refusal(accept_loss):
        raise refusal
    return survey
