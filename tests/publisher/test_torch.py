import itertools
import tracemalloc
from pathlib import Path
from typing import Any, Self

import pytest

from tests.publisher.reading import bits_of, published, read, tensors_of
from weightrelay.errors import BadWeights
from weightrelay.publisher.extents import Extents
from weightrelay.publisher.ranks.ownership import make_plan
from weightrelay.publisher.ranks.replicas import extents_of
from weightrelay.publisher.tensors import Rows
from weightrelay.weights.layout import CHUNK_BYTES

pytest.importorskip("torch")
import torch
from safetensors import safe_open
from safetensors.torch import save_file
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper

FLOATS = torch.float64, torch.float32, torch.float16, torch.bfloat16


class Elsewhere(torch.Tensor):  # type: ignore[misc]
    """As on a device: it has no memory here, and its values come only by copies, which it lists."""

    __torch_function__ = torch._C._disabled_torch_function_impl

    def __new__(cls, values: Any, copies: list[int]) -> Self:
        options = {"strides": values.stride(), "dtype": values.dtype}
        self: Self = torch.Tensor._make_wrapper_subclass(cls, values.shape, **options)
        self.held, self.copies = values, copies
        return self

    @classmethod
    def __torch_dispatch__(cls, op: Any, _: Any, args: Any, kwargs: Any = None) -> Any:
        if op is torch.ops.aten.copy_.default:
            out, source = args
            source.copies.append(source.held.nbytes)
            return out.copy_(source.held)
        own, *rest = args
        result = op(own.held, *rest, **(kwargs or {}))
        assert op.is_view or result.nbytes <= CHUNK_BYTES, "the device has no room"
        return cls(result, own.copies)


class OnAFullDevice(Elsewhere):
    @classmethod
    def __torch_dispatch__(cls, op: Any, _: Any, args: Any, kwargs: Any = None) -> Any:
        if op is torch.ops.aten._to_copy.default:
            raise torch.OutOfMemoryError("the device is full")
        return super().__torch_dispatch__(op, _, args, kwargs)


def tied_model() -> Any:
    model = torch.nn.ModuleDict(
        {
            "embed": torch.nn.Embedding(50, 8),
            "module": torch.nn.Sequential(torch.nn.Linear(8, 8), torch.nn.BatchNorm1d(8)),
            "head": torch.nn.Linear(8, 50, bias=False),
        }
    )
    model.head.weight = model.embed.weight
    return model


@pytest.mark.parametrize(("given", "wanted"), list(itertools.permutations(FLOATS, 2)), ids=str)
def test_casts_round_as_torch_does(given: Any, wanted: Any) -> None:
    # Every sign and exponent, at and on either side of each tie.
    low = torch.tensor([0, 1, 0xFFF, 0x1000, 0x1001, 0x7FFF, 0x8000, 0x8001, 0xFFFF])
    bits = (torch.arange(-(1 << 15), 1 << 15)[:, None] << 16) | low
    values = bits.to(torch.int32).view(torch.float32).double()
    values = values[~values.isnan()]  # whose bits torch itself doesn't settle
    state = {"w": torch.cat([values, values * (1 + 2**-40)]).to(given)}
    assert published(state, wanted) == bits_of({"w": state["w"].to(wanted)})


def test_a_cast_needs_no_copy_of_the_whole() -> None:
    state = {"w": torch.randn(3000, 2000), "t": torch.randn(3000, 2000).T}
    with torch.profiler.profile(profile_memory=True) as profile:
        tracemalloc.start()
        tensors = tensors_of(state, torch.bfloat16)
        layout = make_plan([tensors.holdings]).layout
        for index in range(layout.chunk_count):
            tensors.places(Extents.whole(layout, [index]))
        _, peak_bytes = tracemalloc.get_traced_memory()
        tracemalloc.stop()
    assert peak_bytes + sum(max(it.cpu_memory_usage, 0) for it in profile.events()) < 4e6


@pytest.mark.parametrize("dtype", [None, torch.bfloat16], ids=str)
def test_views_are_published_as_their_values(dtype: Any) -> None:
    base = torch.randn(70, 130, 170)
    state = {"turned": base.permute(2, 0, 1), "gaps": base[3:, ::2, 5:], "one": base[1, 2, 3]}
    state |= {"spread": base[0, 0].expand(4000, 170), "none": base[:0]}
    assert published(state, dtype) == bits_of({k: v.to(dtype) for k, v in state.items()})


