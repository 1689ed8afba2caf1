"""Patches of made-up engines, with one layout for each thing that real loaders do."""

import threading
import weakref
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from typing import Any

import numpy as np
import pytest
import torch
from torch.overrides import TorchFunctionMode

from tests.engines.patch_kit import Batch, bits_of, differing, stage, step, swap
from weightrelay.integrations.patching import links
from weightrelay.integrations.patching.learning import Engine, learn, load_through_map
from weightrelay.integrations.patching.links import NeedsFullLoad
from weightrelay.integrations.patching.patcher import Patcher, reserve
from weightrelay.integrations.patching.probes import CODES, Probes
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
        patcher = Patcher(self.engine, learned, reserve(size_bytes, "cpu"), handled)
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
    "packed into words": lambda it: {**it, "q": _bytes(it["q"].t()).view(torch.int32)},
}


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


@pytest.mark.parametrize("dtype", ["u1", "u4", "i8"])
def test_a_link_selects_exactly_the_positions_in_its_box(dtype: str) -> None:
    random, numbers = np.random.default_rng(1), np.arange(256).reshape(32, 8)
    for _ in range(2000):
        top, bottom = np.sort(random.choice(33, 2, replace=False))
        left, right = np.sort(random.choice(9, 2, replace=False))
        rows, columns = np.full(32, links.ABSENT), np.full(8, links.ABSENT)
        rows[top:bottom], columns[left:right] = numbers[top:bottom, left], numbers[top, left:right]
        link = links.Linker().link("", torch.empty(256, dtype=torch.uint8), 1, rows, columns)
        positions = np.unique(random.integers(256, size=random.choice([1, 3, 300]))).astype(dtype)
        inside = np.intersect1d(positions, numbers[top:bottom, left:right])
        assert positions[link.select(positions)].tolist() == inside.tolist()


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
        batches = step(checkpoint, seed, 0.3)
        for patcher in patchers:
            swap(patcher, batches)
    assert not any(rank.differs_from(checkpoint) for rank in ranks)


def test_threads_may_stage_and_exchange_at_once() -> None:
    checkpoint = checkpoint_of(shapes={"q": (1000, 700), "k": (300, 700)})
    rank = Rank(lambda it: {"qk": torch.cat([it["q"], it["k"]]).t()}, checkpoint)
    patcher = rank.patcher(checkpoint, size_bytes=1 << 23)
    torch.set_num_threads(3)
    batches, staging = step(checkpoint, 1, 0.5), patcher.begin()
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda it: staging.add(*it), batches))
    patcher.finish(sum(len(it[1]) for it in batches))
    assert 3 < len(staging.blocks) < len(batches) / 4
    patcher.exchange()
    patcher.check()
    assert not rank.differs_from(checkpoint)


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
    [(_, places, old, new)] = batches = step({"q": checkpoint["q"]}, 1)
    with pytest.raises(NeedsFullLoad, match="head changes otherwise than q"):
        stage(patcher, [*batches, ("head", places, old, new[::-1])])
    swap(patcher, batches + [("head", places[it], old[it], new[it]) for it in np.s_[5:, :5]])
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
    swap(patcher, step({"q": checkpoint["q"]}, 1))
    assert not rank.differs_from(checkpoint)
    for name in "k", "norm", "order":
        old = bits_of(checkpoint[name])[:1]
        with pytest.raises(NeedsFullLoad, match=f"{name} has changed, and the engine keeps it"):
            stage(patcher, [(name, np.array([0]), old, old + 1)])


def test_the_trial_leaves_noise_in_a_copy_that_the_listing_lacks() -> None:
    checkpoint = checkpoint_of()
    rank = Rank(lambda it: {**LAYOUTS["tiled"](it), "hidden": it["k"]}, checkpoint)
    seen = {name: it for name, it in rank.tensors.items() if name != "hidden"}
    engine = Engine(lambda: storages_of(seen), rank.load)
    load_through_map(engine, learn(engine, checkpoint), checkpoint)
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


