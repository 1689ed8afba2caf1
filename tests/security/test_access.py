"""Every kind of credential against every route of every role, etcd's two ports included."""

import asyncio
import http.client
import ssl
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.cluster.kit import Trainer, files_of, put, send
from tests.conftest import Launch
from tests.net.by_hand import status_of
from tests.stored import Stored
from weightrelay import Publisher
from weightrelay.codec.piece import Item, decode_piece, encode_piece
from weightrelay.config import (
    Cluster,
    EngineSettings,
    Settings,
    StoreNode,
    WorkerNode,
    split_address,
)
from weightrelay.errors import Corrupt, Unavailable, WeightRelayError
from weightrelay.local.launcher import LocalCluster
from weightrelay.machine.probe import Probe
from weightrelay.net.authority import Authority
from weightrelay.net.client import Client
from weightrelay.net.compatibility import HEADERS
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol.manifest import Manifest
from weightrelay.storage import requests

ROLES = {"trainer", "store", "relay", "worker", "operator", "prometheus"}
ETCD_IDENTITIES = {"trainer/etcd.pem", "store/etcd.pem", "etcd/tls.pem"}
IDENTITIES = {f"{role}/tls.pem" for role in ROLES} | ETCD_IDENTITIES
STRANGERS = {"nobody", "api key", "wrong api key", *(f"foreign {name}" for name in IDENTITIES)}
CALLERS = IDENTITIES | STRANGERS

ATTEMPT = "9-9-0000000000000009"
CHUNK = f"GET /chunks/{ATTEMPT}/0"
MANIFEST = f"GET /manifests/{ATTEMPT}"
READS = [MANIFEST, CHUNK]
PUT_ITEMS, GET_PIECES = f"GET {requests.PUT_PATH}", f"GET {requests.GET_PATH}"
SUBSCRIBE = {role: f"GET /subscribe/{role}" for role in ROLES}
HEALTH = ["GET /healthz", "GET /readyz"]
WATCH = ["GET /status", "GET /metrics"]
WRITES = [
    PUT_ITEMS,
    "GET /inventory",
    "PUT /pending",
    "POST /mark",
    "GET /capacity/1",
]
AMONG_HOSTS = ["GET /replica/follow", "POST /replica/read", "POST /replica/rollout"]
AMONG_HOSTS += ["POST /replica/pin", "POST /replica/idle"]
REPORTS = ["GET /report", "GET /history/1/1"]
REGISTRY = ["GET /registry", "PUT /registry"]
DELETES = [f"DELETE /manifests/{ATTEMPT}", f"DELETE /pieces/{ATTEMPT}/p0", "PUT /head"]
CHANNELS = [*SUBSCRIBE.values(), PUT_ITEMS, GET_PIECES, "GET /replica/follow"]
ROUTES = [
    *(*READS, GET_PIECES, *SUBSCRIBE.values(), *HEALTH, *WATCH, *WRITES, *DELETES),
    *(*REPORTS, "PUT /history", "POST /goodbye", "GET /room/1", "POST /room"),
    *("POST /head", "GET /notifications/0", "POST /replicate", "POST /rollout"),
    *("POST /confirm", "GET /mark", "POST /forget", "GET /committed/1", "GET /trainer"),
    *(*REGISTRY, "GET /links/0"),
    *(*AMONG_HOSTS, "POST /replica", "POST /vote", "POST /restart"),
]


def grant(routes: list[str], *callers: str) -> set[tuple[str, str]]:
    return {
        (f"{caller}/tls.pem" if caller in ROLES else caller, route)
        for caller in callers
        for route in routes
    }


# From docs/security.md. Whatever is not here must be refused.
GRANTED = {
    "store-1": grant(HEALTH, *ROLES)
    | grant(WATCH, *ROLES - {"worker"})
    | grant([*READS, "POST /head", "GET /notifications/0"], "trainer", "store", "relay", "operator")
    | grant([*REPORTS, "GET /committed/1"], "trainer", "store", "relay", "operator")
    | grant(["GET /trainer"], "trainer", "store", "relay", "operator")
    | grant([GET_PIECES], "trainer", "operator")
    | grant([SUBSCRIBE["store"]], "store")
    | grant(["GET /mark"], "trainer", "store", "operator")
    | grant(REGISTRY, "relay")
    | grant([SUBSCRIBE["relay"], "POST /vote"], "relay")
    | grant(["POST /replicate", "POST /confirm", "GET /room/1", "GET /links/0"], "trainer", "store")
    | grant([*WRITES, "PUT /history", "POST /room"], "trainer"),
    "us-relay-1": grant(HEALTH + WATCH, *ROLES)
    | grant([MANIFEST, CHUNK, GET_PIECES, "POST /head", "GET /committed/1"], "relay", "worker")
    | grant([SUBSCRIBE["relay"]], "relay")
    | grant(REPORTS, "trainer", "store", "relay", "operator")
    | grant(["POST /forget"], "operator")
    | grant([SUBSCRIBE["worker"], "POST /goodbye", "POST /replica", "POST /restart"], "worker"),
    "us-worker-1": grant(HEALTH, *ROLES, "nobody", "api key", "wrong api key")
    | grant(WATCH, *ROLES, "api key")
    | grant([SUBSCRIBE["worker"], CHUNK, *AMONG_HOSTS], "worker")
    | grant(["POST /rollout"], "api key"),
}


