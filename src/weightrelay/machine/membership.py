"""How this machine's member of etcd may start.

Raft is safe only if a member remembers all that it has agreed to, and nothing on a machine tells an
old disk from a current one, or an emptied disk from a new one. So a member asks the others first:

- If they have a majority, it is removed and added again as a new member, whatever its disk holds.
- If it hears that they have none, and has data, it starts from that, since the log needs it.
- If every member is waiting with an empty disk, they found a new log.
- Otherwise it waits.

An empty member shows a random *ticket* at its peer port, and founds the log under that name. The
ticket is deleted once etcd has data, so no later disk can pass for a founder's. The tickets also
make the log's token, so no member of an earlier log is heard.
"""

import contextlib
import hashlib
import json
import math
import secrets
import shutil
import socket
import socketserver
import ssl
import threading
import time
from collections.abc import Iterator
from dataclasses import replace
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from typing import Any

from weightrelay.config import Cluster, join_address, load_cluster, split_address
from weightrelay.errors import BadConfig, Unavailable
from weightrelay.local import etcd
from weightrelay.local.probe import Probe
from weightrelay.net.keyring import tls_context
from weightrelay.runtime.logging import logger
from weightrelay.runtime.writing import replace_file, sync_folder

_TICKET_ROUTE = "/weightrelay/ticket"
_POLL_S = 0.5
_ASK_S = 2.0
# Members that are all running have elected a leader by then, or can't without this one.
_ELECTION_S = 15.0
# etcd removes a member at once, but adds one only if the rest have been in touch for 5 s. Between
# the two, the log needs all of the rest, so a member with data keeps its seat for that long.
_IN_TOUCH_S = 5.0


def peer_address(address: str) -> str:
    host, port = split_address(address)
    return join_address(host, port + 1)


