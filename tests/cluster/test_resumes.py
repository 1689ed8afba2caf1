"""A trainer that goes back is noticed, however it counts its steps."""

import subprocess
import sys
from functools import partial
from typing import Any
from unittest.mock import AsyncMock

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from prometheus_client import REGISTRY

import weightrelay
from tests.cluster.kit import QUICK, versions_on_disk
from tests.cluster.test_trainers import on_two_ranks
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.errors import Missing
from weightrelay.operations.rollback import roll_back
from weightrelay.protocol.freshness import MAX_BEHIND
from weightrelay.publisher import resuming
from weightrelay.publisher.session import Session

REPEATED = 3 + MAX_BEHIND + 1  # the first version under which no worker serves version 3


def weights_of(step: int) -> dict[str, Any]:
    return {"w": np.full(4, step)}


def after_three_steps(launch: Launch) -> weightrelay.Publisher:
    config = launch(regions=0, settings=QUICK).config_path
    with weightrelay.Publisher(config) as publisher:
        for step in 1, 2, 3:
            publisher.publish(weights_of(step), step=step)
    return weightrelay.Publisher(config)


@pytest.mark.parametrize("keyframe", [False, True])
def test_a_call_that_repeats_its_weights_reports_all_that_it_did(
    launch: Launch, monkeypatch: pytest.MonkeyPatch, keyframe: bool
) -> None:
    finish, commits = Session.finish, list[weightrelay.Version]()

    async def note(session: Session, state: Any, manifest: Any, changed: Any) -> None:
        await finish(session, state, manifest, changed)
        commits.append(weightrelay.Version.of(manifest, changed))

    def counted() -> list[Any]:
        name = "weightrelay_published_bytes_total"
        return [REGISTRY.get_sample_value(name, {"kind": it}) for it in ("delta", "keyframe")]

    with after_three_steps(launch) as publisher:
        monkeypatch.setattr(Session, "finish", note)
        before = counted()
        version = publisher.publish(weights_of(1), step=1, keyframe=keyframe)
        assert publisher.submit(weights_of(1), step=1, if_changed=True).result() == version
    first, *repeats = commits
    assert (version.number, version.repeats, version.keyframe) == (REPEATED, MAX_BEHIND, keyframe)
    assert version.changed == first.changed != 0
    assert version.size_bytes == sum(it.size_bytes for it in commits)
    by_kind = [sum(it.size_bytes for it in commits if it.keyframe == kind) for kind in (0, 1)]
    assert [now - then for now, then in zip(counted(), before, strict=True)] == by_kind
    assert version.repeats_bytes == sum(it.size_bytes for it in repeats)
    assert (
        keyframe
        or REGISTRY.get_sample_value("weightrelay_published_changed_ratio") == first.changed
    )


def test_a_step_may_be_any_whole_number_and_nothing_else(launch: Launch) -> None:
    wrong: list[Any] = [2.5, float("nan"), float("inf"), "last", torch.ones(2), 10**20]
    whole: list[Any] = [torch.tensor(2), 3.0, np.float32(4), torch.tensor([5.0]), "6"]
    with after_three_steps(launch) as publisher:
        for step in wrong:
            with pytest.raises(weightrelay.BadWeights, match="no whole number"):
                publisher.publish(weights_of(2), step=step)
        versions = [publisher.publish(weights_of(2), step=step) for step in whole]
    assert [it.step for it in versions] == [2, 3, 4, 5, 6]
    assert versions[0].number == REPEATED


@pytest.mark.parametrize(("weights", "number"), [(1, REPEATED), (4, 4)])
def test_without_a_step_the_weights_of_an_older_version_begin_a_run(
    launch: Launch, weights: int, number: int
) -> None:
    with after_three_steps(launch) as publisher:
        assert publisher.publish(weights_of(weights)).number == number


