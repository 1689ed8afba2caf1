"""This module reads and changes the version log in etcd, through etcd's JSON gateway.

The usual client libraries wait for ever on a frozen member, so every request here is hedged across
the members. That is safe for writes too: each is a compare-and-swap, so only one copy succeeds.

An etcd that had run before it was told to join forms a cluster of its own, and still answers. So an
answer counts only if a majority of the listed members report the same cluster id.
"""

import asyncio
import base64
import contextlib
import json
import math
import re
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from typing import NamedTuple, TypeVar

import msgspec

from weightrelay.config import Cluster
from weightrelay.errors import BadLog, Missing, Unavailable, WeightRelayError
from weightrelay.log.comparison import DAMAGED, Comparison, Copy
from weightrelay.log.record import (
    HISTORY,
    decode_state,
    decode_value,
    encode_state,
    has_checksum,
    key_of,
)
from weightrelay.net.client import Client, Post, PostWithHeaders
from weightrelay.net.hedging import Patience, Sources
from weightrelay.protocol.address import Address
from weightrelay.protocol.ancestry import SEGMENT_LINKS, linked
from weightrelay.protocol.holder import Holder
from weightrelay.protocol.log import Link, LogState, check_follows
from weightrelay.protocol.manifest import Entry
from weightrelay.protocol.reports import ALARMED, NO_MAJORITY
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.tasks import cancel

V = TypeVar("V")

_HEDGE_S = 0.25
_TIMEOUT_S = 2.0
_HISTORY_VERSIONS = 10_000
_HISTORY_FENCES = 1000
_HISTORY_LINKS = 10_000  # etcd keeps this many links, and the stores keep all of them.
_STRAY = "it may be of another cluster, as too few members name the same: empty it, and add it"
_NO_MAJORITY = "etcd has no majority in reach, or is full; start its members"
_NO_GATEWAY = (
    "it doesn't serve etcd's JSON gateway at this address: set enable-grpc-gateway, and list the"
    " port of --listen-client-http-urls if it has one"
)
_HAS_ROLES = (
    "it has roles, and weightrelay can't log in: use an etcd without `auth enable`, guarded by"
    " client certificates"
)
# etcd gives these errors to a caller that names no user, or names one only in its certificate.
_NO_USER = re.compile("user name is empty|CommonName of client|permission denied")


class _Unfit(Unavailable):
    """This error means that a member runs, but with settings that weightrelay can't use."""


class _Pair(msgspec.Struct):
    value: bytes
    mod_revision: str


class _Nothing(msgspec.Struct):
    pass


class _Answer(msgspec.Struct):
    header: dict[str, str]


class _Range(_Answer):
    kvs: list[_Pair] = []

    @property
    def copy(self) -> Copy:
        return Copy(self.kvs[0].value, self.kvs[0].mod_revision) if self.kvs else Copy()


class _Transaction(_Answer):
    succeeded: bool = False


class _Status(_Answer):
    errors: list[str] = []
    leader: str = ""


class _Voter(msgspec.Struct, rename={"id": "ID", "peer_urls": "peerURLs", "learns": "isLearner"}):
    id: str
    peer_urls: list[str] = []
    learns: bool = False  # A learner has no vote yet.


class _Voters(_Answer):
    members: list[_Voter] = []


T = TypeVar("T", bound=_Answer)


class Sighting(NamedTuple):
    """A sighting is the state of the log as one member reports it."""

    cluster_id: str
    member: str
    state: LogState


