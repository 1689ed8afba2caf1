"""Runs vLLM's server as a group of processes, all of which die once the standard input closes.

Only the worker holds the other end, so that happens however the worker ends.
"""

import os
import signal
from multiprocessing import resource_tracker


def main() -> None:
    # It stays outside the group, to remove the shared memory that a killed server leaves behind.
    resource_tracker.ensure_running()
    os.setpgid(0, 0)
    if os.fork() == 0:
        os.read(0, 1)
        os.killpg(0, signal.SIGKILL)

    from vllm.entrypoints.launchers.api_server import entry  # Slow, so only once it is guarded.

    entry.main()


if __name__ == "__main__":
    main()
