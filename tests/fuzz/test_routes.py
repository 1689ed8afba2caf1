"""Real nodes get damaged requests from callers with good credentials, and damaged replies."""

import asyncio
import contextlib
import gzip
import random
import socket
import ssl
import tempfile
import threading
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from unittest.mock import patch

import msgspec
import pytest
from hypothesis import given
from msgspec.structs import replace

import weightrelay
from tests.cluster.kit import Trainer, files_of
from tests.fuzz.examples import INPUTS, examples
from tests.fuzz.metered import Metered
from tests.fuzz.mutator import Mutator
from tests.fuzz.targets import LAYOUT, REPORT, forged_manifest, in_json, packed
from tests.fuzz.values import distort
from tests.net.stand_in import NUMBER_LINE, send_raw
from tests.waiting import wait_until
from weightrelay.codec import envelope
from weightrelay.codec.pack import Pack
from weightrelay.codec.piece import (
    MAX_PIECE_BYTES,
    Attempt,
    Item,
    PieceName,
    decode_piece,
    encode_piece,
)
from weightrelay.config import Cluster, Settings, StoreNode, split_address
from weightrelay.errors import PinRevoked, Stale, Unavailable, WeightRelayError
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol import messages
from weightrelay.protocol.address import Address
from weightrelay.protocol.announcements import (
    Block,
    FromSource,
    Hello,
    PendingVersion,
    Refusal,
    Request,
    Series,
    Stalled,
    locate,
)
from weightrelay.protocol.election import Ballot, Candidacy
from weightrelay.protocol.log import Keyframe
from weightrelay.protocol.manifest import Manifest
from weightrelay.protocol.messages import Replicate
from weightrelay.protocol.replica import Host, PinQuestion
from weightrelay.protocol.reports import Publication
from weightrelay.protocol.restarts import Restart
from weightrelay.protocol.signed_head import HeadQuery
from weightrelay.storage import requests
from weightrelay.weights.header import encode_header
from weightrelay.worker.grants import Greeting, socket_path

STORE, RELAY, WORKER = "store-1", "us-relay-1", "us-worker-1"
SEGMENTS = ["..", "%2e%2e", "..%2fseen", "%2fetc%2fpasswd", "%00", "%ff", "9" * 19, "k0", "p999"]
HEADERS = [
    *("Content-Encoding: gzip", "Content-Encoding: deflate", "Content-Encoding: br"),
    *("Transfer-Encoding: chunked", "Expect: 100-continue", "Expect: nothing", "Range: bytes=9-"),
    *("Upgrade: websocket\r\nConnection: upgrade", "Content-Type: a/b; charset=\xff", "Host: ["),
]


@dataclass
class Fleet:
    local: Metered
    trainer: Trainer
    manifest: Manifest
    piece: bytes

    def __post_init__(self) -> None:
        self.keys = Keyring(self.local.cluster, Role.TRAINER)
        worker = Keyring(self.local.cluster, Role.WORKER)
        self.callers = {STORE: self.keys, RELAY: worker, WORKER: worker}
        self.api_key = self.local.rollout_credentials()[1]["Authorization"]

    def __repr__(self) -> str:
        return "Fleet"

    def tls(self, name: str) -> ssl.SSLContext:
        tls = self.callers.get(name, self.keys).client_context(Role.STORE)
        assert tls is not None
        return tls

    def signed(self, sealed: bytes) -> bytes:
        return envelope.seal([sealed[: -envelope.TRAILER_BYTES]], self.keys.sign)

    def assert_unharmed(self) -> None:
        for name in self.local.names:
            assert self.local.running(name)
            assert "Traceback" not in self.local.log_path(name).read_text(errors="replace")
        for name in (STORE, RELAY, WORKER):
            held = {path.name for path in self.local.data_dir(name).iterdir()}
            history = set() if name == WORKER else {"history", "history.partial"}
            owner = {"cluster", "workers", "workers.partial"} if "relay" in name else set()
            owner |= {"registries", "registries.partial"} if name == STORE else set()
            owner |= {"origin", "origin.partial"} if name == STORE else set()
            owner |= {"seen-copy", "seen-copy.partial", "links"} if name == STORE else set()
            assert held <= {"attempts", "partial", "seen", "seen.partial", *history, *owner}
        assert {path.name for path in (self.local.dir / "data").iterdir()} == set(self.local.names)
        self.trainer.assert_served(self.trainer.publish().number)
        self.local.assert_cheap()


