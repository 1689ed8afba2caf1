"""The stores as one: ask them all, and go on when two different machines have agreed.

Two addresses may lead to one store, so an answer counts for the store that it names. One that
names none is taken to be the store that was asked.

Two host names may lead to one machine, so the answers that count copies also name its kernel.
"""

import asyncio
import contextlib
import math
import secrets
from collections import deque
from collections.abc import Awaitable, Callable, Collection, Mapping
from functools import lru_cache, partial, reduce
from itertools import combinations, starmap
from operator import attrgetter
from typing import Any, NamedTuple

from msgspec.structs import replace

from weightrelay.codec import packing
from weightrelay.codec.pack import Pack
from weightrelay.codec.piece import Attempt, Item
from weightrelay.config import Cluster, StoreNode, addresses_of, find_node
from weightrelay.errors import (
    BadLog,
    Declined,
    Forbidden,
    Missing,
    NoSpace,
    OtherLog,
    Unavailable,
    WeightRelayError,
)
from weightrelay.log.ancestors import Source
from weightrelay.net.client import Client
from weightrelay.net.hedging import Sources
from weightrelay.protocol import messages
from weightrelay.protocol.announcements import PendingVersion
from weightrelay.protocol.catchup import Route
from weightrelay.protocol.keeps import room_advice
from weightrelay.protocol.log import Branch, Link, LogState, check_cluster
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.protocol.messages import Mark, Progress, Replicate
from weightrelay.protocol.reports import HISTORY_VERSIONS, MIXED_MEMBERS, Publication
from weightrelay.protocol.signed_head import (
    NONCE_BYTES,
    SignedHead,
    open_head,
    state_tag,
    unvouched,
)
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.retries import retry
from weightrelay.runtime.tasks import cancel, gather_or_cancel, mark_seen
from weightrelay.storage import requests
from weightrelay.storage.chain import find_kept
from weightrelay.storage.pack_queue import PackQueue
from weightrelay.storage.remote import Remote

COPIES = 2
_READ_TIMEOUT_S = 4.0
_MARK_TIMEOUT_S = 2.0
_MARK_HEDGE_S = 0.1
_LAST_WORD_S = 1.0
_HISTORY_BYTES = 16 << 20
# Writes to a slow third store may run on behind up to here. Beyond, it fetches them from its peers.
_STRAGGLING_BYTES = 32 << 20
_STRAGGLER_MIN_BYTES = 1 << 20


class Answerer(NamedTuple):
    store: str
    # Of its machine's kernel, and after a space the address of any file server that has its data.
    # Answers that vouch for nothing leave it out.
    boot_id: str = ""

    @classmethod
    def named_in(cls, reply: bytearray) -> "Answerer":
        return cls(reply.decode(errors="replace"))


_Work = Callable[[str], Awaitable[Answerer]]  # given a store's address


