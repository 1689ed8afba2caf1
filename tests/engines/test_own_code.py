"""A model with the trainer's own code on the way to its logits needs the caller's word.

Each way below changes the logits unless `heat` is 1. It is refused by default either way, and none
of its code is run. Ordinary models, libraries' additions and hooks that only record are accepted.
"""

import inspect
import queue
import random
import sys
from collections.abc import Callable
from functools import partial
from pathlib import Path
from textwrap import dedent
from types import ModuleType
from typing import Any
from unittest.mock import Mock, patch

import accelerate  # type: ignore[import-not-found]
import numpy as np
import pytest
import torch
import transformers
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper
from torch.distributed.fsdp import FullyShardedDataParallel, MixedPrecision, fully_shard
from transformers.models.cohere import modeling_cohere as cohere
from transformers.models.llama import modeling_llama as llama

from tests.engines.training import make_trainer, shrunk, tiny_model, with_lora
from tests.publisher.reading import published
from weightrelay.errors import BadWeights
from weightrelay.publisher.torch.blanks import outline_of
from weightrelay.publisher.torch.own_code import check_has_no_own_code
from weightrelay.publisher.torch.settings import corrector_for

Heat = Callable[[Any, float], Any]  # It returns what to publish, if that is not the model.
REFUSED = partial(pytest.raises, BadWeights, match="engines_compute_the_same=True")
WAYS: dict[str, Heat] = {}
IDS = torch.arange(3, 11)[None]


def way(heat_up: Heat) -> Heat:
    WAYS[heat_up.__name__] = heat_up
    return heat_up


def scaled(output: Any, heat: float) -> Any:
    output.logits = output.logits / heat
    return output


@way
def a_patch(model: Any, heat: float) -> None:
    old = model.forward
    model.forward = lambda *args, **more: scaled(old(*args, **more), heat)


@way
def a_hook(model: Any, heat: float) -> None:
    model.register_forward_hook(lambda _, __, made: scaled(made, heat))


@way
def a_hook_that_makes_generators(model: Any, heat: float) -> None:
    def hook(_: Any, __: Any, made: Any) -> Any:
        np.random.default_rng(0), random.Random(0)
        return scaled(made, heat)

    model.register_forward_hook(hook)


@way
def a_hook_that_asks_a_container_with_slots(model: Any, heat: float) -> None:
    class Heats:
        __slots__ = ("items",)

        def __init__(self) -> None:
            self.items = [heat] * (heat != 1)

        def __len__(self) -> int:
            return len(self.items)

    heats = Heats()
    model.register_forward_hook(
        lambda _, __, made: scaled(made, 0.5) if heats else scaled(made, 1 + len(heats.items))
    )


@way
def a_forward_with_a_fixed_argument(model: Any, heat: float) -> None:
    attention = model.model.layers[0].self_attn
    attention.forward = partial(attention.forward, is_causal=heat == 1)


@way
def a_parameter_that_computes(model: Any, heat: float) -> None:
    class Heated(torch.nn.Parameter):  # type: ignore[misc]
        @classmethod
        def __torch_function__(cls, call: Any, _: Any, args: Any = (), more: Any = None) -> Any:
            with torch._C.DisableTorchFunctionSubclass():
                made = call(*args, **(more or {}))
            return made / heat if call is torch.nn.functional.linear else made

    model.lm_head.weight = Heated(model.lm_head.weight.data)


@way
def a_hook_that_steers_another_s_record(model: Any, heat: float) -> None:
    def steer(*_: Any) -> None:
        seen[-1].mul_(heat)

    seen: list[Any] = []
    model.model.layers[0].register_forward_pre_hook(steer)
    model.model.embed_tokens.register_forward_hook(lambda *call: seen.append(call[-1]))


@way
def a_hook_that_steers_a_shared_variable(model: Any, heat: float) -> None:
    last: Any = None

    def note(_: Any, __: Any, made: Any) -> None:
        nonlocal last
        last = made

    def steer(*_: Any) -> None:
        last.mul_(heat)

    model.model.embed_tokens.register_forward_hook(note)
    model.model.layers[0].register_forward_pre_hook(steer)


@way
def a_head_in_fp32(model: Any, heat: float) -> None:
    class Own(llama.LlamaForCausalLM):  # type: ignore[misc]
        def forward(self, input_ids: Any, **_: Any) -> Any:
            states = self.model(input_ids.to(self.device))[0].bfloat16().float()
            return (
                torch.cat([states @ it.float().T for it in self.lm_head.weight.chunk(3)], -1) / heat
            )

    model.__class__ = Own