def _manifest_of(local: Metered, version: int) -> Manifest:
    [path, *_] = [p for n in (1, 2) for p in files_of(local, f"store-{n}", version, "manifest")]
    return Manifest(path.read_bytes())


@pytest.fixture(scope="module")
def fleet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Fleet]:
    folder = tmp_path_factory.mktemp("routes")
    with Metered(folder, 1, 1, Settings(cutoff_s=3.0), relays=1) as local:
        trainer = Trainer(local, size_bytes=200_000)
        with trainer.publisher:
            trainer.assert_served(trainer.publish(2).number)
            piece = next(p for n in (1, 2) for p in files_of(local, f"store-{n}", 2, "p0"))
            local.read_meters()
            yield Fleet(local, trainer, _manifest_of(local, 2), piece.read_bytes())


def call(fuzz: Mutator, fleet: Fleet, name: str) -> tuple[str, str, bytes]:
    real, spare = fleet.manifest, replace(fleet.manifest.attempt, version=9999)
    calls = [("GET", path, b"") for path in ("/status", "/metrics", "/readyz")]
    calls += [("GET", "/subscribe/worker", b""), ("GET", f"/chunks/{real.attempt}/0", b"")]
    if name == WORKER:
        rollout = {"prompt": "hi", "max_tokens": 2, "token_interval_s": 0.0}
        return fuzz.choose([*calls, *[("POST", "/rollout", in_json(fuzz, rollout))] * 9])
    calls += [("GET", "/report", b""), ("GET", "/history/9/9", b"")]
    if name == RELAY:
        query = packed(fuzz, HeadQuery(bytes(32), 0, True, "127.0.0.1:9", report=REPORT))
        candidacy = Candidacy("replica", Host("host", "127.0.0.1:9", "~mlp"), claims=False)
        calls.append(("POST", "/replica", packed(fuzz, candidacy)))
        calls.append(("POST", "/goodbye", packed(fuzz, REPORT.condition)))
        calls.append(("POST", "/restart", packed(fuzz, Restart("worker", 2))))
        return fuzz.choose([*calls, *[("POST", "/head", query)] * 3])
    wish = Replicate(fuzz.choose([real.attempt, spare]), Keyframe(real.entry, 9, compacted=True))
    calls += [
        ("GET", "/notifications/0", b""),
        ("GET", f"/manifests/{real.attempt}", b""),
        ("PUT", "/pending", packed(fuzz, PendingVersion(spare, real.attempt))),
        ("GET", "/inventory", b""),
        ("GET", "/links/0", b""),
        ("PUT", "/history", packed(fuzz, Publication.of(real, 0.5, 1.0, {"commit": 1.0}))),
        ("POST", "/head", fuzz.edit(bytes(32))),
        ("POST", "/replicate", packed(fuzz, wish)),
    ]
    return fuzz.choose(calls)


def request(fuzz: Mutator, fleet: Fleet, name: str) -> bytes:
    part = fuzz.choose(["body", "body", "path", "headers", "bytes"])
    method, path, body = call(fuzz, fleet, name)
    headers = ["Host: node", NUMBER_LINE.decode().strip(), f"Authorization: {fleet.api_key}"]
    if part == "path":
        segments = path.split("/")
        at = fuzz.below(len(segments))
        segments[at] = fuzz.choose([*SEGMENTS, fuzz.edit(segments[at].encode()).decode("latin-1")])
        path = "/".join(segments)
    if part == "headers":
        headers.append(fuzz.choose(HEADERS))
        chunked = b"%x\r\n%s\r\n0\r\n\r\n" % (len(body), body)
        body = fuzz.maybe_edit(fuzz.choose([body, gzip.compress(body), chunked]))
    if "chunked" not in headers[-1]:
        headers.append(f"Content-Length: {len(body)}")
    head = "\r\n".join([f"{method} {path} HTTP/1.1", *headers, "", ""]).encode("latin-1")
    return (fuzz.edit(head) if part == "bytes" else head) + body


