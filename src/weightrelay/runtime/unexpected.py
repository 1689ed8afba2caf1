"""Errors that the code does not expect, which are our own bugs.

All workers run the same code on the same messages, so a bug that ended one process would end a
whole region. A node therefore carries on: its loops start again (`retries.forever`), a route
answers 500, and a background task just ends. So that this hides nothing, each of them reports the
error here. An alert fires on the count, and every test with a cluster fails on the line in the log.
"""

import asyncio
from typing import Any

from weightrelay.errors import WeightRelayError
from weightrelay.runtime import metrics
from weightrelay.runtime.logging import logger

EXPECTED = (WeightRelayError, OSError)
MESSAGE = "unexpected error"


def report(what: str, error: BaseException) -> None:
    """`what` is a few fixed words. An error counts once, however many tasks it passes through."""
    if not vars(error).get("is_reported"):
        vars(error)["is_reported"] = True
        metrics.UNEXPECTED_ERRORS.inc()
        logger.error(f"{MESSAGE} while trying to {what}: %r", error, exc_info=error)


def report_loop_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """An event loop's exception handler.

    If a call is cancelled during its TLS handshake, uvloop may close the connection and then try to
    finish the handshake on it. It reports that as an error, though nothing has gone wrong.
    """
    error = context.get("exception")
    if "transport" in context and str(error).endswith("the handler is closed"):
        return
    if error and not isinstance(error, EXPECTED):
        report("run a callback or a task", error)
    else:
        loop.default_exception_handler(context)
