"""This module turns a torch module or a state dict into the tensors that an engine expects."""

import re
import sys
from collections import Counter
from collections.abc import Callable, Container, Hashable, Iterator, Mapping
from dataclasses import replace
from functools import partial
from typing import Any, NamedTuple

import torch

from weightrelay.errors import BadWeights
from weightrelay.publisher.tensors import InMemory, Rows, check_lacks_nothing
from weightrelay.publisher.torch.devices import (
    PLAIN,
    as_on_this_thread,
    check_has_memory,
    check_has_values,
    in_memory,
    outside_autograd,
    readable,
    wait_for_devices,
)
from weightrelay.publisher.torch.lacking import lacking_parameters
from weightrelay.publisher.torch.merging import Merged
from weightrelay.publisher.torch.own_code import check_has_no_own_code
from weightrelay.publisher.torch.policy import (
    PARALLEL,
    WRAPPED,
    Policy,
    find_policy,
    is_from_transformers,
    is_trainers_own,
)
from weightrelay.publisher.torch.quantization import (
    check_computes_with_its_state,
    check_fsdp1_keeps_the_frequencies,
    is_quantised,
    unused_scales,
)
from weightrelay.publisher.torch.settings import Files, corrector_for
from weightrelay.publisher.torch.shards import (
    check_cut,
    check_has_ranks,
    check_is_by_rows,
    is_sharded,
    own_part,
)

_OF_A_BATCH_NORM = {"running_mean", "running_var", "num_batches_tracked"}
_WRAPPER = re.compile("|".join(WRAPPED))


class State(NamedTuple):
    tensors: Mapping[str, object]  # These can be read without torch.
    uncast: set[str]
    statistics: set[str]  # the batch norms' statistics, which differ from rank to rank
    elsewhere: tuple[str, ...] = ()  # sharded tensors of which this rank has no part
    # tensors that the configuration calls for, but are absent
    lacking: frozenset[str] = frozenset()
    has_narrow_sums: bool = False  # Some LoRA adapter is merged into a weight of 16 bits.


class _Usual(NamedTuple):
    """Holds those tensors of a state that can be read in place."""

    by_id: dict[int, InMemory]
    tensors: list[Any]  # While these are alive, no other object can have their ids.


@outside_autograd()
def plan_state(
    weights: Any, to_fp16: bool, merge_lora: bool, ranks: int, allows_own_code: bool = False
) -> Callable[[], State] | None:
    """Makes the checks that need no other rank, and returns a function that collects the state.

    The result is None if the weights are not torch's. The returned function may run collectives,
    and may run on another thread. Until its last collective it raises only errors that every rank
    raises, so that it leaves no other rank waiting.
    """
    if isinstance(weights, torch.nn.Module):
        return as_on_this_thread(_plan_module(weights, to_fp16, merge_lora, ranks, allows_own_code))
    if isinstance(weights, Mapping) and _is_torch_state(weights):
        _check_none_is_missing(weights)
        usual = _check_memory(weights, ranks)
        is_parallel = all(_plain(name).startswith("module.") for name in weights)
        state = _untied(_renamed(weights, {""} if is_parallel else set()))
        return as_on_this_thread(partial(_own_state, state, set(), usual))
    wait_for_devices([])  # Numpy arrays may be views of tensors that a device is still filling.
    return None


@outside_autograd()
def readable_pair(name: str, value: Any, ranks: int) -> tuple[str, object] | None:
    """Checks and prepares one tensor of a stream, with the same code as for a state dict.

    The result's value is None if only other ranks have the tensor. Tied weights are not detected,
    since a stream may reuse one buffer for many tensors. No collective is run either: the ranks
    meet only before a stream, so a rank that failed within the stream would leave the others
    waiting.
    """
    if name.endswith("_extra_state"):
        return None
    state = {(name := _plain(name)): value}
    _check_none_is_missing(state)
    usual = _check_memory(state, ranks)
    check_is_by_rows(name, value.array if isinstance(value, Rows) else value)
    return name, _own_state(state, set(), usual).tensors.get(name)


def files_corrector(weights: Any, are_given: bool) -> Callable[[Files], Files] | None:
    """Returns a function that corrects the model's files, or None if it has no configuration."""
    model = find_policy(weights).model if isinstance(weights, torch.nn.Module) else None
    return None if model is None else corrector_for(model, are_given)


def head_names(model: Any) -> list[str]:
    """Returns the published names of a transformers model's head, and of any tied embedding."""
    plain = _unwrapped(model)
    layers = [plain.get_output_embeddings()]
    if getattr(model.config, "tie_word_embeddings", False):
        layers.append(plain.get_input_embeddings())
    blanks = {
        f"{path}.{name}": torch.empty(tensor.shape, device="meta")
        for path, layer in plain.named_modules()
        for name in ("weight", "bias")
        if layer in layers and (tensor := getattr(layer, name, None)) is not None
    }
    return list(_as_published(blanks, set(), model, {"": model}, to_fp16=False)[0])


