"""A worker whose only relay is hostile. It may fall behind, but never serves what it shouldn't.

Each test lets the worker swallow the same lie several times, and then has the relay tell the truth:
the worker must come out with the trainer's very bits.
"""

import asyncio
from collections.abc import Callable, Iterator
from dataclasses import dataclass

import msgspec
import pytest
import zstandard
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from tests.cluster.kit import Trainer, files_of, flip_byte, rollout
from tests.ports import reserved_port
from tests.security.impostor import Exchange, Impostor, honesty, running, take_over
from tests.waiting import wait_until
from weightrelay.codec import envelope
from weightrelay.codec.chunk import Coding, encode_chunk
from weightrelay.codec.piece import Attempt, Item, PieceName, decode_piece, encode_piece
from weightrelay.codec.placement import plan_spans
from weightrelay.config import Settings
from weightrelay.errors import Corrupt, Missing
from weightrelay.local.launcher import LocalCluster
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol import messages
from weightrelay.protocol.announcements import Hello, PendingVersion
from weightrelay.protocol.log import Keyframe, LogState
from weightrelay.protocol.manifest import MAGIC, Manifest, PieceInfo
from weightrelay.protocol.signed_head import PUBLIC_NONCE, Batch, HeadAnswer, HeadQuery, sign_head
from weightrelay.storage.checks import open_manifest
from weightrelay.weights.hashing import hash_chunk

WORKER, RELAY = "us-worker-1", "us-relay-1"
OWN_KEY = Ed25519PrivateKey.generate()


@dataclass
class Scene:
    local: LocalCluster
    trainer: Trainer
    relay: Impostor

    def lie_about(self, kinds: set[str], forge: Callable[[Exchange], bytes]) -> None:
        async def lie(exchange: Exchange) -> bytes:
            return forge(exchange) if exchange.kind in kinds else exchange.truth

        self.relay.lie = lie

    def assert_withstood(self, kind: str, version: int) -> None:
        """The worker is still at `version` after many lies, and at the head after the truth."""
        self.relay.lies.clear()
        wait_until(
            lambda: self.relay.lies[kind] >= 8 or self.served != version, f"lies about {kind}"
        )
        assert self.served == version
        self.relay.lie = honesty
        self.trainer.assert_served(self.head)

    @property
    def served(self) -> int:
        return int(self.local.status(WORKER)["version"])

    @property
    def head(self) -> int:
        return max(self.trainer.history)

    def manifest(self, version: int) -> Manifest:
        [path, *_] = [
            path
            for store in self.local.cluster.stores
            for path in files_of(self.local, store.name, version, "manifest")
        ]
        return Manifest(path.read_bytes())


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[LocalCluster, Trainer]]:
    settings = Settings(cutoff_s=1.5, keyframe_every=2)
    with LocalCluster(tmp_path_factory.mktemp("forgery"), 1, 1, settings, relays=1) as local:
        trainer = Trainer(local)
        with trainer.publisher:
            trainer.publish()
            yield local, trainer


@pytest.fixture
def scene(cluster: tuple[LocalCluster, Trainer]) -> Iterator[Scene]:
    local, trainer = cluster
    with take_over(local, RELAY) as relay:
        scene = Scene(local, trainer, relay)
        trainer.assert_served(scene.head)
        yield scene


def zeroed(
    like: Manifest, attempt: Attempt, sign: envelope.Sign
) -> tuple[Manifest, dict[Item, bytes]]:
    """A whole version that agrees with itself, and whose weights are all zeros."""
    layout, files, infos = like.layout, dict[Item, bytes](), []
    zeros = [memoryview(bytes(chunk.size_bytes)) for chunk in layout.chunks]
    for index, span in enumerate(plan_spans(layout)):
        coded = [encode_chunk(zeros[i], None, layout.chunks[i].tensor.dtype) for i in span]
        name = PieceName(attempt, index)
        data = files[name] = encode_piece(name, span.start, coded, sign)
        infos.append(PieceInfo.of(index, span, data))
    hashes = b"".join(map(hash_chunk, zeros))
    manifest = Manifest.make(attempt, None, layout, hashes, infos, {}, sign)
    return manifest, files | {attempt: manifest.encoded}


def naming(manifest: Manifest, answer: HeadAnswer) -> LogState:
    state = messages.decode(answer.head.state, LogState)
    keyframe = Keyframe(manifest.entry, manifest.size_bytes, compacted=False)
    return replace(state, head=manifest.entry, keyframes=(keyframe,), revision=state.revision + 1)


