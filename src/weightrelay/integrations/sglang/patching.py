"""This module runs in SGLang's schedulers, and connects each model to `integrations.patching`.

A patch, or a step of the trial, comes as an order in the `manifest` of an ordinary weight update.
So it has that update's lock, its label and its flush of the cache. The ranks know a version by its
label, which nobody can give twice, so weights that another caller has loaded are never a patch's
base.

A layer that computes its memory from the weights, and doesn't only move them, is reloaded alone
with every patch. `weightrelay.engines.patches` decides what the ranks are asked to do.
"""

from collections.abc import Callable, Collection, Iterator, Mapping
from functools import cached_property, partial
from pathlib import Path
from typing import Any

import msgspec
import torch
from safetensors import safe_open

from weightrelay.integrations.patch_orders import Order
from weightrelay.integrations.patch_reserve import TURNED_OFF, reserve_bytes
from weightrelay.integrations.patching.learning import Engine
from weightrelay.integrations.patching.links import Map, NeedsFullLoad, failure_of
from weightrelay.integrations.patching.patcher import reserve
from weightrelay.integrations.patching.probes import disturbed
from weightrelay.integrations.patching.rank import PatchingRank
from weightrelay.integrations.sglang.repacking import PACKAGES
from weightrelay.integrations.sglang.wire import ANSWER, ASKING, Answer, Manifest, Question
from weightrelay.integrations.weight_memory import Listing, checksum, layer_of, storages_of
from weightrelay.weights.difference import some_of
from weightrelay.weights.header import LENGTH_BYTES, decode_header, header_size_bytes
from weightrelay.weights.layout import Layout

_LISTING = Listing(packages=PACKAGES)
_MOST_RELOADED_SHARE = 0.5  # If more of the weights need reloading, a patch would save too little.
_NO_TRIAL = "the rank has had no trial"


def of_all_ranks(own: Any) -> list[Any]:
    """Gathers one value from each rank of this replica."""
    from sglang.srt.runtime_context import get_parallel

    group = get_parallel().tp_group.cpu_group
    given: list[Any] = [None] * torch.distributed.get_world_size(group)
    torch.distributed.all_gather_object(given, own, group=group)
    return given


class _Checkpoint(Mapping[str, Any]):
    """This gives the loader its tensors. Most patches need none, so the file is opened lazily."""

    def __init__(self, folder: str, skipped: Collection[str]) -> None:
        self._path, self._skipped = Path(folder, "model.safetensors"), frozenset(skipped)

    @cached_property
    def layout(self) -> Layout:
        with self._path.open("rb") as file:
            start = file.read(LENGTH_BYTES)
            return decode_header(start + file.read(header_size_bytes(start) - len(start))).layout

    @cached_property
    def sizes_bytes(self) -> dict[str, int]:
        return {
            it.name: it.size_bytes for it in self.layout.tensors if it.name not in self._skipped
        }

    @cached_property
    def _file(self) -> Any:
        return safe_open(self._path, "pt")

    def check_are_few(self, names: Collection[str], otherwise: str) -> None:
        sizes = self.sizes_bytes
        if sum(sizes[it] for it in names) > _MOST_RELOADED_SHARE * sum(sizes.values()):
            raise NeedsFullLoad(f"{otherwise} {some_of(sorted(names))}")

    def __getitem__(self, name: str) -> Any:
        return self._file.get_tensor(name)

    def __contains__(self, name: object) -> bool:
        return name in self.sizes_bytes

    def __iter__(self) -> Iterator[str]:
        return iter(self.sizes_bytes)

    def __len__(self) -> int:
        return len(self.sizes_bytes)


