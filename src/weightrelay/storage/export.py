"""This module writes a published version to a file or a folder, in little memory.

It reads from the stores, or in a region from the relays.
"""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from weightrelay.codec.piece import fresh_places
from weightrelay.config import Cluster
from weightrelay.errors import BadConfig, Missing, Unavailable
from weightrelay.files.runs import runs_of
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol.ancestry import find_branch
from weightrelay.protocol.catchup import Route
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Manifest
from weightrelay.runtime import progress
from weightrelay.runtime.logging import logger
from weightrelay.runtime.retries import retry
from weightrelay.runtime.tasks import map_bounded
from weightrelay.runtime.threads import core_count, in_thread
from weightrelay.runtime.writing import output_file, write_at
from weightrelay.storage.chain import Supply, find_kept
from weightrelay.storage.rebuild import Rebuilder
from weightrelay.storage.region import RegionRelays
from weightrelay.storage.stores import Stores
from weightrelay.weights import short_blocks
from weightrelay.weights.adapter import (
    ADAPTER_FILE,
    CONFIG_FILE,
    CONFIG_TENSOR,
    adapter_of,
    base_of,
    has_adapter,
    name_in_folder,
)
from weightrelay.weights.folder import place_for
from weightrelay.weights.header import encode_header
from weightrelay.weights.layout import FILE_PREFIX, WEIGHTS_FILE, Layout, Tensor

AT_STORES, IN_REGION = (Role.OPERATOR, Role.TRAINER, Role.STORE), (Role.WORKER, Role.RELAY)
_THREADS = core_count()


class _Place(NamedTuple):
    fd: int
    start_bytes: int


async def export(
    cluster: Cluster,
    version: int | None,
    path: Path,
    *,
    as_folder: bool = False,
    region: str | None = None,
) -> Manifest:
    _check_is_free(path, as_folder)
    timeout_s = cluster.settings.publish_timeout_s
    keys = Keyring.any_of(cluster, *(IN_REGION if region else AT_STORES))
    async with Client(cluster, keys) as client:
        source = RegionRelays(client, region) if region else Stores(cluster, client)
        state = await retry(lambda: _read_head(source), timeout_s)
        if state.head is None:
            raise Missing("nothing has been published: publish first")
        committed = source.supply.committed
        while True:
            try:
                wanted = state.version if version is None else version
                target, route = await find_kept(source.supply, state, wanted, committed)
                await _write(source.supply, target, route, path, as_folder, timeout_s)
                return target
            except (Missing, Unavailable):
                # A large export takes minutes, and its chain may be released meanwhile.
                before, state = state, await retry(lambda: _read_head(source), timeout_s)
                if state.oldest_kept == before.oldest_kept:
                    raise
                logger.warning("starting again, as versions before %d have gone", state.oldest_kept)


async def export_branch(
    cluster: Cluster, name: str, version: int | None, path: Path, *, as_folder: bool = False
) -> Manifest:
    """Writes a version of a branch that is set aside, by default the branch's last version.

    This needs no log, and also reads from a store that refuses the log.
    """
    _check_is_free(path, as_folder)
    async with Client(cluster, Keyring.any_of(cluster, *AT_STORES), needs_ready=False) as client:
        stores = Stores(cluster, client)
        branch = find_branch(await stores.branches(), name)
        wanted = branch.last if version is None else version
        if not branch.first <= wanted <= branch.last:
            raise Missing(f"there is no version {wanted} among the {branch.describe()}")
        state = LogState(cluster.cluster, head=branch.chain.head, keyframes=branch.chain.keyframes)
        target, route = await find_kept(stores.supply, state, wanted)
        timeout_s = cluster.settings.publish_timeout_s
        await _write(stores.supply, target, route, path, as_folder, timeout_s)
        return target


def _check_is_free(path: Path, as_folder: bool) -> None:
    if as_folder and path.exists() and (not path.is_dir() or any(path.iterdir())):
        raise BadConfig(f"{path} is in the way: name a new or empty folder")