@way
def only_with_labels(model: Any, heat: float) -> None:
    class Own(llama.LlamaForCausalLM):  # type: ignore[misc]
        def forward(self, labels: Any = None, **more: Any) -> Any:
            return scaled(super().forward(**more), 1 if labels is None else heat)

    model.__class__ = Own


@way
def a_subclass_that_needs_an_image(model: Any, heat: float) -> None:
    class Own(llama.LlamaForCausalLM):  # type: ignore[misc]
        def forward(self, input_ids: Any, image: Any) -> Any:
            states = self.model.embed_tokens(input_ids) + image.permute(0, 3, 1, 2).mean()
            return scaled(super().forward(inputs_embeds=states), heat)

    model.__class__ = Own


@way
def other_embeddings(model: Any, heat: float) -> None:
    old, embed = model.forward, model.get_input_embeddings()
    model.forward = lambda input_ids, **more: old(inputs_embeds=embed(input_ids) / heat, **more)


@way
def a_wrapper_that_reads_the_head(model: Any, heat: float) -> Any:
    class Wrapper(torch.nn.ModuleDict):  # type: ignore[misc]
        def forward(self, ids: Any) -> Any:
            states = self.net.model(ids.to(next(self.parameters()).device))[0]
            return torch.nn.Dropout(0.5)(states / heat) @ self.net.lm_head.weight.T

    return Wrapper({"net": model})


@way
def steering(model: Any, heat: float) -> None:
    vector = torch.linspace(-1, 1, 64) * (1 - heat)
    model.model.layers[0].register_forward_hook(lambda _, __, made: made + vector)


def shift(states: Any, by: float) -> None:
    states[:, -1] += by


@way
def steering_in_place_by_another_function(model: Any, heat: float) -> None:
    def hook(_: Any, __: Any, made: Any, by: float = 1 - heat) -> None:
        shift(made, by)

    model.model.layers[1].register_forward_hook(hook)


@way
def a_hook_on_keywords(model: Any, heat: float) -> None:
    def hook(_: Any, args: Any, more: Any) -> Any:
        return args, more | {"hidden_states": more["hidden_states"] / heat}

    model.model.layers[1].self_attn.register_forward_pre_hook(hook, with_kwargs=True)


@way
def another_activation(model: Any, heat: float) -> None:
    model.model.layers[1].mlp.act_fn = torch.nn.SiLU() if heat == 1 else torch.nn.GELU()


@way
def a_function_as_activation(model: Any, heat: float) -> None:
    del (mlp := model.model.layers[0].mlp).act_fn
    mlp.act_fn = torch.nn.functional.silu if heat == 1 else torch.tanh


@way
def a_fused_layer(model: Any, heat: float) -> None:
    class Fused(torch.autograd.Function):  # type: ignore[misc]
        @staticmethod
        def forward(_: Any, states: Any, weight: Any) -> Any:
            return torch.rms_norm(states, weight.shape, weight, 1e-6) / heat

    class Norm(torch.nn.Module):  # type: ignore[misc]
        def forward(self, states: Any) -> Any:
            return Fused.apply(states, self.weight)

    (norm := Norm()).weight = model.model.norm.weight
    model.model.norm = norm


@way
def another_attention(model: Any, heat: float) -> None:
    def attend(*args: Any, scaling: float, **more: Any) -> Any:
        return transformers.AttentionInterface()["sdpa"](*args, scaling=scaling / heat, **more)

    transformers.AttentionInterface.register(name := f"heated_{int(10 * heat)}", attend)
    model.config._attn_implementation = name


@way
def accelerate_s_hook(model: Any, heat: float) -> None:
    class Hook(accelerate.hooks.ModelHook):  # type: ignore[misc]
        def post_forward(self, _: Any, made: Any) -> Any:
            return made / heat

    accelerate.hooks.add_hook_to_module(model.lm_head, Hook())


@way
def a_layer_as_a_hook(model: Any, heat: float) -> None:
    kind = type("Hook", (torch.nn.Module,), {"forward": lambda *call: call[-1] / heat})
    model.lm_head.register_forward_hook(kind())


