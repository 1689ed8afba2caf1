"""Runs in each of vLLM's ranks, and copies that rank's share out of the worker's buffer.

vLLM's own reload takes a checkpoint that lacks tensors, or has some that it ignores, without an
error. So this follows the same steps, looks at what each layer has been given before the last, and
watches what is read (`reads`).
"""

import contextlib
import math
import os
import secrets
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec
import torch
import vllm
from vllm.config import LoadConfig, set_current_vllm_config
from vllm.distributed import get_pp_group, get_world_group
from vllm.model_executor.layers.attention import is_deferred_attention_layer
from vllm.model_executor.layers.vocab_parallel_embedding import (
    VocabParallelEmbedding,
)
from vllm.model_executor.model_loader import register_model_loader
from vllm.model_executor.model_loader.default_loader import DefaultModelLoader
from vllm.model_executor.model_loader.reload import layerwise
from vllm.model_executor.model_loader.reload.meta import (
    SKIP_LOAD_TENSORS,
    SKIP_TENSORS,
    get_numel_loaded,
    materialize_layer,
)
from vllm.model_executor.model_loader.reload.utils import get_tensor_load_numel
from vllm.platforms import current_platform
from vllm.utils.torch_utils import set_default_torch_dtype, set_random_seed

from weightrelay.errors import BadWeights
from weightrelay.integrations.fit import Fit, fit_of
from weightrelay.integrations.vllm import heartbeat, requantizing, stepping
from weightrelay.integrations.vllm.adapter_rank import (
    Unfit,
    add_adapter,
    remove_adapters,
    with_adapter,
    without_lora,
)
from weightrelay.integrations.vllm.checksums import Scrubbed, of_every_tensor
from weightrelay.integrations.vllm.conditions import Conditions
from weightrelay.integrations.vllm.corrections import correct_models
from weightrelay.integrations.vllm.defaults import Defaults, load_draft
from weightrelay.integrations.vllm.foreign import described, foreign_setting
from weightrelay.integrations.vllm.grammars import unmask_logprobs
from weightrelay.integrations.vllm.leftovers import Leftovers, Unmoved
from weightrelay.integrations.vllm.mapped import mapped, tensors_in
from weightrelay.integrations.vllm.packing import (
    KernelScales,
    add_head_bias,
    forget_expert_kernels,
    renew_convolutions,
    repack,
    restore_freed_projections,
)
from weightrelay.integrations.vllm.reads import Reads, Watch
from weightrelay.integrations.vllm.resuming import force_resumed
from weightrelay.integrations.vllm.settings import unknown_variables
from weightrelay.integrations.vllm.share import SHARE, Share
from weightrelay.integrations.vllm.truncation import put_min_p_last
from weightrelay.integrations.vllm.wire import AS_STARTED, HALVED, NO_PLACE, OWN_FOLDER, START_ON
from weightrelay.weights.difference import some_of
from weightrelay.worker.engine import Json

_TOUCH_EVERY_S = 0.1
# Unquantized, these keep nothing of their first weights. Each was compared with a reference after a
# start on other weights. Models with experts or recurrent layers derive values for each kernel.
_TESTED_RELEASE = "0.32."
_TESTED_MODELS = frozenset(
    f"vllm.model_executor.models.{it}"
    for it in ("llama.LlamaForCausalLM", "qwen2.Qwen2ForCausalLM", "qwen3.Qwen3ForCausalLM")
)

# The CPU build uses AMX without first asking Linux for it, and dies of an illegal instruction.
if torch.cpu._is_amx_tile_supported():
    torch.cpu._init_amx()
correct_models()


