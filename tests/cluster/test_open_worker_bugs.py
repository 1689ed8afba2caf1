"""Known issues of workers and replicas. Each test is expected to fail."""

import asyncio
import signal
import subprocess
import sys
from pathlib import Path

import pytest

import weightrelay
from tests.cluster.kit import Train, flip_byte
from tests.conftest import Launch
from weightrelay.config import Settings
from weightrelay.errors import Forbidden
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol import messages
from weightrelay.protocol.reports import Condition
from weightrelay.protocol.restarts import Restart, may_restart


def known(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


@known("K42: workers share one certificate")
def test_a_worker_cannot_say_goodbye_for_another(launch: Launch) -> None:
    cluster = launch().cluster
    goodbye = messages.encode(Condition("us-worker-1", 0, None, "stopped", None, False, 0))

    async def pose() -> None:
        async with Client(cluster, Keyring(cluster, Role.WORKER)) as client:
            with pytest.raises(Forbidden):
                await client.ask(
                    cluster.relays[0].address, "POST", "/goodbye", goodbye, timeout_s=60
                )

    asyncio.run(pose())


_READ_WHAT_WAS_CUT = """import os, pathlib, resource, sys
from weightrelay.worker.mapping import MappedFile
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
file = MappedFile.open(pathlib.Path(sys.argv[1]))
os.truncate(sys.argv[1], 0)
file.view[0]
"""


@known("K71: a file that has a name can't be sealed")
def test_a_reader_outlives_a_file_that_was_cut_short(tmp_path: Path) -> None:
    (path := tmp_path / "buffer").write_bytes(b"weights")
    reader = subprocess.run([sys.executable, "-c", _READ_WHAT_WAS_CUT, path], check=False)
    if reader.returncode == -signal.SIGBUS:
        pytest.fail("it has died")
    assert reader.returncode == 0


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
