"""The scheduler's rules, under the numbers that its module gives them."""

from collections import Counter

import pytest

from weightrelay.codec.piece import Attempt
from weightrelay.codec.placement import MAX_PIECES
from weightrelay.protocol.announcements import ALL, Announcement, Series, locate, pack
from weightrelay.protocol.scheduler import Scheduler
from weightrelay.protocol.sources import ACROSS_LINK, PEER, SERVER, Kind, State
from weightrelay.protocol.timing import TIMING

MB = 1_000_000
V1, V2, V3 = (Series(Attempt(version, 1, 1)) for version in (1, 2, 3))
SNAPSHOT = Series(V3.attempt, compacted=True)


def bits(*positions: int) -> int:
    return sum(1 << position for position in positions)


class Node:
    """A scheduler with a clock."""

    def __init__(self, owned: int = ALL) -> None:
        self.is_needed = True
        self.scheduler = Scheduler(lambda _: owned, is_needed=lambda _: self.is_needed)
        self.left: set[Series] = set()
        self.now_s = 0.0
        self.to_disconnect: set[str] = set()
        self.stalled: set[Series] = set()

    def connect(self, name: str, kind: Kind, held: int = ALL, crossing: int = 0) -> None:
        self.scheduler.connected(name, kind)
        for series in (V1, V2, V3, SNAPSHOT):
            self.scheduler.announced(name, series, held, crossing)

    def want(self, wanted: int, series: Series = V1, is_awaited: bool = True) -> None:
        self.scheduler.want(series, wanted, self.now_s, is_awaited=is_awaited)

    def requests(self) -> list[tuple[str, int]]:
        """Each with its source and its position."""
        return [(name, locate(item)[1]) for name, item in self.scheduler.requests(self.now_s)]

    def deliver(self, name: str, position: int, series: Series = V1, size_bytes: int = MB) -> None:
        self.scheduler.delivered(name, series.item_at(position), size_bytes, self.now_s)

    def wait(self, duration_s: float, **bytes_per_s: float) -> None:
        """Meanwhile each source that is named sends at its rate."""
        for _ in range(round(duration_s / TIMING.tick_s)):
            self.now_s += TIMING.tick_s
            for name, rate in bytes_per_s.items():
                self.scheduler.received(name, round(rate * TIMING.tick_s), self.now_s)
            found = self.scheduler.tick(self.now_s)
            self.to_disconnect.update(found.to_disconnect)
            self.stalled.update(found.stalled)
            self.left.update(found.left)

    def order(self) -> list[tuple[Series, int]]:
        """All that is requested, if each request is answered at once."""
        order = []
        while requests := self.scheduler.requests(self.now_s):
            for name, item in requests:
                order.append(locate(item))
                self.scheduler.delivered(name, item, 1, self.now_s)
        return order

    def learn_pace(self, name: str, bytes_per_s: float) -> None:
        self.want(bits(99), V3)
        assert self.requests() == [(name, 99)]
        self.now_s += 1
        self.deliver(name, 99, V3, round(bytes_per_s))


# 1. Only what has been announced is requested.


def test_an_item_is_requested_once_and_only_after_it_has_been_announced() -> None:
    node = Node()
    node.connect("peer", PEER, held=bits(2))
    node.want(bits(1))
    assert node.requests() == []
    node.scheduler.announced("peer", V1, bits(1, 2))
    assert node.requests() == [("peer", 1)]
    node.connect("other", PEER)
    assert node.requests() == []


def test_a_source_that_refuses_is_not_asked_for_that_item_again_and_comes_last() -> None:
    node = Node()
    node.connect("liar", PEER)
    node.want(bits(1))
    node.requests()
    node.scheduler.refused("liar", V1.item_at(1), node.now_s)
    assert node.requests() == []
    node.connect("honest", PEER)
    node.want(bits(1, 2, 3))
    assert node.requests() == [("honest", 1), ("honest", 2), ("liar", 3)]


def test_a_peer_that_has_just_moved_on_is_counted_on_but_not_one_that_only_refuses() -> None:
    """At each swap, every peer refuses what was requested of the snapshot that it held before."""
    node, counted_on = Node(), []
    node.connect("peer", PEER)
    node.want(ALL)
    for _ in range(2):
        for _, position in node.requests():
            node.scheduler.refused("peer", V1.item_at(position), node.now_s)
        counted_on.append(node.scheduler.is_available(SNAPSHOT.item_at(1)))
    assert counted_on == [True, False]


# 2. The least busy source is asked for the lowest missing item.


def test_sources_share_the_lowest_items_and_each_delivery_makes_room_for_one_more() -> None:
    node = Node()
    node.connect("a", PEER)
    node.connect("b", PEER)
    node.want(bits(*range(1, 9)))
    assert node.requests() == [("a", 1), ("b", 2), ("a", 3), ("b", 4)]
    node.deliver("b", 2)
    assert node.requests() == [("b", 5)]