def _own_state(state: dict[str, Any], uncast: set[str], usual: _Usual) -> State:
    parts = list(map(_own, state, state.values()))
    tensors: dict[str, object] = dict(zip(state, map(usual.by_id.get, map(id, parts)), strict=True))
    others = {name: part for name, part in zip(state, parts, strict=True) if not tensors[name]}
    for name, part in others.items():
        tensors[name] = _readable(name, part)
        if part is None:
            del tensors[name]
    wait_for_devices(_torch_tensors({name: state[name] for name in others}))
    statistics = {name for name in uncast if name.rpartition(".")[2] in _OF_A_BATCH_NORM}
    return State(tensors, uncast, statistics, tuple(it for it in others if it not in tensors))


def _is_torch_state(weights: Mapping[Any, Any]) -> bool:
    return all(isinstance(name, str) for name in weights) and any(
        True for _ in _torch_tensors(weights)
    )


def _torch_tensors(state: Mapping[str, Any]) -> Iterator[Any]:
    values = (it.array if isinstance(it, Rows) else it for it in state.values())
    return filter(torch.is_tensor, values)


def _check_none_is_missing(state: Mapping[str, Any]) -> None:
    for name, value in state.items():
        if value is None and not name.endswith("_extra_state"):
            raise BadWeights(f"{name!r} is None: give a tensor, or leave the name out")


def _check_memory(state: Mapping[str, Any], ranks: int) -> _Usual:
    """Checks that every tensor can be read, before anything is merged, exchanged or copied."""
    usual = _Usual({}, list(state.values()))
    for name, value in zip(state, usual.tensors, strict=True):
        if plain := in_memory(value):
            usual.by_id[id(value)] = plain
            continue
        value = value.array if isinstance(value, Rows) else value
        if type(value).__name__ == "ShardedTensor":
            raise BadWeights(f"{name!r} is a ShardedTensor: use FSDP2, or pass a full state dict")
        if torch.is_tensor(value):
            check_has_values(name, local := value.to_local() if is_sharded(value) else value)
            check_has_memory(name, local)
        if is_sharded(value):
            check_cut(name, value, ranks)
    return usual


def _plan_module(
    root: Any, to_fp16: bool, merge_lora: bool, ranks: int, allows_own_code: bool
) -> Callable[[], State]:
    # Each walk over a mixture of experts takes tenths of a second, so no walk is repeated.
    modules = dict(root.named_modules(remove_duplicate=False))
    policy, parameters = find_policy(root, modules), dict(root.named_parameters())
    module = policy.module
    own = parameters.values() if module is root else module.parameters()
    if any(hasattr(parameter, "ds_id") for parameter in own):
        raise BadWeights("ZeRO-3 has emptied this module's parameters: pass a gathered state dict")
    if module is not root:
        modules = dict(module.named_modules(remove_duplicate=False))
    _refuse_plain_shards(modules)
    if policy.model is not None:
        check_fsdp1_keeps_the_frequencies(modules.values() if module is root else root.modules())
        check_computes_with_its_state(policy.model)
        if not allows_own_code:
            check_has_no_own_code(root, policy.model)
    parallel = {_plain(path) for path, it in modules.items() if isinstance(it, PARALLEL)}
    # Where wrappers share a plain path, the innermost module wins.
    layers = {_plain(path, parallel): it for path, it in modules.items()}
    buffers = {_plain(name, parallel) for name, _ in module.named_buffers(remove_duplicate=False)}

    def checked_state() -> tuple[dict[str, Any], _Usual]:
        state = _renamed(_state_dict(root, policy), parallel)
        state = {name: it for name, it in state.items() if not name.endswith("_extra_state")}
        return state, _check_memory(state, ranks)

    def lacking_in(base: dict[str, Any]) -> frozenset[str]:
        lacking = frozenset() if policy.model is None else lacking_parameters(policy.model, base)
        if ranks == 1:  # With several ranks, rank 0 checks whether another rank has them.
            check_lacks_nothing([lacking])
        return lacking

    def as_published(state: dict[str, Any], usual: _Usual) -> State:
        if "peft" not in sys.modules:
            lacking = lacking_in(state)
            own = _own_state(*_as_published(state, buffers, layers[""], layers, to_fp16), usual)
            return own._replace(lacking=lacking)
        from weightrelay.publisher.torch.lora import base_model_path, without_peft

        base, uncast, adapter = without_peft(state, buffers, layers, merge_lora)
        lacking = lacking_in(base)
        is_narrow = any(isinstance(it, Merged) and it.frozen.itemsize == 2 for it in base.values())
        base, uncast = _as_published(base, uncast, layers[base_model_path(layers)], layers, to_fp16)
        own = _own_state(base | adapter, uncast | adapter.keys(), usual)
        return own._replace(lacking=lacking, has_narrow_sums=is_narrow)

    def gathered() -> State:
        state, usual = checked_state()
        if not state:  # With `rank0_only`, rank 0 has the whole state.
            return State({}, set(), set())
        return as_published(_tied_again(state, layers), usual)

    _refuse_a_part_of_fsdp1(parameters)
    if any("_fsdp_wrapped_module" in path for path in (policy.path, *modules)):
        # FSDP1's `state_dict` is itself a collective, so its inputs are checked first.
        _check_memory(dict(module.named_parameters()) | _persistent_buffers(modules), ranks)
        for layer in filter(_is_fsdp, root.modules()):
            if hasattr(layer, "sharding_strategy") and layer.sharding_strategy.name != "NO_SHARD":
                check_has_ranks(f"this {type(module).__name__}", layer.process_group.size(), ranks)
        return gathered
    return partial(as_published, *checked_state())