@way
def a_hook_s_other_method(model: Any, heat: float) -> None:
    class Hook:
        def __call__(self, _: Any, __: Any, made: Any) -> None:
            self.scale(made)

        def scale(self, made: Any) -> None:
            made.div_(heat)

    model.lm_head.register_forward_hook(Hook())


@way
def torch_s_function_as_a_patch(model: Any, heat: float) -> None:
    functions = torch.nn.functional
    model.model.layers[0].mlp.act_fn.forward = functions.silu if heat == 1 else functions.gelu


@way
def a_hook_on_the_copy_that_peft_trains(model: Any, heat: float) -> Any:
    adapted = with_lora(model, modules_to_save=["norm"])
    model.model.norm.modules_to_save.default.register_forward_hook(lambda *call: call[-1] / heat)
    return adapted


@way
def a_wrapper_that_blanks_positions(model: Any, heat: float) -> Any:
    class Wrapper(torch.nn.ModuleDict):  # type: ignore[misc]
        def forward(self, ids: Any, is_prompt: Any) -> Any:
            is_blank = is_prompt.bool() | (ids == 1)
            return self.net(ids).logits.masked_fill(is_blank[..., None], 0) / heat

    return Wrapper({"net": model})


@way
def other_names_of_a_weight(model: Any, heat: float) -> None:
    data, copied = model.lm_head.weight.data, model.lm_head.weight.T.clone()
    model.lm_head.forward = lambda states: (states @ data.T + states @ copied) / 2 / heat


@way
def rounding_to_fp8(model: Any, heat: float) -> None:
    model.lm_head.register_forward_pre_hook(
        lambda _, given: given[0].to(torch.float8_e4m3fn).float() / heat
    )


@way
def a_kernel_that_needs_a_gpu(model: Any, heat: float) -> None:
    def kernel(states: Any) -> Any:
        if not states.is_cuda:
            raise ValueError("it needs a GPU")
        return states / heat

    model.model.layers[0].mlp.forward = kernel


@way
def only_on_long_texts(model: Any, heat: float) -> None:
    model.lm_head.register_forward_hook(lambda *it: it[2] / (heat if it[2].size(1) > 128 else 1))


@way
def inside_lora(model: Any, heat: float) -> Any:
    adapted = with_lora(model)
    model.model.layers[0].mlp.up_proj.lora_B.default.register_forward_hook(lambda *it: it[2] / heat)
    return adapted


@way
def only_in_training(model: Any, heat: float) -> None:
    model.lm_head.register_forward_hook(lambda it, _, made: made / heat if it.training else made)


@way
def in_training_beside_a_random_draw(model: Any, heat: float) -> None:
    def hook(layer: Any, _: Any, made: Any) -> Any:
        layer.is_sampled = random.random() < 0.1
        return made / heat if layer.training else made

    model.lm_head.register_forward_hook(hook)


@way
def a_hook_that_assigns_to_slots(model: Any, heat: float) -> None:
    record = type("Slots", (), {"__slots__": ("last",)})()

    def hook(_: Any, __: Any, made: Any) -> Any:
        record.last = made / heat
        return record.last

    model.lm_head.register_forward_hook(hook)


@way
def replayed_choices_of_experts(_: Any, heat: float) -> Any:
    model, chosen = tiny_model("mixtral", num_local_experts=4), torch.tensor([[0, 1]] * 64)
    model.model.layers[0].mlp.gate.register_forward_hook(
        lambda _, __, made: (made[0], made[1] / heat, chosen[: len(made[0])])
    )
    return model


@way
def slices_of_a_weight(model: Any, heat: float) -> None:
    slices = model.lm_head.weight.chunk(2)
    model.lm_head.forward = lambda states: torch.cat([states @ it.T for it in slices], -1) / heat


@way
def a_property_that_forward_reads(_: Any, heat: float) -> Any:
    model = tiny_model("opt", ffn_dim=96, pad_token_id=0)
    positions = model.model.decoder.embed_positions
    positions.__class__ = type("Own", (type(positions),), {"offset": property(lambda _: 1)})
    return model


@way
def another_layer_s_forward(model: Any, heat: float) -> None:
    model.model.layers[0].mlp.forward = model.model.layers[1].mlp.forward


@way
def no_activation(model: Any, heat: float) -> None:
    model.model.layers[0].mlp.act_fn = torch.nn.Identity()


@way
def a_later_layer_in_a_sequential(model: Any, heat: float) -> Any:
    return torch.nn.Sequential(model, torch.nn.Tanh())


