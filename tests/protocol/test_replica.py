"""The hosts' decisions, under every order of messages, builds, commits and faults."""

import random
from collections import deque
from collections.abc import Callable
from unittest.mock import patch

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from weightrelay.codec.packing import pack
from weightrelay.codec.piece import Attempt
from weightrelay.protocol import messages
from weightrelay.protocol.election import (
    Candidacy,
    Claims,
    Roster,
    first_part,
    is_fitter,
    may_claim,
    possible_firsts,
    predecessors,
)
from weightrelay.protocol.log import Chain, Keyframe, LogState
from weightrelay.protocol.manifest import Entry
from weightrelay.protocol.replica import (
    Agreement,
    Held,
    Holding,
    Host,
    Order,
    absent,
    objection,
)
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.weights.parts import Part, Selection


class Process:
    """A worker's two buffers and its builder, which takes one step at a time."""

    def __init__(self, number: int, count: int, log: LogState) -> None:
        self.host = Host(f"host-{number}", f"host:{number}", f"{number}/{count}")
        self.agreement = Agreement(is_first=number == 1)
        self.held = Held(None)
        self.replaced: Entry | None = None  # in the standby buffer
        self.building: Entry | None = None
        self.pins: list[Entry] = []  # On the others, the one that they keep for the first host.
        self.started_at = log.version
        self.log = LogState("test")
        self.up, self.down = deque[Holding](), deque[Order]()

    def hear(self, log: LogState) -> None:
        self.log = log
        self.agreement.note_log(log)

    def work(self) -> None:
        held, agreement = self.held, self.agreement
        if self.building:
            assert self.building.version >= max(self.started_at, held.newest)
            self.held, self.building = held._replace(staged=self.building), None
        elif agreement.may_swap(held):
            self.held, self.replaced = Held(held.staged), held.active
        elif agreement.to_build(held) and held.staged:
            self.held = held._replace(staged=None)
        elif agreement.to_build(held):
            assert self.log.head
            agreement.choose(held, self.log.head)
            if self.replaced in self.pins and self.replaced != held.active:
                return
            self.replaced = None
            if held.newest < self.log.floor:
                agreement.note_bootstrap()
            self.building = agreement.choose(held, self.log.head)


