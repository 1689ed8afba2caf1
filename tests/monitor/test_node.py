"""How often the monitor looks while its page is in view."""

import pytest

from weightrelay.monitor.fleet import FleetStatus, WorkerReport
from weightrelay.monitor.node import survey_pause_s


@pytest.mark.parametrize("count", [0, 60, 300, 900])
def test_surveys_leave_an_idle_link_quiet_and_the_page_fresh(count: int) -> None:
    found = FleetStatus()
    found.workers = [WorkerReport(name=f"w{n}", region="eu") for n in range(count)]
    assert (1000 + 15 * count) / (pause_s := survey_pause_s(found)) < 3000
    assert pause_s <= 5