class Patching:
    """This is one rank's state. All ranks of a replica get the same orders, and call it
    together."""

    def __init__(self, model: Any, dtype: Any, room_bytes: float) -> None:
        self._model, self._dtype = model, dtype
        self._device = next(model.parameters()).device
        size_bytes = reserve_bytes(sum(map(len, self._storages().values())), room_bytes)
        engine = Engine(self._storages, self._load, of_all_ranks)
        self._rank = PatchingRank(engine, reserve(size_bytes, self._device))
        self._obstacle = "" if size_bytes else TURNED_OFF
        # These fields describe the layout of the last full load that came with an order.
        self._layout_name = ""
        self._layout: Layout | None = None  # This is set once the layout's trial has begun.
        self._verdict: str | None = None
        self._own_verdict = _NO_TRIAL  # One of several replicas may fail a step by itself.
        self._reloaded_layers: set[Any] = set()
        self._reloaded_tensors: list[str] = []  # These tensors feed those layers.
        # These are those layers' checksums after the trial's full load.
        self._derived: dict[str, int] = {}

    def answer(self, question: Question) -> Answer:
        """Starts any staging on a thread, so that requests go on, and reports the rank's state."""
        suffices = False
        if question.offer and self._layout:
            self._rank.stage(patch := question.offer.file(self._layout))
            suffices = not self._reloads and self._rank.has_all_of(patch)
        verdict = self._verdict if question.layout == self._layout_name else None
        return Answer(self._obstacle or verdict, self._rank.is_staging, suffices)

    def carry_out(self, order: Order, manifest: Manifest, folder: str, label: str) -> str:
        """Takes the order's patch or its step of a trial. Returns why a full load is needed."""
        checkpoint = _Checkpoint(folder, manifest.skipped)
        if refusal := self._obstacle or ("the layout is new" if self._is_new(order) else ""):
            return refusal
        if order.patch:
            if self._verdict != "" or not self._layout:
                return self._verdict or _NO_TRIAL
            patch = order.patch.file(self._layout)
            if not order.reads_buffer:
                is_needed = any(of_all_ranks(self._reloads))
                return "the ranks need the buffer" if is_needed else self._rank.swap(patch, label)
            reload = partial(self._reload, checkpoint) if self._reloads else None
            return self._rank.swap(patch, label, reload, checkpoint)
        self._verdict = None
        if order.trial == "begin":
            refusal = self._begin_trial(checkpoint, manifest)
        else:
            refusal = self._rank.end_trial(checkpoint) or _vote(self._end_trial, checkpoint)
        self._own_verdict = refusal or ("" if order.trial == "end" else "its trial has not ended")
        return refusal

    def forget(self) -> None:
        """Drops the patch's base. Call it before any full load."""
        self._rank.forget()

    def note_full_load(self, order: Order, label: str) -> None:
        """Makes the version that has just been loaded in full the base of the next patch."""
        if self._is_new(order):
            self._layout_name, self._layout, self._verdict = order.layout, None, None
            self._own_verdict = _NO_TRIAL
        if order.verdict is not None:
            self._verdict = order.verdict or self._own_verdict
        if self._verdict == "":
            self._rank.anchor(label)

    @property
    def _reloads(self) -> bool:
        return bool(self._reloaded_layers or self._reloaded_tensors)

    def _is_new(self, order: Order) -> bool:
        return order.layout != self._layout_name

    def _storages(self) -> dict[str, Any]:
        return storages_of(_LISTING.tensors_of(self._model))

    def _begin_trial(self, checkpoint: _Checkpoint, manifest: Manifest) -> str:
        def read() -> None:
            self._layout = checkpoint.layout
            packed = [name for name, it in checkpoint.items() if not _can_be_probed(it)]
            checkpoint.check_are_few(packed, "the checkpoint packs weights into integers, as in")

        def handled(learned: Map) -> set[str]:
            self._choose_reloaded(learned, checkpoint)
            return {*learned.derived, *self._reloaded_tensors, *manifest.skipped}

        return (
            _vote(read)
            or self._rank.learn(checkpoint, manifest.ties, handled)
            or self._rank.begin_trial(checkpoint)
            or _vote(self._reload, disturbed(checkpoint))
        )

    def _choose_reloaded(self, learned: Map, checkpoint: _Checkpoint) -> None:
        """Chooses the tensors to reload with each patch: those that have a place in a derived
        layer, and those that have no place at all. The loader ignores any that it doesn't use."""

        def layer(storage: str) -> Any:
            return self._model.get_submodule(layer_of(self._model, storage))

        layers = set(map(layer, learned.derived))
        owned = {it for it in learned.sizes_bytes if layer(it) in layers}
        names = {n for n, some in learned.links.items() if any(it.storage in owned for it in some)}
        names |= learned.unplaced
        checkpoint.check_are_few(names, "SGLang converts most weights, such as")
        self._reloaded_layers = layers
        self._reloaded_tensors = [it for it in checkpoint if it in names]
        storages = self._storages()
        self._derived = {name: checksum(storages[name]) for name in learned.derived}

    def _end_trial(self, checkpoint: _Checkpoint) -> None:
        self._reload(checkpoint)
        storages = self._storages()
        if stale := sorted(n for n, it in self._derived.items() if checksum(storages[n]) != it):
            raise NeedsFullLoad(f"in a trial, patching left {some_of(stale)} otherwise than a load")

    def _load(self, tensors: Mapping[str, Any]) -> None:
        """Loads as /update_weights_from_disk does."""
        from sglang.srt.model_loader.loader import DefaultModelLoader
        from sglang.srt.model_loader.utils import set_default_torch_dtype

        with set_default_torch_dtype(self._dtype):
            DefaultModelLoader.restore_weights_before_loading(self._model, self._device)
            given = iter(tensors.items())
            DefaultModelLoader.load_weights_and_postprocess(self._model, given, self._device)

    def _reload(self, tensors: Mapping[str, Any]) -> None:
        """Loads as `_load` does, but unpacks and repacks only the derived layers."""
        from sglang.srt.model_loader.loader import DefaultModelLoader
        from sglang.srt.model_loader.utils import set_default_torch_dtype

        if not self._reloads:
            return
        some = _Some(self._reloaded_layers)
        with set_default_torch_dtype(self._dtype):
            DefaultModelLoader.restore_weights_before_loading(some, self._device)
            given = ((name, tensors[name]) for name in self._reloaded_tensors)
            DefaultModelLoader.load_weights_only(self._model, given, self._device)
            DefaultModelLoader.postprocess_weights(some, self._device)