class Stores:
    def __init__(self, cluster: Cluster, client: Client) -> None:
        self._client = client
        self._timeout_s = cluster.settings.publish_timeout_s
        self._stragglers: deque[tuple[asyncio.Future[Any], int]] = deque()
        self._sources = Sources(client, lambda now: addresses_of(now.stores))
        self._seconds = Sources(client, lambda now: addresses_of(now.stores))
        self._recording: asyncio.Future[None] | None = None
        self._packs = PackQueue(self._put_pack)
        self.gathering = self._packs.gathering
        self.supply = Remote(self._sources)

    def announce(self, pending: PendingVersion) -> None:
        """Only a hint, so nobody waits for it."""
        for address in addresses_of(self._client.cluster.stores):
            told = self._client.request(
                address, "PUT", "/pending", messages.encode(pending), timeout_s=_READ_TIMEOUT_S
            )
            self._let_straggle(asyncio.ensure_future(told), 0)

    def record(self, publication: Publication, ranks_tags: set[int]) -> None:
        """For the history. Only `close` waits for it."""
        tag, *others = ranks_tags or [self._client.cluster.members_tag]
        body = messages.encode(replace(publication, members_tag=MIXED_MEMBERS if others else tag))

        async def tell(at: str) -> Answerer:
            told = self._client.request(at, "PUT", "/history", body, timeout_s=_READ_TIMEOUT_S)
            return Answerer.named_in(await told)

        self._recording = asyncio.ensure_future(self._on_two(tell))
        self._let_straggle(self._recording, 0)

    async def publications(self, address: str) -> list[Publication]:
        """All of one store's history."""
        path = f"/history/{(1 << 63) - 1}/{HISTORY_VERSIONS}?cluster={self._client.cluster.cluster}"
        reply = await self._client.request(address, "GET", path, timeout_s=_READ_TIMEOUT_S)
        plain = packing.unpack(memoryview(reply), _HISTORY_BYTES, "a store's history")
        return messages.decode(plain, list[Publication])

    async def put(self, item: Item, data: bytes) -> None:
        """Returns once two machines have fsynced it. Pieces that are put together share a pack."""
        await self._packs.put(item, data)

    async def _put_pack(self, pack: Pack) -> None:
        async def write(address: str) -> Answerer:
            return Answerer(await requests.put(self._client, address, pack))

        await self._on_two_making_room(
            lambda at: retry(lambda: write(at), self._timeout_s), len(pack.body)
        )

    async def replicate(self, wish: Replicate) -> bool:
        """Returns once two stores have the version and its whole chain in their durable stores.

        It tells whether one of those is a bucket. The asker's own configuration may be too old to.
        """
        answers: list[Progress] = []

        async def ask(address: str) -> Answerer:
            answers.append(progress := await self._replicate_on(address, wish))
            return Answerer(progress.store, progress.boot_id)

        await (self._on_two if wish.keyframe else self._on_two_making_room)(ask)
        return any(progress.has_bucket for progress in answers)

    async def replicate_on_others(self, wish: Replicate, *, but: str) -> None:
        """On two machines, without the store of that name."""

        async def ask(address: str) -> Answerer:
            stores = self._client.cluster.stores
            is_own = any(it.address == address and it.name == but for it in stores)
            if is_own or (progress := await self._replicate_on(address, wish)).store == but:
                raise Unavailable(f"{but} does not count")
            return Answerer(progress.store, progress.boot_id)

        await self._on_two(ask)

    async def replicate_on_one(self, wish: Replicate) -> None:
        """Raises Missing only if every store has said so."""
        await self._sources.hedged(lambda at: self._replicate_on(at, wish), hedge_s=0.5)

    async def have_all_lost(self, attempt: Attempt) -> bool:
        """Whether every store says that it can't get this version's chain. Silence is no answer."""
        try:
            await self.replicate_on_one(Replicate(attempt))
        except Missing:
            return True
        return False

    async def check_room(self, size_bytes: int) -> None:
        """Raises NoSpace unless two machines can take this much optional work."""

        async def ask(at: str) -> Answerer:
            asked = self._client.request(
                at, "GET", f"/room/{size_bytes}", timeout_s=_READ_TIMEOUT_S
            )
            return Answerer.named_in(await asked)

        await self._on_two(ask)

    async def check_capacity(self, size_bytes: int) -> None:
        """Raises NoSpace unless two machines can hold this much in all."""

        async def ask(at: str) -> Answerer:
            return Answerer.named_in(
                await self._client.transfer(at, "GET", f"/capacity/{size_bytes}")
            )

        await self._on_two(lambda at: retry(lambda: ask(at), self._timeout_s))

    async def prune(self, versions: int) -> None:
        """Has the log release all that this many of the last versions don't need."""
        await self._tell_two("POST", f"/prune/{versions}")

    async def quorum_read(self, timeout_s: float) -> LogState:
        """Has two machines read the log. They remember it, and refuse one that has gone back."""
        states: list[LogState] = []

        async def read(address: str) -> Answerer:
            nonce = secrets.token_bytes(NONCE_BYTES)
            head, state = await ask_head(self._client, address, nonce, timeout_s, remember=True)
            check_cluster(state, self._client.cluster.cluster)
            states.append(state)
            return Answerer(head.store, head.boot_id)

        await self._on_two(lambda address: retry(lambda: read(address), timeout_s))
        return reduce(LogState.or_later, states)

    async def confirm(
        self, entry: Entry, timeout_s: float, *, in_bucket: bool = True
    ) -> list[LogState]:
        """Returns once two machines have saved states of the log that include this commit."""
        path = "/confirm" if in_bucket else "/confirm?disk"
        return await self._saved_states(path, messages.encode(entry), timeout_s)

    async def save_log(self, timeout_s: float) -> list[LogState]:
        """Returns once two machines, and any bucket, have saved a fresh read of the log."""
        return await self._saved_states("/mark", b"", timeout_s)

    async def _saved_states(self, path: str, body: bytes, timeout_s: float) -> list[LogState]:
        states: list[LogState] = []

        async def ask(at: str) -> Answerer:
            reply = await self._client.request(at, "POST", path, body, timeout_s=timeout_s)
            mark = self._open_mark(reply)
            states.append(mark.seen)
            return Answerer(mark.store, mark.boot_id)

        await self._on_two(lambda address: retry(lambda: ask(address), timeout_s))
        return list(states)

    async def commit_prepared(self, entry: Entry) -> None:
        """Any one store will do."""

        def ask(at: str) -> Awaitable[bytearray]:
            body = messages.encode(entry)
            return self._client.request(
                at, "POST", "/confirm?disk", body, timeout_s=self._timeout_s
            )

        await retry(lambda: self._sources.hedged(ask, hedge_s=0.5), self._timeout_s)

    async def all_marks(self, *, but: str) -> list[Mark]:
        """Of every store but the one of that name."""
        marks: list[Mark] = []

        async def ask(store: StoreNode) -> None:
            try:
                mark = await self.ask_mark(store.address)
            except WeightRelayError as error:
                raise Unavailable(f"{store.name} has not answered ({error})") from None
            if mark.store != store.name:
                raise Unavailable(f"{store.name}'s address is that of {mark.store}")
            marks.append(mark)

        await gather_or_cancel(*(ask(it) for it in self._client.cluster.stores if it.name != but))
        return marks

    async def marks_in_reach(self, *, but: Collection[str]) -> list[Mark]:
        """Of the stores that answer, but for those of these names."""
        marks: list[Mark] = []

        async def ask(store: StoreNode) -> None:
            with contextlib.suppress(WeightRelayError):
                marks.append(await self.ask_mark(store.address))

        await gather_or_cancel(
            *(ask(it) for it in self._client.cluster.stores if it.name not in but)
        )
        return marks

    async def second_mark(
        self, *, but: str, own: LogState, counts: Callable[[LogState], Awaitable[bool]]
    ) -> Mark:
        """Of any store that has caught up with the asker's `own` log, but the one of that name."""

        async def ask(address: str) -> Mark:
            if any(it.address == address and it.name == but for it in self._client.cluster.stores):
                raise Unavailable("too few stores")
            try:
                mark = await self.ask_mark(address)
            except WeightRelayError as error:  # Not even BadLog says anything of this log.
                raise Unavailable(str(error)) from None
            if mark.store == but or not mark.caught_up or mark.seen.is_another_log(own):
                raise Unavailable(f"{address}: it can give no second opinion")
            if not await counts(mark.seen):
                raise Unavailable(f"{address}: it is on another branch of the log")
            return mark

        return await self._seconds.hedged(ask, hedge_s=_MARK_HEDGE_S)

    async def branches(self) -> dict[Branch, list[str]]:
        """Returns what is set aside, each with the names of the stores that say so."""
        marks = sorted(await self.marks_in_reach(but=()), key=attrgetter("store"))
        if not marks:
            raise Unavailable("no store answers: start them")
        found = dict.fromkeys(it for mark in marks for it in mark.set_aside)
        return {it: [mark.store for mark in marks if it in mark.set_aside] for it in found}

    def link_sources(self, *, but: Collection[str] = (), bucket: bool = False) -> list[Source]:
        """Each store but those of these names. Those that have lately been silent come last.

        With `bucket`, each answers with its bucket's links in place of its disk's.
        """
        query, timeout_s = ("?bucket", self._timeout_s) if bucket else ("", _MARK_TIMEOUT_S)

        async def ask(address: str, segment: int) -> list[Link]:
            path = f"/links/{segment}{query}"
            reply = await self._client.ask(address, "GET", path, timeout_s=timeout_s)
            return messages.decode(reply, list[Link])

        others = (it.address for it in self._client.cluster.stores if it.name not in but)
        return [partial(ask, it) for it in sorted(others, key=self._client.is_suspect)]

    async def ask_mark(self, address: str) -> Mark:
        return self._open_mark(
            await self._client.ask(address, "GET", "/mark", timeout_s=_MARK_TIMEOUT_S)
        )

    def _open_mark(self, reply: bytearray) -> Mark:
        mark = messages.decode(reply, Mark)
        check_cluster(mark.seen, self._client.cluster.cluster)
        return mark

    async def read_head(self, *, remember: bool = False) -> LogState:
        """A read of the log for those who have no credentials for etcd."""
        nonce = secrets.token_bytes(NONCE_BYTES)
        _, state = await self._sources.hedged(
            lambda at: ask_head(self._client, at, nonce, _READ_TIMEOUT_S, remember=remember),
            hedge_s=0.5,
        )
        check_cluster(state, self._client.cluster.cluster)
        return state

    async def find_kept(self, state: LogState, version: int) -> tuple[Manifest, Route]:
        return await find_kept(self.supply, state, version, self.supply.committed)

    async def close(self) -> None:
        if self._recording:
            await asyncio.wait([self._recording], timeout=_LAST_WORD_S)
        await cancel(task for task, _ in self._stragglers)

    async def _replicate_on(self, address: str, wish: Replicate) -> Progress:
        """Waits as long as the store is making progress, however much it has to fetch."""

        async def ask() -> Progress:
            reply = await self._client.transfer(
                address, "POST", "/replicate", messages.encode(wish)
            )
            return messages.decode(reply, Progress)

        fewest, deadline_s = math.inf, math.inf
        while missing := (progress := await retry(ask, self._timeout_s)).missing_pieces:
            if missing < fewest:
                fewest, deadline_s = missing, now_s() + self._timeout_s
            elif now_s() > deadline_s:
                raise Unavailable(f"{address}: it lacks {missing} pieces, and is getting no more")
        return progress

    async def _on_two_making_room(self, work: _Work, size_bytes: int = 0) -> None:
        """One full disk should not cost every store its older versions, so no store gives those up
        by itself. They do so when too few have room for a publish, which only the writer sees.

        If that is not enough, the writer waits for the compaction that has the room. One that was
        given up might never fit again, as the chain only grows, and publishing would end for good.
        """
        given_up: dict[str, Unavailable] = {}

        async def attempt(address: str) -> Answerer:
            """A store that has used up one timeout gets no second while it stays silent."""
            if address in given_up and self._client.is_suspect(address):
                raise given_up[address]
            try:
                return await work(address)
            except Unavailable as error:
                given_up[address] = error
                raise

        for make_room in partial(self._tell_two, "POST", "/room"), self._finish_compaction:
            with contextlib.suppress(NoSpace):
                return await self._on_two(attempt, size_bytes)
            with contextlib.suppress(WeightRelayError):  # The last try tells what is wrong.
                await make_room()
        try:
            await self._on_two(attempt, size_bytes)
        except NoSpace as error:
            advice = ""
            with contextlib.suppress(WeightRelayError):
                advice = room_advice(await self.read_head())
            raise NoSpace(f"{error}; {advice}" if advice else str(error)) from None

    async def _finish_compaction(self) -> None:
        """It is given up only if the stores that have themselves said that they have no room for it
        leave too few others. A silent one may well have the room."""
        stores = self._client.cluster.stores

        async def ask(at: str) -> Answerer:
            return Answerer.named_in(await self._client.transfer(at, "POST", "/room/compaction"))

        async def give_up(at: str) -> None:
            with contextlib.suppress(WeightRelayError):
                await self._client.transfer(at, "DELETE", "/room/compaction")

        asks = {it.address: asyncio.ensure_future(ask(it.address)) for it in stores}
        try:
            await self._on_two(lambda at: asyncio.shield(asks[at]))
        except (NoSpace, Unavailable):
            await asyncio.wait(asks.values())
            others = [it for it in stores if not isinstance(asks[it.address].exception(), NoSpace)]
            if count_machines(dict.fromkeys(others, "")) < COPIES:
                heard = (at for at in asks if not self._client.is_suspect(at))
                await gather_or_cancel(*map(give_up, heard))
        finally:
            for task in asks.values():
                self._let_straggle(task, _STRAGGLER_MIN_BYTES)

    async def _tell_two(self, method: str, path: str) -> None:
        async def tell(address: str) -> Answerer:
            return Answerer.named_in(await self._client.transfer(address, method, path))

        await self._on_two(tell)

    async def _on_two(self, work: _Work, size_bytes: int = 0) -> None:
        stores = self._client.cluster.stores  # The two are of one list, even if it changes.
        pending = {asyncio.ensure_future(work(store.address)): store for store in stores}
        agreed: dict[StoreNode, str] = {}  # each with its boot id
        errors: list[WeightRelayError] = []
        try:
            while count_machines(agreed) < COPIES:
                if count_machines(dict.fromkeys(pending.values(), "") | agreed) < COPIES:
                    raise _too_few([*errors, *_on_one_machine(agreed)])
                done, _ = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                for task in done:
                    asked = pending.pop(task)
                    try:
                        answerer = task.result()
                        agreed[find_node(stores, answerer.store or asked.name)] = answerer.boot_id
                    except WeightRelayError as error:
                        # One store's word is enough that the log has gone back, if it is its log.
                        if isinstance(error, BadLog) and not isinstance(error, OtherLog):
                            raise
                        errors.append(error)
        except BaseException:
            await cancel(pending)
            raise
        for task in pending:
            self._let_straggle(task, max(size_bytes, _STRAGGLER_MIN_BYTES))

    def _let_straggle(self, task: asyncio.Future[Any], size_bytes: int) -> None:
        """A large pack that finds no room is dropped itself. The older ones are nearly written, so
        dropping those would leave a store that lags with no pack that it ever finishes."""
        task.add_done_callback(mark_seen)
        self._stragglers = deque(pair for pair in self._stragglers if not pair[0].done())
        room_bytes = _STRAGGLING_BYTES - sum(size for _, size in self._stragglers)
        if size_bytes > max(room_bytes, _STRAGGLER_MIN_BYTES):
            task.cancel()
            size_bytes = 0
        self._stragglers.append((task, size_bytes))
        while sum(size for _, size in self._stragglers) > _STRAGGLING_BYTES:
            self._stragglers.popleft()[0].cancel()


