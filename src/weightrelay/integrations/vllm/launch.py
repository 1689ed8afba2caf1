"""Runs vLLM's server as a group of processes, all of which die once the standard input closes.

Only the worker holds the other end, so that happens however the worker ends.

The worker is stale until the server is up, and nearly all of that time goes to importing vLLM, in
one process after another. So each imports it as quickly as it can, and as few as possible do.
"""

import gc
import importlib
import os
import signal
from multiprocessing import resource_tracker
from typing import Any

from weightrelay.integrations.temporary_folder import shorten_tmpdir


def main() -> None:
    # It stays outside the group, to remove the shared memory that a killed server leaves behind.
    resource_tracker.ensure_running()
    # Within one session, that child would have the kernel take this process's end for the orphaning
    # of the worker's group, and hang up on it if any member is paused.
    os.setsid()
    if os.fork() == 0:
        os.read(0, 1)
        os.killpg(0, signal.SIGKILL)

    shorten_tmpdir()
    _import_quickly("weightrelay.integrations.vllm.api").main()  # Slow, so only once it is guarded.


def _import_quickly(name: str) -> Any:
    """The garbage collector would take over a third of the time, to find next to nothing."""
    gc.disable()
    try:
        return importlib.import_module(name)
    finally:
        gc.freeze()
        gc.enable()


if __name__ == "__main__":
    main()
elif __name__ == "__mp_main__":  # A process that vLLM has spawned begins by importing this module.
    _import_quickly("vllm.v1.executor.multiproc_executor")
