"""This module runs in each of vLLM's ranks, and connects its model to `integrations.patching`.

A layer that computes its memory from the weights, and doesn't only move them, is reloaded alone
with every patch. `weightrelay.engines.patches` decides what the ranks are asked to do.
"""

import contextlib
import math
import os
import time
from collections.abc import Iterable, Iterator, Mapping
from functools import partial, wraps
from pathlib import Path
from typing import Any, Self

import torch
from torch.utils._pytree import tree_leaves
from vllm.platforms import current_platform
from vllm.v1.worker.gpu_worker import Worker

from weightrelay.integrations.patch_orders import Offer, Order
from weightrelay.integrations.patch_reserve import TURNED_OFF, reserve_bytes
from weightrelay.integrations.patching.learning import Engine
from weightrelay.integrations.patching.links import Map, NeedsFullLoad
from weightrelay.integrations.patching.patcher import reserve
from weightrelay.integrations.patching.probes import disturbed
from weightrelay.integrations.patching.rank import PatchingRank
from weightrelay.integrations.vllm.adapter_rank import without_lora
from weightrelay.integrations.vllm.checksums import LISTING
from weightrelay.integrations.vllm.collectives import (
    of_all_ranks,
    of_ranks_with_this_buffer,
    on_all_ranks_or_none,
)
from weightrelay.integrations.vllm.mapped import mapped
from weightrelay.integrations.vllm.reloader import Progress, Reloader
from weightrelay.integrations.vllm.share import SHARE, Share
from weightrelay.integrations.vllm.wire import START_ON, UNPACKED_CPU_WORKER
from weightrelay.integrations.weight_memory import address_of, layer_of, storages_of
from weightrelay.weights.difference import some_of
from weightrelay.weights.layout import Layout

_LEARNING_S = 300.0  # This is half of the default `load_timeout_s`.
_MOST_RELOADED_SHARE = 0.5  # If more of the weights need reloading, a patch would save too little.
_ONEDNN_HANDLE = "handler_tensor"  # vLLM keeps a packed matrix's address in this attribute.


def reserve_after_each_model() -> None:
    """Has each rank reserve its memory for staging once it has built its model, which is before
    vLLM sizes its cache. vLLM lets no extension override the worker's methods. Call it once."""
    load_model = Worker.load_model

    @wraps(load_model)
    def load_and_reserve(worker: Any, *given: Any, **named: Any) -> None:
        load_model(worker, *given, **named)
        if not hasattr(worker, "weightrelay_patching"):
            return
        try:
            worker.weightrelay_patching = Patching.of(worker)
        except (AttributeError, RuntimeError) as error:
            # This happens in another vLLM release, or with no memory left.
            why = f"no memory could be reserved for patches: {error}"
            worker.weightrelay_patching = Patching.none(why[:300])

    Worker.load_model = load_and_reserve


