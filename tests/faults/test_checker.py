"""The checker on made-up histories, on both sides of each bound."""

import math
import subprocess
import sys
from pathlib import Path
from typing import Any

import msgspec
import pytest

from tests.faults import broken_systems, promises, reference, replica_promises
from tests.faults.checker import check
from tests.faults.history import (
    Audit,
    Clock,
    Fault,
    FaultStep,
    History,
    LinkSample,
    Opened,
    Published,
    Publishing,
    Record,
    Recorder,
    Rollout,
    Run,
    Scored,
    SplitVote,
    Status,
    Stopped,
    read,
)


class Story:
    """One worker. Version `n` is returned at `100 n`, has the hash `n`, and is served at once."""

    def __init__(self, versions: int = 1, **settings: Any) -> None:
        self.records: list[Record] = [Run({"w": "eu"}, {"r": "eu"}, **settings, at=0)]
        for version in range(1, versions + 1):
            self.publish(100 * version, version)
            self.answer(100 * version + 1, version)

    def add(self, *records: Record) -> None:
        self.records += records

    def publish(self, at: float, version: int, hash: str = "", by: str = "p") -> None:
        attempt = self.begin(at - 0.5, hash or str(version), by)
        self.add(Published(attempt, "returned", version, hash or str(version), 1_000_000, at=at))

    def begin(self, at: float, hash: str, by: str = "p") -> str:
        self.add(Publishing(str(at), by, hash, 50_000_000, {"hi": [len(hash), 2, 3]}, at=at))
        return str(at)

    def answer(self, start: float, version: int, **changes: Any) -> None:
        answer = Rollout(start, "w", "http", "answered", start + 0.1, version, str(version))
        tokens = (len(str(version)), 2)
        usual = {"prompt": "hi", "max_tokens": 2, "tokens": tokens, "at": start + 0.1}
        self.add(msgspec.structs.replace(answer, **usual | changes))

    def refuse(self, start: float) -> None:
        self.add(Rollout(start, "w", "http", "refused", at=start + 0.1))

    def fault(self, start: float, end: float, **excuses: Any) -> None:
        name = str(start)
        self.add(Fault(name, "test", [], **excuses, at=start), FaultStep(name, "struck", at=start))
        self.add(FaultStep(name, "healing", at=end), FaultStep(name, "healed", at=end))

    def history(self, slack_s: float = 0.0) -> History:
        return History(sorted(self.records, key=lambda record: record.at), slack_s)

    def broken(self, slack_s: float = 0.0) -> set[str]:
        """Most stories stop short of converging."""
        return {v.promise for v in check(self.history(slack_s)).violations} - {"converged"}


def test_a_good_history_passes_and_says_what_was_checked() -> None:
    story = Story(3)
    story.add(Audit(310, None, "3", at=311))
    story.answer(312, 3)
    report = check(story.history())
    assert (report.violations, report.vacuous) == ([], [])
    assert (report.counts["publishes"], report.counts["answers"]) == (3, 4)


@pytest.mark.parametrize(("copies", "broken"), [(3.9, set()), (4.1, {"forwarded"})])
def test_a_relay_sends_4_copies_at_most(copies: float, broken: set[str]) -> None:
    story = Story(3)
    story.add(LinkSample("eu", 0, 0, {"r": 0}, at=150))
    story.add(LinkSample("eu", 2_000_000, 0, {"r": int(copies * 2_000_000)}, at=350))
    assert story.broken() == broken


@pytest.mark.parametrize(
    ("changes", "scored_by", "broken"),
    [
        ({"logprobs": (-1.0005, -2.0)}, "2", set()),
        ({"logprobs": (-1.0, -2.002)}, "2", {"exact"}),
        ({"logprobs": (-1.0, math.nan)}, "2", {"exact"}),
        ({"logprobs": (-1.0,)}, "2", {"exact"}),
        ({"logprobs": (-1.0, -2.0), "max_tokens": 3}, "2", {"exact"}),
        ({"logprobs": (-1.0, -2.0)}, "1", {"exact"}),
    ],
)
def test_a_sample_has_the_logprobs_of_its_tag(
    changes: dict[str, Any], scored_by: str, broken: set[str]
) -> None:
    story = Story(2)
    story.answer(210, 2, sample="s", **changes)
    story.add(Scored("s", scored_by, (-1.0, -2.0), at=300))
    assert story.broken() == broken


def test_an_empty_history_is_no_pass() -> None:
    assert {"publishes", "answers", "exports"} <= set(check(Story(0).history()).vacuous)