@pytest.fixture(scope="module")
def local(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with LocalCluster(tmp_path_factory.mktemp("access"), 1, 1, Settings(), relays=1) as local:
        Authority(foreign(local.cluster)).create()
        trainer = Trainer(local)
        with trainer.publisher:
            trainer.assert_served(trainer.publish().number)
        yield local


def foreign(cluster: Cluster) -> Cluster:
    """The same names and addresses, under another authority."""
    return replace(cluster, security=replace(cluster.security, keys_dir="foreign"))


def context(identity: Path | None) -> ssl.SSLContext:
    """An attacker's, who doesn't care whom they have reached."""
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    if identity:
        tls.load_cert_chain(identity)
    return tls


def credentials(local: LocalCluster, caller: str) -> tuple[ssl.SSLContext, dict[str, str]]:
    if caller.endswith(".pem"):
        folder = "foreign" if caller.startswith("foreign") else "keys"
        return context(local.dir / folder / caller.split()[-1]), {}
    keys = {"api key": "keys", "wrong api key": "foreign"}
    if caller not in keys:
        return context(None), {}
    key = (local.dir / keys[caller] / "client/api-key").read_text().strip()
    return context(None), {"Authorization": f"Bearer {key}"}


def reached(local: LocalCluster, address: str, caller: str, routes: list[str]) -> set[str]:
    """The routes whose handlers ran. Ours answer in JSON when they fail, and the router doesn't."""
    tls, headers = credentials(local, caller)
    headers |= HEADERS
    found = set()
    with closing(Probe(address, tls).connect(30)) as connection:
        for route in routes:
            method, path = route.split()
            if route in CHANNELS and status_of(address, tls, path) in (200, 503):
                found.add(route)
            try:
                connection.request(method, path, None if method == "GET" else b"{}", headers)
                reply = connection.getresponse()
                reply.read()
            except (OSError, http.client.HTTPException):
                connection.close()
                continue
            is_ours = reply.headers.get_content_type() == "application/json"
            if reply.status == 200 or (is_ours and reply.status not in (401, 403)):
                found.add(route)
    return found


@pytest.mark.parametrize("name", GRANTED)
def test_each_route_admits_only_the_callers_that_it_should(local: LocalCluster, name: str) -> None:
    admitted = {
        (caller, route)
        for caller in CALLERS
        for route in reached(local, local.address(name), caller, ROUTES)
    }
    assert admitted == GRANTED[name]


def test_the_monitor_answers_nobody_who_has_no_credentials(tmp_path: Path) -> None:
    with LocalCluster(tmp_path, 0, 0, monitor=True) as local:
        address, routes = local.address("monitor"), [*HEALTH, *WATCH, "GET /"]
        assert not reached(local, address, "nobody", routes)
        for caller in ("api key", "operator/tls.pem"):
            assert reached(local, address, caller, routes) == set(routes)


def test_only_an_api_key_reaches_an_engine(launch: Launch) -> None:
    local = launch(engine=EngineSettings(kind="standin"))
    Authority(foreign(local.cluster)).create()
    rollouts = ["POST /v1/completions", "POST /v1/chat/completions", "GET /v1/models"]
    rollouts += ["POST /v1/completions/decode", "POST /v1/chat/completions/decode"]
    rollouts += ["POST /v1/completions/resume", "POST /v1/chat/completions/resume"]
    address, routes = local.address("us-worker-1"), [*rollouts, *READS, *WRITES]
    admitted = {(it, route) for it in CALLERS for route in reached(local, address, it, routes)}
    assert admitted == grant(rollouts, "api key") | grant([CHUNK], "worker")


@pytest.mark.parametrize(("port", "route"), [(0, "POST /v3/kv/txn"), (1, "GET /members")])
def test_only_the_trainer_and_stores_reach_etcd(local: LocalCluster, port: int, route: str) -> None:
    host, client_port = split_address(local.address("etcd-1"))
    address, routes = f"{host}:{client_port + port}", [route, "GET /version"]
    admitted = {caller: reached(local, address, caller, routes) for caller in CALLERS}
    assert admitted == {
        caller: set(routes) if caller in ETCD_IDENTITIES else set() for caller in CALLERS
    }


@pytest.mark.parametrize("name", ["etcd-1", *GRANTED])
@pytest.mark.parametrize("posing_as", ["etcd", "store", "relay", "worker"])
def test_a_node_passes_only_for_its_own_role(
    local: LocalCluster, name: str, posing_as: str
) -> None:
    address = local.address(name)
    node = WorkerNode(name="it", region="us", address=address)
    cluster = replace(
        local.cluster,
        etcd=[address] * (posing_as == "etcd"),
        stores=[StoreNode(name="it", address=address)] * (posing_as == "store"),
        relays=[node] * (posing_as == "relay"),
        workers=[node] * (posing_as == "worker"),
    )

    async def ask() -> None:
        async with Client(cluster, Keyring(cluster, Role.TRAINER)) as client:
            await client.request(address, "GET", "/metrics", timeout_s=30)

    if posing_as in name:
        asyncio.run(ask())
    else:
        with pytest.raises(Unavailable, match="certificate"):
            asyncio.run(ask())


@pytest.mark.parametrize("name", ["etcd-1", *GRANTED])
def test_no_node_answers_without_tls(local: LocalCluster, name: str) -> None:
    assert not Probe(local.address(name)).answers("/health" if "etcd" in name else "/healthz")


@pytest.mark.parametrize("header", ["", "Bearer", "Bearer ", "Basic {}", "{}", "Bearer {}0"])
def test_a_rollout_needs_the_very_api_key(local: LocalCluster, header: str) -> None:
    key = (local.dir / "keys/client/api-key").read_text().strip()
    worker = Probe(local.address("us-worker-1"), context(None))
    headers = {"Authorization": header.format(key)}
    reply = send(worker, "POST", "/rollout", b'{"prompt": "hi"}', headers)
    assert (reply.status, reply.headers["WWW-Authenticate"]) == (401, "Bearer")


def test_what_is_in_the_trust_folder_is_no_api_key(local: LocalCluster) -> None:
    digest = (local.dir / "keys/trust/api-keys.sha256").read_text().strip()
    worker = Probe(local.address("us-worker-1"), context(None))
    assert send(worker, "GET", "/status", None, {"Authorization": f"Bearer {digest}"}).status == 401


def test_a_store_takes_nothing_that_the_trainer_did_not_sign(local: LocalCluster) -> None:
    """The trainer's certificate alone is not enough, and nor is a store's signing key."""
    sign = Keyring(local.cluster, Role.STORE).sign
    [path, *_] = [p for n in (1, 2, 3) for p in files_of(local, f"store-{n}", 1, "manifest")]
    real, piece = Manifest(path.read_bytes()), decode_piece(Stored(path.parent / "p0").read_bytes())
    forged = Manifest.make(
        real.attempt, None, real.layout, real.chunk_hashes, real.pieces.values(), {}, sign
    )
    forgeries: list[tuple[Item, bytes]] = [
        (real.attempt, forged.encoded),
        (piece.name, encode_piece(piece.name, 0, piece.coded, sign)),
    ]
    for item, body in forgeries:
        with pytest.raises(Corrupt, match="not signed"):
            put(local.cluster, item, body)


@pytest.mark.parametrize("role", ["relay", "worker", "operator", "prometheus"])
def test_other_credentials_cannot_publish_even_from_the_trainer_s_folder(
    local: LocalCluster, tmp_path: Path, role: str
) -> None:
    keys, own = local.dir / "keys", tmp_path / "keys/trainer"
    own.mkdir(parents=True)
    (tmp_path / "keys/trust").symlink_to(keys / "trust")
    (own / "signing.key").write_text("00" * 32)
    for name in ("tls.pem", "etcd.pem"):
        (own / name).symlink_to(keys / role / "tls.pem")
    cluster = replace(local.cluster, root_dir=".", settings=Settings(publish_timeout_s=0.5))
    (tmp_path / "cluster.toml").write_text(cluster.to_toml())
    with pytest.raises(WeightRelayError):
        Publisher(tmp_path / "cluster.toml")


def test_nothing_that_a_node_writes_is_open_to_other_users(local: LocalCluster) -> None:
    folders = [*map(local.data_dir, GRANTED), local.cluster.shm_dir("us-worker-1")]
    paths = [*folders, *(path for folder in folders for path in folder.rglob("*"))]
    assert [path for path in paths if path.stat().st_mode & 0o007] == []