class Log:
    def __init__(
        self,
        cluster: Cluster,
        client: Client,
        first: int = 0,
        is_lagging: Callable[[str], bool] = lambda _: False,
    ) -> None:
        """Requests skip any member for which `is_lagging` is true. That member may be the leader,
        and our handshakes would crowd out its traffic with the other members."""
        self._is_lagging = is_lagging
        self._name = cluster.cluster
        self._members = Sources(client, lambda now: now.etcd, first)
        self.patience = Patience()
        self._timed_at_s = -math.inf
        self._headers: dict[str, dict[str, str]] = {}  # each member's last header, by address
        self._known: Copy | None = None  # the last record that was verified

    async def read(self) -> LogState:
        """Returns the state of the log, by a linearizable read."""
        return self._state_in(await self._read())

    def doubt(self) -> None:
        """Makes the next read compare two members again. Otherwise a member that has stopped
        applying writes would be trusted for ever, because it returns the last verified record."""
        self._known = None

    async def change(
        self, change: Callable[[LogState], LogState], holder: Holder | None = None
    ) -> LogState:
        """Applies `change` to the log by compare-and-swap, and retries on a conflict.

        The change gets its link here, unless it has made its own. A `holder` is recorded for the
        new fence in the same transaction. A change that raised Unavailable may still take effect.
        """
        while True:
            copy = await self._read()
            new = change(old := self._state_in(copy))
            if new == old:
                return new
            new = linked(old, new) if new.links == old.links else new
            if await self._swap(copy.mod_revision, old, new, holder):
                return new

    async def links(self, segment: int) -> list[Link]:
        """Returns the links of a segment that etcd still keeps. One member's answer is enough,
        because the caller checks each link against its hash."""
        first, end = (self._key(_link_key(it * SEGMENT_LINKS)) for it in (segment, segment + 1))
        links = []
        for pair in (await self._call("kv/range", {"key": first, "range_end": end}, _Range)).kvs:
            with contextlib.suppress(BadLog):
                links.append(decode_value(pair.value, Link))
        return links

    async def committed(self, version: int) -> Entry | None:
        """Returns the commit of this version, if etcd's history still has it."""
        return await self._look_up(_history_key(version), Entry)

    async def holder_of(self, fence: int) -> Holder | None:
        """Returns the publisher or rollback that took this fence, if etcd still has the record."""
        return await self._look_up(_holder_key(fence), Holder)

    async def note_holder(self, fence: int, holder: Holder) -> None:
        put = self._put(_holder_key(fence), msgspec.json.encode(holder))
        await self._call("kv/txn", {"success": [put]}, _Answer)

    async def read_from_most(self, seen: LogState | None = None) -> list[LogState]:
        """Returns linearizable reads from a majority, each member having applied what it returns. A
        member whose state can't follow `seen` counts as failed. If most do, this raises BadLog."""
        refusals: list[BadLog] = []

        async def ask(address: str) -> Sighting:
            post = partial(self._members.client.ask, address, "POST", timeout_s=_TIMEOUT_S)
            sighting = await sight(self._name, post, linearizable=True)
            try:
                check_follows(sighting.state, seen or LogState(self._name))
            except BadLog as error:
                refusals.append(error)
                raise Unavailable(f"{address}: {DAMAGED}") from None
            return sighting

        try:
            return await _from_most(map(ask, self._members.addresses))
        except Unavailable:
            if len(refusals) > len(self._members.addresses) // 2:
                raise refusals[0] from None
            raise

    async def unlisted_voters(self, timeout_s: float) -> list[str]:
        return await unlisted_voters(self._members.client, timeout_s)

    async def troubles(self, timeout_s: float) -> dict[str, str | None]:
        """Returns why each member can't give a correct linearizable read or take a write."""
        known, copies = self._known, dict[str, Copy]()

        async def trouble(address: str, *, serializable: bool) -> str | None:
            query = {"key": self._key("state"), "serializable": serializable}
            try:
                answer = await self._ask(address, "kv/range", query, _Range, timeout_s)
            except Unavailable as error:
                return str(error)
            if not serializable:
                copies[address] = answer.copy
            return None

        def damage(own: Copy) -> str | None:
            """Returns DAMAGED if `own` differs from most copies, and is not just a later state."""
            count_of, half = list(copies.values()).count, len(self._members.addresses) // 2
            if count_of(own) > half:
                return None
            try:
                state = self._state_in(own)
            except BadLog:
                return DAMAGED
            is_odd = known and count_of(known) > half and not state.is_after(self._state_in(known))
            return DAMAGED if is_odd else None

        async def alarm(address: str) -> str | None:
            with contextlib.suppress(Unavailable):
                status = await self._ask(address, "maintenance/status", {}, _Status, timeout_s)
                if any("alarm" in error for error in status.errors):
                    return ALARMED
            return None

        async def ask(address: str) -> tuple[str, str | None]:
            alone, agreed, alarmed = await asyncio.gather(
                trouble(address, serializable=True),
                trouble(address, serializable=False),
                alarm(address),
            )
            return address, alarmed or (agreed and (alone or NO_MAJORITY))

        troubles = dict(await asyncio.gather(*map(ask, self._members.addresses)))
        return {
            address: why or (damage(copies[address]) if self._is_among_most(address) else _STRAY)
            for address, why in troubles.items()
        }

    async def _read(self) -> Copy:
        self._known = copy = await self._get("state", decode_state, self._known, has_checksum)
        return copy

    def _state_in(self, copy: Copy) -> LogState:
        return LogState(self._name) if copy.value is None else decode_state(copy.value)

    async def _look_up(self, key: str, kind: type[V]) -> V | None:
        value, _ = await self._get(key, partial(decode_value, kind=kind))
        return None if value is None else decode_value(value, kind)

    async def _get(
        self,
        key: str,
        decode: Callable[[bytes], object],
        known: Copy | None = None,
        is_checked: Callable[[bytes], bool] = lambda _: False,
    ) -> Copy:
        """Reads a key, and compares the members' copies. One member is enough for a value that
        `is_checked` by a checksum, if no other member contradicts it."""
        query, earlier = {"key": self._key(key)}, set[Copy]()

        def compare(address: str, answer: _Range) -> None:
            comparison.add(address, answer.copy)

        while True:
            order = self._members.addresses
            comparison = Comparison(len(order), decode, known)
            try:
                answer = await self._call("kv/range", query, _Range, compare)
            except Unavailable:
                comparison.check_is_readable()
                match list(comparison.copies):
                    case [only] if only.value and is_checked(only.value):
                        return only
                    case [_, _, *_] if comparison.copies != earlier:  # The key may have changed.
                        earlier, known = comparison.copies, None
                    case _:
                        raise
            else:
                # Restore the order, or the next read could ask a dead third member second.
                if comparison.agree(order[:2]):
                    self._members.prefer(order[0])
                return answer.copy

    async def _swap(
        self, revision: str, old: LogState, new: LogState, holder: Holder | None
    ) -> bool:
        self._known = None
        writes = [self._put("state", encode_state(new))]
        if new.head != old.head:
            kept = new.version + 1 - new.oldest_of_last(_HISTORY_VERSIONS)  # counts skipped numbers
            writes += self._append(_history_key, new.version, new.head, kept)
        *earlier, last = (it for it in new.links if it not in old.links)
        writes += (self._put(_link_key(it.depth), msgspec.json.encode(it)) for it in earlier)
        writes += self._append(_link_key, last.depth, last, _HISTORY_LINKS)
        if holder:
            writes += self._append(_holder_key, new.fence, holder, _HISTORY_FENCES)
        unchanged = {"key": self._key("state"), "target": "MOD", "mod_revision": revision}
        transaction = {"compare": [unchanged], "success": writes}
        return (await self._call("kv/txn", transaction, _Transaction)).succeeded

    async def _call(
        self,
        verb: str,
        arguments: object,
        kind: type[T],
        check: Callable[[str, T], None] = lambda _address, _answer: None,
    ) -> T:
        unfit: list[str] = []

        async def ask(address: str) -> T:
            if self._is_lagging(address):
                raise Unavailable(f"{address}: no answer in time")
            asked_at_s = now_s()
            try:
                answer = await self._ask(address, verb, arguments, kind)
            except _Unfit as error:
                unfit.append(f"etcd can't be used: {error}")
                raise
            if asked_at_s >= self._timed_at_s:  # Requests that waited for one election count once.
                self._timed_at_s = now_s()
                self.patience.note(now_s() - asked_at_s)
            if not self._is_among_most(address):
                await self._compare_with_the_others(address)
            check(address, answer)
            return answer

        try:
            return await self._members.hedged(ask, hedge_s=self.patience.at_least(_HEDGE_S))
        except Unavailable as error:
            raise Unavailable(unfit[0] if unfit else f"{_NO_MAJORITY} ({error})") from None

    async def _ask(
        self,
        address: str,
        verb: str,
        arguments: object,
        kind: type[T],
        timeout_s: float = _TIMEOUT_S,
    ) -> T:
        post = partial(self._members.client.ask, address, "POST", timeout_s=timeout_s)
        answer = await _call(post, verb, arguments, kind)
        self._headers[address] = answer.header
        return answer

    def _is_among_most(self, address: str) -> bool:
        """Says whether a majority of the listed members report this member's cluster id. Member ids
        must differ too, since lone etcds with the same defaults share both ids."""
        listed, own = self._members.addresses, self._headers[address].get("cluster_id")
        headers = (self._headers[it] for it in listed if it in self._headers)
        members = {it.get("member_id") for it in headers if it.get("cluster_id") == own}
        return len(members) > len(listed) // 2

    async def _compare_with_the_others(self, address: str) -> None:
        query = {"key": self._key("state"), "serializable": True, "keys_only": True}
        asks = [
            asyncio.ensure_future(self._ask(other, "kv/range", query, _Answer))
            for other in self._members.addresses
            if other != address
        ]
        try:
            for ask in asyncio.as_completed(asks):
                with contextlib.suppress(Unavailable):
                    await ask
                if self._is_among_most(address):
                    return
        finally:
            await cancel(asks)
        raise Unavailable(f"{address}: {_STRAY}")

    def _append(
        self, key_of: Callable[[int], str], number: int, value: object, kept: int
    ) -> list[dict[str, dict[str, str]]]:
        first, end = (self._key(key_of(it)) for it in (0, max(0, number - kept)))
        expire = [{"request_delete_range": {"key": first, "range_end": end}}] * (first != end)
        return [self._put(key_of(number), msgspec.json.encode(value)), *expire]

    def _put(self, key: str, value: bytes) -> dict[str, dict[str, str]]:
        encoded = base64.b64encode(value).decode()
        return {"request_put": {"key": self._key(key), "value": encoded}}

    def _key(self, key: str) -> str:
        return _key(self._name, key)


