"""Signals, and trainers and readers that misbehave."""

import os
import signal
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import pairwise
from pathlib import Path

from tests.faults.history import Publishing, now
from tests.faults.rig import FLEET, SETTINGS, TRAINER_PAUSE_S, Rig, confirm, within

PAUSED_VERSIONS = 15


@contextmanager
def killed(rig: Rig, names: Sequence[str]) -> Iterator[None]:
    rig.kill(names)
    try:
        yield
    finally:
        rig.start(names)


@contextmanager
def frozen(rig: Rig, names: Sequence[str]) -> Iterator[None]:
    with stopped([rig.pid(name) for name in names]):
        yield


@contextmanager
def stopped(pids: Sequence[int]) -> Iterator[None]:
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        confirm(within(5, lambda: all(map(_is_stopped, pids)), 0.002), "SIGSTOP did not stop it")
        yield
    finally:
        for pid in pids:
            with suppress(ProcessLookupError):  # It has been killed meanwhile.
                os.kill(pid, signal.SIGCONT)


def _is_stopped(pid: int) -> bool:
    threads = Path(f"/proc/{pid}/task").glob("*/stat")
    try:
        return all(stat.read_text().rpartition(")")[2].split()[0] in "TZ" for stat in threads)
    except OSError:  # A thread has just ended.
        return False


@contextmanager
def killed_in_mid_publish(rig: Rig) -> Iterator[None]:
    with killed(rig, ["trainer"]):
        confirm(rig.publishes.under_way(), "the publish had returned")
        yield


@contextmanager
def frozen_in_mid_publish(rig: Rig) -> Iterator[None]:
    with frozen(rig, ["trainer"]):
        confirm(rig.publishes.under_way(), "the publish had returned")
        yield


@contextmanager
def paused_past_retention(rig: Rig, worker: str) -> Iterator[None]:
    def oldest_kept() -> int:
        folders = [rig.local.data_dir(name) / "attempts" for name in FLEET.having("store", "relay")]
        return min(int(path.name.split("-")[0]) for folder in folders for path in folder.iterdir())

    with frozen(rig, [worker]):
        newest_held = rig.publishes.head + 1
        yield
        rig.wait_for_versions(newest_held + PAUSED_VERSIONS - rig.publishes.head)
        rig.wait_for("old versions to be deleted", lambda: oldest_kept() > newest_held + 1)


@contextmanager
def second_trainer(rig: Rig, first_is_frozen: bool) -> Iterator[None]:
    """A frozen one wakes in mid-publish, to find that the other has moved the head."""
    first, began_s = rig.trainer, now()
    with frozen(rig, ["trainer"] if first_is_frozen else []):
        rig.must_live.discard(first)
        rig.start_trainer()
        rig.wait_for("the second trainer to open", lambda: rig.publishes.has_opened(began_s))
        if first_is_frozen:
            rig.wait_for_versions(1)
        yield
    rig.wait_for("the first trainer to be fenced off", lambda: not rig.is_running(first))


@contextmanager
def rolled_back(rig: Rig) -> Iterator[None]:
    rig.wait_for_versions(2)  # so that there is something to go back to
    began_s, earlier = now(), {record.hash for record in rig.publishes.of(Publishing)}
    rig.clients.signal(rig.trainer, signal.SIGUSR1)
    yield

    def repeats() -> bool:
        return any(record.hash in earlier for record in rig.publishes.returned(began_s))

    confirm(within(20, repeats), "no old bits were published again")


@contextmanager
def burst(rig: Rig) -> Iterator[None]:
    began_s = now()
    rig.clients.signal(rig.trainer, signal.SIGUSR2)
    yield
    rig.wait_for_versions(3)
    starts_s = {record.attempt: record.at for record in rig.publishes.of(Publishing)}
    done = rig.publishes.returned(began_s)
    gaps_s = [starts_s[b.attempt] - a.at for a, b in pairwise(done)]
    confirm(
        min(gaps_s) < min(TRAINER_PAUSE_S, SETTINGS.min_publish_interval_s),
        "the trainer kept its pace",
    )


@contextmanager
def reader_killed(rig: Rig, worker: str) -> Iterator[None]:
    reader = rig.start_client("reader", "--worker", worker, "--hold")
    pinned = within(20, lambda: "pinned" in rig.clients.log_path(reader).read_text(), 0.005)
    confirm(rig.is_running(reader), "the reader ended by itself")
    rig.kill([reader])
    confirm(pinned, "the reader got no pin")
    yield
