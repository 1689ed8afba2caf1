"""Asks the stores and the relays how things stand. A node that doesn't answer is reported as such.

The relays speak for the workers. Only those that no relay can speak for are asked themselves.
"""

import asyncio
import contextlib
import re
from collections import Counter
from collections.abc import AsyncIterator, Sequence
from functools import partial
from typing import TypeVar

import msgspec
from msgspec.structs import asdict, replace

from weightrelay.codec import packing
from weightrelay.config import Cluster, Node
from weightrelay.errors import Corrupt, Unavailable, WeightRelayError
from weightrelay.io.keys.keyring import Keyring
from weightrelay.io.net.client import Client
from weightrelay.io.node.chronicle import SURVEYORS
from weightrelay.io.pieces.stores import Stores
from weightrelay.io.process.tasks import each, together
from weightrelay.monitor import fleet
from weightrelay.monitor.answers import Answers
from weightrelay.monitor.fleet import HeadReport, NodeReport, RegionReport, Survey, WorkerReport
from weightrelay.monitor.history import Account, Story, tell
from weightrelay.protocol import messages
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Natural
from weightrelay.protocol.reports import (
    HISTORY_VERSIONS,
    MAX_WORD,
    NO_MAJORITY,
    SILENT_S,
    Condition,
    LogReport,
    Publication,
    RollCall,
    Row,
    Spreads,
    printable,
)

T = TypeVar("T")
R = TypeVar("R", bound=NodeReport)
N = TypeVar("N", bound=Node)

_TIMEOUT_S = 2.0
_REPORT_BYTES = 32 << 20
_FEW_WORKERS = 12  # So few are all asked, since their own word is newer than their relay's.
_MOST_SILENT = 64  # that are asked in a region,
_SAMPLE = 4  # or if it has no relay that answers
_WORKER_GOOD_FOR_S = 3.0
_ADDRESS = re.compile(r"(?<![\w.-])[\w.:\[\]-]+:\d+")
_LATEST = (1 << 63) - 1


class _WorkerStatus(msgspec.Struct):
    name: str
    version: Natural
    hash: str | None
    state: str
    reason: str | None
    delay: str | None = None
    staging: bool = False
    connected_s: Natural = 0
    members_tag: Natural | None = None


@contextlib.asynccontextmanager
async def surveying(cluster: Cluster) -> AsyncIterator["Surveyor"]:
    async with Client(cluster, Keyring.any_of(cluster, *SURVEYORS)) as client:
        yield Surveyor(cluster, client)