class World:
    def __init__(self, count: int) -> None:
        self.log = LogState("test")
        self.processes = [Process(number + 1, count, self.log) for number in range(count)]
        self.admitted = 0

    @property
    def first(self) -> Process:
        return self.processes[0]

    def commit(self, *, is_keyframe: bool = False) -> None:
        version = self.log.version + 1
        head = Entry(Attempt(version, 1, version), f"{version:x}", b"", 0)
        keyframes = (Keyframe(head, 0, False),) if is_keyframe or version == 1 else None
        self.log = LogState(
            "test", 0, version, head=head, keyframes=keyframes or self.log.keyframes
        )

    def send_up(self, it: Process) -> None:
        it.up.append(Holding("r", it.host, it.held.sound, it.agreement.declined(it.held), None))

    def send_down(self, it: Process) -> None:
        first = self.first
        if it.host in first.agreement.others:
            kept = first.replaced if first.replaced in first.pins else None
            it.down.append(first.agreement.make_order(first.held, kept, None))

    def deliver_up(self, it: Process) -> None:
        if it.up:
            self.first.agreement.others[it.host] = it.up.popleft()

    def deliver_down(self, it: Process) -> None:
        if it.down:
            it.agreement.order = order = it.down.popleft()
            it.pins = [order.kept] if order.kept and not it.held.is_damaged else []

    def disconnect(self, it: Process) -> None:
        self.first.agreement.others.pop(it.host, None)
        it.agreement.order, it.pins = None, []
        it.up.clear()
        it.down.clear()

    def restart(self, it: Process) -> None:
        index = self.processes.index(it)
        for other in self.processes[1:] if it is self.first else [it]:
            self.disconnect(other)
        self.processes[index] = Process(index + 1, len(self.processes), self.log)

    def rot(self, it: Process) -> None:
        it.held = Held(it.held.active, None, it.held.active is not None)

    def would_admit(self) -> Entry | None:
        first = self.first
        is_whole = len(first.agreement.others) == len(self.processes) - 1
        is_ready = is_whole and not first.held.is_damaged and not first.agreement.lack(first.held)
        return first.held.active if is_ready else None

    def admit(self) -> None:
        if entry := self.would_admit():
            assert entry.version >= self.admitted
            self.admitted = entry.version
            self.first.pins.append(entry)

    def step(self, rng: random.Random) -> None:
        """Anything but a fault."""
        it, other = rng.choice(self.processes), rng.choice(self.processes[1:] or [None])
        draw = rng.random()
        if draw < 0.03:
            self.commit(is_keyframe=rng.random() < 0.2)
        elif draw < 0.15:
            it.hear(self.log)
        elif draw < 0.4:
            it.work()
        elif draw < 0.43:
            self.admit()
        elif draw < 0.46:
            self.first.pins.clear()
        elif other:
            deliveries = self.deliver_up, self.deliver_down
            rng.choice((self.send_up, self.send_down, *deliveries * 2))(other)

    def exchange(self, send: Callable[[Process], None], deliver: Callable[[Process], None]) -> None:
        """One message's time, with no time spent on anything else."""
        for it in self.processes[1:]:
            send(it)
            for _ in range(len(it.up) + len(it.down)):
                deliver(it)
        self.work()

    def work(self) -> None:
        for it in self.processes * 6:
            it.hear(self.log)
            it.work()

    def settle(self) -> None:
        self.first.pins.clear()
        for _ in range(6):
            self.exchange(self.send_up, self.deliver_up)
            self.exchange(self.send_down, self.deliver_down)

    def assert_at_head(self) -> None:
        assert [it.held for it in self.processes] == [Held(self.log.head)] * len(self.processes)
        assert self.would_admit() == self.log.head


def serving(count: int) -> World:
    world = World(count)
    world.commit()
    world.settle()
    world.assert_at_head()
    return world


SEEDS, COUNTS = st.integers(0, 1 << 32), st.integers(1, 4)


@settings(max_examples=200)
@given(SEEDS, COUNTS)
def test_with_no_fault_it_always_admits_and_every_host_holds_what_is_pinned(
    seed: int, count: int
) -> None:
    rng, world = random.Random(seed), serving(count)
    for _ in range(1500):
        world.step(rng)
        assert (active := world.would_admit())
        for it in world.processes:
            assert {active, *world.first.pins} <= {*it.held.sound, it.replaced}
            assert it.held.active and it.held.active.version <= active.version
    world.settle()
    world.assert_at_head()


@settings(max_examples=300)
@given(SEEDS, COUNTS)
def test_it_moves_forward_through_any_faults_and_then_reaches_the_head(
    seed: int, count: int
) -> None:
    rng, world = random.Random(seed), serving(count)
    for _ in range(rng.randrange(1500)):
        world.step(rng)
        if rng.random() < 0.01:
            victim = rng.choice(world.processes)
            faults = [world.restart, world.rot] + [world.disconnect] * (victim is not world.first)
            rng.choice(faults)(victim)
    world.settle()
    world.assert_at_head()


@pytest.mark.parametrize("count", [2, 12])
def test_a_swap_takes_one_round_trip(count: int) -> None:
    world = serving(count)
    world.commit()
    world.work()
    world.exchange(world.send_down, world.deliver_down)
    assert world.would_admit() != world.log.head
    world.exchange(world.send_up, world.deliver_up)
    assert world.would_admit() == world.log.head


def test_hosts_that_are_slower_than_the_trainer_still_swap() -> None:
    world = serving(3)
    for _ in range(20):
        for exchange in (world.send_down, world.deliver_down), (world.send_up, world.deliver_up):
            world.commit()
            world.exchange(*exchange)
    assert (active := world.would_admit()) and active.version >= world.log.version - 4


