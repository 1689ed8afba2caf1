"""The reason for which a worker's process ended reaches `status`, until the worker serves again."""

import asyncio
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from weightrelay.codec.packing import unpack
from weightrelay.monitor.roster import Roster
from weightrelay.protocol import messages
from weightrelay.protocol.reports import RESTARTING, Condition, RegistryReport, Report
from weightrelay.relay.registry import WorkerRegistry
from weightrelay.relay.traffic import Traffic


def saying(state: str, reason: str | None = None) -> Condition:
    return Condition("w", 0, None, state, reason, False, 0)


def test_a_failure_is_shown_through_the_next_start_and_until_the_worker_serves(
    tmp_path: Path,
) -> None:
    watcher: Any = SimpleNamespace(state=SimpleNamespace(version=1), committed_at_s={})
    registry = WorkerRegistry(tmp_path, watcher, Traffic())

    def ask(state: str) -> None:
        with registry.attending("w:1", Report(saying(state))):
            pass

    def shown(lease_s: float = 15) -> tuple[str, str]:
        reply: Any = asyncio.run(registry.get_report(SimpleNamespace(query={})))  # type: ignore[arg-type]
        call = messages.decode(unpack(memoryview(reply.body), 1 << 20, ""), RegistryReport)
        report = Roster([], [call]).report("w", None, lease_s)
        return report.state, (report.reason or "").partition(";")[0]

    ask("serving")
    registry.take_goodbye(saying(RESTARTING, "no memory"), "w:1", may_run=True)
    assert shown(lease_s=0) == ("unreachable", "it last failed with: no memory")
    registry.take_goodbye(saying(RESTARTING), "w:1")
    assert shown() == ("draining", "it last failed with: no memory")
    ask("starting")
    assert shown() == ("starting", "it last failed with: no memory")
    ask("serving")
    ask("starting")
    assert shown() == ("starting", "")
