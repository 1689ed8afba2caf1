"""What a configuration's model needs of a version, and what is spare. No engine runs."""

import asyncio
import json
import sys
from pathlib import Path
from typing import Any

import pytest
from safetensors.torch import load_file

from tests.engines import models
from weightrelay.engines.vllm.fitness import Model
from weightrelay.errors import BadConfig, BadWeights
from weightrelay.integrations.fit import Fit, fit_in, fit_of, shapes_in
from weightrelay.integrations.vllm.foreign import foreign_in, unheeded_in
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.worker.engine import Json

Shapes = dict[str, tuple[int, ...]]
EXPERTS: Json = {"n_routed_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 128}
EXPERT = "model.layers.1.mlp.experts.2.up_proj.weight"
BIAS = "model.layers.1.mlp.gate.e_score_correction_bias"
DRAFT: Shapes = {"model.layers.2.eh_proj.weight": (256, 512)}


def described(folder: Path) -> tuple[Json, Shapes]:
    tensors = load_file(folder / "model.safetensors")
    config = json.loads((folder / "config.json").read_text())
    return config, {name: tuple(it.shape) for name, it in tensors.items()}


def release(folder: Path, kind: str, **config: Any) -> tuple[Json, Shapes]:
    return described(models.save(models.tiny_model(1, kind, **config), folder))


def less(shapes: Shapes, part: str) -> Shapes:
    return {name: shape for name, shape in shapes.items() if part not in name}


@pytest.fixture(scope="module")
def glm(tmp_path_factory: pytest.TempPathFactory) -> tuple[Json, Shapes]:
    return release(
        tmp_path_factory.mktemp("glm"), "glm4_moe", num_nextn_predict_layers=1, **EXPERTS
    )


@pytest.mark.parametrize("kind", ["llama", "gpt2", "gpt_neox", "mixtral", "mamba2"])
def test_what_transformers_saves_fits(tmp_path: Path, kind: str) -> None:
    assert fit_of(*release(tmp_path, kind, num_heads=8)) == Fit()


@pytest.mark.parametrize("name", [EXPERT, BIAS, "lm_head.weight"])
def test_a_missing_tensor_is_named(glm: tuple[Json, Shapes], name: str) -> None:
    assert fit_of(glm[0], less(glm[1], name)) == Fit(missing=[name])


@pytest.mark.parametrize(
    "name", ["v_head.weight", "model.layers.3.mlp.gate.weight", "model.layers.0.mlp.up_proj.bias"]
)
def test_a_tensor_without_a_place_is_stray(glm: tuple[Json, Shapes], name: str) -> None:
    assert fit_of(glm[0], glm[1] | {name: (4,)}) == Fit(stray=[name])


def test_a_layer_for_drafts_is_spare_only_if_the_configuration_has_it(
    glm: tuple[Json, Shapes],
) -> None:
    config, shapes = glm
    assert fit_of(config, shapes | DRAFT) == Fit(spare=[*DRAFT], placeless=[*DRAFT])
    assert fit_of(config | {"num_nextn_predict_layers": 0}, shapes | DRAFT) == Fit(stray=[*DRAFT])
    assert fit_of(config | {"architectures": ["Unheard"]}, shapes | DRAFT).spare == [*DRAFT]


def test_a_padded_vocabulary_is_misshapen_in_another_process_too(glm: tuple[Json, Shapes]) -> None:
    fit = asyncio.run(fit_in(sys.executable, glm[0], glm[1] | {"lm_head.weight": (384, 256)}))
    assert fit == Fit(misshapen={"lm_head.weight": [300, 256]})


def test_a_state_dict_s_experts_fit_and_are_told_apart(glm: tuple[Json, Shapes]) -> None:
    state = models.tiny_model(1, "glm4_moe", **EXPERTS).state_dict()
    fit = fit_of(glm[0], {name: it.shape for name, it in state.items()})
    assert fit == Fit(fused=[name for name in state if ".experts." in name]) and fit.fused


def test_the_second_tensor_for_a_place_is_stray(glm: tuple[Json, Shapes]) -> None:
    config, shapes = glm
    assert len(fit_of(config, shapes | {"norm.weight": (256,)}).stray) == 1
    fused = {"model.layers.1.mlp.experts.gate_up_proj": (4, 256, 256)}
    assert EXPERT in fit_of(config, shapes | fused).stray


def test_a_tied_head_is_a_copy_and_the_base_s_prefix_may_be_left_out(tmp_path: Path) -> None:
    config, shapes = release(tmp_path, "gpt2")
    bare = {name.removeprefix("transformer."): shape for name, shape in shapes.items()}
    fit = fit_of(config, bare | {"lm_head.weight": (300, 256), "h.0.attn.bias": (1, 1, 8, 8)})
    mask = ["h.0.attn.bias"]
    assert fit == Fit(copies={"lm_head.weight": "wte.weight"}, spare=mask, placeless=mask)


def test_a_quantized_weight_may_come_in_parts_of_any_shape(glm: tuple[Json, Shapes]) -> None:
    config = glm[0] | {"quantization_config": {"quant_method": "awq"}}
    shapes = less(glm[1], "_proj.weight") | {
        name.removesuffix("weight") + part: (1,)
        for name in glm[1]
        for part in ("qweight", "scales")
        if name.endswith("_proj.weight")
    }
    assert fit_of(config, shapes) == Fit()
    assert fit_of(config, less(shapes, EXPERT.removesuffix("weight"))) == Fit(missing=[EXPERT])


def test_only_what_is_outside_the_language_model_is_a_tower(tmp_path: Path) -> None:
    config, shapes = described(models.save_seeing_model(tmp_path))
    towers = [name for name in shapes if "vision_model" in name or "connector" in name]
    assert fit_of(config, shapes) == Fit(towers=towers)


def check_on_vllm(new: tuple[Json, Shapes], old: tuple[Json, Shapes]) -> None:
    """Raises if a vLLM worker that serves `old` would skip `new`."""
    both = [
        Model({}, config, Layout(Tensor(n, DTYPES["BF16"], s) for n, s in shapes.items()), "")
        for config, shapes in (new, old)
    ]
    fits = [fit_of(it.config, shapes_in(it.layout)) for it in both]
    both[0].check_fit(fits[0], both[1], fits[1])


@pytest.mark.parametrize("change", [{}, {"architectures": ["OnlyInVllm"]}], ids=str)
def test_vllm_skips_a_version_only_for_what_its_model_needs(
    glm: tuple[Json, Shapes], change: Json
) -> None:
    config, shapes = glm[0] | change, glm[1]
    check_on_vllm((config, shapes), (config, shapes | DRAFT))
    check_on_vllm((config, shapes | DRAFT), (config, shapes))
    for bad, name in (less(shapes, BIAS), BIAS), (shapes | {"v_head.weight": (1,)}, "v_head"):
        with pytest.raises(BadWeights, match=name):
            check_on_vllm((config, bad), (config, shapes | DRAFT))


def test_vllm_skips_a_configuration_that_makes_no_model(glm: tuple[Json, Shapes]) -> None:
    with pytest.raises(BadConfig, match="no model can be made"):
        check_on_vllm((glm[0] | {"hidden_size": "wide"}, glm[1]), glm)


@pytest.mark.parametrize(
    ("kind", "settings", "foreign"),
    [
        ("gpt_neox", {}, ["num_key_value_heads"]),
        ("gpt_neox", {"num_key_value_heads": 4, "head_dim": 32}, ["head_dim"]),
        ("llama", {"sliding_window": 16, "logit_scale": 2}, ["logit_scale", "sliding_window"]),
        ("llama", {"sliding_window": models.MAX_LENGTH, "logit_scale": 1.0}, []),
        ("llama", {"final_logit_softcapping": 30}, ["final_logit_softcapping"]),
        ("mistral", {"sliding_window": 16}, []),
        ("qwen2", {"head_dim": 32}, []),  # Its model reads this, though its configuration lacks it.
    ],
)
def test_a_setting_that_only_vllm_would_heed_is_named(
    tmp_path: Path, kind: str, settings: Json, foreign: list[str]
) -> None:
    config = release(tmp_path, kind)[0] | settings
    assert foreign_in(config, is_transformers_backend=True) == foreign


def test_vllm_s_own_gpt2_heeds_no_foreign_count_of_heads(tmp_path: Path) -> None:
    assert foreign_in(release(tmp_path, "gpt2")[0], is_transformers_backend=False) == []


@pytest.mark.parametrize(("kind", "foreign"), [("llama", ["partial_rotary_factor"]), ("phi3", [])])
def test_a_rotary_share_is_named_where_transformers_ignores_it(
    tmp_path: Path, kind: str, foreign: list[str]
) -> None:
    config, _ = release(tmp_path, kind, partial_rotary_factor=0.5, pad_token_id=None)
    assert foreign_in(config, is_transformers_backend=False) == foreign


def test_a_setting_for_which_vllm_has_a_constant_is_named(tmp_path: Path) -> None:
    config, _ = release(tmp_path, "olmoe", num_experts=8)
    assert unheeded_in(config) == []
    assert unheeded_in(config | {"norm_topk_prob": True}) == ["norm_topk_prob"]
