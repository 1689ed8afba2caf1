"""Tests of patches on SGLang. They use the servers of test_sglang.py, since a start is slow."""

import asyncio
import secrets
import shutil
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest
from safetensors.torch import load_file, save_file

from tests.engines import rot
from tests.engines.contract import Driver, logprobs_of
from tests.engines.patch_kit import GrowingPatch, bits_of, copy_of, step
from tests.engines.sglang_server import Server
from weightrelay.engines.patches import FULL, PATCHED
from weightrelay.errors import BadWeights
from weightrelay.worker.engine import Load

Tensors = dict[str, Any]
_NORM = "model.norm.weight"


def stepped(tensors: Tensors, share: float = 0.01, **options: Any) -> Tensors:
    step(new := copy_of(tensors), secrets.randbits(32), share, **options)
    return new


def state_of(server: Server) -> object:
    """Returns SGLang's own checksum of every tensor, and the logprobs of a prompt and its reply."""
    body = {"input_ids": list(range(10, 50)), "return_logprob": True, "logprob_start_len": 0}
    sampling = {"max_new_tokens": 8, "temperature": 0, "ignore_eos": True}
    told = server.post("/generate", body | {"sampling_params": sampling})["meta_info"]
    ranks = server.post("/weights_checker", {"action": "checksum"})["ranks"]
    logprobs = told["input_token_logprobs"], told["output_token_logprobs"]
    return [it["checksums"] for it in ranks], logprobs


class Trainer:
    """Plays the worker's part, with a patch for each version."""

    def __init__(self, driver: Driver, folder: Path, first: Tensors | None = None) -> None:
        self.driver, self.has_waited = driver, False
        self.engine: Any = driver.engine
        self._folder = shutil.copytree(folder, folder.with_name(secrets.token_hex(8)))
        self.weights = first or copy_of(load_file(folder / "model.safetensors"))
        self.held = self._offer_whole(self.weights)
        self.take(self.held)

    def offer(self, new: Tensors, old: Tensors | None = None, **options: Any) -> tuple[Load, Any]:
        """Returns the next version, and its patch, which is still empty."""
        given = self._folder.with_name("patch"), old or self.weights, new, self.held.hash
        patch = GrowingPatch(*given, **options)
        load = self._offer_whole(new)
        self.has_waited, whole = False, load.path.read_bytes()

        def write(data: bytes) -> None:
            with load.path.open("r+b") as file:
                file.write(data)

        async def until_written() -> None:
            self.has_waited = True
            write(whole)

        write(whole[: -len(load.data)] + bytes(len(load.data)))  # The worker has yet to write it.
        return replace(load, patch=patch.file, until_written=until_written), patch

    def swap(self, new: Tensors, old: Tensors | None = None, **options: Any) -> str:
        load, patch = self.offer(new, old, **options)
        patch.publish()
        return self.take(load)

    def take(self, load: Load) -> str:
        self.driver.run(self.engine.check(load))
        self.driver.run(self.engine.load(load))
        has_waited = self.has_waited
        self.driver.run(_awaited(load))
        self.has_waited = has_waited
        if load is not self.held:
            shutil.rmtree(self.held.folder)
        self.held, self.weights = load, copy_of(load_file(load.path))
        return str(self.engine.last_load)

    def assert_is_exact(self, server: Server) -> None:
        """Compares the server with itself after a full load."""
        before = state_of(server)
        assert self.take(self._offer_whole(self.weights)).startswith(FULL)
        assert state_of(server) == before

    def _offer_whole(self, tensors: Tensors) -> Load:
        save_file(tensors, self._folder / "model.safetensors")
        return self.driver.offer(self._folder)


async def _awaited(load: Load) -> None:
    await load.until_written()


def assert_patches_give_a_fresh_server(driver: Driver, server: Server, folder: Path) -> None:
    """The server has just started on the folder, and 20 patches lead it back to those weights."""
    fresh, versions = state_of(server), [copy_of(load_file(folder / "model.safetensors"))]
    for _ in range(20):
        versions.append(stepped(versions[-1]))
    trainer = Trainer(driver, folder, versions.pop())
    while versions:
        assert state_of(server) != fresh
        assert trainer.swap(versions.pop()) == PATCHED
    assert state_of(server) == fresh


