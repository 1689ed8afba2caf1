"""Every collective is made on a device for which the process group has a backend.

The meta device stands in for a GPU, and the tensors are torch's fake ones, which have no values.
"""

from collections.abc import Callable, Iterator
from typing import Any

import pytest

from weightrelay.errors import BadWeights

pytest.importorskip("torch")
import torch
from torch._subclasses import FakeTensorMode
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.tensor import DTensor, Shard
from torch.testing._internal.distributed.fake_pg import FakeStore

from weightrelay.publisher import Ranks
from weightrelay.publisher.stream.pairs import Pairs
from weightrelay.publisher.torch.shards import own_part, whole

READS: list[Callable[[Any], Any]] = [whole, lambda it: own_part("weight", it).array]


@pytest.fixture
def collectives(monkeypatch: pytest.MonkeyPatch) -> Iterator[list[str]]:
    """Yield the devices of the collectives that one of two ranks makes, with no CPU backend."""
    devices, redistribute = list[str](), DTensor.redistribute

    def noting(tensor: Any, *args: Any, **more: Any) -> Any:
        devices.append(tensor.to_local().device.type)
        return redistribute(tensor, *args, **more)

    monkeypatch.setattr(DTensor, "redistribute", noting)
    torch.distributed.init_process_group("meta:fake", store=FakeStore(), rank=0, world_size=2)
    yield devices
    torch.distributed.destroy_process_group()


def in_host_memory(mesh: Any) -> Any:
    tensor = DTensor.from_local(torch.empty(6, 4), mesh, [Shard(1)])
    return DTensor(torch.empty(6, 4), tensor._spec, requires_grad=False)  # as FSDP2 offloads


@pytest.mark.parametrize(("read", "shape"), list(zip(READS, [(6, 8), (3, 8)], strict=True)))
def test_an_offloaded_shard_is_exchanged_on_its_mesh_s_device(
    collectives: list[str], read: Any, shape: tuple[int, int]
) -> None:
    mesh = DeviceMesh.from_group(torch.distributed.group.WORLD, "meta")
    with FakeTensorMode(allow_non_fake_inputs=True):
        made = read(in_host_memory(mesh))
    assert (collectives, made.device.type, made.shape) == (["meta"], "cpu", shape)


@pytest.mark.parametrize("read", READS)
def test_a_mesh_that_has_no_backend_is_refused(collectives: list[str], read: Any) -> None:
    mesh = DeviceMesh.from_group(torch.distributed.group.WORLD, "cpu")
    with pytest.raises(BadWeights, match="cpu:gloo"):
        read(in_host_memory(mesh))
    assert not collectives


def test_a_stream_s_dtensors_are_checked_and_it_enters_no_collective(
    collectives: list[str],
) -> None:
    def take(ranks: int, members: list[int], dim: int) -> Pairs:
        mesh = DeviceMesh("cpu", members, _init_backend=False)
        tensor = DTensor.from_local(torch.ones(4, 4), mesh, [Shard(dim)], run_check=False)
        pairs = Pairs(Ranks(0, ranks, "a:1"), is_replicated=False)
        assert len(pairs.parts_of(("w", tensor))[0]) == (0 in members)
        return pairs

    assert not take(2, [0, 1], 0).elsewhere
    assert take(2, [1], 0).elsewhere == {"w"}
    for members in [0, 1], [1]:
        with pytest.raises(BadWeights, match="spread over 2 ranks"):
            take(1, members, 0)
    with pytest.raises(BadWeights, match="must exchange"):
        take(2, [0, 1], 1)
    assert not collectives