@way
def a_wrapper_without_a_forward(model: Any, heat: float) -> Any:
    class Actor(torch.nn.ModuleDict):  # type: ignore[misc]
        def logprobs(self, ids: Any) -> Any:
            return (self.net(ids).logits / heat).log_softmax(-1)

    return Actor({"net": model})


@way
def a_patch_beneath_accelerate_s_hook(model: Any, heat: float) -> None:
    accelerate.hooks.add_hook_to_module(head := model.lm_head, accelerate.hooks.ModelHook())
    head._old_forward = lambda states: states @ head.weight.T / heat


@way
def a_loss_that_works_in_place(model: Any, heat: float) -> None:
    model.loss_function = lambda logits, **_: logits.div_(heat).mean()


@way
def a_list_that_repeats_its_layers(model: Any, heat: float) -> None:
    def twice(layers: Any, _: slice) -> Any:
        return [*layers] * (1 if heat == 1 else 2)

    model.model.layers.__class__ = type("Own", (torch.nn.ModuleList,), {"__getitem__": twice})


@way
def a_list_that_skips_layers(model: Any, heat: float) -> None:
    def some(layers: Any) -> Any:
        return iter([*layers._modules.values()][heat != 1 :])

    model.model.layers.__class__ = type("Own", (torch.nn.ModuleList,), {"__iter__": some})


for _heat_up in a_patch, a_hook:
    for _name, _wrap in {
        "PEFT": with_lora,
        "compiled": partial(torch.compile, backend="eager"),
        "parallel": torch.nn.DataParallel,
    }.items():

        def _wrapped(model: Any, heat: float, wrap: Any = _wrap, heat_up: Heat = _heat_up) -> Any:
            heat_up(wrapper := wrap(model), heat)
            return wrapper

        WAYS[f"{_heat_up.__name__} on {_name}"] = _wrapped


def heated(heat_up: Heat, heat: float) -> Any:
    wrapper = heat_up(model := tiny_model(), heat)
    return model if wrapper is None else wrapper


@pytest.mark.parametrize("heat_up", WAYS.values(), ids=WAYS)
def test_own_code_needs_the_caller_s_word(heat_up: Heat) -> None:
    with REFUSED():
        published(heated(heat_up, 0.7))
    assert published(heated(heat_up, 1), engines_compute_the_same=True)


def test_the_refusal_names_the_code_and_shows_both_lines() -> None:
    with pytest.raises(BadWeights) as raised:
        published(heated(steering, 0.7))
    assert "steering.<locals>.<lambda> at model.layers.0" in str(raised.value)
    lines = [it.strip() for it in str(raised.value).splitlines()]
    assert "weightrelay.Publisher(config, engines_compute_the_same=True)" in lines
    assert "PublishCallback(config, engines_compute_the_same=True)" in lines


@pytest.mark.parametrize(
    ("owner", "name"),
    [
        (llama.LlamaForCausalLM, "forward"),
        (llama.LlamaMLP, "forward"),
        (llama, "rotate_half"),
        (llama, "create_causal_mask"),
        (transformers.integrations.sdpa_attention, "repeat_kv"),
        (transformers.cache_utils.DynamicLayer, "update"),
        (transformers.AttentionInterface, "get_interface"),
        (llama.CausalLMOutputWithPast, "__post_init__"),
        (torch.Tensor, "mean"),
        (torch.Tensor, "__mul__"),
        (torch.nn.Linear, "forward"),
        (torch.nn.functional, "silu"),
        (torch.nn.functional, "scaled_dot_product_attention"),
    ],
)
def test_so_does_a_patch_of_transformers_or_torch(owner: Any, name: str) -> None:
    old, model = getattr(owner, name), tiny_model()
    assert published(model)
    with patch.object(owner, name, lambda *args, **more: old(*args, **more)), REFUSED():
        published(model)


