import os
import subprocess
import sys
from pathlib import Path

_SERVER = """
import time
from weightrelay.integrations.vllm import launch

launch._import_quickly = lambda _: (print(flush=True), time.sleep(600))
launch.main()
"""

_JOB = f"""
import os, signal, sys
from subprocess import PIPE, Popen

paused = Popen(["sleep", "600"])
paused.send_signal(signal.SIGSTOP)
os.waitid(os.P_PID, paused.pid, os.WSTOPPED)
server = Popen([sys.executable, "-c", {_SERVER!r}], stdin=PIPE, stdout=PIPE)
has_started = server.stdout.readline()
server.kill()
server.communicate()
paused.kill()
assert has_started and paused.wait() == -signal.SIGKILL
"""


def test_a_server_that_dies_has_nothing_else_in_its_job_hung_up_on() -> None:
    subprocess.run([sys.executable, "-c", _JOB], start_new_session=True, check=True)


_BINDING = """
import os, subprocess, sys, tempfile
from weightrelay.integrations.vllm import launch

CHILD = "import socket, sys; socket.socket(socket.AF_UNIX).bind(sys.argv[1])"

def bind(_):
    for folder, letter in (tempfile.gettempdir(), "a"), (os.environ["TMPDIR"], "b"):
        subprocess.run([sys.executable, "-c", CHILD, f"{folder}/{letter * 36}"], check=True)
    os._exit(0)

launch._import_quickly = bind
launch.main()
"""


def test_a_servers_processes_can_make_sockets_under_a_long_tmpdir(tmp_path: Path) -> None:
    (folder := tmp_path / ("long" * 30)).mkdir()
    command, environment = [sys.executable, "-c", _BINDING], os.environ | {"TMPDIR": str(folder)}
    with subprocess.Popen(command, stdin=subprocess.PIPE, env=environment) as server:
        assert server.wait() == 0
    assert sorted(it.name for it in folder.iterdir()) == ["a" * 36, "b" * 36]
