import pytest

from weightrelay.codec.piece import Attempt
from weightrelay.protocol.catchup import wanted_after
from weightrelay.protocol.log import Keyframe, LogState
from weightrelay.protocol.manifest import Entry

DELTA_BYTES = 10


def entry(version: int) -> Entry:
    return Entry(Attempt(version, 1, 1), "0" * 64, bytes(32), version * DELTA_BYTES)


@pytest.mark.parametrize(
    ("held", "keyframe_bytes", "after"),
    [(43, 600, 43), (43, 70, 51), (40, 600, 51), (None, 600, 51), (52, 600, 51)],
    ids=["a short chain", "a heavy one", "an expired one", "nothing", "past the keyframe"],
)
def test_a_relay_skips_to_a_keyframe_only_when_its_workers_would(
    held: int | None, keyframe_bytes: int, after: int
) -> None:
    keyframes = tuple(Keyframe(entry(version), keyframe_bytes, True) for version in (41, 51))
    state = LogState("test", head=entry(53), keyframes=keyframes)
    assert wanted_after(state, entry(held) if held else None) == after