def test_a_host_builds_only_what_it_has_itself_read_from_the_log() -> None:
    world = serving(2)
    other, invented = world.processes[1], Entry(Attempt(2, 1, 99), "bad", b"", 0)
    other.agreement.order = Order(invented, invented, None, None, None)
    assert other.agreement.to_build(other.held) is None
    world.commit()
    other.hear(world.log)
    assert other.agreement.to_build(other.held) is None


def test_the_others_follow_the_head_and_refuse_while_a_host_bootstraps() -> None:
    world = serving(3)
    world.restart(world.processes[2])
    world.send_up(empty := world.processes.pop())
    world.deliver_up(empty)
    world.commit()
    world.settle()
    assert [it.held.active for it in world.processes] == [world.log.head] * 2
    assert (wait := world.first.agreement.lack(world.first.held)) and wait.hosts == ("host-3",)


def hosts(*parts: str) -> list[Host]:
    return [Host("zyxw"[index], f"host:{index + 1}", part) for index, part in enumerate(parts)]


def test_which_host_is_first() -> None:
    for first, other in (hosts("1/2", "2/2"), hosts("~a", "~b")):
        rosters = [Roster([other, first], [])]
        assert [may_claim(it, rosters, []) for it in (first, other)] == [True, False]
        assert [possible_firsts(it, rosters, []) for it in (first, other)] == [[], [first]]
    assert first_part(first, [other], listed=[other, first]) == other.part
    assert may_claim(replace(first, part="~a|c"), rosters, [first, other])  # Its flag overrides it.
    first, *others = hosts("1/2", "2/2", "2/3", "~a")
    assert [not objection(host, [first]) for host in others] == [True, False, False]


def test_a_spare_gives_way_to_a_claim_unless_one_relay_has_invented_it() -> None:
    first, spare, later = all_three = hosts("1/2", "1/2", "2/2")
    claimed, vacant = Roster(all_three[::-1], [first]), Roster(all_three, [])
    assert not may_claim(spare, [claimed, claimed], []) and not may_claim(spare, [], [])
    assert may_claim(spare, [claimed, vacant], [])
    assert not may_claim(spare, [claimed, replace(vacant, is_new=True)], [])  # It has restarted.
    assert possible_firsts(later, [claimed, claimed], []) == [first, spare]


def test_only_a_host_that_has_led_makes_its_successor_need_every_relay() -> None:
    own, lost = hosts("1/2", "1/2")
    roster = Roster([own], [], silent=[lost])
    assert not predecessors(own, [roster], None)
    assert predecessors(own, [roster], lost) == {lost}
    assert predecessors(own, [replace(roster, leading=[lost])], None) == {lost}


def test_a_claim_outlasts_the_lease_of_the_head_unless_it_is_given_up() -> None:
    (first, spare), claims = hosts("1/2", "1/2"), Claims()

    def ask(host: Host, now_s: float, *, is_claim: bool = False) -> list[Host]:
        return claims.take(Candidacy("r", host, is_claim), now_s, 15.0)

    assert ask(first, 0, is_claim=True) == ask(spare, 18) == [first]
    assert claims.take(Candidacy("another", spare, False), 18, 15.0) == ask(spare, 19) == []
    assert ask(first, 20, is_claim=True) and not ask(first, 20) and not ask(spare, 20)
    ask(first, 21, is_claim=True)
    claims.drop(first.name)
    assert not ask(spare, 21)


def test_a_part_goes_to_a_host_that_can_serve() -> None:
    entry = Entry(Attempt(1, 1, 1), "hash", b"", 0)
    holder, spare = (Holding("r", it, (entry,), 0, None) for it in hosts("2/2", "2/2"))
    refusing = replace(holder, refusal="cut off")
    assert is_fitter(spare, refusing) and not is_fitter(spare, holder)
    assert is_fitter(refusing, replace(spare, holds=(), refusal="starting"))
    assert not is_fitter(spare, replace(refusing, is_draining=True))


