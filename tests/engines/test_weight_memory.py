"""The listing of a model's memory, and its checksums."""

import itertools
from dataclasses import dataclass
from functools import partial
from typing import Any

import pytest
import torch

from weightrelay.codec.torch_sums import ROW_WORDS, sums_of
from weightrelay.integrations.weight_memory import (
    Listing,
    checksum,
    layer_of,
    storages_of,
)


@dataclass(slots=True)
class Kernel:
    scales: Any
    owner: Any = None

    def run(self) -> None:
        pass


def test_copies_are_found_in_closures_and_kernel_objects_and_each_storage_once() -> None:
    model = torch.nn.Sequential(torch.nn.Linear(4, 4, bias=False), torch.nn.Linear(4, 4))
    first, second, packed = model[0], model[1], torch.ones(3)
    first.view, first.kv_cache = second.weight.t()[1:], [torch.ones(9)]
    first.multiply = lambda given: given @ packed
    first.bound = partial(Kernel(torch.ones(2), first).run)
    second.kernels = {"fast": [kernel := Kernel(torch.ones(5))]}
    kernel.owner, second.blank = kernel, torch.ones(2, device="meta")

    tensors = Listing((__name__,), skipped=("kv_cache",)).tensors_of(model)
    assert tensors["0.view"] is first.view
    assert {name: len(it) for name, it in storages_of(tensors).items()} == {
        **{"0.weight": 64, "1.weight": 64, "1.bias": 16},
        **{"0.multiply.packed": 12, "0.bound.func.self.scales": 8, "1.kernels.fast.0.scales": 20},
    }
    storages_of(tensors)["0.multiply.packed"].zero_()
    assert not packed.any()
    assert "1.kernels.fast.0.scales" not in Listing(("",), (__name__,)).tensors_of(model)


def test_no_two_or_three_flips_cancel_in_a_checksum() -> None:
    """Each of these is the top bit of a word, and any two such cancel in a plain sum."""
    sound = torch.ones(2 * 4 * ROW_WORDS + 8, dtype=torch.bfloat16)
    places = [4 * (row * ROW_WORDS + column) + 3 for row in range(3) for column in range(2)]
    for flips in [*itertools.combinations(places, 2), *itertools.combinations(places, 3)]:
        (rotten := sound.clone())[list(flips)] *= -1
        assert checksum(rotten) != checksum(sound)


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float8_e4m3fn, torch.int32, torch.bool])
def test_a_checksum_covers_a_views_own_elements_and_no_others(dtype: Any) -> None:
    whole = torch.ones(7, 5).to(dtype)
    for view in whole.t(), whole[1:], whole[:, 1:3], whole[2, 1], whole[2:3, 1]:
        before = checksum(view)
        assert before == checksum(view.clone())
        whole[2, 1] = 0
        assert checksum(view) != before
        whole[2, 1] = 1


def test_a_list_of_changes_predicts_the_sums() -> None:
    random = torch.Generator().manual_seed(1)
    cells = torch.randint(1 << 16, [3 * 4 * ROW_WORDS + 5], generator=random)
    places = torch.randperm(len(cells), generator=random)[:500]
    new = torch.randint(1 << 16, [500], generator=random)
    predicted, added = sums_of(cells.to(torch.uint16)), (new - cells[places]) << places % 4 * 16
    predicted.index_add_(0, places // 4 % ROW_WORDS, added)
    predicted.index_add_(0, ROW_WORDS + places // 4 // ROW_WORDS, added)
    cells[places] = new
    assert sums_of(cells.to(torch.uint16)).equal(predicted)


def test_a_path_names_its_innermost_layer() -> None:
    model = torch.nn.Sequential(torch.nn.Sequential(torch.nn.Linear(2, 2)))
    paths = "0.0.weight", "0.kernel.0.scales", "table"
    assert [layer_of(model, it) for it in paths] == ["0.0", "0", ""]