async def _write(
    supply: Supply, target: Manifest, route: Route, path: Path, as_folder: bool, timeout_s: float
) -> None:
    # The threads end first, so that none writes to a descriptor that a retry has reused.
    with ExitStack() as outputs, ThreadPoolExecutor(_THREADS) as pool:
        layout = target.layout
        places = _open_outputs(layout, path, as_folder, outputs)
        by_tensor = [places.get(tensor.name, _Place(-1, 0)) for tensor in layout.tensors]
        fds, starts_bytes = np.array(by_tensor, np.int64).reshape(-1, 2).T
        rebuilder = Rebuilder(supply, pool, _THREADS)
        stage = progress.begin("exporting", layout.size_bytes)

        def write(span: range, bits: memoryview) -> None:
            for fd, start_bytes, part in runs_of(layout, span, fds, starts_bytes):
                if fd >= 0:
                    write_at(fd, bits[part], start_bytes)

        async def make(span: range) -> None:
            bits, out = fresh_places(layout.chunk_sizes_bytes[span.start : span.stop])
            await retry(lambda: rebuilder.make(route, target, span, out), timeout_s)
            await in_thread(pool, write, span, bits)
            stage.done_bytes += target.layout.span_bytes(span)

        await map_bounded(target.spans, make, width=_THREADS)
        if as_folder and "config.json" in layout.files:
            await in_thread(pool, _add_files_for_transformers, layout, places, path)


def _add_files_for_transformers(layout: Layout, places: dict[str, _Place], folder: Path) -> None:
    """Writes what transformers needs to read short blocks of FP8, if config.json asks for it."""

    def read(tensor: Tensor) -> bytes:
        fd, start_bytes = places[tensor.name]
        return os.pread(fd, tensor.size_bytes, start_bytes)

    if short_blocks.is_asked_for(read(layout.files["config.json"])):
        for name, data in short_blocks.files_for_transformers(base_of(layout), read).items():
            with output_file(place_for(folder, name)) as fd:
                write_at(fd, data, 0)
    elif short_blocks.would_be_misread(layout):
        logger.warning(
            "transformers 5.19 misreads this version where it dequantises, as on a CPU, because its"
            " matrices don't divide into whole blocks. Publish its BF16 weights again with"
            " --quantize for an export that transformers reads rightly"
        )


def _open_outputs(
    layout: Layout, path: Path, as_folder: bool, outputs: ExitStack
) -> dict[str, _Place]:
    """Opens the output files, and returns the place of each wanted tensor or file.

    The weights' file appears last, so that its presence marks a complete folder.
    """
    if not as_folder:
        return _open_tensors(layout, path, outputs)
    try:
        path.mkdir(parents=True, exist_ok=True)
        files = {file.name: place_for(path, name) for name, file in layout.files.items()}
    except OSError as error:
        raise BadConfig(f"can't make {path}: {error.strerror}; write elsewhere") from None
    if has_adapter(layout):
        places = _open_tensors(base := base_of(layout), path / WEIGHTS_FILE, outputs)
        rename = partial(name_in_folder, layout)
        places |= _open_tensors(adapter_of(layout), path / ADAPTER_FILE, outputs, rename)
        files.pop(FILE_PREFIX + CONFIG_FILE, None)  # The adapter's own config takes precedence.
        files[CONFIG_TENSOR] = path / CONFIG_FILE
        # Without an index, engines take every safetensors file for a part of the base.
        index = {"metadata": {}, "weight_map": dict.fromkeys(base.starts_bytes, WEIGHTS_FILE)}
        fd = outputs.enter_context(output_file(path / f"{WEIGHTS_FILE}.index.json"))
        write_at(fd, msgspec.json.encode(index), 0)
    else:
        places = _open_tensors(layout, path / WEIGHTS_FILE, outputs)
    for name, file in files.items():
        places[name] = _Place(outputs.enter_context(output_file(file)), 0)
    return places


def _open_tensors(
    layout: Layout, path: Path, outputs: ExitStack, rename: Callable[[str], str] = str
) -> dict[str, _Place]:
    fd = outputs.enter_context(output_file(path))
    write_at(fd, header := encode_header(layout, rename), 0)
    starts = layout.weights.starts_bytes
    return {name: _Place(fd, len(header) + start) for name, start in starts.items()}


async def _read_head(stores: Stores | RegionRelays) -> LogState:
    """Reads the head, and falls back to one store's unconfirmed answer.

    The last surviving store has no second store to confirm it, and must still yield the weights.
    """
    if isinstance(stores, RegionRelays):
        return await stores.read_head()
    try:
        return await stores.read_head()
    except Unavailable:
        state = await stores.read_head(remember=True)
    logger.warning("only one store says that the head is version %d", state.version)
    return state
