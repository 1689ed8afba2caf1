import subprocess
import sys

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
