"""Patches of made-up engines, with one layout for each thing that real loaders do."""

import os
import threading
import weakref
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import torch

from tests.engines.patch_kit import (
    GrowingPatch,
    Update,
    bits_of,
    copy_of,
    differing,
    stage,
    step,
    swap,
)
from weightrelay.codec.torch_sums import sums_of
from weightrelay.integrations.patching import links, staging
from weightrelay.integrations.patching import patcher as patcher_module
from weightrelay.integrations.patching.devices import Accelerator, Host, threads
from weightrelay.integrations.patching.learning import Engine, learn, load_noise, write_through_map
from weightrelay.integrations.patching.links import NeedsFullLoad
from weightrelay.integrations.patching.patcher import Patcher, reserve
from weightrelay.integrations.patching.probes import CODES, Probes, disturbed
from weightrelay.integrations.weight_memory import storages_of

Tensors = Mapping[str, Any]
Layout = Callable[[Tensors], dict[str, Any]]  # from a checkpoint to an engine's tensors
SHAPES = {"q": (96, 80), "k": (32, 80), "stack": (4, 24, 40), "norm": (80,), "gain": ()}


@pytest.fixture(autouse=True)
def one_thread() -> Iterator[None]:
    before = torch.get_num_threads()
    torch.set_num_threads(1)
    yield
    torch.set_num_threads(before)


