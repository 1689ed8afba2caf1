"""This module stands in for a model in the built-in engine, so that any client can audit a worker.

Each token depends on the prompt, the tokens before it, and bytes from all over the weights. A
client that has a version's bits can recompute an answer, and so catch a wrong tag or a mixture of
versions. docs/rollouts.md specifies the function.
"""

import struct
from collections.abc import Iterator

from blake3 import blake3

_WINDOWS = 128
_WINDOW_BYTES = 128
_DRAWS = struct.Struct(f"<{_WINDOWS}Q")


def generate(data: memoryview, prompt: str) -> Iterator[int]:
    """Yields tokens without end. `data` is every tensor, end to end, in the layout's order."""
    size = len(data)
    stride = max(1, -(-size // _WINDOWS))
    last_start = size - _WINDOW_BYTES
    state = blake3(prompt.encode()).digest()
    while True:
        draws = _DRAWS.unpack(blake3(state).digest(_DRAWS.size)) if size else ()
        starts = [stripe * stride + draw % stride for stripe, draw in enumerate(draws)]
        windows = [
            data[at : at + _WINDOW_BYTES] if at <= last_start else _wrapped(data, at)
            for at in starts
        ]
        state = blake3(b"".join([state, *windows])).digest()
        yield int.from_bytes(state[:4], "little")


def _wrapped(data: memoryview, start: int) -> bytes:
    return bytes(data[at % len(data)] for at in range(start, start + _WINDOW_BYTES))
