"""This module reads weights on this host that a worker with no version may start from.

Those are the older of its two old buffers, and the checkpoint that `--from` names. Their tensors
are copied to the places that the version's layout gives them, and hashed there. Which tensor goes
where is only a guess, which is safe because `storage/matching.py` trusts only the hashes. So a
wrong checkpoint, or one that changes meanwhile, costs only time. See
journal/start-from-a-checkpoint.md.

A checkpoint on a hung mount also costs only time. An abandoned read may still complete later, so no
read goes straight into the buffer.
"""

import asyncio
import contextlib
import threading
from collections import Counter
from collections.abc import Callable
from concurrent import futures
from contextlib import closing
from pathlib import Path
from typing import TypeVar

import numpy as np

from weightrelay.errors import BadConfig, BadWeights, Corrupt
from weightrelay.files.tensorfile import InputFile, TensorFiles
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import logger
from weightrelay.runtime.tasks import first_of
from weightrelay.runtime.threads import in_thread
from weightrelay.weights.layout import CHUNK_BYTES, Column, Layout, Tensor
from weightrelay.worker.buffer import Buffer
from weightrelay.worker.building.passes import Passes

T = TypeVar("T")

_SILENCE_S = 20.0  # This is the timeout for opening the checkpoint, and for each read.
_READ_BYTES = 8 << 20


class _Mount:
    """This class makes each call on a daemon thread, so that a hung mount blocks nobody."""

    def __init__(self) -> None:
        self._is_given_up = False

    def call(self, work: Callable[..., T], *args: object) -> T:
        outcome, deadline_s = futures.Future[T](), now_s() + _SILENCE_S

        def run() -> None:
            try:
                outcome.set_result(work(*args))
            except Exception as error:
                outcome.set_exception(error)

        threading.Thread(target=run, daemon=True).start()
        while not self._is_given_up and now_s() < deadline_s:
            if futures.wait([outcome], 0.1).done:
                return outcome.result()
        self._is_given_up = True
        raise TimeoutError(f"it has not answered for {_SILENCE_S:g} s")

    async def give_up_when_cancelled(self) -> None:
        try:
            await asyncio.Event().wait()
        finally:
            self._is_given_up = True


async def read_checkpoint(path: Path, passes: Passes, standby: Buffer, rows: Column) -> bool:
    """Overwrites those of these rows that the checkpoint may have, and hashes them.

    Nothing else may be writing the rows. If the checkpoint can't be read, this warns and returns
    False.
    """
    began_s, mount = now_s(), _Mount()

    async def read() -> None:
        files = await in_thread(None, mount.call, lambda: TensorFiles(path, may_lack_shards=True))
        try:
            await _copy_weights(mount, files, passes, standby, rows)
            await in_thread(None, _copy_small_files, mount, files.shards[0].parent, standby, rows)
        finally:
            threading.Thread(target=files.close, daemon=True).start()

    try:
        await first_of(read(), mount.give_up_when_cancelled())
    except (BadConfig, BadWeights, Corrupt, OSError) as error:
        logger.warning("starting without %s: %s", path, error)
        return False
    logger.info("read %s in %.2f s", path, now_s() - began_s)
    return True


def guess_chunks(layout: Layout, saved: Layout) -> Column:
    """Returns, for each chunk of `layout`, the chunk of `saved` that may be the same, or -1.

    A tensor may have been saved without the first word of its name, as a base model is, or only
    under the name of a tensor that it is tied to. It may also have gained rows since.
    """
    counts = Counter((it.dtype.name, it.shape) for it in saved.tensors)
    alike = {(it.dtype.name, it.shape): number for number, it in enumerate(saved.tensors)}

    def guess(tensor: Tensor) -> int:
        for name in (tensor.name, tensor.name.partition(".")[2]):
            if (number := saved.numbers.get(name)) is not None:
                return number if saved.tensors[number].dtype == tensor.dtype else -1
        kind = tensor.dtype.name, tensor.shape
        return alike[kind] if counts[kind] == 1 else -1

    tensors = np.fromiter(map(guess, layout.tensors), np.int64)[layout.chunk_tensors]
    chunks = saved.tensor_chunk_edges[tensors] + layout.chunk_offsets_bytes // CHUNK_BYTES
    exists = (tensors >= 0) & (chunks < saved.tensor_chunk_edges[tensors + 1])
    exists[exists] = saved.chunk_sizes_bytes[chunks[exists]] == layout.chunk_sizes_bytes[exists]
    return np.where(exists, chunks, -1)


async def _copy_weights(
    mount: _Mount, files: TensorFiles, passes: Passes, standby: Buffer, rows: Column
) -> None:
    layout, contents = standby.layout.weights, standby.contents
    saved = await in_thread(None, guess_chunks, layout, files.layout)
    rows = rows[rows < layout.chunk_count]

    def copy(some: Column) -> None:
        contents.forget(some)
        scratch, data = np.empty(_READ_BYTES + CHUNK_BYTES, np.uint8), np.asarray(standby.data)
        is_cut = (np.diff(some) != 1) | (np.diff(layout.chunk_edges_bytes[some] // _READ_BYTES) > 0)
        for run in np.split(some, np.flatnonzero(is_cut) + 1):
            place = data[slice(*layout.chunk_edges_bytes[[run[0], run[-1] + 1]])]
            mount.call(files.read_chunks, saved[run], scratch[: len(place)].data)
            place[:] = scratch[: len(place)]
        contents.find_out(some)

    await passes.over_rows(standby, rows[saved[rows] >= 0], copy)


def _copy_small_files(mount: _Mount, folder: Path, standby: Buffer, rows: Column) -> None:
    def read(name: str, size_bytes: int) -> bytes:
        with contextlib.suppress(BadConfig), closing(InputFile(folder / name)) as file:
            if file.size_bytes == size_bytes:
                return file.read(0, size_bytes)
        return b""

    layout = standby.layout
    for name, tensor in layout.files.items():
        own = np.intersect1d(rows, layout.chunks_of(tensor.name)).tolist()
        content = mount.call(read, name, tensor.size_bytes) if own else b""
        for row in own if content else ():
            standby.contents.forget(row)
            standby.view(layout.chunks[row])[:] = content[layout.chunks[row].in_tensor]
            standby.contents.find_out(slice(row, row + 1))
