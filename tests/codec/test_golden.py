"""Pieces as each coding's first encoder wrote them. They are never made again: add new files."""

import struct
from contextlib import closing
from pathlib import Path

import msgspec
import pytest
import zstandard
from blake3 import blake3

from tests.codec import reference
from tests.weights.files import read_with_safetensors
from weightrelay.codec.chunk import Coding, decode_chunk
from weightrelay.codec.piece import decode_piece, join_slices
from weightrelay.files.deltafile import DeltaFile, diff, hash_files, patch
from weightrelay.weights.dtypes import DTYPES

GOLDEN = Path(__file__).parent / "golden"
BASE, NEW, DELTA = (GOLDEN / name for name in ("base.safetensors", "new.safetensors", "1.delta"))
HASHES = {
    BASE: "b7432f0e9251bb74a1f5ab48138c855fec7aef884860c60b9b90d133548c53d5",
    NEW: "8353173efd8ed7f108992ccd15d7dbae2c4865470e10c24d3c736c04a1a06c7a",
}


@pytest.mark.parametrize("path", HASHES, ids=["base", "new"])
def test_the_hash_has_not_changed(path: Path) -> None:
    assert hash_files(path) == HASHES[path]


def test_the_first_delta_still_applies(tmp_path: Path) -> None:
    with closing(DeltaFile(DELTA)) as delta:
        codings = set(delta.count_codings())
    assert codings == {Coding.UNCHANGED, Coding.RAW, Coding.PLANES, Coding.STEPS}
    patch(BASE, DELTA, tmp_path / "new")
    assert (tmp_path / "new").read_bytes() == NEW.read_bytes()


def test_the_first_delta_by_class_still_applies(tmp_path: Path) -> None:
    base, new = (GOLDEN / f"classes-{name}.safetensors" for name in ("base", "new"))
    with closing(DeltaFile(GOLDEN / "classes.delta")) as delta:
        assert delta.count_codings() == {Coding.BY_CLASS: 3}
    patch(base, GOLDEN / "classes.delta", tmp_path / "new")
    assert (tmp_path / "new").read_bytes() == new.read_bytes()


@pytest.mark.parametrize("mode", ["lanes", "bundles"])
def test_the_first_chunk_in_128_lanes_still_applies(mode: str) -> None:
    out = bytearray((GOLDEN / "lanes.base").read_bytes())
    coded = (GOLDEN / f"{mode}.chunk").read_bytes()
    assert (coded[2] == 0) == (mode == "bundles")
    assert (coded[0], coded[2] % 16) == (Coding.BY_CLASS, 0)
    decode_chunk(coded, memoryview(out), memoryview(out), DTYPES["BF16"])
    assert blake3(out).hexdigest(16) == "32ab38e7fa5f84db7494c8d438792af3"


def test_the_first_delta_in_the_second_format_still_applies(tmp_path: Path) -> None:
    assert (GOLDEN / "2.delta").read_bytes().startswith(b"WRD2")
    patch(BASE, GOLDEN / "2.delta", tmp_path / "new")
    assert (tmp_path / "new").read_bytes() == NEW.read_bytes()


def test_a_new_delta_does_not_pass_for_the_first_format(tmp_path: Path) -> None:
    """A reader of that format would blame a chunk in 128 lanes on the delta's maker."""
    diff(BASE, NEW, tmp_path / "delta")
    file = (tmp_path / "delta").read_bytes()
    assert file[:4] == file[-4:] == b"WRD3"


def unseal(sealed: bytes) -> bytes:
    body, signature, checksum = sealed[:-96], sealed[-96:-32], sealed[-32:]
    assert blake3(blake3(body).digest() + signature).digest() == checksum
    return body


def test_the_specification_is_enough_to_read_a_delta() -> None:
    file = DELTA.read_bytes()
    manifest_bytes, header_bytes, magic = struct.unpack("<II4s", file[-12:])
    assert file[:4] == magic == b"WRD1"
    header_start = len(file) - 12 - header_bytes
    assert NEW.read_bytes().startswith(zstandard.decompress(unseal(file[header_start:-12])))

    manifest = unseal(file[header_start - manifest_bytes : header_start])
    assert manifest[:4] == b"WRM2"
    _, base_entry, _, packed, chunk_hashes, pieces = msgspec.msgpack.decode(manifest[4:])
    layout = zstandard.decompress(packed)
    hashed = struct.pack("<Q", len(layout)) + layout + chunk_hashes
    new_hash = blake3(hashed, derive_key_context="weightrelay 2027-01-04 weights").hexdigest()
    assert (base_entry[1], new_hash) == (HASHES[BASE], HASHES[NEW])

    [(index, count, size_bytes, _)] = pieces
    piece = unseal(file[4 : 4 + size_bytes])
    assert struct.unpack_from("<4sQQQIBII", piece) == (b"WRP1", 1, 0, 0, index, 0, 0, count)
    sizes, rest = iter(struct.unpack_from(f"<{count}I", piece, 41)), piece[41 + 4 * count :]
    base, new = (read_with_safetensors(path.read_bytes()) for path in (BASE, NEW))
    for name, dtype, _ in msgspec.msgpack.decode(layout):
        if expected := bytes(new[name]["data"]):  # Each tensor here is one chunk, or none.
            before, size = bytes(base[name]["data"]) if name in base else b"", next(sizes)
            assert reference.decode(rest[:size], before, len(expected), dtype) == expected
            assert chunk_hashes[:32] == blake3(expected).digest()
            rest, chunk_hashes = rest[size:], chunk_hashes[32:]
    assert not rest and not chunk_hashes


def test_the_first_delta_with_the_keyframe_coding_still_applies(tmp_path: Path) -> None:
    with closing(DeltaFile(GOLDEN / "keyframe.delta")) as delta:
        assert set(delta.count_codings()) == {Coding.KEYFRAME}
    patch(BASE, GOLDEN / "keyframe.delta", tmp_path / "new")
    assert (tmp_path / "new").read_bytes() == (GOLDEN / "keyframe.safetensors").read_bytes()


def test_the_first_slices_still_join_and_are_as_the_specification_says() -> None:
    files = [(GOLDEN / f"slice-{index}.piece").read_bytes() for index in (16, 17)]
    joined = join_slices(list(map(decode_piece, files)))
    assert (joined.span, list(map(bytes, joined.coded))) == (range(4, 6), [b"", b"\1abcd"])
    for index, file, part in zip((16, 17), files, (b"\1a", b"bcd"), strict=True):
        header = struct.pack("<4sQQQIBIIII", b"WRS1", 2, 1, 7, index, 0, 4, 2, 16, 2)
        assert unseal(file) == header + struct.pack("<II", 0, len(part)) + part
