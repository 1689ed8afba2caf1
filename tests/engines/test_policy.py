"""What goes out of a transformers model is what it computes with, however it is held or loaded."""

import json
from collections.abc import Callable
from functools import partial, wraps
from pathlib import Path
from typing import Any

import pytest
import torch
import transformers
from compressed_tensors import quantization  # type: ignore[import-not-found]
from safetensors.torch import load_file, save_file
from torch.nn.utils import parametrizations, prune
from transformers.core_model_loading import Chunk, Concatenate, WeightConverter, WeightRenaming

import weightrelay
from tests.cluster.test_trainers import on_two_ranks
from tests.conftest import Launch
from tests.engines import models
from tests.engines.training import seeing_experts, tiny_experts, tiny_model, with_lora
from tests.publisher.reading import Bits, bits_of, published
from weightrelay.errors import BadWeights
from weightrelay.publisher.files import read_files
from weightrelay.publisher.torch import checkpoint
from weightrelay.publisher.torch.settings import corrector_for
from weightrelay.trainers.callback import _files_of

Json = dict[str, Any]
REFUSED = partial(pytest.raises, BadWeights, match="engines_compute_the_same=True")
vouched_for = partial(published, engines_compute_the_same=True)
EXPERTS = {"num_experts": 2, "num_experts_per_tok": 1, "moe_intermediate_size": 128}
FP8 = {"num_bits": 8, "type": "float", "symmetric": True}


def holding(**parts: Any) -> Any:
    return torch.nn.ModuleDict(parts)


class WithValueHead(torch.nn.Module):  # type: ignore[misc]
    """As TRL's, whose state dict hides the name of its model."""

    def __init__(self, model: Any) -> None:
        super().__init__()
        self.pretrained_model, self.v_head = model, torch.nn.Linear(64, 1)

    def state_dict(self, **options: Any) -> Any:
        return self.pretrained_model.state_dict() | self.v_head.state_dict(prefix="v_head.")


class ActorCritic(transformers.PreTrainedModel):  # type: ignore[misc]
    def __init__(self, model: Any) -> None:
        super().__init__(model.config)
        self.actor, self.critic = model, torch.nn.Linear(64, 1)

    _supports_sdpa = True

    def _check_and_adjust_experts_implementation(self, wanted: Any) -> Any:
        return wanted


def with_a_head_added(model: Any) -> Any:
    model.value_head = torch.nn.Linear(64, 1)
    return model


def with_its_blocks_compiled(model: Any) -> Any:
    for index, block in enumerate(model.model.layers):
        model.model.layers[index] = torch.compile(block, backend="eager")
    model.model = torch.compile(model.model, backend="eager")
    return model


WRAPPERS: dict[str, Callable[[Any], Any]] = {
    "alone": lambda it: holding(net=it),
    "value head": WithValueHead,
    "added head": with_a_head_added,
    "a model itself": ActorCritic,
    "critic": lambda it: holding(value_model=tiny_model().model, policy=it),
    "reference": lambda it: holding(ref_model=tiny_model(), model=it),
    "actor and critic": lambda it: holding(actor_critic=WithValueHead(it), model_ref=tiny_model()),
    "compiled parts": with_its_blocks_compiled,
    "second names": lambda it: holding(trunk=it.get_decoder(), lm=it, head=it.lm_head),
    "nested": lambda it: torch.compile(
        torch.nn.DataParallel(holding(a=WithValueHead(torch.compile(it, backend="eager")))),
        backend="eager",
    ),
}


@pytest.mark.parametrize("wrap", WRAPPERS.values(), ids=WRAPPERS)
def test_a_wrapper_leaves_no_trace(wrap: Callable[[Any], Any]) -> None:
    assert published(wrap(tiny_experts())) == published(tiny_experts())


def test_lora_in_a_wrapper_is_published_as_without_one() -> None:
    assert published(WithValueHead(model := with_lora(tiny_model()))) == published(model)


def test_a_multimodal_model_is_one_policy(tmp_path: Path) -> None:
    folder = models.save_seeing_model(tmp_path)
    model = transformers.AutoModelForImageTextToText.from_pretrained(folder)
    assert published(WithValueHead(model)) == bits_of(load_file(folder / "model.safetensors"))


