"""The publish that doesn't block."""

import asyncio
import logging
import subprocess
import sys
import threading
import weakref
from concurrent.futures import ThreadPoolExecutor, wait
from threading import Barrier

import numpy as np
import pytest
from msgspec.structs import replace

import weightrelay
from tests.cluster.kit import QUICK, Train, files_of, pieces_stuck, served_by
from tests.cluster.test_trainers import on_two_ranks
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.config import Settings
from weightrelay.errors import BadConfig


def test_a_delta_gives_the_tensors_back_before_any_piece_is_stored(
    launch: Launch, train: Train
) -> None:
    local = launch(settings=QUICK)
    trainer = train(local, size_bytes=40_000_000)
    trainer.publish()
    trainer.synth.step()
    copies = {name: tensor.copy() for name, tensor in trainer.synth.tensors.items()}
    with pieces_stuck(local):
        future = trainer.publisher.submit(copies)
        watched = [weakref.ref(copy) for copy in copies.values()]
        while copies:
            copies.popitem()[1].fill(0)
        wait_until(lambda: not any(ref() is not None for ref in watched))
        assert not future.done()
    assert served_by(local, "us-worker-1", future.result().number) == (
        2,
        trainer.synth.data.tobytes(),
    )


def test_a_version_that_is_on_its_way_is_never_said_to_be_cancelled(
    launch: Launch, train: Train
) -> None:
    local = launch(settings=QUICK)
    trainer = train(local)
    trainer.publish()
    trainer.synth.step()
    with pieces_stuck(local):
        future = trainer.publisher.submit(trainer.synth.tensors)
        assert not future.cancel()
    assert future.result().number == 2


def test_a_keyframe_waits_for_the_stores_rather_than_pile_up(launch: Launch) -> None:
    local = launch(settings=QUICK)
    noise = {"w": np.frombuffer(np.random.default_rng(0).bytes(100_000_000), np.uint8)}
    publisher = weightrelay.Publisher(local.config_path, snapshot=False)
    with publisher, ThreadPoolExecutor() as pool:
        publisher.publish({"w": np.zeros(1)})
        with pieces_stuck(local):
            submitting = pool.submit(publisher.submit, noise, new_layout=True)
            wait_until(lambda: files_of(local, "store-1", 2))
            assert not wait([submitting], timeout=2).done
        assert submitting.result().result().number == 2


def test_with_a_snapshot_the_trainer_waits_for_no_store(launch: Launch) -> None:
    local, weights = launch(settings=QUICK), np.arange(1000)
    with weightrelay.Publisher(local.config_path, snapshot=True) as publisher:
        publisher.publish({"w": weights})
        with pieces_stuck(local):
            noise = np.random.default_rng(0).bytes(60_000_000)  # more than may wait for the stores
            lent = np.frombuffer(bytearray(noise), np.uint8)
            future = publisher.submit({"w": lent}, new_layout=True)
            lent[:] = 0
            assert not future.done()
        assert served_by(local, "us-worker-1", future.result().number) == (2, noise)


def test_versions_are_published_in_order_and_close_waits_for_the_last(launch: Launch) -> None:
    local, weights = launch(settings=QUICK), np.zeros(1000, np.int32)
    with weightrelay.Publisher(local.config_path) as publisher:
        futures = []
        for _ in range(4):
            futures.append(publisher.submit({"w": weights}))
            weights += 1
    assert [future.result(timeout=0).number for future in futures] == [1, 2, 3, 4]
    assert served_by(local, "us-worker-1", 4) == (4, (weights - 1).tobytes())


def test_a_late_failure_is_in_the_future_and_the_log_and_the_next_is_a_delta(
    launch: Launch, train: Train, caplog: pytest.LogCaptureFixture
) -> None:
    local = launch(settings=replace(QUICK, publish_timeout_s=4.0))
    trainer = train(local)
    trainer.publish()
    trainer.synth.step()
    with pieces_stuck(local), caplog.at_level(logging.ERROR):
        future = trainer.publisher.submit(trainer.synth.tensors)
        assert isinstance(future.exception(), weightrelay.Unavailable)
        wait_until(lambda: "too few stores" in caplog.text)
    version = trainer.publish()
    assert version.number == 2 and version.size_bytes < version.raw_bytes / 10
    trainer.assert_served(2)


def test_a_call_that_begins_during_close_is_refused(launch: Launch) -> None:
    publisher = weightrelay.Publisher(launch(regions=0, settings=QUICK).config_path)
    is_closing, may_close = threading.Event(), threading.Event()

    async def close_when_told() -> None:
        is_closing.set()
        await asyncio.to_thread(may_close.wait)

    refusals: list[BadConfig] = []

    def publish() -> None:
        try:
            publisher.publish({"w": np.ones(9)})
        except BadConfig as error:
            refusals.append(error)

    publisher._resources.push_async_callback(close_when_told)
    threading.Thread(target=publisher.close, daemon=True).start()
    is_closing.wait()
    (caller := threading.Thread(target=publish, daemon=True)).start()
    caller.join(0.5)  # It can't end yet, and either order after this must do.
    may_close.set()
    wait_until(lambda: refusals, "the refusal")


@pytest.mark.parametrize("last_words", ["", "atexit.register(publisher.close)"])
def test_the_end_of_the_process_waits_for_the_last_version(launch: Launch, last_words: str) -> None:
    trainer = f"""
import atexit, sys, numpy, weightrelay
publisher = weightrelay.Publisher(sys.argv[1])
{last_words}
for seed in range(2):  # The second has to wait for its turn to commit.
    future = publisher.submit({{"w": numpy.random.default_rng(seed).random(3_000_000)}})
future.add_done_callback(lambda it: print(it.exception() or it.result().number))
"""
    command = [sys.executable, "-c", trainer, str(launch(regions=0).config_path)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120, check=True)
    assert done.stdout == "2\n" and "Traceback" not in done.stderr, done.stderr


def test_if_changed_heeds_new_files_and_needs_no_store_for_the_same_weights(launch: Launch) -> None:
    local, both = (
        launch(regions=0, settings=Settings(cutoff_s=1.0, publish_timeout_s=8)),
        Barrier(2),
    )

    def train(publisher: weightrelay.Publisher, rank: int) -> list[object]:
        def submit(step: int, value: int, file: bytes) -> object:
            weights, files = {f"w{rank}": np.full(4, value)}, {"a": file}
            outcome = publisher.submit(weights, step=step, files=files, if_changed=True)
            return type(error) if (error := outcome.exception()) else outcome.result().number

        outcomes = [submit(1, 0, b"a"), submit(2, 0, b"a"), submit(3, 0, b"b")]
        both.wait(60)
        local.kill(f"store-{rank + 1}")
        both.wait(60)
        return [*outcomes, submit(4, 0, b"b"), submit(5, rank, b"b")]

    assert on_two_ranks(local, train) == [[1, 1, 2, 2, weightrelay.Unavailable]] * 2


def test_if_changed_does_not_hide_a_takeover(launch: Launch) -> None:
    config, weights = (
        launch(regions=0, settings=Settings(cutoff_s=1.0)).config_path,
        {"w": np.ones(4)},
    )
    with weightrelay.Publisher(config) as publisher:
        publisher.publish(weights)
        weightrelay.Publisher(config).close()
        with pytest.raises(weightrelay.Fenced):
            publisher.submit(weights, if_changed=True).result()
