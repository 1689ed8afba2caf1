"""Asks the stores and the relays how things stand. A node that doesn't answer is reported as such.

The relays speak for the workers. Only those that no relay can speak for are asked themselves.
"""

import asyncio
import contextlib
import re
from collections.abc import AsyncIterator, Mapping

from weightrelay.config import Cluster, Node, StoreNode
from weightrelay.errors import Unavailable, WeightRelayError
from weightrelay.monitor import fleet
from weightrelay.monitor.fleet import (
    FleetStatus,
    HeadReport,
    NodeReport,
    RegionReport,
    WorkerReport,
)
from weightrelay.monitor.history import Account, VersionRecord, tell
from weightrelay.monitor.questions import TIMEOUT_S, Questions
from weightrelay.monitor.roster import Roster, is_heard
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol.log import LogState
from weightrelay.protocol.reports import (
    ALARMED,
    HISTORY_VERSIONS,
    MEMBER_TIMEOUT_S,
    NO_MAJORITY,
    UNLISTED,
    Condition,
    LogReport,
    Publication,
    RegistryReport,
    Spreads,
    TrainerReport,
    printable,
)
from weightrelay.runtime.tasks import gather_or_cancel, map_bounded
from weightrelay.storage.history import STATUS_READERS
from weightrelay.storage.stores import Stores, count_machines

_FEW_WORKERS = 12  # So few are all asked, since their own word is newer than their relay's.
_WORKER_GOOD_FOR_S = 3.0
# It starts only where a word does, or a hostile text could make it take quadratic time.
_ADDRESS = re.compile(r"(?<![\w.:\[\]-])[\w.:\[\]-]+:\d+")
_UNREADY = (ALARMED, NO_MAJORITY, UNLISTED)
_LATEST = (1 << 63) - 1


@contextlib.asynccontextmanager
async def open_collector(
    cluster: Cluster, *, is_thorough: bool = False
) -> AsyncIterator["StatusCollector"]:
    async with Client(cluster, Keyring.any_of(cluster, *STATUS_READERS)) as client:
        yield StatusCollector(cluster, client, is_thorough=is_thorough)


