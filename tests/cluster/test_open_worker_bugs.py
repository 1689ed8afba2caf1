"""Known issues of workers and replicas. Each test is expected to fail."""

import subprocess
import sys

import pytest

import weightrelay
from tests.cluster.kit import Train, flip_byte
from tests.conftest import Launch
from weightrelay.config import Settings
from weightrelay.protocol.reports import Condition
from weightrelay.protocol.restarts import Restart, may_restart


def known(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


@known("S24: a relay can't tell an invented worker from a real one")
def test_invented_workers_keep_no_engine_from_its_restart() -> None:
    invented, real = ["a-1", "a-2"], ["worker-1", "worker-2"]
    present = [Condition(name, 1, None, "serving", None, False, 9) for name in invented + real]
    if not any(may_restart(Restart(name, 2), present) for name in real):
        pytest.fail("every real worker waits for the invented ones")


@known("W48: rot is found only by the next scrub")
def test_no_pin_reads_rot_before_the_scrub(launch: Launch, train: Train) -> None:
    local = launch(settings=Settings(scrub_pause_s=600.0))
    local.wait_for_version(train(local).publish().number)
    reader = weightrelay.attach(local.config_path, "us-worker-1")
    with pytest.raises(weightrelay.PinRevoked), reader.pin() as weights:
        flip_byte(weights.path, weights.path.stat().st_size - 1)


_KEEP_OPEN = """import sys
file = open(sys.argv[1], "rb", buffering=0)
pinned = file.read()
print(file.seek(0), flush=True)
input()
print(file.read() == pinned)
"""


@known("W43: only the process that has the pin is searched for what it keeps")
def test_another_process_s_mapping_of_a_pin_s_file_keeps_its_values(
    launch: Launch, train: Train
) -> None:
    trainer = train(local := launch(settings=Settings(cutoff_s=6.0)))
    local.wait_for_version(trainer.publish().number)
    with weightrelay.attach(local.config_path, "us-worker-1").pin() as weights:
        command, pipe = [sys.executable, "-c", _KEEP_OPEN, str(weights.path)], subprocess.PIPE
        other = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True)
        assert other.stdout and other.stdout.readline() == "0\n"
    with other:
        for _ in range(2):
            local.wait_for_version(trainer.publish().number)
        if other.communicate("\n")[0] == "False\n":
            pytest.fail("it has turned into a later version")