class Rank:
    """Becomes a base of vLLM's Worker, whence the attributes and the long names."""

    weightrelay_reloader: "_Reloader | None" = None
    weightrelay_start: Unmoved | None = None  # if that was on real weights
    weightrelay_scrubbed: Scrubbed | None = None  # from its first load on
    weightrelay_progress_fd: int | None = None  # once it has begun
    weightrelay_is_broken = False

    def weightrelay_weights(self: Any) -> str:
        """For `Description.weights`."""
        if self.weightrelay_is_broken:
            return "broken"
        if self.weightrelay_reloader:
            return "loaded"
        return "dummy" if self.load_config.load_format == "dummy" else "own"

    def weightrelay_prepare(self, path: str) -> str | None:
        """Says why it can't read that buffer, if so. None until it has mapped it."""
        if SHARE in os.environ and not get_pp_group().is_first_rank:  # It is another host's.
            return ""
        try:
            return "" if mapped(path).is_ready else None
        except OSError as error:
            return str(error)

    def weightrelay_unknown_variables(self) -> list[str]:
        return unknown_variables()

    def weightrelay_checksums(self: Any) -> dict[str, int]:
        scrubbed = self.weightrelay_scrubbed or Scrubbed()
        return scrubbed.checksums(self.get_model())

    def weightrelay_tensors(self: Any) -> dict[str, int]:
        return of_every_tensor(self.get_model(), self.model_runner.kv_caches)

    def weightrelay_unmoved(self: Any) -> list[str]:
        with without_lora(model := self.get_model()):
            return self.weightrelay_start.find(model) if self.weightrelay_start else []

    def weightrelay_untested(self: Any) -> str:
        """Names its model, unless a reload is known to renew all that its start has derived."""
        kind, quantization = type(self.get_model()), self.model_config.quantization
        is_listed = f"{kind.__module__}.{kind.__name__}" in _TESTED_MODELS
        sources = {type(it).__module__.partition(".")[0] for it in self.get_model().modules()}
        is_listed &= sources <= {"vllm", "torch"}  # A plugin may have replaced a layer.
        if is_listed and not quantization and vllm.__version__.startswith(_TESTED_RELEASE):
            return ""
        return f"{quantization or ''} {kind.__name__} in vLLM {vllm.__version__}".lstrip()

    def weightrelay_begin(self: Any) -> tuple[int, int]:
        """Before its first load. Returns its process's number, and its file for `stepping`."""
        if self.weightrelay_progress_fd is None:
            unmask_logprobs(self.model_runner)
            force_resumed(self.model_runner)
            put_min_p_last(self.model_runner)
            self.weightrelay_progress_fd = stepping.start()
        if heartbeat.FOLDER in os.environ:
            heartbeat.start()
        # A later stage makes the buffers for its inputs as it warms up. An eager server on a CPU
        # skips that, and would die at its first request.
        if current_platform.is_cpu() and not get_pp_group().is_first_rank:
            self.execute_dummy_batch()
        return os.getpid(), self.weightrelay_progress_fd

    def weightrelay_conditions(self) -> str:
        """Of the last load, in JSON."""
        conditions = self.weightrelay_reloader and self.weightrelay_reloader.conditions
        every = _of_all_ranks(conditions or Conditions())
        return msgspec.json.encode(Conditions.together(every)).decode()

    def weightrelay_load(
        self: Any, path: str, adapter: Json | None = None, keeps_base: bool = False, hash: str = ""
    ) -> str:
        """Says what is wrong with the weights, if anything. If it raises, the model is broken."""
        if path == AS_STARTED:
            return "" if self.weightrelay_weights() == "own" else "it has had another load"
        if self.load_config.load_format == START_ON:
            return "" if path == os.environ[START_ON] else "this server takes no other weights"
        apart = adapter["folder"] if adapter and adapter["is_apart"] else None
        added = adapter["folder"] if adapter and not apart else None
        faults, unplaced = ["another rank has failed"], set[str]()
        _reseed(self.parallel_config)
        try:
            share = Share.read()
            with set_current_vllm_config(self.vllm_config):
                _zero_caches(self.model_runner)
                remove_adapters(self)
                found = [] if keeps_base else self.weightrelay_load_base(path, added, share)
                if share and share.hash != hash:
                    found = ["a host has given its stage another version"]
                if apart and not found:
                    unplaced = add_adapter(self, apart)
            self.synchronize_device()
            faults = found
        except Unfit as error:
            faults = [str(error)]
        except BaseException:
            self.weightrelay_is_broken = True
            raise
        finally:  # With data parallelism, only the first engine's answers reach the caller.
            every, unplaced_by_rank = zip(*_of_all_ranks((some_of(faults), unplaced)), strict=True)
        if nowhere := sorted(set.intersection(*unplaced_by_rank)):
            return f"{NO_PLACE} {some_of(nowhere)}: use the transformers engine"
        return some_of(faults) or next(filter(None, every), "")

    def weightrelay_load_base(
        self: Any, path: str, added: str | None, share: Share | None
    ) -> list[str]:
        own_path = share.path if share else path.removesuffix(HALVED)
        with without_lora(model := self.get_model()), contextlib.ExitStack() as reading:
            if self.weightrelay_weights() == "own":
                self.weightrelay_start = Unmoved(model)
            if self.weightrelay_reloader is None:
                self.weightrelay_reloader = _Reloader(model, self.model_config)
                self.weightrelay_scrubbed = Scrubbed()
            reloader: _Reloader = self.weightrelay_reloader
            with _on_all_ranks_or_none():
                if own_path == OWN_FOLDER:
                    loader = DefaultModelLoader(LoadConfig())
                    tensors = dict(loader.get_all_weights(self.model_config, model))
                else:
                    reading.enter_context((buffer := mapped(own_path)).read())
                    tensors = buffer.tensors
                    if added or not reloader.only_reads(tensors, share):
                        tensors = tensors_in(own_path)
                tensors = _with_twins(tensors, share)
                if added:
                    tensors = with_adapter(tensors, added, described(self.model_config))
            folder = None if own_path == OWN_FOLDER else Path(own_path).parent
            with self.weightrelay_scrubbed.loading(model):
                return reloader.load(tensors, folder, path.endswith(HALVED), share)


