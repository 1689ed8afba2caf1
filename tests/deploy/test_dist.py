"""What `make dist` builds, in an environment that has nothing else."""

import shutil
import subprocess
import sys
import zipfile
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

from tests.deploy.box import ROOT


def test_the_wheel_is_built_from_the_sdist_and_works_alone(tmp_path: Path) -> None:
    def run(*command: object) -> str:
        words = list(map(str, command))
        return subprocess.run(
            words, cwd=tmp_path, stdout=subprocess.PIPE, text=True, check=True
        ).stdout

    # A copy, since building writes beside the sources, and other tests are using those.
    shutil.copytree(
        ROOT, tmp_path / "tree", ignore=shutil.ignore_patterns(".*", "results", "*.egg-info")
    )
    run(
        sys.executable, "-m", "build", "--outdir=dist", "tree"
    )  # the sdist, and from that the wheel
    [wheel] = tmp_path.glob("dist/weightrelay-*-cp311-abi3-*.whl")
    with zipfile.ZipFile(wheel) as archive:
        packed = {
            name for name in archive.namelist() if ".dist-info" not in name and name[-1] != "/"
        }
    wanted = {
        str(path.relative_to(tmp_path / "tree/src"))
        for path in tmp_path.glob("tree/src/weightrelay/**/*.*")
        if path.suffix not in (".c", ".h", ".pyc", ".so")
    }
    assert packed == wanted | {
        "weightrelay/codec/_kernel.abi3.so",
        "weightrelay/net/_pump.abi3.so",
    }
    shutil.rmtree(tmp_path / "tree")

    run(sys.executable, "-m", "venv", "clean")
    run("clean/bin/pip", "install", "-qq", "--no-compile", "-c", ROOT / "constraints.txt", wheel)
    command = tmp_path / "clean/bin/weightrelay"
    assert "doctor" in run(command, "--help")
    run(command, "synth", "weights", "--size=2MB", "--versions=2")
    base, new = sorted(tmp_path.glob("weights/*.safetensors"))
    run(command, "diff", base, new, "-o", "delta")
    run(command, "patch", base, "delta", "-o", "patched")
    assert (tmp_path / "patched").read_bytes() == new.read_bytes()

    up = [str(command), "up", "--dir=up", "--regions=1", "--workers=1"]
    with subprocess.Popen(up, cwd=tmp_path, stdout=subprocess.PIPE, text=True) as cluster:
        try:
            assert cluster.stdout
            page = next(line.split()[1] for line in cluster.stdout if line.startswith("page:"))
            assert "version 1" in run(command, "publish", base, "--config=up/cluster.toml")
            for path, words in [("/", b"<html"), ("/page.js", b"import")]:
                assert words in build_opener(ProxyHandler({})).open(page + path).read()
        finally:
            cluster.terminate()
