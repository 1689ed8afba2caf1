"""A member of etcd that has yet to start: what it shows the others, and what it sees of them."""

import contextlib
import ssl
import time
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple, TypeVar

from weightrelay.config import Cluster, join_address, load_cluster, split_address
from weightrelay.errors import BadConfig, Unavailable
from weightrelay.machine import etcd
from weightrelay.machine.peer_port import ASK_S, look_at, showing
from weightrelay.machine.peers import (
    NO_LEADER,
    Peer,
    Running,
    Waiting,
    majority_of,
    unheard,
    why_not_next,
)
from weightrelay.machine.probe import Probe
from weightrelay.net.keyring import tls_context
from weightrelay.runtime.logging import logger

T = TypeVar("T")

POLL_S = 0.5
_SHOWN_POLLS = 3  # A member whose turn it is stays so long, for the others to see its log.
# One that has failed stays longer than that, or a sound one might never get to pass it over.
_SHOWN_POLLS_AFTER_FAILING = 9


class Look(NamedTuple):
    cluster: Cluster
    others: list[etcd.Member]
    peers: dict[str, Peer]  # what they show, by peer address
    through: Probe | None  # one of them, if they have a majority that works


class Turn:
    def __init__(self, config: Path, own: etcd.Member, permit_path: Path) -> None:
        self._config, self._own, self._permit_path = config, own, permit_path
        self._said = ""
        self._polls_as_next = 0
        self.tls(ssl.PROTOCOL_TLS_SERVER)

    def wait(self, state: Callable[[], Waiting], start: Callable[[Look], T | None]) -> T:
        """Shows `state` to the others, and looks at them until `start` gives something."""
        self._said, self._polls_as_next, lasts = "", 0, dict[str, tuple[int, int]]()
        self._permit_path.unlink(missing_ok=True)  # It was for another wait.
        host, port = split_address(self._own.peer_address)
        with showing(state, self._own.listen_ip or host, port, self.tls):
            while True:
                cluster, others = self.read_config()
                peers = {it.peer_address: look_at(self.probe(it.peer_address)) for it in others}
                _recall_logs(peers, lasts)
                if result := start(Look(cluster, others, peers, self._in_majority(others, peers))):
                    self._permit_path.unlink(missing_ok=True)
                    return result
                time.sleep(POLL_S)

    def has_come(self, peers: dict[str, Peer], own: Waiting, is_disk_current: bool = False) -> bool:
        """Whether it may start, though the others have no majority. Ask at each look."""
        is_next = self._is_next(peers | {self._own.peer_address: own}, is_disk_current)
        self._polls_as_next = self._polls_as_next + 1 if is_next else 0
        return self._polls_as_next > (_SHOWN_POLLS_AFTER_FAILING if own.failures else _SHOWN_POLLS)

    def read_config(self) -> tuple[Cluster, list[etcd.Member]]:
        cluster = load_cluster(self._config)
        if self._own.address not in cluster.etcd:
            raise BadConfig(f"{self._config} no longer lists {self._own.address}")
        return cluster, [
            replace(self._own, name=address, address=address, peer_address=self._peer_at(address))
            for address in cluster.etcd
            if address != self._own.address
        ]

    def probe(self, address: str) -> Probe:
        return Probe(address, self.tls(ssl.PROTOCOL_TLS_CLIENT))

    def tls(self, protocol: int) -> ssl.SSLContext | None:
        """The files are read for each use, since keys may be rotated while a member waits."""
        if (keys := self._own.keys_dir) is None:
            return None
        try:
            context = tls_context(protocol, keys / "etcd/tls.pem", keys / "trust/etcd-ca.pem")
        except OSError as error:
            raise BadConfig(
                f"can't load {keys}/{{trust,etcd}} ({error}): copy them from where `init` ran"
            ) from None
        context.verify_mode = ssl.CERT_REQUIRED
        return context

    def say(self, text: str) -> None:
        if text != self._said:
            self._said = text
            logger.info(text)

    def _in_majority(self, others: list[etcd.Member], peers: dict[str, Peer]) -> Probe | None:
        """One of a majority whose members have each just applied a write, and so all before it."""
        running = [it for it in others if isinstance(peers[it.peer_address], Running)]
        needed, current = majority_of(len(others) + 1), []
        for other in running if len(running) >= needed else ():
            with contextlib.suppress(Unavailable):
                probe = self.probe(other.address)
                # There is no such key, and even a full etcd takes a deletion.
                probe.ask("/v3/kv/deleterange", {"key": etcd.encode("/weightrelay")}, ASK_S)
                current.append(probe)
        return current[0] if len(current) >= needed else None

    def _is_next(self, peers: dict[str, Peer], is_disk_current: bool = False) -> bool:
        if silent := unheard(self._own.peer_address, peers):
            waits = f"etcd waits to hear from {', '.join(silent)}"
            if len(peers) - len(silent) < majority_of(len(peers)):
                self.say(waits)
                return False
            if not (self._permit_path.exists() or is_disk_current):
                self.say(
                    f"{waits}, which alone would have the last commits if a disk here is an old"
                    " copy. Start it. To go on without it, and accept that risk, do this"
                    f" on each machine that says so: touch {self._permit_path}"
                )
                return False
        own = self._own.peer_address
        failing = [at for at, it in peers.items() if isinstance(it, Waiting) and it.failures]
        if failing:
            self._ask_for_commits(peers)
        if reason := why_not_next(own, peers):
            if reason.endswith(NO_LEADER):  # It lasts if the disk of one of them hangs.
                risk = f"{reason}, or to take a write. One of them"
            elif own in failing or why_not_next(own, peers | dict.fromkeys(failing)):
                self.say(f"etcd waits, as {reason}")
                return False
            else:
                risk = f"{', '.join(failing)} can't start, and"
            if not self._permit_path.exists():
                self.say(
                    f"etcd waits, as {risk} may alone have the last commits. If that lasts, mend"
                    f" it or, to accept that risk: touch {self._permit_path}"
                )
                return False
        self.say("etcd starts from its own disk, as no member that waits has a longer log")
        return True

    def _ask_for_commits(self, peers: dict[str, Peer]) -> None:
        """A member that has had a leader since its start tells its commit index without one."""
        for other in self.read_config()[1]:
            if isinstance(peer := peers.get(other.peer_address), Running):
                with contextlib.suppress(Unavailable):
                    status = self.probe(other.address).ask_json("/v3/maintenance/status", {}, ASK_S)
                    index = int(status.get("raftIndex", 0))
                    peers[other.peer_address] = Running(
                        peer.cluster_id, peer.voters, peer.last, index
                    )

    def _peer_at(self, address: str) -> str:
        """Every member's two ports are as far apart as this one's."""
        host, port = split_address(address)
        apart = split_address(self._own.peer_address)[1] - split_address(self._own.address)[1]
        return join_address(host, port + apart)


def _recall_logs(peers: dict[str, Peer], lasts: dict[str, tuple[int, int]]) -> None:
    """A member that runs doesn't show its log, so `lasts` keeps what it showed while it waited."""
    for address, peer in peers.items():
        if isinstance(peer, Waiting):
            lasts[address] = peer.disk.last if peer.disk else (0, 0)
        elif isinstance(peer, Running) and address in lasts:
            peers[address] = Running(peer.cluster_id, peer.voters, lasts[address])