def test_a_models_own_value_embeddings_are_not_taken_for_a_value_head() -> None:
    model = tiny_model(tie_word_embeddings=False)
    model.value_embeds = torch.nn.Embedding(101, 64)
    assert published(model) == bits_of(model.state_dict())


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16])
def test_a_model_whose_rotary_frequencies_are_rounded_is_refused(dtype: Any) -> None:
    model = tiny_model(tie_word_embeddings=False).to(dtype)
    with pytest.raises(BadWeights, match="inv_freq"):
        published(model)
    model.model.rotary_emb = type(model.model.rotary_emb)(model.config).to(model.device)
    assert published(model) == bits_of(model.state_dict())


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16])
def test_so_is_one_that_was_then_cast_back(dtype: Any) -> None:
    with pytest.raises(BadWeights, match="inv_freq"):
        published(tiny_model().to(dtype).float())


def test_frequencies_that_need_no_more_than_16_bits_are_not_taken_for_rounded() -> None:
    model = tiny_model(tie_word_embeddings=False)
    frequencies = model.model.rotary_emb.inv_freq
    frequencies.copy_(0.25 ** torch.arange(len(frequencies)))
    frequencies[-2:] = 0  # As where only a part of each head turns.
    assert published(model) == bits_of(model.state_dict())


def test_a_policy_that_is_unclear_is_refused() -> None:
    head, frozen = torch.nn.Linear(64, 101), tiny_model().requires_grad_(False)
    for wrapper, words in [
        (holding(a=tiny_model(), b=tiny_model()), "holds the models a, b"),
        (holding(reward_model=tiny_model()), "holds the models reward_model"),
        (holding(sft=tiny_model().requires_grad_(False), critic=tiny_model()), "is frozen"),
        (holding(sft=frozen, actor_critic=tiny_model()), "holds the models sft, actor_critic"),
        (holding(old=tiny_model(), lm_with_value_head=tiny_model()), "holds the models old, lm_"),
        (holding(actor_critic=holding(lm=frozen, projector=head)), "has actor_critic.projector"),
        (holding(lm=tiny_model(), value_proj=head), "it has value_proj.weight"),
        (holding(lm=tiny_model(), projector=head), "it has projector.weight"),
        (holding(trunk=tiny_model().model, v_head=head), "it has v_head.weight"),
    ]:
        with pytest.raises(BadWeights, match=words):
            published(wrapper)
        assert published(wrapper.state_dict())


def released(folder: Path, tensors: Json, how: Json) -> Path:
    save_file(tensors, folder / "model.safetensors", {"format": "pt"})
    config = json.loads((folder / "config.json").read_text())
    (folder / "config.json").write_text(json.dumps(config | {"quantization_config": how}))
    return folder


