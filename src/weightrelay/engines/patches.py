"""This module decides, for any engine, whether a version is patched in or loaded in full.

A server takes patches only after a self-test, called the *trial*. The server loads a version in
full, and its logprobs and checksums are recorded. Its ranks then load noise, and write other
weights and then that version through their maps alone. If the server has any copy of the weights
that a patch would miss, its results now differ from the first.

A rank that can't take a patch loads in full within the same call, so a wrong guess here costs only
time. The ranks' side is `weightrelay.integrations.patching`.
"""

import asyncio
import contextlib
import secrets
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import lru_cache
from statistics import fmean
from typing import Protocol

from weightrelay.errors import WeightRelayError
from weightrelay.integrations.patch_orders import Offer, Order
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import logger
from weightrelay.weights.difference import some_of
from weightrelay.weights.hashing import hash_chunk
from weightrelay.weights.layout import Layout
from weightrelay.worker.engine import Load, PatchFile, describe

PATCHED, FULL = "patch", "full: "  # `last_load` is PATCHED, or FULL and a reason.
# Each poll reaches the ranks between two steps, so polls are rarer while no load is waiting.
_POLL_S, _EAGER_POLL_S = 0.05, 0.01
# Staging may take this much of a version's 30 s. The rest is staged in the pause.
_STAGING_S = 10.0
# A trial may kill the server or outlast the load's timeout, and must not do so at every start.
_MOST_UNFINISHED_TRIALS = 2
_MOST_VERSIONS_TO_WAIT = 31  # This caps the backoff between trials that are postponed.
# If two full loads differ in mean logprob, a patch may differ by a few times that, up to a limit.
_TIMES_NOISE, _MOST_GAP = 3, 0.03


@dataclass(frozen=True, slots=True)
class Observation:
    """This records what a server computes and holds."""

    # These are of fixed tokens, from a prompt and from the steps after it.
    logprobs: Sequence[float]
    # These cover all the tensors that the server can list, except scratch space.
    checksums: Mapping[str, object]

    def tensors_unlike(self, other: "Observation") -> list[str]:
        return [name for name, it in other.checksums.items() if self.checksums.get(name, it) != it]


class Ranks(Protocol):
    """The worker reaches the ranks of one server through this interface."""

    @property
    def server_id(self) -> str:
        """Returns an id that differs for every start of a server."""

    async def verdict(self, layout: str) -> str | None:
        """Returns "" if the ranks take this layout's patches, or why not, or None if untried."""

    @property
    def load(self) -> Callable[[Load, Order], Awaitable[str]]:
        """Carries out an order, and returns why the ranks loaded in full instead, if they did."""

    async def observe(self, load: Load) -> Observation:
        """Examines the server under that load's token."""

    async def stage(self, offer: Offer) -> bool:
        """Has the ranks begin to stage the patch, unless they have, and returns whether any rank is
        still staging. They go on serving."""


