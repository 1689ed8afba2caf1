"""Without keys no signature tells an assembled manifest from the trainer's, so the seal must."""

import asyncio
from itertools import pairwise

import pytest
import zstandard

from weightrelay.codec import packing
from weightrelay.codec.piece import Attempt, Piece, PieceName, decode_piece, encode_piece
from weightrelay.protocol import manifest
from weightrelay.protocol.announcements import PendingVersion
from weightrelay.protocol.manifest import Manifest, PieceInfo
from weightrelay.transfer.assembler import Assembler
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import Layout, Tensor


def version_after(base: Manifest | None, tensors: int = 50) -> tuple[Manifest, Piece]:
    layout = Layout(Tensor(f"w{number}", DTYPES["U8"], (1,)) for number in range(tensors))
    attempt = Attempt(base.version + 1 if base else 1, 1, 1)
    hashes = bytes([attempt.version]) * 32 * tensors
    data = encode_piece(PieceName(attempt, 0), 0, [b"\1\1"] * tensors, hashes=hashes)
    pieces = [PieceInfo.of(0, range(tensors), data)]
    made = Manifest.make(attempt, base.entry if base else None, layout, hashes, pieces, {})
    return made, decode_piece(data)


def assembled(chain: list[Manifest], piece: Piece) -> list[bytes]:
    """What a node makes of the last version. It had only the first as the others were announced."""
    held, accepted = {chain[0].attempt: chain[0]}, []

    async def accept(_: Attempt, data: bytes) -> None:
        accepted.append(Manifest(data).encoded)

    assembler = Assembler(held.get, accept)
    for base, new in pairwise(chain):
        assembler.begin(PendingVersion(new.attempt, base.attempt))
    held.update({it.attempt: it for it in chain[:-1]})
    assembler.take_piece(piece)
    assert assembler.take_seal(PendingVersion(new.attempt, base.attempt, seal=new.seal))
    asyncio.run(assembler.finish_one())
    return accepted


def test_a_manifest_is_assembled_byte_for_byte() -> None:
    first, _ = version_after(None)
    second, _ = version_after(first)
    third, piece = version_after(second)
    assert assembled([first, second, third], piece) == [third.encoded]


def test_none_is_kept_if_the_trainer_now_packs_its_layout_otherwise(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """As it may after a restart with another release of zstandard."""
    first, _ = version_after(None)
    monkeypatch.setattr(manifest, "_pack_layout", manifest._pack_layout.__wrapped__)
    monkeypatch.setattr(packing, "pack", zstandard.ZstdCompressor(write_checksum=True).compress)
    second, piece = version_after(first)
    assert assembled([first, second], piece) == []


def test_a_new_layout_that_was_announced_as_the_old_one_costs_only_a_fetch() -> None:
    first, _ = version_after(None)
    second, _ = version_after(first, tensors=40)
    third, piece = version_after(second, tensors=40)
    assert assembled([first, second, third], piece) == []