def test_a_number_is_not_given_out_twice() -> None:
    story = Story(2)
    story.publish(300, 2, hash="2")
    assert "safe" in story.broken()


@pytest.mark.parametrize(
    ("audit", "excused", "broken"),
    [
        (Audit(310, None, "2", at=311), False, {"safe"}),
        (Audit(310, 3, "2", at=311), False, {"safe"}),
        (Audit(310, 2, error="gone", at=311), False, {"safe"}),
        (Audit(310, 1, error="collected", at=311), False, set()),
        (Audit(310, None, error="no store", at=311), False, {"safe"}),
        (Audit(310, None, error="no store", at=311), True, set()),
        (Audit(310, None, "2", at=311), True, {"safe"}),
    ],
)
def test_the_stores_keep_what_was_returned(audit: Audit, excused: bool, broken: set[str]) -> None:
    story = Story(3)
    story.fault(305, 315, exports_may_fail=excused)
    story.add(audit)
    assert story.broken() == broken


@pytest.mark.parametrize(
    ("version", "since", "broken"),
    [
        (2, "nothing", set()),
        (3, "nothing", {"safe"}),
        (3, "a keyframe", {"safe"}),
        (3, "a restore", {"safe"}),
        (3, "a shortage", set()),
        (5, "a shortage", {"safe"}),
    ],
)
def test_all_of_the_last_versions_are_kept(version: int, since: str, broken: set[str]) -> None:
    story = Story(5, keyframe_every=4)
    story.fault(510, 520, older_may_go=since == "a shortage")
    attempt = story.begin(599, "6", by="restore" if since == "a restore" else "p")
    is_keyframe = since in ("a keyframe", "a restore")
    story.add(Published(attempt, "returned", 6, "6", keyframe=is_keyframe, at=600))
    story.add(Audit(610, version, error="gone", at=611))
    assert story.broken() == broken


@pytest.mark.parametrize(("then_s", "broken"), [(201, {"forward"}), (240, {"forward", "timely"})])
def test_a_pin_binds_an_engine_but_does_not_stand_in_for_it(then_s: int, broken: set[str]) -> None:
    story = Story()
    story.publish(200, 2)
    story.answer(200.5, 2, via="pin", seen=("2",))
    story.answer(then_s, 1, via="gateway")
    assert story.broken() == broken


@pytest.mark.parametrize(
    ("outcome", "broken"),
    [("uncertain", set()), (None, set()), ("failed", {"tagged", "numbered"})],
)
def test_only_a_call_in_doubt_may_be_served_without_returning(
    outcome: Any, broken: set[str]
) -> None:
    story = Story()
    story.fault(109, 112, publishing_may_fail=True)
    attempt = story.begin(110, "2")
    if outcome:
        story.add(Published(attempt, outcome, at=111))
    story.answer(113, 2)
    story.publish(120, 3)
    assert story.broken() == broken


def test_an_attempt_whose_number_went_to_its_retry_was_never_committed() -> None:
    story = Story()
    story.fault(109, 112, publishing_may_fail=True)
    story.begin(110, "x")
    story.answer(113, 2, hash="x")
    assert story.broken() == set()
    story.publish(120, 2)
    assert story.broken() == {"tagged"}


def test_a_rollback_is_old_bits_under_a_new_number() -> None:
    story = Story(2)
    story.publish(300, 3, hash="1")
    story.answer(301, 3, hash="1")
    assert story.broken() == set()


def test_publish_returns_the_hash_of_its_weights() -> None:
    story = Story()
    story.add(Published(story.begin(110, "2"), "returned", 2, "other", at=111))
    assert story.broken() == {"numbered"}


def test_a_fenced_publisher_fails_and_no_other_does() -> None:
    story = Story()
    story.add(Opened("p", 1, at=2), Published(story.begin(120, "2"), "failed", at=121))
    assert story.broken() == {"publishable"}
    story.add(Opened("q", 110, at=111))
    assert story.broken() == set()
    story.publish(130, 2)
    assert story.broken() == {"numbered"}


def test_publish_does_not_hang() -> None:
    story = Story()
    story.begin(110, "2")
    story.answer(200, 1)
    assert story.broken() == {"publishable"}


@pytest.mark.parametrize(
    "changes",
    [
        {"tokens": (1, 9)},
        {"tokens": (1,)},
        {"tokens": (1, 2, 3)},
        {"via": "pin", "seen": ("1", "mixed")},
    ],
)
def test_an_answer_is_its_versions_whole_answer(changes: dict[str, Any]) -> None:
    story = Story()
    story.answer(110, 1, **changes)
    assert story.broken() == {"exact"}