class Patches:
    def __init__(self) -> None:
        # This is for `PatchingEngine`. An engine also sets it after a load that bypasses this
        # class.
        self.last_load = ""
        self._tried: tuple[str, str] | None = None  # The verdict is for this server and layout.
        self._verdict: str | None = None
        self._base_hash: str | None = None  # A patch can be applied to this version.
        self._why_no_base = "it is the first"
        # This counts consecutive unfinished trials, by layout.
        self._unfinished: dict[str, int] = {}
        self._put_off_count, self._versions_to_wait, self._last_hash = 0, -1, ""
        # This is the identity of the last patch that was waited for.
        self._awaited: int | None = None
        self._loading = asyncio.Lock()

    async def stage(self, ranks: Ranks, patch: PatchFile) -> None:
        """Returns once the ranks have all of a growing patch, or can't use it."""
        async with self._loading:  # A running load may bring the patch's base.
            pass
        await self._stage(ranks, patch, _POLL_S)

    async def finish_staging(self, ranks: Ranks, load: Load) -> None:
        """Gives the ranks a while to stage the load's patch before they are paused for it."""
        is_on_one_host = load.layout == load.model_layout  # Another host may get its patch later.
        if load.patch and not (load.patch.identity == self._awaited and is_on_one_host):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_STAGING_S):
                    await self._stage(ranks, load.patch, _EAGER_POLL_S)
            self._awaited = load.patch.identity

    def forget(self, why: str) -> None:
        """Makes the next load a full load, since the ranks' weights can't serve as a base."""
        self._base_hash, self._why_no_base = None, why

    async def load(self, ranks: Ranks, load: Load) -> None:
        """Gives the ranks this version, by its patch if they can take that."""
        async with self._loading:
            await self._ask_for_verdict(ranks, layout := _name_of(load.model_layout))
            await self.finish_staging(ranks, load)
            why = self._obstacle(ranks, load.patch)
            order = Order(layout, Offer.of(load.patch) if load.patch and not why else None)
            self.forget("the load before it has failed")
            # A trial would end the requests that follow.
            if self._verdict is None and not load.follows and self._is_trial_due(load):
                refusal = await self._try_and_load(ranks, load, layout)
            else:
                refusal = await ranks.load(load, order)
            self._base_hash, self._awaited = load.hash, None
            why = self._verdict or why or refusal
            self.last_load = FULL + why if why else PATCHED
            (logger.info if refusal else logger.debug)(
                "version %d, %s", load.version, self.last_load
            )

    async def _ask_for_verdict(self, ranks: Ranks, layout: str) -> None:
        if (ranks.server_id, layout) != self._tried:
            if self._tried:
                is_same_server = ranks.server_id == self._tried[0]
                self.forget("the layout is new" if is_same_server else "the server is new")
            self._verdict, self._tried = await ranks.verdict(layout), (ranks.server_id, layout)
        if self._verdict is None and self._unfinished.get(layout) == _MOST_UNFINISHED_TRIALS:
            self._verdict = "the trial of patches has twice failed to finish: see the log"

    def _obstacle(self, ranks: Ranks, patch: PatchFile | None) -> str:
        """Says why the ranks can't take this patch, if that is known without asking them."""
        if self._verdict:
            return self._verdict
        if self._base_hash is None:
            return self._why_no_base
        if not self._tried or self._tried[0] != ranks.server_id:
            return "the server is new"
        if self._verdict is None:
            return "the server has not yet passed the trial of patches"
        if patch is None:
            return "the worker has no patch for it"
        if patch.base_hash != self._base_hash:
            return "its patch is for another version than the engine held"
        return ""

    async def _stage(self, ranks: Ranks, patch: PatchFile, poll_s: float) -> None:
        with contextlib.suppress(WeightRelayError):  # The next load will report the error.
            while not self._obstacle(ranks, patch):
                if not await ranks.stage(Offer.of(patch)):
                    self._awaited = patch.identity
                    return
                await asyncio.sleep(poll_s)

    def _is_trial_due(self, load: Load) -> bool:
        """Counts down the versions for which a postponed trial waits, and returns if it is due."""
        is_new, self._last_hash = load.hash != self._last_hash, load.hash
        self._versions_to_wait -= is_new
        return self._versions_to_wait < 0

    async def _try_and_load(self, ranks: Ranks, load: Load, layout: str) -> str:
        """Runs a trial, and then loads in full.

        The trial is postponed, and doesn't count as unfinished, if the logits are not numbers or
        the host's other engines have needed the buffer.
        """
        unfinished = self._unfinished.get(layout, 0)
        try:
            verdict = await self._try(ranks, load, layout)
            refusal = await ranks.load(load, Order(layout, verdict=verdict))
        except WeightRelayError:
            try:
                await load.until_written()
            except WeightRelayError:
                self._put_off(layout, unfinished)
            raise
        if verdict is None:
            self._put_off(layout, unfinished)
        else:
            self._verdict, self._put_off_count = verdict, 0
            del self._unfinished[layout]
        return refusal

    def _put_off(self, layout: str, unfinished: int) -> None:
        self._unfinished[layout] = unfinished
        self._versions_to_wait = min(2**self._put_off_count - 1, _MOST_VERSIONS_TO_WAIT)
        self._put_off_count += 1

    async def _try(self, ranks: Ranks, load: Load, layout: str) -> str | None:
        """Runs a trial, and returns the verdict, or None if this version can't give one.

        A full load must follow, and the trial counts as unfinished until that load has succeeded.
        """
        began_s = now_s()
        await ranks.load(first := _aside(load), Order(layout))
        self._unfinished[layout] = self._unfinished.get(layout, 0) + 1
        try:
            loaded = await ranks.observe(first)
        except WeightRelayError as error:
            logger.warning("patches can't be tried on this version: %s", describe(error))
            return None
        verdict = await _departure(ranks, load, layout, loaded)
        await load.until_written()  # This raises if the buffer has been overwritten meanwhile.
        if verdict:
            logger.warning("the engine gets only full loads, because %s", verdict)
        else:
            logger.info("the engine has passed the trial of patches, in %.1f s", now_s() - began_s)
        return verdict


async def _departure(ranks: Ranks, load: Load, layout: str, loaded: Observation) -> str:
    """Says how a patched server differs from the fully loaded one, or why it can't be patched."""
    for step in "begin", "end":
        if refusal := await ranks.load(own := _aside(load), Order(layout, trial=step)):
            return refusal
        try:
            patched = await ranks.observe(own)
        except WeightRelayError as error:
            return f"in a trial, the patched server failed: {describe(error)}"
    if stale := patched.tensors_unlike(loaded):
        return f"in a trial, patching left {some_of(stale)} otherwise than a full load"
    if (gap := _gap(loaded, patched)) == 0:
        return ""
    # Measure the noise, since some kernels add in a varying order.
    await ranks.load(again := _aside(load), Order(layout))
    if gap <= min(_TIMES_NOISE * _gap(loaded, await ranks.observe(again)), _MOST_GAP):
        return ""
    return f"in a trial, the patched server's logprobs were off by {gap:.2g}"


def _gap(one: Observation, other: Observation) -> float:
    return fmean(abs(a - b) for a, b in zip(one.logprobs, other.logprobs, strict=True))


def _aside(load: Load) -> Load:
    """Returns a load of the same version whose token no client's request has."""
    return replace(load, token=secrets.token_hex(16), follows=None, patch=None)


@lru_cache(maxsize=2)
def _name_of(layout: Layout) -> str:
    return hash_chunk(layout.encoded).hex()
