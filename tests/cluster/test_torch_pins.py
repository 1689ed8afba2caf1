"""A program on a worker's host reads its pins as torch tensors."""

import contextlib
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import pytest

import weightrelay
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.weights.dtypes import DTYPES
from weightrelay.worker.attachment import Weights

pytest.importorskip("torch")
import torch
from safetensors.torch import load_file

NAMES = [*filter(None, (it.array_name for it in DTYPES.values())), "float4_e2m1fn_x2"]


@contextlib.contextmanager
def pinned(local: LocalCluster, version: int) -> Iterator[Weights]:
    """A busy machine may cut a worker off for a moment, so a refusal is waited out."""
    local.wait_for_version(version)
    worker, pins = weightrelay.attach(local.config_path, "us-worker-1"), list[Weights]()

    def pin() -> bool:
        with contextlib.suppress(weightrelay.Stale):
            pins.append(stack.enter_context(worker.pin()))
        return bool(pins)

    with contextlib.ExitStack() as stack:
        wait_until(pin, "a pin")
        assert pins[0].version == version
        yield pins[0]


def random_bits(name: str, rows: int, columns: int) -> Any:
    dtype = getattr(torch, name)
    shape = rows, columns * dtype.itemsize
    return torch.randint(2 if name == "bool" else 256, shape, dtype=torch.uint8).view(dtype)


def described(state: Mapping[str, Any]) -> dict[str, object]:
    def bits(tensor: Any) -> Any:
        return tensor.detach().view(getattr(torch, f"int{8 * tensor.itemsize}")).cpu().numpy()

    return {name: (it.dtype, it.shape, bits(it).tobytes()) for name, it in state.items()}


def _private_kb(path: Path) -> list[int]:
    """For each private mapping of the file, how much of it is a copy."""
    mappings = Path("/proc/self/smaps").read_text().split("VmFlags")
    own = (it for it in mappings if str(path) in it and " rw-p " in it)
    return [int(it.partition("\nAnonymous:")[2].split()[0]) for it in own]


def test_every_dtype_comes_as_it_was_published_and_nothing_is_copied(launch: Launch) -> None:
    state = {name: random_bits(name, 301, 77) for name in NAMES}
    state |= {"scalar": torch.tensor(1.5).bfloat16(), "empty": torch.empty(0, 3)}
    local = launch()
    with weightrelay.Publisher(local.config_path) as publisher:
        version = publisher.publish(state).number
    with pinned(local, version) as weights:
        assert described(weights.torch_tensors) == described(state)
        assert _private_kb(weights._path) == [0]
    assert _private_kb(weights._path) == []
    with pinned(local, version) as weights:
        pass
    with pytest.raises(weightrelay.PinRevoked, match="has ended"):
        _ = weights.torch_tensors


def test_a_write_reaches_neither_the_worker_nor_another_pin(launch: Launch) -> None:
    local, served = launch(), torch.nn.Linear(300, 200, dtype=torch.bfloat16)
    with weightrelay.Publisher(local.config_path) as publisher:
        for _ in range(3):  # The third is in the first one's buffer.
            state = torch.nn.Linear(300, 200, dtype=torch.bfloat16).state_dict()
            with pinned(local, version := publisher.publish(state).number) as weights:
                kept = weights.torch_tensors["weight"].fill_(7)
                assert (weights.torch_tensors["weight"] == 7).all()
                assert not (weights.tensors["weight"] == 7).any()
                with pinned(local, version) as other:
                    served.load_state_dict(other.torch_tensors)
            assert described(served.state_dict()) == described(state)
            assert (kept == 7).all()
            kept.fill_(7)  # Nor does a late one kill the program.


@pytest.mark.parametrize("from_file", [False, True])
def test_a_model_that_was_assigned_a_pin_s_tensors_keeps_that_version(
    launch: Launch, from_file: bool
) -> None:
    local, served = launch(), torch.nn.Linear(300, 200)
    states = [torch.nn.Linear(300, 200).state_dict() for _ in range(3)]
    with weightrelay.Publisher(local.config_path) as publisher:
        with pinned(local, publisher.publish(states[0]).number) as weights:
            served.load_state_dict(
                load_file(weights.folder / "model.safetensors")
                if from_file
                else weights.torch_tensors,
                assign=True,
            )
        for state in states[1:]:
            local.wait_for_version(publisher.publish(state).number)
    assert described(served.state_dict()) == described(states[0])


def test_a_revoked_pin_s_tensors_keep_no_deleted_buffer(launch: Launch) -> None:
    local = launch(settings=Settings(stop_timeout_s=0.1))
    with weightrelay.Publisher(local.config_path) as publisher:
        version = publisher.publish(torch.nn.Linear(300, 200).state_dict()).number
    with pytest.raises(weightrelay.PinRevoked), pinned(local, version) as weights:
        assert weights.torch_tensors["weight"].any()
        local.stop("us-worker-1")
        maps = Path("/proc/self/maps")
        wait_until(lambda: weights._path.stem not in maps.read_text(), "it to be unmapped")
