"""`weightrelay rehearse`, with an engine that only keeps a copy of the bytes."""

import zlib
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import save_file

from weightrelay.cli import rehearse
from weightrelay.codec.patch import Patch
from weightrelay.engines.patches import PATCHED, Observation
from weightrelay.errors import WeightRelayError
from weightrelay.worker.engine import Load, PatchFile, Setup


class Copier:
    def __init__(self, setup: Setup) -> None:
        self._fault, self.last_load = setup.options["fault"], ""
        self._bits = np.zeros(0, np.uint16)

    async def load(self, load: Load) -> None:
        if load.patch and self._fault != "refuses":
            changes = Patch(load.patch.path.read_bytes(), load.layout).changes(0)
            kept = slice(int(self._fault == "drops"), None)
            self._bits[changes.positions[kept]], self.last_load = changes.new[kept], PATCHED
        else:
            self._bits, self.last_load = np.frombuffer(load.data, np.uint16).copy(), "full: why"

    async def observe(self, load: Load) -> Observation:
        return Observation([-1.0], {"w": zlib.crc32(self._bits.tobytes())})

    async def stage(self, patch: PatchFile) -> None: ...

    async def check(self, load: Load) -> None: ...

    async def close(self) -> None: ...


@pytest.mark.parametrize(
    ("fault", "error"),
    [("none", ""), ("drops", "differed from a full load in w"), ("refuses", "took no patch.*why")],
)
def test_it_passes_only_an_engine_whose_patches_are_exact(
    fault: str,
    error: str,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    capsys: pytest.CaptureFixture[str],
) -> None:
    (model := tmp_path / "model").mkdir()
    (memory := tmp_path / "memory").mkdir()
    weights = np.random.default_rng(0).standard_normal((1000, 1000)).astype(np.float16)
    save_file({"w": weights}, model / "model.safetensors")
    monkeypatch.setattr(rehearse, "find_engine", lambda _: Copier)
    monkeypatch.setattr(rehearse, "start_logging", lambda _: None)
    monkeypatch.setattr("signal.signal", lambda *_: None)
    monkeypatch.setattr("secrets.randbits", lambda _: 1)

    def run() -> None:
        rehearse.run(model, None, [f"fault={fault}"], 0.03, 2, memory, tmp_path / "data")

    if error:
        with pytest.raises(WeightRelayError, match=error):
            run()
    else:
        run()
    assert ("Patches are exact" in capsys.readouterr().out) == (not error)
    assert not list(memory.iterdir())
