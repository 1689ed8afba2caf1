"""A trainer's own code is refused if it changes the logits, and only then, wherever it is."""

import logging
import queue
import random
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from types import ModuleType
from typing import Any

import accelerate  # type: ignore[import-not-found]
import numpy as np
import pytest
import torch
import transformers
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper
from torch.distributed.fsdp import FullyShardedDataParallel, MixedPrecision, fully_shard
from transformers.models.llama import modeling_llama as llama

from tests.engines.training import make_trainer, tiny_model, with_lora
from tests.publisher.reading import published
from weightrelay.errors import BadWeights
from weightrelay.publisher.torch.made_up import apart, made_up

Heat = Callable[[Any, float], Any]  # It returns what to publish, if that is not the model.
REFUSED = partial(pytest.raises, BadWeights, match="changes (its|the) logits")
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


@pytest.fixture(autouse=True)
def all_is_tried(caplog: pytest.LogCaptureFixture) -> Any:
    """A model must not pass only because its trial failed."""
    yield
    assert not [it.message for it in caplog.get_records("call") if "trial raised" in it.message]


@pytest.mark.parametrize("heat_up", WAYS.values(), ids=WAYS)
def test_code_is_refused_only_if_it_changes_the_logits(heat_up: Heat) -> None:
    assert published(heated(heat_up, 1))
    with REFUSED():
        published(heated(heat_up, 0.7))


@pytest.mark.parametrize(
    ("owner", "name"),
    [(llama.LlamaForCausalLM, "forward"), (llama.LlamaMLP, "forward"), (llama, "rotate_half")],
)
def test_so_is_a_patch_of_transformers_itself(
    monkeypatch: pytest.MonkeyPatch, owner: Any, name: str
) -> None:
    old, model, heat = getattr(owner, name), tiny_model(), 1.0

    def patch(*args: Any, **more: Any) -> Any:
        made = old(*args, **more)
        return made / heat if torch.is_tensor(made) else scaled(made, heat)

    monkeypatch.setattr(owner, name, patch)
    assert published(model)
    heat = 0.7
    with REFUSED():
        published(model)
    assert len(model(IDS, output_hidden_states=True).hidden_states) == 3


def test_a_change_is_seen_where_every_token_is_unlikely() -> None:
    model = tiny_model("granite", logits_scaling=50.0, tie_word_embeddings=False)
    model.resize_token_embeddings(200_000, mean_resizing=False)
    a_hook(model, 0.7)
    with REFUSED():
        published(model)


def test_code_is_tried_again_once_a_value_that_it_uses_has_changed() -> None:
    model, vector = tiny_model(), torch.zeros(64)
    model.heat = 1.0
    model.register_forward_hook(lambda it, _, made: scaled(made, it.heat))
    model.model.norm.register_forward_hook(lambda _, __, made: made + vector)
    assert published(model)
    model.heat = 0.9
    with REFUSED():
        published(model)
    model.heat, vector[:32], vector[32:] = 1.0, 1, -1
    with REFUSED():
        published(model)


@pytest.mark.parametrize(
    "make",
    [
        partial(ModuleType, "settings"),
        partial(type, "Settings", (), {}),
        type("Slots", (), {"__slots__": ("heat", "losses")}),
        transformers.TrainerState,
    ],
)
def test_state_that_cannot_be_copied_is_heeded_and_left_as_it_was(make: Any) -> None:
    model, shared = tiny_model(), make()
    shared.heat, shared.losses = 1.0, [1]

    def hook(_: Any, __: Any, logits: Any) -> Any:
        shared.losses.append(logits.mean())
        shared.losses = [*shared.losses]
        return logits / shared.heat

    model.lm_head.register_forward_hook(hook)
    assert published(model)
    assert shared.losses == [1]
    shared.heat = 0.7
    with REFUSED():
        published(model)


def test_a_trial_undoes_nothing_that_another_thread_writes() -> None:
    model, shared, meanwhile = tiny_model(), ModuleType("buffer"), queue.SimpleQueue[Any]()
    episodes: list[object] = []
    vars(shared).update(episodes=episodes)
    meanwhile.put(lambda: episodes.append("real"))  # No walk looks into a queue.

    def hook(_: Any, __: Any, made: Any) -> Any:
        shared.episodes.append("made up")
        if not meanwhile.empty():
            pool.submit(meanwhile.get_nowait()).result()
        return made

    model.lm_head.register_forward_hook(hook)
    with ThreadPoolExecutor() as pool:
        assert published(model)
    assert episodes == ["real"]


def test_in_training_noise_is_allowed_and_a_temperature_is_not() -> None:
    model = tiny_model().train()
    noisy = model.get_input_embeddings().register_forward_hook(
        lambda it, _, made: made + it.training * torch.rand_like(made)
    )
    assert published(model)
    noisy.remove()
    seeded = model.model.norm.register_forward_hook(
        lambda it, _, made: made + it.training * torch.rand(64, generator=torch.manual_seed(1))
    )
    before = torch.get_rng_state()
    assert published(model)
    assert before.equal(torch.get_rng_state())
    seeded.remove()
    model.lm_head.register_forward_hook(lambda it, _, made: made / 0.7 if it.training else made)
    with REFUSED():
        published(model)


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
    sound = prepare(heated(heat_up, 1), tmp_path)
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
    a_patch(model := tiny_model(), 1)
    model.config.hidden_act = "gelu"
    assert published(model)


