"""Quantises a matrix on its device, so that a quarter as much crosses the bus.

The device only compares, multiplies and rounds, which have one right answer. The host divides.
"""

from typing import Any

import numpy as np
import torch

from weightrelay.codec.blocks import BLOCK, LARGEST, Floats
from weightrelay.errors import BadWeights
from weightrelay.publisher.fp8.borders import blocks_in
from weightrelay.publisher.ranks.ownership import Holding
from weightrelay.publisher.torch.devices import Computed
from weightrelay.weights.dtypes import DTYPES


class DeviceMatrix:
    def __init__(self, source: Computed, holding: Holding) -> None:
        self._source, self._holding = source, holding
        self._dtype = getattr(torch, str(DTYPES[holding.dtype].array_name))

    def run(self, elements: range, blocks: Floats, out: memoryview | None) -> bool:
        """Fills `out` by the scales in `blocks`, or without it fills `blocks` with maxima. Those
        are of each row of blocks that the elements touch. False if the device is too full."""
        columns = self._holding.shape[1]
        rows = range(elements.start // columns, -(-elements.stop // columns))
        try:
            if out is None:
                blocks[:] = self._maxima(rows).cpu().numpy().ravel()
            else:
                bits = self._quantized(rows, blocks)[elements.start % columns :][: len(elements)]
                torch.frombuffer(out, dtype=torch.uint8).copy_(bits)
        except torch.OutOfMemoryError:
            return False
        except RuntimeError as error:
            raise BadWeights(f"can't quantise {self._holding.name!r}: {error}") from error
        return True

    def _part(self, rows: range) -> Any:
        start = rows.start - self._holding.span[0]
        return self._source.part((slice(start, start + len(rows)),)).to(self._dtype)

    def _maxima(self, rows: range) -> Any:
        of_rows = _by_block(self._part(rows)).abs().amax(2)
        padding = (0, 0, rows.start % BLOCK, -rows.stop % BLOCK)
        return torch.nn.functional.pad(of_rows, padding).unflatten(0, (-1, BLOCK)).amax(1).float()

    def _quantized(self, rows: range, scales: Floats) -> Any:
        part = self._part(rows)
        factors = (1 / scales).reshape(-1, blocks_in(part.shape[1]))
        of_rows = factors[np.arange(rows.start, rows.stop) // BLOCK - rows.start // BLOCK, :, None]
        scaled = _by_block(part).float() * torch.from_numpy(of_rows).to(part.device)
        rounded = scaled.clamp_(-float(LARGEST), float(LARGEST)).to(torch.float8_e4m3fn)
        return rounded.view(torch.uint8).flatten(1)[:, : part.shape[1]].flatten()


def _by_block(part: Any) -> Any:
    if short := -part.shape[1] % BLOCK:
        part = torch.nn.functional.pad(part, (0, short))
    return part.unflatten(1, (-1, BLOCK))
