"""This module finds the route to a version, by following manifests back from the log's entry."""

from collections import OrderedDict
from collections.abc import Awaitable, Callable, Coroutine
from functools import partial
from typing import Any, Protocol

from weightrelay.codec.piece import Attempt, Piece, PieceName
from weightrelay.errors import Corrupt, Missing, Unavailable, WrongBase
from weightrelay.protocol.catchup import Route, Step
from weightrelay.protocol.log import Chain, Keyframe, LogState
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.runtime.tasks import SingleFlight

# Given a version's number, this returns what was committed under it, if that is still on record.
Committed = Callable[[int], Awaitable[Entry | None]]
# This bounds a search, since a log of an older release doesn't record every number that its
# restores have skipped, and those may be a million.
_MOST_UNKNOWN = 64


class NotKept(Missing):
    """The log itself shows that the version is not kept, as opposed to some node lacking it."""


class Supply(Protocol):
    async def manifest(self, attempt: Attempt) -> Manifest: ...

    async def piece(self, step: Step, index: int) -> Piece: ...

    async def chunk(self, manifest: Manifest, index: int, out: memoryview) -> None:
        """Fills `out` with one chunk, checked, when the route didn't give the right bits."""


class WidePieces:
    """This class caches the pieces that cover several spans, so that each is read only once."""

    def __init__(
        self, read: Callable[[Step, int], Coroutine[Any, Any, Piece]], limit_bytes: int
    ) -> None:
        self._read, self._limit_bytes = read, limit_bytes
        self._flights = SingleFlight[PieceName, Piece]()
        self._recent = OrderedDict[PieceName, Piece]()
        self._recent_bytes = 0

    async def piece(self, step: Step, index: int) -> Piece:
        if piece := self._recent.get(name := step.piece(index)):
            return piece
        chunks, spans = step.piece_chunks[index], Step(step.manifest, compacted=True)
        if spans.pieces_of(chunks[0]) == spans.pieces_of(chunks[-1]):
            return await self._read(step, index)
        return await self._flights.join(name, partial(self._read_and_keep, step, index))

    def forget(self) -> None:
        self._recent.clear()
        self._recent_bytes = 0

    async def _read_and_keep(self, step: Step, index: int) -> Piece:
        piece = self._recent[step.piece(index)] = await self._read(step, index)
        self._recent_bytes += len(piece.sealed.body)
        while self._recent_bytes > self._limit_bytes:
            self._recent_bytes -= len(self._recent.popitem(last=False)[1].sealed.body)
        return piece


async def named_manifest(supply: Supply, entry: Entry) -> Manifest:
    manifest = await supply.manifest(entry.attempt)
    if manifest.entry != entry:
        raise Corrupt(f"the manifest of {entry.attempt} is not the one that the log names")
    return manifest


async def manifests_after(supply: Supply, version: int, target: Manifest) -> list[Manifest]:
    """Returns the manifests of the chain that ends in `target`, after `version`, oldest first."""
    chain = [target] if target.version > version else []
    while chain and (base := chain[-1].base) and base.version > version:
        chain.append(await named_manifest(supply, base))
    return chain[::-1]


async def manifests_of(supply: Supply, chain: Chain) -> list[Manifest]:
    """Returns a chain's manifests, oldest first."""
    return await manifests_after(supply, chain.floor - 1, await named_manifest(supply, chain.head))


async def surviving_manifests(
    supply: Supply, state: LogState, chain: Chain, committed: Committed
) -> list[Manifest]:
    """Returns a chain's manifests, oldest first, without those that every store has lost."""
    entries = [*(it.entry for it in chain.keyframes), *(it.head for it in state.lasting)]
    named = {it.version: it for it in entries}

    async def known_before(version: int) -> Entry | None:
        if version <= chain.floor:
            return None
        nearest = named[max(it for it in named if it < version)]
        for _ in range(_MOST_UNKNOWN):
            if (version := state.version_before(version)) <= nearest.version:
                break
            if entry := await committed(version):
                return entry
        return nearest

    found: list[Manifest] = []
    entry: Entry | None = chain.head
    while entry and entry.version >= chain.floor:
        try:
            found.append(await named_manifest(supply, entry))
        except Missing:
            entry = await known_before(entry.version)
        else:
            entry = found[-1].base
    return found[::-1]


async def find_route(supply: Supply, start: Keyframe | Manifest, target: Manifest) -> Route:
    """Returns the route to `target` from a keyframe, or from a version that is held."""
    chain = await manifests_after(supply, start.version, target)
    steps = tuple(map(Step, chain))
    if chain and chain[0].base is None:
        return Route(None, steps)
    if (chain[0].base if chain else target.entry) != start.entry:
        raise WrongBase(f"version {target.version} does not descend from {start.entry.attempt}")
    if isinstance(start, Manifest):
        return Route(start, steps)
    return Route(None, (Step(await named_manifest(supply, start.entry), start.compacted), *steps))


async def find_kept(
    supply: Supply, state: LogState, version: int, committed: Committed | None = None
) -> tuple[Manifest, Route]:
    """Returns a version's manifest and the route to it from a keyframe, or raises NotKept.

    A later version may be lost, so the search starts from the nearest version that the log names.
    Only the manifests show that a number was skipped, as an older log's gaps may be too wide.
    """
    try:
        chain, keyframe = state.find(version)
    except Missing as error:
        raise NotKept(str(error)) from None
    named = [chain.head, *(it.entry for it in chain.keyframes), *(it.head for it in state.lasting)]
    nearest = min((it for it in named if it.version >= version), key=lambda it: it.version)
    try:
        target = await named_manifest(supply, nearest)
        while target.base and target.version > version:
            target = await named_manifest(supply, target.base)
    except (Missing, Unavailable):
        has_no_record = nearest.version == version or state.is_skipped(version)
        if has_no_record or not (entry := committed and await committed(version)):
            raise
        target = await named_manifest(supply, entry)
    if target.version != version:
        raise NotKept(f"a restore skipped version {version}: choose another")
    return target, await find_route(supply, keyframe, target)
