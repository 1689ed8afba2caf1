"""A worker's place on its router's list, and the requests that are wrapped to get through one."""

import asyncio
import json
from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest.mock import AsyncMock, Mock, patch

import pytest
from aiohttp import web
from aiohttp.test_utils import BaseTestServer, make_mocked_request
from aiohttp.test_utils import TestServer as Server
from msgspec.structs import asdict

from weightrelay import Workers
from weightrelay.client.envelope import FIELD, wrap
from weightrelay.config import Cluster, WorkerNode, parse_cluster
from weightrelay.errors import BadConfig, Rejected, Stale
from weightrelay.monitor.fleet import FleetStatus, WorkerReport, risks
from weightrelay.protocol.reports import Condition
from weightrelay.rollouts.balancer import Balancer
from weightrelay.runtime.tasks import first_of
from weightrelay.worker import listing
from weightrelay.worker.serving.routers import accepts_progress, unwrap

CLUSTER = """
cluster = "lab"
etcd = ["a:1"]
stores = [{name = "s1", address = "a:2"}, {name = "s2", address = "b:2"}]
relays = [{name = "r1", address = "c:3", region = "eu"}]
"""
ENGINE = 'engine = {kind = "standin"}\n'
OWN = "http://host:7405"


def cluster_with(lines: str) -> Cluster:
    return parse_cluster(CLUSTER + lines, Path("cluster.toml"))


def fake_router(listed: dict[str, bool]) -> web.Application:
    async def answer(request: web.Request) -> web.Response:
        if request.method == "POST":
            listed[(await request.json())["url"]] = True
        elif request.method == "DELETE":
            del listed[request.match_info["url"]]
        workers = [{"url": url, "is_healthy": is_healthy} for url, is_healthy in listed.items()]
        return web.json_response({"workers": workers})

    app = web.Application()
    app.add_routes([web.route("*", "/workers", answer), web.delete("/workers/{url}", answer)])
    return app


def test_a_worker_is_listed_only_while_it_serves_and_removes_the_dead() -> None:
    listed, worker = {"http://live:1": True}, Mock(check_ready=AsyncMock())

    async def until(condition: Callable[[], bool]) -> None:
        while not condition():
            await asyncio.sleep(0.005)

    async def play(own: listing.Listing, router: BaseTestServer) -> None:
        await until(lambda: OWN in listed)
        worker.check_ready.side_effect = Stale("it is cut off")
        await until(lambda: OWN not in listed)
        worker.check_ready.side_effect = None
        await until(lambda: OWN in listed)
        listed["http://dead:1"] = False
        await until(lambda: "http://dead:1" not in listed)
        await own.leave()
        await until(lambda: OWN not in listed)
        assert worker.why_unlisted() is None
        await router.close()
        await until(lambda: "or vllm-router answers" in (worker.why_unlisted() or ""))

    async def main() -> None:
        async with Server(fake_router(listed)) as server:
            cluster = cluster_with(f'{ENGINE}regions.eu.router = "{server.make_url("/")}"')
            node = WorkerNode(name="w", address="host:7402", region="eu")
            own = listing.Listing(cluster, node, worker, 7405)
            await first_of(own.run(), play(own, server))

    with patch.multiple(listing, _LOOK_EVERY_S=0.005, _CHECK_EVERY_S=0.02, _DEAD_S=0.05):
        asyncio.run(main())
    assert listed == {"http://live:1": True}


@pytest.mark.parametrize(
    ("lines", "reason"),
    [
        ('regions.eu.router = "http://r:1"', r"needs an \[engine\]"),
        (ENGINE + 'regions.us.router = "http://r:1"', "no relay is there"),
        (ENGINE + 'regions.eu.router = "r:1"', "matching regex"),
        (ENGINE + 'regions.eu.router = "http://r:99999"', "out of range"),
        (ENGINE + 'regions.eu.tunnel = "r"', "a tunnel needs router"),
        (ENGINE + 'regions.eu = {router = "http://r:1", tunnel = "\'r"}', "quotation"),
    ],
)
def test_a_mistake_in_a_regions_settings_is_named(lines: str, reason: str) -> None:
    with pytest.raises(BadConfig, match=reason):
        cluster_with(lines)


def test_status_reports_a_worker_that_serves_but_gets_no_rollouts() -> None:
    status = dict.fromkeys(("hash", "delay", "members_tag", "part"), None)
    flags = {"staging": False, "has_outdated_keys": False, "connected_s": 9}
    rest = {"version": 1, "state": "serving", "unlisted": "not on the router's list: no tunnel"}
    worker = WorkerReport(**asdict(Condition.of("w", status | flags | rest, None)))
    assert worker.reason == rest["unlisted"]
    found = [risk.detail for risk in risks(FleetStatus(workers=[worker]))]
    assert "1 worker is not on the router's list: w" in found


def test_a_wrapped_request_arrives_as_it_was_sent() -> None:
    body = {"model": "policy", "messages": [{"role": "user", "content": FIELD}], "temperature": 0.7}
    http, plain = make_mocked_request("POST", "/"), json.dumps(body | {"user": FIELD}).encode()
    assert unwrap(http, "completions", "", plain) == ("completions", "", plain)
    assert not accepts_progress(http, is_one_whole=True)
    sent = json.dumps(wrap("/chat/completions/resume", body, wants_progress=True)).encode()
    route, suffix, inner = unwrap(http, "completions", "", sent)
    assert (route, suffix, json.loads(inner)) == ("chat/completions", "/resume", body)
    assert accepts_progress(http, is_one_whole=True)


@pytest.mark.parametrize("wrapped", [3, {"route": "/completions"}, {"route": "/x", "body": "{}"}])
def test_a_malformed_envelope_is_rejected(wrapped: Any) -> None:
    sent = json.dumps({FIELD: wrapped}).encode()
    with pytest.raises(Rejected):
        unwrap(make_mocked_request("POST", "/"), "completions", "", sent)


def test_a_router_gets_rollouts_by_its_number_of_workers() -> None:
    balancer = Balancer()
    for url, count in {"http://a": 3, "http://b": 1, "http://c": 0}.items():
        balancer.hear_router(url, count, 0.0)
    for _ in range(8):
        balancer.running[str(balancer.choose(0.0))] += 1
    assert balancer.running == {"http://a": 6, "http://b": 2}


def test_workers_at_a_url_say_what_they_lack() -> None:
    with pytest.raises(BadConfig, match="give min_version"):
        Workers("http://127.0.0.1:1/v1").generate(["a"], max_tokens=1)
    for given in [], ["router:30000"], "http://router/v2":
        with pytest.raises(BadConfig, match="each router's URL"):
            Workers(given)
