"""Adds to a stream the `routed_experts` that vLLM's own whole reply would have. See `echo`."""

import base64
import contextlib
import io
from collections.abc import AsyncGenerator
from typing import Any

import msgspec
import numpy as np


class RoutedExperts:
    """In the gate, for one reply."""

    def __init__(self) -> None:
        self._choice_count = 0
        self._unsent: dict[int, Any] = {}  # by choice. vLLM gives them as one ends.

    def follow(self, outputs: AsyncGenerator[Any, None], n: int) -> AsyncGenerator[Any, None]:
        """Takes what vLLM generates for the request's next prompt, and passes it on unchanged."""
        first_index, self._choice_count = self._choice_count, self._choice_count + n

        async def noting() -> AsyncGenerator[Any, None]:
            async with contextlib.aclosing(outputs):
                async for output in outputs:
                    for it in output.outputs:
                        if it.routed_experts is not None:
                            self._unsent[first_index + it.index] = it.routed_experts
                    yield output

        return noting()

    def add_to(self, event: bytes) -> bytes:
        if not (self._unsent and event.startswith(b"data: {")):
            return event
        chunk = msgspec.json.decode(event.removeprefix(b"data: "))
        for choice in chunk.get("choices", ()):
            if choice.get("finish_reason") and choice["index"] in self._unsent:
                np.save(file := io.BytesIO(), self._unsent.pop(choice["index"]))
                choice["routed_experts"] = base64.b64encode(file.getbuffer()).decode()
        return b"data: %b\n\n" % msgspec.json.encode(chunk)
