import asyncio
import secrets
import time

import pytest
from msgspec.structs import replace

from tests.cluster.kit import QUICK, Train, files_of, flip_byte, metric
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.codec.piece import decode_piece
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.network import ShapedProxy
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol import messages
from weightrelay.protocol.manifest import Manifest
from weightrelay.protocol.signed_head import NONCE_BYTES, HeadQuery, state_tag
from weightrelay.runtime.tasks import cancel
from weightrelay.storage.stores import ask_head

RELAYS = ["us-relay-1", "us-relay-2"]


def keyframe_bytes(local: LocalCluster) -> float:
    series = 'weightrelay_link_bytes_total{kind="keyframe"}'
    return sum(metric(local, relay, series) for relay in RELAYS)


def test_a_version_crosses_the_link_once_however_many_ask(launch: Launch, train: Train) -> None:
    local = launch(workers=6, settings=Settings(), network=ShapedProxy(200e6))
    trainer = train(local, size_bytes=20_000_000)
    published_bytes = trainer.publish().size_bytes + trainer.publish().size_bytes
    trainer.assert_served(2)
    local.wipe("us-worker-1")
    local.wipe("us-relay-1")
    local.start("us-relay-1")
    local.start("us-worker-1")
    trainer.assert_served(2)
    assert published_bytes < sum(local.network.link_bytes("us")) < 1.1 * published_bytes


def test_a_relay_does_not_wait_for_another_to_fetch_what_only_it_needs(
    launch: Launch, train: Train
) -> None:
    """Neither relay holds the keyframe, and only one is asked to repair chunks."""
    local = launch(workers=0)
    train(local).publish()
    for relay in RELAYS:
        local.wipe(relay)
    for relay in reversed(RELAYS):  # The one that is asked then finds the other up.
        local.start(relay)
    wait_until(lambda: all(files_of(local, relay, 1, "manifest") for relay in RELAYS))
    manifest = Manifest(files_of(local, RELAYS[0], 1, "manifest")[0].read_bytes())

    async def repair() -> None:
        async with Client(local.cluster, Keyring(local.cluster, Role.WORKER)) as client:
            for span in manifest.spans[:3]:
                path = f"/chunks/{manifest.attempt}/{span.start}"
                await client.transfer(local.address(RELAYS[0]), "GET", path)

    asyncio.run(repair())
    assert "not passing on" not in local.log_path(RELAYS[0]).read_text()


def test_a_relay_killed_in_mid_transfer_leaves_nothing_half_done(
    launch: Launch, train: Train
) -> None:
    local = launch(workers=2, network=ShapedProxy(20e6))
    trainer = train(local, size_bytes=20_000_000)
    version = trainer.publish()
    wait_until(lambda: local.network.link_bytes("us").down > version.size_bytes / 2)
    local.kill("us-relay-1")
    for path in files_of(local, "us-relay-1", 1, "p*"):
        decode_piece(path.read_bytes())
    trainer.assert_served(1)
    local.start("us-relay-1")
    local.kill("us-relay-2")
    trainer.assert_served(trainer.publish().number)


def test_frozen_nodes_are_passed_over(launch: Launch, train: Train) -> None:
    local = launch(workers=2)
    trainer = train(local)
    trainer.assert_served(trainer.publish().number)
    for name in ("us-relay-1", "store-2", "etcd-1"):
        local.pause(name)
    trainer.assert_served(trainer.publish(2).number)


def test_a_relay_taken_for_frozen_joins_the_crossings_begun_in_its_place(
    launch: Launch, train: Train
) -> None:
    local = launch(settings=Settings(), network=ShapedProxy(10e6))
    trainer = train(local, size_bytes=12_000_000)
    local.pause("us-relay-1")
    version = trainer.publish()
    # More than its own half, so the other relay has given up on this one.
    wait_until(lambda: local.network.link_bytes("us").down > 0.65 * version.size_bytes)
    local.resume("us-relay-1")
    pieces = max(len(files_of(local, store.name, 1, "p*")) for store in local.cluster.stores)
    wait_until(lambda: all(len(files_of(local, relay, 1, "p*")) == pieces for relay in RELAYS))
    assert local.network.link_bytes("us").down < 1.1 * version.size_bytes


def test_pieces_that_rot_on_relays_are_fetched_again(launch: Launch, train: Train) -> None:
    local = launch()
    trainer = train(local)
    trainer.assert_served(trainer.publish().number)
    local.wipe("us-worker-1")
    for relay in RELAYS:
        for path in files_of(local, relay, 1):
            flip_byte(path, 60)
    local.start("us-worker-1")
    trainer.assert_served(1)


def test_relays_with_full_disks_still_pass_versions_on(launch: Launch, train: Train) -> None:
    local = launch()
    for relay in RELAYS:
        local.kill(relay)
        (local.data_dir(relay) / "attempts").write_text("in the way of every write")
        local.start(relay)
    trainer = train(local)
    trainer.assert_served(trainer.publish(2).number)


