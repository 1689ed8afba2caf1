import time

import pytest

from weightrelay.monitor.collector import make_readable
from weightrelay.monitor.fleet import FleetStatus, StoreReport
from weightrelay.protocol.reports import MAX_TEXT


def test_nothing_that_a_store_writes_can_command_a_terminal() -> None:
    text = "\x1b[2J\x9b2J" * MAX_TEXT
    store = StoreReport(name="store-1", hash=text, state=text, reason=text, bucket_trouble=text)
    make_readable(FleetStatus(stores=[store]), {})
    for shown in (store.hash, store.state, store.reason, store.bucket_trouble):
        assert shown and shown.isprintable() and len(shown) <= MAX_TEXT


@pytest.mark.parametrize("mark", ":[")
def test_no_text_costs_much_more_to_show_than_plain_words(mark: str) -> None:
    def cost_s(text: str) -> float:
        stores = [StoreReport(name="store-1", reason=text) for _ in range(50)]
        began_s = time.thread_time()
        make_readable(FleetStatus(stores=stores), {})
        return time.thread_time() - began_s

    hostile_s, plain_s = (min(cost_s(it * MAX_TEXT) for _ in range(9)) for it in (mark, "a"))
    assert hostile_s < 5 * plain_s