def first_bytes(fleet: Fleet, name: str, sent: bytes) -> bytes:
    """Nothing, if the node hangs up or rightly waits: for more bytes, for a commit or for
    tokens."""
    address = split_address(fleet.local.address(name))
    with (
        socket.create_connection(address, 30) as plain,
        fleet.tls(name).wrap_socket(plain, server_hostname=address[0]) as link,
        contextlib.suppress(OSError),
    ):
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        link.settimeout(0.2)
        link.sendall(sent)
        return link.recv(4096)
    return b""


@pytest.mark.parametrize("name", [STORE, RELAY, WORKER])
def test_no_request_harms_a_node(fleet: Fleet, name: str) -> None:
    statuses = set()

    @examples(120)
    @given(INPUTS)
    def send(data: bytes) -> None:
        sent = request(Mutator(data), fleet, name)
        reply = first_bytes(fleet, name, sent)
        statuses.add(reply[9:12])
        assert reply[9:12] != b"500", sent

    send()
    assert {b"200", b"400"} <= statuses
    fleet.assert_unharmed()


def test_nor_does_one_about_commits_room_or_a_replica(fleet: Fleet) -> None:
    host = Host("host", "127.0.0.1:9", "1/2")
    calls: list[tuple[str, str, str, object]] = [
        (STORE, "POST", "/confirm?disk", fleet.manifest.entry),
        (STORE, "POST", "/mark", None),
        (STORE, "POST", "/vote", Ballot("us", "us-relay-1")),
        (STORE, "GET", "/room/{}", None),
        (STORE, "GET", "/committed/{}", None),
        (RELAY, "GET", "/committed/{}", None),
        (RELAY, "POST", "/goodbye?address=a.lab:{}", replace(REPORT.condition, state="restarting")),
        (WORKER, "POST", "/replica/pin", PinQuestion(host, (1, "hash"))),
        (WORKER, "POST", "/replica/idle", host),
    ]

    @examples(120)
    @given(INPUTS)
    def send(data: bytes) -> None:
        name, method, path, sample = (fuzz := Mutator(data)).choose(calls)
        path, body = path.format(fuzz.choose(["0", "1", *SEGMENTS])), packed(fuzz, sample)
        head = f"{method} {path} HTTP/1.1\r\nHost: node\r\nContent-Length: {len(body)}\r\n"
        sent = head.encode() + NUMBER_LINE.strip() + b"\r\n\r\n" + body
        statuses.add(status := first_bytes(fleet, name, sent)[9:12])
        assert status != b"500", sent

    statuses: set[bytes] = set()
    send()
    assert {b"200", b"400"} <= statuses
    fleet.assert_unharmed()


def upload(fuzz: Mutator, fleet: Fleet) -> tuple[Item, bytes]:
    """It is signed, under a name of its own, so that it spoils no real version."""
    real, spare = fleet.manifest, replace(fleet.manifest.attempt, version=9999)
    other = Manifest.make(
        spare, real.base, real.layout, real.chunk_hashes, real.pieces.values(), {}
    )
    name = PieceName(spare, 0)
    uploads: list[tuple[Item, bytes]] = [
        (name, fuzz.edit(encode_piece(name, 0, decode_piece(fleet.piece).coded))),
        (spare, forged_manifest(fuzz, other)),
    ]
    item, data = fuzz.choose(uploads)
    return item, fleet.signed(data)


def test_no_upload_or_read_of_an_item_harms_a_store(fleet: Fleet) -> None:
    address = fleet.local.address(STORE)

    async def talk(fuzz: Mutator) -> None:
        item, data = upload(fuzz, fleet)
        wanted = PieceName(fleet.manifest.attempt, 0, fuzz.choose([False, True]))
        asked: list[tuple[str, object]] = [
            (requests.PUT_PATH, requests.Put.of([(item, len(data))])),
            (requests.GET_PATH, requests.Get(*locate(wanted), fuzz.choose([b"", b"\x80"]))),
        ]
        path, first = fuzz.choose(asked)
        async with Client(fleet.local.cluster, fleet.keys) as client:
            async with client.connect(address, path, 30, data_bytes=1 << 20) as channel:
                with contextlib.suppress(Unavailable, TimeoutError):  # It hangs up, or waits.
                    await send_raw(channel, packed(fuzz, [first]))
                    await asyncio.wait_for(requests.receive(channel), 0.2)
            with contextlib.suppress(WeightRelayError):
                await requests.put(client, address, Pack.of({item: data}))

    @examples(40)
    @given(INPUTS)
    def send(data: bytes) -> None:
        asyncio.run(talk(Mutator(data)))

    send()
    fleet.assert_unharmed()


