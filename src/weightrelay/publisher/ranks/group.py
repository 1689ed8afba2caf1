"""This module matches up the ranks' calls of `publish`, and carries the messages between them.

Every rank listens for the others, and accepts only the trainer's own certificate. Calls are matched
by their sequence numbers, so that a rank that fell behind can't add an older step's weights to a
newer version. During a call, rank 0 *watches* every other rank with a long poll, and every other
rank watches rank 0. That is how all ranks learn of a failure, a hang, or the committed version.
"""

import asyncio
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, nullcontext
from dataclasses import dataclass, field
from typing import TypeVar

from aiohttp import web

from weightrelay import errors
from weightrelay.codec.placement import MAX_RANGE_BYTES
from weightrelay.config import Cluster
from weightrelay.errors import Corrupt, Unavailable, Uncertain, WeightRelayError
from weightrelay.net.access import Routes
from weightrelay.net.bodies import read_body
from weightrelay.net.client import Client
from weightrelay.net.keyring import Role
from weightrelay.protocol import messages
from weightrelay.publisher.ranks.meeting import ANSWER_S, HOLD_S, Meeting
from weightrelay.publisher.ranks.messages import Ending
from weightrelay.publisher.ranks.place import ALONE, LEADER, Ranks
from weightrelay.publisher.version import Version
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.retries import retry
from weightrelay.runtime.tasks import cancel, first_of, gather_or_cancel
from weightrelay.runtime.waiting import Notifier

T = TypeVar("T")
V = TypeVar("V", bound=Version | None)

# The longest message is a range of incompressible chunks, with their sizes and hashes.
MAX_MESSAGE_BYTES = 2 * MAX_RANGE_BYTES
_HERE = b"here"
_LINGER_S = 2.0
_PAUSE_S = 0.5  # A timeout that fires this late shows that this process was paused.
_UNREAD_MESSAGES = 4  # A rank's sends block once it has more unread messages than this.
_ENDINGS_KEPT = 64


@dataclass(slots=True)
class _Inbox:
    """Holds one sender's messages, by topic. With a shared inbox, each would wake every reader."""

    unread: dict[str, bytes] = field(default_factory=dict)
    delivered: set[str] = field(default_factory=set)
    changes: Notifier = field(default_factory=Notifier)


@dataclass(slots=True)
class _Call:
    """Holds this rank's state for one call of `publish`."""

    number: int
    stuck_s: Callable[[], float] = lambda: 0.0
    inboxes: dict[int, _Inbox] = field(default_factory=lambda: defaultdict(_Inbox))  # by sender
    # These count the messages without a topic, by rank, and so give each its sequence number.
    sent: Counter[int] = field(default_factory=Counter)
    read: Counter[int] = field(default_factory=Counter)
    endings: dict[int, Ending] = field(default_factory=dict)  # how each watched rank's call ended
    # the ranks that have heard how this rank's call ended
    told: set[int] = field(default_factory=set)