class Membership:
    def __init__(self, config: Path, address: str, listen_ip: str, folder: Path) -> None:
        self._config = config
        self._ticket_path = folder / "ticket"
        if (keys := load_cluster(config).keys_dir) is None:
            raise BadConfig(f"`run` starts etcd only with keys: set keys_dir in {config}")
        self._keys = keys
        self._own = etcd.Member(
            folder.name, address, peer_address(address), folder / "data", keys, listen_ip
        )
        self._said = ""
        self._tls(ssl.PROTOCOL_TLS_SERVER)

    def command(self) -> list[str]:
        """Waits until the member may start."""
        self._said = ""
        ticket = None if self.has_started() else self._ticket()
        with self._showing(ticket):
            if ticket is None:
                return self._with_data()
            while not (command := self._without_data(ticket)):
                time.sleep(_POLL_S)
        return command

    def _ticket(self) -> str:
        if not self._ticket_path.exists():
            self._ticket_path.parent.mkdir(0o700, parents=True, exist_ok=True)
            name = f"{self._own.name}-{secrets.token_hex(8)}"
            replace_file(self._ticket_path, name.encode(), durable=True)
        return self._ticket_path.read_text()

    def has_started(self) -> bool:
        """Whether etcd has data. If it has, the ticket is spent."""
        has_data = any(self._own.data_dir.glob("member/wal/*.wal"))
        if has_data and self._ticket_path.exists():
            self._ticket_path.unlink()
            sync_folder(self._ticket_path.parent)
        return has_data

    def _with_data(self) -> list[str]:
        deadline_s, in_touch_at_s = time.monotonic() + _ELECTION_S, math.inf
        while True:
            cluster, others = self._read_config()
            through, now_s = self._in_majority(others), time.monotonic()
            in_touch_at_s = min(in_touch_at_s, now_s + _IN_TOUCH_S) if through else math.inf
            if through:
                if now_s >= in_touch_at_s and (command := self._join(cluster, others, through)):
                    return command
                deadline_s = time.monotonic() + _ELECTION_S
            elif 2 * (1 + sum(map(self._is_in_reach, others))) <= len(cluster.etcd):
                self._say(f"etcd waits to hear from {', '.join(it.peer_address for it in others)}")
                deadline_s = time.monotonic() + _ELECTION_S
            elif time.monotonic() > deadline_s or not self._could_elect(others):
                self._say("etcd starts from its own disk, as the others have no majority")
                return etcd.command(self._own, [self._own, *others], cluster.cluster, joining=True)
            time.sleep(_POLL_S)

    def _without_data(self, ticket: str) -> list[str] | None:
        cluster, others = self._read_config()
        if through := self._in_majority(others):
            return self._join(cluster, others, through)
        own, absent = replace(self._own, name=ticket), []
        founders = [own]
        for other in others:
            shown = self._ask_peer(other.peer_address, _TICKET_ROUTE)
            if shown and shown["ticket"] is None:
                absent.append(f"{other.peer_address} has a log, and is starting")
            elif shown and shown["members"] == sorted(cluster.etcd):
                founders.append(replace(other, name=shown["ticket"]))
            elif shown:
                absent.append(f"{other.peer_address} lists other members in its cluster.toml")
            elif listed := self._ask_peer(other.peer_address, "/members"):
                if any(it.get("name") == ticket and not it.get("clientURLs") for it in listed):
                    return self._found(own, self._members(listed))  # It saw all tickets first.
                absent.append(f"{other.peer_address} has a log but no majority")
            else:
                absent.append(f"{other.peer_address} doesn't answer, or has other keys")
        if not absent:
            return self._found(own, founders)
        self._say(
            f"etcd has no data here, and waits for the other members: {'; '.join(absent)}. Start"
            " them or, if two have lost their disks, see 'Restoring the log' in docs/operations.md"
        )
        return None

    def _found(self, own: etcd.Member, founders: list[etcd.Member]) -> list[str]:
        self._say("etcd begins a new log, as no member has one")
        token = hashlib.sha256(" ".join(sorted(it.name for it in founders)).encode()).hexdigest()
        return etcd.command(own, founders, token, joining=False)

    def _join(
        self, cluster: Cluster, others: list[etcd.Member], through: Probe
    ) -> list[str] | None:
        try:
            if not self._make_room(others, through):
                return None
            self._say("etcd joins the others as a new member, and takes the log from them")
            if not etcd.readmit(self._own, through):
                return None
            members = self._members(etcd.list_members(through))
        except Unavailable:
            return None
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(self._own.data_dir)
        members = [it for it in members if it.peer_url != self._own.peer_url]
        return etcd.command(self._own, [self._own, *members], cluster.cluster, joining=True)

    def _make_room(self, others: list[etcd.Member], through: Probe) -> bool:
        """A member at a new address takes the place of the one that is no longer configured."""
        listed = {entry["peerURLs"][0]: entry for entry in etcd.list_members(through)}
        if self._own.peer_url in listed:
            return True
        for url in listed.keys() - {other.peer_url for other in others}:
            if Probe(address := url.partition("//")[2]).listens():
                self._say(
                    f"etcd waits, as {address} is a member that {self._config} doesn't list:"
                    " stop that one if this machine replaces it, or else copy this folder again"
                )
                return False
            etcd.remove_member(listed[url], through)
        return True

    def _read_config(self) -> tuple[Cluster, list[etcd.Member]]:
        cluster = load_cluster(self._config)
        if self._own.address not in cluster.etcd:
            raise BadConfig(f"{self._config} no longer lists {self._own.address}")
        return cluster, [
            replace(self._own, name=address, address=address, peer_address=peer_address(address))
            for address in cluster.etcd
            if address != self._own.address
        ]

    def _members(self, listed: list[dict[str, Any]]) -> list[etcd.Member]:
        peers = {it["peerURLs"][0].partition("//")[2]: it.get("name") for it in listed}
        return [replace(self._own, name=name or at, peer_address=at) for at, name in peers.items()]

    def _in_majority(self, others: list[etcd.Member]) -> Probe | None:
        for other in filter(self._is_running, others):
            probe = Probe(other.address, self._tls(ssl.PROTOCOL_TLS_CLIENT))
            with contextlib.suppress(Unavailable):
                probe.ask("/health", timeout_s=_ASK_S)
                return probe
        return None

    def _could_elect(self, others: list[etcd.Member]) -> bool:
        return 2 * sum(map(self._is_running, others)) > len(others) + 1

    def _is_running(self, other: etcd.Member) -> bool:
        return bool(self._ask_peer(other.peer_address, "/members"))

    def _is_in_reach(self, other: etcd.Member) -> bool:
        return self._is_running(other) or bool(self._ask_peer(other.peer_address, _TICKET_ROUTE))

    def _ask_peer(self, address: str, route: str) -> Any:
        with contextlib.suppress(Unavailable, ValueError):
            probe = Probe(address, self._tls(ssl.PROTOCOL_TLS_CLIENT))
            return json.loads(probe.ask(route, timeout_s=_ASK_S))
        return None

    def _tls(self, protocol: int) -> ssl.SSLContext:
        """The files are read for each use, since keys may be rotated while a member waits."""
        keys = self._keys
        try:
            context = tls_context(protocol, keys / "etcd/tls.pem", keys / "trust/etcd-ca.pem")
        except OSError as error:
            raise BadConfig(
                f"can't load {keys}/{{trust,etcd}} ({error}): copy them from where `init` ran"
            ) from None
        context.verify_mode = ssl.CERT_REQUIRED
        return context

    @contextlib.contextmanager
    def _showing(self, ticket: str | None) -> Iterator[None]:
        tls, config, ip = self._tls, self._config, str(self._own.listen_ip)

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                shown = {"ticket": ticket, "members": sorted(load_cluster(config).etcd)}
                self.send_response(200 if self.path == _TICKET_ROUTE else 503)
                self.send_header("Content-Length", str(len(body := json.dumps(shown).encode())))
                self.end_headers()
                self.wfile.write(body)

            def log_message(self, *_: object, **__: object) -> None:
                """Members that run call here several times a second."""

        class Server(socketserver.ThreadingTCPServer):
            address_family = socket.AF_INET6 if ":" in ip else socket.AF_INET
            allow_reuse_address = daemon_threads = True
            request_queue_size = 128

            def finish_request(self, request: Any, client_address: Any) -> None:
                request.settimeout(_ASK_S)
                with (
                    contextlib.suppress(OSError, BadConfig),
                    tls(ssl.PROTOCOL_TLS_SERVER).wrap_socket(request, server_side=True) as secure,
                ):
                    super().finish_request(secure, client_address)

        with Server((ip, split_address(self._own.peer_address)[1]), Handler) as server:
            threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
            try:
                yield
            finally:
                server.shutdown()

    def _say(self, text: str) -> None:
        if text != self._said:
            self._said = text
            logger.info(text)