@pytest.mark.parametrize("signer", ["nobody", "the relay", "the trainer"])
def test_a_manifest_other_than_the_committed_one_is_refused(scene: Scene, signer: str) -> None:
    """Even with the trainer's signature and the very name of the committed attempt."""
    trainer_sign = Keyring(scene.local.cluster, Role.TRAINER).sign
    sign = {"nobody": envelope.unsigned, "the relay": OWN_KEY.sign}.get(signer, trainer_sign)
    before = scene.head

    def forge(exchange: Exchange) -> bytes:
        real = Manifest(exchange.truth)
        forged, files = zeroed(real, real.attempt, sign)
        del files[real.attempt]  # so that each request for it is counted as a lie
        scene.relay.stock = files
        return forged.encoded

    scene.lie_about({"manifests"}, forge)
    scene.trainer.publish()
    wait_until(lambda: scene.relay.lies["manifests"] >= 4 or scene.served != before)
    assert scene.served == before
    scene.relay.lie, scene.relay.stock = honesty, {}
    scene.trainer.assert_served(scene.head)


def altered(exchange: Exchange, scene: Scene) -> bytes:
    """Well-formed, with a good checksum and the signature of the original, but all zeros."""
    _, _, attempt, leaf = exchange.path.split("/")
    chunks = scene.manifest(Attempt.parse(attempt).version).layout.chunks

    def raw(index: int) -> bytes:
        return bytes([Coding.RAW]) + memoryview(bytes(chunks[index].size_bytes))

    if exchange.kind == "chunks":
        return raw(int(leaf))
    piece = decode_piece(exchange.truth)
    coded = list(map(raw, piece.span))
    return encode_piece(piece.name, piece.span.start, coded, lambda _: piece.sealed.signature)


def test_an_altered_piece_is_refused(scene: Scene) -> None:
    before = scene.head
    scene.lie_about({"pieces", "compacted", "chunks"}, lambda exchange: altered(exchange, scene))
    scene.trainer.publish()
    scene.assert_withstood("pieces", before)


def test_a_forged_keyframe_is_refused(scene: Scene) -> None:
    while not files_of(scene.local, "store-1", "*", "k0"):
        scene.trainer.publish()
    scene.trainer.assert_served(scene.trainer.publish(2).number)
    scene.local.wipe(WORKER)
    scene.lie_about({"compacted", "chunks"}, lambda exchange: altered(exchange, scene))
    scene.local.start(WORKER)
    scene.assert_withstood("compacted", 0)


def test_forged_chunks_that_would_repair_a_rotten_base_are_refused(scene: Scene) -> None:
    before = scene.head
    scene.lie_about({"chunks"}, lambda exchange: altered(exchange, scene))
    for buffer in scene.local.cluster.shm_dir(WORKER).glob("*.safetensors"):
        flip_byte(buffer, 3_000_000)
    scene.trainer.publish()
    scene.assert_withstood("chunks", before)


@pytest.mark.parametrize("signature", ["the store's, of the true head", "the relay's"])
def test_a_signed_attempt_that_was_never_committed_is_not_activated(
    scene: Scene, signature: str
) -> None:
    head = scene.manifest(scene.head)
    attempt = replace(head.attempt, version=head.version + 1)
    failed, files = zeroed(head, attempt, Keyring(scene.local.cluster, Role.TRAINER).sign)

    def forge(exchange: Exchange) -> bytes:
        answer = messages.decode(exchange.truth, HeadAnswer)
        forged = sign_head(naming(failed, answer), answer.head.root, OWN_KEY.sign)
        if signature != "the relay's":
            forged = replace(forged, signature=answer.head.signature)
        return messages.encode(replace(answer, head=forged))

    scene.relay.stock = files
    scene.relay.pending_versions.append(PendingVersion(attempt, head.attempt))
    scene.lie_about({"head"}, forge)
    wait_until(lambda: scene.relay.lies["head"] >= 4 or scene.served != head.version)
    assert scene.served == head.version
    scene.relay.lie = honesty
    scene.trainer.assert_served(scene.trainer.publish().number)


@pytest.mark.parametrize("signer", ["nobody", "the store"])
def test_a_head_that_a_store_has_signed_does_not_vouch_for_its_bits(
    scene: Scene, signer: str
) -> None:
    """Here the stores, or etcd behind them, are in league with the relay."""
    head, store = scene.manifest(scene.head), Keyring(scene.local.cluster, Role.STORE)
    attempt = replace(head.attempt, version=head.version + 1)
    forged, files = zeroed(head, attempt, envelope.unsigned if signer == "nobody" else store.sign)

    def forge(exchange: Exchange) -> bytes:
        answer = messages.decode(exchange.truth, HeadAnswer)
        false_head = sign_head(naming(forged, answer), answer.head.root, store.sign)
        return messages.encode(replace(answer, head=false_head))

    scene.relay.stock = files
    scene.lie_about({"head"}, forge)
    wait_until(lambda: scene.relay.read[attempt] >= 4 or scene.served != head.version)
    assert scene.served == head.version
    scene.relay.lie, scene.relay.stock = honesty, {}
    scene.local.wipe(WORKER)  # It would refuse the true log for good, as one that has gone back.
    scene.local.start(WORKER)
    scene.trainer.assert_served(scene.head)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="K43: one store's word will do"
)
def test_one_store_cannot_activate_an_attempt_that_was_never_committed(scene: Scene) -> None:
    head, store = scene.manifest(scene.head), Keyring(scene.local.cluster, Role.STORE)
    attempt = replace(head.attempt, version=head.version + 1)
    failed, files = zeroed(head, attempt, Keyring(scene.local.cluster, Role.TRAINER).sign)

    def forge(exchange: Exchange) -> bytes:
        answer = messages.decode(exchange.truth, HeadAnswer)
        false_head = sign_head(naming(failed, answer), answer.head.root, store.sign)
        return messages.encode(replace(answer, head=false_head))

    scene.relay.stock = files
    scene.lie_about({"head"}, forge)
    wait_until(lambda: scene.relay.lies["head"] >= 100 or scene.served != head.version)
    served = scene.served
    scene.relay.lie, scene.relay.stock = honesty, {}
    scene.local.wipe(WORKER)
    scene.local.start(WORKER)
    scene.trainer.assert_served(scene.head)
    if served != head.version:
        pytest.fail("it was served")