@pytest.mark.parametrize(("at", "broken"), [(109, {"exact"}), (120, set()), (124, {"exact"})])
def test_rot_excuses_wrong_answers_until_the_scrub(at: float, broken: set[str]) -> None:
    story = Story()
    story.fault(110, 110, rotted=["w"])
    story.answer(at, 1, tokens=(1, 9))
    assert story.broken() == broken


def test_rot_does_not_excuse_a_later_version() -> None:
    story = Story()
    story.fault(110, 110, rotted=["w"])
    story.publish(112, 2)
    story.answer(113, 2, tokens=(1, 9))
    assert story.broken() == {"exact"}


@pytest.mark.parametrize(("start", "broken"), [(201.05, set()), (201.2, {"forward"})])
def test_only_overlapping_admissions_may_be_out_of_order(start: float, broken: set[str]) -> None:
    story = Story(2)
    story.answer(start, 1)
    assert story.broken() == broken


def test_a_restarted_worker_serves_nothing_older_than_the_head_was() -> None:
    story = Story()
    story.fault(110, 130, restarted=["w"])
    story.publish(120, 2)
    story.answer(131, 1)
    assert story.broken() == {"forward"}


@pytest.mark.parametrize(("head", "admitted", "refused"), [(4, 0, 1), (5, 1, 0)])
def test_a_worker_serves_up_to_3_behind_and_no_further(
    head: int, admitted: bool, refused: bool
) -> None:
    stories = Story(), Story(), Story()
    for story in stories:
        for version in range(2, head + 1):
            story.publish(110 + version, version)
    stories[0].answer(120, 1)
    stories[1].add(Status(120, "w", True, 1, at=121))
    stories[2].refuse(120)
    assert stories[0].broken() == stories[1].broken() == ({"fresh"} if admitted else set())
    assert stories[2].broken() == ({"available"} if refused else set())


@pytest.mark.parametrize(("at", "broken"), [(125.2, set()), (125.4, {"cut_off"}), (150, set())])
def test_a_worker_that_is_cut_off_stops_when_the_lease_expires(at: float, broken: set[str]) -> None:
    story = Story()
    story.fault(110, 150, cut_off=["w"])
    story.answer(at, 1)
    assert story.broken() == broken


@pytest.mark.parametrize(
    ("at", "slack_s", "broken"), [(229.9, 0, set()), (230.1, 0, {"timely"}), (230.1, 0.2, set())]
)
def test_a_version_is_due_in_30_s(at: float, slack_s: float, broken: set[str]) -> None:
    story = Story()
    story.publish(200, 2)
    story.answer(at, 1)
    assert story.broken(slack_s) == broken


@pytest.mark.parametrize(("at", "broken"), [(299, set()), (301, {"timely", "available"})])
def test_a_reconnected_worker_is_due_in_90_s(at: float, broken: set[str]) -> None:
    story = Story()
    story.fault(190, 210, unconnected=["w"])
    story.publish(200, 2)
    story.refuse(at)
    assert story.broken() == broken


def test_the_last_store_may_wait_for_a_second_after_most_of_etcd_has_restarted() -> None:
    """Guarantee 5. The excuse for etcd's outage lasts until the worker is back, and no longer."""
    story = Story()
    story.fault(110, 160, publishing_may_fail=True)  # two stores
    story.fault(112, 114, unconnected=["w"], cut_off=["w"])  # two members
    story.answer(115, 1)
    story.refuse(159)
    story.answer(161, 1)
    assert story.broken() == set()
    story.refuse(162)
    assert story.broken() == {"available"}


def test_an_excuse_ends_once_the_worker_has_heard_the_head() -> None:
    story = Story()
    story.fault(110, 112, unconnected=["w"])
    story.answer(113, 1)
    story.refuse(126)
    assert story.broken() == set()
    story.answer(128, 1)
    story.refuse(129)
    assert story.broken() == {"available"}


@pytest.mark.parametrize(
    ("end", "finished", "broken"),
    [(250, False, {"pinned"}), (261, False, set()), (261, True, set()), (270, True, {"pinned"})],
)
def test_a_pin_lasts_its_limit(end: float, finished: bool, broken: set[str]) -> None:
    story = Story(2)
    story.answer(150, 1, at=end, finished=finished)
    assert story.broken() == broken


