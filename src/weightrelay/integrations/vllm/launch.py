"""Runs vLLM's server as a group of processes, all of which die once the standard input closes.

Only the worker holds the other end, so that happens however the worker ends.
"""

import os
import signal
import sys
from multiprocessing import resource_tracker


def main() -> None:
    # It stays outside the group, to remove the shared memory that a killed server leaves behind.
    resource_tracker.ensure_running()
    os.setpgid(0, 0)
    if os.fork() == 0:
        os.read(0, 1)
        os.killpg(0, signal.SIGKILL)

    # Importing vLLM is slow, so that is done only once the group is guarded.
    if "--headless" in sys.argv:
        _run_headless()
    else:
        from vllm.entrypoints.launchers.api_server import entry

        entry.main()


def _run_headless() -> None:
    """`vllm serve`, whose own parser fails in the CPU build: it wants a package called `vllm`."""
    from vllm.entrypoints.cli.serve import ServeSubcommand
    from vllm.entrypoints.serve.utils.api_utils import cli_env_setup
    from vllm.utils.argparse_utils import FlexibleArgumentParser

    cli_env_setup()
    serve = ServeSubcommand()
    arguments = serve.subparser_init(FlexibleArgumentParser().add_subparsers()).parse_args()
    serve.validate(arguments)
    serve.cmd(arguments)


if __name__ == "__main__":
    main()
