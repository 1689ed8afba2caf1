"""What a store can tell `weightrelay restore` without the log."""

import contextlib

from weightrelay.codec.piece import Attempt
from weightrelay.errors import Corrupt, Missing
from weightrelay.net.keyring import Keyring
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.log import Keyframe
from weightrelay.protocol.messages import Inventory
from weightrelay.runtime.tasks import map_bounded
from weightrelay.runtime.threads import in_thread
from weightrelay.storage.checks import open_manifest
from weightrelay.store.durable import DurableStore


async def take_stock(durable: DurableStore, keys: Keyring, inventory: Inventory) -> None:
    """Adds what the durable store holds. One that doesn't answer raises, and isn't taken to hold
    less."""
    blobs = durable.blobs

    def add(attempt: Attempt) -> None:
        with contextlib.suppress(Missing, Corrupt):
            manifest = open_manifest(keys, attempt, blobs.read(attempt))
            if not blobs.missing_pieces(Step(manifest)):
                inventory.whole.append(attempt)
            step = Step(manifest, compacted=manifest.base is not None)
            if not blobs.missing_pieces(step):
                size_bytes = blobs.size_bytes(step)
                inventory.keyframes.append(Keyframe(manifest.entry, size_bytes, step.compacted))

    attempts = await in_thread(durable.pool, blobs.attempts)
    inventory.attempts.extend(attempts)
    await map_bounded(
        attempts, lambda attempt: in_thread(durable.pool, add, attempt), width=durable.width
    )
