"""Real vLLM servers take patches. Each class has one, which computes from unpacked weights."""

import asyncio
import contextlib
import math
import os
import re
import zlib
from collections.abc import Callable, Iterator
from dataclasses import replace
from pathlib import Path
from typing import Any, ClassVar

import pytest
from safetensors.torch import load_file

from tests.engines import rot
from tests.engines import vllm_kit as kit
from tests.engines.contract import MODEL, Driver, choices
from tests.engines.patch_kit import GrowingPatch, bits_of, copy_of, step
from tests.engines.test_vllm import K_PROJ, answer, driving, edited, subject_in
from weightrelay.engines.patches import PATCHED
from weightrelay.engines.rehearsal import Round, rehearse
from weightrelay.engines.vllm.attached import AttachedVllm
from weightrelay.errors import BadWeights, Unavailable
from weightrelay.integrations.vllm.wire import TENSORS, UNPACKED_CPU_WORKER
from weightrelay.worker.engine import Json, Load, Setup

UNPACKED = ("--worker-cls", UNPACKED_CPU_WORKER)
Edit = Callable[[dict[str, Any]], object]


def a_step(tensors: dict[str, Any]) -> None:
    """Is the same for the same weights, so that a test doesn't depend on those before it."""
    step(dict(sorted(tensors.items())), zlib.crc32(bits_of(tensors[K_PROJ])))


class Trainer:
    """Plays the worker's part, with a patch for each version."""

    def __init__(self, driver: Driver) -> None:
        self.driver = driver
        self.engine: Any = driver.engine
        self.has_waited = False  # for the buffer, in the last swap
        self.held = driver.load(driver.subject.versions[0])

    def offer(
        self, edit: Edit = a_step, base: Load | None = None, record_limit_bytes: int = 1 << 22
    ) -> tuple[Load, GrowingPatch]:
        """Returns the next version, and its patch, which is still empty."""
        base = base or self.held
        load = self.driver.offer(edited(base.folder, edit))
        old, new = (copy_of(load_file(it.path)) for it in (base, load))
        patch = GrowingPatch(
            base.folder.with_name("patch"), old, new, base.hash, record_limit_bytes
        )
        return replace(load, patch=patch.file), patch

    def swap(self, edit: Edit = a_step, base: Load | None = None) -> str:
        load, patch = self.offer(edit, base)
        patch.publish()
        return self.take(load)

    def take(self, load: Load) -> str:
        """The buffer has the old version until the engine has waited for the new one."""
        new, self.has_waited = load.path.read_bytes(), False

        def write(data: bytes) -> None:
            with load.path.open("r+b") as buffer:
                buffer.write(data)

        async def until_written() -> None:
            self.has_waited = True
            write(new)

        write(self.held.path.read_bytes())
        load = replace(load, until_written=until_written)
        self.driver.run(self.engine.check(load))
        self.driver.run(self.engine.load(load))
        write(new)
        self.held = load
        return str(self.engine.last_load)

    def assert_is_exact(self) -> None:
        """Compares all its tensors and its logprobs with those after a full load."""
        patched = answer(self.driver, self.held), self.driver.run(self.engine._server.call(TENSORS))
        self.held = self.driver.load(self.held.folder)
        assert self.engine.last_load.startswith("full: ")
        own = answer(self.driver, self.held), self.driver.run(self.engine._server.call(TENSORS))
        assert patched == own


