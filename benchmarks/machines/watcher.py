"""Runs beside one node, and looks at it from outside."""

import contextlib
import http.client
import json
import re
import socket
import ssl
import subprocess
import threading
import time
from collections import Counter
from itertools import cycle
from pathlib import Path

from prometheus_client.parser import text_string_to_metric_families

from benchmarks.machines.clock import read_offset
from benchmarks.machines.records import (
    PROMPTS,
    TOKENS,
    Answered,
    Checked,
    Counted,
    Started,
    append,
    digest_of,
)
from weightrelay.config import Cluster, Node, find_node, split_address
from weightrelay.errors import Unavailable, WeightRelayError
from weightrelay.io.keys.keyring import Keyring, Role
from weightrelay.local.probe import Probe
from weightrelay.worker.attachment import Attachment

ROLLOUT_EVERY_S = 0.05  # and so the resolution of the times
_CHECK_AFTER_S = 4.0  # Hashing takes the core, so it waits until the others have the version too.
_COUNTERS = {
    "sent_bytes": ("weightrelay_sent_bytes_total", None),
    "link_bytes": ("weightrelay_link_bytes_total", None),
    "relay_requests": ("weightrelay_requests_total", "relay"),
    "worker_requests": ("weightrelay_requests_total", "worker"),
    "cpu_s": ("process_cpu_seconds_total", None),
}


class Watcher:
    def __init__(self, cluster: Cluster, name: str, clock: str, record: Path) -> None:
        self._cluster, self._name, self._clock, self._record = cluster, name, clock, record
        self._attachment = Attachment(cluster, name)
        self._outcomes = Counter[str]()
        self._received = Counter[tuple[str, str]]()  # by connection
        self._names = _names_by_address(cluster)

    def run(self) -> None:
        append(self._record, Started(self._name, time.time()))
        keys = self._cluster.keys_dir
        assert keys is not None
        headers = {"Authorization": f"Bearer {(keys / 'client/api-key').read_text().strip()}"}
        tls = ssl.create_default_context(cafile=keys / "trust/ca.pem")
        link = Probe(find_node(self._cluster.workers, self._name).address, tls).connect(60)
        last: dict[str, object] = {}
        version = 0
        for prompt in cycle(PROMPTS):
            time.sleep(ROLLOUT_EVERY_S)
            if not (answer := self._ask(link, headers, prompt)):
                continue
            if last.get(prompt) != (said := (answer.version, answer.hash, answer.tokens)):
                last[prompt] = said
                append(self._record, answer)
            if answer.version != version:
                version = answer.version
                threading.Timer(_CHECK_AFTER_S, self._check).start()

    def _ask(
        self, link: http.client.HTTPConnection, headers: dict[str, str], prompt: str
    ) -> Answered | None:
        try:
            body = json.dumps({"prompt": prompt, "max_tokens": TOKENS}).encode()
            link.request("POST", "/rollout", body, headers)
            reply = link.getresponse()
            said = json.loads(reply.read())
        except (OSError, http.client.HTTPException):
            link.close()
            self._outcomes["failed"] += 1
            return None
        self._outcomes["answered" if reply.status == 200 else "refused"] += 1
        if reply.status != 200:
            return None
        what = (said["version"], said["hash"], said["tokens"])
        return Answered(self._name, time.time(), prompt, *what)

    def _check(self) -> None:
        with contextlib.suppress(
            WeightRelayError
        ):  # The report counts the checks that are missing.
            offset = read_offset(self._clock)
            with self._attachment.pin() as weights:
                digest = digest_of(weights.tensors)
            outcomes, self._outcomes = self._outcomes, Counter()
            fed = self._newly_received()
            append(
                self._record, Checked(self._name, weights.version, digest, offset, outcomes, fed)
            )

    def _newly_received(self) -> dict[str, int]:
        listing = subprocess.check_output(["ss", "-tinHO4"], text=True)
        found = re.findall(r"(\S+:\d+) +(\S+:\d+) .*bytes_received:(\d+)", listing)
        before, self._received = self._received, Counter({(a, b): int(n) for a, b, n in found})
        fed = Counter[str]()
        for (_, peer), size_bytes in (self._received - before).items():
            if self._names.get(peer, self._name) != self._name:
                fed[self._names[peer]] += size_bytes
        return fed


def _names_by_address(cluster: Cluster) -> dict[str, str]:
    names = {}
    for node in [*cluster.relays, *cluster.workers]:
        host, port = split_address(node.address)
        with contextlib.suppress(OSError):  # The configuration may list machines yet to come.
            names[f"{socket.gethostbyname(host)}:{port}"] = node.name
    return names


def count_forever(cluster: Cluster, name: str, record: Path) -> None:
    nodes: list[Node] = [*cluster.stores, *cluster.relays]
    node = find_node(nodes, name)
    role = Role.STORE if node in cluster.stores else Role.RELAY
    probe = Probe(node.address, Keyring(cluster, Role.OPERATOR).client_context(role))
    while True:
        with contextlib.suppress(Unavailable):
            totals = _totals(probe.ask("/metrics").decode())
            append(record, Counted(name, time.time(), totals))
        time.sleep(1)


def _totals(metrics: str) -> dict[str, float]:
    samples = [s for family in text_string_to_metric_families(metrics) for s in family.samples]
    return {
        key: sum(s.value for s in samples if s.name == name and s.labels.get("caller") == caller)
        for key, (name, caller) in _COUNTERS.items()
    }
