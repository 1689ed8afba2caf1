"""A program that loads each version into an engine of its own, and says what it serves."""

import mmap
from typing import Any

import pytest

import weightrelay
from tests.cluster.kit import Trainer, flatten, newest_buffer
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay import Stale
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.protocol.freshness import MAX_BEHIND

WORKER = "us-worker-1"


def test_status_shows_what_a_program_serves_and_it_refuses_when_stale(launch: Launch) -> None:
    local = launch(settings=Settings(cutoff_s=3.0))
    trainer, worker = Trainer(local, 100_000), weightrelay.attach(local.config_path, WORKER)

    def shows(**wanted: Any) -> None:
        wait_until(lambda: wanted.items() <= local.status(WORKER).items(), f"{wanted} in status")

    def answer(reason: str = "") -> object:
        """A busy machine may cut the worker off for a moment, which is another refusal."""
        try:
            return loader.check()
        except Stale as refusal:
            return bool(reason) and reason in str(refusal)

    def load() -> int:
        with loader.next(timeout_s=60) as weights:
            assert flatten(weights.tensors) == trainer.history[weights.version].tobytes()
            assert answer("is loading") is True
        return weights.version

    with trainer.publisher, worker.loader() as loader:
        with pytest.raises(Stale, match="has not come"), loader.next(timeout_s=0):
            pass
        first = trainer.publish()
        shows(version=0, buffer_version=first.number, state="stale")
        assert load() == first.number
        wait_until(lambda: answer() == (first.number, first.hash), "a rollout to be admitted")
        shows(version=first.number, hash=first.hash, state="serving")

        last = trainer.publish(MAX_BEHIND + 1)
        shows(version=first.number, buffer_version=last.number, state="stale")
        wait_until(lambda: answer("4 versions behind") is True, "a refusal")
        with pytest.raises(Stale), loader.next(version=first.number + 1):
            pass
        with pytest.raises(MemoryError), loader.next(version=last.number):
            raise MemoryError
        shows(version=0, state="stale")
        assert answer("is loading") is True
        assert load() == last.number

        local.kill(WORKER)
        assert answer("not answering") is True
        local.start(WORKER)
        wait_until(lambda: answer("load it again") is True, "a refusal of the earlier copy")
        assert load() == last.number
        wait_until(lambda: answer() == (last.number, last.hash), "the restarted worker")
        shows(version=last.number, buffer_version=last.number, state="serving")
    wait_until(lambda: "buffer_version" not in local.status(WORKER), "the program to have left")

    with pytest.raises(MemoryError), worker.loader() as loader:
        load()
        raise MemoryError
    shows(version=0, state="stale")
    wait_until(lambda: "has died" in local.status(WORKER)["reason"], "the reason")


@pytest.mark.parametrize("is_replaced", [False, True], ids=["scrubbed", "replaced"])
def test_a_program_loads_again_once_its_buffer_is_found_rotten(
    launch: Launch, is_replaced: bool
) -> None:
    """A buffer that is replaced before any scrub must be checked before it is overwritten."""
    local = launch(settings=Settings(cutoff_s=3.0, scrub_pause_s=3600 if is_replaced else 0.2))
    trainer, worker = Trainer(local, 100_000), weightrelay.attach(local.config_path, WORKER)

    def answer() -> str:
        try:
            return loader.check()[1]
        except Stale as refusal:
            return str(refusal)

    with trainer.publisher, worker.loader() as loader:
        last = trainer.publish()
        with loader.next(timeout_s=60):
            pass
        # A write through a mapping looks like rot, and not like an edit of the file.
        with newest_buffer(local, WORKER).open("r+b") as file, mmap.mmap(file.fileno(), 0) as data:
            data[-9] ^= 0x10
        if is_replaced:
            trainer.publish()
            wait_until(lambda: local.status(WORKER).get("buffer_version") == 2, "the swap")
            last = trainer.publish()
            wait_until(lambda: local.status(WORKER).get("buffer_version") == 3, "the overwrite")
        wait_until(lambda: "load it again" in answer(), "a refusal")
        loader.close()  # The next call connects again.
        wait_until(lambda: "load it again" in answer(), "a refusal on a new connection")
        assert not local.probe(WORKER).answers("/readyz")

        with loader.next(timeout_s=60) as weights:
            assert flatten(weights.tensors) == trainer.history[last.number].tobytes()
        wait_until(lambda: answer() == last.hash, "a rollout to be admitted")
        with pytest.raises(Stale, match="has not come"), loader.next(timeout_s=0):
            pass


def _shows(local: LocalCluster, host: str, state: str, reason: str = "") -> bool:
    said, is_ready = local.status(host), local.probe(host).answers("/readyz")
    is_as_asked = said["state"] == state and reason in (said.get("reason") or "")
    return is_as_asked and is_ready == (state == "serving")


def _load(loader: Any) -> None:
    with loader.next(timeout_s=60):
        pass


def test_no_host_of_a_replica_is_ready_while_one_has_lost_its_loader(launch: Launch) -> None:
    local = launch(settings=Settings(), hosts_per_replica=3)
    hosts = [node.name for node in local.cluster.workers]

    def all_show(state: str, reason: str = "") -> None:
        wait_until(lambda: all(_shows(local, it, state, reason) for it in hosts), state)

    with (trainer := Trainer(local, 100_000)).publisher:
        trainer.publish()
    for host in hosts[:2]:  # One is the first host, and one is not.
        worker = weightrelay.attach(local.config_path, host)
        with pytest.raises(MemoryError), worker.loader() as loader:
            _load(loader)
            raise MemoryError
        all_show("stale", "has died")
        with worker.loader() as loader:
            _load(loader)  # The replica still grants pins, or no loader could recover.
            all_show("serving")


@pytest.mark.xfail(strict=True, raises=Stale, reason="only the worker's memory has that death")
def test_a_restarted_worker_remembers_that_its_loader_has_died(launch: Launch) -> None:
    local = launch()
    with (trainer := Trainer(local, 100_000)).publisher:
        trainer.publish()
    worker = weightrelay.attach(local.config_path, WORKER)
    with pytest.raises(MemoryError), worker.loader() as loader:
        _load(loader)
        raise MemoryError
    wait_until(lambda: _shows(local, WORKER, "stale", "has died"), "the death")
    local.kill(WORKER)
    local.start(WORKER)

    def has_settled() -> bool:
        return _shows(local, WORKER, "serving") or _shows(local, WORKER, "stale", "has died")

    wait_until(has_settled, "the restarted worker")
    if local.status(WORKER)["version"]:
        raise Stale("it is ready, though nothing has loaded its weights")
