"""Whose word makes `restore` refuse."""

from types import SimpleNamespace
from typing import Any

import pytest

from weightrelay.codec.piece import Attempt
from weightrelay.operations.used_numbers import Use

OWN, OTHER = Attempt(1, 1, 1), Attempt(1, 1, 2)


@pytest.mark.parametrize(
    ("use", "is_lost"),
    [
        (Use("relay", 6, origin=OWN), True),
        (Use("relay", 5, origin=OWN), False),
        (Use("relay", 500, origin=OTHER), False),
        (Use("worker", 6, "later"), True),
        (Use("worker", 5, "other weights"), True),
        (Use("worker", 5, "restored"), False),
        (Use("worker", 4, "earlier"), False),
        (Use("worker", 6, "later", has_left=True), False),
    ],
)
def test_only_a_version_of_this_log_that_would_be_given_up_counts(use: Use, is_lost: bool) -> None:
    restored: Any = SimpleNamespace(version=5, hash="restored")
    assert use.is_lost_by(restored, OWN) == is_lost