class TakesPatches:
    @pytest.fixture
    def trainer(self, driver: Driver) -> Trainer:
        return Trainer(driver, driver.subject.versions[0])

    def test_staging_follows_a_growing_patch_and_writes_nothing(
        self, trainer: Trainer, server: Server
    ) -> None:
        driver, first, before = trainer.driver, trainer.held, state_of(server)
        answer = logprobs_of(driver.ask(first, logprobs=0))

        async def stage(patch: GrowingPatch) -> None:
            patch.publish(range(0, count := patch.file.layout.chunk_count, 2))
            staging = asyncio.create_task(trainer.engine.stage(patch.file))
            await driver.collect(driver.request(first))
            assert not staging.done()
            patch.publish(range(1, count, 2))
            await staging

        for _ in range(2):  # The first is never committed.
            load, patch = trainer.offer(stepped(trainer.weights))
            driver.run(stage(patch))
            assert state_of(server) == before
        assert trainer.take(load) == PATCHED and not trainer.has_waited
        patched = logprobs_of(driver.ask(load, logprobs=0))  # The cache has had this prompt.
        driver.assert_refuses(first)
        trainer.assert_is_exact(server)
        assert logprobs_of(driver.ask(trainer.held, logprobs=0)) == patched != answer

    def test_a_check_that_needs_values_waits_for_the_buffer(self, trainer: Trainer) -> None:
        embedding = trainer.weights["model.embed_tokens.weight"]
        tied = trainer.weights | {"lm_head.weight": embedding.clone()}
        trainer = Trainer(trainer.driver, trainer.driver.subject.versions[0], tied)
        with pytest.raises(BadWeights, match="differs from"):
            trainer.swap(tied | {"lm_head.weight": -embedding})

    def test_tensors_that_a_patch_leaves_out_are_copied(
        self, trainer: Trainer, server: Server
    ) -> None:
        assert trainer.swap(stepped(trainer.weights), record_limit_bytes=5000) == PATCHED
        trainer.assert_is_exact(server)

    def test_any_doubt_gives_a_full_load_that_patches_then_follow(
        self, trainer: Trainer, server: Server
    ) -> None:
        def damaged() -> str:
            load, patch = trainer.offer(stepped(trainer.weights))
            patch.publish()
            patch.memory[patch.writer.used_bytes - 1] ^= 1
            return trainer.take(load)

        def dense() -> str:
            for tensor in (new := copy_of(trainer.weights)).values():
                bits_of(tensor)[:] ^= 1
            return trainer.swap(new)

        def rotten() -> str:
            load, patch = trainer.offer(trainer.weights)
            patch.publish()
            norm = bits_of(trainer.weights[_NORM]).tobytes()
            rot.flip_each_copy(server.process("scheduler").pid, norm)
            return trainer.take(load)

        def after_another_callers_load() -> str:
            other = {
                "model_path": str(trainer.driver.subject.versions[1]),
                "weight_version": server.get("/model_info")["weight_version"],
                "manifest": {"order": {"layout": trainer.engine._patches._tried[1]}},
            }
            server.post("/update_weights_from_disk", other)
            return trainer.swap(trainer.weights)

        doubts: dict[str, Callable[[], str]] = {
            "damaged": damaged,
            "other values": lambda: trainer.swap(trainer.weights, stepped(trainer.weights)),
            "reserved": dense,
            f"checksum of {_NORM} is wrong": rotten,
            "for another version": after_another_callers_load,
        }
        for why, load in doubts.items():
            assert why in (said := load()) and said.startswith(FULL)
            assert trainer.swap(stepped(trainer.weights)) == PATCHED
            trainer.assert_is_exact(server)

    def test_a_patch_with_nans_is_not_served_and_a_rollback_is(
        self, trainer: Trainer, server: Server
    ) -> None:
        before, diverged = state_of(server), copy_of(trainer.weights)
        diverged[_NORM][0] = float("nan")
        with pytest.raises(BadWeights, match="NaN"):
            trainer.swap(diverged)
        trainer.driver.assert_refuses(trainer.held)
        assert "for another version" in trainer.swap(trainer.weights)
        assert state_of(server) == before