def test_a_chain_comes_in_building_order_then_a_pending_version_and_then_a_snapshot() -> None:
    node = Node()
    node.connect("relay", SERVER, held=bits(1, 2))
    node.want(bits(1), SNAPSHOT)
    node.want(ALL, V3, is_awaited=False)
    node.want(bits(1, 2), V2)
    node.want(bits(1, 2), V1)
    order = [(V1, 1), (V2, 1), (V1, 2), (V2, 2), (V3, 1), (V3, 2), (SNAPSHOT, 1)]
    assert node.order() == order


def test_new_versions_cross_the_link_one_after_the_other_and_ahead_of_old_ones() -> None:
    node = Node()
    node.connect("store", ACROSS_LINK, held=bits(1, 2))
    node.want(bits(1), SNAPSHOT)
    node.want(bits(1, 2), V1)
    for series in (V3, V2):
        node.want(ALL, series, is_awaited=False)
        node.want(bits(1, 2), series)
    assert node.order() == [(V2, 1), (V2, 2), (V3, 1), (V3, 2), (V1, 1), (V1, 2), (SNAPSHOT, 1)]


def test_a_chain_that_was_missed_crosses_the_link_in_building_order() -> None:
    node = Node()
    node.connect("store", ACROSS_LINK)
    node.want(bits(1, 2), V2)
    node.want(bits(1, 2), V1)
    assert node.order() == [(V1, 1), (V2, 1), (V1, 2), (V2, 2)]


@pytest.mark.parametrize(("gap_s", "first"), [(TIMING.tick_s, V1), (2 * TIMING.stall_s, V2)])
def test_a_version_keeps_its_turn_on_the_link_across_a_short_gap(
    gap_s: float, first: Series
) -> None:
    node = Node()
    node.connect("store", ACROSS_LINK, held=bits(1))
    node.want(ALL, V1, is_awaited=False)
    node.want(0, V1)
    node.wait(gap_s)
    node.want(bits(1), V1)
    node.want(ALL, V2, is_awaited=False)
    assert node.order()[0] == (first, 1)


def test_a_version_that_was_wanted_while_pending_does_not_wait_for_a_later_one() -> None:
    node = Node()
    node.connect("relay", SERVER, held=bits(1, 2))
    node.want(ALL, V1)
    node.want(bits(1, 2), V2)
    node.want(ALL, V3, is_awaited=False)
    order = [(V1, 1), (V2, 1), (V1, 2), (V2, 2), (V3, 1), (V3, 2)]
    assert [locate(item) for _, item in node.scheduler.requests(0.0)] == order


# 3. A source that owes replies must keep sending.


def test_what_a_silent_source_owes_is_requested_from_another_and_it_is_disconnected() -> None:
    node = Node()
    node.connect("frozen", PEER)
    node.want(bits(1))
    node.requests()
    node.connect("other", PEER, held=bits(1))
    node.wait(TIMING.deadline_s)
    assert node.requests() == []
    node.wait(TIMING.tick_s)
    node.want(bits(1, 2))
    assert (node.requests(), node.to_disconnect) == ([("other", 1)], set())
    node.deliver("other", 1)
    node.wait(TIMING.disconnect_s)
    assert node.to_disconnect == {"frozen"}


def test_an_overdue_source_gets_its_share_again_as_soon_as_it_replies() -> None:
    node = Node()
    node.connect("slow", PEER)
    node.want(bits(1))
    node.requests()
    node.wait(2 * TIMING.deadline_s)
    node.want(bits(1, 2, 3))
    assert node.requests() == []
    node.deliver("slow", 1)
    assert node.requests() == [("slow", 2), ("slow", 3)]


def _reply_after_silences(node: Node, name: str, silence_s: float, count: int) -> None:
    for _ in range(count):
        node.want(bits(9), V3)
        assert node.requests() == [(name, 9)]
        node.wait(silence_s)
        node.scheduler.received(name, MB, node.now_s)
        node.deliver(name, 9, V3)


@pytest.mark.parametrize(
    ("silence_s", "count", "allowed_s"), [(1.25, 9, 3.75), (1.25, 8, 1), (10, 9, TIMING.stall_s)]
)
def test_a_source_may_be_silent_for_longer_if_most_replies_follow_a_silence(
    silence_s: float, count: int, allowed_s: float
) -> None:
    node = Node()
    node.connect("peer", PEER)
    _reply_after_silences(node, "peer", silence_s, count)
    node.want(bits(1))
    node.requests()
    node.wait(allowed_s)
    assert node.scheduler.state_of("peer") is State.SENDING
    node.wait(TIMING.tick_s)
    assert node.scheduler.state_of("peer") is State.OVERDUE


