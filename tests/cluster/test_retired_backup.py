"""`restore` from disks whose versions a retired key signed."""

import asyncio

import pytest

from tests.cluster.kit import QUICK, Train
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.errors import Corrupt
from weightrelay.net.authority import Authority
from weightrelay.net.keyring import RETIRED_TRAINER_KEYS
from weightrelay.operations.restore import restore


def test_it_names_the_key_and_gives_up_nothing(launch: Launch, train: Train) -> None:
    local = launch(regions=0, settings=QUICK)
    trainer = train(local, size_bytes=1_000_000)
    head = trainer.publish(2)
    trainer.publisher.close()
    servers = [f"{kind}-{number}" for kind in ("etcd", "store") for number in (1, 2, 3)]
    for name in servers:
        local.kill(name)
    authority = Authority(local.cluster)
    for stage in authority.add_generation, authority.issue, authority.retire:
        stage()

    def restart_the_stores() -> None:
        for name in servers[3:]:
            if local.running(name):
                local.kill(name)
            local.start(name, wait=False)
        wait_until(lambda: all(local.probe(name).listens() for name in servers[3:]))

    for name in servers[:3]:
        local.start(name, wait=False)
    restart_the_stores()
    for accept_loss in False, True:
        with pytest.raises(Corrupt, match=RETIRED_TRAINER_KEYS):
            asyncio.run(restore(local.cluster, accept_loss=accept_loss))
    keys = local.cluster.keys_dir
    assert keys
    trusted, retired = keys / "trust/trainer.pub", keys / "authority" / RETIRED_TRAINER_KEYS
    trusted.write_text(retired.read_text() + trusted.read_text())
    restart_the_stores()
    assert asyncio.run(restore(local.cluster)).hash == head.hash