@pytest.fixture(params=[Host, Accelerator])
def device(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> None:
    """Runs a test with the native loops, and with the torch operations that a GPU would get."""
    monkeypatch.setattr(patcher_module, "device_of", request.param)


def checkpoint_of(dtype: Any = torch.bfloat16, shapes: Mapping[str, Any] = SHAPES) -> Tensors:
    random = torch.Generator().manual_seed(1)
    return {name: torch.randn(it, generator=random).to(dtype) for name, it in shapes.items()}


class Rank:
    """Its loader writes in place, as engines do for the sake of their CUDA graphs."""

    def __init__(self, layout: Layout, checkpoint: Tensors) -> None:
        self._layout = layout
        self.tensors = {
            name: it.clone(memory_format=torch.contiguous_format)
            for name, it in layout(checkpoint).items()
        }
        self.engine = Engine(lambda: storages_of(self.tensors), self.load)

    def load(self, checkpoint: Tensors) -> None:
        for name, it in self._layout(checkpoint).items():
            self.tensors[name].copy_(it)

    def differs_from(self, checkpoint: Tensors) -> list[str]:
        return differing(self.engine.storages(), Rank(self._layout, checkpoint).engine.storages())

    def patcher(self, checkpoint: Tensors, *handled: str, size_bytes: int = 1 << 22) -> Patcher:
        learned = learn(self.engine, checkpoint)
        self.reserved = reserve(size_bytes, "cpu")
        patcher = Patcher(self.engine, learned, self.reserved, handled)
        patcher.anchor()
        return patcher


def plain(tensors: Tensors) -> dict[str, Any]:
    return dict(tensors)


def _padded(it: Tensors) -> dict[str, Any]:
    room = torch.full((128, 88), 3.0).to(it["q"].dtype)
    room[8:104, :80] = it["q"]
    return {**it, "q": room}


def _bytes(tensor: Any) -> Any:
    return tensor.reshape(-1).view(torch.uint8)


_SHUFFLED = torch.randperm(96, generator=torch.Generator().manual_seed(1))
LAYOUTS: dict[str, Layout] = {
    "plain": plain,
    "fused": lambda it: {"all": torch.cat([it[name].reshape(-1) for name in it])},
    "interleaved": lambda it: {**it, "q": torch.stack([it["q"][:48], it["q"][48:]], 1)},
    "transposed": lambda it: {**it, "q": it["q"].t(), "stack": it["stack"].transpose(1, 2)},
    "padded": _padded,
    "parted by columns": lambda it: {**it, "q": it["q"][:, :30], "rest": it["q"][:, 30:]},
    "parted in turns": lambda it: {**it, "q": it["q"][:, ::2], "odd": it["q"][:, 1::2]},
    "parted by heads": lambda it: {
        **it,
        "q": it["q"].view(8, 12, 80)[:, :4],
        "v": it["q"].view(8, 12, 80)[:, 4:],
    },
    "replicated in one storage": lambda it: {**it, "k": torch.cat([it["k"]] * 3)},
    "copied to another": lambda it: {**it, "head": it["q"].t()},
    "experts apart": lambda it: {**it, "stack": it["stack"][:1], "others": it["stack"][1:]},
    "tiled": lambda it: {**it, "q": it["q"][_SHUFFLED].view(6, 16, 5, 16).permute(2, 0, 3, 1)},
    "in even tiles": lambda it: {
        **it,
        "q": it["q"].view(3, 2, 16, 20, 2, 2).permute(0, 3, 2, 4, 1, 5),
    },
    "packed into words": lambda it: {**it, "q": _bytes(it["q"].t()).view(torch.int32)},
}


@pytest.mark.usefixtures("device")
@pytest.mark.parametrize("dtype", ["bfloat16", "float16", "float32", "float8_e4m3fn"])
@pytest.mark.parametrize("layout", LAYOUTS)
def test_twenty_patches_give_the_bits_of_a_fresh_load(layout: str, dtype: str) -> None:
    checkpoint = checkpoint_of(getattr(torch, dtype))
    rank = Rank(LAYOUTS[layout], checkpoint)
    patcher = rank.patcher(checkpoint)
    assert not rank.differs_from(checkpoint)
    for seed in range(20):
        swap(patcher, step(checkpoint, seed, 0.1))
    assert not rank.differs_from(checkpoint)
    patcher.compare(checkpoint)


@pytest.mark.usefixtures("device")
@pytest.mark.parametrize("layout", LAYOUTS)
def test_storages_too_large_for_32_bits_get_wide_indices(
    layout: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(links, "_NARROW_CELLS", 3000)
    monkeypatch.setattr(links, "_BLOCK_CELLS", 500)
    checkpoint = checkpoint_of()
    rank = Rank(LAYOUTS[layout], checkpoint)
    swap(rank.patcher(checkpoint), step(checkpoint, 1, 0.5))
    assert not rank.differs_from(checkpoint)


def test_even_tiles_are_read_as_one_strided_view() -> None:
    """Learning reads all of a rank's memory several times, and an index for each cell is slow."""
    checkpoint = checkpoint_of()
    [link] = learn(Rank(LAYOUTS["in even tiles"], checkpoint).engine, checkpoint).links["q"]
    assert link.axes == (((3, 2560), (2, 2), (16, 8)), ((20, 128), (2, 4), (2, 1)))


def test_a_rank_reads_only_the_chunks_that_hold_its_rows(tmp_path: Path) -> None:
    old = checkpoint_of(shapes={"q": (2100, 1000)})  # Row 1049 begins in the third of five chunks.
    rank, new = Rank(lambda it: {"q": it["q"][1049:1500]}, old), copy_of(old)
    patcher = rank.patcher(old, "q", size_bytes=1 << 23)
    step(new, 1)
    patch = GrowingPatch(tmp_path / "patch", old, new, "")
    patch.publish()
    for start in patch.writer.published()[1][[0, 1, 3, 4]]:
        patch.memory[start] ^= 1
    with threads(2) as pool:
        patcher.begin(patch.writer).advance(pool)
    patcher.finish()
    patcher.exchange()
    assert not rank.differs_from(new)


@pytest.mark.usefixtures("device")
def test_fp8_and_its_scales_may_share_a_storage() -> None:
    checkpoint = {
        **checkpoint_of(torch.float32, {"scales": (3, 5)}),
        **checkpoint_of(torch.bfloat16, {"bias": (96,)}),
        **checkpoint_of(torch.float8_e4m3fn, {"q": (96, 80), "odd": (3,)}),
    }
    rank = Rank(lambda it: {"all": torch.cat([_bytes(it[n].t()) for n in it])}, checkpoint)
    patcher = rank.patcher(checkpoint)
    for seed in range(20):
        swap(patcher, step(checkpoint, seed, 0.3))
    assert not rank.differs_from(checkpoint)


def test_ranks_take_their_own_shards_and_together_cover_the_checkpoint() -> None:
    checkpoint, count = checkpoint_of(), 8

    def shard(at: int) -> Layout:
        return lambda it: {
            "qk": torch.cat([it["q"].chunk(count)[at], it["k"].chunk(2)[at // 4]]),
            "down": it["q"].chunk(count, 1)[at],
            "experts": it["stack"][at // 2].chunk(2, 1)[at % 2],
            **({"norm": it["norm"], "gain": it["gain"]} if at == count - 1 else {}),  # a last stage
        }

    ranks = [Rank(shard(at), checkpoint) for at in range(count)]
    given, barrier = [None] * count, threading.Barrier(count, timeout=120)

    def start(at: int) -> Patcher:
        def gather(own: Any) -> list[Any]:
            barrier.wait()
            given[at] = own
            barrier.wait()
            return list(given)

        ranks[at].engine = replace(ranks[at].engine, gather=gather)
        return ranks[at].patcher(checkpoint)

    with ThreadPoolExecutor(count) as pool:
        patchers = list(pool.map(start, range(count)))
    alone = learn(Rank(shard(0), checkpoint).engine, checkpoint)
    assert alone.unplaced == set(SHAPES)
    for seed in range(5):
        update = step(checkpoint, seed, 0.3)
        for patcher in patchers:
            swap(patcher, update)
    assert not any(rank.differs_from(checkpoint) for rank in ranks)


@pytest.mark.usefixtures("device")
def test_threads_stage_exchange_and_sum_many_blocks_at_once(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(staging, "_ROUND_BYTES", 3 << 20)
    monkeypatch.setattr(Host, "block_bytes", 1 << 20)
    checkpoint = checkpoint_of(shapes={"q": (7001, 701), "k": (3000, 701), "v": (3_000_001,)})
    rank = Rank(lambda it: {"qk": torch.cat([it["q"], it["k"]]).t(), "v": it["v"]}, checkpoint)
    patcher = rank.patcher(checkpoint, size_bytes=1 << 25)
    torch.set_num_threads(3)
    swap(patcher, step(checkpoint, 1, 0.1))
    assert not rank.differs_from(checkpoint)


def test_the_native_sums_are_torchs() -> None:
    random = torch.Generator().manual_seed(1)
    sizes = 1, 7, 32768, 32769, 8 * 32768, 9 * 32768 - 3, (9 << 20) + 12
    storages = [torch.randint(256, [it], generator=random, dtype=torch.uint8) for it in sizes]
    expected = torch.cat([sums_of(it) for it in storages]).numpy()
    assert np.array_equal(Host(reserve(0, "cpu")).sums(storages), expected)


def test_threads_leave_the_one_core_that_an_engine_has_pinned_its_own_to() -> None:
    cores = os.sched_getaffinity(0)

    def pinned() -> set[int]:
        os.sched_setaffinity(0, [min(cores)])
        with threads(2) as pool:
            return pool.submit(os.sched_getaffinity, 0).result()

    with ThreadPoolExecutor(1) as engine:
        assert engine.submit(pinned).result() >= cores


def test_tied_tensors_get_equal_probes_and_must_change_alike() -> None:
    checkpoint = dict(checkpoint_of(shapes={"q": (96, 80)}))
    checkpoint["head"] = checkpoint["q"]

    def tied(it: Tensors) -> dict[str, Any]:
        assert it["q"].equal(it["head"])
        return {"q": it["q"]}

    rank = Rank(tied, checkpoint)
    with pytest.raises(NeedsFullLoad, match="loader fails on a probe: AssertionError"):
        learn(rank.engine, checkpoint)
    patcher = Patcher(
        rank.engine, learn(rank.engine, checkpoint, {"head": "q"}), reserve(1 << 20, "cpu")
    )
    patcher.anchor()
    old = copy_of(checkpoint)
    step(checkpoint, 1, only=["q"])
    for head in old["q"], checkpoint["q"].roll(1), checkpoint["q"].clone():
        bits_of(head)[7] ^= head is not old["q"]
        with pytest.raises(NeedsFullLoad, match="head changes otherwise than q"):
            stage(patcher, Update(old, {**checkpoint, "head": head}))
    swap(patcher, Update(old, checkpoint))
    assert not rank.differs_from(checkpoint)


_SWIZZLE = torch.arange(80) ^ torch.arange(96)[:, None] % 4 * 4


def _with_one_cell_moved(it: Tensors) -> Any:
    """Neither element is in an anchor row or column, so only the noise can show this."""
    cross = Probes(checkpoint_of(), {}).crosses["q"]
    row = min(set(range(96)) - set(cross.rows))
    columns = sorted(set(range(80)) - set(cross.columns))[:2]
    moved = it["q"].clone()
    moved[row, columns] = moved[row, columns[::-1]]
    return moved


DERIVED: dict[str, Callable[[Tensors], Any]] = {
    "swizzled": lambda it: it["q"].gather(1, _SWIZZLE),
    "one cell moved": _with_one_cell_moved,
    "exponentiated": lambda it: -it["q"].float().exp(),
    "plus one": lambda it: it["q"] + 1,
    "requantized": lambda it: it["q"].to(torch.float8_e4m3fn),
    "rounded through half": lambda it: it["q"].half().bfloat16(),
    "clamped": lambda it: it["q"].clamp(-1e4, 1e4),
    "beside its sums": lambda it: torch.cat([it["q"], it["q"].amax(0, keepdim=True)]),
    "repeated very often": lambda it: it["norm"].repeat(40),
}


@pytest.mark.parametrize("kind", DERIVED)
def test_what_no_tables_describe_is_named_and_must_be_reloaded(kind: str) -> None:
    checkpoint = checkpoint_of()
    rank = Rank(lambda it: {**it, "q": DERIVED[kind](it)}, checkpoint)
    learned = learn(rank.engine, checkpoint)
    assert learned.derived == learned.unplaced == {"q"}
    assert not rank.differs_from(checkpoint)
    with pytest.raises(NeedsFullLoad, match="derives q from the weights"):
        rank.patcher(checkpoint)
    swap(rank.patcher(checkpoint, "q"), step(checkpoint, 1, 0.5))
    assert rank.differs_from(checkpoint) == ["q"]


def test_constants_are_neither_mapped_nor_derived_even_if_they_equal_the_marker() -> None:
    checkpoint, table = checkpoint_of(), torch.full((9,), CODES[2].marker, dtype=torch.int16)
    learned = learn(Rank(lambda it: {**it, "table": table}, checkpoint).engine, checkpoint)
    assert set(learned.sizes_bytes) == set(SHAPES) and not learned.derived


def test_a_change_to_a_hidden_tensor_or_to_indices_needs_a_full_load() -> None:
    checkpoint = {**checkpoint_of(), "order": torch.arange(80).flip(0)}
    rank = Rank(lambda it: {"q": it["q"][:, it["order"]], "k": it["k"][:20]}, checkpoint)
    patcher = rank.patcher(checkpoint)
    swap(patcher, step(checkpoint, 1, only=["q"]))
    assert not rank.differs_from(checkpoint)
    for name in "k", "norm", "order":
        bits_of((new := copy_of(checkpoint))[name])[0] += 1
        with pytest.raises(NeedsFullLoad, match=f"{name} has changed, and the engine keeps it"):
            stage(patcher, Update(checkpoint, new))


def test_the_trial_leaves_noise_in_a_copy_that_the_listing_lacks() -> None:
    checkpoint = checkpoint_of()
    rank = Rank(lambda it: {**LAYOUTS["tiled"](it), "hidden": it["k"]}, checkpoint)
    seen = {name: it for name, it in rank.tensors.items() if name != "hidden"}
    engine = Engine(lambda: storages_of(seen), rank.load)
    load_noise(engine, learned := learn(engine, checkpoint), checkpoint)
    write_through_map(engine, learned, checkpoint)
    assert rank.differs_from(checkpoint) == ["hidden"]


def test_probes_are_finite_and_never_all_in_memory() -> None:
    checkpoint = checkpoint_of(shapes={f"w{at}": (40, 40) for at in range(10)})
    rank, alive, counts = Rank(plain, checkpoint), list[Any](), []

    def load(tensors: Tensors) -> None:
        for name, it in tensors.items():
            assert it.isfinite().all()
            alive.extend([weakref.ref(it)] * (tensors is not checkpoint))
            counts.append(sum(ref() is not None for ref in alive))
            rank.tensors[name].copy_(it)

    assert not learn(replace(rank.engine, load=load), checkpoint).unplaced
    assert max(counts) == 1


def test_a_loader_that_writes_to_made_up_tensors_or_keeps_them_changes_no_others() -> None:
    checkpoint = checkpoint_of(shapes=dict.fromkeys("abc", (300, 300)))
    probes = Probes(checkpoint, {})
    for made in probes.noise(), disturbed(checkpoint):
        first = made["b"].clone()
        made["a"].zero_(), made["b"].zero_()
        assert made["b"].equal(first) and first.isfinite().all() and len(first.unique()) > 100
    assert not probes.noise()["a"].equal(probes.noise()["b"])
    last = probes.digits(probes.digit_count - 1)
    kept = last["a"][1:]  # A view keeps the whole matrix from being lent again.
    before, others = kept.clone(), [last["b"].data_ptr(), last["c"].data_ptr()]
    assert kept.equal(before) and others[0] == others[1]


class Case:
    """A rank with an old version loaded, and the changes that lead to the new one."""

    def __init__(self) -> None:
        self.old, self.new = checkpoint_of(), checkpoint_of()
        self.rank = Rank(LAYOUTS["transposed"], self.old)
        self.patcher = self.rank.patcher(self.old)
        self.update = step(self.new, 1, 0.3)

    def assert_recovers(self) -> None:
        self.patcher.undo()
        assert not self.rank.differs_from(self.old)
        swap(self.patcher, self.update)
        assert not self.rank.differs_from(self.new)


@pytest.fixture
def case(device: None) -> Case:
    return Case()


def test_staging_leaves_the_weights_alone_and_a_checked_patch_can_be_undone(case: Case) -> None:
    stage(case.patcher, case.update)
    assert not case.rank.differs_from(case.old)
    case.patcher.exchange()
    case.patcher.check()
    assert not case.rank.differs_from(case.new)
    case.assert_recovers()


@pytest.mark.parametrize("raises", [True, False])
def test_a_scatter_that_stops_halfway_is_noticed_and_undone(
    raises: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(patcher_module, "device_of", Accelerator)
    case = Case()
    scatter, calls = torch.Tensor.scatter_, []

    def halting(memory: Any, axis: int, cells: Any, values: Any) -> None:
        calls.append(len(cells))
        count = len(cells) // 2 if len(calls) == 2 else len(cells)
        scatter(memory, axis, cells[:count], values[:count])
        if raises and len(calls) == 2:
            raise RuntimeError("the device is lost")

    stage(case.patcher, case.update)
    monkeypatch.setattr(torch.Tensor, "scatter_", halting)
    with pytest.raises(NeedsFullLoad, match="device is lost" if raises else "checksum of"):
        case.patcher.exchange()
        case.patcher.check()
    with pytest.raises(NeedsFullLoad, match="not checked"):
        case.patcher.accept()
    assert case.rank.differs_from(case.old) and case.rank.differs_from(case.new)
    case.assert_recovers()


def test_a_list_that_is_applied_twice_is_noticed_and_undone(case: Case) -> None:
    swap(case.patcher, case.update)
    with pytest.raises(NeedsFullLoad, match="the rank has no patch"):
        case.patcher.exchange()
    stage(case.patcher, case.update)
    with pytest.raises(NeedsFullLoad, match="other values than the patch replaces"):
        case.patcher.exchange()
    with pytest.raises(NeedsFullLoad, match="checksum of"):
        case.patcher.check()
    case.patcher.undo()
    assert not case.rank.differs_from(case.new)


def test_a_missing_chunk_is_refused_before_the_pause(case: Case, tmp_path: Path) -> None:
    patch = GrowingPatch(tmp_path / "patch", *case.update, "")
    patch.publish(range(1, 5))
    with threads(1) as pool:
        case.patcher.begin(patch.writer).advance(pool)
    with pytest.raises(NeedsFullLoad, match="incomplete"):
        case.patcher.finish()
    with pytest.raises(NeedsFullLoad, match="is staging"):
        case.patcher.exchange()
    case.assert_recovers()


def test_only_a_comparison_shows_a_change_that_the_patch_lacks(case: Case) -> None:
    swap(case.patcher, Update(case.old, {**case.new, "k": case.old["k"]}))
    with pytest.raises(NeedsFullLoad, match="k differs from the checkpoint"):
        case.patcher.compare(case.new)
    with pytest.raises(NeedsFullLoad, match="no whole version"):
        stage(case.patcher, case.update)


def test_a_flipped_bit_in_an_unchanged_storage_needs_a_full_load(case: Case) -> None:
    bits_of(case.rank.tensors["k"])[77] ^= 0x100
    with pytest.raises(NeedsFullLoad, match="after the patch, the checksum of k is wrong"):
        swap(case.patcher, Update(case.old, {**case.new, "k": case.old["k"]}))
    with pytest.raises(NeedsFullLoad, match="after the undo, the checksum of k is wrong"):
        case.patcher.undo()
    with pytest.raises(NeedsFullLoad, match="no whole version"):
        stage(case.patcher, case.update)
    case.rank.load(case.old)
    case.patcher.anchor()
    case.assert_recovers()


def test_a_flipped_bit_in_the_reserve_is_noticed_and_undone(case: Case) -> None:
    stage(case.patcher, case.update)
    block = case.patcher._blocks[0]
    case.rank.reserved[block["start"] + block["count"] * block["index_bytes"]] ^= 1
    case.patcher.exchange()
    with pytest.raises(NeedsFullLoad, match="checksum of"):
        case.patcher.check()
    case.assert_recovers()


def test_a_storage_that_has_moved_or_gone_is_noticed(case: Case) -> None:
    case.rank.tensors["q"] = case.rank.tensors["q"].clone()
    with pytest.raises(NeedsFullLoad, match="checksum of q is wrong"):
        swap(case.patcher, case.update)
    case.assert_recovers()
    del case.rank.tensors["k"]
    with pytest.raises(NeedsFullLoad, match="k is no longer the memory"):
        case.patcher.anchor()


def test_nans_and_then_a_rollback_keep_every_bit(case: Case) -> None:
    odd = np.array([0x7FC0, 0xFFC1, 0x7F81, 0x7F80, 0xFF80, 0x8000, 0xFFFF, 1], np.uint16)
    checkpoint, places = checkpoint_of(), np.arange(len(odd)) * 901
    bits_of(checkpoint["q"])[places] = odd
    swap(case.patcher, Update(case.old, checkpoint))
    assert not case.rank.differs_from(checkpoint)
    case.patcher.compare(checkpoint)
    swap(case.patcher, Update(checkpoint, case.old))
    swap(case.patcher, Update(case.old, case.old))
    assert not case.rank.differs_from(case.old)


def test_changes_beyond_the_reserve_need_a_full_load(case: Case) -> None:
    patcher = case.rank.patcher(case.old, size_bytes=100)
    with pytest.raises(NeedsFullLoad, match="exceed the 100 bytes reserved"):
        stage(patcher, case.update)
    with pytest.raises(NeedsFullLoad):
        patcher.finish()
    assert not case.rank.differs_from(case.old)


@pytest.mark.parametrize("norm", [None, torch.zeros(81).bfloat16(), torch.zeros(40)])
def test_a_patch_of_another_layout_is_refused(case: Case, norm: Any) -> None:
    other = {name: it for name, it in {**case.old, "norm": norm}.items() if it is not None}
    with pytest.raises(NeedsFullLoad, match="norm is not the one that the map was learned for"):
        stage(case.patcher, Update(other, other))
    case.assert_recovers()