async def _from_most(asks: Iterable[Awaitable[Sighting]]) -> list[LogState]:
    """Awaits one read from each member, and returns the states of a majority of one cluster."""
    reads, trouble = list(map(asyncio.ensure_future, asks)), "they are not several of one cluster"
    clusters = defaultdict[str, dict[str, LogState]](dict)  # by cluster id, then by member id
    try:
        for read in asyncio.as_completed(reads):
            try:
                sighting = await read
            except Unavailable as error:
                trouble = str(error)
                continue
            states = clusters[sighting.cluster_id]
            states[sighting.member] = sighting.state
            if len(states) > len(reads) // 2:
                return list(states.values())
    finally:
        await cancel(reads)
    raise Unavailable(f"too few of etcd's members ({trouble})")


async def sight(cluster_name: str, post: Post, *, linearizable: bool) -> Sighting:
    query = {"key": _key(cluster_name, "state"), "serializable": not linearizable}
    match await _call(post, "kv/range", query, _Range):
        case _Range({"cluster_id": cluster, "member_id": member}, [pair]):
            try:
                state = decode_state(pair.value)
            except BadLog:
                raise Unavailable(DAMAGED) from None
            return Sighting(cluster, member, state)
        case _Range({"cluster_id": cluster, "member_id": member}, []):
            return Sighting(cluster, member, LogState(cluster_name))
    raise Unavailable("that is not an answer of etcd's")