def test_tensors_on_a_device_cross_once_a_chunk_at_a_time_and_already_cast() -> None:
    state = {"w": torch.randn(1501, 1201), "t": torch.randn(9, 300_001).T, "one": torch.randn(())}
    copies: list[int] = []
    distant = {name: Elsewhere(tensor, copies) for name, tensor in state.items()}
    with pytest.raises(RuntimeError):
        distant["w"].numpy()
    assert published(distant, "bfloat16") == bits_of({k: v.bfloat16() for k, v in state.items()})
    assert max(copies) <= CHUNK_BYTES
    assert sum(copies) == sum(2 * tensor.numel() for tensor in state.values())


def test_what_a_device_has_no_room_to_cast_is_cast_on_the_host() -> None:
    masters = torch.randn(1501, 1201)
    distant = {"w": OnAFullDevice(masters, [])}
    assert published(distant, "bfloat16") == bits_of({"w": masters.bfloat16()})


def test_small_tensors_are_cast_many_at_a_time() -> None:
    state = {f"w{n:03}": torch.randn(n % 9, 5, dtype=FLOATS[n // 100]) for n in range(300)}
    state |= {"w050": torch.randn(700, 1000), "w150": torch.randn(7, 5).T, "w250": torch.randn(())}
    tensors = tensors_of(state, torch.bfloat16)
    extents = extents_of(tensors.holdings)
    expected = bits_of({name: it.bfloat16() for name, it in state.items()})
    assert read(tensors, extents) == b"".join(bits for *_, bits in expected.values())
    assert len([*tensors.reads(extents, memoryview(bytearray(extents.size_bytes)))]) < 20
    two = extents[:2]  # as when another rank borrows the ends of tensors
    ends = Extents(two.layout, two.chunks, two.offsets_bytes + 4, two.sizes_bytes - 4)
    assert read(tensors, ends) == expected["w001"][2][4:] + expected["w002"][2][4:]


def test_tied_weights_are_sent_once_under_their_first_name() -> None:
    model = tied_model()
    expected = bits_of(model.state_dict())
    del expected["head.weight"]
    assert published(model) == published(model.state_dict()) == expected


def test_tensors_that_only_share_a_buffer_or_their_values_are_not_tied() -> None:
    flat = torch.zeros(2, 4, 4)
    state = {"a": flat[0], "b": flat[1], "c": flat[0].T, "d": flat[0, :2], "e": flat[0].clone()}
    state |= {"f": flat[:0], "g": flat[:0]}
    assert published(state).keys() == state.keys()


def test_a_conjugate_or_negated_view_is_not_tied() -> None:
    z = torch.tensor([1 + 2j, 3 + 4j])
    state = {"a": z, "b": z.conj(), "c": z.imag, "d": z.conj().imag}
    assert published(state).keys() == state.keys()


def test_a_modules_buffers_keep_their_dtype() -> None:
    dtypes = {name: it[0] for name, it in published(tied_model(), torch.bfloat16).items()}
    assert dtypes["module.1.weight"] == "bfloat16"
    assert dtypes["module.1.running_var"] == "float32"
    assert dtypes["module.1.num_batches_tracked"] == "int64"


def test_wrappers_leave_no_trace_in_the_names() -> None:
    model = tied_model()
    expected, cast = published(model), published(model, torch.bfloat16)
    model.module[1] = checkpoint_wrapper(model.module[1])
    model.embed = torch.compile(model.embed, backend="eager")
    wrapped = torch.compile(torch.nn.DataParallel(model), backend="eager")
    assert "_orig_mod.module.embed._orig_mod.weight" in wrapped.state_dict()
    assert published(wrapped) == published(wrapped.state_dict()) == expected
    assert published(wrapped, torch.bfloat16) == cast


def test_tensors_without_their_values_are_refused() -> None:
    emptied = torch.nn.Linear(2, 2)
    emptied.weight.ds_id = 0
    for weights, words in [
        (torch.nn.Linear(2, 2, device="meta"), "meta device"),
        ({"w": torch.eye(3).to_sparse()}, "not a dense"),
        (emptied, "ZeRO-3"),
    ]:
        with pytest.raises(BadWeights, match=words):
            published(weights)


@pytest.mark.parametrize("left_bytes", [0, 396])
def test_a_tensor_whose_memory_was_freed_is_refused(left_bytes: int) -> None:
    flat, layer = torch.ones(100), torch.nn.Linear(10, 10)
    layer.weight.data = flat.view(10, 10)
    views = flat, flat[50:], flat.view(10, 10).T, Rows(flat, start=0, total=100)
    flat.untyped_storage().resize_(left_bytes)
    for weights in (layer, *({"weight": view} for view in views)):
        with pytest.raises(BadWeights, match="'weight' has been freed"):
            tensors_of(weights, None)


def test_a_name_with_no_tensor_is_refused() -> None:
    with pytest.raises(BadWeights, match="'bias' is None"):
        tensors_of({"weight": torch.ones(4), "bias": None}, None)
    assert list(published({"weight": torch.ones(4), "_extra_state": None})) == ["weight"]


def test_zeros_that_have_no_memory_are_published_as_zeros() -> None:
    zeros = torch._efficientzerotensor(100_000)
    assert published({"w": zeros}) == bits_of({"w": torch.zeros(100_000)})


def test_a_tensor_can_be_freed_once_it_is_published() -> None:
    published({"w": (weight := torch.ones(100))})
    assert weight.untyped_storage().resize_(0).nbytes() == 0


def test_the_scales_of_an_fp8_module_are_not_rounded() -> None:
    layer = torch.nn.Module()
    layer.weight = torch.nn.Parameter(torch.randn(4, 4).to(torch.float8_e4m3fn))
    layer.weight_scale_inv = torch.nn.Parameter(torch.rand(2, 2))
    for weights in (layer, layer.state_dict()):
        assert published(weights, torch.bfloat16) == bits_of(layer.state_dict())


def test_pairs_of_fp4_are_published_as_safetensors_saves_them(tmp_path: Path) -> None:
    packed = torch.randint(256, (1500, 1001), dtype=torch.uint8)
    pairs = packed.view(torch.float4_e2m1fn_x2)
    save_file({"w": pairs}, tmp_path / "w.safetensors")
    with safe_open(tmp_path / "w.safetensors", "pt") as file:
        saved = file.get_slice("w").get_dtype(), tuple(file.get_slice("w").get_shape())
    [holding] = tensors_of({"w": pairs}, torch.bfloat16).holdings
    assert (holding.dtype, holding.shape) == saved == ("F4", (1500, 2002))
    assert published({"w": pairs})["w"][2] == packed.numpy().tobytes()
    assert published({"w": pairs[::2, 5:]})["w"][2] == packed[::2, 5:].numpy().tobytes()

    shard = tensors_of({"w": Rows(pairs[700:], start=700, total=1500)}, None)
    assert read(shard, extents_of(shard.holdings)) == packed[700:].numpy().tobytes()
    for odd in pairs[0, 0], Rows(pairs[0], start=0, total=1001):
        with pytest.raises(BadWeights, match="along a last dimension"):
            published({"w": odd})


@pytest.mark.parametrize("as_numpy", [False, True])
def test_a_copy_that_a_device_has_yet_to_make_is_waited_for(
    monkeypatch: pytest.MonkeyPatch, as_numpy: bool
) -> None:
    """With a fake of four devices. The copy is queued on one that is not the current one."""
    host, waited_for = torch.zeros(8), set[int]()

    def synchronize(index: int) -> None:
        waited_for.add(index)
        if index == 2:
            host.fill_(1)

    fake = {
        "current_accelerator": lambda: torch.device("cpu"),
        "device_count": lambda: 4,
        "current_device_index": lambda: 0,
        "synchronize": synchronize,
        "current_stream": lambda: None,
    }
    for name, function in fake.items():
        monkeypatch.setattr(torch.accelerator, name, function)
    monkeypatch.delattr(torch.accelerator, "max_memory_reserved", raising=False)  # as before 2.9
    monkeypatch.setattr(torch.cpu, "max_memory_reserved", lambda it: it == 2, raising=False)
    weights = {"w": host.numpy() if as_numpy else host}
    assert published(weights) == bits_of({"w": torch.ones(8)})
    assert waited_for == {0, 2}
