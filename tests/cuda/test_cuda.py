"""A trainer on a GPU publishes to a real cluster, and the worker's bits are compared with torch's.

It needs one CUDA device that nothing else uses, since one test fills its memory.
"""

import contextlib
import copy
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import peft
import pytest
import torch
import transformers
from safetensors.torch import load_file
from torch.distributed.fsdp import CPUOffloadPolicy, OffloadPolicy, fully_shard

import weightrelay
from tests.cluster.test_torch_pins import NAMES, described, pinned, random_bits
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster

DEVICE, BF16, THREADS = "cuda", torch.bfloat16, 8

Served = Callable[..., dict[str, Any]]


@pytest.fixture(scope="module")
def served(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Served]:
    """Publishes, and loads the worker's tensors onto the GPU. `then` runs as `submit` returns."""

    def publish(weights: Any, then: Callable[[], object] = int, **options: Any) -> dict[str, Any]:
        submitted = publisher.submit(weights, new_layout=True, **options)
        then()
        with pinned(local, submitted.result().number) as pin:
            return {name: it.to(DEVICE, copy=True) for name, it in pin.torch_tensors.items()}

    with (
        LocalCluster(tmp_path_factory.mktemp("cluster"), 1, 1, Settings(cutoff_s=2.4)) as local,
        weightrelay.Publisher(local.config_path, threads=THREADS) as publisher,
    ):
        yield publish


def differing(one: dict[str, Any], other: dict[str, Any]) -> list[str]:
    ours, theirs = described(one), described(other)
    return [name for name in ours | theirs if ours.get(name) != theirs.get(name)]


def model_of(kind: str = "llama", **settings: Any) -> Any:
    settings |= {"hidden_size": 1024, "intermediate_size": 3584, "vocab_size": 8003}
    settings |= {"num_hidden_layers": 2, "num_attention_heads": 8, "num_key_value_heads": 2}
    with torch.device(DEVICE):
        config = transformers.AutoConfig.for_model(kind, **settings)
        return transformers.AutoModelForCausalLM.from_config(config, dtype=torch.float32)


def backward(model: Any) -> None:
    ids = torch.randint(8000, (2, 16), device=DEVICE)
    model(ids, labels=ids).loss.backward()


def rounded(model: Any) -> dict[str, Any]:
    return {name: it.to(BF16, copy=True) for name, it in model.state_dict().items()}


def stall() -> None:
    """Queues over a second of work on the current stream."""
    torch.cuda._sleep(3_000_000_000)


def test_every_dtype_in_every_kind_of_view(served: Served) -> None:
    state: dict[str, Any] = {}
    for name in NAMES:
        it = random_bits(name, 1001, 1103).to(DEVICE)
        views = [it, it.T, it[1::2, 3::3], it[:1].expand(700, -1), it[2, 3:4], it[:0]]
        views.append(it.view(13, 77, -1).permute(2, 0, 1))
        state |= {f"{name}.{number}": view for number, view in enumerate(views)}
    assert not differing(served(state), state)


@pytest.mark.parametrize("dtype", [BF16, torch.float16], ids=str)
def test_a_cast_gives_the_bits_that_it_gives_on_a_cpu(served: Served, dtype: Any) -> None:
    state = {
        "any": random_bits("float32", 2048, 2048).nan_to_num(0.0, torch.inf, -torch.inf),
        "ties": (torch.arange(1 << 16) << 16 | 0x8000).int().view(torch.float32).nan_to_num(0.0),
        "double": torch.randn(1 << 22, dtype=torch.float64),
    }
    got = served({name: it.to(DEVICE) for name, it in state.items()}, dtype=dtype)
    assert not differing(got, {name: it.to(dtype) for name, it in state.items()})


def test_fused_experts_are_published_as_they_are_saved(served: Served, tmp_path: Path) -> None:
    model = model_of("qwen3_moe", moe_intermediate_size=384, num_experts=8)
    model.save_pretrained(tmp_path)
    assert not differing(served(model), load_file(tmp_path / "model.safetensors"))


