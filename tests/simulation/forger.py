"""The false messages that a relay or a worker in an attacker's hands can put on a subscription."""

from collections.abc import Container

from msgspec.structs import replace

from tests.simulation.disks import flipped
from tests.simulation.fleet import MEMBERS, STORES, Fleet
from tests.simulation.wire import Socket
from weightrelay.codec.piece import Attempt, Item
from weightrelay.codec.placement import PIECES_PER_RANGE
from weightrelay.protocol import messages
from weightrelay.protocol.announcements import (
    Announcement,
    Block,
    PeerList,
    PendingVersion,
    Refusal,
    Request,
    Series,
    Stalled,
    pack,
)
from weightrelay.protocol.donors import Copy

# Every item that a series of the simulated models can have, and some that it can't.
_EVERYTHING = pack(sum(2 << PIECES_PER_RANGE * number for number in range(9)) | (1 << 11) - 1)
_TRICKLED_BLOCKS, _TRICKLE_GAP_S = 60, 0.5


def item_in(block: Block) -> Item:
    return block.series.item_at(block.position)


def _count_early(end: Socket, size_bytes: int) -> None:
    end.other._arrived_bytes += size_bytes


class Forger:
    """It knows of each attempt as soon as the stores do, which is sooner than any real liar."""

    def __init__(self, fleet: Fleet) -> None:
        self._fleet, self._rng = fleet, fleet.rng
        self._attempts: dict[Attempt, None] = {}
        self._true: dict[Socket, dict[Series, Announcement]] = {}
        self._forged: dict[Socket, dict[Series, None]] = {}
        self._trickles_until_s: dict[Socket, float] = {}
        self._blocks: list[Block] = []  # the last two that anyone has sent
        self.false_replies = (self.corrupt, self.replay, self.refuse, self.hang_up)

    def learn(self, attempt: Attempt) -> None:
        self._attempts[attempt] = None

    def note(self, end: Socket, message: object) -> None:
        """Of what the real code says."""
        if isinstance(message, Announcement):
            self._true.setdefault(end, {})[message.series] = message
        elif isinstance(message, Block):
            self._blocks = [*self._blocks[-1:], message]

    def recant(self, but: Container[str]) -> None:
        """A node that has stopped lying corrects its announcements. What it has withheld stays
        unanswered."""
        for end in [end for end in self._forged if end.name not in but and not end.process.freezes]:
            true = self._true.get(end, {})
            end.say([true.get(it, Announcement(it, b"")) for it in self._forged.pop(end)])

    # Replies.

    def deliver(self, end: Socket, block: Block) -> None:
        end.say([block])

    def refuse(self, end: Socket, block: Block) -> None:
        end.say([Refusal(block.series, block.position)])

    def hang_up(self, end: Socket, _: Block) -> None:
        end.close()

    def corrupt(self, end: Socket, block: Block) -> None:
        end.write(flipped(self._rng, messages.encode([block])))

    def replay(self, end: Socket, block: Block) -> None:
        """Another item, under its own name or under this one."""
        old = self._blocks[0]
        end.say([self._rng.choice((old, replace(block, data=old.data)))])

    def trickle(self, end: Socket, block: Block) -> None:
        world, data = self._fleet.world, block.data
        delay_s = max(0.0, self._trickles_until_s.get(end, 0.0) - world.now_s)
        step = -(-len(data) // _TRICKLED_BLOCKS)
        for start in range(0, len(data), step):
            delay_s += _TRICKLE_GAP_S
            part = replace(block, data=data[start:][:step], is_last=start + step >= len(data))
            if not isinstance(block, Copy):
                world.after(delay_s, end.process, self.deliver, end, part)
            elif part.is_last:  # A copy is one message, whose bytes the kernel counts as they come.
                world.after(delay_s, end.process, _count_early, end, -start)
                world.after(delay_s, end.process, self.deliver, end, block)
            else:
                world.after(delay_s, end.process, _count_early, end, step)
        self._trickles_until_s[end] = world.now_s + delay_s

    # Announcements.

    def announcement(self, end: Socket, series: Series, claim: str) -> Announcement:
        """The `claim` is that it holds "nothing", or that everything is "held" or "crossing"."""
        self._forged.setdefault(end, {})[series] = None
        held, crossing = (_EVERYTHING * (claim == each) for each in ("held", "crossing"))
        return Announcement(series, held, crossing)

    def announcements(self, end: Socket, claim: str) -> list[Announcement]:
        return [self.announcement(end, series, claim) for series in self._recent_series()]

    def pieces_of(self, end: Socket, attempt: Attempt) -> Announcement:
        return self.announcement(end, Series(attempt), "held")

    # The other messages.

    def address(self) -> str:
        fleet = self._fleet
        name = self._rng.choice(self._rng.choice((fleet.workers, fleet.relays, STORES, MEMBERS)))
        return self._rng.choice((f"{name}:1", self._black_hole()))

    def black_holes(self) -> PeerList:
        return PeerList([self._black_hole() for _ in range(16)])

    def pending_version(self) -> PendingVersion:
        """An invented attempt, or the true one, perhaps with the wrong base."""
        head, true = self._fleet.ledger.state.head, list(self._attempts)[-3:]
        attempt = self._rng.choice((self._invented(), *true[-1:]))
        any_base = self._rng.choice([*true, None])
        return PendingVersion(attempt, self._rng.choice((head.attempt if head else None, any_base)))

    def request(self) -> Request:
        return Request(Series(self._invented()), self._rng.randrange(200))

    def stalled(self) -> Stalled:
        series = self._rng.choice([*self._recent_series(), Series(self._invented())])
        return Stalled(series, _EVERYTHING)

    def _black_hole(self) -> str:
        return f"nowhere:{self._rng.randrange(2, 60_000)}"

    def _invented(self) -> Attempt:
        version = self._fleet.ledger.head + self._rng.choice((1, 2, 99, 1 << 40))
        return Attempt(version, 1 << 30, self._rng.getrandbits(60))

    def _recent_series(self) -> list[Series]:
        keyframes = [keyframe.entry.attempt for keyframe in self._fleet.ledger.state.keyframes]
        attempts = dict.fromkeys([*keyframes, *list(self._attempts)[-4:]])
        return [Series(attempt, compacted) for attempt in attempts for compacted in (False, True)]