def _reseed(parallel: Any) -> None:
    """Every vLLM starts on the same seed, so all of a fleet's would draw the same samples. Ranks
    that share a batch must, and data-parallel ones must not."""
    set_random_seed(_of_all_ranks(secrets.randbits(32))[0], parallel.data_parallel_index)


def _zero_caches(runner: Any) -> None:
    """vLLM frees the blocks of its keys, values and recurrent states, and leaves what they hold.
    Attention gives a block's unused end a weight of zero, which doesn't hide an old NaN."""
    memories = (it.untyped_storage() for it in runner.kv_caches)
    for memory in {it.data_ptr(): it for it in memories}.values():  # Layers share theirs.
        memory.fill_(0)


@contextlib.contextmanager
def _on_all_ranks_or_none() -> Iterator[None]:
    """A buffer may go, with its worker, while the ranks open it. The model is then still whole."""
    why = None
    try:
        yield
    except Unfit as error:
        why = str(error)
    except Exception as error:  # safetensors and vLLM's loader may raise anything.
        why = f"a rank can't read the weights: {error}"[:300]
    if why := next(filter(None, _of_all_ranks(why)), None):
        raise Unfit(why)


def _with_twins(tensors: dict[str, Any], share: Share | None) -> dict[str, Any]:
    """Adds those of other hosts that equal one of these. vLLM fills a tied head from the embedding,
    and a last stage may hold only the head."""
    if share is None:
        return tensors
    keys = {name: (digest, share.tensors[name]) for name, digest in share.digests.items()}
    own = {key: name for name, key in keys.items() if name in tensors}
    twins = {name: own[key] for name, key in keys.items() if key in own and name not in tensors}
    # `Watch` knows a tensor by its address, so each is another mapping of the same pages.
    return tensors | {name: tensors_in(share.path)[it] for name, it in twins.items()}


def _stand_ins(tensors: dict[str, Any], share: Share | None) -> dict[str, Any]:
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


@register_model_loader(START_ON)
class _FreshLoader(DefaultModelLoader):  # type: ignore[misc]
    """vLLM's usual load, from a file that is not in the model's folder."""

    def load_weights(self, model: Any, model_config: Any) -> None:
        if model_config.runner_type == "draft":
            load_draft(model, model_config)
        else:
            super().load_weights(model, model_config)

    def get_all_weights(self, *_: Any) -> Iterator[tuple[str, Any]]:
        share = Share.read()
        tensors = _with_twins(tensors_in(share.path if share else os.environ[START_ON]), share)
        yield from (_stand_ins(tensors, share) | tensors).items()


