"""The 30 s, and once over the link, on real processes behind a link that the kernel shapes."""

import time

import numpy as np
import pytest

import weightrelay
from tests.conftest import Launch
from weightrelay.config import Settings
from weightrelay.local.namespaces import Namespaces, can_make_namespaces

pytestmark = pytest.mark.skipif(not can_make_namespaces(), reason="needs root and iproute2")

MIB, SIZE_MIB, ROUND_TRIP_S = 1 << 20, 8, 0.09
# As in the brief: the link needs 112 s for the weights, and a NIC is 2.5 times as fast.
LINK_BITS_PER_S = SIZE_MIB * MIB * 8 / 112
NIC_BITS_PER_S = 2.5 * LINK_BITS_PER_S
CONTROL_BYTES_PER_S = 2 * 5000  # for two relays


def test_a_dense_delta_crosses_once_and_is_served_within_30_s(launch: Launch) -> None:
    draws = np.random.default_rng(1)
    weights = draws.integers(0, 256, (SIZE_MIB, MIB), np.uint8)
    network = Namespaces(20 * LINK_BITS_PER_S, [ROUND_TRIP_S])  # until the first version is there
    local = launch(workers=2, settings=Settings(), network=network)
    with weightrelay.Publisher(local.config_path) as publisher:

        def serve(share: float, limit_s: float) -> int:
            """Returns the version's size."""
            count = int(share * MIB)
            weights[:, :count] = draws.integers(0, 256, (SIZE_MIB, count), np.uint8)
            version = publisher.publish({"weights": weights.reshape(-1)})
            local.wait_for_version(version.number, timeout_s=limit_s)
            return version.size_bytes

        serve(0, limit_s=90)
        [region] = local.regions
        network.shape_link(region, LINK_BITS_PER_S, ROUND_TRIP_S)
        for name in (name for name, host in local.hosts.items() if host.region):
            network.shape_nic(name, NIC_BITS_PER_S)
        serve(0.011, limit_s=30)  # The drop in the rate is a fault, so its bytes aren't counted.

        before_bytes, began_s = network.link_bytes(region).down, time.monotonic()
        size_bytes = serve(0.1, limit_s=30)
        link_bytes = network.link_bytes(region).down - before_bytes
        control_bytes = CONTROL_BYTES_PER_S * (time.monotonic() - began_s)
        assert size_bytes < link_bytes < 1.1 * size_bytes + control_bytes
