import asyncio
import os
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

from weightrelay.cli import diff, export, patch, publish, synth
from weightrelay.config import Settings
from weightrelay.files.tensorfile import TensorFiles
from weightrelay.local.launcher import LocalCluster
from weightrelay.operations.restore import restore
from weightrelay.runtime import progress


@pytest.fixture
def versions(tmp_path: Path) -> list[Path]:
    synth.run(tmp_path, "3MB", 2)
    return sorted(tmp_path.glob("v*"))


def test_a_terminal_is_shown_progress_and_a_script_is_not(versions: list[Path]) -> None:
    command = [sys.executable, "-m", "weightrelay", "hash", str(versions[0])]
    env = os.environ | {"TERM": "xterm", "FORCE_COLOR": "1", "COLUMNS": "100"}
    piped = subprocess.run(command, capture_output=True, env=env, check=True)
    assert not piped.stderr

    screen, terminal = os.openpty()
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=terminal, env=env) as process:
        os.close(terminal)
        shown = b""
        with os.fdopen(screen, "rb", buffering=0) as file, suppress(OSError):  # It ends with EIO.
            while block := file.read(4096):
                shown += block
        assert process.communicate()[0] == piped.stdout
    assert b"hashing" in shown and b"3.0 MB of 3.0 MB" in shown


def test_every_long_command_counts_exactly_the_models_bytes(
    versions: list[Path], tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stages = list[progress.Stage]()
    monkeypatch.setattr(progress.Job, "__setattr__", lambda _, __, stage: stages.append(stage))
    delta, out = tmp_path / "delta", tmp_path / "out"
    settings = Settings(cutoff_s=1.0)
    with LocalCluster(tmp_path / "lab", 0, 0, settings) as local, progress.watching():
        synth.run(tmp_path, "3MB", 2)
        diff.run(versions[0], versions[1], delta)
        patch.run(versions[0], delta, out)
        for version in versions:
            publish.run(version, local.config_path)
        export.run(local.config_path, out)
        asyncio.run(restore(local.cluster))

    with TensorFiles(out) as files:
        size_bytes = files.layout.size_bytes
    whats = ["training", "writing", "coding", "applying", "hashing"]
    whats += ["fetching the base", "publishing", "exporting", "restoring"]
    counted = {(each.what, each.size_bytes, each.done_bytes) for each in stages if each.size_bytes}
    assert counted == {(what, size_bytes, size_bytes) for what in whats}
