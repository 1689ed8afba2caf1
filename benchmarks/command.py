"""How a benchmark's command starts and ends."""

import signal
import sys
from collections.abc import Callable

import typer

from weightrelay.errors import WeightRelayError


def run(main: Callable[..., None], *also_expected: type[Exception]) -> None:
    """Cleans up when it is told to stop, and says a failure that it expects in one line."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    expected: tuple[type[Exception], ...] = (WeightRelayError, *also_expected)
    try:
        typer.run(main)
    except expected as error:
        sys.exit(f"benchmark: {error}")
