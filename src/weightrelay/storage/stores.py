"""This module is the stores' quorum client. It asks all the stores, and waits for two machines.

Two addresses may lead to one store, so an answer counts for the store that it names, or else for
the store that was asked. Two host names may lead to one machine, so each answer that counts as a
copy also carries the boot id of the store's kernel.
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
# Writes to a slow third store may lag by this much. Beyond that, it copies from the other stores.
_STRAGGLING_BYTES = 32 << 20
_STRAGGLER_MIN_BYTES = 1 << 20


class Answerer(NamedTuple):
    store: str
    # This is the kernel's boot id, and after a space the address of any file server that has the
    # store's data. Answers that confirm no copy leave it out.
    boot_id: str = ""

    @classmethod
    def named_in(cls, reply: bytearray) -> "Answerer":
        return cls(reply.decode(errors="replace"))


_Work = Callable[[str], Awaitable[Answerer]]  # The argument is a store's address.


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
        """Tells the stores of a pending version. This is only a hint, so nobody waits for it."""
        for address in addresses_of(self._client.cluster.stores):
            told = self._client.request(
                address, "PUT", "/pending", messages.encode(pending), timeout_s=_READ_TIMEOUT_S
            )
            self._let_straggle(asyncio.ensure_future(told), 0)

    def record(self, publication: Publication, ranks_tags: set[int]) -> None:
        """Adds a publication to the stores' history in the background. Only `close` waits."""
        tag, *others = ranks_tags or [self._client.cluster.members_tag]
        body = messages.encode(replace(publication, members_tag=MIXED_MEMBERS if others else tag))

        async def tell(at: str) -> Answerer:
            told = self._client.request(at, "PUT", "/history", body, timeout_s=_READ_TIMEOUT_S)
            return Answerer.named_in(await told)

        self._recording = asyncio.ensure_future(self._on_two(tell))
        self._let_straggle(self._recording, 0)

    async def publications(self, address: str) -> list[Publication]:
        """Returns all of one store's history."""
        path = f"/history/{(1 << 63) - 1}/{HISTORY_VERSIONS}?cluster={self._client.cluster.cluster}"
        reply = await self._client.request(address, "GET", path, timeout_s=_READ_TIMEOUT_S)
        plain = packing.unpack(memoryview(reply), _HISTORY_BYTES, "a store's history")
        return messages.decode(plain, list[Publication])

    async def put(self, item: Item, data: bytes) -> None:
        """Returns once two machines have fsynced the item. Concurrent pieces share a pack."""
        await self._packs.put(item, data)

    async def _put_pack(self, pack: Pack) -> None:
        async def write(address: str) -> Answerer:
            return Answerer(await requests.put(self._client, address, pack))

        await self._on_two_making_room(
            lambda at: retry(lambda: write(at), self._timeout_s), len(pack.body)
        )

    async def replicate(self, wish: Replicate) -> bool:
        """Waits until two stores durably hold the version and its whole chain.

        Returns whether either uses a bucket, which the caller's outdated configuration may not say.
        """
        answers: list[Progress] = []

        async def ask(address: str) -> Answerer:
            answers.append(progress := await self._replicate_on(address, wish))
            return Answerer(progress.store, progress.boot_id)

        await (self._on_two if wish.keyframe else self._on_two_making_room)(ask)
        return any(progress.has_bucket for progress in answers)

    async def replicate_on_others(self, wish: Replicate, *, but: str) -> None:
        """Replicates a version on two machines, not counting the store named `but`."""

        async def ask(address: str) -> Answerer:
            stores = self._client.cluster.stores
            is_own = any(it.address == address and it.name == but for it in stores)
            if is_own or (progress := await self._replicate_on(address, wish)).store == but:
                raise Unavailable(f"{but} does not count")
            return Answerer(progress.store, progress.boot_id)

        await self._on_two(ask)

    async def replicate_on_one(self, wish: Replicate) -> None:
        """Has any one store get the version. Raises Missing only if every store says so."""
        await self._sources.hedged(lambda at: self._replicate_on(at, wish), hedge_s=0.5)

    async def have_all_lost(self, attempt: Attempt) -> bool:
        """Returns whether every store says that it can't get this chain. Silence doesn't count."""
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
        """Has the log release everything that the last `versions` versions don't need."""
        await self._tell_two("POST", f"/prune/{versions}")

    async def quorum_read(self, timeout_s: float) -> LogState:
        """Has two machines read the log. They save it, and refuse a log that has gone back."""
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
        """Has any one store commit a prepared version."""

        def ask(at: str) -> Awaitable[bytearray]:
            body = messages.encode(entry)
            return self._client.request(
                at, "POST", "/confirm?disk", body, timeout_s=self._timeout_s
            )

        await retry(lambda: self._sources.hedged(ask, hedge_s=0.5), self._timeout_s)

    async def all_marks(self, *, but: str) -> list[Mark]:
        """Returns the high-water mark of every store except `but`, or raises Unavailable."""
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
        """Returns the high-water marks of the stores that answer, except those in `but`."""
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
        """Returns the mark of any store, except `but`, that has caught up with the log `own`."""

        async def ask(address: str) -> Mark:
            if any(it.address == address and it.name == but for it in self._client.cluster.stores):
                raise Unavailable("too few stores")
            try:
                mark = await self.ask_mark(address)
            except WeightRelayError as error:
                # Even BadLog from that store says nothing of our log.
                raise Unavailable(str(error)) from None
            if mark.store == but or not mark.caught_up or mark.seen.is_another_log(own):
                raise Unavailable(f"{address}: it can give no second opinion")
            if not await counts(mark.seen):
                raise Unavailable(f"{address}: it is on another branch of the log")
            return mark

        return await self._seconds.hedged(ask, hedge_s=_MARK_HEDGE_S)

    async def branches(self) -> dict[Branch, list[str]]:
        """Returns the branches that are set aside, each with the stores that report it."""
        marks = sorted(await self.marks_in_reach(but=()), key=attrgetter("store"))
        if not marks:
            raise Unavailable("no store answers: start them")
        found = dict.fromkeys(it for mark in marks for it in mark.set_aside)
        return {it: [mark.store for mark in marks if it in mark.set_aside] for it in found}

    def link_sources(self, *, but: Collection[str] = (), bucket: bool = False) -> list[Source]:
        """Returns a source of hash-chain links for each store not in `but`, silent stores last.

        With `bucket`, each store answers with its bucket's links in place of its disk's.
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
        """Reads the log through a store, for callers that have no credentials for etcd."""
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
        """Has one store replicate a version, and waits for as long as the store makes progress."""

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
        """Runs `work` on two machines, and has the stores free space if too few have room.

        One full disk should not cost every store its older versions, so no store deletes those by
        itself. Only the writer sees that too few stores have room for a publish, and asks them to.
        If that is not enough, the writer waits for the compaction that has reserved the space. An
        abandoned compaction might never fit again, as the chain only grows, which would end
        publishing for good.
        """
        given_up: dict[str, Unavailable] = {}

        async def attempt(address: str) -> Answerer:
            """Runs `work`, except on a store that has timed out once and is still silent."""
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
            with contextlib.suppress(WeightRelayError):  # The last attempt reports the error.
                await make_room()
        try:
            await self._on_two(attempt, size_bytes)
        except NoSpace as error:
            advice = ""
            with contextlib.suppress(WeightRelayError):
                advice = room_advice(await self.read_head())
            raise NoSpace(f"{error}; {advice}" if advice else str(error)) from None

    async def _finish_compaction(self) -> None:
        """Waits for two stores to finish their compaction, or abandons it if it can't fit.

        Only a store's own NoSpace counts towards abandoning, since a silent store may have room.
        """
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
        # The quorum is of this one list, even if the membership changes.
        stores = self._client.cluster.stores
        pending = {asyncio.ensure_future(work(store.address)): store for store in stores}
        agreed: dict[StoreNode, str] = {}  # The values are boot ids.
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
                        # One store's BadLog shows that the log has gone back, unless that store
                        # belongs to another log.
                        if isinstance(error, BadLog) and not isinstance(error, OtherLog):
                            raise
                        errors.append(error)
        except BaseException:
            await cancel(pending)
            raise
        for task in pending:
            self._let_straggle(task, max(size_bytes, _STRAGGLER_MIN_BYTES))

    def _let_straggle(self, task: asyncio.Future[Any], size_bytes: int) -> None:
        """Lets a request finish in the background, within a limit on the bytes outstanding.

        A large new pack that doesn't fit is cancelled itself. The older packs are nearly written,
        and cancelling those would keep a lagging store from ever finishing any pack.
        """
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
    """Reads the head from one store, and checks the store's signature.

    With `remember`, the store saves its own read and returns it with no second store's
    confirmation. If the state is still `known`, the store sends only its signature. A read that
    times out keeps its connection, unless `send` replaces `Client.ask`.
    """
    query = "?remember" if remember else f"?known={state_tag(known)}" if known else ""
    reply = await (send or client.ask)(store, "POST", f"/head{query}", root, timeout_s=timeout_s)
    head = messages.decode(reply, SignedHead)
    head = replace(head, state=head.state or known)
    return head, open_head(head, unvouched(root) if remember else root, client.keys.verify_store)


def count_machines(boot_ids: Mapping[StoreNode, str]) -> int:
    """Counts the distinct machines. Stores that share a kernel or a file server count once, unless
    each has a `machine` setting."""
    return _count_machines(tuple(boot_ids.items()))


@lru_cache(maxsize=256)  # This is called five times for each pack.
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
    if errors and all(isinstance(error, Declined) for error in errors):  # The stores are running.
        return Unavailable(f"too few stores can do it just now: {reasons}")
    return Unavailable(f"too few stores: start at least two, on different machines ({reasons})")
