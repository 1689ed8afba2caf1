"""A pack's pieces are decoded together, which must never change the result."""

from collections.abc import Callable
from functools import partial
from itertools import product

from weightrelay.codec import envelope, packing
from weightrelay.codec.piece import (
    Attempt,
    Piece,
    PieceName,
    decode_piece,
    decode_pieces,
    encode_piece,
)
from weightrelay.errors import Corrupt


def test_tables_are_decompressed_together_unless_one_is_too_large() -> None:
    tables = [memoryview(packing.pack_numbers(it)) for it in ([1, 2], [3])]
    assert packing.decompress_tables(tables, 2) == [b"\1\2\0\0\0\0", b"\3\0\0"]
    assert packing.decompress_tables(tables, 1) == [b"", b""]


def test_a_pack_decodes_as_its_pieces_do_whatever_their_tables_hold() -> None:
    def outcome(decode: Callable[[], list[Piece]]) -> object:
        try:
            return [(it.name, it.slices, it.sizes_bytes.tolist(), it.payload) for it in decode()]
        except Corrupt as error:
            return str(error)

    first, second = (PieceName(Attempt(1, 1, 1), index) for index in (0, 16))
    good = memoryview(encode_piece(first, 0, [b"abc", b"", b"de"]))
    for coded, slices in product(([], [bytes(size) for size in range(9)]), ((), range(16, 18))):
        body = encode_piece(second, 3, coded, slices=slices)[: -envelope.TRAILER_BYTES]
        bodies = [body[:length] for length in range(1, len(body) + 1)]
        for at, bit in product(range(len(body)), range(8)):
            bodies.append(body[:at] + bytes([body[at] ^ 1 << bit]) + body[at + 1 :])
        for pack in ([good, memoryview(envelope.seal([it]))] for it in bodies):
            alone = outcome(partial(list, map(decode_piece, pack)))
            assert outcome(partial(decode_pieces, pack)) == alone