def _state_dict(root: Any, policy: Policy) -> dict[str, Any]:
    """Returns the policy's own state dict, since a wrapper may rename what it holds. But if FSDP
    has sharded a module around the policy, only that module can give the parameters' state."""
    holder, below = root, policy.path.split(".") if policy.path else []
    while below and not _is_fsdp(holder):
        holder = holder.get_submodule(below.pop(0))
    prefix = _plain(".".join([*below, ""]))
    state = _renamed(holder.state_dict(keep_vars=True), set())
    return {name.removeprefix(prefix): it for name, it in state.items() if name.startswith(prefix)}


def _is_fsdp(module: Any) -> bool:
    return any(it.__module__.startswith("torch.distributed.fsdp") for it in type(module).__mro__)


def _refuse_a_part_of_fsdp1(parameters: dict[str, Any]) -> None:
    for name, parameter in parameters.items():
        if getattr(parameter, "_fsdp_flattened", False) and "_fsdp_wrapped_module" not in name:
            raise BadWeights(
                f"{name!r} is a shard of an FSDP1 module around this: publish that, or use FSDP2"
            )


def _persistent_buffers(modules: dict[str, Any]) -> dict[str, Any]:
    """Returns the buffers that a state dict would include. Torch has no public way to tell which
    they are, short of making the state dict."""
    return {
        name: buffer
        for path, layer in modules.items()
        for name, buffer in layer.named_buffers(path, recurse=False, remove_duplicate=False)
        if name.rpartition(".")[2] not in layer._non_persistent_buffers_set
    }


def _as_published(
    state: dict[str, Any], uncast: set[str], model: Any, layers: dict[str, Any], to_fp16: bool
) -> tuple[dict[str, Any], set[str]]:
    uncast |= _kept_in_fp32(state, layers, to_fp16)
    state = _untied(state, getattr(layers[""], "all_tied_weights_keys", None))
    if not is_from_transformers(model):
        return state, uncast
    unused = _not_of_the_policy(plain := _unwrapped(model), state)
    state = {name: it for name, it in state.items() if name not in unused}
    # Before release 5.0, transformers converted no checkpoint's tensors.
    if "transformers.core_model_loading" not in sys.modules:
        return state, uncast
    from weightrelay.publisher.torch.checkpoint import as_saved

    return as_saved(plain, state, uncast)


def _not_of_the_policy(model: Any, state: dict[str, Any]) -> set[str]:
    """Returns the names of a value head inside the model, and of scales that are no longer used."""
    unused = set() if is_quantised(model) else unused_scales(dict(model.named_modules()))
    heads = filter(is_trainers_own, dict(model.named_children()) if model.can_generate() else ())
    prefixes = tuple(f"{name}." for name in heads)
    return unused | {name for name in state if name.startswith(prefixes)}


def _tied_again(state: dict[str, Any], layers: dict[str, Any]) -> dict[str, Any]:
    """Restores tied weights after FSDP1 has gathered a separate copy for each name. The layers
    still show which names are one tensor."""
    firsts: dict[int, Any] = {}
    tied = {}
    for name, gathered in state.items():
        path, _, leaf = name.rpartition(".")
        held = getattr(layers.get(path), leaf, gathered)
        tied[name] = firsts.setdefault(id(held), gathered)
    return tied


