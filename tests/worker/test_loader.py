import pytest

from weightrelay.worker.serving.loader import drain_limit_s


@pytest.mark.parametrize(
    ("load_s", "replaced_s", "ages_s", "limit_s"),
    [
        pytest.param(1, 0, [2], 10, id="there is time"),
        pytest.param(13, 12, [12], 3, id="the version came during a load"),
        pytest.param(13, 4, [12], 6, id="it was replaced only just now"),
        pytest.param(13, 14, [14.9], 1, id="those that waited still get a moment"),
        pytest.param(20, 19, [19], 10, id="no drain would be short enough"),
        pytest.param(13, 10, [20, 10], 5, id="the later version can still be in time"),
    ],
)
def test_a_drain_ends_early_only_to_keep_the_30_seconds(
    load_s: float, replaced_s: float, ages_s: list[float], limit_s: float
) -> None:
    assert drain_limit_s(10, load_s, replaced_s, ages_s) == limit_s
