"""What Slurm's variables don't say of the job that this process is in."""

import os
import re
from contextlib import suppress
from pathlib import Path

_STEP_DAEMON = re.compile(rb"slurmstepd: \[[^].]+\.(\w+)")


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