class Surveyor:
    def __init__(self, cluster: Cluster, client: Client) -> None:
        self._client = client
        self._stores = Stores(cluster, client)
        self._answers = Answers()
        self._joined: dict[str, str] = {}  # the names of the workers in the rolls, by address

    async def survey(self) -> Survey:
        cluster, survey, ages_s = self._client.cluster, Survey(), dict[int, float]()
        survey.bucket = fleet.BucketReport(cluster.bucket.url) if cluster.bucket else None
        survey.regions = [
            RegionReport(name=name) for name in dict.fromkeys(r.region for r in cluster.relays)
        ]
        await together(
            self._survey_log(survey, ages_s),
            *(self._survey_region(survey, region) for region in survey.regions),
        )
        survey.relays.sort(key=_in_order)
        survey.workers.sort(key=_in_order)
        self._joined = {_at(worker): worker.name for worker in survey.workers}
        self._make_readable(survey)
        return fleet.conclude(survey, ages_s)

    async def history(self, count: int, up_to: int | None = None) -> list[Story]:
        """The last `count` versions that are remembered, oldest first."""
        cluster, count = self._client.cluster, min(count, HISTORY_VERSIONS)
        path = f"/history/{min(up_to or _LATEST, _LATEST)}/{count}"
        lists, told = await asyncio.gather(
            self._reports(cluster.stores, path, list[Publication]),
            self._reports(cluster.relays, path, Spreads),
        )
        publications = {it.version: it for its in lists.values() for it in its}
        accounts = [Account(relay.name, relay.region, its) for relay, its in told.items()]
        versions = {*publications, *(it.version for its in told.values() for it in its.spreads)}
        names = self._names()
        stories = [tell(v, publications.get(v), accounts, names) for v in sorted(versions)[-count:]]
        for story in stories:
            story.unheard = [relay.name for relay in cluster.relays if relay not in told]
        return stories

    # The trainer's region.

    async def _survey_log(self, survey: Survey, ages_s: dict[int, float]) -> None:
        stores = self._client.cluster.stores
        state, survey.stores, by_store = await asyncio.gather(
            self._answers.get("head", self._read_head),
            asyncio.gather(*(self._status(store, fleet.StoreReport) for store in stores)),
            self._reports(stores, "/report", LogReport),
        )
        for store, status in zip(stores, survey.stores, strict=True):
            status.machine = store.failure_domain
        reports = list(by_store.values())
        if isinstance(state, LogState):
            survey.head = HeadReport(state.version, state.head.hash if state.head else None)
            survey.floor = state.floor
        else:
            survey.log_error = str(state)
            if last := max(reports, key=lambda report: report.head, default=None):
                survey.head, survey.floor = HeadReport(last.head, last.hash), last.floor
        for report in reports:
            ages_s |= {v: max(age_s, ages_s.get(v, 0.0)) for v, age_s in report.ages_s.items()}
        if survey.head and any(report.first_version < survey.head.version for report in reports):
            survey.head_age_s = ages_s.get(survey.head.version)
        survey.etcd = [self._member(address, reports) for address in self._client.cluster.etcd]

    async def _read_head(self) -> LogState:
        try:
            async with asyncio.timeout(_TIMEOUT_S):
                return await self._stores.read_head()
        except TimeoutError:
            raise Unavailable("no store could read it from etcd in time") from None

    def _member(self, address: str, reports: list[LogReport]) -> NodeReport:
        """Only the stores and the trainer have keys for etcd."""
        member = NodeReport(name=address, url=self._client.url(address))
        troubles = [why for report in reports for asked, why in report.members if asked == address]
        if not troubles:
            member.state, member.reason = "unknown", "no store says"
        elif all(troubles):
            member.reason = troubles[0]
            member.state = "unready" if member.reason == NO_MAJORITY else "unreachable"
        return member

    # The others.

    async def _survey_region(self, survey: Survey, region: RegionReport) -> None:
        relays = self._client.cluster.relays_of(region.name)
        statuses, calls = await asyncio.gather(
            asyncio.gather(*(self._status(relay, fleet.RelayReport) for relay in relays)),
            self._reports(relays, "/report", RollCall),
        )
        for relay, status in zip(relays, statuses, strict=True):
            rows = calls[relay].rows if relay in calls else []
            status.region, status.workers = region.name, sum(map(_is_heard, rows))
        survey.relays += statuses
        region.link_bytes_per_s = sum(call.link_bytes_per_s for call in calls.values())
        region.head_link_bytes = sum(call.head_link_bytes for call in calls.values())
        has_relay = any(status.state != "unreachable" for status in statuses)
        workers = await self._workers(region.name, list(calls.values()), has_relay)
        survey.workers += workers

    async def _workers(
        self, region: str, calls: list[RollCall], has_relay: bool
    ) -> list[WorkerReport]:
        cluster = self._client.cluster
        listed = {node.name: node.address for node in cluster.workers if node.region == region}
        rows = _by_name([row for call in calls for row in call.rows])
        silent = [name for name, row in rows.items() if not _is_heard(row) and not _has_left(row)]
        unheard = [name for name in listed if name not in rows or _has_left(rows[name])]
        is_small = len(cluster.workers) <= _FEW_WORKERS and len(rows) <= _FEW_WORKERS
        asked = [*silent[-_MOST_SILENT:], *unheard[: None if has_relay else _SAMPLE]]
        addresses = listed | {name: row.address for name, row in rows.items()}
        said: dict[str, Condition | WeightRelayError] = {}

        async def ask(name: str) -> None:
            good_for_s = 0.0 if is_small else _WORKER_GOOD_FOR_S
            said[name] = await self._condition(name, addresses[name], good_for_s)

        await each(list(addresses) if is_small else asked, ask, width=256)
        is_young = any(calls) and all(call.running_s < fleet.JOINING_S for call in calls)
        reports = []
        for name, address in addresses.items():
            report = self._worker(name, rows.get(name), said.get(name), is_young)
            report.name, report.region, report.url = name, region, self._client.url(address)
            reports += [report] if name in listed or report.state != "stopped" else []
        return reports

    def _worker(
        self, name: str, row: Row | None, said: Condition | WeightRelayError | None, is_young: bool
    ) -> WorkerReport:
        """From its relay's word and its own, where there is either."""
        condition = said if isinstance(said, Condition) else row.condition if row else None
        if condition is None:
            if said is None:
                return WorkerReport(name=name, state="unknown", reason="none of its relays answers")
            state = "unknown" if is_young else "unreachable"
            return WorkerReport(name=name, state=state, reason=f"no relay speaks for it: {said}")
        report = WorkerReport(**asdict(condition))
        if report.state not in fleet.WORKER_STATES:
            report.state = "unknown"
        if row and row.condition.version == report.version:
            report.took_s, report.slowest = row.took_s, row.slowest
        limit_s = SILENT_S if said else self._client.cluster.settings.cutoff_s
        if row and condition is row.condition and row.silent_s >= limit_s and not _has_left(row):
            report.state, report.staging = "unreachable", False
            report.reason = f"silent for {row.silent_s} s" + (f": {said}" if said else "")
        return report

    # Questions.

    async def _status(self, node: Node, kind: type[R]) -> R:
        status = await self._answers.get(node.address, lambda: self._get_json(node.address, kind))
        if isinstance(status, WeightRelayError):
            status = kind(name=node.name, state="unreachable", reason=str(status))
        return replace(status, name=node.name, url=self._client.url(node.address))

    async def _condition(
        self, name: str, address: str, good_for_s: float
    ) -> Condition | WeightRelayError:
        async def ask() -> Condition:
            status = await self._get_json(address, _WorkerStatus)
            if status.name != name.partition("@")[0]:
                raise Unavailable(f"its address is now that of {status.name[:MAX_WORD]}")
            return Condition.of(name, asdict(status), status.reason)

        return await self._answers.get((name, address), ask, good_for_s)

    async def _get_json(self, address: str, kind: type[T]) -> T:
        reply = await self._client.request(address, "GET", "/status", timeout_s=_TIMEOUT_S)
        try:
            return msgspec.json.decode(reply, type=kind)
        except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
            raise Corrupt(f"{address}: its status is malformed ({error})") from None

    async def _reports(self, nodes: Sequence[N], path: str, kind: type[T]) -> dict[N, T]:
        """From those that give one. A node of an earlier release doesn't."""

        async def get(address: str) -> T:
            reply = await self._client.request(address, "GET", path, timeout_s=_TIMEOUT_S)
            return messages.decode(packing.unpack(memoryview(reply), _REPORT_BYTES, path), kind)

        answers = await asyncio.gather(
            *(self._answers.get((node.address, path), partial(get, node.address)) for node in nodes)
        )
        pairs = zip(nodes, answers, strict=True)
        return {node: answer for node, answer in pairs if not isinstance(answer, WeightRelayError)}

    # Words.

    def _names(self) -> dict[str, str]:
        cluster = self._client.cluster
        listed: list[Node] = [*cluster.workers, *cluster.relays, *cluster.stores]
        members = dict.fromkeys(cluster.etcd, "etcd")
        return self._joined | members | {node.address: node.name for node in listed}

    def _make_readable(self, survey: Survey) -> None:
        names = self._names()

        def readable(text: str | None) -> str | None:
            return text and _ADDRESS.sub(
                lambda at: printable(names.get(at[0], at[0])), printable(text)
            )

        survey.log_error = readable(survey.log_error)
        for node in [*survey.etcd, *survey.stores, *survey.relays, *survey.workers]:
            node.name, node.state = printable(node.name), printable(node.state)
            node.hash = readable(node.hash)
            node.reason = readable(node.reason and node.reason.replace(f"{_at(node)}: ", ""))
        for worker in survey.workers:
            worker.slowest = readable(worker.slowest)


