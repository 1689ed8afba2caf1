"""This module serves reads of the log to nodes that can't reach etcd.

`protocol/signed_head.py` explains how the reads are signed.
"""

import asyncio

from aiohttp import web
from msgspec.structs import replace

from weightrelay.codec.envelope import Sign
from weightrelay.errors import Corrupt
from weightrelay.log.etcd import Log
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.protocol import messages
from weightrelay.protocol.freshness import MAX_BEHIND
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Entry
from weightrelay.protocol.messages import Mark
from weightrelay.protocol.reports import (
    MAX_TEXT,
    MEMBER_TIMEOUT_S,
    UNLISTED,
    LogReport,
    TrainerReport,
)
from weightrelay.protocol.signed_head import (
    NONCE_BYTES,
    PUBLIC_NONCE,
    Batch,
    SignedHead,
    sign_head,
    state_tag,
    unvouched,
)
from weightrelay.storage.history import packed
from weightrelay.store.reader import Reader
from weightrelay.store.witness import Witness

_NOTIFICATION_HOLD_S = 20.0


class HeadServer:
    def __init__(
        self,
        name: str,
        boot_id: str,
        log: Log,
        reader: Reader,
        witness: Witness,
        high_water: HighWaterMark,
        sign: Sign,
        lease_s: float,
    ) -> None:
        self._name, self._boot_id = name, boot_id
        self._log = log
        self._reader = reader
        self._witness = witness
        self._high_water = high_water
        self._sign = sign
        self._lease_s = lease_s

    async def post_head(self, request: web.Request) -> web.Response:
        root = await request.read()
        if len(root) != NONCE_BYTES:
            raise Corrupt(f"send a nonce of {NONCE_BYTES} bytes")
        # This caller forms its own quorum of two stores. It gets this store's read alone, once that
        # is on disk, signed under a root that no worker would accept.
        if "remember" in request.query:
            await self._reader.catch_up()
            head = sign_head(await self._reader.read(), unvouched(root), self._sign)
            head = replace(head, store=self._name, boot_id=self._boot_id)
        else:
            head = await self._vouch(root)
        ages_s = self._reader.ages_s(1 + MAX_BEHIND)
        if request.query.get("known") == state_tag(head.state):
            # Recent ages are sent again, in case the first reply was held up on the link.
            ages_s = {v: age_s for v, age_s in ages_s.items() if age_s < self._lease_s}
            head = replace(head, state=b"")
        head = replace(head, ages_s=ages_s)
        return web.Response(body=messages.encode(head))

    async def post_confirm(self, request: web.Request) -> web.Response:
        entry = messages.decode(await request.read(), Entry)
        state = await self._witness.remember(entry, in_bucket="disk" not in request.query)
        return self._saved(state)

    async def get_trainer(self, _: web.Request) -> web.Response:
        holder = await self._log.holder_of((await self._log.read()).fence)
        return packed(TrainerReport(has_closed=holder is not None and holder.has_closed))

    async def post_mark(self, _: web.Request) -> web.Response:
        return self._saved(await self._witness.remember_log())

    def _saved(self, state: LogState) -> web.Response:
        mark = Mark(self._name, state, caught_up=True, boot_id=self._boot_id)
        return web.Response(body=messages.encode(mark))

    async def get_mark(self, _: web.Request) -> web.Response:
        seen, caught_up = self._high_water.seen, self._reader.has_caught_up
        mark = Mark(self._name, seen, caught_up, self._reader.is_confirmed(seen))
        mark = replace(mark, set_aside=self._reader.descent.set_aside)
        return web.Response(body=messages.encode(mark))

    async def get_notification(self, request: web.Request) -> web.Response:
        """Answers a long poll as soon as a confirmed head is newer than the caller's version.

        After a timeout the answer is empty. A notification renews no lease, and a confirmed commit
        stands whatever happens to the log. So neither etcd nor a second store is asked again.
        """
        known, high_water = int(request.match_info["version"]), self._high_water
        await self._reader.catch_up()
        if not await high_water.changes.until(
            lambda: high_water.seen.version > known and self._reader.is_confirmed(high_water.seen),
            _NOTIFICATION_HOLD_S,
        ):
            return web.Response()
        head = sign_head(_for_regions(high_water.seen), Batch([PUBLIC_NONCE]).root, self._sign)
        head = replace(head, ages_s=self._reader.ages_s(1 + MAX_BEHIND))
        return web.Response(body=messages.encode(head))

    async def get_report(self, _: web.Request) -> web.Response:
        troubles, unlisted = await asyncio.gather(
            self._log.troubles(MEMBER_TIMEOUT_S), self._log.unlisted_voters(MEMBER_TIMEOUT_S)
        )
        troubles |= dict.fromkeys(unlisted, UNLISTED)
        members = [(member, why and why[:MAX_TEXT]) for member, why in troubles.items()]
        seen, reader = self._high_water.seen, self._reader
        head = seen.version, seen.head.hash if seen.head else None, seen.oldest_kept
        return packed(LogReport(*head, reader.ages_s(), reader.first_version, members))

    async def _vouch(self, root: bytes) -> SignedHead:
        state = await self._reader.vouch()
        is_confirmed = await self._reader.is_confirmed_soon(state)
        return sign_head(_for_regions(state), root, self._sign, is_confirmed=is_confirmed)


def _for_regions(state: LogState) -> LogState:
    """Leaves out what only stores need, since every worker gets the state with each read."""
    return replace(state, links=(), set_aside=())
