"""The `weightrelay` command. Each verb is the function `run` of the module with its name.

The other three modules are what verbs share: `options`, `tables` and the progress `bar`.
"""

import importlib
import os
import sys

import typer

from weightrelay.errors import WeightRelayError

VERBS = (
    *("up", "demo", "store", "relay", "worker", "monitor"),
    *("publish", "export", "status", "log", "explain", "wait"),
    *("rollback", "restore", "init", "rotate", "doctor"),
    *("diff", "patch", "hash", "inspect", "synth"),
)


def main() -> None:
    # Nothing here multiplies matrices, and a BLAS pool costs each of many processes its memory.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    app = typer.Typer(add_completion=False, no_args_is_help=True, pretty_exceptions_enable=False)
    app.callback(help="Keep rollout servers on the trainer's latest weights, bit for bit.")(
        lambda: None
    )
    # A node imports only its own verb, which keeps it small and quick to start.
    for verb in [verb for verb in sys.argv[1:2] if verb in VERBS] or VERBS:
        app.command(verb)(importlib.import_module(f"{__name__}.{verb}").run)
    try:
        app(prog_name="weightrelay")
    except (WeightRelayError, OSError) as error:
        sys.exit(f"weightrelay: {error}")
