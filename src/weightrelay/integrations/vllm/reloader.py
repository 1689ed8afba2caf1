"""Copies a checkpoint into the model of one of vLLM's ranks.

vLLM's own reload takes a checkpoint that lacks tensors, or has some that it ignores, without an
error. So this follows the same steps, looks at what each layer has been given before the last, and
watches what is read (`reads`).
"""

import contextlib
import math
import os
import time
from collections import ChainMap
from collections.abc import Collection, Iterator, Mapping
from pathlib import Path
from types import SimpleNamespace
from typing import Any, cast

import torch
from vllm.model_executor.layers.attention import is_deferred_attention_layer
from vllm.model_executor.layers.vocab_parallel_embedding import (
    VocabParallelEmbedding,
)
from vllm.model_executor.model_loader.reload import layerwise
from vllm.model_executor.model_loader.reload.meta import (
    SKIP_LOAD_TENSORS,
    SKIP_TENSORS,
    get_numel_loaded,
    materialize_layer,
)
from vllm.model_executor.model_loader.reload.utils import get_tensor_load_numel
from vllm.platforms import current_platform
from vllm.utils.torch_utils import set_default_torch_dtype

from weightrelay.errors import BadWeights
from weightrelay.integrations.fit import Fit, fit_of
from weightrelay.integrations.vllm import requantizing
from weightrelay.integrations.vllm.collectives import of_all_ranks
from weightrelay.integrations.vllm.conditions import Conditions
from weightrelay.integrations.vllm.defaults import Defaults
from weightrelay.integrations.vllm.feeds import Feeds
from weightrelay.integrations.vllm.foreign import described, foreign_setting
from weightrelay.integrations.vllm.leftovers import Leftovers
from weightrelay.integrations.vllm.packing import (
    KernelScales,
    add_head_bias,
    forget_expert_kernels,
    renew_convolutions,
    repack,
    restore_freed_projections,
)
from weightrelay.integrations.vllm.reads import Reads, Watch
from weightrelay.integrations.vllm.share import Share
from weightrelay.weights.difference import some_of

_TOUCH_EVERY_S = 0.1


class Progress:
    """Shows the worker that a load goes on. The core answers nothing meanwhile, so the worker
    watches the time of the buffer's folder instead."""

    def __init__(self, folder: Path | None) -> None:
        self._folder, self._touched_at_s = folder, -math.inf

    def show(self) -> None:
        if self._folder and time.monotonic() - self._touched_at_s > _TOUCH_EVERY_S:
            self._touched_at_s = time.monotonic()
            with contextlib.suppress(OSError):
                os.utime(self._folder)


