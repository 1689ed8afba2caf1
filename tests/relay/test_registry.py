import asyncio
import math
from collections.abc import Iterator
from pathlib import Path
from random import Random
from types import SimpleNamespace
from typing import Any, cast
from unittest.mock import AsyncMock, Mock, patch

import pytest
from msgspec.structs import replace

from weightrelay.codec.packing import unpack
from weightrelay.config import StoreNode
from weightrelay.errors import Corrupt, Unavailable
from weightrelay.monitor.fleet import WorkerReport
from weightrelay.monitor.roster import Roster, is_heard
from weightrelay.net.client import _SMALL_REPLY_BYTES
from weightrelay.protocol import election, messages
from weightrelay.protocol.replica import Host
from weightrelay.protocol.reports import Condition, RegistryReport, Report, Row, Spread
from weightrelay.protocol.tracker import MAX_WORKERS
from weightrelay.relay.registry import WorkerRegistry
from weightrelay.relay.registry_backup import RegistryBackup
from weightrelay.relay.traffic import Traffic
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.tasks import first_of
from weightrelay.runtime.waiting import Notifier
from weightrelay.storage.history import packed

EVERYTHING: Any = SimpleNamespace(match_info={"up_to": "99", "count": "99"})


def spreads(folder: Path, *reports: Report, head: int = 3) -> list[Spread]:
    """The head was committed 10 s ago, and each version from 2 on, 10 s before the next."""

    async def hear() -> list[Spread]:
        commits = {v: now_s() - 10 * (1 + head - v) for v in range(2, head + 1)}
        watcher = SimpleNamespace(committed_at_s=commits, first_version=1, changes=Notifier())
        watcher.state = SimpleNamespace(version=head, origin=None)
        registry = WorkerRegistry(folder, cast(Any, watcher), Traffic())
        await first_of(registry.times.follow(), asyncio.sleep(0))
        for report in reports:
            with registry.attending("worker:1", report):
                pass
        return registry.times.history.asked_for(EVERYTHING)[::-1]

    return asyncio.run(hear())


def served(name: str, version: int, ago_s: float, told: int = 1, connected_s: int = 99) -> Report:
    condition = Condition(name, version, "hash", "serving", None, False, connected_s)
    return Report(condition, {"build": ago_s}, told_version=told)


def test_a_skipped_version_is_served_by_the_next(tmp_path: Path) -> None:
    two, three = spreads(tmp_path, served("quick", 2, 19), served("slow", 3, 8))
    assert (two.workers, two.last_worker, three.workers) == (2, "slow", 1)
    assert (two.served_s, three.served_s) == pytest.approx((12, 2), abs=1)


def test_a_worker_that_fell_far_behind_counts_in_every_version_that_it_missed(
    tmp_path: Path,
) -> None:
    two, *_ = spreads(tmp_path, served("slow", 21, 0, connected_s=999), head=21)
    assert two.version == 2 and two.served_s == pytest.approx(200, abs=1)


def test_new_workers_and_those_counted_before_are_not_counted(tmp_path: Path) -> None:
    new_worker, moved = served("new_worker", 3, 1, connected_s=3), served("moved", 3, 1, told=3)
    _, three = spreads(tmp_path, new_worker, moved, served("own", 3, 9), served("own", 3, 9))
    assert (three.workers, three.last_worker) == (1, "own")


def starting(name: str) -> Report:
    return Report(Condition(name, 0, None, "starting", None, False, 99))


def test_a_worker_is_timed_only_for_versions_committed_after_its_start(tmp_path: Path) -> None:
    """Its engine came up between the two commits, and then it was late."""
    first, late = served("new", 1, 15, told=0), served("new", 3, 1)
    two, three = spreads(tmp_path, served("old", 2, 19), starting("new"), first, late)
    assert (two.workers, two.last_worker) == (1, "old")
    assert three.last_worker == "new" and three.served_s == pytest.approx(9, abs=3)


def test_a_worker_that_comes_back_under_its_name_is_not_timed_for_its_start(tmp_path: Path) -> None:
    lives = served("host", 2, 19), starting("host"), served("host", 3, 1, told=0)
    two, three = spreads(tmp_path, *lives)
    assert (two.workers, three.workers) == (1, 0)


@pytest.mark.parametrize("ago_s", [-1.0, 1e300, float("nan")])
def test_a_time_that_would_spoil_the_history_is_refused(ago_s: float) -> None:
    with pytest.raises(Corrupt):
        messages.decode(messages.encode(served("liar", 3, ago_s)), Report)