@pytest.mark.parametrize(
    ("checkpoint", "step", "number"), [(0, None, REPEATED), (50, 50, REPEATED), (3, 3, 4)]
)
def test_publishing_what_resume_was_given_begins_a_run(
    launch: Launch, checkpoint: int, step: int | None, number: int
) -> None:
    def train(publisher: weightrelay.Publisher, rank: int) -> int:
        def rows_of(step: int) -> dict[str, Any]:  # A chunk lies across the ranks' rows.
            own = np.full((450, 1000), step, np.float32)
            return {"w": weightrelay.Rows(own, start=450 * rank, total=900)}

        for earlier in 1, 2, 3:
            publisher.publish(rows_of(earlier), step=earlier)
        publisher.resume(rows := rows_of(checkpoint))
        return publisher.publish(rows, step=step, labels={"update": "a"}, files={"a": b"b"}).number

    assert on_two_ranks(launch(regions=0, settings=QUICK), train) == [number] * 2


def test_a_released_version_is_no_sign_of_a_resume_while_a_store_is_down(launch: Launch) -> None:
    local, steps = launch(regions=0, settings=replace(QUICK, keyframe_every=3)), iter(range(60))
    with weightrelay.Publisher(local.config_path) as publisher:
        while local.status("store-1")["oldest"] <= 1:
            last = publisher.publish(weights_of(next(steps)))
    wait_until(
        lambda: all(1 not in versions_on_disk(local, it) for it in ("store-1", "store-2")),
        "version 1 to be deleted",
    )
    local.kill("store-3")
    with weightrelay.Publisher(local.config_path) as publisher:
        assert publisher.publish(weights_of(-1)).number == last.number + 1


