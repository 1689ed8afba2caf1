"""How this machine's member of etcd may start.

Raft is safe only if a member remembers all that it has agreed to, and nothing on a machine tells an
old disk from a current one, or an emptied disk from a new one. So a member asks the others first:

- If a majority works without it, that majority has every commit. The member starts from its disk,
  and keeps its seat. Only if the disk is empty, or proves useless, does it join as a new member.
- But if that majority has begun a new log, and no `restore` has carried the versions over to it, a
  member whose own log has versions waits. The others may just have been given the wrong folders.
- Otherwise it waits to hear from all the others, and then for its turn, as `turn` has it.
- If every member is waiting with an empty disk, they found a new log.

A member that has caught up under this very `run`, and still has the same files, asks nobody.

An empty member shows a random *ticket* at its peer port, and founds the log under that name. The
ticket is deleted once etcd has data, so no later disk can pass for a founder's. The tickets also
make the log's token, so no member of an earlier log is heard.
"""

import base64
import contextlib
import hashlib
import json
import os
import secrets
import shutil
import socket
import ssl
import time
from collections.abc import Callable
from dataclasses import replace
from functools import cache, partial
from pathlib import Path
from typing import Any

from weightrelay.config import Cluster, join_address, load_cluster, split_address
from weightrelay.errors import BadConfig, BadLog, Unavailable
from weightrelay.log.record import HISTORY, decode_state, key_of
from weightrelay.machine import etcd
from weightrelay.machine.locks import locked
from weightrelay.machine.peer_port import ASK_S, look_at
from weightrelay.machine.peers import Peer, Running, Waiting, majority_of
from weightrelay.machine.probe import Probe
from weightrelay.machine.processes import Processes
from weightrelay.machine.turn import POLL_S, Look, Turn
from weightrelay.machine.wal import Disk, mentions, read_disk, wal_files
from weightrelay.runtime.logging import logger
from weightrelay.runtime.writing import make_folder, replace_file, sync_folder

_TRIAL_S = 30.0
# Under this key and its address, each member keeps the members that its cluster.toml lists.
_LISTS = "/weightrelay-run/members/"


def peer_address(address: str) -> str:
    host, port = split_address(address)
    return join_address(host, port + 1)


def _read(key: str, through: Probe) -> bytes:
    reply = through.ask_json("/v3/kv/range", {"key": etcd.encode(key)})
    return b"".join(base64.b64decode(it["value"]) for it in reply.get("kvs", []))