class Patching:
    """This is one rank's state. A method that takes an order must be called on all ranks
    together."""

    def __init__(self, worker: Any, reserved: Any, obstacle: str = "") -> None:
        self._worker, self._obstacle = worker, obstacle
        engine = Engine(
            partial(_storages_of, worker), self._load_for_learning, of_ranks_with_this_buffer
        )
        self._rank = None if obstacle else PatchingRank(engine, reserved)
        # These fields describe the layout of the last full load that came with an order.
        self._layout_name = ""
        self._layout: Layout | None = None  # This is set once the layout's trial has begun.
        self._verdict: str | None = None
        # A rank keeps its own verdict, since one engine answers for several.
        self._own_verdict = "the rank has had no trial"
        self._reloaded_layers: set[Any] = set()
        self._reloaded_tensors: list[str] = []  # These tensors feed those layers.
        self._does_any_rank_reload = False
        self._twins: dict[str, str] = {}  # `Share.twins` gave these for the trial.
        self._being_learned: _Version | None = None
        self._patched_addresses: list[object] | None = None  # This is set once the scrub has asked.

    @classmethod
    def none(cls, obstacle: str) -> Self:
        return cls(None, None, obstacle)

    @classmethod
    def of(cls, worker: Any) -> Self:
        if worker.load_config.load_format == START_ON:
            return cls.none("this server takes no other weights")
        parallel = worker.parallel_config
        stage_ranks = parallel.world_size_across_dp // parallel.pipeline_parallel_size
        if SHARE in os.environ and stage_ranks != parallel.tensor_parallel_size:
            return cls.none("a replica's stages take patches only under tensor parallelism alone")
        storages = _storages_of(worker)
        if any(name.endswith(_ONEDNN_HANDLE) for name in storages):
            return cls.none(
                "oneDNN has packed the weights into memory of its own. For patches on a CPU, give"
                f" vLLM --worker-cls {UNPACKED_CPU_WORKER}"
            )
        weights_bytes = sum(map(len, storages.values()))
        if not (size_bytes := reserve_bytes(weights_bytes, _room_bytes(worker, weights_bytes))):
            return cls.none(TURNED_OFF)
        return cls(worker, reserve(size_bytes, worker.device))

    def verdict(self, layout_name: str) -> str | None:
        """Returns "" if the rank takes this layout's patches, or why not, or None if untried."""
        return self._obstacle or (self._verdict if layout_name == self._layout_name else None)

    def stage(self, offer: Offer) -> bool:
        if not (self._rank and self._layout):
            return False
        self._rank.stage(offer.file(self._layout))
        return self._rank.is_staging

    def suffices(self, offer: Offer) -> bool:
        """Says whether the rank has staged the patch, and needs nothing from the buffer."""
        if not (self._rank and self._layout) or self._does_any_rank_reload:
            return False
        return self._rank.has_all_of(offer.file(self._layout))

    def carry_out(
        self, order: Order, path: str, version_hash: str, reloader: Reloader, share: Share | None
    ) -> str:
        """Takes the order's patch or its step of a trial. Returns why a full load is needed.

        Each stage of a replica works by itself, from its own host's share, and all then vote.
        """
        self._patched_addresses = None
        if refusal := _first_of_all(self._objection(order, version_hash, share)):
            return refusal
        assert self._rank
        path, offer = (share.path, share.patch) if share else (path, order.patch)
        if not order.reads_buffer:
            assert offer and self._layout
            return self._rank.swap(offer.file(self._layout), version_hash)
        with without_lora(self._worker.get_model()), contextlib.ExitStack() as reading:
            with on_all_ranks_or_none():
                reading.enter_context((buffer := mapped(path)).read())
                version, layout = _Version(buffer.tensors, path, reloader), buffer.layout
            if order.patch:
                assert offer
                reload = partial(self._reload, version) if self._does_any_rank_reload else None
                given = offer.file(layout), version_hash, reload, version
                return _first_of_all(self._rank.swap(*given))
            self._layout, self._verdict = layout, None
            self._twins = share.twins(version) if share else {}
            refusal = _first_of_all(self._take_step(self._rank, order.trial == "begin", version))
        self._own_verdict = refusal or ("" if order.trial == "end" else "its trial has not ended")
        return refusal

    def forget(self) -> None:
        """Drops the patch's base. Call it before any other kind of load."""
        self._patched_addresses = None
        if self._rank:
            self._rank.forget()

    def note_full_load(self, order: Order, version_hash: str) -> None:
        """Makes the version that has just been loaded in full the base of the next patch."""
        if order.layout != self._layout_name:
            self._layout_name, self._layout, self._verdict = order.layout, None, None
            self._own_verdict = "the rank has had no trial"
        if order.verdict is not None:
            self._verdict = order.verdict or self._own_verdict
        if self._rank and self._verdict == "":
            self._rank.anchor(version_hash)

    def for_the_scrub(self) -> dict[object, int | None]:
        """Returns the addresses of the storages that a patch writes. The first call after a load
        has the checksums that are known, so that the scrub needn't stop the steps to read them."""
        if self._patched_addresses is not None:
            return dict.fromkeys(self._patched_addresses)
        if not (known := self._rank.checksums() if self._rank else {}):
            return {}
        with without_lora(self._worker.get_model()):
            storages = _storages_of(self._worker)
            held = (it for layer in self._reloaded_layers for it in LISTING.held_by(layer).values())
            found: dict[object, int | None] = dict.fromkeys(map(address_of, held))
        found |= {address_of(storages[name]): it for name, it in known.items() if name in storages}
        self._patched_addresses = list(found)
        return found

    def _objection(self, order: Order, version_hash: str, share: Share | None) -> str:
        if self._obstacle or order.layout != self._layout_name:
            return self._obstacle or "the layout is new"
        if order.patch and self._verdict != "":
            return self._verdict or "the rank has had no trial"
        if not order.reads_buffer and (share or self._does_any_rank_reload or not order.patch):
            return "the ranks need the buffer"
        if order.patch and share and self._layout:
            if share.patch is None or share.hash != version_hash:
                return "one of the replica's hosts has no patch for it"
            if share.twins(self._layout.numbers) != self._twins:
                return "other tensors are equal across the hosts than in the trial"
        return ""

    def _take_step(self, rank: PatchingRank, is_first: bool, version: "_Version") -> str:
        if not is_first:
            return rank.end_trial(version) or self._reload_in_trial(version, version)
        self._being_learned = version
        try:
            refusal = self._learn(rank, version) or rank.begin_trial(version)
        finally:
            self._being_learned = None
        return refusal or self._reload_in_trial(version, disturbed(version))

    def _learn(self, rank: PatchingRank, version: "_Version") -> str:
        packed = [name for name, it in version.items() if not _can_be_probed(it)]
        if version.is_mostly(packed):
            return f"the checkpoint packs weights into integers, as in {some_of(packed)}"
        assert version.reloader.conditions
        every = of_ranks_with_this_buffer(version.reloader.conditions.copies)
        ties = {name: first for it in every for name, first in it.items()}
        refusal = rank.learn(version, ties, partial(self._choose_reloaded, version))
        self._does_any_rank_reload = any(of_ranks_with_this_buffer(self._reloads))
        return refusal

    def _choose_reloaded(self, version: "_Version", learned: Map) -> set[str]:
        """Chooses the layers to reload with each patch. Returns the names that patches may skip.

        A change to a tensor of integers, or to a bias that must be zero, needs a full load.
        """
        model, reloader = self._worker.get_model(), version.reloader
        assert reloader.conditions
        unread, fed = reloader.unread, dict(reloader.feeds.layers)
        for twin, own in self._twins.items():
            fed[own] = fed.get(own, set()) | fed.get(twin, set())
        unplaced = learned.unplaced - unread - set(reloader.conditions.zeros)
        unplaced = frozenset(it for it in unplaced if _can_be_probed(version[it]))
        layers = {model.get_submodule(layer_of(model, it)) for it in learned.derived}
        layers |= {layer for it in unplaced for layer in fed.get(it, ())}
        names = [it for it in version if it in unplaced or layers & fed.get(it, set())]
        if version.is_mostly(names):
            raise NeedsFullLoad(f"vLLM converts most weights, such as {some_of(sorted(unplaced))}")
        self._reloaded_layers, self._reloaded_tensors = layers, names
        return {*learned.derived, *unread, *names}

    def _load_for_learning(self, tensors: Mapping[str, Any]) -> None:
        version = self._being_learned
        assert version
        if time.monotonic() - version.began_s > _LEARNING_S:
            raise TimeoutError(f"learning where the weights lie takes over {_LEARNING_S:g} s")
        given = _WithTwins(tensors, self._twins)
        version.reloader.load_again(given, version.progress, is_made_up=tensors is not version)

    def _reload_in_trial(self, version: "_Version", given: Mapping[str, Any]) -> str:
        try:
            if self._reloads:
                tensors = self._to_reload(given)
                version.reloader.load_again(tensors, version.progress, self._reloaded_layers)
        except Exception as error:  # A loader may raise anything.
            return f"the layers that vLLM derives can't be reloaded alone: {error}"[:300]
        return ""

    @property
    def _reloads(self) -> bool:
        return bool(self._reloaded_layers or self._reloaded_tensors)

    def _to_reload(self, tensors: Mapping[str, Any]) -> Mapping[str, Any]:
        return _WithTwins({name: tensors[name] for name in self._reloaded_tensors}, self._twins)

    def _reload(self, version: "_Version") -> None:
        if self._reloads:
            tensors = self._to_reload(version)
            version.reloader.reload_layers(tensors, version.progress, self._reloaded_layers)


