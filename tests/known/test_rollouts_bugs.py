"""Known issues of rollouts through an engine."""

import pytest

import weightrelay
from tests.cluster.test_gateway import running
from tests.faults.engine import FRAIL
from weightrelay.config import EngineSettings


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