def in_fp8(folder: Path, kind: str, scale: str, how: Json) -> Bits:
    """Makes a release in FP8, and returns the BF16 checkpoint that it stands for."""
    model = models.tiny_model(1, kind, **EXPERTS if "moe" in kind else {})
    plain = load_file(models.save(model, folder) / "model.safetensors")
    tensors = dict(plain)
    for name in (it for it in plain if it.endswith("_proj.weight")):
        tensors[name] = (4 * plain[name]).to(torch.float8_e4m3fn)
        plain[name], (rows, columns) = tensors[name].bfloat16() / 4, plain[name].shape
        shape = (rows // 128, columns // 128) if scale == "_scale_inv" else (rows, 1)
        tensors[name + scale] = torch.full(shape, 0.25)
    released(folder, tensors, how)
    return bits_of(plain)


def compressed(activations: Json | None = None) -> Json:
    weights = FP8 | {"strategy": "channel"}
    group = {"targets": ["Linear"], "weights": weights, "input_activations": activations}
    config = {"quant_method": "compressed-tensors", "format": "float-quantized"}
    status = {"quantization_status": "compressed", "ignore": ["lm_head"]}
    return config | status | {"config_groups": {"all": group}}


def loaded(folder: Path, **options: Any) -> Any:
    return transformers.AutoModelForCausalLM.from_pretrained(folder, **options)


def claims_quantization(model: Any, folder: Path) -> bool:
    files = corrector_for(model)(read_files(folder))
    assert files is not None
    return "quantization_config" in json.loads(files["config.json"])


def test_a_dequantised_gpt_oss_has_its_experts(tmp_path: Path) -> None:
    folder = models.save(models.tiny_model(1, "gpt_oss", num_local_experts=2), tmp_path)
    tensors = load_file(folder / "model.safetensors")
    for name in [it for it in tensors if it.endswith(("gate_up_proj", "down_proj"))]:
        experts, inputs, outputs = tensors.pop(name).shape
        shape = experts, outputs, inputs // 32
        tensors[f"{name}_blocks"] = torch.randint(256, (*shape, 16), dtype=torch.uint8)
        tensors[f"{name}_scales"] = torch.randint(120, 123, shape, dtype=torch.uint8)
    released(folder, tensors, {"quant_method": "mxfp4"})
    model = loaded(folder, quantization_config=transformers.Mxfp4Config(dequantize=True))
    assert published(model) == bits_of(model.state_dict())
    assert not claims_quantization(model, folder)


@pytest.mark.parametrize("kind", ["llama", "qwen3_moe"])
def test_dequantised_fp8_is_the_plain_checkpoint(tmp_path: Path, kind: str) -> None:
    blocks = {"quant_method": "fp8", "weight_block_size": [128, 128]}
    expected = in_fp8(tmp_path, kind, "_scale_inv", blocks)
    model = loaded(tmp_path, quantization_config=transformers.FineGrainedFP8Config(dequantize=True))
    assert published(model) == expected
    assert not claims_quantization(model, tmp_path)


@pytest.mark.parametrize("kind", ["llama", "qwen3_moe"])
def test_compressed_tensors_that_have_been_unpacked_leave_no_scales(
    tmp_path: Path, kind: str
) -> None:
    expected, model = in_fp8(tmp_path, kind, "_scale", compressed()), loaded(tmp_path)
    assert claims_quantization(model, tmp_path)
    if kind == "llama":
        assert published(model).keys() == load_file(tmp_path / "model.safetensors").keys()
    else:  # Only its experts are unpacked yet.
        with pytest.raises(BadWeights, match="not laid out as its checkpoint"):
            published(model)
    model(torch.tensor([[1]]))
    assert published(model, "bfloat16") == expected
    assert not claims_quantization(model, tmp_path)
    layer, given = model.model.layers[0].self_attn.q_proj, torch.randn(2, 256).bfloat16()
    layer.weight.data.normal_()  # It doesn't round what training makes of its weight.
    assert torch.equal(layer(given), torch.nn.functional.linear(given, layer.weight))


def test_a_model_that_computes_with_other_numbers_than_it_holds_is_refused(tmp_path: Path) -> None:
    activations = FP8 | {"strategy": "token", "dynamic": True}
    expected = in_fp8(tmp_path, "llama", "_scale", compressed(activations))
    (rounding := loaded(tmp_path))(torch.tensor([[1]]))
    pruned, derived, faked = (tiny_model() for _ in range(3))
    prune.l1_unstructured(pruned.model.norm, "weight", 0.5)
    parametrizations.spectral_norm(derived.model.layers[0].mlp.up_proj)
    faked.model.layers[0].mlp.up_proj.weight_fake_quant = torch.nn.Identity()
    for model, words in [
        (rounding, "disable_quantization"),
        (pruned, "pruning"),
        (derived, "parametrization"),
        (faked, "fake-quantised"),
    ]:
        with pytest.raises(BadWeights, match=words):
            published(model)
    assert published(rounding.apply(quantization.disable_quantization), "bfloat16") == expected


def test_names_that_the_trainer_mapped_as_it_loaded_are_not_brought_back(tmp_path: Path) -> None:
    (model := tiny_experts()).save_pretrained(tmp_path)
    tensors = load_file(tmp_path / "model.safetensors")
    odd = {name.replace("self_attn", "attention"): it for name, it in tensors.items()}
    save_file(odd, tmp_path / "model.safetensors", {"format": "pt"})
    mapped = loaded(tmp_path, key_mapping={r"\.attention\.": ".self_attn."})
    assert published(mapped) == published(model) == bits_of(tensors)


@pytest.mark.parametrize("size", [48, 64], ids=["oblong", "square"])
def test_experts_that_were_transposed_as_they_loaded_are_turned_back(
    tmp_path: Path, size: int
) -> None:
    (model := seeing_experts(size)).save_pretrained(tmp_path)
    tensors = load_file(tmp_path / "model.safetensors")
    if size == 48:  # as the release has them, and engines read them
        tensors |= {n: it.mT.contiguous() for n, it in tensors.items() if ".experts." in n}
        save_file(tensors, tmp_path / "model.safetensors", {"format": "pt"})
    again = transformers.AutoModelForImageTextToText.from_pretrained(tmp_path)
    assert bits_of(again.state_dict()) == bits_of(model.state_dict())
    assert published(again) == published(model) == bits_of(tensors)


class Halving(Concatenate):  # type: ignore[misc]
    """Its reverse cuts a tensor in two, and spoils that."""

    def __init__(self, spoil: Callable[[Any, Any], tuple[Any, Any]]) -> None:
        super().__init__()
        self._spoil = spoil

    @property
    def reverse_op(self) -> Any:
        spoil = self._spoil

        class Spoiling(Chunk):  # type: ignore[misc]
            def convert(self, *arguments: Any, **options: Any) -> Json:
                halves = super().convert(*arguments, **options)
                return dict(zip(halves, spoil(*halves.values()), strict=True))

        return Spoiling()


def halving(spoil: Callable[[Any, Any], tuple[Any, Any]]) -> Any:
    return WeightConverter(["a.weight", "b.weight"], "up_proj.weight", [Halving(spoil)])


@pytest.mark.parametrize(
    ("conversion", "words"),
    [
        (WeightRenaming("gate_proj", "up_proj"), "elements of"),  # Two tensors get one name.
        (halving(lambda a, b: (a, a)), "repeats elements"),
        (halving(lambda a, b: (a, b[1:])), "elements of"),
        (halving(lambda a, b: (a, torch.cat([a, b]))), "elements of"),
        (halving(lambda a, b: (a, b.neg_())), "in place"),
    ],
)
def test_a_conversion_that_loses_or_repeats_elements_is_refused(
    monkeypatch: pytest.MonkeyPatch, conversion: Any, words: str
) -> None:
    monkeypatch.setattr(checkpoint, "_own_conversions", lambda *_: [conversion])
    with pytest.raises(BadWeights, match=words):
        published(tiny_model())


class Changing(WithValueHead):
    def __init__(self, model: Any, change: Callable[[Any], Any]) -> None:
        super().__init__(model)
        self._change = change

    def forward(self, input_ids: Any, attention_mask: Any) -> Any:
        made = self.pretrained_model(input_ids, attention_mask, output_hidden_states=True)
        return self._change(made.logits), self.v_head(made.hidden_states[-1])


def test_a_wrapper_is_accepted_only_on_the_caller_s_word() -> None:
    model = tiny_model()
    changes: list[Callable[[Any], Any]] = [lambda it: it / 0.9, lambda it: 30 * (it / 30).tanh()]
    for change in *changes, lambda it: it.index_fill_(-1, torch.tensor([5]), -torch.inf):
        with REFUSED():
            published(torch.nn.DataParallel(Changing(model, change)))
    kept: list[Callable[[Any], Any]] = [lambda it: it[:, :-1], lambda it: it.softmax(-1)]
    for keep in *kept, lambda it: it.bfloat16().log_softmax(-1), torch.mean:
        assert vouched_for(Changing(model, keep)) == published(model)


def test_a_wrapper_that_changes_the_logits_and_gives_only_a_loss_is_refused() -> None:
    with pytest.raises(BadWeights):
        published(Changing(tiny_model(), lambda it: it.tanh().log_softmax(-1)[..., 0].mean()))


def test_a_model_that_lacks_layers_of_its_configuration_is_refused() -> None:
    shorter, wrapped = tiny_model(), tiny_model(tie_word_embeddings=False)
    del shorter.model.layers[1]
    wrapped.lm_head = torch.nn.Sequential(wrapped.lm_head)
    for model, name in (shorter, "model.layers.1"), (wrapped, "lm_head.weight"):
        with pytest.raises(BadWeights, match=f"lacks {name}"):
            published(model)
    shorter.config.num_hidden_layers = 1
    assert published(shorter).keys() == published(tiny_model(num_hidden_layers=1)).keys()


def test_an_edit_of_the_configuration_counts_only_if_the_model_heeds_it() -> None:
    model = tiny_model("mistral", sliding_window=8)
    said = json.loads(file := model.config.to_json_string().encode())
    model.config.rope_parameters = {"rope_type": "default", "rope_theta": 5e5}
    model.config.hidden_act, model.config.rms_norm_eps = "gelu", 0.1
    model.config.sliding_window = 4  # Each forward pass reads this one.
    made = json.loads(corrector_for(model)({"config.json": file})["config.json"])
    assert {key: made[key] for key in said if made[key] != said[key]} == {"sliding_window": 4}


@pytest.mark.parametrize(
    "forward",
    [
        lambda self, **inputs: self.model(**inputs).logits / 0.5,
        lambda self, ids, mask, positions: self.model(ids).logits / 0.5,
        lambda self, ids: self.cap(self.model(ids).logits),
    ],
)
def test_a_wrapper_is_refused_whatever_its_inputs_and_parts(forward: Any) -> None:
    kind = type("Wrapper", (torch.nn.ModuleDict,), {"forward": forward})
    with REFUSED():
        published(kind({"model": tiny_model(), "cap": torch.nn.Tanh()}))


def test_a_library_s_notes_on_the_configuration_change_no_file() -> None:
    model = tiny_model()
    files = {"config.json": model.config.to_json_string().encode()}
    model.config.update({"a_version": "1", "keys_to_ignore_at_inference": ["a"], "num_labels": 1})
    assert corrector_for(model)(files) == files


def test_a_late_edit_that_only_the_mask_heeds_is_published() -> None:
    model = tiny_model("gemma3_text", sliding_window=8)
    files = {"config.json": model.config.to_json_string().encode()}
    model.config.sliding_window = 4
    assert json.loads(corrector_for(model)(files)["config.json"])["sliding_window"] == 4


YARN = {"rope_type": "yarn", "rope_theta": 1e4, "factor": 4.0}


def published_settings(model: Any) -> Json:
    """From a file that was written after any edits, as the callback's is."""
    files = {"config.json": model.config.to_json_string().encode()}
    return dict(json.loads(corrector_for(model)(files)["config.json"]))


@pytest.mark.parametrize(
    ("kind", "edits"),
    [
        ("llama", {"rms_norm_eps": 0.1, "hidden_act": "relu", "rope_parameters": YARN}),
        ("gemma2", {"sliding_window": 4, "attn_logit_softcapping": 0.01}),
        ("gemma2", {"final_logit_softcapping": 0.1, "rms_norm_eps": 0.1}),
        (
            "gemma3_text",
            {"rope_parameters": {"full_attention": YARN, "sliding_attention": YARN}},
        ),
    ],
)
def test_late_edits_need_no_file_with_the_old_values(kind: str, edits: Json) -> None:
    model, ids = tiny_model(kind).eval(), torch.arange(3, 23)[None]
    model.config.update(edits)
    served = type(model)(type(model.config).from_dict(published_settings(model))).eval()
    served.load_state_dict(model.state_dict())
    assert torch.equal(served(ids).logits, model(ids).logits)


def test_scaled_frequencies_are_found_where_the_model_was_loaded_from(tmp_path: Path) -> None:
    (made := tiny_model(rope_parameters=dict(YARN))).save_pretrained(tmp_path)
    again = transformers.AutoModelForCausalLM.from_pretrained(tmp_path)
    for model in made, again:
        model.config.rope_parameters["factor"] = 16.0
    assert published_settings(again)["rope_parameters"]["factor"] == 4
    with pytest.raises(BadWeights, match="rotary frequencies"):
        published_settings(made)


def loss_of(logits: Any, labels: Any) -> Any:
    return torch.nn.functional.cross_entropy(logits.mT, labels)


@pytest.mark.parametrize(
    "forward",
    [
        lambda self, ids, labels: loss_of(self.model(ids).logits / self.heat, labels),
        lambda self, batch: loss_of(self.model(**batch).logits / self.heat, batch["labels"]),
        lambda self, batch: self.model(batch.ids.to(self.model.device))[0] / self.heat,
        lambda self, ids, loss: loss((self.model(ids).logits / self.heat).logsumexp(-1)),
        lambda self, ids: torch.dist(
            self.ref(ids).logits.softmax(-1), (self.model(ids).logits / self.heat).softmax(-1)
        ),
    ],
)
def test_a_wrapper_that_returns_a_loss_needs_the_caller_s_word(forward: Any) -> None:
    kind = type("Wrapper", (torch.nn.ModuleDict,), {"forward": forward})
    sound, hot = (kind({"model": tiny_model(), "ref": tiny_model()}) for _ in range(2))
    sound.heat, hot.heat = 1.0, 2.0
    with torch.no_grad():
        assert vouched_for(sound) == published(sound.model)
        with REFUSED():
            published(hot)


def test_a_pipeline_s_ranks_must_have_every_layer_between_them(launch: Launch) -> None:
    stages = [tiny_model(num_hidden_layers=3) for _ in range(2)]

    def train(publisher: weightrelay.Publisher, rank: int) -> int:
        stages[rank].model.layers[rank] = torch.nn.Identity()
        version = publisher.publish(stages[rank], step=1)
        del stages[rank].model.layers[2]
        with pytest.raises(BadWeights, match=r"lacks model\.layers\.2"):
            publisher.publish(stages[rank], step=2, new_layout=True)
        return version.number

    assert on_two_ranks(launch(regions=0), train) == [1, 1]


def in_place(heat: float, _: Any, __: Any, logits: Any) -> None:
    logits.div_(heat)


def by_a_subclass(model: Any, heat: float) -> None:
    class Heated(type(model)):  # type: ignore[misc]
        def forward(self, *inputs: Any, **more: Any) -> Any:
            made = super().forward(*inputs, **more)
            made.logits = made.logits / heat
            return made

    model.__class__ = Heated


@pytest.mark.parametrize(
    "heat_up",
    [
        by_a_subclass,
        lambda it, heat: it.lm_head.register_forward_hook(partial(in_place, heat)),
        lambda it, heat: it.lm_head.register_forward_pre_hook(lambda _, given: given[0] / heat),
        lambda it, heat: setattr(it, "forward", lambda own=it.forward, **k: own(**k).logits / heat),
        lambda it, heat: it.lm_head.register_forward_hook(lambda _, __, logits: logits / heat),
        lambda it, heat: setattr(it.lm_head, "forward", lambda x: x @ it.lm_head.weight.T / heat),
    ],
)
def test_a_model_whose_own_code_changes_the_logits_is_refused(heat_up: Any) -> None:
    expected = published(model := tiny_model("gemma2"))  # It caps them, as engines do.
    heat_up(model, 1.0)
    assert vouched_for(model) == expected
    heat_up(model := tiny_model("gemma2"), 0.7)
    with REFUSED():
        published(model)


@pytest.mark.parametrize(
    "chances", [lambda it: (it.softmax(-1) + 1e-10).log(), lambda it: it.half().softmax(-1)]
)
def test_an_actor_that_gives_chances_is_taken_and_keeps_no_trace_of_it(chances: Any) -> None:
    class Actor(torch.nn.ModuleDict):  # type: ignore[misc]
        def forward(self, ids: Any) -> Any:
            self.saved["chances"].append(made := chances(self.model(ids).logits))
            return made, torch.rand(())

    actor, seen = Actor({"model": tiny_model()}), list[Any]()
    actor.saved, draws = {"chances": seen}, torch.get_rng_state()
    assert vouched_for(actor) == published(actor.model)
    assert not seen and torch.equal(draws, torch.get_rng_state())


def test_a_note_that_is_no_json_is_left_out() -> None:
    expected = published(model := tiny_model())
    files = {"config.json": model.config.to_json_string().encode()}
    model.config.update({"compute_dtype": torch.bfloat16, "home": Path("a"), "seen": {1}})
    assert published(model) == expected
    assert corrector_for(model)(files) == files


def test_a_late_edit_of_a_setting_that_layers_mix_with_another_is_left_out() -> None:
    model = tiny_model("minicpm3", scale_depth=2.0, q_lora_rank=16, kv_lora_rank=16)
    model.config.scale_depth = 5.0
    assert published_settings(model)["scale_depth"] == 2


def test_a_late_edit_of_a_setting_that_layers_only_derive_from_is_left_out() -> None:
    model = tiny_model("gemma2", query_pre_attn_scalar=100)
    model.config.query_pre_attn_scalar = 4
    assert published_settings(model)["query_pre_attn_scalar"] == 100


def test_a_wrapper_that_calls_the_model_s_inner_layers_is_refused() -> None:
    class Wrapper(torch.nn.ModuleDict):  # type: ignore[misc]
        def forward(self, ids: Any) -> Any:
            return self.net.lm_head(self.net.model(ids).last_hidden_state) / 0.5

    with REFUSED():
        published(Wrapper({"net": tiny_model()}))


def test_ranks_that_all_have_the_same_experts_are_refused(
    launch: Launch, monkeypatch: pytest.MonkeyPatch
) -> None:
    """As when each node's first rank publishes, under HSDP."""
    view_of, model = checkpoint._same_view, tiny_experts()

    def of_the_first_expert(name: str, fused: Any, view: Any) -> Any:
        return view_of(name, fused, view) if view.storage_offset() < fused[0].numel() else None

    def train(publisher: weightrelay.Publisher, _: int) -> None:
        for step in 1, 2:
            with pytest.raises(BadWeights, match=r"none of the 2 ranks .*experts\.1"):
                publisher.publish(model, step=step)

    monkeypatch.setattr(checkpoint, "_same_view", of_the_first_expert)
    on_two_ranks(launch(regions=0), train)


def test_a_wrapper_that_works_on_an_image_first_is_refused() -> None:
    class Wrapper(torch.nn.ModuleDict):  # type: ignore[misc]
        def forward(self, ids: Any, image: Any) -> Any:
            return self.net(ids, pixel_values=image.permute(0, 3, 1, 2)).logits / 0.5

    with REFUSED():
        published(Wrapper({"net": tiny_model()}))


def test_a_wrapper_that_calls_the_head_must_scale_the_logits_as_the_model_does() -> None:
    class Wrapper(torch.nn.ModuleDict):  # type: ignore[misc]
        def forward(self, ids: Any) -> Any:
            return self.net.lm_head(self.net.model(ids)[0]) / self.scale

    model = tiny_model("granite", logits_scaling=8.0)
    sound, forgetful = Wrapper({"net": model}), Wrapper({"net": model})
    sound.scale, forgetful.scale = 8, 1
    assert vouched_for(sound) == published(model)
    with REFUSED():
        published(forgetful)


def test_a_hook_for_statistics_is_left_alone() -> None:
    expected, seen = published(model := tiny_model().train()), {"calls": 0}

    def count(_: Any, __: Any, logits: Any) -> None:
        seen["calls"] += 1

    def mask(_: Any, __: Any, logits: Any) -> None:
        logits[..., 5] = -torch.inf

    model.lm_head.register_forward_hook(count)
    assert (published(model), seen) == (expected, {"calls": 0})
    model.lm_head.register_forward_hook(mask)
    with REFUSED():
        published(model)


def test_a_setting_that_is_changed_on_the_routers_by_hand_is_published() -> None:
    model = tiny_model("qwen3_moe", **EXPERTS)
    for layer in model.model.layers:
        layer.mlp.gate.top_k = 2
    assert published_settings(model)["num_experts_per_tok"] == 2


def test_layers_that_are_edited_between_two_steps_are_published_or_refused() -> None:
    model = tiny_model("qwen3_moe", **EXPERTS)
    assert published_settings(model)["num_experts_per_tok"] == 1
    model.model.layers[0].mlp.gate.top_k = 2
    with pytest.raises(BadWeights, match=r"mlp\.gate\.top_k"):
        published_settings(model)
    model.model.layers[1].mlp.gate.top_k = 2
    assert published_settings(model)["num_experts_per_tok"] == 2


def test_a_layer_s_value_that_no_setting_gives_is_refused() -> None:
    model = tiny_model()
    for layer in model.model.layers:
        layer.self_attn.scaling *= 2
    with pytest.raises(BadWeights, match=r"self_attn\.scaling"):
        published_settings(model)


def test_what_training_and_sharding_do_to_layers_changes_no_setting() -> None:
    dense = tiny_model("opt", pad_token_id=0, dropout=0.1, ffn_dim=96)
    experts = tiny_model("qwen3_moe", **EXPERTS)
    before = [published_settings(it) for it in (dense, experts)]
    dense.get_input_embeddings().padding_idx = None
    for layer in dense.model.decoder.layers:
        layer.dropout, layer.self_attn.num_heads = 0.0, 2
    for layer in experts.model.layers:
        layer.mlp.experts.num_experts = 1
    assert [published_settings(it) for it in (dense, experts)] == before


def from_patches(self: Any, ids: Any, image: Any) -> Any:
    (count, _), (_, channels, _, _) = ids.shape, image.shape
    patches = image.reshape(count, 49, channels * 32 * 32)[..., :64]
    states = torch.cat([patches, self.net.get_input_embeddings()(ids)], 1)
    return self.net(inputs_embeds=states).logits / self.heat


def from_a_batch(self: Any, batch: Any) -> Any:
    assert batch["pixels"].dim() == 4
    states = self.net.model.embed_tokens(batch.input_ids) + batch["pixels"].flatten(2)
    return loss_of(self.net(inputs_embeds=states).logits / self.heat, batch["labels"])


@pytest.mark.parametrize("forward", [from_patches, from_a_batch])
def test_a_wrapper_that_needs_an_image_is_accepted_only_on_the_caller_s_word(
    forward: Any,
) -> None:
    kind = type("Wrapper", (torch.nn.ModuleDict,), {"forward": forward})
    sound, hot = (kind({"net": tiny_model()}) for _ in range(2))
    sound.heat, hot.heat = 1.0, 2.0
    assert vouched_for(sound) == published(sound.net)
    with REFUSED():
        published(hot)


def from_texts(self: Any, texts: list[str], cooling: float = 1.0) -> Any:
    heat = self.heat * cooling
    if not all(isinstance(it, str) for it in texts):
        raise TypeError("give texts")
    ids, mask = torch.tensor([list(it.encode()) for it in texts]), None
    logits = self.net(ids, attention_mask=mask).logits
    return loss_of(logits / heat, ids)


def from_files(self: Any, paths: list[Path]) -> Any:
    scores = []
    for path in paths:
        with path.open("rb") as file:
            scores.append(self.net(torch.load(file)).logits / self.heat)
    return torch.cat(scores)


@pytest.mark.parametrize("forward", [from_texts, from_files])
def test_a_wrapper_that_takes_no_tensors_is_accepted_only_on_the_caller_s_word(
    forward: Any,
) -> None:
    test_a_wrapper_that_needs_an_image_is_accepted_only_on_the_caller_s_word(forward)


def test_a_wrapper_that_reads_a_file_first_is_refused() -> None:
    class Wrapper(torch.nn.ModuleDict):  # type: ignore[misc]
        def forward(self, path: Path) -> Any:
            return self.net(torch.tensor([list(path.read_bytes())])).logits / 0.5

    with REFUSED():
        published(Wrapper({"net": tiny_model()}))


def logits_in(wrapper: Any, path: Path) -> Any:
    return wrapper.net(torch.tensor([list(path.read_bytes())])).logits


class Reading(torch.nn.ModuleDict):  # type: ignore[misc]
    logits_in = logits_in

    def forward(self, path: Path) -> Any:
        return self.logits_in(path) / self.heat


def test_so_is_one_that_calls_the_model_in_another_method() -> None:
    sound, hot = (Reading({"net": tiny_model()}) for _ in range(2))
    sound.heat, hot.heat = 1.0, 2.0
    assert vouched_for(sound)
    with REFUSED():
        published(hot)


def test_so_is_one_that_calls_the_model_in_a_function() -> None:
    class Wrapper(torch.nn.ModuleDict):  # type: ignore[misc]
        def forward(self, path: Path) -> Any:
            return logits_in(self, path) / 2

    with REFUSED():
        published(Wrapper({"net": tiny_model()}))


def test_a_wrapper_that_distils_is_taken_and_keeps_its_baseline() -> None:
    class Distilling(torch.nn.ModuleDict):  # type: ignore[misc]
        def forward(self, ids: Any, rewards: Any) -> Any:
            self.baseline.lerp_(rewards.float().mean(), 0.1)
            task = self.net.loss_function(logits := self.net(ids).logits, ids, logits.shape[-1])
            return task + (logits / 2).log_softmax(-1).mean()

    wrapper = Distilling({"net": tiny_model()})
    wrapper.baseline = torch.zeros(())
    assert (vouched_for(wrapper), wrapper.baseline) == (published(wrapper.net), 0)


@pytest.mark.parametrize("way", ["device", "wraps", "autocast", "weight", "norm", "with_kwargs"])
def test_other_code_is_accepted_only_on_the_caller_s_word(way: str) -> None:
    def heated(heat: float) -> Any:
        old = (model := tiny_model()).forward

        def scaled(output: Any) -> Any:
            output.logits = output.logits / heat
            return output

        def forward(input_ids: Any, **more: Any) -> Any:
            if way == "weight":
                return model.model(input_ids)[0] @ model.lm_head.weight.T / heat
            return scaled(old(input_ids.to(model.device) if way == "device" else input_ids, **more))

        if way == "norm":
            model.model.norm.register_forward_hook(lambda *call: call[-1] / heat)
        elif way == "with_kwargs":
            model.register_forward_hook(lambda _, __, ___, made: scaled(made), with_kwargs=True)
        else:
            wrappers: dict[str, Any] = {"wraps": wraps(old), "autocast": torch.autocast("cpu")}
            model.forward = wrappers[way](forward) if way in wrappers else forward
        return model

    assert vouched_for(heated(1.0))
    with REFUSED():
        published(heated(0.7))


@pytest.mark.parametrize("auto_map", [None, {"AutoModelForCausalLM": "modeling.Remote"}])
def test_a_trainer_s_subclass_goes_under_the_name_that_engines_know(
    tmp_path: Path, auto_map: Json | None
) -> None:
    def architectures(model: Any) -> object:
        return json.loads(_files_of(model, None, None, False)["config.json"])["architectures"]

    kind: Any = type("LabPolicy", (transformers.LlamaForCausalLM,), {})
    model = kind(tiny_model().config)
    model.config.update({"auto_map": auto_map} if auto_map else {})
    assert architectures(model) == ["LlamaForCausalLM"]
    model.save_pretrained(tmp_path)
    assert model.config.architectures == ["LabPolicy"]
    for again in model, kind.from_pretrained(tmp_path):
        assert architectures(again) == ["LlamaForCausalLM"]


def test_an_architecture_with_a_model_type_of_its_own_keeps_its_name() -> None:
    config = type("LabConfig", (transformers.LlamaConfig,), {"model_type": "lab"})
    kind = type("LabModel", (transformers.LlamaForCausalLM,), {"config_class": config})
    model = kind(config(hidden_size=64, num_hidden_layers=1, intermediate_size=8, vocab_size=9))
    settings = json.loads(_files_of(model, None, None, False)["config.json"])
    assert settings["architectures"] == ["LabModel"]
