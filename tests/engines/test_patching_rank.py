"""The sequence that an engine calls, on made-up engines and with a worker's real patch files."""

import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest
import torch

from tests.engines.patch_kit import GrowingPatch, bits_of, copy_of, step
from tests.engines.test_patching import (
    LAYOUTS,
    SHAPES,
    Layout,
    Rank,
    checkpoint_of,
    one_thread,
    plain,
)
from weightrelay.integrations.patching.patcher import reserve
from weightrelay.integrations.patching.rank import PatchingRank
from weightrelay.integrations.weight_memory import checksum
from weightrelay.worker.engine import PatchFile

__all__ = ["one_thread"]


class Server:
    """Ranks that hold version "0" of a checkpoint, and gather through a barrier."""

    def __init__(self, folder: Path, layouts: Sequence[Layout] = (plain,)) -> None:
        self.path, self.weights, self.number = folder / "patch", dict(checkpoint_of()), 0
        self.ranks = [Rank(it, self.weights) for it in layouts]
        given: list[Any] = [None] * len(layouts)
        barrier = threading.Barrier(len(layouts), timeout=120)

        def patching(at: int) -> PatchingRank:
            def gather(own: Any) -> list[Any]:
                barrier.wait()
                given[at] = own
                barrier.wait()
                return list(given)

            engine = replace(self.ranks[at].engine, gather=gather)
            return PatchingRank(engine, reserve(1 << 20, "cpu"))

        self.patching = [patching(at) for at in range(len(layouts))]

    def call(self, method: Callable[[PatchingRank], Any]) -> Any:
        """Returns the answer, on which all ranks must agree."""
        with ThreadPoolExecutor(len(self.ranks)) as pool:
            [answer] = set(pool.map(method, self.patching))
        return answer

    def start(self, *handled: str) -> "Server":
        assert not self.call(lambda it: it.learn(self.weights, handled=lambda _: handled))
        self.call(lambda it: it.anchor("0"))
        return self

    def next_patch(self, **options: Any) -> GrowingPatch:
        self.next = copy_of(self.weights)
        step(self.next, self.number, 0.2)
        return GrowingPatch(self.path, self.weights, self.next, str(self.number), **options)

    def swap(self, patch: PatchFile, **options: Any) -> str:
        failure: str = self.call(lambda it: it.swap(patch, str(self.number + 1), **options))
        if not failure:
            self.weights, self.number = self.next, self.number + 1
        return failure

    def is_exact(self) -> bool:
        return not any(it.differs_from(self.weights) for it in self.ranks)

    def assert_recovers(self) -> None:
        assert self.is_exact()
        assert not self.swap(self.next_patch().publish()) and self.is_exact()


_HALVES: list[Layout] = [
    lambda it: {**it, "q": it["q"][:, :40].t()},
    lambda it: {"q": it["q"][:, 40:], "k": it["k"]},
]


@pytest.fixture
def server(tmp_path: Path) -> Server:
    return Server(tmp_path, _HALVES).start()


def test_ranks_stage_a_patch_while_it_grows_and_then_swap_it(server: Server) -> None:
    for _ in range(20):
        patch = server.next_patch()
        server.call(lambda it: it.stage(patch.file))  # noqa: B023
        patch.publish([3, 0])
        assert server.call(lambda it: it.is_staging) and server.is_exact()
        patch.publish([1, 2, 4])
        assert not server.swap(patch.file) and server.is_exact()
    for rank, patching in zip(server.ranks, server.patching, strict=True):
        assert patching.checksums() == {n: checksum(it) for n, it in rank.engine.storages().items()}


def test_a_staged_patch_survives_a_repeat_and_a_patch_of_another_base(server: Server) -> None:
    patch = server.next_patch().publish()
    server.call(lambda it: it.stage(patch))
    while any(it.is_staging for it in server.patching):
        threading.Event().wait(0.001)
    server.path.unlink()
    server.call(lambda it: it.stage(patch))
    server.call(lambda it: it.stage(replace(patch, identity=1, base_hash="other")))
    assert not server.swap(patch) and server.is_exact()


def test_a_patch_that_is_never_committed_gives_way_to_the_next(server: Server) -> None:
    abandoned = server.next_patch()
    server.call(lambda it: it.stage(abandoned.file))
    abandoned.publish([0, 1])
    server.assert_recovers()
    assert "another version" in server.swap(abandoned.file)


