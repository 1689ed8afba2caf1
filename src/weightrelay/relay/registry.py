"""This module lists the workers that ask this relay for the head, with their own status reports.

A silent worker may be cut off and still running. So it is remembered, across restarts too, until it
says goodbye, comes back at another address, or an operator forgets it. Only a region that is judged
by its number of workers has a limit on that silence.

A worker asks only one relay at a time, and a silent worker can't ask another. So each relay keeps a
copy of its siblings' rows, or stopping a relay would erase all trace of its silent workers. Reports
are unsigned, so a copy is marked as hearsay.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import msgspec
from aiohttp import web
from msgspec.structs import replace

from weightrelay.codec import packing
from weightrelay.errors import Corrupt, WeightRelayError
from weightrelay.net.client import Client
from weightrelay.protocol import messages
from weightrelay.protocol.address import Address
from weightrelay.protocol.election import Candidacy, Claims, Roster, term_s
from weightrelay.protocol.freshness import MAX_BEHIND
from weightrelay.protocol.replica import Host
from weightrelay.protocol.reports import (
    MAX_REPORT_BYTES,
    MAX_TEXT,
    RESTARTING,
    SILENT_S,
    UNKNOWN_SILENCE_S,
    Condition,
    RegistryReport,
    Report,
    Row,
    charged,
    describe,
)
from weightrelay.protocol.restarts import Restart, may_restart
from weightrelay.protocol.tracker import MAX_WORKERS
from weightrelay.relay.casting_vote import CastingVote
from weightrelay.relay.head_watcher import HeadWatcher
from weightrelay.relay.traffic import Traffic
from weightrelay.relay.version_times import Timed, VersionTimes
from weightrelay.runtime.clock import now_s, wall_clock_s
from weightrelay.runtime.threads import in_thread
from weightrelay.runtime.writing import replace_file
from weightrelay.storage.history import packed
from weightrelay.weights.parts import MAX_PARTS

_LINGER_S = 900.0  # A row is kept this long, so that a goodbye can reach every relay.
_CROWDED = MAX_WORKERS * 9 // 10  # From this many rows on, workers that left are dropped at once.
_LONGEST_BACKOFF_S = 30.0  # A longer gap is more than a restart's backoff.
_COPY_EVERY_S = 2.0
_VOUCHED_S = 2 * _COPY_EVERY_S + 1  # A newer copy shows that its own relay is still up.
# This is half of the longest reply, so that a lying sibling can't make this relay's unreadable.
_COPIES_BYTES = 2 << 20


@dataclass(slots=True)
class _Entry(Timed):
    address: str
    heard_at_s: float
    starting_s: float = 0.0  # This is the time spent starting, summed over consecutive crashes.
    asked_at_s: float = 0.0
    questions: int = 0  # The relay is holding this many of the worker's queries.
    failure: str | None = None  # This says why the last process ended, until another one serves.

    @property
    def silent_s(self) -> float:
        return 0.0 if self.questions else now_s() - self.heard_at_s

    @property
    def is_leaving(self) -> bool:
        return self.condition.state in ("draining", RESTARTING, "stopped")

    @property
    def is_connected(self) -> bool:
        return self.silent_s < SILENT_S and self.condition.connected_s > 0 and not self.is_leaving

    def note_failure(self, said: Condition) -> None:
        """Keeps a fatal error's reason through the next start, which may well end the same way."""
        if said.state == RESTARTING:
            self.failure = said.reason or self.failure
        elif said.state in ("serving", "stopped"):
            self.failure = None


