"""The heartbeat of vLLM's ranks, which needs no vLLM."""

import os
import signal
import subprocess
import sys
from pathlib import Path
from unittest.mock import patch

from tests.waiting import wait_until
from weightrelay.integrations.vllm import heartbeat

RANK = f"import sys, {heartbeat.__name__} as it; it.start(); sys.stdin.read()"


def test_a_frozen_rank_is_told_from_a_dead_one_and_a_live_one(tmp_path: Path) -> None:
    environment = os.environ | {heartbeat.FOLDER: str(tmp_path)}
    command = [sys.executable, "-c", RANK]
    with subprocess.Popen(command, stdin=subprocess.PIPE, env=environment) as rank:
        try:
            wait_until(lambda: list(tmp_path.glob("*.rank")), "it to start")
            assert heartbeat.fault(tmp_path, 600, {}) is None
            rank.send_signal(signal.SIGSTOP)
            wait_until(lambda: "silent" in str(heartbeat.fault(tmp_path, 1.5, {})), "its silence")
            rank.send_signal(signal.SIGCONT)
            wait_until(lambda: heartbeat.fault(tmp_path, 1.5, {}) is None, "it to be heard again")
        finally:
            rank.kill()
    assert "died" in str(heartbeat.fault(tmp_path, 600, {}))


def test_a_rank_that_freezes_before_its_first_beat_falls_silent_too(tmp_path: Path) -> None:
    never_beats = f"import threading; threading.Thread.start = lambda _: None; {RANK}"
    environment = os.environ | {heartbeat.FOLDER: str(tmp_path)}
    command = [sys.executable, "-c", never_beats]
    with subprocess.Popen(command, stdin=subprocess.PIPE, env=environment):
        wait_until(lambda: list(tmp_path.glob("*.rank")), "it to start")
        assert "silent" in str(heartbeat.fault(tmp_path, 0, {}))


def test_a_frozen_rank_is_found_long_before_one_that_is_only_too_busy_to_beat(
    tmp_path: Path,
) -> None:
    busy = RANK.replace("sys.stdin.read()", "sum(range(1 << 60))")  # It holds Python's lock.
    environment, ticks = (
        os.environ | {heartbeat.FOLDER: str(tmp_path)},
        dict[str, tuple[int, float]](),
    )

    def is_silent_and_no_fault() -> bool:
        assert heartbeat.fault(tmp_path, 600, ticks) is None
        return "silent" in str(heartbeat.fault(tmp_path, 3, {}))

    with (
        subprocess.Popen([sys.executable, "-c", busy], env=environment) as rank,
        patch.object(heartbeat, "stall_s", lambda _: 2),
    ):
        try:
            wait_until(is_silent_and_no_fault, "its silence")
            rank.send_signal(signal.SIGSTOP)
            wait_until(lambda: "frozen" in str(heartbeat.fault(tmp_path, 600, ticks)), "a fault")
        finally:
            rank.kill()