def batch_from_subscriber(fuzz: Mutator, attempt: Attempt) -> bytes:
    """True messages about what the node holds, with false fields or else damaged."""
    series = Series(attempt, compacted=fuzz.below(4) == 0)
    true = [Hello("127.0.0.1:9"), Stalled(series, b"\xff"), Request(series, 0), Request(series, 1)]
    if fuzz.below(4) == 0:
        return packed(fuzz, true)
    rng = random.Random(fuzz.take(8))
    batch = [distort(it, rng)[0] if rng.random() < 0.6 else it for it in true]
    return messages.encode(batch * fuzz.choose([1, 1, 1, 50]))


@pytest.mark.parametrize(
    ("name", "role"),
    [
        (STORE, Role.STORE),
        (STORE, Role.RELAY),
        (RELAY, Role.RELAY),
        (RELAY, Role.WORKER),
        (WORKER, Role.WORKER),
    ],
)
def test_no_subscriber_harms_a_node(fleet: Fleet, name: str, role: Role) -> None:
    cluster, heard = fleet.local.cluster, set[type]()
    # Each earlier test has published a version, and a worker holds only the recent ones.
    head = _manifest_of(fleet.local, max(fleet.trainer.history)).attempt

    async def subscribe(fuzz: Mutator) -> None:
        async with (
            Client(cluster, Keyring(cluster, role)) as client,
            client.connect(
                fleet.local.address(name), f"/subscribe/{role}", 30, data_bytes=MAX_PIECE_BYTES
            ) as channel,
        ):
            with contextlib.suppress(Unavailable):  # It hangs up on what is malformed.
                for _ in range(3):
                    await send_raw(channel, batch_from_subscriber(fuzz, head))
                await channel.send(
                    [last := Request(Series(Attempt(99, 99, 99), compacted=True), 99)]
                )
                told: list[FromSource] = []
                while Refusal(last.series, last.position) not in told:
                    told = await channel.receive(list[FromSource])
                    heard.update(map(type, told))

    @examples(40)
    @given(INPUTS)
    def send(data: bytes) -> None:
        with contextlib.suppress(ConnectionError):
            asyncio.run(asyncio.wait_for(subscribe(Mutator(data)), 60))

    def has_reached_a_reply() -> bool:
        send()
        return Block in heard

    send()
    if (name, role) == (RELAY, Role.WORKER) and Block not in heard:
        # A relay unchokes two workers in a round, and it may hang up on both before it replies.
        wait_until(has_reached_a_reply, "a reply to a fuzzed worker")
    assert Block in heard
    fleet.assert_unharmed()


def test_a_body_is_neither_unpacked_nor_held_beyond_its_limit(fleet: Fleet) -> None:
    def status(body: bytes, header: str = "Accept: */*") -> bytes:
        lines = ["POST /rollout HTTP/1.1", "Host: node", f"Authorization: {fleet.api_key}", header]
        head = "\r\n".join([*lines, f"Content-Length: {len(body)}", "", ""])
        for _ in range(50):  # A busy machine may be too slow for `first_bytes`.
            if reply := first_bytes(fleet, WORKER, head.encode() + body):
                break
        return reply[9:12]

    assert status(gzip.compress(b'{"prompt": "hi"}'), "Content-Encoding: gzip") == b"400"
    assert status(b" " * (2 << 20)) == b"413"


def test_no_reader_harms_a_worker(fleet: Fleet) -> None:
    @examples(60)
    @given(INPUTS)
    def attach(data: bytes) -> None:
        fuzz = Mutator(data)
        with socket.socket(socket.AF_UNIX) as link, contextlib.suppress(ConnectionError):
            with socket_path(fleet.local.cluster.shm_dir(WORKER)) as path:
                link.connect(path)
            link.sendall(fuzz.take(fuzz.below(20)) * fuzz.choose([1, 5000]))
            if fuzz.below(2):
                link.shutdown(fuzz.choose([socket.SHUT_RD, socket.SHUT_WR]))
            link.recv(fuzz.choose([0, 1, 4096]))

    attach()
    fleet.assert_unharmed()


def tiny_cluster(address: str, folder: str = ".") -> Cluster:
    stores = [StoreNode(name=name, address=address, machine=name) for name in "ab"]
    return Cluster(cluster="test", etcd=["a:1"], stores=stores, settings=Settings(shm_dir=folder))