class Membership:
    def __init__(
        self, config: Path, address: str, listen_ip: str, folder: Path, flags: list[str]
    ) -> None:
        self._config, self._folder, self._ip, self._flags = config, folder, listen_ip, flags
        self._ticket_path, self._permit_path = folder / "ticket", folder / "accept-loss"
        if (keys := load_cluster(config).keys_dir) is None:
            raise BadConfig(f"`run` starts etcd only with keys: set keys_dir in {config}")
        self._own = etcd.Member(
            folder.name, address, peer_address(address), folder / "data", keys, listen_ip
        )
        self._turn = Turn(config, self._own, self._permit_path)
        self._failures = 0
        self._has_passed_trial = False  # before its last start
        self._announced: list[str] | None = None  # by the etcd that runs now
        self._attended_at_s = 0.0
        # The WAL's folder, once it has caught up. While that is open, no copy can get its inode.
        self._caught_up_fd: int | None = None
        self._written_at_ns = 0  # Old files that are put back in that folder bring their times.

    def command(self) -> list[str]:
        """Waits until the member may start."""
        if self._has_kept_its_disk() and not self._failures:
            command = self._from_disk(*self._turn.read_config())
        else:
            command = self._wait()
        make_folder(self._own.data_dir, 0o700)  # etcd syncs neither of these names.
        make_folder(self._own.data_dir / "member", 0o700)
        return [*command, *self._flags]

    def has_started(self) -> bool:
        """Whether etcd has data. If it has, the ticket is spent."""
        if has_data := bool(wal_files(self._own.data_dir)):
            self._spend(self._ticket_path)
        return has_data

    def attend(self) -> None:
        """Tells the others which members this machine's file lists, as that changes.

        The write goes through this member, so it also shows that the member has caught up.
        """
        if time.monotonic() < self._attended_at_s + POLL_S:
            return
        self._attended_at_s = time.monotonic()
        self._written_at_ns = max(self._written_at_ns, self._last_write_ns())
        with contextlib.suppress(Unavailable, BadConfig):
            listed = [self._own.url(peer_address(it)) for it in load_cluster(self._config).etcd]
            if listed != self._announced:
                key, value = etcd.encode(_LISTS + self._own.address), etcd.encode(" ".join(listed))
                own = self._probe_here(self._own.address)
                own.ask("/v3/kv/put", {"key": key, "value": value}, ASK_S)
                self._announced, self._failures, self._has_passed_trial = listed, 0, False
                self._hold_its_disk()

    def note_exit(self, code: int) -> None:
        """Being killed says nothing about its disk."""
        self._failures += self._announced is None and code >= 0
        self._announced = None

    def _hold_its_disk(self) -> None:
        for path in wal_files(self._own.data_dir)[-1:]:
            before, self._caught_up_fd = self._caught_up_fd, os.open(path.parent, os.O_RDONLY)
            if before is not None:
                os.close(before)

    def _has_kept_its_disk(self) -> bool:
        if self._caught_up_fd is None or not (files := wal_files(self._own.data_dir)):
            return False
        is_same = os.path.samestat(os.fstat(self._caught_up_fd), files[-1].parent.stat())
        return is_same and self._last_write_ns() >= self._written_at_ns

    def _last_write_ns(self) -> int:
        return max((it.stat().st_mtime_ns for it in wal_files(self._own.data_dir)), default=0)

    def _wait(self) -> list[str]:
        disk = read_disk(self._own.data_dir) if self.has_started() else None
        ticket = None if disk else self._ticket()
        usable = disk if disk and not self._is_disk_useless() else None
        history = key_of(load_cluster(self._config).cluster, HISTORY)
        has_versions = cache(partial(mentions, self._own.data_dir, history))

        def state() -> Waiting:
            return Waiting(ticket, sorted(load_cluster(self._config).etcd), disk, self._failures)

        def start(look: Look) -> list[str] | None:
            cluster, others, peers, through = look
            if through:
                return self._beside_majority(cluster, others, through, usable, has_versions)
            if ticket:
                return self._found_if_all_are_empty(cluster, others, peers, ticket)
            has_come = self._turn.has_come(peers, state(), self._has_kept_its_disk())
            return self._from_disk(cluster, others) if has_come else None

        return self._turn.wait(state, start)

    def _ticket(self) -> str:
        if not self._ticket_path.exists():
            make_folder(self._folder, 0o700)
            name = f"{self._own.name}-{secrets.token_hex(8)}"
            replace_file(self._ticket_path, name.encode(), durable=True)
        return self._ticket_path.read_text()

    def _spend(self, path: Path) -> None:
        if path.exists():
            path.unlink()
            sync_folder(self._folder)

    def _from_disk(self, cluster: Cluster, others: list[etcd.Member]) -> list[str]:
        if not self.has_started():  # With this command, an empty etcd would take the old seat.
            raise BadConfig(f"{self._own.data_dir} was emptied while its member waited")
        return etcd.command(self._own, [self._own, *others], cluster.cluster, joining=True)

    # The others have no majority.

    def _found_if_all_are_empty(
        self, cluster: Cluster, others: list[etcd.Member], peers: dict[str, Peer], ticket: str
    ) -> list[str] | None:
        own, absent = replace(self._own, name=ticket), []
        founders, heard = [own], 1 + sum(it is not None for it in peers.values())
        is_permitted = heard >= majority_of(len(cluster.etcd)) and self._permit_path.exists()
        for other in others:
            match peers[other.peer_address]:
                case Waiting(ticket=None):
                    absent.append(f"{other.peer_address} has a log, and is starting")
                case Waiting(ticket=str(name), members=members) if members == sorted(cluster.etcd):
                    founders.append(replace(other, name=name))
                case Waiting():
                    absent.append(f"{other.peer_address} lists other members in its cluster.toml")
                case Running():
                    listed = self._listed_by(other)
                    if any(it.get("name") == ticket and not it.get("clientURLs") for it in listed):
                        return self._found(own, self._members(listed))  # It saw all tickets first.
                    absent.append(f"{other.peer_address} has a log but no majority")
                case None if is_permitted:  # It joins as a new member, once it is back.
                    founders.append(other)
                case None:
                    absent.append(f"{other.peer_address} doesn't answer, or has other keys")
        if not absent:
            return self._found(own, founders)
        self._turn.say(
            f"etcd has no data here, and waits for the other members: {'; '.join(absent)}. Start"
            " them or, if two have lost their disks, see 'Restoring the log' in docs/operations.md"
        )
        return None

    def _found(self, own: etcd.Member, founders: list[etcd.Member]) -> list[str]:
        self._turn.say("etcd begins a new log, as no member has one")
        token = hashlib.sha256(" ".join(sorted(it.name for it in founders)).encode()).hexdigest()
        return etcd.command(own, founders, token, joining=False)

    # The others have a majority.

    def _beside_majority(
        self,
        cluster: Cluster,
        others: list[etcd.Member],
        through: Probe,
        disk: Disk | None,
        has_versions: Callable[[], bool],
    ) -> list[str] | None:
        try:
            seats = {int(it["ID"]) for it in etcd.list_members(through)}
            if disk and disk.member_id in seats:
                self._turn.say("etcd joins the others from its own disk, as they have every commit")
                return self._from_disk(cluster, others)
            log = int(through.ask_json("/v3/cluster/member/list", {})["header"]["cluster_id"])
            has_another = disk and disk.cluster_id not in (0, log) and has_versions()
            if has_another and not self._may_give_up_its_log(cluster, through):
                return None
            if not self._make_room(others, through):
                return None
            self._turn.say(
                "etcd joins the others as a new member, and takes the log from them."
                " They let it in once all the rest are in touch"
            )
            if not etcd.readmit(self._own, through):
                return None
            members = self._members(etcd.list_members(through))
        except Unavailable:
            return None
        if (own_log := read_disk(self._own.data_dir).cluster_id) not in (0, log):
            aside = self._folder / f"log-{own_log:x}-{secrets.token_hex(2)}"
            logger.warning("the others have another log, so this member's is kept in %s", aside)
            self._own.data_dir.rename(aside)
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(self._own.data_dir)
        self._failures, self._has_passed_trial = 0, False
        members = [it for it in members if it.peer_url != self._own.peer_url]
        return etcd.command(self._own, [self._own, *members], cluster.cluster, joining=True)

    def _may_give_up_its_log(self, cluster: Cluster, through: Probe) -> bool:
        """Only `restore` raises the epoch of the others' log."""
        with contextlib.suppress(BadLog):
            if decode_state(_read(key_of(cluster.cluster, "state"), through)).epoch:
                return True
        if self._permit_path.exists():
            return True
        self._turn.say(
            "etcd waits, as its log has versions, and the others have begun a new one. If they were"
            " started on the wrong --data-root, put each right. If their log was lost, run"
            f" `weightrelay restore`. To join them all the same: touch {self._permit_path}"
        )
        return False

    def _is_disk_useless(self) -> bool:
        """etcd exits on a disk that is damaged, or older than the leader knows it to have been.

        It also exits for reasons that a new member would share, such as a lack of room. So the disk
        is blamed only if etcd ran on an empty folder both before and after it failed on this one.
        """
        before = self._has_passed_trial
        self._has_passed_trial = self._failures > 0 and self._runs_on_an_empty_folder()
        return before and self._has_passed_trial

    def _runs_on_an_empty_folder(self) -> bool:
        """As a member of a log that nobody else has, so that it neither votes nor serves."""
        self._turn.say("etcd exited before it had caught up, so it is tried on an empty folder")
        _, others = self._turn.read_config()
        trial = replace(self._own, name="trial", data_dir=self._folder / "trial")
        command = etcd.command(trial, [trial, *others], secrets.token_hex(8), joining=False)
        with (
            locked(self._folder, f"{self._folder} is in use") as lock_fd,
            Processes(None, [trial.data_dir], lock_fd) as processes,
        ):
            processes.start(trial.name, [*command, *self._flags], None, etcd.direct_environment())
            deadline_s = time.monotonic() + _TRIAL_S
            while processes.running(trial.name) and time.monotonic() < deadline_s:
                if isinstance(look_at(self._probe_here(trial.peer_address)), Running):
                    return True
                time.sleep(POLL_S)
        return False

    def _make_room(self, others: list[etcd.Member], through: Probe) -> bool:
        """A member at a new address takes the place of the one that is no longer configured.

        A replaced machine that comes back with its old folder sees just the same. So the other
        members' files decide which of the two belongs.
        """
        listed = {entry["peerURLs"][0]: entry for entry in etcd.list_members(through)}
        if self._own.peer_url in listed:
            return True
        files = {it.address: urls for it in others if (urls := self._announced_by(it, through))}
        strangers = listed.keys() - {other.peer_url for other in others}
        against = [
            address
            for address, urls in files.items()
            if self._own.peer_url not in urls or urls & strangers
        ]
        for url in strangers:
            address = url.partition("//")[2]
            if against or not files or self._does_another_listen(address):
                self._turn.say(
                    f"etcd waits, as {address} is a member that {self._config} doesn't list: if"
                    " this machine replaces it, stop it, and copy the other members' folders to"
                    " them. Otherwise this folder is out of date"
                )
                return False
            etcd.remove_member(listed[url], through)
        if against:
            self._turn.say(
                f"etcd waits, as the cluster.toml of {against[0]} doesn't list this member"
            )
        return not against

    def _does_another_listen(self, address: str) -> bool:
        """It may be this member's own port, by another name."""
        with (
            contextlib.suppress(OSError),
            socket.create_connection(split_address(address), 1) as it,
        ):
            return bool(
                it.getpeername()[:2] != (self._ip, split_address(self._own.peer_address)[1])
            )
        return False

    def _announced_by(self, other: etcd.Member, through: Probe) -> set[str]:
        """The peer URLs of the members in its cluster.toml."""
        return set(_read(_LISTS + other.address, through).decode(errors="replace").split())

    # Asking.

    def _members(self, listed: list[dict[str, Any]]) -> list[etcd.Member]:
        peers = {it["peerURLs"][0].partition("//")[2]: it.get("name") for it in listed}
        return [replace(self._own, name=name or at, peer_address=at) for at, name in peers.items()]

    def _listed_by(self, other: etcd.Member) -> list[dict[str, Any]]:
        with contextlib.suppress(Unavailable, ValueError):
            return list(
                json.loads(self._turn.probe(other.peer_address).ask("/members", None, ASK_S))
            )
        return []

    def _probe_here(self, address: str) -> Probe:
        """Behind NAT, this member listens at an address that its certificate doesn't name."""
        if context := self._turn.tls(ssl.PROTOCOL_TLS_CLIENT):
            context.check_hostname = False
        return Probe(join_address(self._ip, split_address(address)[1]), context)