async def survey(cluster: Cluster) -> Survey:
    async with surveying(cluster) as surveyor:
        return await surveyor.survey()


async def history(cluster: Cluster, count: int, up_to: int | None = None) -> list[Story]:
    async with surveying(cluster) as surveyor:
        stories = await surveyor.history(count, up_to)
        if not stories and (found := await surveyor.survey()).head is None:
            raise Unavailable(f"no store answers: {found.log_error}")
        return stories


def _by_name(rows: list[Row]) -> dict[str, Row]:
    """A worker may have come back at another address. If both still speak, they are two that share
    a name, and are shown as NAME@ADDRESS."""
    latest_last = sorted(rows, key=_recency)
    named = {row.condition.name: row for row in latest_last}
    heard = {(row.condition.name, row.address): row for row in latest_last if _is_heard(row)}
    counts = Counter(name for name, _ in heard)
    twins = {f"{name}@{at}": row for (name, at), row in heard.items() if counts[name] > 1}
    return {name: row for name, row in named.items() if counts[name] < 2} | twins


def _has_left(row: Row) -> bool:
    return row.condition.state == "stopped"


def _is_heard(row: Row) -> bool:
    return row.silent_s < SILENT_S and not _has_left(row)


def _recency(row: Row) -> tuple[int, bool, int]:
    """A worker that has changed relays is in both rolls."""
    return -row.silent_s, not _has_left(row), row.condition.version


def _at(node: NodeReport) -> str:
    return node.url.partition("//")[2]


def _in_order(node: NodeReport) -> tuple[str, int, str]:
    return node.region or "", len(node.name), node.name
