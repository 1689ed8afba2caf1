"""Which failures are worth a line in the log."""

from unittest.mock import patch

import pytest

from weightrelay.errors import Unavailable
from weightrelay.runtime import retries


@pytest.mark.parametrize(("connected_s", "warnings"), [(3600, 0), (1, 1)])
def test_two_restarts_far_apart_are_not_one_long_outage(connected_s: int, warnings: int) -> None:
    trouble = retries.Trouble("reach a source")
    with patch.object(retries, "now_s") as clock, patch.object(retries, "logger") as logger:
        clock.return_value = 1
        trouble.note(Unavailable("refused"))
        clock.return_value = 3602
        trouble.note_respite(connected_s)
        trouble.note(Unavailable("the connection was lost"))
    assert logger.warning.call_count == warnings