class _Some:
    """This stands for a model that has only these layers, and none of their submodules."""

    def __init__(self, layers: Collection[Any]) -> None:
        self._layers = layers

    def modules(self) -> Iterator[Any]:
        return iter(self._layers)

    def named_modules(self) -> Iterator[tuple[str, Any]]:
        return (("", it) for it in self._layers)


def _can_be_probed(tensor: Any) -> bool:
    return bool(tensor.is_floating_point() or tensor.dtype in (torch.int8, torch.uint8))


def _vote(step: Callable[..., None], *given: Any) -> str:
    return str(next(filter(None, of_all_ranks(failure_of(partial(step, *given)))), ""))


def _reserve(initialize: Callable[[Any], None], runner: Any) -> None:
    """Reserves memory for staging, before SGLang sizes its cache by the memory that is left."""
    from sglang.srt.runtime_context import get_schedule
    from sglang.srt.utils import get_available_gpu_memory

    initialize(runner)
    if not runner.is_draft_worker:
        slack_gib = runner.pre_model_load_memory * (1 - get_schedule().mem_fraction_static)
        room_bytes = (get_available_gpu_memory(runner.device, runner.gpu_id) - slack_gib) * 2**30
        runner.weightrelay_patching = Patching(runner.model, runner.model_config.dtype, room_bytes)


def _answer(check: Callable[..., Any], runner: Any, action: str, **named: Any) -> Any:
    """Answers a question, sent as a request for checksums so that it reaches every rank."""
    if action != ASKING:
        return check(runner, action=action, **named)
    question = msgspec.json.decode(named["skip_tensor_list"][0], type=Question)
    answer = msgspec.json.encode(runner.weightrelay_patching.answer(question)).decode()
    place = runner._weight_checker._parallelism_info(role=named["role"]).model_dump()
    return {"checksums": {ANSWER: answer}, "per_gpu_checksum": "", "parallelism_info": place}


HOOKS: dict[str, Callable[..., Any]] = {
    "model_executor.model_runner.ModelRunner.initialize": _reserve,
    "model_executor.model_runner.ModelRunner.check_weights": _answer,
}
