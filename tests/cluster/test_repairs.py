"""A worker whose memory has rotted takes the chunk from a peer."""

import weightrelay
from tests.cluster.kit import Trainer, files_of, flip_byte
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.config import Settings

WORKER, RELAYS = "us-worker-1", ("us-relay-1", "us-relay-2")


def test_rot_in_one_worker_draws_nothing_old_over_the_link(launch: Launch) -> None:
    local = launch(workers=2, settings=Settings(cutoff_s=3.0, scrub_pause_s=0.2))
    trainer = Trainer(local)
    with trainer.publisher:
        local.wait_for_version(trainer.publish(2).number)
    with weightrelay.attach(local.config_path, WORKER).pin() as weights:
        path = weights._path
    for act in (local.wipe, local.start):
        for relay in RELAYS:
            act(relay)
    wait_until(lambda: all(local.probe(relay).answers("/readyz") for relay in RELAYS))
    assert not any(files_of(local, relay, 1, "p*") for relay in RELAYS)
    flip_byte(path, path.stat().st_size // 2)
    wait_until(lambda: "has rotted" in local.log_path(WORKER).read_text())
    wait_until(lambda: local.status(WORKER)["state"] == "serving")
    assert not any(files_of(local, relay, 1, "p*") for relay in RELAYS)
    trainer.assert_served(2)
