"""A node's log: one line of logfmt on stderr for each event, whichever library reports it.

Say `logger.warning("what happened", extra={"version": 7})`: whatever is in `extra` becomes a field.
What happens for every version is `debug`, what is rare is `info`, and what may need a person is a
`warning`. What can go on failing is a `Trouble`.
"""

import json
import logging
import os
import re
import sys
import threading
from collections import Counter
from collections.abc import Callable
from contextvars import ContextVar
from datetime import UTC, datetime

from weightrelay.errors import BadConfig
from weightrelay.runtime.clock import now_s

logger = logging.getLogger("weightrelay")

LEVEL_VARIABLE = "WEIGHTRELAY_LOG"
# The number of the engine that a task works for, on a host that has several.
SERVER = ContextVar[int | None]("server", default=None)

_LEVELS = ("debug", "info", "warning", "error")
_BARE = re.compile(r"[!#-<>-\[\]-~]+")  # Anything else could forge a field, or a line.
_NOT_EXTRA = {*vars(logging.makeLogRecord({})), "message", "asctime"}
_BURST, _WINDOW_S = 10, 60.0


class Logfmt(logging.Formatter):
    def __init__(self) -> None:
        super().__init__()
        self.node = ""
        self.version: Callable[[], object] = lambda: None  # for events that name none

    def format(self, record: logging.LogRecord) -> str:
        time = datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds")
        fields = {
            "time": time.replace("+00:00", "Z"),
            "level": record.levelname.lower(),
            "node": self.node,
            "server": SERVER.get(),
            "version": self.version() or None,
            "logger": None if record.name == logger.name else record.name,
            "msg": record.getMessage(),
            **{key: value for key, value in vars(record).items() if key not in _NOT_EXTRA},
            "traceback": self.formatException(record.exc_info) if record.exc_info else None,
        }
        return " ".join(f"{key}={_quoted(str(v))}" for key, v in fields.items() if v is not None)


class Damper(logging.Filter):
    """A thousand damaged pieces make ten lines, the last of which says that more may follow."""

    def __init__(self) -> None:
        super().__init__()
        self._said = Counter[object]()
        self._until_s = 0.0

    def filter(self, record: logging.LogRecord) -> bool:
        if now_s() > self._until_s:
            self._said, self._until_s = Counter(), now_s() + _WINDOW_S
        # Other libraries put the particulars in `msg` too.
        kind = record.pathname, record.lineno, record.name == logger.name and record.msg
        self._said[kind] += 1
        if self._said[kind] == _BURST:
            record.muted_for_s = round(self._until_s - now_s())
        return self._said[kind] <= _BURST


FORMAT = Logfmt()


def log_level() -> str:
    level = os.environ.get(LEVEL_VARIABLE, "info").lower()
    if level not in _LEVELS:
        raise BadConfig(f"set {LEVEL_VARIABLE} to one of {', '.join(_LEVELS)}")
    return level


def start_logging(node: str) -> None:
    """For a process that is a node. A trainer's logging is its own."""
    level = log_level()
    FORMAT.node = node
    handler = logging.StreamHandler()
    handler.setFormatter(FORMAT)
    if level != "debug":
        handler.addFilter(Damper())
    logging.basicConfig(handlers=[handler], force=True)
    logger.setLevel(level.upper())
    logging.captureWarnings(True)
    sys.excepthook = lambda _, error, __: _log_crash(error)
    threading.excepthook = lambda crash: _log_crash(crash.exc_value)


def _log_crash(error: BaseException | None) -> None:
    logger.critical("crashed: %r", error, exc_info=error)


def _quoted(text: str) -> str:
    return text if _BARE.fullmatch(text) else json.dumps(text)
