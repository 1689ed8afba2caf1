"""What a store can tell `weightrelay restore` without the log."""

import contextlib

from weightrelay.codec.piece import Attempt
from weightrelay.errors import Corrupt, Missing
from weightrelay.net.keyring import Keyring
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.log import Keyframe
from weightrelay.protocol.messages import Inventory
from weightrelay.runtime.tasks import each
from weightrelay.runtime.threads import in_thread
from weightrelay.storage.checks import open_manifest
from weightrelay.store.vault import Vault


async def take_stock(vault: Vault, keys: Keyring, inventory: Inventory) -> None:
    """Adds what the vault holds. One that doesn't answer raises, and isn't taken to hold less."""
    archive = vault.archive

    def add(attempt: Attempt) -> None:
        with contextlib.suppress(Missing, Corrupt):
            manifest = open_manifest(keys, attempt, archive.read(attempt))
            if not archive.missing_pieces(Step(manifest)):
                inventory.whole.append(attempt)
            step = Step(manifest, compacted=manifest.base is not None)
            if not archive.missing_pieces(step):
                size_bytes = archive.size_bytes(step)
                inventory.keyframes.append(Keyframe(manifest.entry, size_bytes, step.compacted))

    attempts = await in_thread(vault.pool, archive.attempts)
    inventory.attempts.extend(attempts)
    await each(attempts, lambda attempt: in_thread(vault.pool, add, attempt), width=vault.width)
