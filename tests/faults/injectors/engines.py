"""Faults of the engine behind a gateway. See `tests.faults.engine`."""

import re
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import product

from tests.faults.rig import ENGINE, Broken, Rig, confirm, within

SERVER_FAULTS = "restart", "freeze", "fail-load", "hang-load", "die-in-patch", "freeze-in-patch"
_PATIENCE_S = 30


@contextmanager
def engine_failing(rig: Rig, worker: str, how: str) -> Iterator[None]:
    """It restarts first, so that the fault bites without waiting for a version."""
    home, log = rig.local.data_dir(worker), rig.local.log_path(worker)
    folders = [home / f"server-{it}" for it in range(len(ENGINE.servers))] or [home]

    def complaints() -> int:
        return len(re.findall(r'level=error .*?msg="the engine', log.read_text(errors="replace")))

    before = complaints()
    for name, folder in product((how, "restart"), folders):
        (folder / name).touch()
    try:
        noticed = within(ENGINE.load_timeout_s + 5, lambda: complaints() > before)
        confirm(noticed, "the worker said nothing of its engine")
        yield
    finally:
        for folder in folders:
            (folder / how).unlink(missing_ok=True)


@contextmanager
def server_failing(rig: Rig, worker: str, number: int, how: str) -> Iterator[None]:
    """Fails one of a worker's engines. The fault lasts until the others are two versions on."""
    flag = rig.local.data_dir(worker) / f"server-{number}" / how
    log, said = rig.local.log_path(worker), rf'level=error .*?server={number} .*?msg="the engine'

    def complaints() -> int:
        return len(re.findall(said, log.read_text(errors="replace")))

    before = complaints()
    flag.touch()
    try:
        noticed = within(_PATIENCE_S, lambda: complaints() > before)
        confirm(noticed, "the worker said nothing of that engine")
        head = rig.publishes.head
        yield
        within(_PATIENCE_S, lambda: rig.local.status(worker)["version"] >= head + 2)
    finally:
        flag.unlink(missing_ok=True)

    def is_back() -> bool:
        own = (status := rig.local.status(worker))["servers"][number]
        return not own["reason"] and own["version"] == status["version"]

    if not within(_PATIENCE_S, is_back):
        raise Broken(f"server {number} of {worker} has not come back")