def test_a_reply_that_is_queued_behind_earlier_ones_is_not_requested_again() -> None:
    node = Node()
    node.connect("relay", SERVER)
    _reply_after_silences(node, "relay", 1.25, 9)
    node.want(bits(1, 2, 3, 4, 5))
    assert len(node.requests()) == 5
    node.wait(TIMING.tick_s)
    node.connect("peer", PEER, held=bits(6))
    node.want(bits(1, 2, 3, 4, 5, 6))
    assert node.requests() == [("peer", 6)]
    for position in range(1, 6):
        node.wait(1.25)
        node.deliver("relay", position)
        assert node.requests() == []
    node.wait(TIMING.stall_s)
    assert node.requests() == [("relay", 6)]


@pytest.mark.parametrize(("bytes_per_s", "state"), [(MB, State.SENDING), (1000, State.OVERDUE)])
def test_a_large_piece_may_take_long_but_a_trickle_may_not(bytes_per_s: int, state: State) -> None:
    node = Node()
    node.connect("peer", PEER)
    node.learn_pace("peer", MB)
    node.want(bits(1))
    node.requests()
    node.wait(14 if state is State.SENDING else 2 * TIMING.deadline_s, peer=bytes_per_s)
    assert node.scheduler.state_of("peer") is state


def test_one_slow_reply_does_not_set_the_pace_that_a_trickle_is_held_to() -> None:
    node = Node()
    node.connect("peer", PEER)
    node.learn_pace("peer", MB)
    node.learn_pace("peer", MB)
    node.want(bits(1))
    node.requests()
    node.now_s += 1000
    node.deliver("peer", 1)
    node.want(bits(2))
    node.requests()
    node.wait(2 * TIMING.deadline_s, peer=10_000)
    assert node.scheduler.state_of("peer") is State.OVERDUE


def test_a_peer_that_answers_just_in_time_does_not_get_a_new_deadline_with_each_reply() -> None:
    node = Node()
    node.connect("peer", PEER)
    node.learn_pace("peer", MB)
    node.want(bits(1, 2))
    node.requests()
    node.wait(TIMING.deadline_s)
    node.deliver("peer", 2, size_bytes=100)
    node.wait(TIMING.tick_s)
    assert node.scheduler.state_of("peer") is State.OVERDUE


def test_no_amount_of_sending_keeps_a_request_from_others_for_long() -> None:
    """The bytes may be heartbeats or padding. If they are the item's, it may still finish."""
    node = Node()
    node.connect("peer", PEER)
    node.want(bits(1))
    node.requests()
    node.connect("other", PEER)
    node.wait(TIMING.disconnect_s + TIMING.tick_s, peer=MB)
    assert node.requests() == [("other", 1)]
    node.wait(100, peer=MB)
    assert "peer" not in node.to_disconnect


def test_a_store_may_be_as_slow_as_its_link_but_is_disconnected_once_it_is_silent() -> None:
    node = Node()
    node.connect("store", ACROSS_LINK)
    node.learn_pace("store", 1000 * MB)
    node.want(bits(1))
    node.requests()
    node.wait(60, store=1000)
    assert (node.to_disconnect, node.stalled) == (set(), set())
    node.wait(TIMING.link_deadline_s + TIMING.tick_s)
    assert node.to_disconnect == {"store"}


def test_what_a_lost_source_owed_is_requested_again_at_once() -> None:
    node = Node()
    node.connect("lost", ACROSS_LINK)
    node.want(bits(1))
    node.requests()
    assert node.scheduler.link.claimed[V1] == bits(1)
    node.scheduler.disconnected("lost", node.now_s)
    assert node.scheduler.link.claimed[V1] == 0
    node.connect("other", ACROSS_LINK)
    assert node.requests() == [("other", 1)]


# 4. The rules of `crossing.py`.
# A relay crosses only for what no other relay holds or has requested.


def test_a_relay_crosses_only_for_its_own_share_of_what_the_region_lacks() -> None:
    node = Node(owned=bits(1, 2, 3))
    node.connect("store", ACROSS_LINK)
    node.connect("sibling", SERVER, held=bits(1), crossing=bits(2))
    node.want(bits(1, 2, 3, 4))
    assert node.requests() == [("store", 3), ("sibling", 1)]


def test_what_a_silent_relay_had_requested_crosses_without_waiting_for_a_stall() -> None:
    node = Node()
    node.connect("sibling", SERVER, held=0, crossing=bits(1))
    node.connect("store", ACROSS_LINK)
    node.want(bits(1))
    assert node.requests() == []
    node.scheduler.link.siblings.fell_silent("sibling")
    assert node.requests() == [("store", 1)]


