"""Someone on the wire between a caller and a store, who reads, changes and replays its bytes."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterator
from dataclasses import dataclass, field

import numpy as np
import pytest
from msgspec.structs import replace

from tests.cluster.kit import files_of, metric
from weightrelay import Publisher
from weightrelay.codec.piece import PieceName
from weightrelay.config import Settings, StoreNode, split_address
from weightrelay.errors import Unavailable
from weightrelay.local.launcher import LocalCluster
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.storage import requests

STORE = "store-1"
WEIGHTS = np.random.default_rng(0).integers(0, 256, 50_000, np.uint8)  # They don't compress.


@dataclass
class Tap:
    local: LocalCluster
    changes_at: int = -1  # a byte of what the store sends
    asked: bytearray = field(default_factory=bytearray)
    answered: bytearray = field(default_factory=bytearray)

    @contextlib.asynccontextmanager
    async def _listening(self) -> AsyncIterator[str]:
        async def copy(
            source: asyncio.StreamReader, to: asyncio.StreamWriter, seen: bytearray
        ) -> None:
            with contextlib.closing(to), contextlib.suppress(OSError):
                while data := await source.read(1 << 16):
                    start = len(seen)
                    seen += data
                    if seen is self.answered and start <= self.changes_at < len(seen):
                        seen[self.changes_at] ^= 1
                    to.write(seen[start:])

        async def pass_on(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            store = await asyncio.open_connection(*split_address(self.local.address(STORE)))
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.gather(
                    copy(reader, store[1], self.asked), copy(store[0], writer, self.answered)
                )

        async with await asyncio.start_server(pass_on, "127.0.0.1") as server:
            yield f"127.0.0.1:{server.sockets[0].getsockname()[1]}"

    async def fetch_weights(self) -> bytes:
        """As `export` does. Nobody else here has the operator's role."""
        [path] = [p for n in (1, 2) for p in files_of(self.local, f"store-{n}", 1, "p0")][:1]
        async with self._listening() as address:
            cluster = replace(self.local.cluster, stores=[StoreNode(name=STORE, address=address)])
            async with Client(cluster, Keyring(cluster, Role.OPERATOR)) as client:
                name = PieceName.parse(path.parent.name, path.name)
                return bytes(await requests.get(client, address, name))


@pytest.fixture(scope="module")
def local(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with LocalCluster(tmp_path_factory.mktemp("wiretap"), 0, 0, Settings()) as local:
        with Publisher(local.config_path) as publisher:
            publisher.publish({"w": WEIGHTS})
        yield local


def test_the_network_reads_nothing(local: LocalCluster) -> None:
    sample, tap = WEIGHTS[1000:1016].tobytes(), Tap(local)
    assert sample in asyncio.run(tap.fetch_weights())
    assert len(tap.answered) > WEIGHTS.size and sample not in tap.answered
    assert requests.GET_PATH.encode() not in tap.asked


def test_the_network_changes_nothing(local: LocalCluster) -> None:
    """This caller checks no hash, so only the connection can notice. It may then ask again."""
    true, tap = asyncio.run(Tap(local).fetch_weights()), Tap(local, changes_at=WEIGHTS.size // 2)
    with contextlib.suppress(Unavailable):
        assert asyncio.run(tap.fetch_weights()) == true
    assert len(tap.answered) > tap.changes_at


def test_the_network_replays_nothing(local: LocalCluster) -> None:
    def requests() -> float:
        return metric(local, STORE, 'weightrelay_requests_total{caller="operator"}')

    async def replay() -> bytes:
        reader, writer = await asyncio.open_connection(*split_address(local.address(STORE)))
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            writer.write(tap.asked)
            return await reader.read()
        return b""

    asyncio.run((tap := Tap(local)).fetch_weights())
    before = requests()
    assert len(asyncio.run(replay())) < WEIGHTS.size
    assert requests() == before > 0
