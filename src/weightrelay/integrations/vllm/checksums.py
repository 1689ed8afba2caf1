"""Runs in each of vLLM's ranks, and takes the checksums for the worker's self-check and scrub.

The self-check compares two processes, so it gets a checksum of each tensor's own elements. The
scrub compares one process with itself, so it gets each storage once, and only those that a load
repairs or that never change.
"""

import contextlib
import struct
import zlib
from collections.abc import Iterator, Mapping
from typing import Any

import torch
from torch.utils._pytree import tree_leaves

from weightrelay.integrations.scrub import MAY_BE_SCRATCH, OF_ONE_LOAD
from weightrelay.integrations.weight_memory import (
    Listing,
    address_of,
    checksum,
    storages_of,
    with_memory,
)

LISTING = Listing(
    packages=("vllm.", "triton_kernels."),
    shunned=("vllm.compilation", "vllm.config", "vllm.distributed"),
    skipped=("kv_cache",),
)
_ROTARY_LAYERS = "vllm.model_executor.layers.rotary_embedding"
_PROBE_ROWS = 16
# The first load may bring the very weights that the server started on, and so change nothing.
_OBSERVED_LOADS = 2


def of_every_tensor(model: Any, caches: list[Any]) -> dict[str, int]:
    """Returns checksums that are the same in any rank that holds the same share of the weights.

    Integers outside the parameters and buffers are left out, since kernels keep addresses, indices
    and raw workspace in those. A layer's plain floats count, since one may be derived from weights.
    """
    cached = {address_of(it) for it in tree_leaves(caches) if torch.is_tensor(it)}
    saved = model.state_dict().keys()
    found, known = {}, dict[object, int]()
    for name, tensor in LISTING.tensors_of(model).items():
        if (name in saved or tensor.is_floating_point()) and address_of(tensor) not in cached:
            view = tensor.device, tensor.data_ptr(), tensor.dtype, tensor.shape, tensor.stride()
            if view not in known:
                known[view] = checksum(tensor)
            found[name] = known[view]
    for path, layer in model.named_modules():
        for name, value in vars(layer).items():
            if isinstance(value, float):
                found[f"{path}.{name}".lstrip(".")] = zlib.crc32(struct.pack("d", value))
    return found | _of_packed_weights(model, adds_columns=False)


class Scrubbed:
    """Knows which memory of a rank the scrub watches, beside the parameters."""

    def __init__(self) -> None:
        self._load_count = 0
        self._derived: dict[Any, set[str]] = {}  # by layer, the other tensors that a load writes
        self._tables: dict[int, tuple[Any, int]] = {}  # by id, each rotary table and its checksum

    @contextlib.contextmanager
    def loading(self, model: Any) -> Iterator[None]:
        """Wraps a load of the base, to learn what it writes. It raises if no load can help."""
        self._load_count += 1
        is_observed = self._load_count <= _OBSERVED_LOADS
        before = _of_other_tensors(model) if is_observed else {}
        yield
        self._check_tables(model)  # Only now, since the other ranks wait for this one in a load.
        for (layer, name), after in _of_other_tensors(model).items() if is_observed else ():
            if before.get((layer, name)) != after:
                self._derived.setdefault(layer, set()).add(name)

    def checksums(self, model: Any, patched: Mapping[object, int | None]) -> dict[str, int]:
        """Returns the checksum of each watched storage.

        `patched` has the addresses of those that a patch writes, with the checksums that are known
        without reading. Their names are marked, since the other checksums must outlast a patch.
        """
        listed = dict(model.named_parameters()) | dict(_adapters_slots(model))
        listed |= {f"rotary table {at}": it for at, (it, _) in enumerate(self._tables.values())}
        for path, layer in model.named_modules():
            saved = layer._buffers.keys() - layer._non_persistent_buffers_set
            if names := saved | self._derived.get(layer, set()):
                held = LISTING.held_by(layer).items()
                listed |= {f"{path}.{n}{MAY_BE_SCRATCH}": it for n, it in held if n in names}
        products = _of_packed_weights(model, adds_columns=True)
        found = {name + OF_ONE_LOAD * bool(patched): it for name, it in products.items()}
        for name, memory in storages_of(listed).items():
            known, mark = patched.get(at := address_of(memory)), OF_ONE_LOAD * (at in patched)
            found[name + mark] = checksum(memory) if known is None else known
        return found

    def _check_tables(self, model: Any) -> None:
        """No load makes rotary tables again, so a damaged one must end the server."""
        known, self._tables = self._tables, {}
        for layer in model.modules():
            if type(layer).__module__.startswith(_ROTARY_LAYERS):
                self._tables |= {id(it): (it, checksum(it)) for it in layer.buffers(recurse=False)}
        if any(known[key][1] != self._tables[key][1] for key in known.keys() & self._tables.keys()):
            raise MemoryError("a rotary table was damaged in memory, and only a restart renews it")


def _of_other_tensors(model: Any) -> dict[tuple[Any, str], int]:
    parameters = {address_of(it) for _, it in with_memory(dict(model.named_parameters()))}
    found, known = {}, dict[object, int]()
    for layer in model.modules():
        for name, tensor in LISTING.held_by(layer).items():
            if tensor.is_floating_point() and (address := address_of(tensor)) not in parameters:
                if address not in known:
                    known[address] = checksum(storages_of({name: tensor})[name])
                found[layer, name] = known[address]
    return found


def _adapters_slots(model: Any) -> Iterator[tuple[str, Any]]:
    for path, layer in model.named_modules():
        for name, held in vars(layer).items():
            # A list has only views of the others, one for each expert.
            if "lora_" in name and name.endswith("_stacked") and not isinstance(held, list):
                for at, slots in enumerate(tree_leaves(held)):
                    yield f"{path}.{name}.{at}{OF_ONE_LOAD}", slots


def _of_packed_weights(model: Any, adds_columns: bool) -> dict[str, int]:
    """On a CPU, a kernel keeps a matrix where nothing else can read it, so this has it multiply.

    With `adds_columns` the product covers every column, though damage that is too small to change
    a sum goes unseen. Without it, the product is a sample of the columns, which doesn't depend on
    the order in which the kernel's threads add.
    """
    found = {}
    for path, layer in model.named_modules():
        if vars(layer).get("cpu_linear") in (None, torch.nn.functional.linear):
            continue
        with contextlib.suppress(Exception):  # A layer of another kind may refuse this input.
            weight = layer.weight  # It may have been emptied.
            width = weight.shape[-1] or getattr(layer, "input_size_per_partition", layer.input_size)
            columns, rows = torch.arange(width), torch.arange(_PROBE_ROWS)[:, None]
            sampled = rows * width // _PROBE_ROWS
            picks = columns % _PROBE_ROWS == rows if adds_columns else columns == sampled
            products = layer.cpu_linear(picks.to(weight.dtype), weight, None)
            found[f"{path}'s packed weight"] = checksum(products)
    return found
