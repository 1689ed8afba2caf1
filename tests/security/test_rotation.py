"""From `init` through a whole rotation, with the trainer publishing and rollouts running."""

import http.client
import json
import shutil
import ssl
import threading
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from functools import partial
from itertools import islice
from pathlib import Path

import numpy as np
import numpy.typing as npt
import pytest

from tests.cluster.kit import Reply, assert_one_clear_line, cli, put, send
from tests.net.by_hand import frame, greeted
from tests.security.lab import Lab, client_tls, open_lab, repeating, rollout_credentials
from tests.waiting import wait_until
from weightrelay import Publisher
from weightrelay.codec.piece import Attempt, PieceName, encode_piece
from weightrelay.config import Settings, load_cluster
from weightrelay.errors import Corrupt
from weightrelay.local.synth import Synth
from weightrelay.machine.probe import Probe
from weightrelay.net.keyring import Keyring, Role, tls_context
from weightrelay.net.opening import Greeting
from weightrelay.protocol import messages
from weightrelay.protocol.announcements import Ping
from weightrelay.release import PROTOCOL
from weightrelay.worker.standin import generate


class Traffic:
    """A trainer and a rollout client, each with only its own machine's keys."""

    def __init__(self, lab: Lab, publisher: Publisher) -> None:
        self._lab, self._publisher = lab, publisher
        self._synth = Synth(2_000_000, 0.03, 1)
        self.history: dict[int, npt.NDArray[np.uint8]] = {}
        self.replies: list[Reply] = []
        self.keyframe = False
        self.copying = threading.Lock()  # The client reads its key only between copies.

    def publish(self) -> None:
        self._synth.step()
        version = self._publisher.publish(self._synth.tensors, keyframe=self.keyframe)
        self.history[version.number] = self._synth.data.copy()

    def roll_out(self) -> None:
        with self.copying:
            tls, headers = rollout_credentials(self._lab.folder / "client/keys")
        worker = Probe(self._lab.cluster.workers[0].address, tls)
        body = json.dumps({"prompt": "hi", "max_tokens": 4, "token_interval_s": 0.01}).encode()
        self.replies.append(send(worker, "POST", "/rollout", body, headers))

    def await_a_new_version(self) -> None:
        """One whose publish has not begun yet."""
        version = max(self.history) + 2
        wait_until(lambda: self.replies and self.replies[-1].json.get("version", 0) >= version)

    def assert_all_were_served(self) -> None:
        assert [reply.body for reply in self.replies if reply.status != 200] == []
        for reply in self.replies:
            tokens = list(islice(generate(self.history[reply.json["version"]].data, "hi"), 4))
            assert reply.json["tokens"] == tokens


def status_on(connection: http.client.HTTPConnection, headers: dict[str, str]) -> int:
    connection.request("GET", "/status", headers=headers)
    with connection.getresponse() as reply:
        reply.read()
        return reply.status


@contextmanager
def subscribed(address: str, tls: ssl.SSLContext) -> Iterator[threading.Event]:
    """A subscription that never falls silent. The event is set when the source ends it."""
    began, ended, stop = threading.Event(), threading.Event(), threading.Event()

    def keep_pinging() -> None:
        greeting = Greeting(PROTOCOL, "/subscribe/worker")
        with greeted(address, tls, greeting) as (connection, _):
            with suppress(ConnectionError, ssl.SSLError):
                while connection.recv(1 << 16):
                    began.set()
                    if stop.wait(0.1):
                        return
                    connection.sendall(frame(messages.encode([Ping()])))
            ended.set()

    thread = threading.Thread(target=keep_pinging)
    thread.start()
    try:
        wait_until(began.is_set, "the subscription")
        yield ended
    finally:
        stop.set()
        thread.join()


def test_every_key_is_replaced_without_one_refusal_and_the_old_ones_then_open_nothing(
    tmp_path: Path,
) -> None:
    with (
        open_lab(tmp_path, Settings(cutoff_s=6.0, shm_dir="shm")) as lab,
        Publisher(lab.config("trainer")) as publisher,
    ):
        old, traffic = tmp_path / "leaked/keys", Traffic(lab, publisher)
        shutil.copytree(lab.vault, old.parent)
        traffic.publish()
        tls, old_api_key = rollout_credentials(old)
        worker = Probe(lab.cluster.workers[0].address, tls)
        wait_until(lambda: worker.answers("/readyz"), "the worker")
        probes = [Probe(node.address, client_tls(old, Role.STORE)) for node in lab.nodes]
        wait_until(lambda: all(probe.answers("/status") for probe in probes))
        kept_open = [(probe.connect(30), dict[str, str]()) for probe in probes]
        kept_open.append((worker.connect(30), old_api_key))
        assert {status_on(*each) for each in kept_open} == {200}

        as_worker = tls_context(
            ssl.PROTOCOL_TLS_CLIENT, old / "worker/tls.pem", old / "trust/ca.pem"
        )
        with subscribed(lab.cluster.relays[0].address, as_worker) as ended:
            with repeating(traffic.publish, traffic.roll_out):
                rotate(lab, traffic)
            wait_until(ended.is_set, "the end of the subscription with the old keys")
        traffic.assert_all_were_served()

        for connection, headers in kept_open:
            with closing(connection):
                assert status_on(connection, headers) == 401
        assert_useless(lab, old)
        assert_the_operator_still_gets_in(lab, max(traffic.history))


def rotate(lab: Lab, traffic: Traffic) -> None:
    stage = partial(cli, "rotate", f"--config={lab.vault / 'cluster.toml'}")
    assert stage("trust").returncode == 0
    with traffic.copying:
        lab.copy_trust()
    lab.restart_etcd_in_turn()
    assert_one_clear_line(stage("retire"), "rotate switch")

    assert stage("switch").returncode == 0
    with traffic.copying:
        lab.copy_roles()
    assert_one_clear_line(stage("retire"), "an old key signed it")
    traffic.keyframe = True
    traffic.await_a_new_version()
    traffic.keyframe = False
    assert_one_clear_line(stage("retire"), "weightrelay prune")
    assert cli("prune", "--config", lab.config("trainer")).returncode == 0

    assert stage("retire").returncode == 0
    with traffic.copying:
        lab.copy_trust()
    lab.restart_etcd_in_turn()
    traffic.await_a_new_version()


def assert_useless(lab: Lab, old: Path) -> None:
    new = lab.vault / "keys"
    doors = [(node.address, Role.STORE, "/status") for node in lab.nodes]
    for member in lab.members:
        doors += [(at, Role.ETCD, "/version") for at in (member.address, member.peer_address)]
    for address, peer, path in doors:
        assert Probe(address, client_tls(new, peer)).answers(path)
        assert not Probe(address, client_tls(old, peer, trusting=new)).answers(path)

    leaked, name = load_cluster(old.parent / "cluster.toml"), PieceName(Attempt(99, 9, 9), 0)
    piece = encode_piece(name, 0, [b""], Keyring(leaked, Role.TRAINER).sign)
    with pytest.raises(Corrupt, match="not signed"):
        put(lab.cluster, name, piece)
    worker_keys = Keyring(load_cluster(lab.config("eu-worker-1")), Role.WORKER)
    with pytest.raises(Corrupt):
        worker_keys.verify_store(b"a head", Keyring(leaked, Role.STORE).sign(b"a head"))


def assert_the_operator_still_gets_in(lab: Lab, head: int) -> None:
    config = f"--config={lab.config('operator')}"
    assert cli("export", config, "-o", lab.folder / "head.safetensors").returncode == 0
    assert json.loads(cli("status", config, "--json").stdout)["head"]["version"] == head