async def ask_head(
    client: Client,
    store: str,
    root: bytes,
    timeout_s: float,
    *,
    remember: bool = False,
    known: bytes = b"",
    send: Callable[..., Awaitable[bytearray]] | None = None,
) -> tuple[SignedHead, LogState]:
    """With `remember`, the store gives its own read, with no second's, once that is on its disk.

    If the state is still the `known` one, the store sends only its signature.
    A late read keeps its connection, unless `send` takes the place of `Client.ask`.
    """
    query = "?remember" if remember else f"?known={state_tag(known)}" if known else ""
    reply = await (send or client.ask)(store, "POST", f"/head{query}", root, timeout_s=timeout_s)
    head = messages.decode(reply, SignedHead)
    head = replace(head, state=head.state or known)
    return head, open_head(head, unvouched(root) if remember else root, client.keys.verify_store)


def count_machines(boot_ids: Mapping[StoreNode, str]) -> int:
    """Stores that share a kernel or a file server count once, unless each has its `machine`."""
    return _count_machines(tuple(boot_ids.items()))


@lru_cache(maxsize=256)  # It is asked five times for each pack.
def _count_machines(pairs: tuple[tuple[StoreNode, str], ...]) -> int:
    boot_ids = dict(pairs)

    def are_apart(one: StoreNode, other: StoreNode) -> bool:
        shared = set(boot_ids[one].split()) & set(boot_ids[other].split())
        is_told_apart = bool(one.machine and other.machine)
        return one.failure_domain != other.failure_domain and (is_told_apart or not shared)

    groups = (it for size in range(len(boot_ids) + 1) for it in combinations(boot_ids, size))
    return max(len(it) for it in groups if all(starmap(are_apart, combinations(it, 2))))


def _on_one_machine(agreed: Mapping[StoreNode, str]) -> list[WeightRelayError]:
    if len(agreed) <= count_machines(agreed):
        return []
    names = " and ".join(sorted(store.name for store in agreed))
    if len(domains := {store.domain for store in agreed}) == 1 and None not in domains:
        return [Unavailable(f"{names} are in one failure domain, and so are one copy")]
    advice = "move one, or for a trial give each its own `machine` in cluster.toml"
    why = "run on one machine or keep their data on one, and so are one copy"
    return [Unavailable(f"{names} {why}: {advice}")]


def _too_few(errors: list[WeightRelayError]) -> WeightRelayError:
    if other_log := next((it for it in errors if isinstance(it, OtherLog)), None):
        return other_log
    reasons = "; ".join(map(str, errors))
    for kind, enough in ((Forbidden, any), (NoSpace, any), (Missing, all)):
        if errors and enough(isinstance(error, kind) for error in errors):
            return kind(f"too few stores can hold this version: {reasons}")
    if errors and all(isinstance(error, Declined) for error in errors):  # They are running.
        return Unavailable(f"too few stores can do it just now: {reasons}")
    return Unavailable(f"too few stores: start at least two, on different machines ({reasons})")
