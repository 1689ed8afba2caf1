"""What a rotation does to a connection that carries pieces."""

import asyncio
from pathlib import Path

import pytest

from weightrelay.config import Cluster, Node, Security, StoreNode
from weightrelay.errors import Unavailable
from weightrelay.net import channel
from weightrelay.net.access import Routes
from weightrelay.net.authority import Authority
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.net.server import serving


class Echo:
    def routes(self) -> Routes:
        return {(Role.RELAY,): [channel.ChannelRoute("/echo", self._echo)]}

    def status(self, ready: bool) -> dict[str, object]:
        return {}

    async def check_ready(self) -> None:
        pass

    async def _echo(self, end: channel.Channel) -> None:
        while True:
            await end.send(await end.receive(list[bytes]))


@pytest.mark.parametrize("ending", ["the client is idle", "the server is idle", "retired"])
def test_a_rotation_ends_a_connection_only_when_it_is_idle_or_no_longer_trusted(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, ending: str
) -> None:
    clock_s = [0.0]
    monkeypatch.setattr(channel, "now_s", lambda: clock_s[0], raising=False)
    monkeypatch.setattr("weightrelay.net.keyring._RECHECK_S", 3600)
    monkeypatch.setattr("weightrelay.runtime.logging.FORMAT.version", lambda: None)
    cluster = Cluster(
        cluster="c",
        etcd=["127.0.0.1:1"],
        stores=[StoreNode(name=f"s{n}", address=f"127.0.0.{n}:2") for n in (1, 2)],
        security=Security(keys_dir="keys"),
        root_dir=str(tmp_path),
    )
    (authority := Authority(cluster)).create()
    store, relay = Keyring(cluster, Role.STORE), Keyring(cluster, Role.RELAY)

    async def talk(end: channel.Channel, size_bytes: int) -> None:
        for _ in range(10):
            clock_s[0] += 2
            await end.send([bytes(size_bytes)])
            await end.receive(list[bytes])

    async def rotate() -> None:
        async with (
            serving(cluster, Node(name="s", address="127.0.0.1:0"), store, Echo()) as port,
            Client(cluster, relay) as client,
        ):
            client.introduce(address := f"127.0.0.1:{port}", Role.STORE)
            async with client.connect(address, "/echo", 60) as end:
                authority.add_generation()
                store.renew()
                relay.renew()
                await talk(end, 1)
                authority.issue()
                (store if ending == "the server is idle" else relay).renew()
                await talk(end, 100_000)
                assert end.is_outdated() == (ending != "the server is idle")
                if ending == "retired":  # Only the client knows yet.
                    authority.retire()
                    relay.renew()
                with pytest.raises(Unavailable):
                    await talk(end, 100_000 if ending == "retired" else 1)

    asyncio.run(rotate())
