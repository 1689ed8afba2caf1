"""How far a long job has come. Like a log, it is written whether or not anyone reads it.

The job only adds to a number. Whoever shows it looks at that in their own time.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass, field

from weightrelay.runtime.clock import now_s


@dataclass
class Stage:
    what: str
    size_bytes: int = 0  # none for a wait
    done_bytes: int = 0  # Only the thread that began the stage adds to it.
    began_at_s: float = field(default_factory=now_s)


@dataclass
class Job:
    stage: Stage


_JOB = ContextVar[Job | None]("job", default=None)


def begin(what: str, size_bytes: int = 0) -> Stage:
    """It lasts until the next begins."""
    stage = Stage(what, size_bytes)
    if job := _JOB.get():
        job.stage = stage
    return stage


@contextmanager
def watching() -> Iterator[Job]:
    """Follows this thread, and the tasks that it starts, on whichever loop."""
    token = _JOB.set(job := Job(Stage("starting")))
    try:
        yield job
    finally:
        _JOB.reset(token)
