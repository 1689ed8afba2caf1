from contextlib import suppress

from prometheus_client import REGISTRY

import weightrelay
from tests.cluster.kit import Train, files_of, flip_byte, metric
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.config import Settings

WORKER = "us-worker-1"


def published(series: str, **labels: str) -> float:
    return REGISTRY.get_sample_value(f"weightrelay_{series}", labels) or 0


def test_each_role_counts_its_own_work_and_no_other(launch: Launch, train: Train) -> None:
    local = launch(settings=Settings(cutoff_s=3.0, scrub_pause_s=0.2, pin_limit_s=0.1))
    trainer = train(local, size_bytes=500_000)
    before_bytes = published("published_bytes_total", kind="delta")
    keyframe = trainer.publish()
    trainer.assert_served(1)
    with suppress(weightrelay.PinRevoked), weightrelay.attach(local.config_path, WORKER).pin():
        delta = trainer.publish()
        wait_until(lambda: metric(local, WORKER, "weightrelay_cut_rollouts_total") == 1)

    assert published("published_version") == 2
    assert published("published_bytes_total", kind="delta") == before_bytes + delta.size_bytes
    assert metric(local, WORKER, "weightrelay_active_version") == 2
    size_bytes = keyframe.size_bytes + delta.size_bytes
    wait_until(lambda: metric(local, "us-relay-1", "weightrelay_version_bytes_total") == size_bytes)
    wait_until(lambda: metric(local, "store-1", "weightrelay_whole_version") == 2)
    flip_byte(files_of(local, "store-1", 1, "p*")[0], 100)
    wait_until(lambda: metric(local, "store-1", "weightrelay_damaged_files_total"))

    owners = {"whole_version": "store-1", "link_bytes": "us-relay-1", "rollouts": WORKER}
    for name in owners.values():
        text = local.probe(name).ask("/metrics").decode()
        assert [owner for series, owner in owners.items() if f"_{series}" in text] == [name]
        assert "_created" not in text and "_engine_" not in text and "_fleet_" not in text