class TakesPatches:
    @pytest.fixture
    def trainer(self, driver: Driver) -> Trainer:
        return Trainer(driver)

    def rank(self) -> Any:
        raise NotImplementedError

    def test_patches_give_a_full_loads_bits_and_drop_the_cache(self, trainer: Trainer) -> None:
        first = trainer.held
        answers = [answer(trainer.driver, first)]
        for _ in range(4):
            assert trainer.swap() == PATCHED and not trainer.has_waited
            answers.append(answer(trainer.driver, trainer.held))
        assert len({tuple(logprobs) for _, logprobs in answers}) == len(answers)
        trainer.driver.assert_refuses(first)
        trainer.assert_is_exact()

    def test_staging_follows_a_growing_patch_and_writes_nothing(self, trainer: Trainer) -> None:
        driver, before = trainer.driver, answer(trainer.driver, trainer.held)

        async def stage(patch: GrowingPatch) -> None:
            patch.publish(range(0, count := patch.file.layout.chunk_count, 2))
            staging = asyncio.create_task(trainer.engine.stage(patch.file))
            await driver.collect(driver.request(trainer.held))
            assert not staging.done()
            patch.publish(range(1, count, 2))
            await staging

        for edit in (lambda it: step(it, 1)), a_step:  # The first is never committed.
            load, patch = trainer.offer(edit)
            driver.run(stage(patch))
            assert answer(driver, trainer.held) == before
        assert trainer.take(load) == PATCHED
        trainer.assert_is_exact()

    @pytest.mark.parametrize("fails", [False, True])
    def test_a_request_goes_on_across_a_patch(self, trainer: Trainer, fails: bool) -> None:
        """One that is for other weights fails only in the pause."""
        base = replace(trainer.offer()[0], hash=trainer.held.hash) if fails else None
        driver, (load, patch) = trainer.driver, trainer.offer(base=base)
        patch.publish()
        driver.run(trainer.engine.check(load))
        asked = driver.request(trainer.held, max_tokens=1700, stream=True)

        async def run() -> list[Json]:
            chunks = trainer.engine.generate(request := replace(asked, across_versions=True))
            first = await anext(chunks)
            await trainer.engine.load(replace(load, follows=trainer.held.token))
            await driver.collect(driver.request(load))
            request.cut.set()
            return [first, *[it async for it in chunks]]

        spans = choices(driver.run(run()))[-1]["weights_spans"]
        assert [it["token"] for it in spans] == [trainer.held.token, load.token]
        assert (trainer.engine.last_load == PATCHED) != fails

    def test_any_doubt_gives_a_full_load_that_patches_then_follow(self, trainer: Trainer) -> None:
        def damaged() -> str:
            load, patch = trainer.offer()
            patch.publish()
            patch.memory[patch.writer.used_bytes // 2] ^= 1
            return trainer.take(load)

        def mislabelled() -> str:
            other, _ = trainer.offer()
            return trainer.swap(base=replace(other, hash=trainer.held.hash))

        def dense(tensors: dict[str, Any]) -> None:
            for tensor in tensors.values():
                bits_of(tensor)[:] ^= 1

        doubts: dict[str, Callable[[], str]] = {
            "damaged": damaged,
            "other values than the patch replaces": mislabelled,
            "for another version": lambda: trainer.swap(base=trainer.offer()[0]),
            "reserved": lambda: trainer.swap(dense),
        }
        for why, load in doubts.items():
            assert why in (said := load()) and said.startswith("full: ")
            assert trainer.swap() == PATCHED
            trainer.assert_is_exact()

    def test_tensors_that_the_patch_leaves_out_are_copied(self, trainer: Trainer) -> None:
        load, patch = trainer.offer(record_limit_bytes=10_000)
        patch.publish()
        assert len(patch.writer.left_out())
        assert trainer.take(load) == PATCHED and trainer.has_waited
        assert trainer.swap() == PATCHED
        trainer.assert_is_exact()

    def test_a_flipped_bit_is_not_carried_into_the_next_version(self, trainer: Trainer) -> None:
        load, patch = trainer.offer(lambda it: step({K_PROJ: it[K_PROJ]}, 1))
        patch.publish()
        norm = bits_of(load_file(load.path)["model.norm.weight"]).tobytes()
        rot.flip_each_copy(self.rank().pid, norm)
        # The scrub may come first.
        assert re.search("checksum of model.norm.weight is wrong|damaged", trainer.take(load))
        trainer.assert_is_exact()

    def test_nans_and_a_rollback_are_patches_too(self, trainer: Trainer) -> None:
        before, sound = answer(trainer.driver, trainer.held), copy_of(load_file(trainer.held.path))
        assert trainer.swap(lambda it: it[K_PROJ][0].fill_(math.nan)) == PATCHED
        with pytest.raises(Unavailable, match="not numbers"):
            trainer.driver.ask(trainer.held)
        assert trainer.swap(lambda it: it.update(sound)) == PATCHED
        assert answer(trainer.driver, trainer.held) == before


class TestItsOwnServerWithExpertsOnTwoRanks(TakesPatches):
    @pytest.fixture(scope="class")
    @classmethod
    def driver(cls, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Driver]:
        folder = tmp_path_factory.mktemp("patches")
        options = kit.options("--enforce-eager", "--tensor-parallel-size", "2", *UNPACKED)
        experts: Json = {"num_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 128}
        with driving(subject_in(folder, options, kind="qwen3_moe", **experts), folder) as driver:
            yield driver

    def rank(self) -> Any:
        return kit.processes_under(os.getpid())["rank"]


class TestAUsersServerWithTiedWeights(TakesPatches):
    server: ClassVar[kit.UsersServer]

    @pytest.fixture(scope="class")
    @classmethod
    def driver(cls, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Driver]:
        folder = tmp_path_factory.mktemp("patches")
        subject = subject_in(folder, {}, kind="qwen3", tie_word_embeddings=True)
        with contextlib.ExitStack() as stack:
            cls.server = stack.enter_context(kit.UsersServer(subject.versions[1], *UNPACKED))
            setup = Setup("worker", MODEL, cls.server.options, folder / "data")
            cls.server.wait()
            attached = replace(subject, make=lambda: AttachedVllm(setup))
            yield stack.enter_context(driving(attached, folder))

    def rank(self) -> Any:
        return self.server.processes()["rank"]

    def test_a_rehearsal_swaps_both_ways(self, driver: Driver, tmp_path: Path) -> None:
        async def run() -> list[Round]:
            rounds = rehearse(driver.engine, driver.subject.versions[0], tmp_path, 0.02, 2)
            return [it async for it in rounds]

        for it in driver.run(run()):
            assert (it.offered, it.differing_tensors) == (PATCHED, [])
            assert it.are_logprobs_equal and it.have_logprobs_moved
            assert it.tensor_count > 10 and 0.002 < it.changed_share < 0.08

    def test_a_head_that_parts_from_the_embedding_is_refused(self, trainer: Trainer) -> None:
        def with_head(tensors: dict[str, Any]) -> None:
            tensors["lm_head.weight"] = tensors["model.embed_tokens.weight"].clone()

        def step_with_head(tensors: dict[str, Any]) -> None:
            a_step(tensors)
            with_head(tensors)

        trainer.held = trainer.driver.load(edited(trainer.held.folder, with_head))
        assert "layout is new" in trainer.engine.last_load
        assert trainer.swap(step_with_head) == PATCHED
        load, patch = trainer.offer()
        patch.publish()
        with pytest.raises(BadWeights, match="differs from"):  # even if the worker skips its check
            trainer.driver.run(trainer.engine.load(load))
        trainer.driver.assert_refuses(load)
