"""Two keyframes in a row, on real processes behind a link that the kernel shapes."""

import time

import numpy as np
import pytest

import weightrelay
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.config import Settings
from weightrelay.local.namespaces import Namespaces, can_make_namespaces

SIZE_BYTES, CROSSING_S, ROUND_TRIP_S = 16 << 20, 65, 0.07


@pytest.mark.skipif(not can_make_namespaces(), reason="needs root and iproute2")
def test_a_keyframe_that_has_nearly_crossed_is_not_given_up_for_the_next(launch: Launch) -> None:
    draws, network = np.random.default_rng(1), Namespaces(100e6, [ROUND_TRIP_S])
    local = launch(settings=Settings(), network=network)
    with weightrelay.Publisher(local.config_path) as publisher:

        def publish() -> int:
            weights = {"w": draws.integers(0, 256, SIZE_BYTES, np.uint8)}
            return publisher.publish(weights, keyframe=True).number

        local.wait_for_version(publish())
        network.shape_link("us", SIZE_BYTES * 8 / CROSSING_S, ROUND_TRIP_S)
        most_of_it = network.link_bytes("us")[0] + 0.8 * SIZE_BYTES
        version, due_s = publish(), time.monotonic() + 1.1 * CROSSING_S + 30
        wait_until(lambda: network.link_bytes("us")[0] > most_of_it, timeout_s=2 * CROSSING_S)
        publish()

        def is_served() -> bool:
            return bool(local.status("us-worker-1")["version"] >= version)

        wait_until(lambda: is_served() or time.monotonic() > due_s, timeout_s=2 * CROSSING_S)
        assert is_served(), f"version {version} is late"