def owed_after_a_while(reply_s: float, size_bytes: int, kind: Kind = ACROSS_LINK) -> Counter[str]:
    """The first store has sent a piece every `reply_s`."""
    node, owed = Node(), dict[str, list[int]](a=[], b=[])
    node.connect("a", kind)
    node.connect("b", kind)
    node.want(ALL)
    for step in range(600):
        if step:
            node.now_s += reply_s
            node.deliver("a", owed["a"].pop(0), size_bytes=size_bytes)
        for name, position in node.requests():
            owed[name].append(position)
    return Counter({name: len(positions) for name, positions in owed.items()})


@pytest.mark.parametrize(
    ("reply_s", "size_bytes", "depth"),
    [
        (0.0001, 1, ACROSS_LINK.depth),
        (0.01, 16 << 20, 19),
        (0.012, MB, 45),
        (0.15, MB, 7),
        (2, MB, 4),
    ],
)
def test_a_store_owes_only_what_it_can_soon_send(
    reply_s: float, size_bytes: int, depth: int
) -> None:
    assert owed_after_a_while(reply_s, size_bytes)["a"] == depth


@pytest.mark.parametrize(
    ("reply_s", "size_bytes", "depth"),
    [(0.001, 5000, 2), (0.012, 2 * MB, 11), (0.012, 16 << 20, 6)],
)
def test_a_peer_owes_more_only_if_it_sends_many_bytes(
    reply_s: float, size_bytes: int, depth: int
) -> None:
    assert owed_after_a_while(reply_s, size_bytes, PEER)["a"] == depth


@pytest.mark.parametrize(
    ("reply_s", "size_bytes", "is_used"),
    [(0.1, MB, False), (0.0001, 1, True), (0.1, 11 * MB, True)],
)
def test_a_second_store_is_used_only_when_one_connection_may_not_fill_the_link(
    reply_s: float, size_bytes: int, is_used: bool
) -> None:
    assert bool(owed_after_a_while(reply_s, size_bytes)["b"]) == is_used


def test_a_busy_store_that_the_trainer_reaches_last_is_still_the_only_one_used() -> None:
    """A connection that starts on a full link stays slow for seconds after the link has emptied."""
    node = Node()
    node.connect("a", ACROSS_LINK, held=bits(1))
    node.connect("b", ACROSS_LINK, held=bits(1, 2, 3))
    node.want(bits(1, 2, 3))
    assert node.requests() == [("a", 1), ("a", 2), ("a", 3)]
    for position in (2, 3):
        node.scheduler.refused("a", V1.item_at(position), node.now_s)
    assert node.requests() == []
    node.scheduler.announced("a", V1, bits(1, 2))
    assert node.requests() == [("a", 2)]
    node.deliver("a", 1)
    node.deliver("a", 2)
    assert node.requests() == [("b", 3)]


def test_what_a_slow_sibling_holds_crosses_only_once_it_is_down() -> None:
    node = Node()
    node.connect("store", ACROSS_LINK)
    node.connect("sibling", SERVER)
    node.want(bits(1))
    assert node.requests() == [("sibling", 1)]
    node.wait(2 * TIMING.deadline_s)
    node.want(bits(1, 2))
    assert node.requests() == []
    for _ in range(2):
        node.scheduler.link.siblings.fell_silent("sibling")
    assert node.requests() == [("store", 1), ("store", 2)]


@pytest.mark.parametrize("is_parted", [False, True])
@pytest.mark.parametrize(
    ("crossing", "taken"), [((), [1, 2, 3]), ((1,), [3, 4, 5]), ((1, 2), [5, 6, 7])]
)
def test_another_s_share_is_taken_once_it_has_lain_a_while_but_for_its_next_items(
    crossing: tuple[int, ...], taken: list[int], is_parted: bool
) -> None:
    node = Node(owned=bits(99))
    node.connect("store", ACROSS_LINK)
    if is_parted:
        node.scheduler.link.siblings.parted(
            {"sibling": [Announcement(V1, b"", pack(bits(*crossing)))]}
        )
    else:
        node.connect("sibling", SERVER, held=0, crossing=bits(*crossing))
    node.want(bits(*range(1, 9)))
    node.wait(TIMING.deadline_s)
    assert node.requests() == []
    node.wait(TIMING.tick_s)
    assert node.requests() == [("store", position) for position in taken]


def test_a_starved_store_is_disconnected_once_a_sibling_has_sent_what_it_owes() -> None:
    node = Node()
    node.connect("store", ACROSS_LINK)
    node.want(bits(1, 2))
    node.requests()
    node.wait(TIMING.link_deadline_s + TIMING.tick_s, store=100)
    node.connect("sibling", SERVER, held=bits(1))
    assert node.requests() == [("sibling", 1)]
    node.wait(TIMING.tick_s, store=100)
    assert not node.to_disconnect  # Its word alone is not enough.
    node.deliver("sibling", 1)
    node.wait(TIMING.tick_s, store=100)
    assert node.to_disconnect == {"store"}