class Reloader:
    def __init__(self, model: Any, model_config: Any) -> None:
        self._model, self._config = model, model_config
        self._defaults, self._leftovers = Defaults(model), Leftovers(model)
        self._foreign = foreign_setting(model_config)
        # Parameters that the model writes itself. vLLM's reload sees only those that have a loader,
        # and gives the others no memory to be written to. A first try shows which they are.
        self._direct: set[str] = set()
        self._stand_ins: dict[str, Any] = {}  # in this load
        self._halves = False  # in this load
        self._refused: str | None = None  # why the model's loader gave up in this load
        # These follow from the tensors' names, shapes and dtypes, so they are kept while those are.
        self._layout: object = None
        self._fit = Fit()
        self._reads: Reads | None = None
        self._withheld: set[str] = set()  # spare tensors, if the model's loader fails on them
        self._may_quantize = True  # until a whole load has shown that it doesn't
        self.conditions: Conditions | None = None
        self.feeds = Feeds()  # as of the last whole load
        self._scales: list[KernelScales] = []  # of that load, and of the last of some layers

    def only_reads(self, tensors: dict[str, Any], share: Share | None) -> bool:
        """Whether the model's loader is known to leave such tensors as they are."""
        is_known = self._reads is not None and not self._reads.writes
        return is_known and _layout_of(tensors, share) == self._layout

    @property
    def unread(self) -> set[str]:
        """The tensors of the last load that the model has no use for, whatever their values."""
        unneeded = {*self._fit.spare, *self._fit.towers}
        return {it for it in unneeded if self._reads and not self._reads.parts.get(it)}

    def load(
        self, tensors: dict[str, Any], folder: Path | None, halves: bool, share: Share | None = None
    ) -> list[str]:
        """Returns what is wrong, if anything."""
        if self._foreign:
            return [self._foreign]
        layout = _layout_of(tensors, share)
        self._stand_ins = stand_ins(tensors, share)
        if layout != self._layout:
            shapes = {name: shape for name, (shape, _) in layout.items()}
            self._fit = fit_of(described(self._config), shapes)
            self._layout, self._reads, self._withheld, self.conditions = layout, None, set(), None
            self._may_quantize = True
        if self._fit.misshapen:  # vLLM would cut off what is too much, or fail halfway.
            return Fit(misshapen=self._fit.misshapen).faults()
        add_head_bias(self._model, tensors)
        ties, self._refused, self._halves = _ties(self._model), None, halves
        rounding, progress = requantizing.Requantizing(), Progress(folder)

        def fill() -> list[str]:
            self.feeds = Feeds()
            return self._fill(tensors, ties, progress, self.feeds)

        with (
            rounding.watching() if self._may_quantize else contextlib.nullcontext(),
            contextlib.nullcontext() if self._reads or halves else self._watching(tensors),
            self._as_at_a_start(is_whole=True),
        ):
            known = len(self._direct)
            missing = fill()
            if self._refused and not self._withheld and (spare := _never_needed(self._fit)):
                self._refused, self._withheld = None, spare
                missing = fill()
            if len(self._direct) > known:
                missing = fill()
        if self._refused:
            return [self._refused]
        # Only transformers tells a trained buffer from a constant, and names a part of a parameter.
        lacking = () if self._fit.is_respelled else set(self._fit.missing) - set(self._fit.towers)
        faults = Fit(missing=sorted(lacking)).faults()
        faults += [f"{name} is missing, or a part of it" for name in missing if name not in lacking]
        given = self._stand_ins | tensors
        faults += [
            f"{name} differs from {first}, to which the configuration ties it"
            for name, first in ties.items()
            if {name, first} <= given.keys() and {name, first} & tensors.keys()
            if not given[name].equal(given[first])
        ]
        faults += self._reads.faults(tensors, self._fit) if self._reads else []
        if not faults:
            self._may_quantize = rounding.has_quantized
            faults += [requantizing.FAULT] * rounding.has_changed_values
        if self._reads and not (faults or self.conditions):
            self.conditions = self._reads.conditions(tensors, self._fit, self._config.dtype)
            self.conditions.copies.update(ties)
        return faults or [
            f"vLLM's reload leaves {name} at its random start"
            for name in self._leftovers.find(self._model)
        ]

    def load_again(
        self,
        tensors: Mapping[str, Any],
        progress: Progress,
        layers: Collection[Any] | None = None,
        is_made_up: bool = False,
    ) -> None:
        """Loads other values into the layout of the last load, and judges none of them.

        It looks each tensor up only when the model asks for it, and keeps few made-up ones at a
        time. With `layers`, it reloads only those. If it raises, the model can take another load.
        """
        assert self._reads is not None
        self._refused, self._halves = None, False
        feeds = Feeds(like=self.feeds if is_made_up else None, copies=self._reads.writes)
        try:
            with self._as_at_a_start(is_whole=layers is None):
                missing = self._fill(tensors, _ties(self._model), progress, feeds, layers)
        except BaseException:
            _abandon_reload(self._model)
            raise
        if self._refused or missing:
            raise BadWeights(self._refused or f"it leaves {some_of(missing)} unfilled")

    def reload_layers(
        self, tensors: Mapping[str, Any], progress: Progress, layers: Collection[Any]
    ) -> None:
        """Loads a version's tensors into these layers alone. It raises if a value doesn't fit."""
        assert self._reads is not None
        rounding = requantizing.Requantizing()
        with rounding.watching() if self._may_quantize else contextlib.nullcontext():
            self.load_again(tensors, progress, layers)
        faults = self._reads.roundings(tensors) + [requantizing.FAULT] * rounding.has_changed_values
        if faults:
            raise BadWeights(some_of(faults))

    @contextlib.contextmanager
    def _as_at_a_start(self, is_whole: bool) -> Iterator[None]:
        """Some kernels take the default dtype as they are made, and some point at their scales."""
        self._scales = [*self._scales[: 0 if is_whole else 1], scales := KernelScales()]
        keeps_scales = self._config.quantization and current_platform.is_cpu()
        with (
            torch.no_grad(),
            set_default_torch_dtype(self._config.dtype),
            scales if keeps_scales else contextlib.nullcontext(),
        ):
            yield

    @contextlib.contextmanager
    def _watching(self, tensors: dict[str, Any]) -> Iterator[None]:
        """Each rank reads only its share, so they tell each other."""
        own = None
        try:
            with Watch(tensors, bool(self._config.quantization)) as watch:
                yield
            own = None if self._refused else watch.reads()
        finally:
            every = of_all_ranks(own)
        self._reads = None if None in every else Reads.together(every)

    def _give(
        self, tensors: Mapping[str, Any], progress: Progress, feeds: Feeds
    ) -> set[str] | None:
        """Returns the parameters that the model says it has loaded."""

        def one_by_one() -> Iterator[tuple[str, Any]]:
            for name in tensors:
                progress.show()
                if name not in self._withheld:
                    tensor = feeds.give(name, tensors)
                    is_halved = self._halves and tensor.is_floating_point() and tensor.itemsize > 1
                    yield name, tensor / 2 if is_halved else tensor.detach()

        try:
            loaded: set[str] | None = self._model.load_weights(one_by_one())
        except Exception as error:  # A loader may raise anything, and seldom names the tensor.
            why = f"{type(error).__name__}: {error}"
            self._refused = f"its loader fails at {feeds.name}: {why}"[:300]
            return None
        return loaded

    def _fill(
        self,
        tensors: Mapping[str, Any],
        ties: dict[str, str],
        progress: Progress,
        feeds: Feeds,
        only: Collection[Any] | None = None,
    ) -> list[str]:
        """Reloads the model, or only some of its layers. Returns the parameters left unfilled."""
        model = self._model
        layers = dict.fromkeys(it for it in model.modules() if only is None or it in only)
        # vLLM's reload takes any object that lists layers.
        shown = model if only is None else SimpleNamespace(modules=lambda: iter(layers))
        direct = {name for name in self._direct if _layer_of(model, name) in layers}
        forget_expert_kernels(shown)
        restore_freed_projections(shown)
        layerwise.initialize_layerwise_reload(shown)
        feeds.watch(layers)
        for name in direct:
            materialize_layer(layer := _layer_of(model, name), layerwise.get_layerwise_info(layer))
            model.get_parameter(name).fill_(math.nan)  # to show what is not written
        self._defaults.restore_buffers(layers)
        # The stand-ins are never probed, and no layer that can be reloaded alone needs one.
        given = ChainMap(cast(Any, tensors), self._stand_ins if only is None else {})
        loaded = self._give(given, progress, feeds)
        if self._refused:  # The rest is as good as missing, and the next load needs a whole model.
            try:
                layerwise.finalize_layerwise_reload(shown, self._config)
            except Exception as error:
                raise BadWeights(self._refused) from error
            return []
        unfilled = [
            name
            for name in _unfilled(model, layers, loaded)
            if not _needs_no_tensor(model, name, ties)
        ]
        written = {name for name in direct if not model.get_parameter(name).isnan().any()}
        for layer in {_layer_of(model, name) for name in direct}:
            if (waiting := layerwise.get_layerwise_info(layer)).can_load():
                layerwise._layerwise_process(layer, waiting)
        self._direct |= {
            it for it in unfilled if it in (loaded or ()) and _had_no_loader(model, it)
        }
        self._defaults.forget_scales()
        layerwise.finalize_layerwise_reload(shown, self._config)
        for layer in layers.keys() & {_layer_of(model, name) for name in ties}:
            repack(layer)
        renew_convolutions(model)
        return [name for name in unfilled if name not in written]


