"""The wheel that `make dist` builds, and a git URL, each in an environment with nothing else."""

import re
import shutil
import subprocess
import sys
import zipfile
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

import ml_dtypes  # noqa: F401  It teaches numpy BF16.
import pytest
from safetensors.numpy import load_file

from tests.deploy.box import ROOT

WHAT_A_WORKER_SERVES = """
import pathlib, weightrelay
with weightrelay.attach("up/cluster.toml", "us-worker-1").pin() as weights:
    for name, tensor in weights.tensors.items():
        pathlib.Path("served", name).write_bytes(tensor.tobytes())
"""


@pytest.fixture
def tree(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    """A copy, since building writes beside the sources, and other tests are using those."""
    monkeypatch.chdir(tmp_path)
    made = shutil.ignore_patterns(".*", "build", "dist", "results", "*.egg-info", "*.pyc", "*.so")
    return Path(shutil.copytree(ROOT, tmp_path / "tree", ignore=made))


def run(*command: object) -> str:
    return subprocess.check_output(list(map(str, command)), text=True)


def install(*what: object) -> None:
    run(sys.executable, "-m", "venv", "clean")
    run("clean/bin/pip", "install", "-qq", "--no-compile", "-c", ROOT / "constraints.txt", *what)


def check_the_main_job() -> None:
    command = "clean/bin/weightrelay"
    assert "doctor" in run(command, "--help")
    run(command, "synth", "weights", "--size=2MB", "--versions=2")
    base, new = sorted(Path("weights").glob("*.safetensors"))
    run(command, "diff", base, new, "-o", "delta")
    run(command, "patch", base, "delta", "-o", "patched")
    assert Path("patched").read_bytes() == new.read_bytes()

    up = [command, "up", "--dir=up", "--regions=1", "--workers=1"]
    Path("served").mkdir()
    with subprocess.Popen(up, stdout=subprocess.PIPE, text=True) as cluster:
        try:
            assert cluster.stdout
            page = next(line.split()[1] for line in cluster.stdout if line.startswith("page:"))
            assert "version 1" in run(command, "publish", base, "--config=up/cluster.toml")
            assert "version 2" in run(command, "publish", new, "--config=up/cluster.toml")
            run(command, "wait", "--config=up/cluster.toml")
            run("clean/bin/python", "-c", WHAT_A_WORKER_SERVES)
            for path, words in [("/", b"<html"), ("/page.js", b"import")]:
                assert words in build_opener(ProxyHandler({})).open(page + path).read()
        finally:
            cluster.terminate()
    assert {path.name: path.read_bytes() for path in Path("served").iterdir()} == {
        name: tensor.tobytes() for name, tensor in load_file(new).items()
    }


def test_the_wheel_is_built_from_the_sdist_and_needs_no_compiler(tree: Path) -> None:
    run("make", "-C", tree, "dist", f"VENV={sys.prefix}")
    [wheel] = tree.glob("dist/*.whl")
    tag = re.search(
        r"manylinux_2_(\d+)_\w+", run(sys.executable, "-m", "auditwheel", "show", wheel)
    )
    assert tag and tag[0] in wheel.name and "-cp311-abi3-manylinux" in wheel.name
    assert int(tag[1]) <= 28  # The oldest glibc that torch runs on, which is RHEL 8's.
    with zipfile.ZipFile(wheel) as archive:
        packed = {
            name for name in archive.namelist() if ".dist-info" not in name and name[-1] != "/"
        }
    wanted = {
        str(path.relative_to(tree / "src"))
        for path in tree.glob("src/weightrelay/**/*")
        if path.is_file() and path.suffix not in (".c", ".h", ".pyc")
    }
    assert packed == wanted | {
        "weightrelay/codec/_kernel.abi3.so",
        "weightrelay/net/_pump.abi3.so",
    }
    install("--only-binary=:all:", wheel)
    shutil.rmtree(tree)
    check_the_main_job()


def test_it_installs_from_a_git_url(tree: Path) -> None:
    git = ["git", "-C", tree, "-c", "user.name=test", "-c", "user.email=test@example.com"]
    for words in ["init --quiet", "add .", "commit --quiet --message=all"]:
        run(*git, *words.split())
    install(f"git+{tree.as_uri()}")
    shutil.rmtree(tree)
    check_the_main_job()