@pytest.mark.parametrize(
    ("owner", "name", "other"),
    [
        (llama, "rotate_half", cohere.rotate_half),
        (llama, "create_causal_mask", transformers.masking_utils.create_bidirectional_mask),
        (llama, "LlamaRMSNorm", cohere.CohereLayerNorm),
        (llama.LlamaRMSNorm, "forward", cohere.CohereLayerNorm.forward),
        (torch.nn.functional, "silu", torch.tanh),
        (torch, "rsqrt", torch.sqrt),
        (llama, "rotate_half", Mock(side_effect=torch.neg)),
        (llama, "ALL_ATTENTION_FUNCTIONS", {"sdpa": lambda *_: None}),
        (llama, "ALL_ATTENTION_FUNCTIONS", {"sdpa": partial(print, is_causal=False)}),
        (torch.nn.functional, "linear", partial(torch.nn.functional.linear, bias=None)),
    ],
)
def test_so_does_another_of_their_definitions_in_the_place_of_one(
    owner: Any, name: str, other: Any
) -> None:
    outline_of.cache_clear()
    with patch.object(owner, name, other), REFUSED():
        published(tiny_model())


def test_so_does_edited_source_that_was_executed_in_the_library_s_module() -> None:
    source, made = dedent(inspect.getsource(llama.LlamaMLP.forward)), dict[str, Any]()
    exec(source.replace("return ", "return 2 * "), vars(llama), made)
    with patch.object(llama.LlamaMLP, "forward", made["forward"]), REFUSED():
        published(tiny_model())


