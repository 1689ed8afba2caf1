"""A bug ends no node, and is never hidden."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import Any
from unittest.mock import Mock

import pytest
from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from tests import unexpected
from weightrelay.errors import BadConfig, Unavailable
from weightrelay.net.access import ANYONE
from weightrelay.net.server import make_app
from weightrelay.runtime import metrics
from weightrelay.runtime.retries import forever
from weightrelay.runtime.stopping import run_and_drain
from weightrelay.runtime.tasks import SingleFlight, cancel, gather_or_cancel
from weightrelay.runtime.unexpected import report_loop_error


def errors_in(scenario: Callable[[], Awaitable[object]]) -> list[str]:
    """Each that is logged has its traceback, and is counted."""

    def count() -> float | None:
        return metrics.REGISTRIES["worker"].get_sample_value("weightrelay_unexpected_errors_total")

    async def run() -> None:
        asyncio.get_running_loop().set_exception_handler(report_loop_error)
        async with asyncio.timeout(60):
            await scenario()

    before, logged = count(), list[str]()
    with unexpected.watching(logged.append):
        asyncio.run(run())
    assert before is not None and count() == before + len(logged)
    assert all("Traceback" in text for text in logged)
    return logged


async def fail(error: BaseException | None = None) -> None:
    raise error or KeyError("a bug")


@pytest.mark.parametrize("kind", [UnicodeError, MemoryError, asyncio.CancelledError])
def test_a_loop_starts_again_with_backoff(kind: type[BaseException]) -> None:
    began_s: list[float] = []

    async def work() -> None:
        began_s.append(asyncio.get_running_loop().time())
        raise kind() if len(began_s) < 4 else BadConfig("enough")

    async def scenario() -> None:
        with pytest.raises(BadConfig):
            await forever("try", work)

    assert len(errors_in(scenario)) == 3
    assert began_s[3] - began_s[2] >= 0.19


def test_a_loop_that_fails_as_it_is_stopped_still_stops() -> None:
    async def work() -> None:
        try:
            await asyncio.Event().wait()
        finally:
            await fail()

    async def scenario() -> None:
        loop = asyncio.create_task(forever("try", work))
        await asyncio.sleep(0)
        loop.cancel()
        await asyncio.wait([loop], timeout=10)
        assert loop.cancelled()

    assert len(errors_in(scenario)) == 1


def test_a_node_outlives_an_error_outside_its_loops() -> None:
    errors = [KeyError(), BadConfig("enough")]

    async def scenario() -> None:
        with pytest.raises(BadConfig):
            await run_and_drain(Mock(run=lambda: gather_or_cancel(fail(errors.pop(0)))))

    assert len(errors_in(scenario)) == 1


def test_a_bug_that_nobody_waits_for_is_reported_and_a_failure_is_not() -> None:
    async def scenario() -> None:
        flights = SingleFlight[int, None]()
        started = [flights.start(1, fail), flights.start(2, lambda: fail(Unavailable()))]
        await asyncio.wait(started)
        await cancel(started)  # It is seen again, and is counted once.
        lost = asyncio.create_task(fail())
        await asyncio.sleep(0)
        await cancel([lost])
        asyncio.get_running_loop().call_soon(lambda: 1 / 0)
        await asyncio.sleep(0)

    assert len(errors_in(scenario)) == 3


def test_an_error_that_reaches_its_caller_is_left_to_it() -> None:
    async def scenario() -> None:
        with contextlib.suppress(KeyError):
            await gather_or_cancel(fail(), asyncio.sleep(9))

    assert errors_in(scenario) == []


def test_a_bug_in_a_route_is_answered_with_500() -> None:
    async def handler(_: web.Request) -> Any:
        await fail()

    async def scenario() -> None:
        app = make_app(Mock(), Mock(), Mock(routes=lambda: {(ANYONE,): [web.get("/", handler)]}))
        async with TestClient(TestServer(app)) as client:
            assert [(await client.get(path)).status for path in ("/", "/none")] == [500, 404]

    assert len(errors_in(scenario)) == 1
