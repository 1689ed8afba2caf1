"""Faults of the engine behind a gateway. See `tests.faults.engine`."""

import re
from collections.abc import Iterator
from contextlib import contextmanager

from tests.faults.rig import ENGINE, Rig, confirm, within


@contextmanager
def engine_failing(rig: Rig, worker: str, how: str) -> Iterator[None]:
    """It restarts first, so that the fault bites without waiting for a version."""
    folder, log = rig.local.data_dir(worker), rig.local.log_path(worker)

    def complaints() -> int:
        return len(re.findall(r'level=error .*?msg="the engine', log.read_text(errors="replace")))

    before = complaints()
    for name in (how, "restart"):
        (folder / name).touch()
    try:
        noticed = within(ENGINE.load_timeout_s + 5, lambda: complaints() > before)
        confirm(noticed, "the worker said nothing of its engine")
        yield
    finally:
        (folder / how).unlink(missing_ok=True)