def _abandon_reload(model: Any) -> None:
    """Gives each layer that is halfway through a reload the tensors back that it computes from."""
    for layer in model.modules():
        if (waiting := layerwise.get_layerwise_info(layer)).kernel_tensors is not None:
            layerwise._place_kernel_tensors(layer, waiting)
        waiting.reset()


def _layout_of(tensors: dict[str, Any], share: Share | None) -> dict[str, Any]:
    """The whole model's, so that all ranks agree on when to watch."""
    return share.tensors if share else {n: (it.shape, it.dtype) for n, it in tensors.items()}


def _never_needed(fit: Fit) -> set[str]:
    """Each loader skips only the spare tensors of its own releases. It is first given them all the
    same, since vLLM's model may have a parameter where transformers' has none."""
    return {it for it in fit.placeless if not it.endswith(("_scale", "_zero_point"))}


def _ties(model: Any) -> dict[str, str]:
    """For each parameter with more than one name, from the later names to the first."""
    firsts = {id(parameter): name for name, parameter in model.named_parameters()}
    every = model.named_parameters(remove_duplicate=False)
    return {name: firsts[id(each)] for name, each in every if name != firsts[id(each)]}


def _layer_of(model: Any, name: str) -> Any:
    return model.get_submodule(name.rpartition(".")[0])


