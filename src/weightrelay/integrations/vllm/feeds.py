"""Notes which tensors a load gives to which of vLLM's layers, and keeps made-up ones short-lived.

vLLM's reload keeps a layer's tensors until it has all of that layer's elements, and those of a
padded layer until the load ends. That costs nothing for views of the worker's buffer, but the
probes of `patching` are made one by one, and together are as large as the model.
"""

import weakref
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping
from functools import partial
from typing import Any

from torch.utils.weak import WeakIdKeyDictionary
from vllm.model_executor.layers.attention import is_deferred_attention_layer
from vllm.model_executor.model_loader.reload import layerwise

# A loader may keep this share of the made-up tensors at once, or this much of a small model's.
_MOST_KEPT_SHARE, _KEPT_ANYWAY_BYTES = 0.25, 2 << 30


class Feeds:
    """Follows one load."""

    def __init__(self, like: "Feeds | None" = None, copies: bool = False) -> None:
        """A load of made-up tensors is `like` an earlier load, and ends each layer once that has
        had as many parts as then. With `copies`, the model gets tensors that it may write to."""
        self._like, self._copies = like, copies
        self.name: str | None = None  # of the tensor that the model has been given last
        self.layers = defaultdict[str, set[Any]](set)  # that each tensor has gone to
        self._part_counts = Counter[Any]()
        self._given_bytes = self._kept_bytes = 0
        self._kept = WeakIdKeyDictionary()

    def watch(self, layers: Iterable[Any]) -> None:
        """Call it once the reload of these layers has begun."""
        for layer in layers:
            waiting = layerwise.get_layerwise_info(layer)
            waiting.loaded_weights = _Parts(waiting.loaded_weights, partial(self._note, layer))

    def give(self, name: str, tensors: Mapping[str, Any]) -> Any:
        """Returns the next tensor for the model, which has dealt with the one before."""
        if self._like and self.name:
            for layer in self.layers.get(self.name, ()):
                if self._part_counts[layer] == self._like._part_counts[layer]:
                    _end_early(layer)
        self.name, tensor = name, tensors[name]
        tensor = tensor.clone() if self._copies else tensor
        self._given_bytes += tensor.nbytes
        if self._like:
            self._count_while_kept(tensor.untyped_storage())
            if self._kept_bytes > max(
                _MOST_KEPT_SHARE * self._like._given_bytes, _KEPT_ANYWAY_BYTES
            ):
                raise MemoryError("it keeps too many tensors at once to be given made-up ones")
        return tensor

    def _note(self, layer: Any) -> None:
        self._part_counts[layer] += 1
        if self.name:
            self.layers[self.name].add(layer)

    def _count_while_kept(self, storage: Any) -> None:
        def uncount(size_bytes: int) -> None:
            self._kept_bytes -= size_bytes

        if storage not in self._kept:
            self._kept[storage] = True
            self._kept_bytes += storage.nbytes()
            weakref.finalize(storage, uncount, storage.nbytes())


class _Parts(list[Any]):
    """Stands for the list in which vLLM collects a layer's tensors."""

    def __init__(self, parts: Iterable[Any], on_append: Callable[[], None]) -> None:
        super().__init__(parts)
        self._on_append = on_append

    def append(self, part: Any) -> None:
        super().append(part)
        self._on_append()


def _end_early(layer: Any) -> None:
    waiting = layerwise.get_layerwise_info(layer)
    if waiting.can_load() and not is_deferred_attention_layer(layer):
        layerwise._layerwise_process(layer, waiting)
