import itertools

import pytest

from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.config import Settings
from weightrelay.protocol.fanout import RELAY_COPIES, STRIPES, TOP_ROWS
from weightrelay.protocol.heads import NONCE_BYTES, HeadQuery
from weightrelay.protocol.log import Keyframe, LogState
from weightrelay.protocol.manifest import Entry
from weightrelay.protocol.reports import Condition, Report
from weightrelay.relay.usher import Usher


def test_a_relay_lends_no_more_than_its_ration_however_long_it_has_been_idle(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    head, usher = Entry(Attempt(9, 1, 1), "", b"", 0), Usher(Settings())
    state = LogState("test", head=head, keyframes=(Keyframe(head, 1, folded=True),))
    for number in range(40):
        usher.seat(HeadQuery(bytes(NONCE_BYTES), 9, False, f"w{number}:1", 9), 9)
    monkeypatch.setattr("weightrelay.relay.usher.now_s", itertools.count(1e9, 60).__next__)

    def loans(*versions: int) -> int:
        return sum(usher.lend(PieceName(Attempt(v, 1, 1), 0), state) for v in versions * 20)

    assert loans(7, 8, 9) == loans(10) == (RELAY_COPIES - TOP_ROWS) * STRIPES
    assert usher.lend(PieceName(head.attempt, 0, folded=True), state)


def test_a_worker_that_drains_is_named_as_nobody_s_feeder() -> None:
    usher = Usher(Settings())

    def feeders_of(number: int, state: str = "serving") -> set[str]:
        report = Report(Condition("name", 9, None, state, None, False, 0))
        query = HeadQuery(bytes(NONCE_BYTES), 9, False, f"w{number}:1", 9, report=report)
        return {feeder for stripe in usher.seat(query, 9).feeders for feeder in stripe}

    assert "w0:1" in set().union(*map(feeders_of, range(40)))
    feeders_of(0, "draining")
    assert "w0:1" not in set().union(*map(feeders_of, range(1, 40)))


def test_a_newcomer_keeps_its_seat_only_if_it_asks_again(monkeypatch: pytest.MonkeyPatch) -> None:
    usher, clock_s = Usher(Settings()), 0.0
    monkeypatch.setattr("weightrelay.relay.usher.now_s", lambda: clock_s)
    stays, strays, last = (HeadQuery(bytes(NONCE_BYTES), 9, False, f"w{n}:1", 9) for n in range(3))
    usher.seat(stays, 9)
    usher.seat(strays, 9)
    usher.note_question(stays)
    clock_s += 2
    assert {feeder for stripe in usher.seat(last, 9).feeders for feeder in stripe} == {"w0:1"}