def test_relays_compact_most_keyframes_and_are_sent_the_rest(launch: Launch, train: Train) -> None:
    local = launch(settings=replace(QUICK, keyframe_every=3, send_keyframe_every=12))
    trainer = train(local)
    trainer.assert_served(trainer.publish().number)
    trainer.assert_served(trainer.publish(3).number)
    wait_until(lambda: all(files_of(local, relay, "*", "k0") for relay in RELAYS))
    assert keyframe_bytes(local) == 0
    while keyframe_bytes(local) == 0:
        assert trainer.publish().number < 40
    assert max(trainer.history) >= 12


def test_a_relay_that_is_receiving_pieces_is_ready_however_late_its_head(
    launch: Launch, train: Train
) -> None:
    """Or its sibling would give up on it, and bring the same pieces over the link again."""
    local = launch(network=ShapedProxy(0.5e6))
    train(local).publish()
    wait_until(lambda: all(local.status(name)["version"] == 1 for name in RELAYS))
    for member in ("etcd-1", "etcd-2", "etcd-3"):
        local.kill(member)
    wait_until(lambda: not local.probe("store-1").answers("/readyz"))
    assert any(local.probe(name).answers("/readyz") for name in RELAYS)
    local.network.cut("us")
    wait_until(lambda: not any(local.probe(name).answers("/readyz") for name in RELAYS))


@pytest.mark.parametrize("dead", [[], ["us-relay-2"]])
def test_a_region_keeps_to_its_limit(launch: Launch, train: Train, dead: list[str]) -> None:
    """A slow machine can only help this to pass."""
    local = launch(settings=Settings(link_limit_mbit_per_s={"us": 20}))
    for name in dead:
        local.kill(name)
    trainer = train(local, size_bytes=16_000_000)
    began_s = time.monotonic()
    version = trainer.publish()
    trainer.assert_served(version.number)
    assert version.size_bytes * 8 / (time.monotonic() - began_s) < 20e6


def test_one_worker_in_a_hurry_does_not_have_the_others_answered(launch: Launch) -> None:
    """They would all ask again at once, and a few in a hurry would swamp the relay."""
    local = launch(workers=0, settings=Settings(cutoff_s=3600))

    async def hurry_beside_one_who_waits() -> bool:
        async with Client(local.cluster, Keyring(local.cluster, Role.WORKER)) as client:

            async def ask(urgent: bool) -> None:
                query = messages.encode(HeadQuery(secrets.token_bytes(NONCE_BYTES), 0, urgent))
                await client.request(local.address(RELAYS[0]), "POST", "/head", query, timeout_s=60)

            waiting = asyncio.create_task(ask(urgent=False))
            for _ in range(10):
                await ask(urgent=True)
            was_answered = waiting.done()
            await cancel([waiting])
            return was_answered

    assert not asyncio.run(hurry_beside_one_who_waits())


def test_workers_in_a_hurry_cannot_have_the_log_read_more_than_four_times_a_second(
    launch: Launch,
) -> None:
    local, reads = launch(workers=0, settings=Settings(cutoff_s=3600)), 6

    async def hurry() -> float:
        async with Client(local.cluster, Keyring(local.cluster, Role.WORKER)) as client:
            query, began_s = (
                messages.encode(HeadQuery(bytes(NONCE_BYTES), 0, True)),
                time.monotonic(),
            )
            for _ in range(reads):
                await client.request(local.address(RELAYS[0]), "POST", "/head", query, timeout_s=60)
            return time.monotonic() - began_s

    assert asyncio.run(hurry()) > (reads - 1) / 4


def test_a_commit_reaches_a_worker_without_waiting_for_a_read(launch: Launch, train: Train) -> None:
    local = launch(settings=Settings(cutoff_s=3600))  # The next read is five minutes away.
    wait_until(lambda: all(local.status(w.name)["head"] == 0 for w in local.cluster.workers))
    trainer = train(local)
    trainer.assert_served(trainer.publish().number)


def test_a_state_that_the_relay_knows_does_not_cross_the_link_again(launch: Launch) -> None:
    local = launch(workers=0)
    store, root = local.address("store-1"), bytes(NONCE_BYTES)

    async def read() -> None:
        async with Client(local.cluster, Keyring(local.cluster, Role.RELAY)) as client:
            whole, state = await ask_head(client, store, root, 60)
            path = f"/head?known={state_tag(whole.state)}"
            reply = await client.request(store, "POST", path, root, timeout_s=60)
            assert whole.state not in reply
            for known in (whole.state, b"another state"):
                head, read_state = await ask_head(client, store, root, 60, known=known)
                assert (head.state, read_state) == (whole.state, state)

    asyncio.run(read())
