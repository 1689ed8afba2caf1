"""The ground truth for a model that is spread out: over groups of stores, and over hosts.

It works out where a piece belongs from docs/format.md, and not with the package's own functions.
"""

import math
from collections.abc import Callable, Iterable
from itertools import islice, pairwise
from typing import cast

from tests.simulation.ledger import Ledger
from tests.simulation.world import World
from weightrelay.codec.piece import Attempt, Item, PieceName
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.weights.parts import Part
from weightrelay.worker.serving.rollouts import Reply
from weightrelay.worker.standin import generate

Bits = dict[str, bytes]
# The machines of a group on which a piece and its manifest would survive a power cut.
Holders = Callable[[PieceName, int], set[str]]


def group_of(piece_index: int, manifest: Manifest) -> int:
    return piece_index // 16 % manifest.groups


class SpreadLedger(Ledger):
    def __init__(self, world: World, holders: Holders) -> None:
        super().__init__(world, lambda _: 0)
        self._holders = holders
        # When a fault took each machine's copy. Rot may be found at any later time.
        self._losses_s: dict[Item, dict[str, float]] = {}
        self.parts: dict[str, Part] = {}  # by host
        self._served: dict[str, int] = {}  # the newest version in each replica's replies

    # Ranges.

    def lost(self, machine: str, items: Iterable[Item], *, is_silent: bool = False) -> None:
        for item in items:
            losses_s = self._losses_s.setdefault(item, {})
            at_s = math.inf if is_silent else self._world.now_s
            losses_s[machine] = max(at_s, losses_s.get(machine, at_s))

    def audit(self, attempt: Attempt | None = None) -> None:
        """Once a version is published, only a fault may leave a piece of its chain on one machine.
        This is called whenever a store may have lost a file."""
        steps = [step for step in self.chain() if attempt in (None, step.manifest.attempt)]
        self._check_copies(steps, -math.inf)

    def log_changed(self, new: LogState) -> None:
        old = self.state
        super().log_changed(new)
        if self.state.head != old.head and old.head:
            self._check_chunks_stay(old.groups)
        if self.state.keyframes != old.keyframes:
            self.audit()

    def rolled_back(self, version: int, manifest: Manifest) -> None:
        self.counts["rollbacks"] += 1
        good = manifest.entry  # A restore may have adopted it, so the log need never have named it.
        while good.version > version and (base := self.manifest(good.attempt).base):
            good = base
        self._require(good.version == version, f"1: version {version} is not the head's ancestor")
        self.returned(self._draw(good), manifest.version, good.hash)

    def _check_copies(self, steps: list[Step], vouched_after_s: float) -> None:
        """A copy that a fault took after its store had vouched still counts, for that piece."""
        for step in steps:
            for name in step.pieces():
                holders = self._holders(name, group := group_of(name.index, step.manifest))
                excused = {
                    machine
                    for item in (name, name.attempt)  # A piece is useless without its manifest.
                    for machine, at_s in self._losses_s.get(item, {}).items()
                    if at_s >= vouched_after_s
                }
                self._require(
                    holders and len(holders | excused) >= 2,
                    f"1: {name} is on only {len(holders)} machines of group {group}",
                )

    def _check_chunks_stay(self, former_groups: int) -> None:
        """A group that lacks one delta of a chunk could never compact it, nor give it back."""
        for base, step in pairwise(self.chain()[-2:]):
            before, after = _groups_by_tensor(base), _groups_by_tensor(step)
            moved = [name for name, group in after.items() if before.get(name, group) != group]
            self._require(not moved, f"1: a delta moves {moved} to another group than its chain's")
            self.counts["changes of layout"] += before.keys() != after.keys()
        if self.state.groups != former_groups:
            self.counts["more groups" if self.state.groups > former_groups else "fewer groups"] += 1

    # Replicas.

    def _due_bits(self, worker: str, entry: Entry) -> object:
        bits, part = cast(Bits, super()._due_bits(worker, entry)), self.parts.get(worker, Part())
        return {it.name: bits[it.name] for it in part.tensors(self.manifest(entry.attempt).layout)}

    def arrived(self, replica: str) -> tuple[int, int]:
        """What the reply to a rollout that arrives now is measured against."""
        return self.true_head, self._served.get(replica, 0)

    def replied(
        self, replica: str, prompt: str, arrival: tuple[int, int], reply: Reply, rotten: set[str]
    ) -> None:
        """Each host's tokens are made again from the trainer's bits, unless its memory rotted."""
        self.counts["rollouts across hosts"] += 1
        version, entry = reply.version, self._committed.get(reply.version)
        if not (entry and entry.hash == reply.hash and reply.parts):
            return self._require(False, f"4: {replica} tags a rollout with no committed version")
        bits = cast(Bits, self.bits[self._draw(entry)])
        for part in reply.parts:
            data = memoryview(b"".join(bits.get(name, b"") for name in part.tensors or ()))
            tokens = list(islice(generate(data, prompt), len(part.tokens)))
            self._require(
                (part.version, part.hash) == (version, entry.hash)
                and (part.tokens == tokens or part.worker in rotten),
                f"2: a rollout on version {version} read another version on {part.worker}",
            )
        left_out = bits.keys() - {name for part in reply.parts for name in part.tensors or ()}
        self._require(not left_out, f"2: {replica} served a rollout without {sorted(left_out)}")
        head, served = (min(each, self.true_head) for each in arrival)
        self._require(head - version <= 3, f"5: {replica} serves {version}, with head {head}")
        self._require(version >= served, f"3: {replica} went back from {served} to {version}")
        self._served[replica] = max(version, min(self._served.get(replica, 0), self.true_head))
        return None


def _groups_by_tensor(step: Step) -> dict[str, int]:
    """Each of the simulated model's tensors is one chunk."""
    chunks = step.manifest.layout.chunks
    return {
        chunks[number].tensor.name: group_of(index, step.manifest)
        for index, numbers in step.piece_chunks.items()
        for number in numbers
    }
