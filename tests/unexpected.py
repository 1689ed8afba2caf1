"""A node outlives its own bugs, so a test would pass over them if it didn't look in the logs."""

import contextlib
import logging
from collections.abc import Callable, Iterator
from pathlib import Path

from weightrelay.runtime.logging import logger
from weightrelay.runtime.unexpected import MESSAGE


def logged_in(folder: Path) -> list[str]:
    """The unexpected errors of a cluster's nodes."""
    logs = (path.read_text(errors="replace") for path in sorted(folder.glob("*.log")))
    lines = (line for log in logs for line in log.splitlines())
    return [line.replace("\\n", "\n") for line in lines if f'msg="{MESSAGE}' in line]


@contextlib.contextmanager
def watching(on_error: Callable[[str], object]) -> Iterator[None]:
    """For the unexpected errors of this process: a publisher's, or a simulated node's."""

    class Watcher(logging.Handler):
        def emit(self, record: logging.LogRecord) -> None:
            text = self.format(record)
            # The garbage collector closes the coroutines of simulated nodes, long after their run.
            if text.startswith(MESSAGE) and "GeneratorExit" not in text:
                on_error(text)

    logger.addHandler(watcher := Watcher())
    try:
        yield
    finally:
        logger.removeHandler(watcher)