def test_a_peer_s_altered_piece_is_refused(scene: Scene) -> None:
    """The relay withholds the pieces meanwhile, so the worker has only this peer to ask."""
    local, before = scene.local, scene.head

    def withhold(_: Exchange) -> bytes:
        raise Missing("it withholds it")

    async def greet_until_asked(peer: Impostor) -> None:
        async with Client(local.cluster, Keyring(local.cluster, Role.WORKER)) as client:
            while peer.lies["pieces"] < 3 and scene.served == before:
                async with client.connect(
                    local.address(WORKER), "/subscribe/worker", 30
                ) as channel:
                    await channel.send([Hello(peer.address)])
                    await asyncio.sleep(0.5)

    scene.lie_about({"pieces", "compacted", "chunks"}, withhold)
    with running(Impostor(local, f"127.0.0.1:{reserved_port()}", Role.WORKER)) as peer:
        Scene(local, scene.trainer, peer).lie_about(
            {"pieces", "compacted"}, lambda exchange: altered(exchange, scene)
        )
        scene.trainer.publish()
        asyncio.run(greet_until_asked(peer))
    assert scene.served == before
    scene.relay.lie = honesty
    scene.trainer.assert_served(scene.head)


@pytest.mark.parametrize("disguise", ["none", "a new root"])
def test_replaying_an_old_head_does_not_keep_a_worker_fresh(scene: Scene, disguise: str) -> None:
    recorded: list[HeadAnswer] = []

    def replay(exchange: Exchange) -> bytes:
        recorded.append(messages.decode(exchange.truth, HeadAnswer))
        old = recorded[0]
        if disguise == "a new root":
            batch = Batch([messages.decode(exchange.asked, HeadQuery).nonce])
            old = batch.answer(replace(old.head, root=batch.root), 0)
        return messages.encode(old)

    scene.lie_about({"head"}, replay)
    wait_until(lambda: len(recorded) >= 2)
    scene.trainer.publish(4)
    refusal = rollout(scene.local, WORKER)
    assert refusal.status == 503
    assert "cut off" in refusal.json["error"]


def test_notifications_without_end_do_not_keep_a_worker_fresh(scene: Scene) -> None:
    """It is signed, and the head that it names is the true one. It only doesn't say when."""
    store, notification = Keyring(scene.local.cluster, Role.STORE), Batch([PUBLIC_NONCE])

    def as_notification(exchange: Exchange) -> bytes:
        state = messages.decode(messages.decode(exchange.truth, HeadAnswer).head.state, LogState)
        return messages.encode(
            notification.notification(sign_head(state, notification.root, store.sign))
        )

    scene.lie_about({"head"}, as_notification)
    wait_until(lambda: "cut off" in str(scene.local.status(WORKER)["reason"]))
    assert rollout(scene.local, WORKER).status == 503


def test_a_worker_cannot_pose_as_a_relay(cluster: tuple[LocalCluster, Trainer]) -> None:
    local, _ = cluster
    with take_over(local, RELAY, Role.WORKER) as impostor:
        wait_until(lambda: "certificate" in str(local.status(WORKER)["reason"]))
        assert impostor.requests == 0


def test_a_manifest_is_not_parsed_before_its_signature_is_checked(
    cluster: tuple[LocalCluster, Trainer],
) -> None:
    """Parsing is the costly part: these few KB would expand into a million tensors."""
    rows = [("tensor", "U8", ())] * 1_000_000
    layout = zstandard.compress(msgspec.msgpack.encode(rows))
    body = msgspec.msgpack.encode([Attempt(1, 1, 1), None, {}, layout, b"", []])
    keys = Keyring(cluster[0].cluster, Role.WORKER)
    with pytest.raises(Corrupt, match="not signed"):
        open_manifest(keys, Attempt(1, 1, 1), envelope.seal([MAGIC, body], OWN_KEY.sign))