class WorkerRegistry:
    def __init__(
        self,
        folder: Path,
        watcher: HeadWatcher,
        traffic: Traffic,
        silence_limit_s: float = math.inf,
    ) -> None:
        self._watcher, self._silence_limit_s = watcher, silence_limit_s
        self._traffic = traffic
        self._began_at_s = now_s()
        # The key is name and address, since either may be reused. The longest silent come first.
        self._entries: dict[tuple[str, str], _Entry] = {}
        self._path, self._saving = folder / "workers", asyncio.Lock()
        # In a saved row, `silent_s` holds the wall-clock time at which the worker was heard. That
        # orders a goodbye and another relay's row for the same worker, after both relays restart.
        self.saved = self._read_saved()
        # Each copy has its last-heard time. Any row from a sibling is newer than a saved row.
        self._copies = {
            _key(row): (row, self._began_at_s - row.silent_s) for row in map(_aged, self.saved)
        }
        # These workers have run beside another of the same name, so neither replaces the other.
        self._namesakes = {_key(row) for row in self.saved if row.has_namesake}
        self._missed_a_sibling_at_s = self._began_at_s
        self._claims = Claims()
        self.vote = CastingVote()
        self.backed_up_firsts: set[tuple[str, str]] = set()  # These would survive this disk's loss.
        self.times = VersionTimes(folder, watcher, traffic)

    @contextlib.contextmanager
    def attending(self, address: str | None, report: Report | None) -> Iterator[None]:
        """Counts a worker as heard for as long as it waits for its answer.

        A hang-up doesn't count, since it may have happened long ago, while this relay was frozen.
        The row would then seem newer than the worker's goodbye to another relay.
        """
        if address is None or report is None:
            yield
            return
        entry = self._take(address, report)
        entry.questions += 1
        has_hung_up = False
        try:
            yield
        except asyncio.CancelledError:
            has_hung_up = True
            raise
        finally:
            entry.questions -= 1
            if not has_hung_up:
                entry.heard_at_s = now_s()

    async def copy_from(self, client: Client, siblings: list[str]) -> None:
        for sibling in siblings:
            try:
                reply = await client.request(sibling, "GET", "/report", timeout_s=_COPY_EVERY_S)
                data = packing.unpack(memoryview(reply), MAX_REPORT_BYTES, "a relay's report")
                self.take_copies(messages.decode(data, RegistryReport).rows)
            except WeightRelayError:
                self._missed_a_sibling_at_s = now_s()
        self._drop_those_that_left()
        self._note_successions()
        await self.save()
        await asyncio.sleep(_COPY_EVERY_S)

    def take_copies(self, rows: list[Row]) -> None:
        """Merges a sibling's rows.

        Ages are rounded up, so an echoed copy never seems new. An old goodbye is taken only for a
        worker that is known here, or it would never be dropped.
        """
        now = now_s()
        names = {name for name, _ in (*self._entries, *self._copies)}
        for row in rows:
            key, heard_at_s = _key(row), now - row.silent_s - 1
            known = self._copies.get(key)
            if _has_left(row.condition) and row.silent_s > _VOUCHED_S and key[0] not in names:
                continue
            if known and _has_left(known[0].condition) and row.silent_s < UNKNOWN_SILENCE_S:
                # The other relay was only frozen or cut off, so their true ages must decide.
                known = self._copies[key] = known[0], _truly(known[1])
            if heard_at_s > known[1] if known else len(self._copies) < MAX_WORKERS:
                is_hearsay = key not in self._entries and (known is None or known[0].is_hearsay)
                self._copies[key] = replace(_bare(row), is_hearsay=is_hearsay), heard_at_s
                if row.has_namesake:
                    self._namesakes.add(key)

    def take_saved(self, rows: list[Row]) -> None:
        self.take_copies(list(map(_aged, rows)))

    def has_fresh_worker(self) -> bool:
        oldest = max(self._watcher.state.version - MAX_BEHIND, 1)
        return any(
            it.is_connected and it.condition.version >= oldest for it in self._entries.values()
        )

    def take_goodbye(
        self,
        condition: Condition,
        address: str | None = None,
        may_speak_for: Callable[[str | None], bool] = lambda _: True,
        *,
        may_run: bool = False,
    ) -> None:
        """Applies a goodbye to the worker last heard under that name, or to the namesake at
        `address`. If that is the wrong worker, its next query corrects the registry.

        A replica that the caller may not speak for is left alone, whatever `condition` says, and so
        is a first host at another address. If the caller thinks that the worker `may_run`, the
        goodbye ends no lease, and replaces no row of a worker last known to be running.
        """

        def is_meant(key: tuple[str, str]) -> bool:
            return key[0] == condition.name and (key[1] == address or key not in self._namesakes)

        def may_replace(key: tuple[str, str], said: Condition) -> bool:
            leads_elsewhere = said.part and said.is_first and address not in (None, key[1])
            return is_meant(key) and may_speak_for(said.replica) and not leads_elsewhere

        for key, entry in self._entries.items():
            if may_replace(key, entry.condition):
                entry.note_failure(condition)
        if not may_run:
            self._claims.drop(condition.name, address, may_speak_for)
        elif any(
            is_meant(key) and _is_running(row.condition)
            for key, (row, _) in self._newest_rows().items()
        ):
            return
        for key, (row, _) in self._copies.items():
            if may_replace(key, row.condition):
                self._copies[key] = replace(row, condition=condition), now_s()
        for key, entry in reversed(self._entries.items()):
            if may_replace(key, entry.condition):
                entry.condition, entry.heard_at_s = condition, now_s()
                return
        is_known = any(map(is_meant, (*self._copies, *self._entries)))
        if condition.state == RESTARTING and not is_known:
            with contextlib.suppress(msgspec.ValidationError):  # `run` is starting a new worker.
                self._take(msgspec.convert(address, Address), Report(condition))

    def forget(self, names: Collection[str]) -> None:
        """Marks these workers as stopped. A running worker corrects that with its next query."""
        for key, (row, _) in self._copies.items():
            if key[0] in names or "@".join(key) in names:
                self._copies[key] = replace(row, condition=_stopped(row.condition)), now_s()
        for key, entry in self._entries.items():
            if key[0] in names or "@".join(key) in names:
                entry.condition, entry.heard_at_s = _stopped(entry.condition), now_s()

    async def post_forget(self, request: web.Request) -> web.Response:
        self.forget(messages.decode(await request.read(), set[str]))
        await self.save()
        return web.Response()

    async def get_report(self, request: web.Request) -> web.Response:
        """Serves the rows. `?all` adds the newest copies, whose relay may have just stopped."""
        rows = [self._row(entry) for entry in self._entries.values()]
        copies = self._silent_copies(0.0 if "all" in request.query else _VOUCHED_S)
        rows = list(map(self._marked, rows + copies[: MAX_WORKERS - len(rows)]))
        head_bytes = self._traffic.crossed(self._watcher.state.version)[0]
        running_s = int(now_s() - self._began_at_s)
        return packed(RegistryReport(rows, running_s, self._traffic.bytes_per_s(), head_bytes))

    async def get_replica(self, request: web.Request) -> web.Response:
        """Tells a replica's host of the other hosts, and of the claims to be the first host."""
        asked, now = messages.decode(await request.read(), Candidacy), now_s()
        # A claim is renewed every second, and needs no list.
        hosts, leading, silent = self._hosts_for(asked) if asked.wants_hosts else ([], [], [])
        claimants = self._claims.take(asked, now, self._watcher.state.lease_s)
        is_new = now - self._began_at_s < term_s(self._watcher.state.lease_s or math.inf)
        if asked.wants_vote:
            self.vote.want()
        roster = Roster(hosts, claimants, is_new, leading, silent, self.vote.held_s)
        return web.Response(body=messages.encode(roster))

    def _hosts_for(self, asked: Candidacy) -> tuple[list[Host], list[Host], list[Host]]:
        """Lists a replica's present, leading and silent hosts, whichever relay they ask."""
        there, leading, silent = list[Host](), list[Host](), list[Host]()
        rows = self._newest_rows()
        for row, heard_at_s in rows.values():
            said = row.condition
            if said.replica == asked.replica and said.part and _is_running(said):
                with contextlib.suppress(Corrupt):
                    host = Host(said.name, row.address, said.part)
                    (there if now_s() - heard_at_s < _VOUCHED_S else silent).append(host)
                    # An asker listed as leading assumes that no relay can forget it.
                    is_on_record = host != asked.host or _key(row) in self.backed_up_firsts
                    leading += [host] if said.is_first and is_on_record else []
        if (last := asked.last_first) and (last.name, last.address) not in rows:
            silent.insert(0, last)  # This relay may have lost its disk.
        return there[:MAX_PARTS], leading[:MAX_PARTS], silent[:MAX_PARTS]

    async def get_restart(self, request: web.Request) -> web.Response:
        asked, now = messages.decode(await request.read(), Restart), now_s()
        present = (
            row.condition
            for row, heard_at_s in self._newest_rows().values()
            if now - heard_at_s < SILENT_S + _VOUCHED_S and _is_running(row.condition)
        )
        return web.Response(body=messages.encode(may_restart(asked, present)))

    async def get_history(self, request: web.Request) -> web.Response:
        connected = [entry for entry in self._entries.values() if entry.is_connected]
        return self.times.answer(request, connected)

    # These methods maintain the workers' rows.

    def _take(self, address: str, report: Report) -> _Entry:
        now, condition = now_s(), report.condition
        known = self._entries.pop((condition.name, address), None)
        if len(self._entries) >= MAX_WORKERS:
            del self._entries[next(iter(self._entries))]
        entry = known or _Entry(report, now, condition, address, heard_at_s=now)
        self._entries[condition.name, address] = entry
        counted_version = max(report.told_version, known.condition.version if known else 0)
        is_new = known is None or entry.condition.version != condition.version
        gap_s = min(now - entry.asked_at_s, _LONGEST_BACKOFF_S) if known else 0.0
        is_owed = condition.state == "starting" and self._watcher.state.version > 0
        was_out = entry.condition.state in ("starting", RESTARTING)
        entry.starting_s = entry.starting_s + gap_s if is_owed and was_out else 0.0
        entry.condition, entry.asked_at_s = condition, now
        entry.note_failure(condition)
        entry.connected_at_s = now - condition.connected_s - 1  # The worker has rounded down.
        if is_new:
            entry.report, entry.reported_at_s = report, now
        if condition.state == "starting" or not (known or condition.version):
            entry.started_at_s = math.inf
        elif entry.started_at_s == math.inf and condition.version:
            entry.started_at_s = max(entry.ended_s().values(), default=now)
        if is_new:
            self.times.note_served(entry, counted_version)
        return entry

    def _drop_those_that_left(self) -> None:
        """Drops the rows of workers that have left, moved to another address, or expired."""
        now = now_s()
        known = self._newest_rows()
        self._note_namesakes(known)
        last_of = {self._identity(it[0]): it for it in sorted(known.values(), key=_recency)}
        is_crowded = max(len(self._entries), len(self._copies)) >= _CROWDED
        for key, (row, heard_at_s) in known.items():
            last, last_at_s = last_of[self._identity(row)]
            if not _has_left(last.condition):
                is_over = row is not last and now - heard_at_s > _LINGER_S
                is_over = is_over or self._has_expired(row, heard_at_s)
            elif row is not last:
                is_over = now - heard_at_s > _VOUCHED_S
            else:  # Keep the goodbye until an unreachable sibling has come back and learned of it.
                since_s = max(last_at_s, self._missed_a_sibling_at_s)
                is_over = is_crowded or now - since_s > _LINGER_S
            own = self._entries.get(key)
            # This relay's own row is older than the goodbye, and a sibling would copy it back.
            is_outdated = own and _has_left(row.condition) and not _has_left(own.condition)
            if is_over or (is_outdated and now - heard_at_s > _VOUCHED_S):
                self._entries.pop(key, None)
            if is_over:
                self._copies.pop(key, None)

    def _has_expired(self, row: Row, heard_at_s: float) -> bool:
        """Returns whether a worker has been silent for too long.

        The count starts no earlier than this relay did, since a saved row may be newer than it
        seems. A replica's first host never expires, since its row keeps out a second first host.
        """
        silent_s = now_s() - max(heard_at_s, self._began_at_s)
        is_first_host = row.condition.part and row.condition.is_first
        return silent_s > self._silence_limit_s and not is_first_host

    def _note_successions(self) -> None:
        """Demotes first hosts that have a successor.

        A killed host never resigns, so each later first host would otherwise need all the relays to
        confirm that the old lease has expired.
        """
        rows = (row for row, _ in self._newest_rows().values())
        if not (firsts := [it for it in rows if it.condition.part and it.condition.is_first]):
            return
        for row in self._claims.succeeded(firsts, now_s(), self._watcher.state.lease_s):
            said = replace(row.condition, is_first=False)
            if entry := self._entries.get(key := _key(row)):
                entry.condition = said
            if copy := self._copies.get(key):
                self._copies[key] = replace(copy[0], condition=said), copy[1]

    def _note_namesakes(self, known: dict[tuple[str, str], tuple[Row, float]]) -> None:
        """Finds *namesakes*: different workers that run under one name. A worker that has only
        moved to another address joined after its old address was last heard."""
        self._namesakes &= known.keys()
        running = [it for it in known.values() if _is_running(it[0].condition)]
        last_of = {it[0].condition.name: it for it in sorted(running, key=_recency)}
        for row, heard_at_s in running:
            last, last_at_s = last_of[row.condition.name]
            joined_at_s = max(last_at_s - last.condition.connected_s, self._began_at_s)
            if row is not last and joined_at_s + SILENT_S < heard_at_s:
                self._namesakes |= {_key(row), _key(last)}

    def _identity(self, row: Row) -> object:
        return _key(row) if _key(row) in self._namesakes else row.condition.name

    def _marked(self, row: Row) -> Row:
        return replace(row, has_namesake=True) if _key(row) in self._namesakes else row

    def _newest_rows(self) -> dict[tuple[str, str], tuple[Row, float]]:
        """Returns each worker's newest row, own or copied, and when it was last heard."""
        now, known = now_s(), dict(self._copies)
        for key, entry in self._entries.items():
            own = Row(entry.condition, entry.address, 0, None, None), now - entry.silent_s
            known[key] = max(own, known.get(key, own), key=_recency)
        return known

    def _read_saved(self) -> list[Row]:
        with contextlib.suppress(Corrupt, OSError):
            return messages.unseal(self._path.read_bytes(), list[Row], str(self._path))
        return []

    async def save(self) -> None:
        async with self._saving:
            await self._save_changes()

    async def _save_changes(self) -> None:
        """Saves the rows if workers have come, gone or become first. It ignores disk errors."""
        known, offset_s = self._newest_rows().values(), wall_clock_s() - now_s()
        kept = [
            replace(self._marked(row), silent_s=max(int(_truly(at_s) + offset_s), 0))
            for row, at_s in known
        ]
        new, old = (
            {
                (_key(it), it.has_namesake, _has_left(it.condition), it.condition.is_first)
                for it in rows
            }
            for rows in (kept, self.saved)
        )
        if new != old:
            data = messages.seal(list(map(_bare, kept)))
            with contextlib.suppress(OSError):
                write = partial(replace_file, self._path, data, durable=False)
                await in_thread(None, write)
                self.saved = kept

    def _silent_copies(self, least_s: float = _VOUCHED_S) -> list[Row]:
        """Returns the copies that no relay may be reporting, unless this relay's row is newer."""
        now, rows, room_bytes = now_s(), [], _COPIES_BYTES
        for key, (row, heard_at_s) in self._copies.items():
            own_s = self._entries[key].silent_s if key in self._entries else math.inf
            is_due = least_s <= now - heard_at_s or _has_left(row.condition)
            if is_due and now - heard_at_s < own_s:
                room_bytes -= len(messages.encode(row))
                if room_bytes < 0:
                    break
                rows.append(replace(row, silent_s=int(now - heard_at_s)))
        return rows

    def _row(self, entry: _Entry) -> Row:
        version, took_s, slowest = entry.report.condition.version, None, None
        if entry.report.ago_s and self.times.is_timed(entry, version):
            stages_s = charged(entry.ended_s(self._watcher.committed_at_s[version]))
            took_s = round(sum(stages_s.values()), 2)
            stage = max(stages_s, key=stages_s.__getitem__)
            slowest = describe(stage, entry.report.sender)[:MAX_TEXT]
        # A worker that keeps crashing as it starts must not seem to have only just joined.
        connected_s = max(entry.condition.connected_s, int(entry.starting_s))
        condition = replace(entry.condition, connected_s=connected_s)
        row = Row(condition, entry.address, int(entry.silent_s), took_s, slowest)
        return replace(row, failure=entry.failure)