async def leader_by(post: Post) -> str:
    """Returns the id of the leader that this member follows. The request needs no quorum."""
    return (await _call(post, "maintenance/status", {}, _Status)).leader


async def unlisted_voters(client: Client, timeout_s: float) -> list[str]:
    """Returns the peer addresses of etcd's voting members that the configuration doesn't list.

    The list is empty unless every listed member answers, as those may have other addresses in etcd.
    """
    posts = (partial(client.ask, it, "POST", timeout_s=timeout_s) for it in client.cluster.etcd)
    with contextlib.suppress(Unavailable, msgspec.ValidationError):
        lists = await asyncio.gather(
            *(_call(it, "cluster/member/list", {}, _Voters) for it in posts)
        )
        listed = {it.header.get("member_id") for it in lists}
        others = (it for it in lists[0].members if it.id not in listed and not it.learns)
        urls = (url for it in others for url in it.peer_urls[:1])
        return msgspec.convert([url.partition("//")[2] for url in urls], list[Address])
    return []


async def hand_over(post: PostWithHeaders, successor: str) -> None:
    """Asks the leader to transfer its leadership, with a timeout since etcd has none by default."""
    briefly = partial(post, headers={"Grpc-Timeout": "1S"})
    await _call(briefly, "maintenance/transfer-leadership", {"targetID": successor}, _Nothing)


async def _call(post: Post, verb: str, arguments: object, kind: type[V]) -> V:
    try:
        reply = await post(f"/v3/{verb}", json.dumps(arguments).encode())
        return msgspec.json.decode(reply, type=kind, strict=False)  # Numbers arrive as strings.
    except Missing as error:
        raise _Unfit(f"{error}: {_NO_GATEWAY}") from None
    except (WeightRelayError, ValueError, RecursionError, msgspec.DecodeError) as error:
        if _NO_USER.search(str(error)):
            raise _Unfit(f"{error}: {_HAS_ROLES}") from None
        raise Unavailable(str(error)) from None  # etcd's HTTP statuses differ in meaning from ours.


def _key(cluster_name: str, key: str) -> str:
    return base64.b64encode(key_of(cluster_name, key).encode()).decode()


def _history_key(version: int) -> str:
    return f"{HISTORY}{version:019d}"


def _link_key(depth: int) -> str:
    return f"links/{depth:019d}"


def _holder_key(fence: int) -> str:
    return f"holders/{fence:019d}"