# Also under 4. A standing request is owed from the moment that any store announces the item.


def with_standing_request(owned: int = ALL) -> Node:
    """It stands at store "a", and neither store has anything yet."""
    node = Node(owned)
    node.connect("a", ACROSS_LINK, held=0)
    node.connect("b", ACROSS_LINK, held=0)
    node.want(ALL, is_awaited=False)
    assert [name for name, _ in node.scheduler.link.place_standing_requests(V1, 2, ["a", "b"])] == [
        "a"
    ]
    return node


def test_a_standing_request_is_for_the_relays_own_share_and_others_are_told_of_it() -> None:
    node = with_standing_request(owned=bits(0, 17))
    assert node.scheduler.link.claimed[V1] == bits(0, 17)
    assert node.scheduler.is_reply("a", V1.item_at(17), node.now_s)
    assert not node.scheduler.is_reply("a", V1.item_at(1), node.now_s)
    assert not node.scheduler.is_reply("b", V1.item_at(0), node.now_s)


def test_a_standing_request_is_only_for_the_first_piece_of_each_range() -> None:
    assert with_standing_request().scheduler.link.claimed[V1] == bits(0, 1, 17)


def test_a_store_owes_nothing_while_the_trainer_is_slow() -> None:
    node = with_standing_request()
    node.wait(10 * TIMING.link_deadline_s)
    assert node.scheduler.fall_due(node.now_s) == []
    assert not node.to_disconnect