@pytest.mark.parametrize(
    ("carried", "faulty", "broken"),
    [(3_190_000, False, set()), (3_210_000, False, {"once"}), (3_210_000, True, set())],
)
def test_a_link_carries_each_version_once(carried: int, faulty: bool, broken: set[str]) -> None:
    """Two versions of 1 MB, and 200 s of control."""
    story = Story(3)
    story.add(LinkSample("eu", 0, 0, at=110), LinkSample("eu", carried, 0, at=310))
    if faulty:
        story.fault(250, 251)
    assert story.broken() == broken


@pytest.mark.parametrize(("sent_at", "broken"), [(3, set()), (5, {"once"})])
def test_a_keyframe_excuses_nothing_before_it_is_due(sent_at: int, broken: set[str]) -> None:
    story = Story(5)
    story.records[0] = Run({"w": "eu"}, {"r": "eu"}, send_keyframe_every=sent_at, at=0)
    story.add(LinkSample("eu", 0, 0, at=110), LinkSample("eu", 40_000_000, 0, at=310))
    assert story.broken() == broken


@pytest.mark.parametrize(
    ("extra_mb", "broken"),
    [
        pytest.param({9: 10}, {"once"}, id="before it is due"),
        pytest.param({10: 32, 20: 32}, set(), id="each when due"),
        pytest.param({10: 34}, {"once"}, id="more than its size"),
        pytest.param({10: 16, 13: 16}, set(), id="in two parts"),
        pytest.param({10: 32, 13: 32}, {"once"}, id="twice"),
        pytest.param({21: 64}, {"once"}, id="saved up"),
    ],
)
def test_a_sent_keyframe_explains_its_own_bytes_once_it_is_due(
    extra_mb: dict[int, int], broken: set[str]
) -> None:
    """Keyframes of 30 MB fall due at 10 and 20. Faults give each case a stretch of one version."""
    story = Story(0, send_keyframe_every=10)
    story.add(Published(story.begin(99, "1"), "returned", 1, "1", 30_000_000, True, at=100))
    for version in range(2, 25):
        story.publish(100 * version, version)
        story.answer(100 * version + 1, version)
    carried = 0
    for version, megabytes in extra_mb.items():
        at = 100 * version
        story.fault(at - 150, at - 149)
        story.add(LinkSample("eu", carried, 0, at=at - 1))
        carried += 1_000_000 * (1 + megabytes)
        story.add(LinkSample("eu", carried, 0, at=at + 2))
    assert story.broken() == broken


def test_every_worker_ends_on_the_head() -> None:
    story = Story()
    story.publish(110, 2)
    story.answer(111, 1)
    assert [violation.promise for violation in check(story.history()).violations] == ["converged"]


def test_recovery_is_timed_from_the_healing() -> None:
    story = Story()
    story.fault(110, 120, unconnected=["w"])
    story.answer(124.9, 1)
    assert check(story.history()).recovery_s == {"test": [5.0]}


def test_machines_are_put_on_one_time_line(tmp_path: Path) -> None:
    for name, offset_s, at in (("a", 1000, 5), ("b", 0, 1004)):
        records = Clock(offset_s, 0.1, at=1, clock=name), Audit(at - 1, None, at=at, clock=name)
        (tmp_path / name).write_bytes(msgspec.json.Encoder().encode_lines(records))
    history = read(tmp_path.iterdir())
    assert [(a.clock, a.start) for a in history.of(Audit)] == [("b", 1003), ("a", 1004)]
    assert history.slack_s == 0.2


def test_a_line_torn_by_a_crash_costs_only_itself(tmp_path: Path) -> None:
    path = tmp_path / "history"
    path.write_text('{"type":"Rollout","sta')
    with Recorder(path) as recorder:
        recorder.fault("kill", ["w"])
    history = read([path])
    assert (len(history.of(Fault)), history.torn_lines, history.slack_s) == (1, 1, 0)


def test_the_documented_hash_is_the_real_one() -> None:
    path = Path(__file__).parents[1] / "codec/golden/new.safetensors"
    command = [sys.executable, "-m", "weightrelay", "hash", str(path)]
    printed = subprocess.check_output(command, text=True)
    assert reference.hash_of(reference.from_file(path)) in printed


def test_the_checker_imports_nothing_from_the_system() -> None:
    script = (
        "import sys, tests.faults.checker, tests.faults.reference, tests.faults.load;"
        "sys.exit('weightrelay' in sys.modules)"
    )
    subprocess.run([sys.executable, "-c", script], cwd=Path(__file__).parents[2], check=True)