@pytest.mark.parametrize("submits_there", [False, True])
def test_steps_on_a_side_stream_before_and_after_submit(
    served: Served, submits_there: bool
) -> None:
    model, side = model_of(), torch.cuda.Stream()
    optimizer = torch.optim.AdamW(model.parameters(), 1e-3, fused=True)
    backward(model)
    optimizer.step()  # The first allocates and loads kernels, which may wait for the device.
    served(model, dtype=BF16)

    def step() -> None:
        with torch.cuda.stream(side):
            optimizer.step()

    with torch.cuda.stream(side):
        stall()
        optimizer.step()
        expected = rounded(model)
    assert not side.query()
    with torch.cuda.stream(side if submits_there else None):
        assert not differing(served(model, then=step, dtype=BF16), expected)


def test_a_copy_to_the_host_that_is_still_queued_is_waited_for(served: Served) -> None:
    state = rounded(model_of())
    host = {name: torch.zeros(it.shape, dtype=BF16, pin_memory=True) for name, it in state.items()}
    stall()
    for name, tensor in host.items():
        tensor.copy_(state[name], non_blocking=True)
    assert not tensor.any()
    assert not differing(served(host), state)


def test_merged_lora_has_the_bits_that_it_has_on_a_cpu_even_under_tf32(
    served: Served, request: pytest.FixtureRequest
) -> None:
    torch.set_float32_matmul_precision("high")
    request.addfinalizer(lambda: torch.set_float32_matmul_precision("highest"))
    settings = peft.LoraConfig(r=16, target_modules="all-linear", init_lora_weights=False)
    model = peft.get_peft_model(model_of(), settings)
    expected = served(copy.deepcopy(model).cpu(), merge_lora=True)
    assert not differing(served(model, merge_lora=True), expected)


@pytest.mark.parametrize("dtype", [None, BF16], ids=str)
def test_fp8_has_the_bits_that_it_has_on_a_cpu(served: Served, dtype: Any) -> None:
    model = model_of("qwen3_moe", moe_intermediate_size=384, num_experts=8)
    got = served(model, dtype=dtype, quantize="fp8_block")
    assert any(it.dtype == torch.float8_e4m3fn for it in got.values())
    assert not differing(got, served(model.cpu(), dtype=dtype, quantize="fp8_block"))


def test_a_cast_takes_a_chunk_of_the_gpus_memory_for_each_thread(served: Served) -> None:
    model, peaks_bytes = model_of(), []
    torch.cuda.reset_peak_memory_stats()
    held_bytes = torch.cuda.memory_allocated()
    served(model, then=lambda: peaks_bytes.append(torch.cuda.max_memory_allocated()), dtype=BF16)
    assert peaks_bytes[0] - held_bytes <= THREADS << 20


def test_masters_are_cast_though_the_gpu_is_full(served: Served) -> None:
    expected, filler = rounded(model := model_of()), []
    for bits in range(33, 8, -4):
        with contextlib.suppress(torch.OutOfMemoryError):
            while True:
                filler.append(torch.empty(1 << bits, dtype=torch.uint8, device=DEVICE))
    try:
        assert not differing(served(model, then=filler.clear, dtype=BF16), expected)
    finally:
        filler.clear()
        torch.cuda.empty_cache()


@pytest.mark.parametrize("offload", [OffloadPolicy, CPUOffloadPolicy])
def test_fsdp2_on_one_rank(served: Served, offload: Any, request: pytest.FixtureRequest) -> None:
    store = torch.distributed.HashStore()
    torch.distributed.init_process_group("nccl", store=store, rank=0, world_size=1)
    request.addfinalizer(torch.distributed.destroy_process_group)
    model = model_of()
    for part in (*model.model.layers, model):
        fully_shard(part, offload_policy=offload())
    backward(model)
    torch.optim.AdamW(model.parameters(), 1e-3).step()
    got = served(model, dtype=BF16)
    assert not differing(got, {name: it.to_local() for name, it in rounded(model).items()})


def test_lora_is_merged_under_cpu_offload_with_nccl_alone(
    served: Served, request: pytest.FixtureRequest
) -> None:
    store = torch.distributed.HashStore()
    torch.distributed.init_process_group("nccl", store=store, rank=0, world_size=1)
    request.addfinalizer(torch.distributed.destroy_process_group)
    settings = peft.LoraConfig(r=16, target_modules="all-linear", init_lora_weights=False)
    expected = served(model := peft.get_peft_model(model_of(), settings), merge_lora=True)
    fully_shard(model, offload_policy=CPUOffloadPolicy())
    assert not differing(served(model, merge_lora=True), expected)
