"""What Slurm's variables don't say of the job that this process is in."""

import os
import re
import subprocess
from contextlib import suppress
from pathlib import Path

_STEP_DAEMON = re.compile(rb"slurmstepd: \[[^].]+\.(\w+)")
_USUAL_KILL_WAIT_S = 30
_ASKING_S = 5
_GOODBYE_S = 15  # to end an engine, say goodbye and free the buffers


def is_a_batch_script() -> bool:
    """Or a process that one has started without `srun`. A job inherits the variables of the task
    that submitted it, but the daemon above it has the name of its true step."""
    pid = os.getppid()
    with suppress(OSError, IndexError):  # A container may hide its ancestors.
        while pid:
            if found := _STEP_DAEMON.match(Path(f"/proc/{pid}/cmdline").read_bytes()):
                return found[1] == b"batch"
            pid = int(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[1])
    return False


def within_kill_wait(drain_s: float) -> float:
    """Slurm kills a job `KillWait` after its SIGTERM, so a worker's drain must end before that."""
    if "SLURM_JOB_ID" not in os.environ:
        return drain_s
    kill_wait_s = _USUAL_KILL_WAIT_S
    with suppress(OSError, subprocess.SubprocessError):
        command = ["scontrol", "show", "config"]
        shown = subprocess.run(command, capture_output=True, timeout=_ASKING_S, check=True).stdout
        if found := re.search(rb"^KillWait *= *([0-9]+)", shown, re.MULTILINE):
            kill_wait_s = max(int(found[1]), 1)
    return min(drain_s, max(kill_wait_s - _GOODBYE_S, kill_wait_s / 2))
