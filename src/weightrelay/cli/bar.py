"""One line of progress for a person at a terminal. It leaves no trace, and scripts never see it."""

import sys
from collections.abc import Iterator
from contextlib import contextmanager
from typing import TYPE_CHECKING

from weightrelay.runtime import progress
from weightrelay.runtime.clock import now_s

if TYPE_CHECKING:
    from rich.table import Table


@contextmanager
def showing_progress() -> Iterator[None]:
    if not sys.stderr.isatty():
        yield
        return
    # These take 30 ms to import, which a script has no reason to spend.
    from rich.console import Console
    from rich.live import Live

    with (
        progress.watching() as job,
        Live(
            get_renderable=lambda: _line(job.stage),
            console=Console(stderr=True),
            transient=True,
            redirect_stdout=False,
        ),
    ):
        yield


def _line(stage: progress.Stage) -> "Table":
    from rich.filesize import decimal
    from rich.progress_bar import ProgressBar
    from rich.table import Table

    size, done, spent_s = stage.size_bytes, stage.done_bytes, now_s() - stage.began_at_s
    figures = f"{decimal(done)} of {decimal(size)}" if size else f"{spent_s:.0f} s"
    if done:
        rate = done / spent_s
        figures += f", {decimal(round(rate))}/s, {(size - done) / rate:.0f} s left"
    line = Table.grid(padding=(0, 1))
    line.add_row(stage.what, ProgressBar(size or None, done, width=16), figures)
    return line
