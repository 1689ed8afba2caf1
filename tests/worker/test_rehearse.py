"""`weightrelay rehearse`, with an engine that only keeps a copy of the bytes."""

import contextlib
import zlib
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from safetensors.numpy import save_file

from weightrelay.cli import rehearse
from weightrelay.codec.patch import Patch
from weightrelay.config import EngineSettings
from weightrelay.engines.patches import PATCHED, Observation
from weightrelay.errors import BadConfig, WeightRelayError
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


@pytest.fixture
def run(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Callable[..., None]]:
    (model := tmp_path / "model").mkdir()
    (memory := tmp_path / "memory").mkdir()
    weights = np.random.default_rng(0).standard_normal((1000, 1000)).astype(np.float16)
    save_file({"w": weights}, model / "model.safetensors")
    monkeypatch.setattr(rehearse, "find_engine", lambda _: Copier)
    monkeypatch.setattr(rehearse, "start_logging", lambda _: None)
    monkeypatch.setattr("signal.signal", lambda *_: None)
    monkeypatch.setattr("secrets.randbits", lambda _: 1)
    yield partial(rehearse.run, model, rounds=2, shm_dir=memory, data_dir=tmp_path / "data")
    assert not list(memory.iterdir())


@pytest.mark.parametrize(
    ("fault", "changed", "error"),
    [
        ("none", 0.03, ""),
        ("drops", 0.03, "differed from a full load in w"),
        ("refuses", 0.03, "took no patch.*why"),
        ("drops", 0, "nothing was shown"),
        ("drops", 1e-9, "nothing was shown"),
    ],
)
def test_it_passes_only_an_engine_whose_patches_are_exact(
    fault: str,
    changed: float,
    error: str,
    run: Callable[..., None],
    capsys: pytest.CaptureFixture[str],
) -> None:
    with pytest.raises(WeightRelayError, match=error) if error else contextlib.nullcontext():
        run(engine_options=[f"fault={fault}"], changed=changed)
    assert ("Patches are exact" in capsys.readouterr().out) == (not error)


def test_it_uses_the_options_of_one_of_the_files_servers(
    run: Callable[..., None], monkeypatch: pytest.MonkeyPatch
) -> None:
    engine = EngineSettings("vllm", options={"fault": "drops"}, servers=[{"fault": "none"}, {}])
    monkeypatch.setattr(rehearse, "load_cluster", lambda _: SimpleNamespace(engine=engine))
    run(config=Path("cluster.toml"))
    with pytest.raises(WeightRelayError, match="differed from a full load"):
        run(config=Path("cluster.toml"), server=1)
    with pytest.raises(BadConfig, match="no server 2: the last is 1"):
        run(config=Path("cluster.toml"), server=2)
