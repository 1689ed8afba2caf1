"""A pack's signatures are checked in one native call, which must pass nothing that is wrong."""

from unittest.mock import Mock, patch

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from weightrelay.codec import envelope
from weightrelay.codec.piece import Attempt, PieceName, encode_piece
from weightrelay.errors import Corrupt
from weightrelay.net import signatures
from weightrelay.net.keyring import Keyring, Role
from weightrelay.storage.checks import open_signed_pack

_KEY = Ed25519PrivateKey.generate()
_PUBLIC = _KEY.public_key().public_bytes_raw()
_ITEMS = [envelope.unseal(envelope.seal([bytes(n)], _KEY.sign), "it") for n in range(1, 4)]


@pytest.mark.skipif(not signatures._FUNCTIONS, reason="this Python hides its OpenSSL")
def test_one_wrong_bit_anywhere_fails_them_all() -> None:
    assert signatures.are_surely_signed_by(_PUBLIC, _ITEMS)
    for bit in range(8 * len(_PUBLIC)):
        assert not signatures.are_surely_signed_by(_flipped(_PUBLIC, bit), _ITEMS)
    for number, item in enumerate(_ITEMS):
        wrong = [item._replace(body_hash=_flipped(item.body_hash, bit)) for bit in range(256)]
        wrong += [item._replace(signature=_flipped(item.signature, bit)) for bit in range(512)]
        for it in [*wrong, item._replace(signature=bytes(64))]:
            items = [*_ITEMS[:number], it, *_ITEMS[number + 1 :]]
            assert not signatures.are_surely_signed_by(_PUBLIC, items)


def _flipped(data: bytes, bit: int) -> bytes:
    return (int.from_bytes(data) ^ 1 << bit).to_bytes(len(data))


def test_a_python_that_hides_its_openssl_vouches_for_nothing() -> None:
    with patch("ctypes.CDLL", side_effect=OSError):
        functions = signatures._find_functions()
    with patch.object(signatures, "_FUNCTIONS", functions):
        assert not signatures.are_surely_signed_by(_PUBLIC, _ITEMS)


@pytest.mark.parametrize("functions", [signatures._FUNCTIONS, b""], ids=["native", "hidden"])
@pytest.mark.parametrize("place", range(3))
def test_a_pack_is_refused_wherever_its_bad_piece_lies(functions: bytes, place: int) -> None:
    newer, stranger = Ed25519PrivateKey.generate(), Ed25519PrivateKey.generate()
    keys, trusted = Keyring.__new__(Keyring), [_KEY.public_key(), newer.public_key()]
    keys._loaded = Mock(public_keys={Role.TRAINER: trusted}, endorsed=set())
    names = [PieceName(Attempt(1, 1, 1), index) for index in range(3)]
    pack, name = {it: encode_piece(it, 0, [b"bits"], _KEY.sign) for it in names}, names[place]
    others = envelope.unseal(pack[names[place - 1]], "it").signature
    with patch.object(signatures, "_FUNCTIONS", functions):
        for sign in _KEY.sign, newer.sign:  # A pack may have both keys during a rotation.
            opened = open_signed_pack(keys, pack | {name: encode_piece(name, 0, [b"bits"], sign)})
            assert [piece.name for piece in opened] == names
        signers: list[envelope.Sign] = [stranger.sign, envelope.unsigned, lambda _: others]
        bad = [encode_piece(name, 0, [b"bits"], sign) for sign in signers]
        for data in *bad, pack[names[place - 1]], _flipped(pack[name], 400), pack[name][:-1]:
            with pytest.raises(Corrupt):
                open_signed_pack(keys, pack | {name: data})
