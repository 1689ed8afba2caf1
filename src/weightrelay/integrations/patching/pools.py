"""This module provides memory for synthetic tensors, so that making one costs little per byte.

Every rank is given every tensor of every probe, and may read only an eighth of each. If a rank had
to fill them all, learning would grow with the whole model, and take minutes for a large model.
"""

import os
import threading
import weakref
from collections import defaultdict
from collections.abc import Callable
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from weightrelay.runtime.host import memory_file

_BLOCK_BYTES = 1 << 20
_IDLE_MATRICES = 2  # Idle matrices are dropped if they take more than this many of the largest.

Bits = NDArray[np.signedinteger[Any]]


class RandomPool:
    """This pool holds random bits of one width. Each tensor is a copy-on-write mapping of it.

    The pool grows to the largest tensor, and is the same in every process.
    """

    def __init__(self, width: int, adjust: Callable[[Bits], object]) -> None:
        """Makes a pool. `adjust` edits each new block in place, as to keep its values finite."""
        self._width, self._adjust = width, adjust
        self._file = os.fdopen(memory_file("weightrelay-noise"), "wb", buffering=0)
        weakref.finalize(self, self._file.close)
        self._lock = threading.Lock()

    def bytes_at(self, start_bytes: int, size_bytes: int) -> Any:
        """Returns a tensor of bytes. Writes to it don't reach the pool."""
        end_bytes = start_bytes + size_bytes
        with self._lock:
            while (filled_bytes := self._file.tell()) < end_bytes:
                words = np.random.SFC64(filled_bytes).random_raw(_BLOCK_BYTES // 8)
                self._adjust(block := words.view(f"i{self._width}"))
                self._file.write(block.data)
        path = f"/proc/{os.getpid()}/fd/{self._file.fileno()}"
        mapped = torch.from_file(
            path, shared=False, size=end_bytes, dtype=torch.uint8, device="cpu"
        )
        return mapped[start_bytes:]


class MatrixPool:
    """This pool lends matrices that began as zeros, and takes each back once it is unreferenced.

    A matrix keeps what its last borrower wrote, so all must write the same places for one shape.
    """

    def __init__(self) -> None:
        self._idle = defaultdict[tuple[object, int], list[Bits]](list)
        self._largest_bytes = 0

    def borrow(self, shape: tuple[int, int], width: int, kind: object) -> Bits:
        """Lends a matrix. Only borrowers of the same `kind` share a matrix."""
        try:
            matrix = self._idle[kind, width].pop()
        except IndexError:
            matrix = np.zeros(shape, f"i{width}")
            self._largest_bytes = max(self._largest_bytes, matrix.nbytes)
            lists = list(self._idle.values())
            if sum(it.nbytes for own in lists for it in own) > _IDLE_MATRICES * self._largest_bytes:
                for own in lists:
                    own.clear()
        lent: Bits = matrix.view()
        weakref.finalize(lent, self._idle[kind, width].append, matrix).atexit = False
        return lent
