"""Fireworks' arc_v3, from the real package, set up to be as small or as quick as it can be.

As shipped, it races five layouts of each tensor on threads, and keeps the smallest that ends in
time, so its size depends on the scheduler. Here it either waits for all five or tries only the
quickest sparse one. Its checksums are off, because no coder in the race is charged for hashing.
The package has no options for most of this, so pyproject.toml pins its version.
"""

import importlib.util
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np

from benchmarks.alternatives.planes import Coded, Words
from benchmarks.codec.coders import Coder
from benchmarks.codec.results import ARC_QUICKEST, ARC_SMALLEST

_NO_CHECKSUM = "0"


def has_arc() -> bool:
    return importlib.util.find_spec("fireworks_delta_compression") is not None


class Arc(Coder):
    whole_tensors = shaped = True
    repeatable = False  # One layout has a header whose keys come in any order.

    def __init__(self, *, smallest: bool) -> None:
        import torch
        from fireworks_delta_compression.backends import arc2, arc3

        self.name = ARC_SMALLEST if smallest else ARC_QUICKEST
        self._torch: Any = torch
        self._arc3 = arc3
        torch.set_num_threads(1)
        arc2.alder32_checksum = arc3.alder32_checksum = lambda _: _NO_CHECKSUM
        arc3._CANDIDATE_WAIT_MULTIPLIER = 1e6
        self._spec = arc3._float_encoding_spec(torch.bfloat16)
        self._backend = arc3.Arc3Backend()
        self._backend._candidate_executor = ThreadPoolExecutor(1)
        if not smallest:
            self._backend._candidate_args = (("flat", "zstd"),)
            self._backend._candidate_backends = {}

    def encode(self, new: Words, base: Words | None) -> Coded:
        assert base is not None
        coded, _ = self._backend.compress(src=self._tensor(base), dst=self._tensor(new))
        return [coded.numpy().data]

    def apply(self, coded: Coded, base: Words | None, out: Words) -> None:
        """A sparse layout takes the package's in-place path, without the files around it."""
        assert base is not None
        if not coded[0].startswith(self._arc3._ARC3_ENVELOPE_PREFIX):
            sent = self._torch.frombuffer(bytearray(coded[0]), dtype=self._torch.uint8)
            new = self._backend.decompress(
                src=self._tensor(base), compressed_diff=sent, checksum=_NO_CHECKSUM
            )
            self._tensor(out).copy_(new)
            return
        if out is not base:
            out[:] = base
        payload = self._arc3._unpack_payload(coded[0])
        if payload["strategy"] != "none":
            self._arc3._decode_mantissa_xor_inplace(out.reshape(-1), payload, self._spec)

    def _tensor(self, words: Words) -> Any:
        return self._torch.from_numpy(words.view(np.int16)).view(self._torch.bfloat16)
