"""Patches real vLLM engines, and compares them with engines that started on the patched weights.

Servers take long to start, so these engines all run in this one process. To try other cases:
`python -m tests.engines.vllm_patches FOLDER RANKS CASE...`, which writes FOLDER/findings.json.
"""

import hashlib
import json
import os
import sys
from collections.abc import Mapping
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest import mock

import torch
from safetensors.torch import load_file
from vllm.config import set_current_vllm_config
from vllm.model_executor.layers import utils as layers
from vllm.model_executor.model_loader.reload import layerwise
from vllm.utils.torch_utils import set_default_torch_dtype

from tests.engines import models
from tests.engines.patch_kit import stage, step
from tests.engines.vllm_reloads import KINDS, answer, load, start
from weightrelay.integrations.patching.learning import Engine, learn, load_through_map
from weightrelay.integrations.patching.links import NeedsFullLoad
from weightrelay.integrations.patching.patcher import Patcher, reserve
from weightrelay.integrations.vllm import checksums, rank
from weightrelay.integrations.weight_memory import layer_of, storages_of

PATCHES = 20
_CASE = "PATCHED_RANK_CASE"
_EXPERTS = {"num_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 128}
CASES: dict[str, tuple[str, dict[str, Any]]] = {
    "experts": ("qwen3_moe", _EXPERTS),  # Only if the first has experts can any.
    "dense": ("qwen2", {"num_key_value_heads": 1}),
    "tied": ("qwen3", {"tie_word_embeddings": True}),
    "packed": ("qwen2", {}),  # by oneDNN, into memory that can't be seen
    "packed head": ("qwen3", {"tie_word_embeddings": True}),  # likewise, but only the tied head
    "tiled": ("qwen2", {}),  # With AMX, small matrices are packed into ordinary tensors.
    **{kind: (kind, KINDS[kind]) for kind in ("falcon_h1", "deepseek_v3", "gpt_oss")},
}
_pack = layers.dispatch_cpu_unquantized_gemm


def _pack_if_asked(layer: Any, remove_weight: bool) -> None:
    """Unpacked, a linear layer computes from its parameter, as it does on a GPU."""
    case = os.environ[_CASE]
    if case == "tiled" or layer.weight.ndim != 2:
        _pack(layer, remove_weight)
    elif case == "packed" or (case == "packed head" and not remove_weight):
        with mock.patch.object(layers, "check_cpu_sgl_kernel", return_value=False):
            _pack(layer, remove_weight)
    else:
        layer.cpu_linear = torch.nn.functional.linear


class PatchedRank(rank.Rank):
    def patches_learn(self: Any, path: str) -> tuple[list[str], list[str]]:
        """Returns the derived storages and the unplaced tensors."""

        def storages() -> dict[str, Any]:
            return storages_of(checksums._LISTING.tensors_of(self.get_model()))

        def reload(tensors: Mapping[str, Any]) -> None:
            with set_current_vllm_config(self.vllm_config):
                assert not self.weightrelay_reloader.load(dict(tensors), None, False)

        self.patches_weights = {name: it.clone() for name, it in load_file(path).items()}
        self.patches_engine = Engine(storages, reload, rank._of_all_ranks)
        self.patches_map = learned = learn(self.patches_engine, self.patches_weights)
        return sorted(learned.derived), sorted(learned.unplaced)

    def patches_try(self: Any, handled: list[str]) -> str:
        """Returns why the rank takes no patches, if so."""
        load_through_map(self.patches_engine, self.patches_map, self.patches_weights)
        if handled:
            self.patches_reload_derived()
        room = reserve(1 << 23, "cpu")
        try:
            self.patches_patcher = Patcher(self.patches_engine, self.patches_map, room, handled)
        except NeedsFullLoad as error:
            return str(error)
        self.patches_patcher.anchor()
        return ""

    def patches_stage(self: Any, seed: int) -> None:
        stage(self.patches_patcher, step(self.patches_weights, seed))

    def patches_swap(self: Any) -> None:
        self.patches_patcher.exchange()
        self.patches_reload_derived()
        self.patches_patcher.check()
        self.patches_patcher.accept()

    def patches_reload_derived(self: Any) -> None:
        """This is vLLM's own reload, shown only the layers that the map names."""
        model, learned = self.get_model(), self.patches_map
        if derived := {model.get_submodule(layer_of(model, it)) for it in learned.derived}:
            some = SimpleNamespace(modules=lambda: iter(derived))
            owners = tuple(it.rpartition(".")[0] for it in learned.unplaced)
            own = {
                n: it for n, it in self.patches_weights.items() if n.rpartition(".")[0] in owners
            }
            with (
                set_current_vllm_config(self.vllm_config),
                set_default_torch_dtype(self.model_config.dtype),
                torch.no_grad(),
            ):
                layerwise.initialize_layerwise_reload(some)
                model.load_weights(own.items())
                layerwise.finalize_layerwise_reload(some, self.model_config)

    def patches_hashes(self: Any) -> dict[str, str]:
        listed = checksums._LISTING.tensors_of(self.get_model())
        held = storages_of({name: it for name, it in listed.items() if it.is_floating_point()})
        return {name: hashlib.sha256(it.numpy()).hexdigest() for name, it in held.items()}


layers.dispatch_cpu_unquantized_gemm = _pack_if_asked


def _finding(root: Path, case: str, ranks: int) -> object:
    kind, config = CASES[case]
    os.environ[_CASE] = case
    folder = models.save(models.tiny_model(1, kind, **config), root / case)
    options: dict[str, Any] = {"tensor_parallel_size": ranks}
    options["worker_extension_cls"] = "tests.engines.vllm_patches.PatchedRank"
    options["worker_cls"] = "weightrelay.integrations.vllm.cpu_rank.TidyCpuWorker"
    engine = start(folder, load_format="dummy", **options)
    call = engine.collective_rpc
    assert not load(engine, folder)
    first = answer(engine)
    derived, unplaced = call("patches_learn", args=(f"{folder}/model.safetensors",))[0]
    assert answer(engine) == first
    if case.startswith("packed"):
        refusal = call("patches_try", args=([],))[0]
        passes = answer(engine) == first
        assert not load(engine, folder) and answer(engine) == first
        return {"passes the trial": passes, "refusal": refusal, "unplaced": len(unplaced)}
    assert not any(call("patches_try", args=([*derived, *unplaced] if derived else [],)))
    assert answer(engine) == first
    for seed in range(PATCHES):
        call("patches_stage", args=(seed,))
        assert seed or answer(engine) == first
        call("patches_swap")

    def all_steps(tensors: dict[str, Any]) -> None:
        tensors.update({name: it.clone() for name, it in tensors.items()})
        for seed in range(PATCHES):
            step(tensors, seed)

    fresh = start(models.edited(folder, root / f"{case}, patched", all_steps), **options)
    pairs = zip(call("patches_hashes"), fresh.collective_rpc("patches_hashes"), strict=True)
    return {
        "bits": all(own.items() >= right.items() for own, right in pairs),
        "logprobs": answer(engine) == answer(fresh) != first,
        "reloaded": [*derived, *unplaced],
    }


if __name__ == "__main__":
    _root = Path(sys.argv[1])
    _found = {case: _finding(_root, case, int(sys.argv[2])) for case in sys.argv[3:]}
    (_root / "findings.json").write_text(json.dumps(_found))
    sys.stdout.flush()
    if sys.argv[2] == "1":
        os._exit(0)  # vLLM's engines are slow to shut down.
