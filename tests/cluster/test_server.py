import asyncio
import socket
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from unittest.mock import Mock

import pytest
import uvloop
from aiohttp import web

from tests.cluster.kit import Train
from tests.conftest import Launch
from weightrelay.config import Cluster, Node, Security, split_address
from weightrelay.net.access import ANYONE
from weightrelay.net.authority import Authority
from weightrelay.net.keyring import Keyring, Role
from weightrelay.net.server import serving
from weightrelay.net.transport import listening
from weightrelay.runtime.tasks import cancel
from weightrelay.runtime.unexpected import report_loop_error


def test_a_call_that_is_given_up_during_its_handshake_is_not_logged_as_a_crash(
    tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    security = Security(keys_dir=str(tmp_path / "keys"))
    cluster = Cluster(cluster="c", etcd=["127.0.0.1:1"], security=security, stores=[])
    Authority(cluster).create()
    keys, name = Keyring(cluster, Role.STORE), Role.STORE.host_name

    async def give_up_after(turns: int) -> None:
        """The other end answers between any two turns of the loop, as it does for a busy node."""
        ours, theirs = socket.socketpair()
        theirs.setblocking(False)
        loop, tls, server = (
            asyncio.get_running_loop(),
            keys.client_context(Role.STORE),
            keys.server_context(),
        )
        assert server
        calling = asyncio.create_task(
            loop.create_connection(asyncio.Protocol, sock=ours, ssl=tls, server_hostname=name)
        )
        with server.wrap_socket(theirs, server_side=True, do_handshake_on_connect=False) as far:
            for _ in range(turns):
                await asyncio.sleep(0)
                with suppress(OSError):
                    far.do_handshake()
            await cancel([calling])
            await asyncio.sleep(0)

    async def scenario() -> None:
        loop = asyncio.get_running_loop()
        loop.set_exception_handler(report_loop_error)
        for turns in range(1, 8):
            await give_up_after(turns)
        loop.call_soon(lambda: 1 / 0)
        await asyncio.sleep(0)

    uvloop.run(scenario())
    assert [record.exc_info[0] for record in caplog.records if record.exc_info] == [
        ZeroDivisionError
    ]


def test_a_peer_that_hangs_up_during_the_handshake_is_no_crash(launch: Launch) -> None:
    local = launch(regions=0)
    close_notify = bytes([21, 3, 3, 0, 2, 1, 0])
    for first_words in (b"", b"\x16\x03\x01", close_notify, b"GET / HTTP/1.1\r\n\r\n"):
        with socket.create_connection(split_address(local.address("store-1"))) as caller:
            caller.sendall(first_words)
            caller.shutdown(socket.SHUT_WR)
            with suppress(ConnectionError):
                while caller.recv(4096):
                    pass
    local.stop("store-1")
    assert "handshake" not in local.log_path("store-1").read_text()


def test_tls_needs_no_room_for_temporary_files(
    launch: Launch, train: Train, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    local = launch()
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path / "nowhere"))
    trainer = train(local)
    trainer.assert_served(trainer.publish().number)


def test_a_request_that_ends_just_as_a_stop_gives_up_on_it_is_no_crash(
    caplog: pytest.LogCaptureFixture,
) -> None:
    node, entered = Node(name="node", address="127.0.0.1:0"), asyncio.Event()
    cluster = Cluster(cluster="c", etcd=[], stores=[])

    async def slow(_: web.Request) -> web.Response:
        entered.set()
        # A busy loop, which finds this request due and the stop's patience over in the same turn.
        asyncio.get_running_loop().call_later(0.05, time.sleep, 0.3)
        await asyncio.sleep(0.1)
        return web.Response()

    async def scenario() -> None:
        service = Mock(routes=lambda: {(ANYONE,): [web.get("/", slow)]})
        async with serving(cluster, node, Keyring(cluster, Role.TRAINER), service) as port:
            _, caller = await asyncio.open_connection("127.0.0.1", port)
            caller.write(b"GET / HTTP/1.1\r\nHost: node\r\n\r\n")
            await entered.wait()
        caller.close()

    uvloop.run(scenario())
    assert not [record for record in caplog.records if record.exc_info]


def test_what_may_cross_the_link_is_sent_with_bbr_whatever_the_host_s_default() -> None:
    sysctl = Path("/proc/sys/net/ipv4")
    private = ["unshare", "--map-root-user", "--net", "sh", "-c"]
    with_reno = f"echo reno > {sysctl}/tcp_congestion_control"
    is_allowed = "bbr" in (sysctl / "tcp_allowed_congestion_control").read_text()
    if not is_allowed or subprocess.run([*private, with_reno], capture_output=True).returncode:
        pytest.skip("this needs BBR, and a network namespace")
    script = "from tests.net.congestion import main; main()"
    command = [*private, f'{with_reno} && ip link set lo up && exec "$0" -c "$1"']
    used = subprocess.check_output([*command, sys.executable, script], text=True)
    assert used.split() == ["http=bbr", "channel=reno", "link=bbr"]


def test_a_caller_that_comes_just_as_a_node_stops_is_no_crash() -> None:
    crashes: list[object] = []

    async def stop_as_one_calls() -> None:
        asyncio.get_running_loop().set_exception_handler(lambda _, crash: crashes.append(crash))
        with socket.socket() as caller:
            async with listening("127.0.0.1:0", Mock(), asyncio.Protocol) as port:
                await asyncio.sleep(0)
                caller.connect(("127.0.0.1", port))
                await asyncio.sleep(0)  # The loop sees the caller in the turn that this stops in.

    uvloop.run(stop_as_one_calls())
    assert not crashes
