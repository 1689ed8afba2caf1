"""Nodes on a host with a low limit on open files."""

import resource
import socket
import subprocess
import sys
from contextlib import ExitStack
from urllib.parse import urlsplit

import openai
import pytest

from tests.cluster.test_gateway import ENDLESS, WORKER, running
from tests.waiting import wait_until
from weightrelay.config import EngineSettings

pytestmark = pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")


@pytest.mark.parametrize(
    "start",
    [
        "from weightrelay.cli import main; sys.argv[1:] = ['--version']; main()",
        "from weightrelay.rollouts.gateway import open_session\n"
        "async def ask(): await open_session('lab').close()\n"
        "asyncio.run(ask())",
    ],
)
def test_the_command_and_the_client_raise_the_soft_limit(start: str) -> None:
    script = (
        "import asyncio, atexit, sys; from resource import *\n"
        "setrlimit(RLIMIT_NOFILE, (256, 1024))\n"
        f"atexit.register(lambda: print(getrlimit(RLIMIT_NOFILE)[0]))\n{start}"
    )
    assert subprocess.check_output([sys.executable, "-c", script]).split()[-1] == b"1024"


def test_a_worker_at_its_hard_limit_says_so_and_goes_on_taking_versions(
    tmp_path_factory: pytest.TempPathFactory,
) -> None:
    with running(tmp_path_factory, EngineSettings("standin")) as lab:
        resource.prlimit(lab.local.pid(WORKER), resource.RLIMIT_NOFILE, (320, 320))
        with ExitStack() as streams:
            for _ in range(40):
                streams.enter_context(lab.ask(stream=True, **ENDLESS))
            with pytest.raises(openai.InternalServerError, match="open files allows only 40"):
                lab.ask()
        url, log = urlsplit(lab.local.url(WORKER)), lab.local.log_path(WORKER)
        with ExitStack() as idle:
            for _ in range(400):
                idle.enter_context(socket.create_connection((url.hostname, url.port or 0)))
            wait_until(lambda: "only 320 files may be open" in log.read_text(), "its warning")
            version = lab.publish()
        lab.local.wait_for_version(version)
        assert lab.assert_sound([lab.ask()]) == version
        assert "Too many open files" not in log.read_text()
