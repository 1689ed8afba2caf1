"""Holds back a member of an etcd that a lab runs, for `deploy/etcd-guard`."""

import contextlib
from pathlib import Path

from weightrelay.errors import Corrupt
from weightrelay.machine import etcd
from weightrelay.machine.peers import Waiting
from weightrelay.machine.turn import Turn
from weightrelay.machine.wal import read_disk, wal_files
from weightrelay.protocol import messages


def hold_back(config: Path, own: etcd.Member) -> None:
    def beside(name: str) -> Path:
        return own.data_dir.with_name(f"{own.data_dir.name}.{name}")

    turn = Turn(config, own, beside("accept-loss"))
    if not wal_files(own.data_dir):  # The others may be waiting to hear that it has nothing.
        permit = beside("may-start-empty")
        turn.wait(
            lambda: Waiting("empty", []), lambda _: permit.exists() or wal_files(own.data_dir)
        )
        return
    # No guard sees etcd exit. So a start has failed if the log has not grown since.
    disk, failures = read_disk(own.data_dir), 0
    with contextlib.suppress(OSError, Corrupt):
        last = messages.decode(beside("last-start").read_bytes(), Waiting)
        failures = last.failures + 1 if last.disk == disk else 0
    state = Waiting(None, [], disk, failures)
    turn.wait(lambda: state, lambda look: look.through or turn.has_come(look.peers, state))
    with contextlib.suppress(OSError):  # etcd's user may have only the data's own folder.
        beside("last-start").write_bytes(messages.encode(state))