@examples(150)
@given(INPUTS)
def test_no_reply_harms_a_client(data: bytes) -> None:
    fuzz = Mutator(data)
    body = in_json(fuzz, {"error": "no"})
    framed = fuzz.choose(
        [
            b"Content-Length: %d\r\n\r\n%s" % (len(body), body),
            b"Content-Length: 999999999999999\r\nContent-Encoding: gzip\r\n\r\n" + body,
            b"Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n" % (len(body), body),
            b"Set-Cookie: a=b; Max-Age=9; Expires=Sun, 06 Nov 1994 08:49:37 GMT\r\n\r\n" + body,
        ]
    )
    status = fuzz.choose([200, 200, 101, 100, 204, 301, 404, 409, 503])
    reply = fuzz.edit(b"HTTP/1.1 %d OK\r\nLocation: /\r\n%s" % (status, NUMBER_LINE + framed))

    async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer):
            await reader.readuntil(b"\r\n\r\n")
            writer.write(reply)

    async def ask() -> None:
        async with await asyncio.start_server(answer, "127.0.0.1") as server:
            address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
            cluster = tiny_cluster(address)
            async with Client(cluster, Keyring(cluster, Role.RELAY)) as client:
                with contextlib.suppress(WeightRelayError):
                    await client.request(address, "GET", "/", timeout_s=0.3)
                with contextlib.suppress(WeightRelayError, TimeoutError):
                    async with asyncio.timeout(0.3), client.connect(address, "/", 0.3) as channel:
                        await channel.receive(list[FromSource])

    asyncio.run(ask())


@pytest.mark.parametrize(
    "address",
    [
        *(
            "a:99999",
            "a:0",
            "[:]:1",
            "[1.2.3.4]:1",
            "[::1.2]:1",
            "999.1.1.1:1",
            "1.2.3:1",
            "0x7f:1",
        ),
        *("xn--:1", "xn--a:1", "xn--999999999:1", "-:1", "_.:1", ".".join(["a" * 63] * 4) + ":1"),
    ],
)
def test_no_address_in_a_relay_s_advice_harms_a_worker(address: str) -> None:
    async def ask() -> None:
        cluster = tiny_cluster("a:1")
        async with Client(cluster, Keyring(cluster, Role.WORKER)) as client:
            with pytest.raises(WeightRelayError):
                await client.request(msgspec.convert(address, Address), "GET", "/", timeout_s=0.3)
            with pytest.raises(WeightRelayError):
                async with client.connect(address, "/", 0.3):
                    pass
            assert not client.is_suspect(address), "it remembers whatever it is told"

    # Names fail as they would for a resolver, without one being asked.
    real = partial(socket.getaddrinfo, flags=socket.AI_NUMERICHOST)
    with patch("socket.getaddrinfo", lambda host, port, *_, **__: real(host, port)):
        asyncio.run(ask())


@examples(150)
@given(INPUTS)
def test_no_grant_harms_a_reader_or_leads_it_out_of_the_worker_s_folder(data: bytes) -> None:
    fuzz, name = Mutator(data), "0123456789abcdef.safetensors"
    grant = {"version": 1, "hash": "ab", "file": fuzz.choose([name, "../escape"]), "refusal": None}
    line, weights = in_json(fuzz, grant), encode_header(LAYOUT) + bytes(LAYOUT.size_bytes)
    with tempfile.TemporaryDirectory() as root, socket.socket(socket.AF_UNIX) as server:
        cluster, config = tiny_cluster("a:2", root), Path(root, "cluster.toml")
        config.write_text(cluster.to_toml())
        (folder := cluster.shm_dir("worker")).mkdir()
        (folder / name).write_bytes(fuzz.maybe_edit(weights))
        Path(root, "escape").write_bytes(weights)
        with socket_path(folder) as path:
            server.bind(path)
        server.listen()

        def answer() -> None:
            with server.accept()[0] as link:
                link.sendall(
                    msgspec.json.encode(Greeting.of(cluster)) + b"\n" + line + b"\nsound\n"
                )

        threading.Thread(target=answer, daemon=True).start()
        with (
            contextlib.suppress(Stale, PinRevoked),
            weightrelay.attach(config, "worker").pin() as w,
        ):
            assert w.path.resolve().parent == folder.resolve()
