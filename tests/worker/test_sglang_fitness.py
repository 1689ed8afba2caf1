"""Which versions an SGLang is given, by what the probe finds a stand-in's model to do."""

import asyncio
import json
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np
import pytest
from ml_dtypes import bfloat16, float8_e4m3fn
from safetensors import deserialize

from weightrelay.engines.sglang.fitness import Fitness
from weightrelay.engines.sglang.folder import Folder
from weightrelay.engines.sglang.probe import Findings, Probe
from weightrelay.errors import BadWeights, Unavailable
from weightrelay.integrations.fit import Fit
from weightrelay.integrations.sglang.wire import public_name
from weightrelay.weights.arrays import numpy_dtype
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.worker.engine import Json

ONES, THIRDS = np.ones(64, bfloat16), np.full(2, 1 / 3, "f4")
PLAIN = {f"layers.{number}.mlp.up.weight": ONES for number in range(2)}
BIAS = "layers.1.mlp.gate.e_score_correction_bias"


class Model:
    """Stands for the server. As SGLang does, it skips names that it lacks, and casts the rest."""

    def __init__(self, parameters: Json) -> None:
        self.parameters = dict(parameters)
        self.labelled, self.loads = "", 0
        self.takes: Callable[[Json], bool] = lambda _: True

    async def update(self, folder: Path, label: str, flush: bool) -> None:
        data = (folder / "model.safetensors").read_bytes()
        given = dict(deserialize(data))  # type: ignore[no-untyped-call]
        for name in given.keys() & self.parameters.keys() if self.takes(given) else ():
            values = np.frombuffer(given[name]["data"], numpy_dtype(DTYPES[given[name]["dtype"]]))
            self.parameters[name] = values.astype(self.parameters[name].dtype)
        self.labelled, self.loads = public_name(label), self.loads + 1

    async def post(self, *_: object) -> Json:
        return {"ranks": [{"checksums": {n: it.tobytes() for n, it in self.parameters.items()}}]}

    async def label(self) -> str:
        return self.labelled


def load_of(arrays: Json) -> Any:
    dtypes = {it.array_name: it for it in DTYPES.values()}
    layout = Layout([Tensor(n, dtypes[it.dtype.name], it.shape) for n, it in arrays.items()])
    data = bytearray(layout.size_bytes)
    for name, array in arrays.items():
        memoryview(data)[layout.starts_bytes[name] :][: array.nbytes] = array.tobytes()
    return SimpleNamespace(layout=layout, data=memoryview(data), version=1, read_files=dict)


def fitness_of(given: Json, fit: Fit, own: Json | None = None, **files: Json) -> Fitness:
    """By default the server's folder is an export of the version."""
    encoded = {f"{name}.json": json.dumps(it).encode() for name, it in files.items()}
    folder = Folder(Path("folder"), encoded, files.get("config", {}), load_of(own or given).layout)
    return Fitness(load_of(given), folder, fit, "bfloat16")


def check(folder: Path, model: Any, given: Json, fit: Fit | None = None, **files: Json) -> Findings:
    fitness, findings = fitness_of(given, fit or Fit(), None, **files), Findings()
    fitness.check_names()
    probe = Probe(model, str, folder, bool(fitness.folder.quantized_by))
    asyncio.run(probe.extend(findings, fitness.probed))
    fitness.check_against(findings)
    assert not list(folder.iterdir())
    return findings


def test_experts_that_the_model_would_skip_are_refused(tmp_path: Path) -> None:
    fused = "layers.0.mlp.experts.down_proj"
    with pytest.raises(BadWeights, match=f"ignore {fused}: publish the model, and not its state"):
        check(tmp_path, Model(PLAIN), PLAIN | {fused: ONES}, Fit(fused=[fused]))
    with pytest.raises(BadWeights, match="publish the model, and not its state"):
        fitness_of(PLAIN | {fused: ONES}, Fit(fused=[fused]), PLAIN).check_names()


def test_a_layer_that_sglang_wrongly_takes_for_fp8_is_refused(tmp_path: Path) -> None:
    fp8, config = ONES.astype(float8_e4m3fn), {"quantization_config": {"quant_method": "fp8"}}
    given = PLAIN | {"down.weight": fp8, "tower.out.weight": ONES}
    check(tmp_path, Model(given), given, config=config)
    with pytest.raises(BadWeights, match=r"takes tower\.out\.weight for quantized"):
        check(tmp_path, Model(given | {"tower.out.weight": fp8}), given, config=config)


def test_weights_that_every_load_repacks_do_not_hide_a_skipped_tensor(tmp_path: Path) -> None:
    class Repacking(Model):
        async def post(self, *_: object) -> Json:
            self.parameters["packed"] = np.array(self.loads)
            return await super().post()

    with pytest.raises(BadWeights, match=r"ignore lm_head\.weight"):
        check(tmp_path, Repacking(PLAIN), PLAIN | {"lm_head.weight": ONES})