def test_another_relay_s_row_is_given_once_it_is_silent_however_long(
    tmp_path: Path,
) -> None:
    registry = WorkerRegistry(tmp_path, cast(Any, None), Traffic())
    silences_s = {"heard": 0, "silent": 60, "stopped": 60, "cut off": 90_000}
    rows = [Row(served(it, 3, 0).condition, "w:1", s, None, None) for it, s in silences_s.items()]
    registry.take_copies(rows)
    registry.take_goodbye(replace(rows[2].condition, state="stopped"))
    registry.take_copies(registry._silent_copies()[:1])  # as the other would give it back
    given = [(it.condition.name, it.condition.state) for it in registry._silent_copies()]
    assert given == [("silent", "serving"), ("stopped", "stopped"), ("cut off", "serving")]


def test_another_relay_s_lies_leave_the_report_readable_and_earlier_copies_in_it(
    tmp_path: Path,
) -> None:
    registry, rng = WorkerRegistry(tmp_path, cast(Any, None), Traffic()), Random(0)

    def noise() -> str:
        return rng.randbytes(128).decode("utf-16", "replace")[:64]

    true = Row(served("true", 3, 0).condition, "w:1", 60, None, None)
    lies = (Condition(noise(), 1, noise(), noise(), noise(), False, 1) for _ in range(MAX_WORKERS))
    registry.take_copies([true, *(Row(it, "w:2", 60, None, noise()) for it in lies)])
    given = registry._silent_copies()
    assert given[0].condition.name == "true"
    assert len(cast(bytes, packed(given).body)) < _SMALL_REPLY_BYTES / 2


class Relays:
    """Two registries on a clock that the test moves, and what `status` makes of them."""

    def __init__(self, folder: Path, clock: Mock) -> None:
        self._folder, self._clock = folder, clock
        self.running: dict[str, WorkerRegistry] = {}
        self.start("a", "b")

    def start(self, *names: str, silence_limit_s: float = math.inf) -> None:
        watcher = SimpleNamespace(committed_at_s={}, state=SimpleNamespace(version=3))
        for name in names:
            (self._folder / name).mkdir(exist_ok=True)
            self.running[name] = WorkerRegistry(
                self._folder / name, cast(Any, watcher), Traffic(), silence_limit_s
            )

    def hear(self, worker: str, address: str = "w:1") -> None:
        with self.running["a"].attending(address, served(worker, 3, 0)):
            self._clock.return_value += 1

    def let_pass(self, time_s: float) -> None:
        async def copy() -> None:
            client = Mock(request=self._report)
            for name, registry in self.running.items():
                await registry.copy_from(client, [it for it in "ab" if it != name])

        for step_s in (2, 2, time_s, 2):
            self._clock.return_value += step_s
            with patch("weightrelay.relay.registry._COPY_EVERY_S", 0):
                asyncio.run(copy())

    def roster(self) -> Roster:
        replies = (memoryview(asyncio.run(self._report(name))) for name in self.running)
        calls = [messages.decode(unpack(it, 1 << 30, ""), RegistryReport) for it in replies]
        return Roster([], calls)

    def shown(self, said: Condition | None = None) -> list[WorkerReport]:
        roster = self.roster()
        reports = (roster.report(name, said, lease_s=10) for name in roster.rows)
        return [report for report in reports if report.state != "stopped"]

    async def _report(self, name: str, *_: object, **__: object) -> bytes:
        if name not in self.running:
            raise Unavailable(f"{name} is down")
        return cast(bytes, (await self.running[name].get_report(Mock(query={}))).body)


@pytest.fixture
def relays(tmp_path: Path) -> Iterator[Relays]:
    with (
        patch("weightrelay.relay.registry.now_s", return_value=100.0) as clock,
        patch("weightrelay.relay.registry.wall_clock_s", lambda: 1.8e9 + clock()),
    ):
        yield Relays(tmp_path, clock)


def test_a_worker_that_is_cut_off_is_shown_for_good(relays: Relays) -> None:
    stale = Condition("w", 1, None, "stale", None, False, 0)
    relays.hear("w")
    for restarted in ("", "a", "b", "ab"):
        relays.start(*restarted)
        relays.let_pass(1e6)
        relays.hear("other", "other:1")
        assert {it.name: it.state for it in relays.shown()}["w"] == "unreachable"
        assert relays.shown(stale)[0].state == "stale"
    assert not any(it.is_hearsay for it in relays.shown())


