"""Adds a LoRA adapter's memory to the checksums that SGLang gives of its weights.

SGLang keeps an adapter on the host, and copies it into a slot on the device when a request first
needs it. That may be long after the load, and the adapter may later move to another slot. So the
worker can't compare a slot with its state after the load, as it does for the parameters. Instead
the scheduler takes a checksum whenever it fills a slot, and reports whether that still holds.
"""

import secrets
from collections.abc import Callable
from itertools import chain
from typing import Any
from weakref import WeakKeyDictionary

from weightrelay.integrations.scrub import OF_ONE_LOAD
from weightrelay.integrations.sglang.wire import NAME_PREFIX
from weightrelay.integrations.weight_memory import checksum

# For each pool of slots, the checksums that each slot had when it was filled.
_as_filled = WeakKeyDictionary[Any, dict[int, list[int]]]()


def _checksums_of_slot(pool: Any, slot: int) -> list[int]:
    """The worker loads only adapters of projections, so the embeddings' slots stay unused."""
    tensors = chain(*pool.A_buffer.values(), *pool.B_buffer.values())
    return [checksum(it[slot]) for it in tensors if it.numel()]


def _fill_slot(
    fill: Callable[..., None], pool: Any, uid: str | None, buffer_id: int, *more: Any
) -> None:
    fill(pool, uid, buffer_id, *more)
    _as_filled.setdefault(pool, {})[buffer_id] = _checksums_of_slot(pool, buffer_id)


def _state_of_slot(pool: Any, uid: str | None) -> str:
    """Returns a constant while the slot is intact, and a new value at each call once it is not.

    The worker therefore sees a change even if the damage came before its first reading.
    """
    slot = pool.uid_to_buffer_id.get(uid)
    if slot is None or _checksums_of_slot(pool, slot) == _as_filled[pool][slot]:
        return "intact"
    if uid is None:  # Requests without an adapter use a slot of zeros, which no load renews.
        pool._clear_buffer_slot_for_base(slot)
    return secrets.token_hex(8)


def _checksums_of_adapters(manager: Any) -> dict[str, str]:
    """Leaves out adapters that the worker didn't load, since none of its requests uses them."""
    found = {"the slot for no adapter": _state_of_slot(manager.memory_pool, None)}
    for uid, adapter in manager.loras.items():
        if not manager.lora_refs[uid].lora_name.startswith(NAME_PREFIX):
            continue
        found[f"the slot of adapter {uid}"] = _state_of_slot(manager.memory_pool, uid)
        for layer in adapter.layers:
            for place, tensors in ("host", layer.weights), ("pinned", layer.pinned_weights):
                for name, tensor in tensors.items():
                    found[f"{name} in {place} memory of adapter {uid}"] = str(checksum(tensor))
    return {name + OF_ONE_LOAD: it for name, it in found.items()}


def _with_adapters(check: Callable[..., Any], runner: Any, *given: Any, **named: Any) -> Any:
    told = check(runner, *given, **named)
    if told is not None and runner.lora_manager is not None:
        told["checksums"] |= _checksums_of_adapters(runner.lora_manager)
    return told


HOOKS: dict[str, Callable[..., Any]] = {
    "lora.mem_pool.LoRAMemoryPool.load_lora_weight_to_buffer": _fill_slot,
    "model_executor.model_runner.ModelRunner.check_weights": _with_adapters,
}
