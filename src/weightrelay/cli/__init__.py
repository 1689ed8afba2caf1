"""The `weightrelay` command. Each verb is the function `run` of the module with its name.

The other modules are what verbs share: `options`, `tables`, `etcd_keys` and the progress `bar`.
"""

import importlib
import os
import sys
from typing import Annotated

import typer

from weightrelay.errors import WeightRelayError
from weightrelay.release import RELEASE
from weightrelay.runtime.early_signals import put_off_signals
from weightrelay.runtime.limits import raise_limits

VERBS = (
    *("up", "demo", "run", "store", "relay", "worker", "monitor", "guard"),
    *("publish", "export", "status", "log", "explain", "wait", "forget"),
    *("rollback", "unhold", "keep", "prune", "restore", "branches"),
    *("plan", "init", "rotate", "doctor", "rehearse"),
    *("diff", "patch", "hash", "inspect", "synth"),
)


def main() -> None:
    if sys.argv[1:2] == ["worker"]:
        put_off_signals()
    # Nothing here multiplies matrices, and a BLAS pool costs each of many processes its memory.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    raise_limits()
    app = typer.Typer(
        callback=_before_the_verb,
        add_completion=False,
        no_args_is_help=True,
        pretty_exceptions_enable=False,
        context_settings={"help_option_names": ["--help", "-h"]},
    )
    # A node imports only its own verb, which keeps it small and quick to start.
    for verb in [verb for verb in sys.argv[1:2] if verb in VERBS] or VERBS:
        module = importlib.import_module(f"{__name__}.{verb}")
        app.command(verb, context_settings=getattr(module, "PARSING", None))(module.run)
    try:
        app(prog_name="weightrelay")
    except (WeightRelayError, OSError) as error:
        sys.exit(f"weightrelay: {error}")


def _print_release(wanted: bool) -> None:
    if wanted:
        typer.echo(f"weightrelay {RELEASE}")
        raise typer.Exit


def _before_the_verb(
    _: Annotated[
        bool, typer.Option("--version", callback=_print_release, help="Print the release.")
    ] = False,
) -> None:
    """Keep rollout servers on the trainer's latest weights, bit for bit."""
