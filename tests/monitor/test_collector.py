from weightrelay.monitor.collector import make_readable
from weightrelay.monitor.fleet import FleetStatus, StoreReport
from weightrelay.protocol.reports import MAX_TEXT


def test_nothing_that_a_store_writes_can_command_a_terminal() -> None:
    text = "\x1b[2J\x9b2J" * MAX_TEXT
    store = StoreReport(name="store-1", hash=text, state=text, reason=text, bucket_trouble=text)
    make_readable(FleetStatus(stores=[store]), {})
    for shown in (store.hash, store.state, store.reason, store.bucket_trouble):
        assert shown and shown.isprintable() and len(shown) <= MAX_TEXT
