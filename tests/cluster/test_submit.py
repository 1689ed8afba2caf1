"""The publish that doesn't block."""

import logging
import weakref
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import pytest
from msgspec.structs import replace

import weightrelay
from tests.cluster.kit import QUICK, Train, files_of, pieces_stuck, served_by
from tests.conftest import Launch
from tests.waiting import wait_until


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


def test_a_keyframe_waits_for_the_stores_rather_than_pile_up(launch: Launch) -> None:
    local = launch(settings=QUICK)
    noise = {"w": np.frombuffer(np.random.default_rng(0).bytes(100_000_000), np.uint8)}
    with weightrelay.Publisher(local.config_path) as publisher, ThreadPoolExecutor() as pool:
        publisher.publish({"w": np.zeros(1)})
        with pieces_stuck(local):
            submitting = pool.submit(publisher.submit, noise, new_layout=True)
            wait_until(lambda: files_of(local, "store-1", 2))
            assert not wait([submitting], timeout=2).done
        assert submitting.result().result().number == 2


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
