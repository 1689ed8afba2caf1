"""Weights on this host that a worker with no version may start from: the older of its two old
buffers, and the checkpoint that `--from` names.

Their tensors are copied to the places that the version's layout gives them, and hashed there. Which
tensor goes where is only a guess, since `storage/matching.py` goes by the hashes alone. So a wrong
checkpoint, or one that changes meanwhile, costs only time. See journal/start-from-a-checkpoint.md.
"""

import contextlib
from collections import Counter
from contextlib import ExitStack, closing
from pathlib import Path

import numpy as np

from weightrelay.errors import BadConfig, BadWeights, Corrupt
from weightrelay.files.tensorfile import InputFile, TensorFiles
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import logger
from weightrelay.runtime.threads import in_thread
from weightrelay.weights.layout import CHUNK_BYTES, Column, Layout, Tensor
from weightrelay.worker.buffer import Buffer
from weightrelay.worker.building.passes import Passes


async def read_checkpoint(path: Path, passes: Passes, standby: Buffer, rows: Column) -> bool:
    """Overwrites those of these rows that it has something for. Nothing else may be writing them.
    Returns False, after a warning, if it can't be read."""
    began_s = now_s()
    try:
        with ExitStack() as stack:
            files = await in_thread(
                None, lambda: stack.enter_context(TensorFiles(path, may_lack_shards=True))
            )
            await _copy_weights(files, passes, standby, rows)
            await in_thread(None, _copy_small_files, files.shards[0].parent, standby, rows)
    except (BadConfig, BadWeights, Corrupt, OSError) as error:
        logger.warning("starting without %s: %s", path, error)
        return False
    logger.info("read %s in %.2f s", path, now_s() - began_s)
    return True


def guess_chunks(layout: Layout, saved: Layout) -> Column:
    """For each chunk of `layout`, the one of `saved` that may have the same bytes, or -1.

    A tensor may have been saved without the first word of its name, as a base model is, or only
    under the name of one that it is tied to. It may also have got more rows since.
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


async def _copy_weights(files: TensorFiles, passes: Passes, standby: Buffer, rows: Column) -> None:
    layout, contents = standby.layout.weights, standby.contents
    saved = await in_thread(None, guess_chunks, layout, files.layout)
    rows = rows[rows < layout.chunk_count]

    def copy(some: Column) -> None:
        contents.forget(some)
        for run in np.split(some, np.flatnonzero(np.diff(some) != 1) + 1):
            start_bytes, stop_bytes = layout.chunk_edges_bytes[[run[0], run[-1] + 1]]
            files.read_chunks(saved[run], standby.data[start_bytes:stop_bytes])
        contents.find_out(some)

    await passes.over_rows(standby, rows[saved[rows] >= 0], copy)


def _copy_small_files(folder: Path, standby: Buffer, rows: Column) -> None:
    layout = standby.layout
    for name, tensor in layout.files.items():
        own = np.intersect1d(rows, layout.chunks_of(tensor.name))
        with contextlib.suppress(BadConfig), closing(InputFile(folder / name)) as file:
            for row in own.tolist() if file.size_bytes == tensor.size_bytes else ():
                standby.contents.forget(row)
                file.read_into(standby.view(layout.chunks[row]), layout.chunks[row].offset_bytes)
                standby.contents.find_out(slice(row, row + 1))
