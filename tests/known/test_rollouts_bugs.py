"""Known issues of rollouts through an engine."""

import pytest

import weightrelay
from tests.cluster.test_gateway import running
from tests.faults.engine import FRAIL
from tests.known.test_open_bugs import BugShows
from tests.test_segments import Worker
from weightrelay.config import EngineSettings
from weightrelay.worker.engine import Json

_IMAGE = {"type": "image_url", "image_url": {"url": "data:"}}


@pytest.mark.xfail(strict=True, raises=BugShows, reason="W19: without a pause, ids lack its state")
@pytest.mark.parametrize(
    "asked",
    [
        {"messages": [{"role": "user", "content": [_IMAGE]}]},
        {"response_format": {"type": "json_object"}},
        {"frequency_penalty": 0.5},
    ],
    ids=["an image", "a grammar", "a penalty"],
)
def test_every_chat_that_is_cut_is_continued(asked: Json) -> None:
    if Worker(b"ab", cuts=[1]).chat(**asked).finish_reason == "abort":
        raise BugShows


@pytest.mark.xfail(
    strict=True, raises=weightrelay.Stale, reason="H22: two later versions fill both buffers"
)
def test_a_worker_gives_pins_while_its_engine_skips_two_versions(
    tmp_path_factory: pytest.TempPathFactory,
) -> None:
    with running(tmp_path_factory, EngineSettings(FRAIL)) as lab:
        for version in (2, 3):
            (lab.folder / f"unfit-{version}").touch()
            lab.build()
        lab.pinned_version()
