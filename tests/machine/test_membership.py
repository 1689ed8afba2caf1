"""Whose turn it is to start, when the members of etcd have no majority."""

import socket
from ipaddress import ip_address
from itertools import product
from pathlib import Path
from unittest.mock import Mock

import pytest

from tests.machine.kit import Site
from weightrelay.machine.etcd import Member, encode
from weightrelay.machine.membership import Membership
from weightrelay.machine.peers import Peer, Running, Waiting, unheard, why_not_next
from weightrelay.machine.turn import Look, Turn
from weightrelay.machine.wal import Disk, read_disk

LOG, SEAT = 7, 1
RUNNING = Running(LOG, frozenset([SEAT]))


def waiting(last: tuple[int, int], log: int = LOG, seat: int = SEAT, failures: int = 0) -> Waiting:
    return Waiting(None, [], Disk(log, seat, last), failures)


def next_of(**peers: Peer) -> list[str]:
    with_data = (at for at, it in peers.items() if isinstance(it, Waiting) and it.disk)
    return [at for at in with_data if not unheard(at, peers) and not why_not_next(at, peers)]


@pytest.mark.parametrize("count", [1, 3, 5])
def test_just_a_majority_starts_and_the_longest_log_is_first(count: int) -> None:
    for lasts in product([(2, 5), (2, 9), (3, 6)], repeat=count):
        logs = dict(zip("abcde", lasts, strict=False))
        peers: dict[str, Peer] = {at: waiting(last) for at, last in logs.items()}
        started = []
        while turn := next_of(**peers):
            [member] = turn
            peers[member] = RUNNING
            started.append(logs[member])
        assert started == sorted(lasts, reverse=True)[: count // 2 + 1]


@pytest.mark.parametrize("third", [None, Waiting(None, []), Running(LOG + 1, frozenset())])
def test_two_wait_for_a_third_that_does_not_say_what_it_holds(third: Peer) -> None:
    assert not next_of(a=waiting((2, 5)), b=waiting((2, 5)), c=third)
    assert not next_of(a=waiting((2, 5)), b=RUNNING, c=third)


def test_an_empty_disk_or_one_of_an_earlier_log_holds_nobody_up() -> None:
    for third in Waiting("ticket", []), waiting((9, 99), log=LOG - 1):
        assert next_of(a=waiting((2, 6)), b=waiting((2, 5)), c=third) == ["a"]
        assert next_of(a=RUNNING, b=waiting((2, 5)), c=third) == ["b"]


def test_a_member_that_cannot_start_is_passed_over_unless_it_may_have_a_commit() -> None:
    sound = waiting((2, 5))
    assert next_of(a=RUNNING, b=sound, c=waiting((2, 5), failures=1)) == ["b"]
    assert next_of(a=RUNNING, b=sound, c=waiting((2, 6), seat=SEAT + 1, failures=1)) == ["b"]
    assert next_of(a=RUNNING, b=sound, c=waiting((2, 6), failures=1)) == ["c"]
    as_long = Running(LOG, RUNNING.voters, (2, 6))
    assert next_of(a=as_long, b=sound, c=waiting((2, 6), failures=1)) == ["b"]
    for committed, first in (5, "c"), (6, "b"):
        never_stopped = Running(LOG, RUNNING.voters, committed=committed)
        assert next_of(a=never_stopped, b=sound, c=waiting((2, 6), failures=1)) == [first]


def test_the_operator_can_pass_over_a_member_that_is_ahead_and_cannot_start(site: Site) -> None:
    a, b, c = site.hosts[:3]
    site.init("--name=lab", f"--etcd={a},{b},{c}", f"--store={a},{b}", f"--relay=eu={c}")
    member = Membership(site.lab / "cluster.toml", f"{a}:2379", a, site.folder, [])
    states: list[Peer] = [waiting((2, 5)), RUNNING, waiting((2, 6), failures=1)]
    peers = {f"{host}:2380": it for host, it in zip((a, b, c), states, strict=True)}
    assert not member._turn._is_next(peers)
    (site.folder / "accept-loss").touch()
    assert member._turn._is_next(peers)


def test_a_permit_from_before_a_wait_does_not_count(site: Site) -> None:
    """It came too late for an earlier one, or came back with an old disk."""
    a, b, c = site.hosts[:3]
    site.init("--name=lab", f"--etcd={a},{b},{c}", f"--store={a},{b}", f"--relay=eu={c}")
    (permit := site.folder / "accept-loss").touch()
    own = Member("a", f"{a}:2379", f"{a}:2380", site.folder / "data", None)
    turn, state = Turn(site.lab / "cluster.toml", own, permit), waiting((2, 5))
    peers: dict[str, Peer] = {f"{b}:2380": RUNNING, f"{c}:2380": None}

    def ask_often(_: Look) -> set[bool]:
        return {turn.has_come(peers, state) for _ in range(20)}

    assert turn.wait(lambda: state, ask_often) == {False}


def test_a_file_that_the_disk_cannot_read_is_damage(tmp_path: Path) -> None:
    (wal := tmp_path / "member/wal").mkdir(parents=True)
    (wal / "0.wal").symlink_to("/proc/self/mem")  # Its first byte gives EIO.
    assert read_disk(tmp_path) == Disk(0, 0, (0, 0))


def test_the_operator_can_pass_over_two_that_run_and_do_not_work(site: Site) -> None:
    """One of them may have a disk that hangs."""
    a, b, c = site.hosts[:3]
    site.init("--name=lab", f"--etcd={a},{b},{c}", f"--store={a},{b}", f"--relay=eu={c}")
    member = Membership(site.lab / "cluster.toml", f"{a}:2379", a, site.folder, [])
    states: list[Peer] = [waiting((2, 5)), RUNNING, RUNNING]
    peers = {f"{host}:2380": it for host, it in zip((a, b, c), states, strict=True)}
    assert not member._turn._is_next(peers)
    (site.folder / "accept-loss").touch()
    assert member._turn._is_next(peers)


def test_a_member_that_is_listed_by_another_name_does_not_wait_for_itself(site: Site) -> None:
    a, b, c = site.hosts[:3]
    site.init("--name=lab", f"--etcd={a},{b},{c}", f"--store={a},{b}", f"--relay=eu={c}")
    member = Membership(site.lab / "cluster.toml", f"{a}:2379", a, site.folder, [])
    others, alias = member._turn.read_config()[1], int(ip_address(a))  # It resolves to the same.
    listed = [{"ID": it, "peerURLs": [f"https://{it}:2380"]} for it in (alias, b, c)]
    files = [{"value": encode(" ".join(f"https://{it}:2380" for it in (a, b, c)))}]
    majority = Mock(ask_json=lambda *_: {"members": listed, "kvs": files})
    with socket.create_server((a, 2380)):
        assert member._make_room(others, majority)
    majority.ask.assert_called_once_with("/v3/cluster/member/remove", {"ID": alias})