def test_a_parameter_that_no_tensor_writes_is_refused(tmp_path: Path) -> None:
    constants = {"layers.0.v_norm.weight": ONES, "normalizer": ONES}
    check(tmp_path, Model(PLAIN | constants), PLAIN)
    with pytest.raises(BadWeights, match=r"needs layers\.N\.mlp\.up\.bias"):
        check(tmp_path, Model(PLAIN | {"layers.0.mlp.up.bias": ONES}), PLAIN)


def test_spare_tensors_a_tied_head_and_an_encoder_may_go_unread(tmp_path: Path) -> None:
    more = dict.fromkeys(("mtp.weight", "lm_head.weight", "vision.weight"), ONES)
    copies = {"lm_head.weight": "layers.0.mlp.up.weight"}
    fit = Fit(spare=["mtp.weight"], copies=copies, towers=["vision.weight"])
    findings = check(tmp_path, Model(PLAIN), PLAIN | more, fit)
    assert "vision.weight" in fitness_of(PLAIN | more, fit).skipped(findings)


def test_tensors_that_a_loader_takes_only_together_are_not_taken_for_skipped(
    tmp_path: Path,
) -> None:
    pair = {"layers.0.attn.q_a.weight": ONES, "layers.0.attn.kv_a.weight": ONES}
    (model := Model(pair)).takes = lambda given: given.keys() >= pair.keys()
    assert all(check(tmp_path, model, pair).writes.values())


def test_a_routers_bias_is_served_only_if_the_model_keeps_it_in_fp32(tmp_path: Path) -> None:
    narrow = PLAIN | {BIAS: THIRDS.astype(bfloat16)}
    check(tmp_path, Model(PLAIN | {BIAS: THIRDS}), PLAIN | {BIAS: THIRDS})
    check(tmp_path, Model(narrow), PLAIN | {BIAS: np.array([1, 0.5], "f4")})
    with pytest.raises(BadWeights, match=f"would round {BIAS} to bfloat16"):
        check(tmp_path, Model(narrow), PLAIN | {BIAS: THIRDS})


def test_a_scale_is_trusted_only_in_a_quantized_model(tmp_path: Path) -> None:
    model, given = Model(PLAIN | {"w.weight_scale": ONES}), PLAIN | {"w.weight_scale": THIRDS}
    check(tmp_path, model, given, config={"quantization_config": {"quant_method": "fp8"}})
    with pytest.raises(BadWeights, match=r"would round w\.weight_scale"):
        check(tmp_path, model, given)


def test_each_kind_is_probed_once(tmp_path: Path) -> None:
    model: Any = Model(PLAIN)
    findings, loads = check(tmp_path, model, PLAIN), model.loads
    asyncio.run(Probe(model, str, tmp_path).extend(findings, load_of(PLAIN).layout.tensors))
    assert model.loads == loads == 4


def test_a_server_that_restarts_in_a_probe_proves_nothing(tmp_path: Path) -> None:
    class Restarting(Model):
        async def label(self) -> str:
            return "default"

    with pytest.raises(Unavailable, match="restarted"):
        check(tmp_path, Restarting(PLAIN), PLAIN)


def test_a_model_that_transformers_lacks_is_held_to_the_servers_folder() -> None:
    fit, tied = Fit(unknown="no such model"), {"tie_word_embeddings": True}
    own = PLAIN | {"embed_tokens.weight": ONES, "lm_head.weight": ONES}

    def without(name: str) -> Fitness:
        return fitness_of({n: it for n, it in own.items() if n != name}, fit, own, config=tied)

    without("lm_head.weight").check_lacks_nothing_of_folder(fit)
    with pytest.raises(BadWeights, match=r"layers\.1\.mlp\.up\.weight is missing"):
        without("layers.1.mlp.up.weight").check_lacks_nothing_of_folder(fit)
    with pytest.raises(BadWeights, match=r"lm_head\.weight differs"):
        fitness_of(own | {"lm_head.weight": -ONES}, fit, own, config=tied).check_names()
    with pytest.raises(BadWeights, match="not started on a stray"):
        fitness_of(own | {"stray": ONES}, fit, own).check_names()


@pytest.mark.parametrize("name", ["hf_quant_config", "config"])
def test_plain_weights_are_refused_if_sglang_s_folder_says_they_are_quantized(name: str) -> None:
    files = {name: {"quantization_config": {"quant_algo": "FP8"}}}
    with pytest.raises(BadWeights, match=f"not quantized, but SGLang's {name}"):
        fitness_of(PLAIN, Fit(), PLAIN, **files).check_names()
    scale = {"w.weight_scale": np.ones(1, "f4")}
    quantized = scale | {"w": np.ones(64, float8_e4m3fn)}
    fitness_of(quantized, Fit(), quantized, **files).check_names()
    with pytest.raises(BadWeights, match="would round w to F8_E4M3"):
        fitness_of(scale | {"w": ONES}, Fit(), quantized, **files).check_names()


def test_the_loader_gets_only_the_spare_tensors_that_it_was_started_on() -> None:
    own, spare = PLAIN | {"mtp.old": ONES}, ["mtp.new", "mtp.old"]
    handed = fitness_of(own | {"mtp.new": ONES}, Fit(spare=spare), own).handed
    assert handed.starts_bytes.keys() == own.keys()
