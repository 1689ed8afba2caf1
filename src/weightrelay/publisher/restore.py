"""Rebuilds a lost log from what the stores hold, without ever reusing a version's number."""

import asyncio
import secrets
from contextlib import AsyncExitStack
from typing import NamedTuple

from weightrelay.codec import envelope
from weightrelay.codec.chunk import UNCHANGED
from weightrelay.codec.piece import Attempt, PieceName, encode_piece
from weightrelay.config import Cluster
from weightrelay.errors import Corrupt, Missing, Unavailable, WeightRelayError
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol import messages
from weightrelay.protocol.freshness import DRIFT_MARGIN
from weightrelay.protocol.log import (
    Keyframe,
    begin_restore,
    best_to_restore,
    check_cluster,
    finish_restore,
)
from weightrelay.protocol.manifest import Manifest, PieceInfo
from weightrelay.protocol.messages import Inventory, Replicate
from weightrelay.runtime import progress
from weightrelay.runtime.retries import retry
from weightrelay.storage.chain import Supply, named_manifest
from weightrelay.storage.etcd import Log
from weightrelay.storage.stores import Stores

_LONGEST_LEAP = 1 << 32


class _Numbers(NamedTuple):
    version: int
    fence: int
    epoch: int


async def restore(cluster: Cluster) -> Manifest:
    """Commits the newest whole version again, and returns its new manifest."""
    timeout_s, token = cluster.settings.publish_timeout_s, secrets.randbits(63)
    async with Client(cluster, Keyring(cluster, Role.TRAINER)) as client, AsyncExitStack() as stack:
        log, stores = Log(cluster, client), Stores(cluster, client)
        stack.push_async_callback(stores.close)
        inventories = await _inventories(cluster, client)
        newest, _ = await _newest_whole(stores.supply, inventories)
        _, fence, epoch = _highest(inventories, newest)  # If either fails, nothing has changed.
        lease_s = max(
            cluster.settings.lease_s,
            *(max(each.seen.lease_s, each.seen.former_lease_s) for each in inventories),
        )
        state = await retry(
            lambda: log.change(lambda state: begin_restore(state, token, epoch, fence, lease_s)),
            timeout_s,
        )
        # Numbers are about to jump, so every read of the old log must have expired first.
        progress.begin(f"waiting {lease_s:g} s for reads of the old log to expire")
        await asyncio.sleep(lease_s * DRIFT_MARGIN)

        inventories = await _inventories(cluster, client)
        newest, keyframe = await _newest_whole(stores.supply, inventories)
        version = max(state.version, _highest(inventories, newest).version)
        attempt = Attempt(version + 1, state.fence, secrets.randbits(63))
        manifest = await _upload_again(stores, newest, attempt, client.keys.sign)
        await stores.replicate(Replicate(attempt, keyframe))
        entry = manifest.entry
        await retry(
            lambda: log.change(lambda state: finish_restore(state, token, entry, keyframe)),
            timeout_s,
        )
        await stores.confirm(entry, timeout_s)
        return manifest


async def _inventories(cluster: Cluster, client: Client) -> list[Inventory]:
    """Every version is on two machines, so one may be missing, but no more."""
    inventories, silent = [], {}
    for store in cluster.stores:
        try:
            reply = await client.request(store.address, "GET", "/inventory", timeout_s=20)
            inventory = messages.decode(reply, Inventory)
            inventories.append(inventory)
            if inventory.store not in ("", store.name):
                raise Unavailable(f"{store.name}'s address is that of {inventory.store}")
        except WeightRelayError as error:
            silent[store.failure_domain] = str(error)
    if len(silent) > 1:
        raise Unavailable(f"too few stores: start all but one ({'; '.join(silent.values())})")
    for inventory in inventories:
        check_cluster(inventory.seen, cluster.cluster)
    return inventories


def _highest(inventories: list[Inventory], newest: Manifest) -> _Numbers:
    """That any store knows of. Nobody has signed them, and false ones could use up all numbers."""
    attempts = [attempt for each in inventories for attempt in each.attempts]
    known = [
        *(_Numbers(each.seen.version, each.seen.fence, each.seen.epoch) for each in inventories),
        *(_Numbers(each.marked_version, 0, each.marked_epoch) for each in inventories),
        *(_Numbers(attempt.version, attempt.fence, 0) for attempt in attempts),
    ]
    highest = _Numbers(*map(max, zip(*known, strict=True)))
    if max(highest) > max(newest.version, newest.attempt.fence) + _LONGEST_LEAP:
        raise Corrupt(
            f"the stores tell of a version, fence or epoch of {max(highest)}, which no cluster"
            " reaches: delete what bears that number, in the bucket or on a store's disk"
        )
    return highest


async def _newest_whole(supply: Supply, inventories: list[Inventory]) -> tuple[Manifest, Keyframe]:
    whole = {attempt for inventory in inventories for attempt in inventory.whole}
    keyframes = {k.entry.attempt: k for inventory in inventories for k in inventory.keyframes}
    seen = [inventory.seen for inventory in inventories]
    for candidate in best_to_restore(whole | keyframes.keys(), seen):
        newest = manifest = await supply.manifest(candidate)
        while manifest.attempt not in keyframes:
            base = manifest.base
            if base is None or not (base.attempt in whole or base.attempt in keyframes):
                break
            manifest = await named_manifest(supply, base)
        else:
            return newest, keyframes[manifest.attempt]
    raise Missing("the stores hold no whole version: start a new cluster, under a new name")


async def _upload_again(
    stores: Stores, old: Manifest, attempt: Attempt, sign: envelope.Sign
) -> Manifest:
    """A delta on `old` in which nothing changes."""
    stage, pieces = progress.begin("restoring", old.layout.size_bytes), []
    for span in dict.fromkeys(old.piece_chunks.values()):  # A chunk's slices share one span.
        index = old.pieces_of(span.start).start
        name = PieceName(attempt, index)
        data = encode_piece(name, span.start, [UNCHANGED] * len(span), sign)
        pieces.append(PieceInfo.of(index, span, data))
        await stores.put(name, data)
        stage.done_bytes += old.layout.span_bytes(span)
    labels = {**old.labels, "restored_from": str(old.version)}
    manifest = Manifest.make(attempt, old.entry, old.layout, old.chunk_hashes, pieces, labels, sign)
    await stores.put(attempt, manifest.encoded)
    return manifest