def test_a_version_that_is_claimed_to_be_huge_falls_due_a_part_at_a_time() -> None:
    node, everything = Node(), (1 << MAX_PIECES) - 1
    node.connect("a", ACROSS_LINK, held=everything)
    node.want(ALL, is_awaited=False)
    [(_, standing)] = node.scheduler.link.place_standing_requests(V1, MAX_PIECES // 16, ["a"])
    assert standing.bit_count() == MAX_PIECES // 16 + 1  # 3 TB, and the manifest
    [(_, _, due)] = node.scheduler.fall_due(node.now_s)
    assert due.bit_count() == 1024 and node.scheduler.fall_due(node.now_s) == []
    node.deliver("a", 0)
    [(_, _, later)] = node.scheduler.fall_due(node.now_s)
    assert later > due and not later & due


def test_a_frozen_store_is_found_out_by_what_another_announces() -> None:
    node = with_standing_request()
    node.scheduler.announced("b", V1, bits(1))
    assert node.scheduler.fall_due(node.now_s) == [("a", V1, bits(1))]
    assert node.requests() == []
    node.wait(TIMING.link_deadline_s + TIMING.tick_s)
    assert node.to_disconnect == {"a"}
    node.scheduler.disconnected("a", node.now_s)
    assert node.scheduler.link.claimed[V1] == 0
    assert node.requests() == [("b", 1)]


def test_a_relay_that_is_fetching_older_deltas_places_no_standing_request() -> None:
    node = Node()
    node.connect("store", ACROSS_LINK)
    node.want(bits(1))
    node.requests()
    node.want(ALL, V3, is_awaited=False)
    assert node.scheduler.link.place_standing_requests(V3, 1, ["store"]) == []


# 5. A series of which nothing arrives has stalled, and the node falls back.


@pytest.mark.parametrize("is_awaited", [True, False])
def test_a_relay_crosses_for_another_s_share_only_once_it_has_stalled(is_awaited: bool) -> None:
    node = Node(owned=0)
    node.connect("store", ACROSS_LINK)
    node.connect("sibling", SERVER, held=0, crossing=ALL)
    node.want(bits(1), is_awaited=is_awaited)
    node.wait(TIMING.stall_s - TIMING.tick_s)
    assert node.requests() == []
    node.wait(TIMING.tick_s)
    assert node.requests() == [("store", 1)] * is_awaited


@pytest.mark.parametrize("is_needed", [True, False])
def test_what_a_sibling_withholds_crosses_only_if_a_worker_is_waiting(is_needed: bool) -> None:
    node = Node()
    node.is_needed = is_needed
    node.connect("store", ACROSS_LINK)
    node.connect("sibling", SERVER)
    node.want(bits(1))
    assert node.requests() == [("sibling", 1)]
    node.wait(TIMING.stall_s)
    assert (node.requests(), node.left) == (([("store", 1)], set()) if is_needed else ([], {V1}))


def test_a_stall_is_reported_again_for_as_long_as_it_lasts() -> None:
    node = Node()
    node.want(bits(1))
    for _ in range(3):
        node.wait(TIMING.stall_s)
        assert node.stalled.pop() == V1


@pytest.mark.parametrize(
    ("arriving", "stalls"), [(V1, False), (V2, False), (SNAPSHOT, False), (V3, True)]
)
def test_a_slow_fleet_has_not_stalled_unless_only_later_versions_arrive(
    arriving: Series, stalls: bool
) -> None:
    node = Node()
    node.connect("peer", PEER, held=ALL << 1)
    node.want(bits(0), V2)
    for position in range(1, 20):
        node.want(bits(position) | (arriving == V2), arriving)
        node.requests()
        node.wait(TIMING.stall_s - 1, peer=MB)
        node.deliver("peer", position, arriving)
    assert (V2 in node.stalled) == stalls


def seconds_until_it_crosses(
    link_bytes_per_s: int | None, every_s: int, *, is_sized: bool = False
) -> int | None:
    """After its own share, of one piece. Its sibling comes up with another every so often."""
    node = Node(owned=bits(99) if link_bytes_per_s else 0)
    node.connect("store", ACROSS_LINK)
    node.connect("sibling", SERVER, held=0, crossing=ALL << 100)
    node.want(bits(*range(99, 1000)))
    node.scheduler.sized(V1, 16 * MB * is_sized)
    if link_bytes_per_s:
        assert node.requests() == [("store", 99)]
        node.wait(16 * MB // link_bytes_per_s, store=link_bytes_per_s)
        node.deliver("store", 99, size_bytes=16 * MB)
    for second in range(1, 800):
        node.wait(1)
        if second % every_s == 0:
            node.scheduler.announced("sibling", V1, bits(100 + second), ALL)
        for source, position in node.requests():
            if source == "store":
                return second
            node.deliver(source, position, size_bytes=16 * MB)
    return None


@pytest.mark.parametrize("every_s", [1, 4, 1000])
def test_a_sibling_far_slower_than_the_link_is_given_up_however_it_paces_itself(
    every_s: int,
) -> None:
    assert seconds_until_it_crosses(1000 * MB, every_s) in (5, 6)


def test_a_sibling_is_waited_for_as_long_as_the_link_explains_it() -> None:
    assert seconds_until_it_crosses(MB // 10, every_s=160) is None


_FURTHER_BEHIND = pytest.mark.xfail(strict=True, raises=AssertionError, reason="T22: two at most")


@pytest.mark.parametrize("every_s", [176, 200, pytest.param(400, marks=_FURTHER_BEHIND)])
def test_on_a_very_slow_link_a_sibling_may_fall_two_pieces_behind_its_pace(every_s: int) -> None:
    assert seconds_until_it_crosses(MB // 10, every_s, is_sized=True) is None


def test_a_sibling_at_half_of_the_link_s_pace_is_given_up_within_seconds() -> None:
    assert seconds_until_it_crosses(16 * MB, every_s=2) in range(5, 12)


def test_a_sibling_cannot_put_off_a_stall_by_giving_up_its_claims_one_by_one() -> None:
    node = Node()
    node.connect("store", ACROSS_LINK)
    node.want(bits(97, 98, 99), V3)
    node.requests()
    for position in (97, 98, 99):
        node.now_s += 0.01
        node.deliver("store", position, V3)
    node.connect("sibling", SERVER, held=0, crossing=ALL)
    node.want(bits(*range(1, 1000)))
    while not node.stalled:
        position = 1 + round(node.now_s / TIMING.tick_s)
        node.scheduler.announced("sibling", V1, 0, ALL << position + 1)
        assert node.requests() == [("store", position)]
        node.wait(TIMING.tick_s)
        node.deliver("store", position)
        assert node.now_s < 2 * TIMING.stall_s


def crossings_of_a_relay_with_no_share(link_bytes_per_s: int, series: Series) -> list[float]:
    """When it requests each piece over the link, while its sibling sends one every 4 s."""
    node, times_s = Node(owned=0), []
    node.connect("store", ACROSS_LINK)
    node.connect("sibling", SERVER, held=0, crossing=ALL)
    node.want(bits(*range(1, 1000)), series)
    for step in range(1, 200):
        node.wait(4)
        node.scheduler.announced("sibling", series, bits(step), ALL)
        for source, position in sorted(node.requests()):
            if source == "store":
                times_s.append(node.now_s)
                node.wait(16 * MB // link_bytes_per_s, store=link_bytes_per_s)
                node.now_s += 0.01
            node.deliver(source, position, series, 16 * MB)
    return times_s


def test_a_relay_that_has_never_crossed_measures_the_link_with_only_one_piece() -> None:
    assert len(crossings_of_a_relay_with_no_share(MB, V1)) == 1
    assert crossings_of_a_relay_with_no_share(MB, SNAPSHOT) == []


def test_a_relay_that_has_never_crossed_still_finds_out_a_sibling_that_dawdles() -> None:
    assert crossings_of_a_relay_with_no_share(1000 * MB, V1)[1] < 4 * TIMING.stall_s


def test_the_round_trip_of_a_fast_link_does_not_excuse_a_sibling_that_dawdles() -> None:
    node, owed = Node(owned=0), dict[str, list[int]](store=[], sibling=[])
    node.connect("store", ACROSS_LINK)
    node.connect("sibling", SERVER)
    node.want(bits(*range(1, 100)))
    while not node.stalled:
        for name, position in node.requests():
            owed[name].append(position)
        node.wait(TIMING.tick_s)  # the link's round trip
        while owed["store"]:
            node.deliver("store", owed["store"].pop(0))
        if node.now_s % 0.75 == 0:
            node.deliver("sibling", owed["sibling"].pop(0))
        assert node.now_s < 3 * TIMING.stall_s


@pytest.mark.parametrize(("crossing", "stalls"), [(bits(1), 3), (0, 1)])
def test_a_sibling_gets_time_for_a_large_piece_that_it_has_requested(
    crossing: int, stalls: int
) -> None:
    node = Node(owned=0)
    node.connect("store", ACROSS_LINK)
    node.connect("sibling", SERVER, held=0, crossing=crossing)
    node.want(bits(1))
    node.scheduler.sized(V1, MB)
    node.wait(stalls * TIMING.stall_s - TIMING.tick_s)
    assert node.requests() == []
    node.wait(TIMING.tick_s)
    assert node.requests() == [("store", 1)]


def test_a_link_that_was_timed_on_a_tiny_piece_does_not_excuse_a_sibling_for_hours() -> None:
    node = Node(owned=bits(99))
    node.connect("store", ACROSS_LINK)
    node.learn_pace("store", 300)
    node.connect("sibling", SERVER, held=bits(1), crossing=ALL)
    node.want(bits(1, 2))
    assert node.requests() == [("sibling", 1)]
    node.deliver("sibling", 1, size_bytes=16 * MB)
    node.wait(3 * TIMING.stall_s)
    assert node.requests() == [("store", 2)]


# A link so slow that one piece takes seconds.

SLOW_BYTES_PER_S, PIECE_BYTES = 37_500, 84_000


def behind_a_slow_link(owned: int = bits(99)) -> Node:
    node = Node(owned)
    node.connect("store", ACROSS_LINK)
    node.learn_pace("store", SLOW_BYTES_PER_S)
    return node


def test_a_sibling_gets_time_to_pass_on_a_piece_that_has_crossed() -> None:
    node = behind_a_slow_link()
    node.connect("sibling", SERVER, held=0, crossing=bits(1))
    node.want(bits(1))
    node.scheduler.sized(V1, PIECE_BYTES)
    node.wait(4.5)
    node.scheduler.announced("sibling", V1, bits(1))
    assert node.requests() == [("sibling", 1)]
    node.wait(3, sibling=PIECE_BYTES / 3)
    assert node.requests() == []


def test_a_store_is_not_disconnected_for_the_time_that_the_link_s_queue_takes() -> None:
    node = behind_a_slow_link(ALL)
    node.want(bits(1))
    node.requests()
    node.wait(2 * TIMING.link_deadline_s)
    assert not node.to_disconnect
    node.wait(TIMING.link_deadline_s)
    assert node.to_disconnect == {"store"}


def test_a_sibling_s_share_is_left_while_its_claims_may_be_queued_behind_a_piece() -> None:
    node = behind_a_slow_link()
    node.connect("sibling", SERVER, held=bits(1))
    node.want(bits(1, 2))
    assert node.requests() == [("sibling", 1)]
    node.wait(3, sibling=PIECE_BYTES / 3)
    assert node.requests() == []


def test_the_pace_is_learned_from_one_piece_after_a_drop_in_the_rate() -> None:
    node = Node()
    node.connect("store", ACROSS_LINK)
    node.learn_pace("store", MB)
    node.learn_pace("store", SLOW_BYTES_PER_S)
    assert node.scheduler.link.bytes_per_s() == pytest.approx(SLOW_BYTES_PER_S)


def test_a_piece_of_a_standing_request_is_timed_from_its_first_bytes() -> None:
    node = with_standing_request()
    assert node.scheduler.is_reply("a", V1.item_at(1), 2.0)
    node.scheduler.delivered("a", V1.item_at(1), 2 * SLOW_BYTES_PER_S, 2.0, since_s=0.0)
    assert node.scheduler.link.bytes_per_s() == pytest.approx(SLOW_BYTES_PER_S)


@pytest.mark.parametrize(
    ("kind", "size_bytes"), [(ACROSS_LINK, 729), (ACROSS_LINK._replace(depth=1), PIECE_BYTES)]
)
def test_a_piece_that_was_only_held_up_does_not_set_the_pace(kind: Kind, size_bytes: int) -> None:
    node = Node()
    node.connect("store", kind)
    node.learn_pace("store", MB)
    node.learn_pace("store", size_bytes)
    assert node.scheduler.link.bytes_per_s() == pytest.approx(MB)


def test_in_a_hurry_a_relay_is_asked_for_one_item_at_a_time_and_last_for_what_a_peer_owes() -> None:
    node = Node()
    node.connect("peer", PEER)
    node.want(bits(1, 2, 3, 4))
    assert node.requests() == [("peer", 1), ("peer", 2)]
    node.scheduler.hurry(V1)
    node.connect("relay", SERVER)
    for position in (3, 4, 1, 2):
        assert node.requests() == [("relay", position)]
        node.deliver("relay", position)


def test_in_a_hurry_a_worker_with_no_peers_asks_swamped_relays_for_nothing_twice() -> None:
    """One needs 4 s for a piece, so the end of its queue would be overdue."""
    node, requested = Node(), []
    node.connect("slow", SERVER)
    node.connect("other", SERVER)
    node.want(bits(*range(1, 41)))
    node.scheduler.hurry(V1)
    while node.now_s < 24:
        requested += [position for _, position in node.requests()]
        for relay, every_s in (("other", 1), ("slow", 4)):
            if node.now_s and node.now_s % every_s == 0:
                owed = next(iter(node.scheduler._sources[relay].requested_at_s))
                node.deliver(relay, locate(owed)[1])
        node.wait(TIMING.tick_s, slow=MB / 4, other=MB)
    assert len(requested) == len(set(requested)) > 24


def test_in_a_hurry_a_slow_relay_is_still_asked_for_what_no_peer_has() -> None:
    node = Node()
    node.connect("peer", PEER, held=bits(1))
    node.connect("relay", SERVER, held=bits(2))
    node.want(bits(1, 2, 3))
    node.requests()
    node.wait(1, peer=MB, relay=MB)
    node.deliver("peer", 1, size_bytes=10 * MB)
    node.deliver("relay", 2)
    node.scheduler.hurry(V1)
    node.scheduler.announced("relay", V1, bits(2, 3))
    assert node.requests() == [("relay", 3)]


def test_after_a_stall_what_a_sibling_has_requested_crosses_last() -> None:
    node = Node(owned=0)
    node.connect("store", ACROSS_LINK)
    node.connect("sibling", SERVER, held=0, crossing=ALL)
    node.want(bits(*range(1, 7)))
    node.wait(3 * TIMING.stall_s)
    node.scheduler.announced("sibling", V1, 0, bits(1, 2, 3))
    assert [position for _, position in node.order()] == [4, 5, 6, 1, 2, 3]


@pytest.mark.parametrize(
    ("peer_bytes", "least_s", "most_s"),
    [([2 * MB] * 20, 15, 16), ([2 * MB] * 4 + [1000] * 16, 5, 8), ([MB // 2] * 20, 0, 0)],
    ids=["the NIC is full", "the peer slows down", "the relay is quicker"],
)
def test_in_a_hurry_a_relay_is_left_alone_while_peers_are_quicker(
    peer_bytes: list[int], least_s: int, most_s: int
) -> None:
    node = Node()
    node.connect("peer", PEER)
    node.want(bits(*range(1, 40)))
    sizes = iter([peer_bytes[0]] * 5 + peer_bytes)

    def one_second() -> None:
        node.wait(1, peer=MB)
        owed = next(iter(node.scheduler._sources["peer"].requested_at_s))
        node.deliver("peer", locate(owed)[1], size_bytes=next(sizes))

    for _ in range(4):
        node.requests()
        one_second()
    node.scheduler.hurry(V1)
    node.connect("relay", SERVER)
    position = dict(node.requests())["relay"]
    one_second()
    node.deliver("relay", position)
    delivered_at_s = node.now_s
    while "relay" not in dict(node.requests()):
        one_second()
    assert least_s <= node.now_s - delivered_at_s <= most_s


def test_a_source_cannot_offer_a_manifest_among_snapshot_pieces() -> None:
    node = Node()
    node.connect("peer", PEER, held=bits(0, 1))
    node.want(ALL, SNAPSHOT)
    assert node.requests() == [("peer", 1)]


def test_a_silent_store_gets_less_time_after_a_few_quick_replies() -> None:
    link = Scheduler().link
    for took_s in [0.15] * 12 + [0.01] * 3:
        link.pace.add(1000, took_s)
    assert link.deadline_s() == pytest.approx(1.9)
    link.pace.add(1000, 0.01)
    assert link.deadline_s() == pytest.approx(1.06)


def test_a_few_small_replies_do_not_make_a_slow_link_seem_fast() -> None:
    link = Scheduler().link
    for size_bytes in [1000] * 12 + [10] * 4:
        link.pace.add(size_bytes, 0.15 * size_bytes / 1000)
    assert link.deadline_s() == pytest.approx(1.9)