class Case:
    """A rank with an old version loaded, and the changes that lead to the new one."""

    def __init__(self) -> None:
        self.old, self.new = checkpoint_of(), checkpoint_of()
        self.rank = Rank(LAYOUTS["transposed"], self.old)
        self.patcher = self.rank.patcher(self.old)
        self.batches = step(self.new, 1, 0.3)

    def assert_recovers(self) -> None:
        self.patcher.undo()
        assert not self.rank.differs_from(self.old)
        swap(self.patcher, self.batches)
        assert not self.rank.differs_from(self.new)


@pytest.fixture
def case() -> Case:
    return Case()


def test_staging_leaves_the_weights_alone_and_a_checked_patch_can_be_undone(case: Case) -> None:
    stage(case.patcher, case.batches)
    assert not case.rank.differs_from(case.old)
    case.patcher.exchange()
    case.patcher.check()
    assert not case.rank.differs_from(case.new)
    case.assert_recovers()


@pytest.mark.parametrize("raises", [True, False])
def test_a_scatter_that_stops_halfway_is_noticed_and_undone(
    case: Case, raises: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    scatter, calls = torch.Tensor.scatter_, []

    def halting(memory: Any, axis: int, cells: Any, values: Any) -> None:
        calls.append(len(cells))
        count = len(cells) // 2 if len(calls) == 2 else len(cells)
        scatter(memory, axis, cells[:count], values[:count])
        if raises and len(calls) == 2:
            raise RuntimeError("the device is lost")

    stage(case.patcher, case.batches)
    monkeypatch.setattr(torch.Tensor, "scatter_", halting)
    with pytest.raises(NeedsFullLoad, match="device is lost" if raises else "checksum of"):
        case.patcher.exchange()
        case.patcher.check()
    with pytest.raises(NeedsFullLoad, match="not checked"):
        case.patcher.accept()
    assert case.rank.differs_from(case.old) and case.rank.differs_from(case.new)
    case.assert_recovers()


def test_a_list_that_is_applied_twice_is_noticed_and_undone(case: Case) -> None:
    swap(case.patcher, case.batches)
    with pytest.raises(NeedsFullLoad, match="the rank has no patch"):
        case.patcher.exchange()
    stage(case.patcher, case.batches)
    with pytest.raises(NeedsFullLoad, match="other values than the patch replaces"):
        case.patcher.exchange()
    with pytest.raises(NeedsFullLoad, match="checksum of"):
        case.patcher.check()
    case.patcher.undo()
    assert not case.rank.differs_from(case.new)


def test_a_batch_that_is_sent_and_counted_twice_is_noticed_and_undone(case: Case) -> None:
    with pytest.raises(NeedsFullLoad, match=r"checksum of|other values"):
        swap(case.patcher, [*case.batches, case.batches[0]])
    case.assert_recovers()


def test_a_missing_change_is_refused_before_the_pause(case: Case) -> None:
    (name, *columns), *others = case.batches
    fewer: list[Batch] = [(name, columns[0][1:], columns[1][1:], columns[2][1:]), *others]
    staging = case.patcher.begin()
    for batch in fewer:
        staging.add(*batch)
    with pytest.raises(NeedsFullLoad, match="changes have arrived"):
        case.patcher.finish(sum(len(it[1]) for it in case.batches))
    with pytest.raises(NeedsFullLoad, match="is staging"):
        case.patcher.exchange()

    swap(case.patcher, fewer)  # If the sender's count lacks it too, only a comparison can tell.
    with pytest.raises(NeedsFullLoad, match=f"{name} differs from the checkpoint"):
        case.patcher.compare(case.new)
    with pytest.raises(NeedsFullLoad, match="no whole version"):
        case.patcher.begin()


def test_a_flipped_bit_in_an_unchanged_storage_needs_a_full_load(case: Case) -> None:
    bits_of(case.rank.tensors["k"])[77] ^= 0x100
    with pytest.raises(NeedsFullLoad, match="after the patch, the checksum of k is wrong"):
        swap(case.patcher, [it for it in case.batches if it[0] != "k"])
    with pytest.raises(NeedsFullLoad, match="after the undo, the checksum of k is wrong"):
        case.patcher.undo()
    with pytest.raises(NeedsFullLoad, match="no whole version"):
        case.patcher.begin()
    case.rank.load(case.old)
    case.patcher.anchor()
    case.assert_recovers()


def test_a_flipped_bit_in_the_reserve_is_noticed_and_undone(case: Case) -> None:
    staging = case.patcher.begin()
    for batch in case.batches:
        staging.add(*batch)
    case.patcher.finish(sum(len(it[1]) for it in case.batches))
    with torch.inference_mode():
        staging.blocks[0].values[0] ^= 1
    case.patcher.exchange()
    with pytest.raises(NeedsFullLoad, match="checksum of"):
        case.patcher.check()
    case.assert_recovers()


def test_a_storage_that_has_moved_or_gone_is_noticed(case: Case) -> None:
    case.rank.tensors["q"] = case.rank.tensors["q"].clone()
    with pytest.raises(NeedsFullLoad, match="checksum of q is wrong"):
        swap(case.patcher, case.batches)
    case.assert_recovers()
    del case.rank.tensors["k"]
    with pytest.raises(NeedsFullLoad, match="k is no longer the memory"):
        case.patcher.anchor()


def test_nans_and_then_a_rollback_keep_every_bit(case: Case) -> None:
    odd = np.array([0x7FC0, 0xFFC1, 0x7F81, 0x7F80, 0xFF80, 0x8000, 0xFFFF, 1], np.uint16)
    checkpoint, places = checkpoint_of(), np.arange(len(odd)) * 901
    old = bits_of(checkpoint["q"])[places]
    bits_of(checkpoint["q"])[places] = odd
    swap(case.patcher, [("q", places, old, odd)])
    assert not case.rank.differs_from(checkpoint)
    case.patcher.compare(checkpoint)
    swap(case.patcher, [("q", places, odd, old)])
    swap(case.patcher, [])
    assert not case.rank.differs_from(case.old)


def test_changes_beyond_the_reserve_need_a_full_load(case: Case) -> None:
    patcher = case.rank.patcher(case.old, size_bytes=100)
    with pytest.raises(NeedsFullLoad, match="exceed the 100 bytes reserved"):
        stage(patcher, case.batches)
    with pytest.raises(NeedsFullLoad):
        patcher.finish(sum(len(it[1]) for it in case.batches))
    assert not case.rank.differs_from(case.old)


@pytest.mark.parametrize(
    ("name", "places", "dtype", "reason"),
    [
        ("other", [1, 2], "u2", "not in the layout"),
        ("norm", [1, 2], "u4", "two values of 2 bytes"),
        ("norm", [1, 2, 3], "u2", "two values of 2 bytes"),
        *(("norm", it, "u2", "don't ascend") for it in ([2, 1], [1, 1], [-1, 2], [1, 80])),
    ],
)
def test_a_bad_batch_voids_its_patch(
    case: Case, name: str, places: list[int], dtype: str, reason: str
) -> None:
    staging = case.patcher.begin()
    with pytest.raises(NeedsFullLoad, match=reason):
        staging.add(name, np.array(places), np.zeros(2, dtype), np.ones(2, dtype))
    with pytest.raises(NeedsFullLoad, match=reason):
        case.patcher.finish(0)
    case.assert_recovers()


def test_a_late_batch_of_an_abandoned_patch_is_refused(case: Case) -> None:
    abandoned = case.patcher.begin()
    stage(case.patcher, case.batches)
    with pytest.raises(NeedsFullLoad, match="abandoned"):
        abandoned.add(*case.batches[0])
    case.assert_recovers()


def test_the_reserve_is_not_reused_while_a_batch_is_being_staged(case: Case) -> None:
    class Interrupting(TorchFunctionMode):  # type: ignore[misc]
        def __torch_function__(self, op: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
            case.patcher.anchor()  # A full load may come meanwhile.
            with pytest.raises(NeedsFullLoad, match="still being staged"):
                case.patcher.begin()
            return op(*args, **(kwargs or {}))

    staging = case.patcher.begin()
    with Interrupting():
        staging.add(*case.batches[0])
    case.assert_recovers()
