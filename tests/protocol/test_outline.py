import pytest

from weightrelay.codec.piece import Attempt
from weightrelay.errors import Corrupt
from weightrelay.protocol.outline import make_outline, open_outline
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import Layout, Tensor

ATTEMPT, LAYOUT = Attempt(1, 1, 1), Layout([Tensor("a", DTYPES["BF16"], (8,))])


def sign(message: bytes) -> bytes:
    return 2 * message


def verify(message: bytes, signature: bytes) -> None:
    if signature != sign(message):
        raise Corrupt("not the trainer's")


def test_an_outline_gives_the_layout_only_if_the_trainer_signed_it_for_that_attempt() -> None:
    assert open_outline(ATTEMPT, make_outline(ATTEMPT, LAYOUT, sign), verify) == LAYOUT
    with pytest.raises(Corrupt, match="not the trainer's"):
        open_outline(ATTEMPT, make_outline(ATTEMPT, LAYOUT, lambda _: bytes(64)), verify)
    with pytest.raises(Corrupt, match="not the outline of"):
        open_outline(Attempt(1, 2, 1), make_outline(ATTEMPT, LAYOUT, sign), verify)