class StatusCollector:
    def __init__(self, cluster: Cluster, client: Client, *, is_thorough: bool = False) -> None:
        """If it `is_thorough`, it misses no worker whose relay has only just stopped. Each relay
        then reports the others' workers too, which is twice as much for the link."""
        self._registry_path = "/report?recall&all" if is_thorough else "/report?recall"
        self._client = client
        self._stores = Stores(cluster, client)
        self._ask = Questions(client)
        self._joined: dict[str, str] = {}  # the names of the workers in the registries, by address

    @property
    def keys_tag(self) -> int | None:
        """Of the keys with which it asks."""
        return self._client.keys.tag

    async def collect(self) -> FleetStatus:
        cluster, fleet_status, ages_s = self._client.cluster, FleetStatus(), dict[int, float]()
        if bucket := cluster.bucket:
            fleet_status.bucket = fleet.BucketReport(bucket.url, bucket.place)
        fleet_status.regions = [
            RegionReport(name=name, expected=cluster.region(name).expected_workers)
            for name in dict.fromkeys(r.region for r in cluster.relays)
        ]
        await gather_or_cancel(
            self._collect_log(fleet_status, ages_s),
            *(self._collect_region(fleet_status, region) for region in fleet_status.regions),
        )
        fleet_status.relays.sort(key=_in_order)
        fleet_status.workers.sort(key=_in_order)
        self._joined = {_at(worker): worker.name for worker in fleet_status.workers}
        make_readable(fleet_status, self._names())
        return fleet.conclude(fleet_status, ages_s, cluster.settings.missing_workers_share)

    async def monitors(self) -> list[NodeReport]:
        """The one that is listed, if any. It is no part of the fleet, but has keys like a node."""
        if (address := self._client.cluster.monitor) is None:
            return []
        self._client.introduce(address, Role.OPERATOR)
        return [await self._ask.status(Node(name="monitor", address=address), NodeReport)]

    async def history(self, count: int, up_to: int | None = None) -> list[VersionRecord]:
        """The last `count` versions that are remembered, oldest first."""
        cluster, count = self._client.cluster, min(count, HISTORY_VERSIONS)
        up_to = min(up_to or _LATEST, _LATEST)
        path = f"/history/{up_to}/{count}?cluster={cluster.cluster}"
        lists, told = await asyncio.gather(
            self._ask.reports(cluster.stores, path, list[Publication]),
            self._ask.reports(cluster.relays, path, Spreads),
        )
        publications = {it.version: it for its in lists.values() for it in its}
        accounts = [Account(relay.name, relay.region, its) for relay, its in told.items()]
        timed = {it.version for its in told.values() for it in its.spreads if it.version <= up_to}
        versions = {*publications, *await self._committed(timed, max(publications, default=None))}
        names = self._names()
        records = [tell(v, publications.get(v), accounts, names) for v in sorted(versions)[-count:]]
        for record in records:
            heard = {it.relay for it in accounts if it.covers(record.version)}
            record.unheard = [relay.name for relay in cluster.relays if relay.name not in heard]
        return records

    async def has_trainer_closed(self) -> bool:
        """False if that is not known."""
        reports = await self._ask.reports(self._client.cluster.stores, "/trainer", TrainerReport)
        return {it.has_closed for it in reports.values()} == {True}

    async def mark_keeps(self, records: list[VersionRecord]) -> None:
        if isinstance(state := await self._ask.cache.get("head", self._read_head), LogState):
            for record in records:
                record.is_kept = record.version in state.keep_versions

    async def _committed(self, versions: set[int], published: int | None) -> set[int]:
        """A relay could invent later versions, which would crowd out the true ones. Its word alone
        is taken only if the stores have nothing to say."""
        if max(versions, default=0) <= (published or 0):
            return versions
        state = await self._ask.cache.get("head", self._read_head)
        head = state.version if isinstance(state, LogState) else published
        return {version for version in versions if head is None or version <= head}

    # The trainer's region.

    async def _collect_log(self, fleet_status: FleetStatus, ages_s: dict[int, float]) -> None:
        stores = self._client.cluster.stores
        state, fleet_status.stores, by_store = await asyncio.gather(
            self._ask.cache.get("head", self._read_head),
            asyncio.gather(*(self._ask.status(store, fleet.StoreReport) for store in stores)),
            self._ask.reports(stores, "/report", LogReport, TIMEOUT_S + MEMBER_TIMEOUT_S),
        )
        boot_ids = {
            store: it.boot_id for store, it in zip(stores, fleet_status.stores, strict=True)
        }
        for store, status in zip(stores, fleet_status.stores, strict=True):
            status.machine, status.region = _machine_of(store, boot_ids), None
        reports = list(by_store.values())
        if isinstance(state, LogState):
            fleet_status.head = HeadReport(state.version, state.head.hash if state.head else None)
            fleet_status.floor, fleet_status.hold = state.oldest_kept, state.hold
            fleet_status.is_rolling_back = state.is_rolling_back
        else:
            fleet_status.log_error = str(state)
            if last := max(reports, key=lambda report: report.head, default=None):
                fleet_status.head, fleet_status.floor = HeadReport(last.head, last.hash), last.floor
        for report in reports:
            ages_s |= {v: max(age_s, ages_s.get(v, 0.0)) for v, age_s in report.ages_s.items()}
        if fleet_status.head and any(
            report.first_version < fleet_status.head.version for report in reports
        ):
            fleet_status.head_age_s = ages_s.get(fleet_status.head.version)
        unlisted = (at for report in reports for at, why in report.members if why == UNLISTED)
        voters = dict.fromkeys([*self._client.cluster.etcd, *unlisted])
        fleet_status.etcd = [self._member(address, reports) for address in voters]

    async def _read_head(self) -> LogState:
        try:
            async with asyncio.timeout(TIMEOUT_S):
                return await self._stores.read_head()
        except TimeoutError:
            raise Unavailable(
                "no store could read it from etcd, and check it with a second store, in time"
            ) from None

    def _member(self, address: str, reports: list[LogReport]) -> NodeReport:
        """Only the stores and the trainer have keys for etcd."""
        member = NodeReport(name=address, url=self._client.url(address))
        troubles = [why for report in reports for asked, why in report.members if asked == address]
        if not troubles:
            member.state, member.reason = "unknown", "no store says"
        elif all(troubles):
            member.reason = troubles[0]
            member.state = "unready" if member.reason in _UNREADY else "unreachable"
        return member

    # The rollout regions.

    async def _collect_region(self, fleet_status: FleetStatus, region: RegionReport) -> None:
        relays = self._client.cluster.relays_of(region.name)
        statuses, calls = await asyncio.gather(
            asyncio.gather(*(self._ask.status(relay, fleet.RelayReport) for relay in relays)),
            self._ask.reports(relays, self._registry_path, RegistryReport),
        )
        for relay, status in zip(relays, statuses, strict=True):
            rows = calls[relay].rows if relay in calls else []
            status.region, status.workers = region.name, sum(map(is_heard, rows))
        fleet_status.relays += statuses
        region.is_known = bool(calls)
        region.link_bytes_per_s = sum(call.link_bytes_per_s for call in calls.values())
        region.head_link_bytes = sum(call.head_link_bytes for call in calls.values())
        has_relay = any(status.state != "unreachable" for status in statuses)
        listed = [node for node in self._client.cluster.workers if node.region == region.name]
        roster = Roster(listed, list(calls.values()))
        region.just_stopped = roster.count_just_stopped()
        workers = await self._workers(region.name, roster, has_relay)
        fleet_status.workers += workers

    async def _workers(self, region: str, roster: Roster, has_relay: bool) -> list[WorkerReport]:
        cluster = self._client.cluster
        is_small = len(cluster.workers) <= _FEW_WORKERS and len(roster.rows) <= _FEW_WORKERS
        good_for_s = 0.0 if is_small else _WORKER_GOOD_FOR_S
        said: dict[str, Condition | WeightRelayError] = {}

        async def ask(name: str) -> None:
            said[name] = await self._ask.condition(name, roster.addresses[name], good_for_s)

        await map_bounded(
            list(roster.addresses) if is_small else roster.to_ask(has_relay), ask, width=256
        )
        reports, split = [], {node.name: node for node in cluster.workers if node.replica}
        for name, address in roster.addresses.items():
            if roster.has_joined_as_another(name, said.get(name)):
                continue
            report = roster.report(name, said.get(name), cluster.settings.lease_s)
            report.name, report.region, report.url = name, region, self._client.url(address)
            if report.replica is None and (node := split.get(name)):  # It has not been heard.
                report.replica, report.part = node.replica, str(node.model_part)
            report.replica = report.replica or name
            if name in roster.listed or report.state != "stopped":
                reports.append(report)
        return reports

    def _names(self) -> dict[str, str]:
        """By address."""
        cluster = self._client.cluster
        listed: list[Node] = [*cluster.workers, *cluster.relays, *cluster.stores]
        members = dict.fromkeys(cluster.etcd, "etcd")
        return self._joined | members | {node.address: node.name for node in listed}


