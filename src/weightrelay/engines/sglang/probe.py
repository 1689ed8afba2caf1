"""Finds out what an SGLang does with each kind of tensor, by changing one and watching its model.

SGLang skips a tensor that its model has no place for, and rounds one that the model keeps narrower,
and tells of neither. But its /weights_checker gives a checksum of each parameter. So the probe
loads made-up tensors, one of each kind, and sees which checksums move. Tensors whose names differ
only in the number of a layer or an expert are of one kind.

It destroys the server's weights, so it is part of a load.
"""

import math
import re
import secrets
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from weightrelay.engines.sglang.scratch import scratch_in, write_tensors
from weightrelay.engines.sglang.server import Server
from weightrelay.errors import Unavailable
from weightrelay.integrations.scrub import OF_ONE_LOAD
from weightrelay.integrations.sglang.wire import public_name
from weightrelay.runtime.threads import in_thread
from weightrelay.weights.arrays import numpy_dtype
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import Layout, Tensor

_NUMBER = re.compile(r"(?<=\.)\d+(?=\.)")
_MARK, _FINER_MARK = 1.0, 1.0 + 2.0**-14  # No dtype of 16 bits tells them apart.
_NEAR_MARK = 1.0 + 2.0**-6  # Every dtype of 16 bits tells it from the mark, and none of 8.
_MOST_WIDE_ELEMENTS = 1 << 23  # Only small tensors are ever kept in FP32, such as a router's.

_Checksums = dict[tuple[int, str], str]  # by rank and parameter


def kind_of(name: str) -> str:
    return _NUMBER.sub("N", name)


@dataclass
class Findings:
    """All by kind. They hold for any server that is started in the same way."""

    parameters: set[str] = field(default_factory=set)  # of SGLang's model, and its buffers
    writes: dict[str, set[str]] = field(default_factory=dict)  # which of those a tensor changes
    wide: set[str] = field(default_factory=set)  # tensors that it keeps in FP32
    narrow: set[str] = field(default_factory=set)  # those that it keeps in under 16 bits


@dataclass(frozen=True, slots=True)
class Probe:
    server: Server
    labelled: Callable[[str], str]  # makes the server's label for a token
    scratch_dir: Path
    is_quantized: bool = False  # Only then may a parameter have under 16 bits.

    async def extend(self, findings: Findings, tensors: Iterable[Tensor]) -> None:
        """By the kinds among these that it lacks."""
        firsts: dict[str, Tensor] = {}
        for tensor in sorted(tensors, key=lambda it: list(map(int, _NUMBER.findall(it.name)))):
            firsts.setdefault(kind_of(tensor.name), tensor)
        # Some loaders join a block's tensors, and write nothing until they have them all.
        blocks = defaultdict[str, list[Tensor]](list)
        for tensor in firsts.values():
            blocks[tensor.name.rsplit(".", 2)[0]].append(tensor)
        for block in blocks.values():
            if any(kind_of(it.name) not in findings.writes for it in block):
                await self._try(findings, block)

    async def _try(self, findings: Findings, block: list[Tensor]) -> None:
        marks, moved = dict[str, float](), dict[str, set[tuple[int, str]]]()
        first, last = await self._load(block, marks), await self._load(block, marks)
        restless = _moved(first, last)  # Each load may repack weights that it didn't bring.
        for tensor in block:
            marks[tensor.name] = _MARK
            before, last = last, await self._load(block, marks)
            moved[tensor.name] = _moved(before, last) - restless
        small = {it.name for it in block if math.prod(it.shape) <= _MOST_WIDE_ELEMENTS}
        widened = [replace(it, dtype=DTYPES["F32"]) if it.name in small else it for it in block]
        finely = _moved(last, await self._load(widened, marks | dict.fromkeys(small, _FINER_MARK)))
        nearly = set(last)
        if self.is_quantized:
            nearly = _moved(last, await self._load(block, dict.fromkeys(marks, _NEAR_MARK)))
        findings.parameters |= {kind_of(name) for _, name in last}
        for name, parameters in moved.items():
            findings.writes[kind_of(name)] = {kind_of(it) for _, it in parameters}
            if parameters and not parameters & nearly:
                findings.narrow.add(kind_of(name))
            if name in small and parameters and parameters <= finely:
                findings.wide.add(kind_of(name))

    async def _load(self, tensors: list[Tensor], marks: dict[str, float]) -> _Checksums:
        """Each tensor is all zeros, but for its mark."""
        marked = (it for it in tensors if it.name in marks)
        starts = {
            it.name: np.array(marks[it.name], numpy_dtype(it.dtype)).tobytes() for it in marked
        }
        label = self.labelled(secrets.token_hex(16))
        with scratch_in(self.scratch_dir) as folder:
            await in_thread(
                None, write_tensors, folder / "model.safetensors", Layout(tensors), starts
            )
            await self.server.update(folder, label, flush=False)
        checksums = await checksums_of(self.server)
        if await self.server.label() != public_name(label):
            raise Unavailable("SGLang has been restarted")
        return {place: it for place, it in checksums.items() if OF_ONE_LOAD not in place[1]}


async def checksums_of(server: Server) -> _Checksums:
    told = await server.post("/weights_checker", {"action": "checksum", "selector": "target"})
    ranks = enumerate(it["checksums"] for it in told["ranks"])
    return {(rank, name): it for rank, checksums in ranks for name, it in checksums.items()}


def _moved(before: _Checksums, after: _Checksums) -> set[tuple[int, str]]:
    return {place for place, checksum in after.items() if before.get(place) != checksum}
