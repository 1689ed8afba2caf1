"""The ground truth, which no node can see, and the rules as checks against it.

A violation begins with the number of its promise in docs/guarantees.md.
"""

import math
from collections import Counter
from collections.abc import Callable

from tests.simulation.world import World
from weightrelay.codec.piece import Attempt, Item
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.log import Chain, Keyframe, LogState
from weightrelay.protocol.manifest import Entry, Manifest

_MAX_BEHIND = 3
_SLOWEST_CLOCK = 0.99


class Ledger:
    def __init__(
        self, world: World, copies: Callable[[Step], int], marks: Callable[[], list[LogState]]
    ) -> None:
        self._world = world
        self._require = world.require
        self._copies = copies
        self._marks = marks  # on the stores' disks
        self._manifests: dict[Attempt, tuple[Manifest, float]] = {}  # with when each was made
        self._committed: dict[int, Entry] = {}
        self._refused: set[str] = set()
        self._compaction_began_s = self._keyframe_recorded_s = 0.0
        self.active: dict[str, int] = {}
        self._head_at_start: dict[str, int] = {}
        self._proven_s: dict[str, float] = {}
        self.counts = Counter[str]()
        self.bits: dict[str, object] = {}  # what the trainer passed, by its label "draw"
        self.state = LogState("sim")  # While the log is lost, the last that it held before.
        self.head = 0  # in the log as it is now, lost or not
        # What workers answer to: the newest version committed, whatever the log says now, unless
        # the log lost it before two stores had saved it.
        self.true_head = 0
        self._committed_s: dict[int, float] = {}
        self._in_use: set[Entry] = set()  # returned by `publish`, or activated
        self._erased: set[Entry] = set()  # commits that went with a lost log
        self.log_is_lost = False
        self._released_while_lost = 0  # by a store that lagged, and compacted on the lost log
        self.kept_versions = 1  # that nothing may release unasked
        self.disk_harmed_s = -math.inf
        self.rot_found_s: dict[tuple[str, Item], float] = {}  # by store
        self.vouched_s: dict[tuple[str, Attempt], float] = {}  # when each last began to
        self.returned_s: dict[int, float] = {}

    def manifest(self, attempt: Attempt) -> Manifest:
        return self._manifests[attempt][0]

    def chain(self, keyframe_index: int = -1) -> list[Step]:
        """What the head is made from."""
        if self.state.head is None:
            return []
        return self._steps(self.state.keyframes[keyframe_index], self.state.head)

    def ended(self) -> list[Step]:
        """What the versions before the trainer's last keyframe are made from."""
        routes = (
            self._steps(it, chain.head) for chain in self.state.ended for it in chain.keyframes
        )
        return list(dict.fromkeys(step for route in routes for step in route))

    def steps_of(self, *keeps: Chain) -> list[Step]:
        return [step for keep in keeps for step in self._steps(keep.keyframes[0], keep.head)]

    def _steps(self, keyframe: Keyframe, head: Entry) -> list[Step]:
        steps: list[Step] = []
        entry: Entry | None = head
        while entry and entry.version > keyframe.version:
            steps.append(Step(self.manifest(entry.attempt)))
            entry = steps[-1].manifest.base
        self._require(entry == keyframe.entry, "1: the head does not descend from a keyframe")
        return [Step(self.manifest(keyframe.entry.attempt), keyframe.compacted), *reversed(steps)]

    # The trainer and the log.

    def offered(self, bits: object) -> str:
        draw = str(len(self.bits))
        self.bits[draw] = bits
        return draw

    def uploaded(self, manifest: Manifest) -> None:
        self._manifests.setdefault(manifest.attempt, (manifest, self._world.now_s))

    def log_changed(self, new: LogState) -> None:
        old, self.head = self.state, new.version
        restored = new.epoch > old.epoch and not new.restoring
        if new.restoring or (self.log_is_lost and not restored):
            self.log_is_lost = True
            # A commit that was under way lands, and nothing can stop it. Under a new number it is
            # as good as any other. Under a used one it never counts as committed, so it is a
            # violation for `publish` to return it, or for a worker to activate it.
            if new.head and self._committed.setdefault(new.version, new.head) != new.head:
                self.counts["forks"] += 1
                return
            self._advance(new.version)
            if not new.restoring and new.oldest_kept <= new.version - self.kept_versions + 1:
                self._released_while_lost = max(self._released_while_lost, new.oldest_kept)
            # A log that lost only the record of a compaction can carry on, and overtake what was
            # lost. But what was released stays so.
            has_overtaken = _reach(new) >= _reach(old) and new.oldest_kept >= old.oldest_kept
            if not new.restoring and new.fence >= old.fence and has_overtaken:
                self.state = new
            return
        self.state, self.log_is_lost = new, False
        self._advance(new.version)
        self._require(
            new.fence_holder == old.fence_holder or new.fence > old.fence,
            "1: two holders share a fence, so their attempts can't be told apart",
        )
        if new.compacting and new.compacting != old.compacting:
            self._compaction_began_s = self._world.now_s
        self._require(
            restored
            or new.oldest_kept <= max(old.oldest_kept, new.version - self.kept_versions + 1, 1),
            "1: one of the last versions was released",
        )
        if restored:
            self._check_restore(old, new)
        elif new.head != old.head:
            self._check_commit(old, new)
        elif new.keyframes != old.keyframes:
            self.counts["compactions"] += 1
            self._keyframe_recorded_s = self._world.now_s
            self._check_copies(self.chain()[:1], self._compaction_began_s)

    def log_lost(self, backup: LogState) -> None:
        self.log_is_lost, self.head = True, backup.version
        self._erased.update(e for version, e in self._committed.items() if version > self.head)
        saved_twice = sorted(mark.version for mark in self._marks())[-2]
        self.true_head = max(self.head, saved_twice, *(entry.version for entry in self._in_use))

    def _advance(self, version: int) -> None:
        self.true_head = max(self.true_head, version)
        self._committed_s.setdefault(version, self._world.now_s)

    def _use(self, entry: Entry | None, what: str) -> None:
        """From now on its number must never go to other weights, whatever the log loses."""
        if entry and entry not in self._in_use:
            self._in_use.add(entry)
            due = 1 if self.disk_harmed_s >= self._committed_s[entry.version] else 2
            count = sum(mark.version >= entry.version for mark in self._marks())
            self._require(count >= due, f"1: {what} a version that {count} stores had saved")

    def returned(self, draw: str, version: int, weights_hash: str) -> None:
        entry = self._committed.get(version)
        self._require(
            entry and entry.hash == weights_hash and self._draw(entry) == draw,
            f"1: publish returned version {version}, which the log never named",
        )
        self._use(entry, "publish returned")
        self.returned_s[version] = self._world.now_s

    def refused(self, draw: str) -> None:
        """`publish` raised something other than Uncertain."""
        self._refused.add(draw)
        landed = [
            entry
            for entry in self._committed.values()
            if self._draw(entry) == draw
            and "restored_from" not in self.manifest(entry.attempt).labels
        ]
        # A log that has lost a commit can't tell its publisher that it landed.
        self._require(
            (self._erased - self._in_use).issuperset(landed),
            "1: publish failed, yet its version was committed",
        )

    def deleted(self, store: str, attempt: Attempt, *, is_small: bool = False) -> None:
        """A store that is short of room may give up the older chain, while the newer is whole."""
        self.counts["deletions"] += 1
        may_give_up = is_small and all(map(self._copies, self.chain()[:1]))
        chain = self.chain(-1 if self.log_is_lost or may_give_up else 0)
        ended = [] if self.log_is_lost or may_give_up else self.ended()
        kept = {step.manifest.attempt for step in [*ended, *chain]}
        self._require(attempt not in kept, f"1: {store} deleted {attempt}, which is still kept")

    def left_to_others(self, attempt: Attempt, full_s: float) -> None:
        """A store has deleted it, after finding itself full at that time. If the log keeps it, two
        others must have vouched for it since."""
        if not self.log_is_lost:
            steps = [it for it in [*self.ended(), *self.chain(0)] if it.manifest.attempt == attempt]
            self._check_copies(steps, full_s)

    def _draw(self, entry: Entry) -> str:
        return self.manifest(entry.attempt).labels["draw"]

    def draw_of(self, version: int) -> str:
        return self._draw(self._committed[version])

    def _check_commit(self, old: LogState, new: LogState) -> None:
        assert new.head is not None
        self.counts["commits"] += 1
        self._require(new.version == old.version + 1, "1: versions are not consecutive")
        self._require(new.head.attempt.fence == old.fence, "1: a fenced attempt was committed")
        self._require(self._draw(new.head) not in self._refused, "1: a failed publish landed")
        self._committed[new.version] = new.head
        made_s, steps = self._manifests[new.head.attempt][1], self.chain()
        for step in steps[self._keyframe_recorded_s > made_s :]:
            is_lost_since = self._was_found_rotten_after_the_vouch(step, new.head.attempt)
            self._check_copies([step], -math.inf if is_lost_since else made_s)

    def _was_found_rotten_after_the_vouch(self, step: Step, attempt: Attempt) -> bool:
        """A rotten file counts as a copy until its store finds it, so that is when it is lost."""
        return any(
            found_s >= self.vouched_s.get((store, attempt), math.inf)
            and item in (step.manifest.attempt, *step.pieces())
            for (store, item), found_s in self.rot_found_s.items()
        )

    def _check_restore(self, old: LogState, new: LogState) -> None:
        assert new.head is not None
        self.counts["restores"] += 1
        manifest, made_s = self._manifests[new.head.attempt]
        self._require(new.version > max(self._committed, default=0), "3: a number was reused")
        base, published = manifest.base, max(self.returned_s, default=0)
        self._require(
            base and (base.version > published or base == self._committed.get(published)),
            "1: a restore lost a published version",
        )
        self._require(
            new.oldest_kept <= max(old.oldest_kept, self._released_while_lost) or not old.head,
            "1: a restore released versions that were kept",
        )
        self._released_while_lost = 0  # It is no excuse for a later restore.
        self._committed[new.version] = new.head
        self._check_copies(self.chain(), made_s)

    def _check_copies(self, steps: list[Step], vouched_after_s: float) -> None:
        """A disk that was harmed after it vouched is the one loss that must be survived."""
        due = 1 if self.disk_harmed_s >= vouched_after_s else 2
        for step in steps:
            copies = self._copies(step)
            self._require(copies >= due, f"1: {step.piece(0)} is on only {copies} machines")

    # Workers.

    def started(self, worker: str) -> None:
        self._head_at_start[worker] = self.true_head
        self._proven_s[worker] = -math.inf

    def believes(self, worker: str, version: int, head: int) -> None:
        """A worker counts from this. If it is too low, only luck keeps the worker fresh."""
        self._require(version >= head, f"5: {worker} takes the head for {version}, not {head}")

    def proven(self, worker: str, signed_s: float) -> None:
        self._proven_s[worker] = max(self._proven_s[worker], signed_s)

    def activated(self, worker: str, manifest: Manifest, bits: object) -> None:
        self.counts["activations"] += 1
        version = manifest.version
        self._require(
            self._committed.get(version) == manifest.entry,
            f"2: {worker} activated {manifest.attempt}, which was never committed",
        )
        self._use(manifest.entry, f"{worker} activated")
        if bits is not None:  # They may have rotted while they were patched.
            self.check_bits(worker, version, bits)
        oldest = max(self.active.get(worker, 0), min(self._head_at_start[worker], self.true_head))
        self._require(version >= oldest, f"3: {worker} went back from {oldest} to {version}")
        self.active[worker] = version

    def check_bits(self, worker: str, version: int, bits: object) -> None:
        entry = self._committed.get(version)
        self._require(
            entry and bits == self._due_bits(worker, entry),
            f"2: {worker} has bits that are not those of version {version}",
        )

    def _due_bits(self, worker: str, entry: Entry) -> object:
        return self.bits[self._draw(entry)]

    def admitted(self, worker: str, version: int, head_at_arrival: int, lease_s: float) -> None:
        self.counts["admissions"] += 1
        head = min(head_at_arrival, self.true_head)
        if head - version > _MAX_BEHIND:
            self._require(False, f"5: {worker} admits on {version}, with head {head}")
        if self._world.now_s - self._proven_s[worker] > lease_s / _SLOWEST_CLOCK:
            self._require(False, f"5: {worker} admits though it is cut off")


def _reach(state: LogState) -> tuple[int, int]:
    return state.version, state.keyframes[-1].version if state.keyframes else 0