class Group:
    """Connects this rank to the others. Any fault of another rank raises Uncertain here, which a
    caller may turn into a definite error if it knows that nothing was committed."""

    def __init__(self, cluster: Cluster, client: Client, ranks: Ranks = ALONE) -> None:
        self.rank, self.followers = ranks.rank, range(1, ranks.count)
        self._client = client
        self._meeting = Meeting(cluster, client, ranks)
        self._timeout_s = cluster.settings.publish_timeout_s
        self._watched = self.followers if self.rank == LEADER else [LEADER]
        self._call = _Call(0)
        self._endings: dict[int, Ending] = {}  # how this rank's own recent calls ended
        self._watches: set[asyncio.Task[None]] = set()
        self._changes = Notifier()

    @asynccontextmanager
    async def joined(self) -> AsyncIterator[None]:
        """Joins the group, and enters the context once every rank has joined."""
        async with self._meeting.joined(self) if self.followers else nullcontext():
            try:
                yield
            finally:
                await cancel(self._watches)

    async def call(
        self,
        number: int,
        work: Callable[[], Awaitable[V]],
        stuck_s: Callable[[], float] = lambda: 0.0,
    ) -> V:
        """Runs this rank's side of a call, and tells the ranks that watch it how the call ended.

        `stuck_s` returns how long this rank's oldest unfinished read of the tensors has taken.
        """
        call = self._call = _Call(number, stuck_s)
        self._changes.announce()
        # A watch may outlast the call by a moment. Cancelling it would close its connection, and
        # rank 0 would then need a TLS handshake with every other rank at each publish.
        for rank in self._watched:
            self._watches.add(watch := asyncio.create_task(self._watch(call, rank)))
            watch.add_done_callback(self._watches.discard)
        ending = Ending(None, Uncertain.__name__, "its publish was interrupted")
        try:
            ending = Ending(version := await work())
            return version
        except WeightRelayError as error:
            ending = Ending(None, type(error).__name__, str(error))
            raise
        finally:
            await self._end(call, ending)

    async def meet(
        self,
        after: Callable[[], Awaitable[bytes]] | None = None,
        combine: Callable[[list[bytes]], bytes] = b"".join,
        hear: Callable[[bytes], None] = lambda _: None,
    ) -> None:
        """Acts as a barrier: it returns once every rank has made this call and has run `after`.

        `after` may take any time, but no rank may take much longer than another. `after` returns a
        note. Rank 0 passes all the notes to `combine`, and each rank's `hear` gets the result,
        unless the result is empty.
        """

        async def lead(note: bytes) -> None:
            notes = [note, *[(await self.receive(it))[len(_HERE) :] for it in self.followers]]
            if combined := combine(notes):
                hear(combined)
                await gather_or_cancel(*(self.send(rank, combined) for rank in self.followers))
                for rank in self.followers:
                    await self.receive(rank)

        async def follow(note: bytes) -> None:
            await self.send(LEADER, _HERE + note)
            hear(await self.receive(LEADER))
            await self.send(LEADER, _HERE)
            await asyncio.Event().wait()

        async def come() -> None:
            note = await after() if after else b""
            try:
                async with asyncio.timeout(self._timeout_s if after else None):
                    await (lead if self.rank == LEADER else follow)(note)
            except TimeoutError:
                raise Unavailable("another rank is late with its tensors: publish again") from None

        await self.take_part(come())

    async def take_part(self, work: Awaitable[None]) -> None:
        """Runs `work` in a call that publishes nothing. It returns when the work is done, or when
        the call has ended on a watched rank."""
        try:
            await first_of(self._watched_ending(), work)
        except Uncertain as error:  # Nothing has been sent to a store.
            raise Unavailable(str(error)) from None

    async def ending(self) -> Version:
        """Waits until a watched rank's call has ended, and returns or raises its outcome."""
        version = await self._watched_ending()
        assert version is not None
        return version

    async def _watched_ending(self) -> Version | None:
        endings = self._call.endings
        await self._changes.until(lambda: endings)
        rank, ending = next(iter(endings.items()))
        if not ending.error:
            return ending.version
        blame = "" if ending.reason.startswith("rank ") else f"rank {rank}: "
        raise getattr(errors, ending.error, Uncertain)(blame + ending.reason)

    async def send(self, rank: int, message: bytes, topic: str | None = None) -> None:
        """Sends a message. It blocks while the rank is alive and has too many unread."""
        address, path = self._route(rank, "messages", self._call.number)
        path += f"/{topic or _next_number(self._call.sent, rank)}"

        def post() -> Awaitable[bytearray]:
            return self._client.transfer(address, "PUT", path, message)

        while not await self._keep_asking(rank, post):
            # The rank has the message, so the next request only asks whether this rank may
            # continue.
            message = b""

    async def receive(self, rank: int, topic: str | None = None) -> bytes:
        """Returns a rank's message on `topic`, or its next message without a topic. There is no
        timeout, so run this concurrently with `ending`."""
        inbox, topic = self._call.inboxes[rank], topic or _next_number(self._call.read, rank)
        while topic not in inbox.unread:
            await inbox.changes.next()
        inbox.changes.announce()
        return inbox.unread.pop(topic)

    # These methods watch the other ranks.

    async def _watch(self, call: _Call, rank: int) -> None:
        address, path = self._route(rank, "endings", call.number)

        async def ask() -> bytearray:
            due_s = now_s() + ANSWER_S
            try:
                return await self._client.request(address, "GET", path, timeout_s=ANSWER_S)
            except Unavailable:
                if now_s() < due_s + _PAUSE_S:
                    raise
                # This process was paused, so the timeout says nothing about the other rank.
                return bytearray()

        try:
            while not (reply := await self._keep_asking(rank, ask)):
                pass
            call.endings[rank] = messages.decode(reply, Ending)
        except WeightRelayError as error:
            call.endings[rank] = Ending(None, Uncertain.__name__, str(error))
        self._changes.announce()

    async def _keep_asking(self, rank: int, ask: Callable[[], Awaitable[T]]) -> T:
        try:
            return await retry(ask, self._timeout_s)
        except WeightRelayError as error:
            raise Uncertain(
                f"rank {rank} is lost; if it has died, open the publisher again on every rank"
                f" ({error})"
            ) from None

    async def _end(self, call: _Call, ending: Ending) -> None:
        """Records the call's outcome. It waits briefly until the watching ranks have heard the
        outcome, since this process may exit next."""
        self._endings[call.number] = ending
        if len(self._endings) > _ENDINGS_KEPT:
            del self._endings[min(self._endings)]
        for inbox in call.inboxes.values():
            inbox.unread.clear()
            inbox.changes.announce()
        call.stuck_s = lambda: 0.0  # The old callback would keep the trainer's tensors alive.
        self._changes.announce()
        await self._changes.until(
            lambda: all(rank in call.told or rank in call.endings for rank in self._watched),
            _LINGER_S,
        )

    def _route(self, rank: int, noun: str, number: int) -> tuple[str, str]:
        roster = self._meeting.roster
        assert roster is not None
        return roster.addresses[rank], f"/{noun}/{roster.name}/{number}/{self.rank}"

    # These methods serve the other ranks' requests.

    def routes(self) -> Routes:
        call = r"{group}/{number:[0-9]{1,19}}/{sender:[0-9]{1,9}}"
        return {
            (Role.TRAINER,): [
                web.post("/join", self._meeting.answer_hello),
                web.get(f"/endings/{call}", self._get_ending),
                web.put(f"/messages/{call}/{{topic}}", self._put_message),
            ]
        }

    def status(self, ready: bool) -> dict[str, object]:
        return {"rank": self.rank, "calls": self._call.number}

    async def check_ready(self) -> None:
        pass

    async def _get_ending(self, request: web.Request) -> web.Response:
        """Answers a watch with this rank's `Ending`, or with an empty body during the call."""
        number, sender = await self._await_call(request)
        if not await self._changes.until(lambda: self._has_ended(number), HOLD_S):
            if self._call.stuck_s() > self._timeout_s / 2:  # This rank then counts as frozen.
                raise Unavailable("a read of its tensors hangs")
            return web.Response()
        if number == self._call.number:
            self._call.told.add(sender)
            self._changes.announce()
        forgotten = Ending(None, Uncertain.__name__, "it has gone on to later calls")
        return web.Response(body=messages.encode(self._endings.get(number, forgotten)))

    async def _put_message(self, request: web.Request) -> web.Response:
        """Accepts a message, and answers with an empty body while the sender must wait. A duplicate
        or late message is dropped."""
        message = await read_body(request, MAX_MESSAGE_BYTES)
        number, sender = await self._await_call(request)
        inbox, topic = self._call.inboxes[sender], request.match_info["topic"]

        def may_go_on() -> bool:
            return topic not in inbox.unread or len(inbox.unread) <= _UNREAD_MESSAGES

        if not self._has_ended(number):
            if topic not in inbox.delivered:
                inbox.delivered.add(topic)
                inbox.unread[topic] = message
                inbox.changes.announce()
            if not (may_go_on() or await inbox.changes.until(may_go_on, HOLD_S)):
                return web.Response()
        return web.Response(body=b"taken")

    async def _await_call(self, request: web.Request) -> tuple[int, int]:
        number, sender = int(request.match_info["number"]), int(request.match_info["sender"])
        if (roster := self._meeting.roster) and roster.name != request.match_info["group"]:
            raise Corrupt("it belongs to a publisher that was opened since")
        if not await self._changes.until(lambda: self._call.number >= number, HOLD_S):
            raise Unavailable("it has not called publish")
        return number, sender

    def _has_ended(self, number: int) -> bool:
        return number < self._call.number or number in self._endings


def _next_number(counts: Counter[int], rank: int) -> str:
    counts[rank] += 1
    return str(counts[rank])