@pytest.mark.parametrize("restarted", ["", "a", "b", "ab"])
def test_with_a_limit_a_silent_worker_leaves_the_list_until_it_is_heard(
    relays: Relays, restarted: str
) -> None:
    relays.start("a", "b", silence_limit_s=300)
    relays.hear("w")
    relays.let_pass(250)
    relays.start(*restarted, silence_limit_s=300)
    relays.let_pass(1)
    assert [it.state for it in relays.shown()] == ["unreachable"]
    relays.let_pass(300)
    assert not relays.shown() and not any(it.saved for it in relays.running.values())
    relays.hear("w")
    assert [it.state for it in relays.shown()] == ["serving"]


def test_a_replicas_silent_first_host_outlasts_the_limit(tmp_path: Path) -> None:
    watcher = SimpleNamespace(committed_at_s={}, state=SimpleNamespace(version=3, lease_s=15))
    with patch("weightrelay.relay.registry.now_s", return_value=100.0) as clock:
        registry = WorkerRegistry(tmp_path, cast(Any, watcher), Traffic(), 300)
        for name, part in ("first", "1/2"), ("second", "2/2"):
            said = Condition(name, 3, None, "serving", None, False, 0, replica="r", part=part)
            with registry.attending(f"{name}:1", Report(replace(said, is_first=name == "first"))):
                pass
        clock.return_value += 1000
        with patch("weightrelay.relay.registry._COPY_EVERY_S", 0):
            asyncio.run(registry.copy_from(Mock(), []))
    assert [row.condition.name for row in registry.saved] == ["first"]


@pytest.mark.parametrize("how", ["goodbye", "operator"])
@pytest.mark.parametrize("away", ["", "a"])
def test_a_worker_that_has_left_is_dropped_with_its_older_addresses(
    relays: Relays, how: str, away: str
) -> None:
    relays.hear("w", "old:1")
    relays.hear("w", "new:1")
    relays.let_pass(60)
    relays.running.pop(away, None)
    if how == "goodbye":
        relays.running["b"].take_goodbye(replace(served("w", 3, 0).condition, state="stopped"))
    else:
        relays.running["b"].forget({"w"})
    relays.let_pass(1e6)
    relays.start(*away)
    for time_s in (0, 1e6):
        relays.let_pass(time_s)
        assert relays.shown() == []
    assert not any(it._entries or it._copies for it in relays.running.values())
    relays.start("a", "b")
    assert relays.shown() == []


def test_the_registry_is_bounded_and_those_that_left_make_room(relays: Relays) -> None:
    with patch.multiple("weightrelay.relay.registry", MAX_WORKERS=10, _CROWDED=9):
        relays.hear("cut off")
        for number in range(30):
            relays.hear(f"brief-{number}")
            relays.running["a"].forget({f"brief-{number}"})
            relays.let_pass(0)
        assert [it.name for it in relays.shown()] == ["cut off"]
        for number in range(30):
            relays.hear(f"dead-{number}")
            relays.let_pass(0)
        assert all(max(len(it._entries), len(it._copies)) <= 10 for it in relays.running.values())


def test_a_worker_that_another_relay_may_have_invented_is_shown_as_hearsay(relays: Relays) -> None:
    relays.hear("true")
    relays.running["b"].take_copies(
        [Row(served("invented", 3, 0).condition, "w:2", 60, None, None)]
    )
    relays.let_pass(60)
    shown = {it.name: (it.is_hearsay, "hearsay" in str(it.reason)) for it in relays.shown()}
    assert shown == {"true": (False, False), "invented": (True, True)}
    assert not any(it.is_hearsay for it in relays.shown(served("invented", 3, 0).condition))


def test_a_relay_that_wakes_to_find_a_worker_gone_has_not_just_heard_from_it(
    tmp_path: Path,
) -> None:
    registry, report = WorkerRegistry(tmp_path, cast(Any, None), Traffic()), served("gone", 3, 0)
    with patch("weightrelay.relay.registry.now_s", return_value=100.0) as clock:
        for _ in range(2):  # the question that it was holding, and one that it reads only now
            with pytest.raises(asyncio.CancelledError), registry.attending("w:1", report):
                clock.return_value = 130.0
                raise asyncio.CancelledError
        assert [entry.silent_s for entry in registry._entries.values()] == [30]


