"""What transformers computes for the self-check, a layer or a host at a time."""

import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest
import torch
import transformers

from tests.engines import models, test_fp8
from tests.engines.adapters import base_model
from tests.engines.references import TOKENS, in_integers, packed, reference
from weightrelay.integrations.reference import Reference
from weightrelay.weights.layout import layer_of


@pytest.mark.parametrize("kind", ["qwen2", "qwen3_moe", "gpt_oss"])
def test_it_is_the_whole_models(tmp_path: Path, kind: str) -> None:
    logits = base_model(kind)(torch.tensor([TOKENS])).logits[0, :-1]
    right = logits.log_softmax(-1)[range(len(logits)), TOKENS[1:]].tolist()
    found = reference(models.save(base_model(kind).bfloat16(), tmp_path))
    assert found.exact == pytest.approx(right, abs=1e-4)


def test_the_reference_rounds_as_most_weights_do_beside_a_wider_head(tmp_path: Path) -> None:
    plain = models.save(models.tiny_model(1, vocab_size=1000), tmp_path / "plain")
    name = "lm_head.weight"
    wider = models.edited(plain, tmp_path / "wider", lambda it: it.update({name: it[name].float()}))
    one, other = map(reference, (plain, wider))
    assert one == other and one.exact != one.rounded


def test_fp8_is_that_of_the_dequantized_weights(tmp_path: Path) -> None:
    plain = models.save(base_model("qwen3_moe", **test_fp8.RAGGED).bfloat16(), tmp_path / "plain")
    fp8 = models.edited(
        plain, tmp_path / "fp8", lambda it: test_fp8.quantize_as_vllm(it, (test_fp8.KEPT,))
    )
    scheme = {"quant_method": "fp8", "weight_block_size": [128, 128]}
    found = reference(fp8, {"quantization_config": scheme})
    right = reference(models.edited(plain, tmp_path / "rounded", test_fp8.round_as_vllm)).exact
    assert not Reference(right, right).departure(found.exact)
    assert found.departure(reference(plain, {"rms_norm_eps": 0.5}).exact)


def test_each_host_goes_on_from_the_one_before(tmp_path: Path) -> None:
    whole = models.save(models.tiny_model(1, num_hidden_layers=3), tmp_path / "whole")

    def part(host: int) -> Path:
        def drop_others(tensors: dict[str, Any]) -> None:
            for name in list(tensors):
                layer = layer_of(name)
                if host != (2 * ("embed" not in name) if layer is None else layer):
                    del tensors[name]

        return models.edited(whole, tmp_path / str(host), drop_others)

    found = Reference()
    for host in range(3):
        found = reference(part(host), states=found.states, is_last=host == 2)
    assert found.exact and found == reference(whole)


@pytest.mark.parametrize("bits", [8, 4])
def test_compressed_tensors_are_those_of_the_rounded_weights(tmp_path: Path, bits: int) -> None:
    def round_rows(tensors: dict[str, Any]) -> None:
        for name in [it for it in tensors if it.endswith("_proj.weight")]:
            scale = tensors[name].float().abs().amax(1, True) / (2 ** (bits - 1) - 1)
            tensors[name] = ((tensors[name] / scale).round() * scale).bfloat16()

    found = reference(in_integers(1, tmp_path, bits))
    rounded = models.edited(tmp_path / "plain-1", tmp_path / "rounded", round_rows)
    assert found.exact == reference(rounded).exact
    assert found.departure(reference(rounded, {"rms_norm_eps": 0.01}).exact)


@pytest.mark.parametrize("method", ["gptq", "awq"])
def test_packed_integers_are_those_of_the_rounded_weights(tmp_path: Path, method: str) -> None:
    quantized, rounded = packed(tmp_path, method)
    assert reference(quantized).exact == pytest.approx(reference(rounded).exact, abs=1e-4)


def test_other_quantized_weights_are_compared_too(tmp_path: Path) -> None:
    """MXFP4 is read as transformers' own loader reads it."""
    random, scheme = torch.Generator().manual_seed(0), {"quant_method": "mxfp4"}

    def pack(tensors: dict[str, Any]) -> None:
        for name in [it for it in tensors if it.endswith(("gate_up_proj", "down_proj"))]:
            experts, inputs, outputs = tensors.pop(name).shape
            shape = experts, outputs, inputs // 32
            tensors[f"{name}_blocks"] = torch.randint(256, (*shape, 16), generator=random).byte()
            tensors[f"{name}_scales"] = torch.randint(120, 123, shape, generator=random).byte()

    plain = models.save(models.tiny_model(1, "gpt_oss", num_local_experts=4), tmp_path / "plain")
    folder = models.edited(plain, tmp_path / "mxfp4", pack)
    config = json.loads((path := folder / "config.json").read_text())
    path.write_text(json.dumps(config | {"quantization_config": scheme}))
    options = {"quantization_config": transformers.Mxfp4Config(dequantize=True)}
    model = transformers.AutoModelForCausalLM.from_pretrained(folder, **options).float()
    logits = model(torch.tensor([TOKENS])).logits[0, :-1]
    right = logits.log_softmax(-1)[range(len(logits)), TOKENS[1:]].tolist()
    assert reference(folder).exact == pytest.approx(right, abs=1e-4)
    assert reference(plain).exact != pytest.approx(right, abs=0.01)


_IN_A_SMALL_CONTAINER = """
from weightrelay.integrations import reference_model
from weightrelay.runtime.host import MemoryLimit

reference_model.memory_limits = lambda: [MemoryLimit(64 << 30, (64 << 30) - (200 << 20))]
reference_model.main()
"""


@pytest.mark.parametrize(("width", "fits"), [(512, True), (1 << 16, False)])
def test_a_layer_that_its_container_has_no_room_for_ends_only_the_comparison(
    tmp_path: Path, width: int, fits: bool
) -> None:
    """The container has 200 MiB left, and the wider layer needs 192 MiB in FP32. The file has
    more than that in both cases, but is only mapped."""
    model = models.tiny_model(1, num_hidden_layers=1, intermediate_size=width)
    spare = {"spare": torch.zeros(110 << 20, dtype=torch.bfloat16)}
    saved = models.save(model, tmp_path / "saved")
    folder = models.edited(saved, tmp_path / "model", lambda it: it.update(spare))
    config = json.loads((folder / "config.json").read_text())
    asked = {"config": config, "path": str(folder / "model.safetensors"), "tokens": TOKENS}
    done = subprocess.run(
        [sys.executable, "-c", _IN_A_SMALL_CONTAINER],
        input=json.dumps(asked),
        env=os.environ | {"OMP_NUM_THREADS": "1"},
        capture_output=True,
        text=True,
    )
    assert '"exact":[-' in done.stdout if fits else "allocate memory" in done.stderr, done.stderr