def _kept_in_fp32(state: dict[str, Any], layers: dict[str, Any], to_fp16: bool) -> set[str]:
    """Returns the names that transformers loads in FP32. Its patterns match the names in memory,
    not the names in the checkpoint."""
    lists = ["_keep_in_fp32_modules_strict", *["_keep_in_fp32_modules"] * to_fp16]
    models = filter(is_from_transformers, layers.values())
    kept = {it for model in models for each in lists for it in getattr(model, each, None) or ()}
    return {name for it in kept for name in state if re.search(it.replace("*", ".*"), name)}


def _refuse_plain_shards(modules: dict[str, Any]) -> None:
    """Refuses a tensor-parallel model whose shards are plain tensors. Up to transformers 5.15,
    nothing in such a parameter says that it is a shard."""
    for path, layer in modules.items():
        if is_from_transformers(layer) and (getattr(layer, "_tp_size", None) or 1) > 1:
            parameters = dict(layer.named_parameters(path))
            if parameters and not any(map(is_sharded, parameters.values())):
                raise BadWeights(
                    f"{next(iter(parameters))!r} is of a tensor-parallel model whose shards are"
                    " not DTensors: use transformers 5.16 or later, or a gathered state dict"
                )


def _unwrapped(module: Any) -> Any:
    """Returns a shallow copy of a module as it was before it was wrapped or sharded.

    transformers derives a checkpoint's names from its modules' classes and paths, and FSDP2 gives
    each module a new class.
    """
    children = dict(module.named_children())
    if wrapped := WRAPPED & children.keys():
        return _unwrapped(children[wrapped.pop()])
    kinds = (it for it in type(module).__mro__ if not it.__module__.startswith("torch.distributed"))
    copy: Any = object.__new__(next(it for it in kinds if issubclass(it, torch.nn.Module)))
    vars(copy).update(vars(module), _modules={n: _unwrapped(it) for n, it in children.items()})
    return copy


def _renamed(state: Mapping[str, Any], parallel: set[str]) -> dict[str, Any]:
    if not (parallel or _WRAPPER.search("\n".join(state))):
        return dict(state)
    renamed = {}
    for name, value in state.items():
        if (plain := _plain(name, parallel)) in renamed:
            raise BadWeights(f"without its wrappers, {name!r} is {plain!r} again: leave one out")
        renamed[plain] = value
    return renamed


def _plain(name: str, parallel: set[str] | None = None) -> str:
    """Removes the wrappers from a name. `parallel` has the paths of the DDP wrappers, which is
    needed because an ordinary layer may also be called "module"."""
    if not (parallel or _WRAPPER.search(name)):
        return name
    parts = [part for part in name.split(".") if part not in WRAPPED]
    return ".".join(
        part
        for depth, part in enumerate(parts)
        if not (parallel and part == "module" and ".".join(parts[:depth]) in parallel)
    )


def _untied(state: dict[str, Any], aliases: Container[str] | None = None) -> dict[str, Any]:
    """Keeps only the first name of each tied tensor.

    A transformers model lists its `aliases`, and an engine ties only those. So if `aliases` is
    given, other layers that share memory here keep their own tensors.
    """
    firsts: dict[Hashable, str] = {}
    untied = dict(state)
    for name in sorted(_may_be_tied(state), key=lambda name: name in (aliases or ())):
        is_first = firsts.setdefault(_identity(state[name]) or name, name) == name
        if not is_first and (aliases is None or name in aliases):
            del untied[name]
    return untied


def _may_be_tied(state: dict[str, Any]) -> list[str]:
    """Returns the names that may be tied. Tied plain tensors have the same address, which is far
    cheaper to get than an `_identity`."""
    try:
        if PLAIN.issuperset(map(type, state.values())):
            counts = Counter(addresses := list(map(torch.Tensor.data_ptr, state.values())))
            return [name for name, it in zip(state, addresses, strict=True) if counts[it] > 1]
    except RuntimeError:  # Some backends have no storage.
        pass
    return list(state)


def _identity(value: Any) -> Hashable | None:
    """Returns a key that is equal for tied tensors. The address would not do, because all empty
    shards have the same address, and every rank must find the same ties."""
    if not torch.is_tensor(value) or not value.numel() or value.layout != torch.strided:
        return None
    local = value.to_local() if is_sharded(value) else value
    try:
        storage = local.untyped_storage()
    except RuntimeError:  # Some backends have no storage.
        return id(value)
    signs = local.is_conj(), local.is_neg()
    return storage, local.storage_offset(), local.stride(), value.shape, value.dtype, signs


def _own(name: str, value: Any) -> object:
    if isinstance(value, Rows):
        return replace(value, array=_own(name, value.array))
    if isinstance(value, Merged):
        return value.own()
    return own_part(name, value) if is_sharded(value) else value


def _readable(name: str, value: Any) -> object:
    if isinstance(value, Rows):
        return replace(value, array=_readable(name, value.array))
    return (in_memory(value) or readable(name, value)) if torch.is_tensor(value) else value
