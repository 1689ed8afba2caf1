"""Nodes, commands and readers of releases that can't work together, and whom a reader believes."""

import asyncio
import os
import socket
from collections.abc import Iterator
from pathlib import Path
from unittest.mock import patch

import msgspec
import numpy as np
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from msgspec.structs import replace

import weightrelay
from tests.cluster.kit import http, send
from tests.net.test_client import plain_client
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.net.compatibility import HEADERS, OtherRelease
from weightrelay.net.membership import with_members
from weightrelay.release import PROTOCOL, RELEASE
from weightrelay.worker.attachment import Attachment
from weightrelay.worker.grants import Grant, Greeting, socket_path

WORKER = "us-worker-1"
(HEADER,) = HEADERS
OTHERS = [{}, {HEADER: str(PROTOCOL + 1)}, {HEADER: "two"}]


@pytest.fixture(scope="module")
def local(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with LocalCluster(tmp_path_factory.mktemp("releases"), 1, 1, Settings(), relays=1) as local:
        with weightrelay.Publisher(local.config_path) as publisher:
            local.wait_for_version(publisher.publish({"w": np.ones(4)}).number)
        yield local


@pytest.mark.parametrize("name", ["store-1", "us-relay-1"])
@pytest.mark.parametrize("headers", OTHERS)
def test_a_node_refuses_another_release_in_words_that_any_release_shows(
    local: LocalCluster, name: str, headers: dict[str, str]
) -> None:
    reply = send(local.probe(name), "GET", "/report", headers=headers)
    assert reply.status == 426
    assert f"the server runs weightrelay {RELEASE}" in reply.json["error"]
    older = "server" if headers.get(HEADER, "").isdigit() else "caller"
    assert reply.json["error"].startswith(f"incompatible releases, so upgrade the {older}")
    assert "incompatible releases" in local.log_path(name).read_text()
    assert send(local.probe(name), "GET", "/report").status == 200


def test_outsiders_need_no_number(local: LocalCluster) -> None:
    for name in ("store-1", "us-relay-1", WORKER):
        for path in ("/healthz", "/readyz", "/status", "/metrics"):
            assert send(local.probe(name), "GET", path, headers={}).status == 200
    assert http(local, WORKER, "/rollout", b'{"prompt": "hi", "max_tokens": 1}').status == 200


@pytest.mark.parametrize("headers", OTHERS)
def test_a_client_believes_no_reply_of_another_release(headers: dict[str, str]) -> None:
    async def answer(request: web.BaseRequest) -> web.Response:
        assert request.headers[HEADER] == str(PROTOCOL)
        await request.content.read()
        return web.Response(headers=headers)

    async def call() -> None:
        async with RawTestServer(answer) as server, plain_client() as client:
            address = f"{server.host}:{server.port}"
            refused = f"^{address}: incompatible releases, .* runs weightrelay {RELEASE}"
            for body in (b"small", bytes(2 << 20)):
                with pytest.raises(OtherRelease, match=refused):
                    await client.request(address, "PUT", "/", body, timeout_s=60)
            with pytest.raises(OtherRelease, match=refused):
                async with client.connect(address, "/", 60):
                    pass

    asyncio.run(call())


def test_a_reader_of_another_release_gets_no_pin(local: LocalCluster) -> None:
    with (
        patch("weightrelay.worker.attachment.PROTOCOL", PROTOCOL + 1),
        pytest.raises(weightrelay.Stale, match="incompatible releases"),
        weightrelay.attach(local.config_path, WORKER).pin(),
    ):
        pass
    with socket.socket(socket.AF_UNIX) as link, socket_path(local.cluster.shm_dir(WORKER)) as path:
        link.connect(path)
        with link.makefile("rb") as lines:
            taken_for_the_grant = msgspec.json.decode(lines.readline(), type=Grant)
    assert "incompatible releases" in str(taken_for_the_grant.refusal)


def test_a_reader_gets_no_pin_from_another_cluster_of_the_same_name(
    local: LocalCluster, tmp_path: Path
) -> None:
    own, config = local.cluster, tmp_path / "cluster.toml"
    stores = [replace(it, address=f"b{at}.lab:1") for at, it in enumerate(own.stores)]
    config.write_text(
        replace(own, etcd=["b0.lab:2"], stores=stores, relays=[], workers=[]).to_toml()
    )
    worker = weightrelay.attach(config, WORKER)
    with pytest.raises(weightrelay.Stale, match="belongs to another cluster"), worker.pin():
        pass
    # The same reader goes on if its file says that the servers have moved, even all but one.
    config.write_text(replace(own, etcd=["b0.lab:2"], stores=stores).to_toml())
    with worker.pin() as weights:
        assert weights.version == 1


def test_a_name_or_an_id_tells_clusters_apart_whose_servers_have_the_same_addresses(
    local: LocalCluster,
) -> None:
    own = replace(local.cluster, id="1")
    others = [replace(own, id="2"), replace(own, cluster="other"), replace(own, id=None), own]
    assert [Greeting.of(own).is_of(it) for it in others] == [False, False, True, True]
    with pytest.raises(weightrelay.BadConfig, match="that of another cluster"):
        with_members(own, others[0], None)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
@pytest.mark.parametrize("planted", ["folder", "socket"])
def test_a_reader_believes_only_the_worker_s_user(local: LocalCluster, planted: str) -> None:
    """Each folder has the true worker's buffers, and one has a link to its socket."""
    true, folder = local.cluster.shm_dir(WORKER), local.cluster.shm_dir(planted)
    folder.mkdir()
    for path in true.iterdir():
        if (planted, path.name) != ("socket", "socket"):
            (folder / path.name).symlink_to(path)
    with socket.socket(socket.AF_UNIX) as listener:
        if planted == "folder":
            os.chown(folder, 12345, 12345)
        else:
            with socket_path(folder) as name:
                listener.bind(name)
            os.seteuid(12345)
            try:
                listener.listen()
            finally:
                os.seteuid(0)
        with (
            pytest.raises(weightrelay.Stale, match="is user 12345's"),
            Attachment(local.cluster, planted).pin(),
        ):
            pass
    if planted == "folder":
        security = replace(local.cluster.security, worker_user=12345)
        with Attachment(replace(local.cluster, security=security), planted).pin() as weights:
            assert weights.version == 1
    for path in folder.iterdir():
        path.unlink()
    folder.rmdir()