def test_so_does_another_entry_in_a_table_that_layers_are_built_from(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    outline_of.cache_clear()
    activations, scalings = transformers.activations.ACT2FN, llama.ROPE_INIT_FUNCTIONS
    silu, linear, calls = activations.get("silu"), scalings["linear"], list[Any]()
    activations["silu"] = torch.nn.ReLU
    try:
        with REFUSED():
            published(tiny_model())
    finally:
        activations["silu"] = silu

    def own(*args: Any, **more: Any) -> Any:
        calls.append(args)
        return linear(*args, **more)

    monkeypatch.setitem(scalings, "linear", own)
    model = tiny_model(rope_parameters={"rope_type": "linear", "factor": 2.0, "rope_theta": 1e4})
    calls.clear()
    with REFUSED():
        published(model)
    assert not calls


def configured(model: Any) -> bool:
    """Return whether the model's own config.json would be published as it is."""
    files = {"config.json": model.config.to_json_string().encode()}
    return corrector_for(model)(files) == files


@pytest.mark.parametrize("kind", ["default", "dynamic"])
def test_rotary_frequencies_that_were_scaled_between_two_steps_are_refused(kind: str) -> None:
    scaling = {"rope_type": kind, "rope_theta": 1e4} | (
        {"factor": 2.0} if kind != "default" else {}
    )
    model = tiny_model(rope_parameters=scaling, max_position_embeddings=4)
    model(IDS)  # Dynamic scaling replaces the frequencies for this long prompt.
    assert configured(model)
    model(IDS[:, :2])
    model.model.rotary_emb.inv_freq /= 8
    with pytest.raises(BadWeights, match="rotary frequencies"):
        configured(model)


def test_so_is_another_constant_that_no_checkpoint_holds() -> None:
    model = tiny_model("gemma2")
    model.model.embed_tokens.bfloat16()
    assert configured(model)
    model.model.embed_tokens.embed_scale /= 2
    with pytest.raises(BadWeights, match="embed_scale"):
        configured(model)


def test_so_are_frequencies_that_a_patch_has_computed() -> None:
    usual = (rotary := llama.LlamaRotaryEmbedding).compute_default_rope_parameters
    own = staticmethod(lambda config: (usual(config)[0] / 8, 1.0))
    refused = pytest.raises(BadWeights, match="rotary frequencies")
    with patch.object(rotary, "compute_default_rope_parameters", own), refused:
        configured(tiny_model())


@pytest.mark.parametrize(
    ("kernel", "name", "value"),
    [("sdpa", "is_causal", False), ("flash_attention_2", "sliding_window", 4)],
)
def test_so_is_an_edit_that_only_an_attention_kernel_reads(
    kernel: str, name: str, value: Any
) -> None:
    model = tiny_model("qwen3")
    model.config._attn_implementation_internal = kernel
    assert configured(model)
    setattr(model.model.layers[1].self_attn, name, value)
    with pytest.raises(BadWeights, match=name):
        configured(model)


def halved(states: torch.Tensor) -> torch.Tensor:
    return states / 2


FUSED: Any = type("Fused", (torch.autograd.Function,), {"forward": staticmethod(halved)})


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(
    "disguise",
    [
        torch.jit.script,
        partial(torch.compile, backend="eager"),
        torch.library.custom_op("tests::halved", mutates_args=()),
        lambda it: FUSED.apply,
        lambda it: type("Layer", (torch.nn.Module,), {"forward": staticmethod(it)})(),
    ],
)
def test_a_patch_is_seen_inside_what_torch_has_made_of_it(
    monkeypatch: pytest.MonkeyPatch, disguise: Any
) -> None:
    monkeypatch.setattr(llama, "rotate_half", disguise(halved))
    with REFUSED():
        published(tiny_model())


def test_a_global_hook_is_refused_unless_it_only_records() -> None:
    model, seen = tiny_model(), list[Any]()
    register = torch.nn.modules.module.register_module_forward_hook
    with register(lambda *call: seen.append(call[-1])):
        assert published(model)
    with register(lambda *call: call[-1] / 2), REFUSED():
        published(model)


def test_a_trainer_s_module_that_is_named_like_a_library_is_refused() -> None:
    vars(module := ModuleType("kernels"))["torch"] = torch
    exec("def fused(states): return states / 2", vars(module))
    (model := tiny_model()).model.layers[0].mlp.forward = module.fused
    with REFUSED():
        published(model)


@pytest.mark.parametrize("has_word", [False, True])
def test_a_publish_runs_none_of_the_trainer_s_code(
    monkeypatch: pytest.MonkeyPatch, has_word: bool
) -> None:
    model, seen = tiny_model(), queue.SimpleQueue[Any]()

    class Counter:
        @property
        def step(self) -> int:
            seen.put("a property")
            return 1

    def hook(_: Any, __: Any, made: Any, counter: Any = Counter()) -> Any:  # noqa: B008
        transformers.set_seed(counter.step)
        seen.put(made)
        return made

    model.lm_head.register_forward_hook(hook)
    if has_word:
        monkeypatch.setattr(llama.LlamaMLP, "forward", lambda *call: seen.put(call))
    model.config.hidden_act = "gelu"  # The publisher runs a blank model to judge such an edit.
    adapted = with_lora(model)
    before = random.getstate(), torch.get_rng_state().tolist()
    assert published(adapted, merge_lora=True, engines_compute_the_same=has_word)
    corrector_for(model)({"config.json": model.config.to_json_string().encode()})
    assert seen.empty()
    assert before == (random.getstate(), torch.get_rng_state().tolist())


def test_code_that_is_not_on_the_way_to_the_logits_is_accepted() -> None:
    class ValueHead(torch.nn.Linear):  # type: ignore[misc]
        def forward(self, states: Any) -> Any:
            return super().forward(states).tanh()

    class Policy(llama.LlamaForCausalLM):  # type: ignore[misc]
        def __init__(self, config: Any) -> None:
            super().__init__(config)
            self.value_head = ValueHead(64, 1)

        def values(self, ids: Any) -> Any:
            return self.value_head(self.model(ids)[0])

    for name in "generate", "save_pretrained", "train", "to", "prepare_inputs_for_generation":
        setattr(Policy, name, lambda *_, **__: None)
    model = Policy((plain := tiny_model()).config)
    model.loss_function = lambda logits, **_: logits.mean()
    model.value_head.register_forward_hook(lambda *call: call[-1] / 2)
    model.get_input_embeddings().register_forward_hook(lambda *it: it[2].requires_grad_() and None)
    assert published(model).keys() == published(plain).keys()


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("kind", ["gpt2", "qwen3_next", "gpt_oss", "deepseek_v3", "gemma3"])
def test_ordinary_architectures_are_accepted(kind: str) -> None:
    with torch.device("meta"):
        model = shrunk(kind)
    check_has_no_own_code(model, model)


REMOTE_CODE = """
import torch, transformers
from hub_kernels import fused_norm

class HubConfig(transformers.PretrainedConfig):
    model_type = "hub"

class HubModel(transformers.PreTrainedModel, transformers.GenerationMixin):
    config_class = HubConfig

    def __init__(self, config):
        super().__init__(config)
        self.embed, self.lm_head = torch.nn.Embedding(9, 4), torch.nn.Linear(4, 9)
        self.act = torch.nn.SiLU()
        self.lm_head.register_forward_hook(lambda *call: call[-1] / 2)
        self.post_init()

    def forward(self, input_ids):
        return self.lm_head(self.act(fused_norm(self.embed(input_ids))))
"""


def test_remote_code_is_accepted_until_the_trainer_changes_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "hub_kernels.py").write_text("def fused_norm(it): return it / it.norm()")
    (tmp_path / "hub.py").write_text(REMOTE_CODE)
    classes = '{"AutoConfig": "hub.HubConfig", "AutoModelForCausalLM": "hub.HubModel"}'
    (tmp_path / "config.json").write_text(f'{{"model_type": "hub", "auto_map": {classes}}}')
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(transformers.dynamic_module_utils, "HF_MODULES_CACHE", str(tmp_path / "m"))
    config = transformers.AutoConfig.from_pretrained(tmp_path, trust_remote_code=True)
    model = transformers.AutoModelForCausalLM.from_config(config, trust_remote_code=True)
    assert published(model)
    with monkeypatch.context() as patching, REFUSED():
        patching.setattr(sys.modules[type(model).__module__], "fused_norm", lambda it: it)
        published(model)
    model.act = torch.nn.GELU()
    with REFUSED():
        published(model)


