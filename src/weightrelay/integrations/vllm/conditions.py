"""What a version's values must be, for vLLM's model to be that version.

Only a load shows that the model has no head of its own, say, and a load destroys the weights that
were being served. So each load says what it relied on, and the worker holds the next version to
that before it disturbs the server.
"""

from collections.abc import Collection
from typing import Self

import msgspec

from weightrelay.errors import BadWeights
from weightrelay.integrations.precision import beyond
from weightrelay.integrations.vllm.share import digest_of
from weightrelay.weights.arrays import as_array
from weightrelay.weights.difference import some_of
from weightrelay.weights.hashing import hash_chunk
from weightrelay.worker.engine import Load


class Conditions(msgspec.Struct, frozen=True):
    copies: dict[str, str] = {}  # The model uses the second tensor in the place of the first.
    zeros: list[str] = []  # biases that it has no place for
    # It puts every other tensor into a parameter of the dtype that it computes in.
    unrounded: list[str] = []

    @classmethod
    def together(cls, ranks: Collection[Self]) -> Self:
        """Stages of a pipeline each know only their own."""
        return cls(
            {name: first for it in ranks for name, first in it.copies.items()},
            sorted({name for it in ranks for name in it.zeros}),
            sorted({name for it in ranks for name in it.unrounded}),
        )

    def check(self, load: Load, dtype: str, known: Collection[str]) -> None:
        """`known` are the tensors of the load that these came from. It blocks."""
        tensors = {it.name: it for it in load.layout.tensors}

        def data_of(name: str) -> memoryview:
            return load.data[load.layout.starts_bytes[name] :][: tensors[name].size_bytes]

        def differ(one: str, other: str) -> bool:
            if one in tensors and other in tensors:
                return hash_chunk(data_of(one)) != hash_chunk(data_of(other))
            return digest_of(load, one) != digest_of(load, other)

        dtypes = {it.name: it.dtype for it in load.model_layout.tensors}
        faults = [
            f"{name} differs from {first}, which it uses in its place"
            for name, first in self.copies.items()
            if name in dtypes and dtypes[name] == dtypes.get(first) and differ(name, first)
        ]
        faults += [
            f"it has no place for {name}"
            for name in self.zeros
            if name in tensors and as_array(tensors[name], data_of(name)).any()
        ]
        faults += [
            f"{it.name} would be rounded to {dtype} (name it in the publisher's dtype)"
            for it in beyond(dtype, load)
            if it.name in known and it.name not in self.unrounded
        ]
        if faults:
            raise BadWeights(f"it does not fit vLLM's model: {some_of(faults)}")
