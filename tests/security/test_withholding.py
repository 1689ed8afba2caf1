"""One of a region's two relays looks healthy, passes on the head, and holds the weights back."""

import asyncio
import time
from collections.abc import AsyncIterator, Iterator

import numpy as np
import pytest

from tests.cluster.kit import Trainer, files_of
from tests.conftest import Launch
from tests.security.impostor import Exchange, Lie, take_over
from tests.waiting import wait_until
from weightrelay import Publisher
from weightrelay.codec.piece import decode_piece, encode_piece
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.network import ShapedProxy
from weightrelay.protocol.timing import TIMING


def but_the_manifest(lie: Lie) -> Lie:
    async def about_pieces(exchange: Exchange) -> bytes | AsyncIterator[bytes]:
        return exchange.truth if exchange.kind == "manifests" else await lie(exchange)

    about_pieces.__name__ = f"{lie.__name__}_pieces"
    return about_pieces


async def withhold(exchange: Exchange) -> bytes:
    if exchange.kind != "head":
        await asyncio.Event().wait()
    return exchange.truth


async def trickle(exchange: Exchange) -> bytes | AsyncIterator[bytes]:
    """It is never silent for long enough to be suspected."""

    async def byte_by_byte() -> AsyncIterator[bytes]:
        for byte in exchange.truth:
            yield bytes([byte])
            await asyncio.sleep(0.3)

    return exchange.truth if exchange.kind == "head" else byte_by_byte()


async def dawdle(exchange: Exchange) -> bytes:
    """Each answer is true, and comes long before its connection would be given up."""
    if exchange.kind != "head":
        await asyncio.sleep(1.8)
    return exchange.truth


async def linger(exchange: Exchange) -> bytes:
    """Each answer is true, and just too quick to be overdue."""
    if exchange.kind != "head":
        await asyncio.sleep(0.9 * TIMING.deadline_s)
    return exchange.truth


async def poison(exchange: Exchange) -> bytes:
    if exchange.kind != "pieces":
        return exchange.truth
    piece = decode_piece(exchange.truth)
    unchanged = [b""] * len(piece.span)
    return encode_piece(piece.name, piece.span.start, unchanged, lambda _: piece.sealed.signature)


@pytest.fixture(scope="module")
def trainer(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Trainer]:
    with LocalCluster(tmp_path_factory.mktemp("withholding"), 1, 2, Settings(cutoff_s=3)) as local:
        trainer = Trainer(local, size_bytes=120_000_000)
        with trainer.publisher:
            trainer.assert_served(trainer.publish().number)
            yield trainer


@pytest.mark.parametrize(
    "lie", [poison, dawdle, linger, trickle, withhold, *map(but_the_manifest, (trickle, withhold))]
)
def test_one_honest_relay_is_enough_to_keep_the_30_seconds(trainer: Trainer, lie: Lie) -> None:
    local = trainer.local
    with take_over(local, "us-relay-1") as impostor:
        impostor.lie = lie
        local.kill("us-relay-2")  # so that it forgets the last attack
        local.start("us-relay-2")
        wait_until(lambda: local.probe("us-relay-2").answers("/readyz"))
        version, published_s = trainer.publish().number, time.monotonic()
        local.wait_for_version(version, timeout_s=30)
        print(f"{lie.__name__}: served after {time.monotonic() - published_s:.1f} s")
        trainer.assert_served(version)
        assert impostor.was_asked_for_pieces
        assert impostor.asked["pieces"] or lie in (trickle, withhold)  # Those sit on a manifest.
    for path in files_of(local, "us-relay-2", version, "p*"):
        assert any(decode_piece(path.read_bytes()).coded)


def test_a_sibling_that_only_promises_is_not_waited_for(trainer: Trainer) -> None:
    with take_over(trainer.local, "us-relay-1") as impostor:
        impostor.only_promises = True
        wait_until(lambda: impostor.requests >= 3)
        version = trainer.publish().number
        trainer.local.wait_for_version(version, timeout_s=30)
        trainer.assert_served(version)


def test_a_sibling_on_a_slow_link_is_not_taken_for_one_that_withholds(launch: Launch) -> None:
    """Each piece takes longer to cross than a sibling that sends nothing is given."""
    local = launch(settings=Settings(), network=ShapedProxy(3e6))
    trainer = Trainer(local)
    with trainer.publisher:
        version = trainer.publish()
    trainer.assert_served(version.number)
    assert sum(local.network.link_bytes("us")) < 1.1 * version.size_bytes


def test_a_lone_piece_crosses_a_slow_link_once(launch: Launch) -> None:
    """It takes 8 s, in which its owner has nothing to pass on, and the other relay has no share."""
    local = launch(settings=Settings(), network=ShapedProxy(1e6))
    with Publisher(local.config_path) as publisher:
        version = publisher.publish({"w": np.random.default_rng(1).integers(0, 256, 1 << 20, "u1")})
    local.wait_for_version(version.number, timeout_s=100)
    assert sum(local.network.link_bytes("us")) < 1.1 * version.size_bytes
