"""A short run of the pump's fuzzer, under each sanitizer that this machine has."""

import subprocess
from pathlib import Path

import pytest

from tests.fuzz.pump import SANITIZERS, build

# Older sanitizers crash at random where the kernel randomizes many bits of an address.
AT_FIXED_ADDRESSES = ["setarch", "--addr-no-randomize"]


@pytest.mark.parametrize("sanitizers", SANITIZERS)
def test_no_sanitizer_faults_the_pump(tmp_path: Path, sanitizers: str) -> None:
    program = tmp_path / "fuzzer"
    probe = f'cc -fsanitize={sanitizers} -xc - -o "$0" && {" ".join(AT_FIXED_ADDRESSES)} "$0"'
    if subprocess.run(["sh", "-c", probe, program], input=b"int main() {}", check=False).returncode:
        pytest.skip("even an empty program can't run under this sanitizer here")
    build("cc", sanitizers, program, "-DRANDOM_INPUTS=200")
    subprocess.run([*AT_FIXED_ADDRESSES, program], check=True, timeout=250)
