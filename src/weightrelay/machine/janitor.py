"""Cleans up after a launcher that could not: `python janitor.py FOLDER...`.

It leads the process group that every node joins, and its input is a pipe from the launcher, which
closes however the launcher dies. It runs as a bare script, so it imports nothing of ours.
"""

import os
import shutil
import signal
import sys
import time
from contextlib import suppress


def main(folders: list[str]) -> None:
    # The kernel hangs up on an orphaned group that has a paused member.
    for number in (signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
        signal.signal(number, signal.SIG_IGN)
    group = os.getpid()
    sys.stdin.buffer.read()
    _leave_group()
    with suppress(ProcessLookupError):
        # A dying worker could still create a file. Zombies that nobody reaps bound the wait.
        for _ in range(100):
            os.killpg(group, signal.SIGKILL)
            time.sleep(0.02)
    for folder in folders:
        shutil.rmtree(folder, ignore_errors=True)


def _leave_group() -> None:
    """A leader can leave only for a group that exists, so a child founds one for a moment."""
    founder = os.fork()
    while not founder:
        signal.pause()
    os.setpgid(founder, founder)
    os.setpgid(0, founder)
    os.kill(founder, signal.SIGKILL)
    os.waitpid(founder, 0)


if __name__ == "__main__":
    main(sys.argv[1:])