@pytest.mark.parametrize(
    "reason", ["incomplete", "replaced", "No such file", "damaged", "too much of"]
)
def test_a_patch_that_cannot_be_read_writes_nothing(server: Server, reason: str) -> None:
    patch = server.next_patch(record_limit_bytes=100 if reason == "too much of" else 1 << 20)
    patch.publish([0, 1] if reason == "incomplete" else None)
    if reason == "replaced":
        server.next_patch().publish()
    elif reason == "No such file":
        server.path.unlink()
    elif reason == "damaged":
        patch.memory[patch.writer.used_bytes - 9] ^= 1
    assert reason in server.swap(patch.file)
    server.assert_recovers()


def test_tensors_that_a_patch_leaves_out_come_from_the_checkpoint(server: Server) -> None:
    for _ in range(3):
        patch = server.next_patch(record_limit_bytes=1000)
        patch.publish()
        assert 0 < len(patch.writer.left_out()) < 5
        assert not server.swap(patch.file, checkpoint=server.next) and server.is_exact()
    server.assert_recovers()


def test_damage_beside_a_tensor_that_is_left_out_is_not_taken_for_the_truth(tmp_path: Path) -> None:
    server = Server(tmp_path, [LAYOUTS["fused"]]).start()
    bits_of(server.ranks[0].tensors["all"])[-1] ^= 1
    patch = server.next_patch(record_limit_bytes=0).publish()
    assert "checksum of all" in server.swap(patch, checkpoint=server.next)


def test_tied_tensors_that_are_left_out_must_be_equal_in_the_checkpoint(tmp_path: Path) -> None:
    server = Server(tmp_path, [lambda it: {name: it[name] for name in SHAPES}])
    server.weights["head"] = server.weights["q"]
    assert not server.call(lambda it: it.learn(server.weights, {"head": "q"}))
    server.call(lambda it: it.anchor("0"))
    patch = server.next_patch(record_limit_bytes=0).publish()
    assert "head changes otherwise than q" in server.swap(patch, checkpoint=server.next)
    server.next["head"] = server.next["q"]
    assert not server.swap(patch, checkpoint=server.next) and server.is_exact()


def test_all_ranks_undo_a_patch_that_one_finds_wrong(server: Server) -> None:
    bits_of(server.ranks[1].tensors["k"])[:] ^= 1
    assert "k" in server.swap(server.next_patch().publish())
    assert not server.ranks[0].differs_from(server.weights)
    assert "after the undo" in server.swap(server.next_patch().publish())
    server.call(lambda it: it.forget())
    assert "no whole version" in server.swap(server.next_patch().publish())
    server.ranks[1].load(server.weights)
    server.call(lambda it: it.anchor("0"))
    server.assert_recovers()


def test_no_rank_waits_for_one_that_fails_between_two_loads(tmp_path: Path) -> None:
    server = Server(tmp_path, _HALVES)
    server.ranks[1].tensors["unlistable"] = SimpleNamespace(__tensor_flatten__=None)
    assert "Error" in server.call(lambda it: it.learn(server.weights))
    server.call(lambda it: it.anchor("0"))
    assert "Error" in server.swap(server.next_patch().publish())


def test_derived_layers_are_reloaded_after_the_check(tmp_path: Path) -> None:
    server = Server(tmp_path, [lambda it: {**it, "k": it["k"] + 1}])
    assert "derives k" in server.call(lambda it: it.learn(server.weights))
    [rank] = server.start("k").ranks
    patch = server.next_patch().publish()
    assert not server.swap(patch, reload=lambda: rank.tensors["k"].copy_(server.next["k"] + 1))
    assert server.is_exact()
    assert "checksum of q" in server.swap(
        server.next_patch().publish(), reload=rank.tensors["q"].zero_
    )
    assert "no whole version" in server.swap(server.next_patch().publish())


def test_a_tensor_beside_the_checkpoint_may_change_only_if_the_engine_handles_it(
    tmp_path: Path,
) -> None:
    server = Server(tmp_path)
    for handled, value, reason in ([], 0, ""), ([], 1, "lora has changed"), (["lora"], 1, ""):
        old, new = ({**server.weights, "lora": torch.full([9], it)} for it in (0, value))
        server.next, server.number = server.weights, 0
        failure = server.start(*handled).swap(GrowingPatch(server.path, old, new, "0").publish())
        assert reason in failure and bool(reason) == bool(failure)


def test_the_trial_passes_through_other_finite_weights_to_the_real_ones(tmp_path: Path) -> None:
    server = Server(tmp_path, [LAYOUTS["tiled"]]).start()
    assert not server.call(lambda it: it.begin_trial(server.weights))
    assert set(server.ranks[0].differs_from(server.weights)) == set(server.weights)
    assert all(it.abs().max() < 10 for it in server.ranks[0].tensors.values())
    assert not server.call(lambda it: it.end_trial(server.weights))
    server.call(lambda it: it.anchor("0"))
    server.assert_recovers()