def _needs_no_tensor(model: Any, name: str, ties: dict[str, str]) -> bool:
    """A tied one doesn't. But if its layer has others to load, vLLM's reload would blank it."""
    is_alone = len(list(_layer_of(model, name).parameters(recurse=False))) == 1
    return name in ties and (is_alone or name.rpartition(".")[2] in SKIP_TENSORS)


def _had_no_loader(model: Any, name: str) -> bool:
    parts = layerwise.get_layerwise_info(_layer_of(model, name)).loaded_weights
    was_given = any(part == name.rpartition(".")[2] for part, _ in parts)
    return not was_given and bool(model.get_parameter(name).is_floating_point())


def _unfilled(model: Any, layers: Collection[Any], loaded: set[str] | None) -> Iterator[str]:
    for prefix, layer in model.named_modules():
        if layer not in layers or is_deferred_attention_layer(layer):
            continue  # An attention has only the scales of a quantized cache, which have defaults.
        for name, parameter in layer.named_parameters(recurse=False):
            full_name = f"{prefix}.{name}".removeprefix(".")
            if name in SKIP_LOAD_TENSORS:  # These are written in place, and not counted.
                if loaded is not None and full_name not in loaded:
                    yield full_name
            elif not _is_filled(layer, name, parameter):
                yield full_name


def _is_filled(layer: Any, name: str, parameter: Any) -> bool:
    """Names would not tell: q, k and v, or a layer's experts, are each a part of one parameter."""
    waiting = layerwise.get_layerwise_info(layer)
    if not waiting.can_load():  # It had all its elements, and is done.
        return True
    parts = [arguments for part, arguments in waiting.loaded_weights if part == name]
    if isinstance(layer, VocabParallelEmbedding):  # It is padded, and its loader checks the shape.
        return bool(parts)
    loader = layerwise._get_original_loader(parameter)
    count = sum(get_numel_loaded(loader, arguments)[0] for arguments in parts)
    return bool(count >= get_tensor_load_numel(parameter))


def stand_ins(tensors: dict[str, Any], share: Share | None) -> dict[str, Any]:
    """Some models make the embedding, the final norm and the head on every stage, and use each on
    one. Those that this host lacks are NaNs, so that a use of one can't pass for an answer."""
    elsewhere = (
        {it: share.tensors[it] for it in share.digests if it not in tensors} if share else {}
    )
    return {
        name: torch.full((), math.nan, dtype=dtype, device="cpu").expand(shape)
        for name, (shape, dtype_name) in elsewhere.items()
        if (dtype := getattr(torch, dtype_name, torch.uint8)).is_floating_point
    }
