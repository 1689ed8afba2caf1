"""This module hands a pinned version to this host's engine, to check or to load."""

import asyncio
import secrets
from collections.abc import Callable

from blake3 import blake3

from weightrelay.errors import Unavailable, WeightRelayError
from weightrelay.protocol.manifest import Manifest
from weightrelay.runtime.logging import logger
from weightrelay.runtime.threads import in_thread
from weightrelay.weights.hashing import HASH_BYTES
from weightrelay.worker.buffers import Pin
from weightrelay.worker.engine import CheckingEngine, Engine, Load, check_takes
from weightrelay.worker.serving.rollouts import step_of

OVERTAKEN = "it was too slow, and the host's other servers needed the buffer for the next version"


def make_void(pin: Pin) -> None:
    """Takes the buffer from a check or a load, whose result must then be ignored."""
    pin.revoked.set()
    pin.release()


def is_void(pin: Pin) -> bool:
    return pin.revoked.is_set() and not pin.unsound


async def make_ready(engine: Engine, load: Load) -> None:
    """Waits until the engine may be given this load."""
    # An engine's earlier writes would hide this version's bytes.
    await in_thread(None, load.undo_writes)
    if not (load.patch and getattr(engine, "awaits_data", False)):
        await load.until_written()


async def objection_of(
    engine: Engine, pin: Pin, timeout_s: float, make_load: Callable[[Pin], Load]
) -> str | None:
    """Returns why the version won't load, if the engine can tell."""
    try:
        check_takes(engine, pin.buffer.layout)
        async with asyncio.timeout(timeout_s):
            await make_ready(engine, load := make_load(pin))
            if isinstance(engine, CheckingEngine):
                await engine.check(load)
    except WeightRelayError as error:
        return " ".join(str(error).split())[:500]
    except TimeoutError:  # The engine may hang, or this worker may have been frozen.
        logger.warning("the engine has not checked version %d in time", pin.version)
    except Exception:  # An engine's bug must not end the worker, which supplies peers.
        if pin.buffer.look_for_files() and not is_void(pin):
            logger.exception("the engine could not check version %d", pin.version)
    return None


def load_of(pin: Pin) -> Load:
    buffer, token = pin.buffer, secrets.token_hex(16)
    layout, file = buffer.layout.weights, buffer.map_privately()
    data = file.view[len(buffer.header) :]
    folder, names = buffer.folder, tuple(buffer.layout.files)

    async def until_written() -> None:
        await buffer.written.wait()
        if is_void(pin):
            raise Unavailable(OVERTAKEN)

    return Load(
        *(token, pin.version, pin.hash, buffer.path, layout, data, folder, names, file.drop_pages),
        chunk_hashes=pin.manifest.chunk_hashes,
        until_written=until_written,
        step=step_of(pin.manifest),
        run=pin.manifest.attempt.fence,
        files_hash=_hash_files(pin.manifest),
        whole_layout=pin.manifest.layout.weights,
    )


def is_like(load: Load, pin: Pin) -> bool:
    """Returns whether two versions differ only in their tensors' values. Different small files may
    mean another tokenizer, and different files or layouts may make an engine restart."""
    manifest = pin.manifest
    return (manifest.layout.weights, _hash_files(manifest)) == (load.model_layout, load.files_hash)


def _hash_files(manifest: Manifest) -> str:
    """Hashes a version's small files, whose chunks follow those of the weights."""
    hashes = manifest.chunk_hashes[manifest.layout.weights.chunk_count * HASH_BYTES :]
    return blake3("\n".join(manifest.layout.files).encode() + hashes).hexdigest(16)