async def read_fleet_status(cluster: Cluster) -> FleetStatus:
    async with open_collector(cluster) as collector:
        return await collector.collect()


async def history(cluster: Cluster, count: int, up_to: int | None = None) -> list[VersionRecord]:
    async with open_collector(cluster) as collector:
        records = await collector.history(count, up_to)
        if not records and (found := await collector.collect()).log_error:
            trouble = "no store answers" if found.head is None else "the log can't be read"
            raise Unavailable(f"{trouble}: {found.log_error}")
        await collector.mark_keeps(records)
        return records


def make_readable(fleet_status: FleetStatus, names: Mapping[str, str]) -> None:
    """Bounds what the nodes wrote, makes it safe to print, and puts names for addresses."""

    def readable(text: str | None) -> str | None:
        return text and _ADDRESS.sub(lambda at: printable(names.get(at[0], at[0])), printable(text))

    fleet_status.log_error = readable(fleet_status.log_error)
    if fleet_status.head:
        fleet_status.head.hash = readable(fleet_status.head.hash)
    for node in [
        *fleet_status.etcd,
        *fleet_status.stores,
        *fleet_status.relays,
        *fleet_status.workers,
    ]:
        node.name, node.state = printable(node.name), printable(node.state)
        node.hash = readable(node.hash)
        node.reason = readable(node.reason and node.reason.replace(f"{_at(node)}: ", ""))
    for worker in fleet_status.workers:
        worker.slowest, worker.last_state = readable(worker.slowest), readable(worker.last_state)
        worker.replica, worker.part = readable(worker.replica), readable(worker.part)
        worker.waits_for = tuple(map(printable, worker.waits_for))
    for store in fleet_status.stores:
        store.boot_id = printable(store.boot_id)
        store.bucket_place = store.bucket_place and printable(store.bucket_place)
        store.bucket_trouble = store.bucket_trouble and printable(store.bucket_trouble)


def _machine_of(store: StoreNode, boot_ids: Mapping[StoreNode, str]) -> str:
    """That of the first store with which it is one copy, as a publisher counts them."""
    pairs = ((it, {it: boot_ids[it], store: boot_ids[store]}) for it in boot_ids)
    return next(it.failure_domain for it, pair in pairs if count_machines(pair) == 1)


def _at(node: NodeReport) -> str:
    return node.url.partition("//")[2]


def _in_order(node: NodeReport) -> tuple[str, int, str]:
    return node.region or "", len(node.name), node.name