class _Version(Mapping[str, Any]):
    """This maps names to the version's tensors during one order. Each lookup reports progress."""

    def __init__(self, tensors: dict[str, Any], path: str, reloader: Reloader) -> None:
        self._tensors, self.reloader = tensors, reloader
        self.progress, self.began_s = Progress(Path(path).parent), time.monotonic()

    def is_mostly(self, names: Iterable[str]) -> bool:
        """Says whether these tensors are too much of the model for patches to be worthwhile."""
        size_bytes = sum(it.nbytes for it in self._tensors.values())
        return bool(
            sum(self._tensors[it].nbytes for it in names) > _MOST_RELOADED_SHARE * size_bytes
        )

    def __getitem__(self, name: str) -> Any:
        self.progress.show()
        return self._tensors[name]

    def __iter__(self) -> Iterator[str]:
        return iter(self._tensors)

    def __len__(self) -> int:
        return len(self._tensors)


class _WithTwins(Mapping[str, Any]):
    """This mapping repeats some tensors under the names that they have on other hosts."""

    def __init__(self, tensors: Mapping[str, Any], twins: Mapping[str, str]) -> None:
        self._tensors, self._names = tensors, {name: name for name in tensors}
        self._names |= {twin: own for twin, own in twins.items() if own in self._names}

    def __getitem__(self, name: str) -> Any:
        return self._tensors[self._names[name]]

    def __iter__(self) -> Iterator[str]:
        return iter(self._names)

    def __len__(self) -> int:
        return len(self._names)


def _first_of_all(refusal: str) -> str:
    return str(next(filter(None, of_all_ranks(refusal)), ""))


def _can_be_probed(tensor: Any) -> bool:
    return bool(tensor.is_floating_point() or tensor.dtype in (torch.int8, torch.uint8))


def _storages_of(worker: Any) -> dict[str, Any]:
    """Lists the model's memory, without the caches and the slots for adapters."""
    # These exist only once vLLM has made them.
    caches = tree_leaves(getattr(worker.model_runner, "kv_caches", []))
    cached = {address_of(it) for it in caches if torch.is_tensor(it)}
    with without_lora(model := worker.get_model()):
        storages = storages_of(LISTING.tensors_of(model))
    return {name: it for name, it in storages.items() if address_of(it) not in cached}


def _room_bytes(worker: Any, weights_bytes: int) -> float:
    """Returns what the device will have left for a cache that vLLM sizes, or beside a given one."""
    if current_platform.is_cpu():
        return math.inf
    if cache_bytes := worker.cache_config.kv_cache_memory_bytes:
        return float(worker.init_snapshot.free_memory - weights_bytes - cache_bytes)
    return float(worker.requested_memory - weights_bytes)