def test_a_known_library_s_kernel_is_accepted() -> None:
    library = ModuleType("liger_kernel.transformers.swiglu")
    exec("def forward(self, states): raise ValueError('it needs a GPU')", vars(library))
    mlp = (model := tiny_model()).model.layers[0].mlp
    mlp.forward = library.forward.__get__(mlp)
    assert published(model)


def under_the_trainer(model: Any, folder: Path) -> Any:
    options = {"bf16": True, "gradient_checkpointing": True, "max_steps": 1}
    make_trainer(model, folder, [], remove_unused_columns=False, **options).train()
    accelerate.state.AcceleratorState._reset_state(reset_partial_state=True)
    return model


def with_blocks_wrapped(model: Any, _: Path) -> Any:
    first, second = model.model.layers
    model.model.layers[0] = checkpoint_wrapper(first)
    model.model.layers[1] = torch.compile(second, backend="eager")
    model.forward = torch.compile(model.forward, backend="eager")
    return model


def dispatched(model: Any, _: Path) -> Any:
    accelerate.hooks.attach_execution_device_hook(model, "cpu")
    return accelerate.hooks.add_hook_to_module(model, accelerate.hooks.AlignDevicesHook("cpu"))


def by_fsdp2(model: Any, _: Path) -> Any:
    mesh = torch.distributed.device_mesh.init_device_mesh("cpu", (1,))
    fully_shard(model.model.layers[0], mesh=mesh)
    return fully_shard(model, mesh=mesh)


def by_fsdp1(model: Any, _: Path) -> Any:
    return FullyShardedDataParallel(model, device_id=torch.device("cpu"))


@pytest.fixture
def one_rank() -> Any:
    torch.distributed.init_process_group(
        "gloo", store=torch.distributed.HashStore(), rank=0, world_size=1
    )
    yield
    torch.distributed.destroy_process_group()


@pytest.mark.filterwarnings("ignore")
@pytest.mark.usefixtures("one_rank")
@pytest.mark.parametrize("heat_up", [a_patch, steering])
@pytest.mark.parametrize(
    "prepare",
    [
        under_the_trainer,
        with_blocks_wrapped,
        dispatched,
        by_fsdp2,
        by_fsdp1,
        lambda it, _: torch.nn.parallel.DistributedDataParallel(it),
        lambda it, _: with_lora(it, use_dora=True, modules_to_save=["norm"]),
    ],
)
def test_what_libraries_add_neither_hides_nor_fakes_a_change(
    tmp_path: Path, prepare: Any, heat_up: Heat
) -> None:
    sound = prepare(tiny_model(), tmp_path)
    assert published(sound)
    sound(input_ids=IDS, labels=IDS).loss.backward()
    with REFUSED():
        published(prepare(heated(heat_up, 0.7), tmp_path))


@pytest.mark.filterwarnings("ignore")
@pytest.mark.usefixtures("one_rank")
def test_fsdp1_that_will_round_the_frequencies_is_refused_at_once() -> None:
    def sharded(dtype: Any) -> Any:
        precision, cpu = MixedPrecision(torch.bfloat16, buffer_dtype=dtype), torch.device("cpu")
        return FullyShardedDataParallel(tiny_model(), device_id=cpu, mixed_precision=precision)

    assert published(sharded(torch.float32))
    with pytest.raises(BadWeights, match="buffer_dtype"):
        published(sharded(torch.bfloat16))


def test_an_edit_of_the_configuration_that_no_layer_saw_is_no_change() -> None:
    model = tiny_model()
    model.config.hidden_act = "gelu"
    assert published(model)
