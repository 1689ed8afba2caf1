"""A listed replica has keys of its own, which the other workers lack."""

import asyncio
from pathlib import Path

import pytest

from tests.cluster.kit import Trainer, cli
from tests.conftest import Launch
from weightrelay.config import Settings, load_cluster
from weightrelay.errors import BadConfig, Unavailable, WeightRelayError
from weightrelay.machine.folders import write_folders
from weightrelay.net.authority import Authority
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol import messages
from weightrelay.protocol.election import Candidacy, Roster
from weightrelay.protocol.replica import Host
from weightrelay.protocol.reports import Condition
from weightrelay.protocol.signed_head import HeadQuery


def test_another_worker_cannot_pose_as_a_replica_s_host(launch: Launch) -> None:
    local = launch(workers=2, hosts_per_replica=2)
    with (trainer := Trainer(local)).publisher:
        local.wait_for_version(trainer.publish().number)
    (first, second, other, _), relay = local.cluster.workers, local.cluster.relays[0]
    posed = Host(second.name, second.address, "2/2")
    calls = [
        (relay.address, "/replica", Candidacy(str(first.replica), posed, claims=True)),
        (first.address, "/replica/idle", posed),
        (second.address, "/replica/read", posed),
    ]

    async def pose(replica: str | None) -> None:
        async with Client(local.cluster, Keyring(local.cluster, Role.WORKER, replica)) as client:
            with pytest.raises(WeightRelayError, match="only its own hosts"):
                async with client.connect(first.address, "/replica/follow", 60):
                    pass
            for address, path, asked in calls:
                with pytest.raises(WeightRelayError, match="only its own hosts"):
                    await client.ask(address, "POST", path, messages.encode(asked), timeout_s=60)

    async def be_misled() -> None:
        keys = Keyring(local.cluster, Role.WORKER, first.replica)
        async with Client(local.cluster, keys) as client:
            await client.request(other.address, "GET", "/healthz", timeout_s=60)
            with pytest.raises(Unavailable, match="certificate"):
                await client.request(
                    other.address, "GET", "/healthz", timeout_s=60, in_replica=True
                )

    for attempt in (pose(None), pose(other.replica), be_misled()):
        asyncio.run(attempt)


def test_a_goodbye_that_names_no_replica_does_not_end_its_first_host_s_lease(
    launch: Launch,
) -> None:
    local = launch(hosts_per_replica=2, settings=Settings(cutoff_s=600))
    first, relay = local.cluster.workers[0], local.cluster.relays[0]
    for worker in local.cluster.workers:  # Or it would put things right.
        local.kill(worker.name)
    host = Host(first.name, first.address, "1/2")
    goodbye = Condition(first.name, 0, None, "stopped", None, False, 0)

    async def post(replica: str | None, path: str, message: object) -> bytearray:
        async with Client(local.cluster, Keyring(local.cluster, Role.WORKER, replica)) as client:
            return await client.ask(
                relay.address, "POST", path, messages.encode(message), timeout_s=60
            )

    async def claimants_after_goodbye(keys_of: str | None) -> list[Host]:
        await post(None, "/head", HeadQuery(bytes(32), 0, urgent=True))  # for the lease
        await post(first.replica, "/replica", Candidacy(str(first.replica), host, claims=True))
        await post(keys_of, "/goodbye", goodbye)
        spare = Candidacy(str(first.replica), Host("spare", "spare:1", "1/2"), claims=False)
        return messages.decode(await post(first.replica, "/replica", spare), Roster).claimants

    with Trainer(local).publisher:
        assert asyncio.run(claimants_after_goodbye(None)) == [host]
        assert asyncio.run(claimants_after_goodbye(first.replica)) == []


def test_only_its_own_folder_has_a_replica_s_keys_and_they_are_rotated(tmp_path: Path) -> None:
    servers = "--etcd=a,b,c", "--store=a,b,c", "--relay=eu=d,e", "--worker=eu=f"
    assert cli("init", f"--dir={tmp_path}", "--name=lab", "--trial", *servers).returncode == 0
    config, named = tmp_path / "cluster.toml", 'name = "eu-worker-1"'
    config.write_text(config.read_text().replace(named, f'{named}, replica = "big", part = "1/2"'))
    assert "the hosts of big:" in cli("init", f"--dir={tmp_path}", "--update").stdout

    own, shared = (tmp_path / "machines" / name for name in ("big.eu", "eu-workers"))
    assert list(tmp_path.glob("machines/*/keys/replica-*")) == [own / "keys/replica-big"]
    with pytest.raises(BadConfig, match="replica-big"):
        Keyring(load_cluster(shared / config.name), Role.WORKER, "big")

    keys = Keyring(load_cluster(own / config.name), Role.WORKER, "big")
    old, authority = keys.identity, Authority(load_cluster(config))
    authority.add_generation()
    authority.issue()
    write_folders(config)
    keys.renew()
    assert keys.identity != old