def test_a_host_does_not_join_beside_another_of_its_name() -> None:
    first, second = hosts("1/2", "2/2")
    clone = Host(second.name, "elsewhere:1", second.part)
    assert f"{second.address} is also called" in str(objection(clone, [first, second]))
    assert not objection(clone, [first])
    assert not objection(second, [first, second])  # It has restarted.


def test_no_pattern_of_another_node_is_compiled_or_matched() -> None:
    """Either can take for ever, and both would run on the event loop."""
    layout = Layout([Tensor(name, DTYPES["U8"], (1,)) for name in "ab"])
    entry = Entry(Attempt(1, 1, 1), "hash", b"", 0)
    with patch("weightrelay.weights.parts.re", None):
        own, liar = hosts("~a", "~(.*.*)*!")
        roster = messages.decode(messages.encode(Roster([own, liar], [liar])), Roster)
        assert possible_firsts(own, [roster], []) == [liar]
        for packed in (pack(b"\x80"), pack(b"\xff" * 10**6), b"noise", b""):
            bitmap = Holding("r", liar, (entry,), 0, None, 0, (packed,)).bitmap(entry, layout)
            wait = absent({own: b"\x80", liar: bitmap}, [], [], layout)
            assert wait and wait.reason.startswith("no part holds tensor 'b'")


def test_a_version_that_one_host_cannot_build_does_not_keep_the_replica_from_the_next() -> None:
    world = serving(2)
    other = world.processes[1]
    world.commit()
    world.work()
    world.send_down(other)
    world.deliver_down(other)
    other.agreement.note_failure()
    assert other.agreement.to_build(other.held) == world.log.head  # It tries again meanwhile.
    world.commit()
    other.hear(world.log)
    assert other.agreement.declined(other.held) == 2
    world.settle()
    world.assert_at_head()
    assert other.replaced and other.replaced.version == 1


def test_what_is_absent_is_named() -> None:
    layout = Layout([Tensor(f"layers.{n}.w", DTYPES["U8"], (1,)) for n in range(3)])
    stages, named = hosts("1/3", "2/3", "3/3"), hosts("~0", "~1", "~[12]")

    def lack(present: list[Host], listed: list[Host], former: list[Host]) -> tuple[object, str]:
        bitmaps = (Selection(Part.parse(it.part), layout).bitmap for it in present)
        wait = absent(dict(zip(present, bitmaps, strict=True)), listed, former, layout)
        return (wait.hosts, wait.reason) if wait else ((), "")

    hole = "not connected, so no part holds tensor 'layers.1.w'"
    assert lack(stages, stages, []) == lack(named[::2], [], named) == ((), "")
    assert lack(stages[::2], [], []) == (("part 2/3",), f"waiting for part 2/3: {hole}")
    assert lack(stages[::2], stages, []) == lack(stages[::2], [], stages)
    assert lack(stages[::2], stages, [])[0] == ("y",)
    assert lack(named[:2], [], named)[0] == ("x",)
    assert lack(named[:2], named[:2], [])[1].startswith("no part holds tensor 'layers.2.w'")


@pytest.mark.parametrize("has_seen_it", [True, False])
def test_hosts_agree_on_a_delta_that_a_keyframe_overtook_or_all_skip_it(has_seen_it: bool) -> None:
    one, two, three = (Entry(Attempt(version, 1, 1), "hash", b"", 0) for version in (1, 2, 3))
    old, new = (Keyframe(one, 0, False),), (Keyframe(three, 0, False),)
    first, other, held = Agreement(is_first=True), Agreement(is_first=False), Held(one)
    if has_seen_it:
        other.note_log(LogState("test", head=two, keyframes=old))
    for agreement in (first, other):
        agreement.note_log(LogState("test", head=three, keyframes=new, ended=(Chain(old, two),)))
    host, agreed = Host("host-2", "host:2", "2/2"), []
    for _ in range(3):
        named = first.choose(held, two)
        other.order = first.make_order(held, None, None)
        first.others[host] = Holding("replica", host, held.sound, other.declined(held), None)
        agreed.append((named, other.to_build(held)))
    assert agreed[1:] == 2 * [(two, two) if has_seen_it else (three, three)]