class _Reloader:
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

    def only_reads(self, tensors: dict[str, Any], share: Share | None) -> bool:
        """Whether the model's loader is known to leave such tensors as they are."""
        is_known = self._reads is not None and not self._reads.writes
        return is_known and _layout_of(tensors, share) == self._layout

    def load(
        self, tensors: dict[str, Any], folder: Path | None, halves: bool, share: Share | None = None
    ) -> list[str]:
        """Returns what is wrong, if anything."""
        if self._foreign:
            return [self._foreign]
        layout = _layout_of(tensors, share)
        self._stand_ins = _stand_ins(tensors, share)
        if layout != self._layout:
            shapes = {name: shape for name, (shape, _) in layout.items()}
            self._fit = fit_of(described(self._config), shapes)
            self._layout, self._reads, self._withheld, self.conditions = layout, None, set(), None
            self._may_quantize = True
        if self._fit.misshapen:  # vLLM would cut off what is too much, or fail halfway.
            return Fit(misshapen=self._fit.misshapen).faults()
        add_head_bias(self._model, tensors)
        ties, self._refused, self._halves = _ties(self._model), None, halves
        self._scales, rounding = KernelScales(), requantizing.Requantizing()
        with (
            torch.no_grad(),
            set_default_torch_dtype(self._config.dtype),  # as at a start: some kernels take it
            rounding.watching() if self._may_quantize else contextlib.nullcontext(),
            contextlib.nullcontext() if self._reads or halves else self._watching(tensors),
            self._scales
            if self._config.quantization and current_platform.is_cpu()
            else contextlib.nullcontext(),
        ):
            known = len(self._direct)
            missing = self._fill(tensors, ties, folder)
            if self._refused and not self._withheld and (spare := _never_needed(self._fit)):
                self._refused, self._withheld = None, spare
                missing = self._fill(tensors, ties, folder)
            if len(self._direct) > known:
                missing = self._fill(tensors, ties, folder)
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

    @contextlib.contextmanager
    def _watching(self, tensors: dict[str, Any]) -> Iterator[None]:
        """Each rank reads only its share, so they tell each other."""
        own = None
        try:
            with Watch(tensors, bool(self._config.quantization)) as watch:
                yield
            own = None if self._refused else watch.reads()
        finally:
            every = _of_all_ranks(own)
        self._reads = None if None in every else Reads.together(every)

    def _give(self, tensors: dict[str, Any], folder: Path | None) -> set[str] | None:
        """Returns the parameters that the model says it has loaded. The core answers nothing during
        a load, so the worker watches the folder's time instead."""
        name = None

        def one_by_one() -> Iterator[tuple[str, Any]]:
            nonlocal name
            touched_at_s = -math.inf
            for name, tensor in (self._stand_ins | tensors).items():
                if folder and time.monotonic() - touched_at_s > _TOUCH_EVERY_S:
                    touched_at_s = time.monotonic()
                    with contextlib.suppress(OSError):
                        os.utime(folder)
                if name in self._withheld:
                    continue
                is_halved = self._halves and tensor.is_floating_point() and tensor.itemsize > 1
                yield name, tensor / 2 if is_halved else tensor.detach()

        try:
            loaded: set[str] | None = self._model.load_weights(one_by_one())
        except Exception as error:  # A loader may raise anything, and seldom names the tensor.
            self._refused = f"its loader fails at {name}: {type(error).__name__}: {error}"[:300]
            return None
        return loaded

    def _fill(
        self, tensors: dict[str, Any], ties: dict[str, str], folder: Path | None
    ) -> list[str]:
        """Returns the parameters that it couldn't."""
        model = self._model
        forget_expert_kernels(model)
        restore_freed_projections(model)
        layerwise.initialize_layerwise_reload(model)
        for name in self._direct:
            materialize_layer(layer := _layer_of(model, name), layerwise.get_layerwise_info(layer))
            model.get_parameter(name).fill_(math.nan)  # to show what is not written
        self._defaults.restore_buffers()
        loaded = self._give(tensors, folder)
        if self._refused:  # The rest is as good as missing, and the next load needs a whole model.
            try:
                layerwise.finalize_layerwise_reload(model, self._config)
            except Exception as error:
                raise BadWeights(self._refused) from error
            return []
        unfilled = [
            name for name in _unfilled(model, loaded) if not _needs_no_tensor(model, name, ties)
        ]
        written = {name for name in self._direct if not model.get_parameter(name).isnan().any()}
        for layer in {_layer_of(model, name) for name in self._direct}:
            if (waiting := layerwise.get_layerwise_info(layer)).can_load():
                layerwise._layerwise_process(layer, waiting)
        self._direct |= {
            it for it in unfilled if it in (loaded or ()) and _had_no_loader(model, it)
        }
        self._defaults.forget_scales()
        layerwise.finalize_layerwise_reload(model, self._config)
        for name in ties:
            repack(_layer_of(model, name))
        renew_convolutions(model)
        return [name for name in unfilled if name not in written]


def _layout_of(tensors: dict[str, Any], share: Share | None) -> dict[str, Any]:
    """The whole model's, so that all ranks agree on when to watch."""
    return share.tensors if share else {n: (it.shape, it.dtype) for n, it in tensors.items()}


def _never_needed(fit: Fit) -> set[str]:
    """Each loader skips only the spare tensors of its own releases. It is first given them all the
    same, since vLLM's model may have a parameter where transformers' has none."""
    return {it for it in fit.placeless if not it.endswith(("_scale", "_zero_point"))}


def _of_all_ranks(own: object) -> list[Any]:
    """Each must call it, also as it fails, or the others would wait for ever."""
    group = get_world_group()
    if group.world_size == 1:
        return [own]
    every: list[Any] = [None] * group.world_size
    torch.distributed.all_gather_object(every, own, group.cpu_group)
    return every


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


def _unfilled(model: Any, loaded: set[str] | None) -> Iterator[str]:
    for prefix, layer in model.named_modules():
        if is_deferred_attention_layer(layer):
            continue  # It has only the scales of a quantized cache, which have defaults.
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
