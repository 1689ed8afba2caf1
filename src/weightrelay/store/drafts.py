"""Tells relays which pieces of the newest attempt have arrived, while the rest are being coded."""

import math

from aiohttp import web

from weightrelay.codec.piece import Attempt, Item, attempt_of
from weightrelay.io.log.witness import Witness
from weightrelay.io.process.clock import now_s
from weightrelay.io.process.recent import Recent
from weightrelay.io.process.waiting import Changes
from weightrelay.protocol import messages
from weightrelay.protocol.drafts import FLOWING_S, Arrivals, Draft, may_commit

_HOLD_S = 20.0
_MOST_EARLY = 64


class Drafts:
    def __init__(self, witness: Witness) -> None:
        self._witness = witness
        self._arrivals: Arrivals | None = None
        self._early = Recent[Item, int](_MOST_EARLY)  # They may have outrun their draft.
        self._gained_at_s = -math.inf
        self._changes = Changes()

    def note(self, item: Item, size_bytes: int) -> None:
        if self._arrivals:
            self._arrivals.add(item, size_bytes)
            self._gained_at_s = now_s()
            self._changes.announce()
        self._early[item] = size_bytes

    async def put(self, request: web.Request) -> web.Response:
        draft = messages.decode(await request.read(), Draft)
        if not (live := self._live()) or _seniority(draft.attempt) > _seniority(live.draft.attempt):
            self._arrivals, self._gained_at_s = Arrivals(draft), now_s()
            for item, size_bytes in self._early.items():
                self._arrivals.add(item, size_bytes)
            self._changes.announce()
        return web.Response()

    async def get(self, request: web.Request) -> web.Response:
        """Answers once there is something that the asker doesn't know."""
        known = request.match_info["mark"]
        await self._changes.until(lambda: (live := self._live()) and live.mark != known, _HOLD_S)
        return web.Response(body=messages.encode(self._live()))

    async def until_here(self, item: Item) -> None:
        """Relays ask a little ahead, so a request waits for a moment while pieces are coming."""

        def is_coming() -> bool:
            live = self._live()
            return live is not None and live.draft.attempt == attempt_of(item) and item not in live

        await self._changes.until(lambda: not is_coming(), self._gained_at_s + FLOWING_S - now_s())

    def _live(self) -> Arrivals | None:
        live = self._arrivals and may_commit(self._arrivals.draft.attempt, self._witness.seen)
        return self._arrivals if live else None


def _seniority(attempt: Attempt) -> tuple[int, int]:
    return attempt.fence, attempt.version