@pytest.mark.parametrize("gap_s", [0.2, 3])
def test_a_goodbye_outweighs_the_row_of_a_relay_that_froze_just_before(
    tmp_path: Path, gap_s: float
) -> None:
    other = WorkerRegistry(tmp_path, cast(Any, None), Traffic())
    row = Row(served("gone", 3, 0).condition, "w:1", 0, None, None)
    with patch("weightrelay.relay.registry.now_s", return_value=100.0) as clock:
        other.take_copies([row])
        clock.return_value += gap_s
        other.take_goodbye(replace(row.condition, state="stopped"))
        assert other._silent_copies()
        clock.return_value = 130.5
        rows = [*other._silent_copies(), replace(row, silent_s=30)]
    roster = Roster([], [cast(Any, SimpleNamespace(rows=rows, running_s=999))])
    assert roster.report("gone", None, lease_s=10).state == "stopped"


def test_a_worker_that_keeps_crashing_as_it_starts_does_not_stay_new(relays: Relays) -> None:
    def report(state: str) -> WorkerReport:
        said = Report(Condition("w", 0, None, state, None, False, 1))
        with relays.running["a"].attending("w:1", said):
            [shown] = relays.shown()
        relays.let_pass(14)
        return shown

    assert [report("starting").connected_s for _ in range(7)][-1] == 120
    assert report("serving").connected_s == 1


@pytest.mark.parametrize("was_frozen", [False, True])
def test_a_goodbye_outlasts_the_restart_of_the_only_relay_that_heard_it(
    relays: Relays, was_frozen: bool
) -> None:
    relays.hear("w")
    relays.let_pass(0)
    away = relays.running.pop("a")
    relays.running["b"].take_goodbye(replace(served("w", 3, 0).condition, state="stopped"))
    relays.let_pass(0)
    relays.start("a", "b")
    if was_frozen:
        relays.running["a"] = away
    for time_s in (0, 1e6):
        relays.let_pass(time_s)
        assert relays.shown() == []
    assert not any(it._entries or it._copies for it in relays.running.values())


def test_a_saved_goodbye_hides_no_worker_that_has_come_back_since(relays: Relays) -> None:
    relays.hear("w")
    relays.let_pass(0)
    relays.running["b"].forget({"w"})
    relays.let_pass(0)
    del relays.running["b"]
    relays.hear("w")
    relays.let_pass(0)
    relays.start("a", "b")
    relays.let_pass(0)
    assert [it.state for it in relays.shown()] == ["unreachable"]


def test_a_silent_worker_is_not_hidden_by_one_that_shares_its_name(relays: Relays) -> None:
    def shown() -> dict[str, bool]:
        return {name: is_heard(row) for name, row in relays.roster().rows.items()}

    relays.let_pass(0)
    condition = Condition("w", 3, None, "serving", None, False, 60)
    for address in ("one:1", "two:1"):
        with relays.running["a"].attending(address, Report(condition)):
            pass
    for restarted in ("", "ab"):
        relays.start(*restarted)
        relays.let_pass(1e6)
        relays.hear("w", "two:1")
        assert shown() == {"w@one:1": False, "w@two:1": True}
    for registry in relays.running.values():
        registry.take_goodbye(replace(condition, state="stopped"), "two:1")
    relays.let_pass(1e6)
    assert [it.state for it in relays.shown()] == ["unreachable"]
    relays.running["a"].forget({"w@one:1"})
    relays.let_pass(0)
    assert relays.shown() == []


def test_a_worker_that_fell_over_64_behind_counts_in_the_versions_that_it_missed(
    tmp_path: Path,
) -> None:
    timed = spreads(tmp_path, served("slow", 70, 0, connected_s=999), head=70)
    assert sum(it.workers for it in timed) == 69


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K7: no other relay has a copy")
def test_a_relay_s_times_outlast_its_disk(relays: Relays) -> None:
    relays.running["a"].times.history.put(Spread(3, workers=1))
    relays.let_pass(0)
    relays.start("a")
    relays.let_pass(0)
    assert any(it.times.history.asked_for(EVERYTHING) for it in relays.running.values())


@pytest.mark.parametrize("part", [None, "1/2"])
def test_the_stores_are_told_of_an_unlisted_worker(part: str | None) -> None:
    row = Row(replace(served("w", 3, 0).condition, part=part), "w:1", 0, None, None)
    cluster = Mock(workers=[], stores=[StoreNode(name=it, address=f"{it}:1") for it in "ab"])
    client = Mock(cluster=cluster, request=AsyncMock(return_value=b""))
    backup = RegistryBackup(Mock(saved=[row]), "eu", client, connection_to=str)
    with patch("weightrelay.relay.registry_backup._LOOK_EVERY_S", 0):
        for _ in range(3):
            asyncio.run(backup.keep_up())
    assert [it.args[1] for it in client.request.call_args_list] == ["GET", "GET", "PUT", "PUT"]


