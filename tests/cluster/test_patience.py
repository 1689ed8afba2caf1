"""When `Workers` gives up on a rollout that fails again and again."""

from unittest.mock import MagicMock, patch

from weightrelay.rollouts.workers import _Requests


def outages_outlasted(tokens_gained: int) -> int:
    """Of ten that take 240 s each, with the default patience."""
    with patch("weightrelay.rollouts.workers.now_s", return_value=0.0) as clock:
        requests = _Requests(MagicMock(), 900)
        for count in range(10):
            requests.placed_at_s = clock.return_value
            requests.note_failure("it has died", 5 + count * tokens_gained)
            clock.return_value += 240
            if clock.return_value > requests.deadline_s:
                return count
    return 10


def test_outages_add_up_only_while_the_rollout_gains_no_token() -> None:
    assert (outages_outlasted(tokens_gained=1), outages_outlasted(tokens_gained=0)) == (10, 3)
