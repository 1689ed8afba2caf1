"""What a rotation and the stores do for an etcd that its operator has neglected."""

import asyncio
import base64
from collections.abc import Sequence

import pytest
from msgspec.structs import replace

from tests.cluster.kit import assert_one_clear_line, cli, metric
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.log.etcd import Log
from weightrelay.machine import etcd
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol.log import LogState
from weightrelay.runtime.retries import retry

MEMBERS = ("etcd-1", "etcd-2", "etcd-3")


def test_no_stage_of_a_rotation_goes_past_a_member_that_lacks_the_last(launch: Launch) -> None:
    local = launch(regions=0)
    config, own = f"--config={local.config_path}", local.dir / "keys/etcd/tls.pem"

    def restart(*names: str) -> None:
        for name in names:
            local.kill(name)
            local.start(name)
        wait_until(lambda: all(local.probe(it).answers("/health") for it in MEMBERS), "etcd")

    assert cli("rotate", "trust", config).returncode == 0
    restart(*MEMBERS[:2])
    assert_one_clear_line(
        cli("rotate", "switch", config), f"{local.address('etcd-3')} doesn't admit"
    )
    restart(MEMBERS[2])
    old = own.read_text()
    assert cli("rotate", "switch", config).returncode == 0
    new = own.read_text()
    own.write_text(old)
    assert_one_clear_line(cli("rotate", "retire", config), "still shows its old certificate")
    own.write_text(new)
    assert cli("rotate", "retire", config).returncode == 0
    restart(MEMBERS[0])
    waited = cli("wait", config)
    assert (waited.returncode, waited.stderr.count("admits the retired keys")) == (0, 2)
    assert_one_clear_line(cli("rotate", "retire", config), "admits the retired keys")
    restart(*MEMBERS[1:])
    assert cli("rotate", "retire", config).returncode == 0


def test_an_etcd_that_never_compacts_itself_is_compacted_once_it_is_half_full(
    launch: Launch, monkeypatch: pytest.MonkeyPatch
) -> None:
    command, quota_bytes = etcd.command, 8 << 20

    def neglected(
        member: etcd.Member, members: Sequence[etcd.Member], cluster: str, joining: bool
    ) -> list[str]:
        flags = [it for it in command(member, members, cluster, joining) if "--auto-" not in it]
        return [*flags, f"--quota-backend-bytes={quota_bytes}"]

    monkeypatch.setattr(etcd, "command", neglected)
    local = launch(regions=0)

    def used_bytes() -> float:
        return metric(local, MEMBERS[0], "etcd_mvcc_db_total_size_in_use_in_bytes")

    async def put(client: Client) -> None:
        body = b'{"key": "eA==", "value": "%s"}' % base64.b64encode(bytes(1800))
        member = local.cluster.etcd[0]
        await retry(lambda: client.request(member, "POST", "/v3/kv/put", body, timeout_s=30), 60)

    async def fill(client: Client) -> None:
        while used_bytes() < 0.6 * quota_bytes:
            await asyncio.gather(*(put(client) for _ in range(32)))

    def after_many_changes(state: LogState) -> LogState:
        return replace(state, revision=state.revision + 1000)

    async def neglect() -> None:
        async with Client(local.cluster, Keyring(local.cluster, Role.TRAINER)) as client:
            await fill(client)
            await retry(lambda: Log(local.cluster, client).change(after_many_changes), 60)
            # etcd brings its gauge up to date only when it writes.
            async with asyncio.timeout(60):
                while used_bytes() >= quota_bytes / 2:
                    await put(client)
                    await asyncio.sleep(0.5)

    asyncio.run(neglect())
    assert metric(local, MEMBERS[0], "etcd_debugging_mvcc_compact_revision") > 0
