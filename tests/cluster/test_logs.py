import json
import logging
import re
import subprocess
import sys
from itertools import dropwhile

import pytest

from tests.cluster.kit import QUICK, Train
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.runtime.logging import LEVEL_VARIABLE, Damper

FIELD = re.compile(r'(\w+)=("(?:[^"\\]|\\.)*"|[^\s"=]+)(?: |\Z)')


@pytest.fixture(autouse=True)
def logs_tell_every_swap(monkeypatch: pytest.MonkeyPatch) -> None:
    """Not here."""
    monkeypatch.delenv(LEVEL_VARIABLE, raising=False)


def parse(line: str) -> dict[str, str]:
    assert not FIELD.sub("", line), f"this isn't logfmt: {line}"
    return {k: json.loads(v) if v[0] == '"' else v for k, v in FIELD.findall(line)}


def events(local: LocalCluster, name: str) -> list[dict[str, str]]:
    return [parse(line) for line in local.log_path(name).read_text().splitlines()]


def test_a_healthy_cluster_says_next_to_nothing(launch: Launch, train: Train) -> None:
    local = launch(workers=2, settings=Settings(cutoff_s=1.0, keyframe_every=4))
    names = [name for name in local.names if not name.startswith("etcd")]
    trainer = train(local, size_bytes=500_000)
    local.wait_for_version(trainer.publish().number)
    at_start = {name: len(events(local, name)) for name in names}
    for _ in range(7):
        local.wait_for_version(trainer.publish().number)
    wait_until(lambda: any("compacted" in local.log_path(name).read_text() for name in names))
    trainer.publisher.close()
    local.__exit__()

    for name in names:
        said = events(local, name)
        assert {event["node"] for event in said} == {name}
        assert {event["level"] for event in said[at_start[name] :]} <= {"info"}, said
        assert len(said[at_start[name] :]) <= 3, said
    [first] = [e for e in events(local, "us-worker-1") if e["msg"].startswith("serving")]
    assert first["version"] == "1"


def test_a_lasting_trouble_is_said_once_and_then_its_end(launch: Launch, train: Train) -> None:
    local = launch(settings=QUICK)
    local.wait_for_version(train(local, size_bytes=500_000).publish().number)
    at_start = len(events(local, "us-worker-1"))

    def said() -> list[dict[str, str]]:
        later = events(local, "us-worker-1")[at_start:]
        ours = (event for event in later if "read the head" in event["msg"])
        return list(dropwhile(lambda event: event["level"] == "info", ours))  # of a slow start

    for relay in local.cluster.relays:
        local.kill(relay.name)
    wait_until(said)
    for relay in local.cluster.relays:
        local.start(relay.name)
    wait_until(lambda: "again" in said()[-1]["msg"])
    assert [(e["level"], e["version"]) for e in said()] == [("warning", "1"), ("info", "1")]


def test_other_libraries_warnings_and_crashes_are_one_line_each() -> None:
    script = """
import logging, threading, warnings
from weightrelay.runtime.logging import start_logging
start_logging("eu-1")
logging.getLogger("other").error('two\\nlines level=info "', extra={"version": 7})
warnings.warn("soon")
thread = threading.Thread(target=lambda: [][0])
thread.start(), thread.join()
1 / 0
"""
    done = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    other, warning, thread, crash = map(parse, done.stderr.splitlines())
    assert other | {"time": ""} == {
        **{"time": "", "level": "error", "node": "eu-1", "version": "7", "logger": "other"},
        "msg": 'two\nlines level=info "',
    }
    assert "soon" in warning["msg"]
    assert "IndexError" in thread["traceback"]
    assert crash["traceback"].startswith("Traceback") and "ZeroDivisionError" in crash["msg"]


def test_a_flood_is_cut_short_and_hides_nothing_else() -> None:
    def record(message: str) -> logging.LogRecord:
        return logging.makeLogRecord({"name": "weightrelay", "msg": message})

    damper = Damper()
    passed = list(filter(damper.filter, [record("dropping %s") for _ in range(1000)]))
    assert [hasattr(each, "muted_for_s") for each in passed] == [False] * 9 + [True]
    assert damper.filter(record("something else"))
