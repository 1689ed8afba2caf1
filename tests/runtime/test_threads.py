"""Work that is kept off the event loop."""

import asyncio
import threading
from unittest.mock import Mock

import pytest

from weightrelay.runtime.threads import DaemonThread


def test_a_read_is_made_even_if_no_thread_can_start(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(threading.Thread, "start", Mock(side_effect=RuntimeError("can't start")))
    assert asyncio.run(DaemonThread().call(len, "read")) == 4