def test_every_promise_has_a_broken_system() -> None:
    assert {broken.promise for broken in broken_systems.BROKEN.values()} == {
        *promises.PROMISES,
        *replica_promises.PROMISES,
    }


@pytest.mark.parametrize(("cut_at", "broken"), [(209.0, {"pinned"}), (210.0, set())])
def test_a_gateway_drains_for_its_time(cut_at: float, broken: set[str]) -> None:
    story = Story(1)
    story.publish(200, 2)
    story.answer(150, 1, via="gateway", finished=False, at=cut_at)
    story.answer(211, 2, via="gateway")
    assert story.broken() == broken


@pytest.mark.parametrize(("end", "broken"), [(202.0, set()), (204.0, {"pinned"})])
def test_an_engine_serves_one_version_at_a_time(end: float, broken: set[str]) -> None:
    story = Story(2)
    story.answer(150, 1, via="gateway", at=end)
    assert story.broken() == broken


@pytest.mark.parametrize(("min_version", "broken"), [(1, set()), (2, {"tagged"})])
def test_a_minimum_version_is_kept(min_version: int, broken: set[str]) -> None:
    story = Story(2)
    story.answer(150, 1, via="gateway", min_version=min_version)
    assert story.broken() == broken


@pytest.mark.parametrize(("healed", "broken"), [(199.8, set()), (200.2, {"safe"})])
def test_no_publish_returns_while_it_cannot_be_safe(healed: float, broken: set[str]) -> None:
    story = Story(2)
    story.fault(150, healed, publishing_must_fail=True)
    assert story.broken() == broken


def stopping(exit_status: int = 0, ended_at: float = 160.0) -> Story:
    """The worker is sent SIGTERM at 150."""
    story = Story(1)
    story.fault(150, 190, restarted=["w"])
    story.add(Stopped(150, "w", exit_status, at=ended_at))
    story.answer(200, 1)
    return story


@pytest.mark.parametrize(
    ("status", "at", "holds"), [(0, 182, True), (0, 183, False), (1, 151, False)]
)
def test_a_node_stops_cleanly_and_in_time(status: int, at: float, holds: bool) -> None:
    assert stopping(status, at).broken() == (set() if holds else {"graceful"})


@pytest.mark.parametrize(("start", "broken"), [(150.5, set()), (151.5, {"graceful"})])
def test_a_draining_worker_admits_nothing(start: float, broken: set[str]) -> None:
    story = stopping()
    story.answer(start, 1)
    assert story.broken() == broken


@pytest.mark.parametrize(("cut_at", "broken"), [(155.0, {"graceful"}), (180.0, set())])
def test_a_draining_worker_lets_rollouts_finish(cut_at: float, broken: set[str]) -> None:
    story = stopping(ended_at=181)
    story.answer(145, 1, finished=False, at=cut_at)
    assert story.broken() == broken


@pytest.mark.parametrize(("start", "broken"), [(148.5, {"graceful"}), (149.5, set())])
def test_a_draining_worker_does_not_hang_up(start: float, broken: set[str]) -> None:
    story = stopping()
    story.add(Rollout(start, "w", "http", "silent", at=151))
    assert story.broken() == broken


@pytest.mark.parametrize(
    ("start", "outcome", "broken"),
    [
        (119.5, "refused", {"available"}),
        (123.9, "refused", set()),
        (124.1, "refused", {"available"}),
        (122.0, "silent", {"available"}),
    ],
)
def test_a_split_vote_excuses_only_refusals_for_one_lease(
    start: float, outcome: Any, broken: set[str]
) -> None:
    story = Story(cutoff_s=4.0)
    story.add(SplitVote(at=120), Rollout(start, "w", "http", outcome, at=start + 0.1))
    assert story.broken() == broken


@pytest.mark.parametrize(("by", "broken"), [("p", {"safe"}), ("restore", set())])
def test_a_version_in_doubt_is_kept_if_the_trainer_built_on_it(by: str, broken: set[str]) -> None:
    story = Story()
    story.begin(150, "2")
    story.publish(200, 3, by=by)
    story.add(Audit(210, 2, error="gone", at=211))
    assert story.broken() == broken


def test_every_broken_system_can_still_be_made(tmp_path: Path) -> None:
    """`make test-checker` is seldom run, and its patches go stale as the code moves on."""
    for number, broken in enumerate(broken_systems.BROKEN.values()):
        broken_systems.patched_copy(tmp_path / str(number), broken.patches)