def _keep_up(registry: Mock, reached: str) -> Mock:
    """Beside the stores a, b and c. Returns the relay's requests."""
    cluster = Mock(workers=[], stores=[StoreNode(name=it, address=it + ":1") for it in "abc"])
    request = AsyncMock(return_value=b"")
    client = Mock(cluster=cluster, request=request)
    backup = RegistryBackup(registry, "eu", client, lambda it: it if it[0] in reached else None)
    with patch("weightrelay.relay.registry_backup._LOOK_EVERY_S", 0):
        for _ in range(2):
            asyncio.run(backup.keep_up())
    return request


@pytest.mark.parametrize(("reached", "firsts"), [("a", set()), ("ac", {("w", "w:1")})])
def test_a_first_host_is_backed_up_once_any_two_stores_would_tell_of_it(
    reached: str, firsts: set[tuple[str, str]]
) -> None:
    condition = replace(served("w", 3, 0).condition, part="1/2", is_first=True)
    _keep_up(registry := Mock(saved=[Row(condition, "w:1", 0, None, None)]), reached)
    assert registry.backed_up_firsts == firsts


@pytest.mark.parametrize("held_s", [None, 0.0])
def test_a_relay_that_can_save_nothing_recalls_the_first_hosts_once_it_has_the_vote(
    held_s: float | None,
) -> None:
    assert _keep_up(Mock(saved=[], vote=Mock(held_s=held_s)), "abc").called == (held_s is not None)


def test_a_forget_is_on_disk_before_it_is_answered(tmp_path: Path) -> None:
    async def states_after_a_restart() -> list[str]:
        watcher: Any = SimpleNamespace(committed_at_s={}, first_version=1, changes=Notifier())
        watcher.state = SimpleNamespace(version=1, origin=None)
        registry = WorkerRegistry(tmp_path, watcher, Traffic())
        with registry.attending("worker:1", served("w", 1, 0)):
            pass
        request: Any = SimpleNamespace(read=lambda: asyncio.sleep(0, messages.encode({"w"})))
        await registry.post_forget(request)
        return [it.condition.state for it in WorkerRegistry(tmp_path, watcher, Traffic()).saved]

    assert asyncio.run(states_after_a_restart()) == ["stopped"]


@pytest.mark.parametrize(("state", "after"), [("serving", "serving"), ("stopped", "restarting")])
def test_a_second_run_changes_nothing_for_a_worker_that_may_be_running(
    tmp_path: Path, state: str, after: str
) -> None:
    registry = WorkerRegistry(tmp_path, cast(Any, None), Traffic())
    own = Condition("w", 3, "hash", state, None, False, 9, replica="r", part="1/2")
    registry.take_copies([Row(own, "w:1", 0, None, None)])
    with patch.object(registry, "_claims") as claims:
        failed = Condition("w", 0, None, "restarting", None, False, 0)
        registry.take_goodbye(failed, "w:1", may_run=True)
    assert [row.condition.state for row, _ in registry._newest_rows().values()] == [after]
    claims.drop.assert_not_called()


@pytest.mark.parametrize(("address", "still_leads"), [("w:2", True), ("w:1", False), (None, False)])
def test_a_goodbye_from_another_address_ends_no_first_host_s_lease(
    tmp_path: Path, address: str | None, still_leads: bool
) -> None:
    """A second `run` may have been given its name, and another port."""
    registry = WorkerRegistry(tmp_path, cast(Any, Mock(state=Mock(lease_s=15))), Traffic())
    own = Condition("w", 3, "hash", "serving", None, False, 9, replica="r", part="1/2")
    registry.take_copies([Row(replace(own, is_first=True), "w:1", 0, None, None)])
    first, spare = Host("w", "w:1", "1/2"), Host("spare", "spare:1", "1/2")

    def ask(host: Host) -> election.Roster:
        body = messages.encode(election.Candidacy("r", host, claims=host == first))
        reply = asyncio.run(registry.get_replica(Mock(read=AsyncMock(return_value=body))))
        return messages.decode(cast(bytes, reply.body), election.Roster)

    ask(first)
    registry.take_goodbye(Condition("w", 0, None, "restarting", None, False, 0), address)
    roster = ask(spare)
    assert roster.claimants == roster.leading == [first] * still_leads
