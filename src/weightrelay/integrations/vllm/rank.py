"""Runs in each of vLLM's ranks, and has the calls by which that rank takes a version."""

import contextlib
import os
import secrets
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec
import torch
import vllm
from vllm.config import LoadConfig, set_current_vllm_config
from vllm.distributed import get_pp_group
from vllm.model_executor.model_loader import register_model_loader
from vllm.model_executor.model_loader.default_loader import DefaultModelLoader
from vllm.platforms import current_platform
from vllm.utils.torch_utils import set_random_seed

from weightrelay.integrations.patch_orders import Offer, Order
from weightrelay.integrations.vllm import heartbeat, stepping
from weightrelay.integrations.vllm.adapter_rank import (
    Unfit,
    add_adapter,
    remove_adapters,
    with_adapter,
    without_lora,
)
from weightrelay.integrations.vllm.checksums import Scrubbed, of_every_tensor
from weightrelay.integrations.vllm.collectives import of_all_ranks, on_all_ranks_or_none
from weightrelay.integrations.vllm.conditions import Conditions
from weightrelay.integrations.vllm.corrections import correct_models
from weightrelay.integrations.vllm.defaults import load_draft
from weightrelay.integrations.vllm.foreign import described
from weightrelay.integrations.vllm.grammars import unmask_logprobs
from weightrelay.integrations.vllm.leftovers import Unmoved
from weightrelay.integrations.vllm.mapped import mapped, tensors_in
from weightrelay.integrations.vllm.patching import Patching, reserve_after_each_model
from weightrelay.integrations.vllm.reloader import Reloader, stand_ins
from weightrelay.integrations.vllm.resuming import force_resumed
from weightrelay.integrations.vllm.settings import unknown_variables
from weightrelay.integrations.vllm.share import SHARE, Share, read_offer
from weightrelay.integrations.vllm.truncation import put_min_p_last
from weightrelay.integrations.vllm.wire import (
    AS_STARTED,
    HALVED,
    NO_PLACE,
    OWN_FOLDER,
    START_ON,
    Outcome,
)
from weightrelay.weights.difference import some_of
from weightrelay.worker.engine import Json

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
reserve_after_each_model()


class Rank:
    """Becomes a base of vLLM's Worker, whence the attributes and the long names."""

    weightrelay_reloader: "Reloader | None" = None
    weightrelay_start: Unmoved | None = None  # if that was on real weights
    weightrelay_scrubbed: Scrubbed | None = None  # from its first load on
    weightrelay_progress_fd: int | None = None  # once it has begun
    weightrelay_is_broken = False
    weightrelay_patching = Patching.none("vLLM's worker has reserved no memory for patches")
    weightrelay_refusal: str | None = None  # of the last order, or None if it needed no full load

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
        return scrubbed.checksums(self.get_model(), self.weightrelay_patching.for_the_scrub())

    def weightrelay_verdict(self, layout: str) -> str | None:
        return self.weightrelay_patching.verdict(layout)

    def weightrelay_stage(self, offer: Json) -> bool:
        """Begins to stage the patch on another thread, and says whether that is still going on."""
        is_another_hosts = SHARE in os.environ and not get_pp_group().is_first_rank
        own = read_offer() if is_another_hosts else msgspec.convert(offer, Offer)
        return own is not None and self.weightrelay_patching.stage(own)

    def weightrelay_suffices(self: Any, offer: Json) -> bool:
        """The worker hears neither a later engine's refusal, nor of another host's patch."""
        is_alone = SHARE not in os.environ and self.parallel_config.data_parallel_size == 1
        return is_alone and bool(self.weightrelay_patching.suffices(msgspec.convert(offer, Offer)))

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

    def weightrelay_outcome(self) -> str:
        """Returns the last load's `Outcome`, in JSON."""
        if self.weightrelay_refusal is None:
            return "{}"
        conditions = self.weightrelay_reloader and self.weightrelay_reloader.conditions
        every = of_all_ranks(conditions or Conditions())
        text = msgspec.json.encode(Conditions.together(every)).decode()
        return msgspec.json.encode(Outcome(text, self.weightrelay_refusal)).decode()

    def weightrelay_load(
        self: Any,
        path: str,
        adapter: Json | None = None,
        keeps_base: bool = False,
        hash: str = "",
        order: Json | None = None,
    ) -> str:
        """Says what is wrong with the weights, if anything. If it raises, the model is broken."""
        self.weightrelay_refusal = ""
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
                if order:
                    found = self.weightrelay_obey(msgspec.convert(order, Order), path, hash, share)
                else:
                    self.weightrelay_patching.forget()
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
            every, unplaced_by_rank = zip(*of_all_ranks((some_of(faults), unplaced)), strict=True)
        if nowhere := sorted(set.intersection(*unplaced_by_rank)):
            return f"{NO_PLACE} {some_of(nowhere)}: use the transformers engine"
        return some_of(faults) or next(filter(None, every), "")

    def weightrelay_obey(
        self: Any, order: Order, path: str, hash: str, share: Share | None
    ) -> list[str]:
        """Takes the order's patch or its step of a trial, and failing that, loads in full."""
        patching: Patching = self.weightrelay_patching
        if order.patch or order.trial:
            refusal = patching.carry_out(order, path, hash, self.weightrelay_reloader, share)
            self.weightrelay_refusal = refusal or None
            if not refusal:
                return []
        patching.forget()
        if not order.reads_buffer:
            return [self.weightrelay_refusal or "it has been sent no patch"]
        faults: list[str] = self.weightrelay_load_base(path, None, share)
        if not faults:
            patching.note_full_load(order, hash)
        return faults

    def weightrelay_load_base(
        self: Any, path: str, added: str | None, share: Share | None
    ) -> list[str]:
        own_path = share.path if share else path.removesuffix(HALVED)
        with without_lora(model := self.get_model()), contextlib.ExitStack() as reading:
            if self.weightrelay_weights() == "own":
                self.weightrelay_start = Unmoved(model)
            if self.weightrelay_reloader is None:
                self.weightrelay_reloader = Reloader(model, self.model_config)
                self.weightrelay_scrubbed = Scrubbed()
            reloader: Reloader = self.weightrelay_reloader
            with on_all_ranks_or_none():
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
    set_random_seed(of_all_ranks(secrets.randbits(32))[0], parallel.data_parallel_index)


def _zero_caches(runner: Any) -> None:
    """vLLM frees the blocks of its keys, values and recurrent states, and leaves what they hold.
    Attention gives a block's unused end a weight of zero, which doesn't hide an old NaN."""
    memories = (it.untyped_storage() for it in runner.kv_caches)
    for memory in {it.data_ptr(): it for it in memories}.values():  # Layers share theirs.
        memory.fill_(0)


def _with_twins(tensors: dict[str, Any], share: Share | None) -> dict[str, Any]:
    """Adds the tensors of other hosts that equal one of these."""
    if share is None:
        return tensors
    twins = share.twins(tensors)
    # `Watch` knows a tensor by its address, so each is another mapping of the same pages.
    return tensors | {name: tensors_in(share.path)[it] for name, it in twins.items()}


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
        yield from (stand_ins(tensors, share) | tensors).items()
