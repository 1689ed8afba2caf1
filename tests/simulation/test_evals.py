"""Readers of an old version, beside the live fleet on a slow link."""

import asyncio

import pytest

from tests.simulation.test_returning_relays import ManyPieces, _apart, _started
from weightrelay.config import Cluster, WorkerNode
from weightrelay.net.client import Client
from weightrelay.runtime.tasks import first_of, gather_or_cancel
from weightrelay.worker.node import Worker
from weightrelay.worker.serving.wanted import Wanted

_PIECE_S = 0.2


def _serve_an_old_version(trouble: str) -> tuple[float, float, int]:
    """Returns how often its keyframe crossed, its pieces for each of a live delta's meanwhile, and
    how many files of that keyframe the relays have kept."""

    async def serve(cluster: Cluster, name: str) -> None:
        node = WorkerNode(name=name, region=cluster.relays[0].region, address=name)
        cluster.shm_dir(name).mkdir(parents=True)
        worker = Worker(cluster, node, Client(cluster, fleet._keys("worker")), version=2)
        has_it = worker._buffers.changes.until(lambda: worker._buffers.manifest)
        await first_of(worker.run(), has_it)
        with await worker.admission.admit(Wanted(2, 2)) as pin:
            assert (pin.version, bytes(pin.buffer.data)) == (2, bits)

    async def publish_meanwhile() -> None:
        while fleet.crossed.count(1) < 10:
            await asyncio.sleep(0.05)
        if trouble == "a relay dies":
            fleet.kill(fleet.relays[0])
        fleet.orders += 1
        while min(fleet.ledger.active[it] for it in fleet.workers) <= head:
            await asyncio.sleep(0.05)

    async def evaluate(cluster: Cluster) -> None:
        if trouble == "no room":
            await gather_or_cancel(serve(cluster, "a"), publish_meanwhile())
        else:
            await gather_or_cancel(serve(cluster, "a"), serve(cluster, "b"), publish_meanwhile())
            await serve(cluster, "later")

    with _started(ManyPieces, keyframe_every=4) as fleet:
        active = fleet._workers[fleet.workers[0]]._buffers.active
        assert active and active.manifest and active.manifest.version == 2
        bits, pieces = bytes(active.data), fleet.crossed.count(1)
        fleet.lag_s(head := fleet.publish(4))
        assert fleet.world.run_until(lambda: len(fleet.ledger.state.keyframes) == 2, 60)
        for relay in fleet.relays:
            fleet.kill(relay)
            fleet.replace_disk(relay, None)
            if trouble == "no room":
                fleet.limits_bytes[relay] = 2 * fleet.ledger.state.keyframes[-1].size_bytes
        for relay in fleet.relays:
            fleet.start(relay)
        fleet.world.run(10)
        fleet.crossed, fleet.piece_s = [], _PIECE_S
        fleet.operate(evaluate)
        live = [at for at, version in enumerate(fleet.crossed) if version > head]
        among = fleet.crossed[live[0] : live[-1]].count(1)
        kept = [it for relay in fleet.relays for it in fleet._folder(relay).glob("attempts/1-*/*")]
        return fleet.crossed.count(1) / pieces, among / len(live), len(kept)


@pytest.mark.parametrize("trouble", ["none", "a relay dies", "no room"])
def test_an_old_version_crosses_once_and_gives_way_to_the_live_fleet(trouble: str) -> None:
    copies, share_of_link, files_kept = _apart(_serve_an_old_version, trouble)
    assert 1 <= copies <= (1.1 if trouble == "a relay dies" else 1)
    assert share_of_link < 0.2
    assert (files_kept <= 2) == (trouble == "no room")  # Each relay has the manifest.
