"""A short run of the pump's fuzzer, and of its tests, under the sanitizers of this machine."""

import os
import subprocess
import sys
import sysconfig
from pathlib import Path

import pytest

from tests.fuzz.pump import NATIVE, SANITIZERS, build, flags_for

# Older sanitizers crash at random where the kernel randomizes many bits of an address.
AT_FIXED_ADDRESSES = ["setarch", "--addr-no-randomize"]
WITH_ANOTHER_BUILD = """
import sys, pytest, weightrelay.net
weightrelay.net.__path__.insert(0, sys.argv[1])
from weightrelay.net import _pump
assert _pump.__file__.startswith(sys.argv[1])
sys.exit(pytest.main(sys.argv[2:]))
"""


def skip_unless_it_runs(sanitizers: str, program: Path) -> None:
    probe = f'cc -fsanitize={sanitizers} -xc - -o "$0" && {" ".join(AT_FIXED_ADDRESSES)} "$0"'
    if subprocess.run(["sh", "-c", probe, program], input=b"int main() {}", check=False).returncode:
        pytest.skip("even an empty program can't run under this sanitizer here")


@pytest.mark.parametrize("sanitizers", SANITIZERS)
def test_no_sanitizer_faults_the_pump(tmp_path: Path, sanitizers: str) -> None:
    skip_unless_it_runs(sanitizers, program := tmp_path / "fuzzer")
    build("cc", sanitizers, program, "-DRANDOM_INPUTS=200")
    subprocess.run([*AT_FIXED_ADDRESSES, program], check=True, timeout=250)


def test_no_sanitizer_faults_its_python_objects_or_its_use_of_tls(tmp_path: Path) -> None:
    """The fuzzer reaches neither."""
    skip_unless_it_runs(sanitizers := SANITIZERS[0], tmp_path / "probe")
    flags = [*flags_for(sanitizers), "-shared", "-fPIC", f"-I{sysconfig.get_path('include')}"]
    subprocess.run(["gcc", *flags, *NATIVE.glob("*.c"), "-o", tmp_path / "_pump.so"], check=True)
    runtime = subprocess.check_output(["gcc", "-print-file-name=libasan.so"], text=True)
    environment = os.environ | {
        "LD_PRELOAD": runtime.strip(),
        "ASAN_OPTIONS": "detect_leaks=0",  # Python frees little at exit.
        "PYTHONMALLOC": "malloc",
    }
    command = [*AT_FIXED_ADDRESSES, sys.executable, "-c", WITH_ANOTHER_BUILD, str(tmp_path)]
    command += ["-qs", f"--basetemp={tmp_path}/tests", "tests/net/test_channel.py"]
    for name in ("it_hangs_up_at", "a_forged_record_ends_the_channel"):
        command.append(f"tests/net/test_pump.py::test_{name}")
    subprocess.run(command, env=environment, check=True, timeout=280)
