"""Looks for rot in an engine's own copy of the weights, which the worker's scrub can't see.

An engine keeps them in forms of its own, so their checksums are compared with those from just after
the load.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Mapping

from weightrelay.errors import Unavailable, WeightRelayError
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.tasks import cancel

_LEAST_REST_S = 30.0
_REST_PER_PASS = 100  # The engine makes no token during a pass.

Checksums = Mapping[str, object]  # by the name of a parameter
OF_ONE_LOAD = " (of this load)"  # in the names of those that every load replaces, as an adapter's
# In the names of memory that a load writes, but that a step may write too. Such memory is watched
# once it has stayed the same while the engine generated.
MAY_BE_SCRATCH = " (beside the parameters)"


class Scrub:
    def __init__(self) -> None:
        self._task: asyncio.Task[None] | None = None
        self._first: Checksums = {}
        self._changed: set[str] = set()  # since the last load
        # What changes at once after two loads in a row is something that the engine itself writes.
        self._changed_at_once: set[str] = set()
        self._restless: set[str] = set()
        self._not_scratch: set[str] = set()
        self._has_generated = False  # since the second pass after this load began

    @property
    def found_rot(self) -> bool:
        return bool(self._changed)

    def check(self) -> None:
        if self._changed:
            raise Unavailable(f"its copy of {min(self._changed)} was damaged in memory")

    def note_answer(self) -> None:
        """The engine has generated something."""
        self._has_generated = True

    def begin(self, read: Callable[[], Awaitable[Checksums]]) -> None:
        """After a load."""
        self._changed = set()
        self._first = {n: it for n, it in self._first.items() if OF_ONE_LOAD not in n}
        self._task = asyncio.create_task(self._watch(read))

    def forget(self) -> None:
        """The engine takes a new copy. A load of an adapter alone leaves it the old one."""
        self._first = {}

    async def end(self) -> None:
        await cancel([self._task] if self._task else [])

    async def _watch(self, read: Callable[[], Awaitable[Checksums]]) -> None:
        pass_count = 0
        while not self._changed:
            began_s = now_s()
            self._has_generated &= pass_count > 1  # An earlier answer may predate the first pass.
            has_generated = self._has_generated
            with contextlib.suppress(WeightRelayError):  # `holds` tells of an engine that fails.
                now, pass_count = await read(), pass_count + 1
                self._first = {**now, **self._first}
                changed = {name for name, it in self._first.items() if now.get(name) != it}
                unsure = {name for name in self._first if MAY_BE_SCRATCH in name}
                self._not_scratch |= unsure - changed if has_generated else set()
                changed -= unsure - self._not_scratch
                if pass_count == 2:
                    self._restless |= changed & self._changed_at_once
                    self._changed_at_once = changed
                self._changed = changed - self._restless
            await asyncio.sleep(max(_LEAST_REST_S, _REST_PER_PASS * (now_s() - began_s)))
