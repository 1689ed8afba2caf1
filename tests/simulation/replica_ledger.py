"""The ground truth for replicas of several hosts."""

from collections.abc import Callable
from itertools import islice
from typing import cast

from tests.simulation.ledger import Ledger
from tests.simulation.world import World
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Entry
from weightrelay.weights.parts import Part
from weightrelay.worker.serving.rollouts import Reply
from weightrelay.worker.standin import generate

Bits = dict[str, bytes]


class ReplicaLedger(Ledger):
    def __init__(
        self, world: World, copies: Callable[[Step], int], marks: Callable[[], list[LogState]]
    ) -> None:
        super().__init__(world, copies, marks)
        self.parts: dict[str, Part] = {}  # by host
        self._served: dict[str, int] = {}  # the newest version in each replica's replies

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