def test_a_head_whose_manifest_is_lost_may_be_abandoned(
    launch: Launch, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def lost(*_: object) -> None:
        raise Missing("no store has it")

    with after_three_steps(launch) as publisher:
        monkeypatch.setattr(resuming, "named_manifest", lost)
        assert publisher.publish(weights_of(1), step=1).number == REPEATED


@pytest.mark.parametrize(("weights", "number"), [(1, REPEATED), (4, 5)])
def test_a_resume_without_a_step_finishes_the_repeats_of_one_that_died(
    launch: Launch, weights: int, number: int
) -> None:
    config = launch(regions=0, settings=QUICK).config_path
    with weightrelay.Publisher(config) as publisher:
        for each in 1, 2, 3, weights:
            publisher.publish(weights_of(each))
    with weightrelay.Publisher(config) as publisher:
        assert publisher.publish(weights_of(weights)).number == number


def model_of(step: int) -> Any:
    model = torch.nn.Module()
    model.register_buffer("w", torch.from_numpy(weights_of(step)["w"]))
    return model


@pytest.mark.parametrize("step", [None, 50])
def test_a_model_from_any_checkpoint_begins_a_run_once(launch: Launch, step: int | None) -> None:
    config, model = launch(regions=0, settings=QUICK).config_path, model_of(0)
    numbers = []
    for each, at in (model_of(9), 1), (model, step), (model, step and step + 1):
        each.w += 1
        with weightrelay.Publisher(config) as publisher:
            numbers.append(publisher.publish(each, step=at).number)
    assert numbers == [1, 2 + MAX_BEHIND, 3 + MAX_BEHIND]


@pytest.mark.parametrize(("checkpoint", "number"), [(2, REPEATED), (3, 4)])
def test_a_model_that_has_trained_on_from_before_the_head_begins_a_run(
    launch: Launch, checkpoint: int, number: int
) -> None:
    with after_three_steps(launch) as publisher:
        publisher.resume(model := model_of(checkpoint))
        model.w += 10
        assert publisher.publish(model, step=4).number == number


NEW_TRAINER = """
import sys, numpy, weightrelay
with weightrelay.Publisher(sys.argv[1]) as publisher:
    print(publisher.submit({{"w": numpy.full(4, 0)}}, {}).result().number)
"""


@pytest.mark.parametrize(
    ("options", "number"), [("", REPEATED), ("step=50", REPEATED), ("begins_run=False", 4)]
)
def test_a_new_process_with_arrays_begins_a_run(launch: Launch, options: str, number: int) -> None:
    config = launch(regions=0, settings=QUICK).config_path
    with weightrelay.Publisher(config) as publisher:
        for step in 1, 2, 3:
            publisher.publish(weights_of(step), step=step)
    command = [sys.executable, "-c", NEW_TRAINER.format(options), str(config)]
    assert int(subprocess.check_output(command)) == number


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K11: it is the same process")
def test_a_resume_without_a_step_from_weights_that_were_never_published_is_noticed(
    launch: Launch,
) -> None:
    with after_three_steps(launch) as publisher:
        assert publisher.publish(weights_of(0)).number == REPEATED


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K18: the steps agree")
def test_ranks_that_count_their_own_calls_cannot_mix_two_steps(launch: Launch) -> None:
    def train(publisher: weightrelay.Publisher, rank: int) -> object:
        weights = {f"of rank {rank}": np.full(4, 1 + rank)}  # Rank 1 has left out its first step.
        return type(publisher.submit(weights, step=1).exception())

    assert on_two_ranks(launch(regions=0, settings=QUICK), train) == [weightrelay.BadWeights] * 2


def test_weights_are_not_confirmed_in_an_outage_that_began_in_a_later_commit(
    launch: Launch, monkeypatch: pytest.MonkeyPatch
) -> None:
    finish = Session.finish

    async def commit_unheard(*given: Any) -> None:
        await finish(*given)
        monkeypatch.setattr(Session, "begin", AsyncMock(side_effect=weightrelay.Unavailable("out")))
        raise weightrelay.Uncertain("the stores are out")

    with weightrelay.Publisher(launch(regions=0, settings=QUICK).config_path) as publisher:
        publisher.publish(weights_of(1))
        monkeypatch.setattr(Session, "finish", commit_unheard)
        assert isinstance(publisher.submit(weights_of(2)).exception(), weightrelay.Uncertain)
        with pytest.raises(weightrelay.Unavailable):
            publisher.submit(weights_of(1), if_changed=True).result()


@pytest.mark.parametrize("failing", [None, 5])
def test_if_changed_leaves_out_no_repeat(
    launch: Launch, monkeypatch: pytest.MonkeyPatch, failing: int | None
) -> None:
    finish = Session.finish

    async def fail_once(session: Session, state: Any, manifest: Any, changed: Any) -> None:
        if manifest.version == failing:
            monkeypatch.setattr(Session, "finish", finish)
            raise weightrelay.Unavailable("the stores are out")
        await finish(session, state, manifest, changed)

    with after_three_steps(launch) as publisher:
        monkeypatch.setattr(Session, "finish", fail_once)
        resume = partial(publisher.submit, weights_of(1), step=1, if_changed=True)
        if failing:
            assert isinstance(resume().exception(), weightrelay.Uncertain)
        assert [resume().result().number for _ in range(2)] == [REPEATED] * 2


def test_a_rollback_between_the_repeats_fences_every_rank(
    launch: Launch, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The error is Uncertain too, since any other says that nothing was published."""
    local, finish = launch(regions=0, settings=QUICK), Session.finish
    with weightrelay.Publisher(local.config_path) as publisher:
        for step in 1, 2, 3:
            publisher.publish(weights_of(step), step=step)

    async def roll_back_next(*given: Any) -> None:
        monkeypatch.setattr(Session, "finish", finish)
        await finish(*given)
        await roll_back(local.cluster, 2, threads=1)

    def resume(publisher: weightrelay.Publisher, _: int) -> BaseException | None:
        return publisher.submit(weights_of(1), step=1).exception()

    monkeypatch.setattr(Session, "finish", roll_back_next)
    for error in on_two_ranks(local, resume):
        assert isinstance(error, weightrelay.Fenced) and isinstance(error, weightrelay.Uncertain)
        assert "version 4 is published" in str(error) and "publish again" not in str(error)