def _key(row: Row) -> tuple[str, str]:
    return row.condition.name, row.address


def _has_left(condition: Condition) -> bool:
    return condition.state == "stopped"


def _is_running(condition: Condition) -> bool:
    """Returns False for a restarting worker too, whose row stays so that its absence shows."""
    return condition.state not in (RESTARTING, "stopped")


def _recency(known: tuple[Row, float]) -> float:
    """Returns a sort key that favours a goodbye, since rounding may have aged a copy of it."""
    row, heard_at_s = known
    return heard_at_s + SILENT_S * _has_left(row.condition)


def _aged(saved: Row) -> Row:
    silent_s = max(int(wall_clock_s()) - saved.silent_s, 0)
    return replace(saved, silent_s=UNKNOWN_SILENCE_S + silent_s)


def _truly(heard_at_s: float) -> float:
    """Undoes the extra age that `_aged` gives to a saved row."""
    return heard_at_s + UNKNOWN_SILENCE_S * (now_s() - heard_at_s >= UNKNOWN_SILENCE_S)


def _stopped(condition: Condition) -> Condition:
    return replace(condition, state="stopped", reason=None)


def _bare(row: Row) -> Row:
    """Returns a row without its free text, since a silent worker is only reported as silent."""
    return replace(row, condition=replace(row.condition, reason=None), slowest=None, failure=None)