CALLS = 0


def test_a_trial_leaves_no_trace() -> None:
    model, seen, total = tiny_model().train(), list[Any](), torch.zeros(())
    old, generator, lock = model.forward, torch.Generator(), threading.Lock()

    def forward(**given: Any) -> Any:
        global CALLS
        with lock:
            CALLS += 1
        seen.append((random.random(), np.random.rand(), torch.rand(1, generator=generator)))
        model.last = made = old(**given)
        total.add_(torch.rand(()))
        model.lm_head.weight.mean().backward()
        return made

    def draws() -> list[object]:
        states = torch.get_rng_state(), generator.get_state(), np.random.get_state()[1]  # type: ignore[index]
        return [random.getstate(), *(it.tolist() for it in states)]

    model.forward, before = forward, draws()
    assert published(model)
    assert (CALLS, seen, total, draws(), hasattr(model, "last")) == (0, [], 0, before, False)
    assert all(it.training for it in model.modules())
    assert all(it.grad is None for it in model.parameters())


def test_a_trial_rewinds_no_other_thread_s_random_numbers() -> None:
    model, drawn = tiny_model(), queue.SimpleQueue[Any]()

    def draw() -> None:
        drawn.put((random.random(), np.random.rand(), torch.rand(()).item()))

    with ThreadPoolExecutor() as pool:
        meanwhile = queue.SimpleQueue[Any]()
        meanwhile.put(draw)  # No walk looks into a queue.

        def hook(_: Any, __: Any, made: Any) -> Any:
            pool.submit(meanwhile.get_nowait()).result()
            meanwhile.put(lambda: None)
            return made

        model.lm_head.register_forward_hook(hook)
        assert published(model)
    draw()
    first, second = drawn.get_nowait(), drawn.get_nowait()
    assert not {*first} & {*second}


def test_a_trial_does_not_seed_the_trainer_s_generators() -> None:
    def hook(_: Any, __: Any, made: Any) -> Any:
        transformers.set_seed(3)
        return made

    (model := tiny_model()).lm_head.register_forward_hook(hook)
    random.seed(4)
    before = random.getstate()
    assert published(model) and random.getstate() == before


def test_replayed_choices_of_experts_are_not_judged(caplog: pytest.LogCaptureFixture) -> None:
    model = tiny_model("mixtral", num_local_experts=4)
    chosen = torch.tensor([[0, 1]] * 64)
    model.model.layers[0].mlp.gate.register_forward_hook(
        lambda _, __, made: (*made[:2], chosen[: len(made[0])])
    )
    assert published(model)
    assert "recorded for other tokens" in caplog.text
    caplog.clear()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a library's object is not copied")
def test_a_trial_puts_nothing_into_a_queue() -> None:
    model, seen = tiny_model(), queue.SimpleQueue[Any]()
    model.lm_head.register_forward_hook(lambda *call: seen.put(call[-1]))
    published(model)
    assert seen.empty()


@pytest.mark.xfail(strict=True, raises=BadWeights, reason="the slices keep their real values")
def test_code_may_keep_slices_of_a_weight() -> None:
    slices = (model := tiny_model()).lm_head.weight.chunk(2)
    model.lm_head.forward = lambda states: torch.cat([states @ it.T for it in slices], -1)
    assert published(model)


def with_a_kernel(heat: float) -> Any:
    def kernel(states: Any) -> Any:
        if not states.is_cuda:
            raise ValueError("it needs a GPU")
        return states / heat

    (model := tiny_model()).model.layers[0].mlp.forward = kernel
    return model


def test_code_that_cannot_be_tried_is_told_of_and_hides_no_other(
    caplog: pytest.LogCaptureFixture,
) -> None:
    model = with_a_kernel(1)
    assert published(model)
    assert "it needs a GPU" in caplog.text
    caplog.clear()
    steering(model, 0.7)
    with REFUSED():
        published(model)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no trial can run it")
def test_a_change_in_a_kernel_that_needs_a_gpu_is_refused(caplog: pytest.LogCaptureFixture) -> None:
    with caplog.at_level(logging.ERROR, "weightrelay"), REFUSED():
        published(with_a_kernel(0.7))


@pytest.mark.parametrize("shape", [(7, 5), (1200, 600), (30, 1100)])
def test_a_product_with_a_made_up_weight_is_the_plain_product(shape: tuple[int, int]) -> None:
    weight, rows = made_up("weight", shape), torch.randn(3, shape[1])
    with apart():
        made = torch.nn.functional.linear(rows, weight)
    assert torch.allclose(made, rows @ weight.contiguous().T, atol=1e-4)
