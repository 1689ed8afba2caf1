"""The worker's choice between a patch and a full load, with made-up ranks."""

import asyncio
import secrets
from dataclasses import dataclass, field, replace
from pathlib import Path

import pytest

from weightrelay.engines.patches import PATCHED, Observation, Patches
from weightrelay.errors import BadConfig, Unavailable
from weightrelay.integrations.patch_orders import Offer, Order
from weightrelay.integrations.patch_reserve import VARIABLE, reserve_bytes
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.worker.engine import Load, PatchFile

LAYOUT, OTHER_LAYOUT = (Layout([Tensor(it, DTYPES["U8"], (4,))]) for it in "ab")
TRIAL = ["full", "begin", "end"]


@dataclass
class FakeRanks:
    server_id: str = "first"
    verdicts: dict[str, str] = field(default_factory=dict)
    # What the next observations are, or raise. After those, all are alike.
    seen: list[Observation | Exception] = field(default_factory=list)
    refusal: str = ""
    dies_at: str = ""
    steps: list[str] = field(default_factory=list)
    staged: list[int] = field(default_factory=list)

    async def verdict(self, layout: str) -> str | None:
        return self.verdicts.get(layout)

    async def load(self, load: Load, order: Order) -> str:
        self.steps.append(step := "patch" if order.patch else order.trial or "full")
        if step == self.dies_at:
            raise Unavailable("it has died")
        if order.verdict is not None:
            self.verdicts[order.layout] = order.verdict
        return "" if step == "full" else self.refusal

    async def observe(self, load: Load) -> Observation:
        if isinstance(seen := self.seen.pop(0) if self.seen else showing(0), Exception):
            raise seen
        return seen

    async def stage(self, offer: Offer) -> bool:
        self.staged.append(offer.identity)
        return False


def showing(gap: float, checksum: int = 0) -> Observation:
    return Observation([-1 - gap, -2 - gap], {"w": checksum})


def version(number: int, base: int | None = None, layout: Layout = LAYOUT) -> Load:
    patch = None if base is None else PatchFile(Path(), number, layout, str(base))
    own = secrets.token_hex(8), number, str(number), Path(), layout, memoryview(b""), Path(), ()
    return Load(*own, patch=patch)


def steps_for(patches: Patches, ranks: FakeRanks, load: Load) -> list[str]:
    ranks.steps.clear()
    asyncio.run(patches.load(ranks, load))
    return ranks.steps


def test_a_server_gets_patches_after_one_trial_and_says_why_it_gets_a_full_load() -> None:
    patches, ranks = Patches(), FakeRanks()
    assert steps_for(patches, ranks, version(1, 0)) == [*TRIAL, "full"]
    assert steps_for(patches, ranks, version(2, 1)) == ["patch"]
    assert (patches.last_load, ranks.staged) == (PATCHED, [2])
    for load, why in (version(3), "no patch"), (version(5, 4), "for another version"):
        assert steps_for(patches, ranks, load) == ["full"]
        assert patches.last_load.startswith("full: ") and why in patches.last_load
    ranks.refusal = "a checksum is wrong"
    assert steps_for(patches, ranks, version(6, 5)) == ["patch"]
    assert patches.last_load == "full: a checksum is wrong"
    assert ranks.staged == [2, 6]


def test_a_new_layout_or_server_has_its_own_trial_but_a_new_worker_has_none() -> None:
    patches, ranks = Patches(), FakeRanks()
    steps_for(patches, ranks, version(1))
    assert steps_for(patches, ranks, version(2, 1, OTHER_LAYOUT)) == [*TRIAL, "full"]
    assert "layout is new" in patches.last_load
    ranks = FakeRanks("second")
    assert steps_for(patches, ranks, version(3, 2)) == [*TRIAL, "full"]
    assert "server is new" in patches.last_load
    patches = Patches()
    assert steps_for(patches, ranks, version(4, 3)) == ["full"]
    assert steps_for(patches, ranks, version(5, 4)) == ["patch"]


def test_no_patch_follows_a_load_that_failed_or_weights_that_are_in_doubt() -> None:
    patches, ranks = Patches(), FakeRanks()
    steps_for(patches, ranks, version(1))
    ranks.dies_at = "patch"
    with pytest.raises(Unavailable):
        steps_for(patches, ranks, version(2, 1))
    assert steps_for(patches, ranks, version(2, 1)) == ["full"]
    patches.forget("they have rotted")
    assert steps_for(patches, ranks, version(3, 2)) == ["full"]
    assert "rotted" in patches.last_load


@pytest.mark.parametrize(
    ("patched", "again", "why"),
    [
        (showing(1e-6), showing(0), "logprobs were off"),
        (showing(0.002), showing(0.001), ""),  # Its kernels add in any order.
        (showing(0.02), showing(0.001), "logprobs were off"),
        (showing(0.5), showing(0.5), "logprobs were off"),
        (showing(float("nan")), showing(0.01), "logprobs were off"),
        (showing(0, checksum=1), showing(0), "patching left w"),
        (Unavailable("no numbers"), showing(0), "no numbers"),
    ],
)
def test_the_trial_allows_only_the_noise_of_a_full_load(
    patched: Observation | Exception, again: Observation, why: str
) -> None:
    patches, ranks = Patches(), FakeRanks(seen=[showing(0), showing(1), patched, again])
    assert steps_for(patches, ranks, version(1))[-1] == "full"
    assert steps_for(patches, ranks, version(2, 1)) == ["full" if why else "patch"]
    assert why in patches.last_load and bool(ranks.staged) != bool(why)


def test_a_trial_that_kills_each_server_is_given_up() -> None:
    patches = Patches()
    for name in "first", "second":
        with pytest.raises(Unavailable):
            steps_for(patches, FakeRanks(name, dies_at="end"), version(1))
    assert steps_for(patches, FakeRanks("third", dies_at="end"), version(1)) == ["full"]
    assert "failed to finish" in patches.last_load


def test_a_trial_waits_for_a_version_that_answers_and_a_load_that_no_request_outlasts() -> None:
    patches, ranks = Patches(), FakeRanks(seen=[Unavailable("no numbers")])
    assert steps_for(patches, ranks, version(1)) == ["full", "full"]
    assert steps_for(patches, ranks, replace(version(2, 1), follows="a")) == ["full"]
    assert "not yet passed" in patches.last_load
    assert steps_for(patches, ranks, version(3, 2)) == [*TRIAL, "full"]
    assert steps_for(patches, ranks, version(4, 3)) == ["patch"]


def test_retries_of_a_diverged_version_do_not_use_up_the_trials() -> None:
    patches, ranks = Patches(), FakeRanks(seen=[Unavailable("no numbers")])
    assert steps_for(patches, ranks, version(1)) == ["full", "full"]
    for _ in range(3):
        assert steps_for(patches, ranks, version(1)) == ["full"]
    assert steps_for(patches, ranks, version(2)) == [*TRIAL, "full"]


def test_a_trial_that_loses_the_buffer_is_tried_again_ever_more_rarely() -> None:
    async def overtaken() -> None:
        raise Unavailable("the buffer has the next version")

    patches, ranks, tried = Patches(), FakeRanks(), []
    for number in range(1, 17):
        try:
            steps_for(patches, ranks, replace(version(number), until_written=overtaken))
        except Unavailable:
            tried.append(number)
    assert tried == [1, 2, 4, 8, 16]
    for number in range(17, 33):
        steps_for(patches, ranks, version(number))
    assert steps_for(patches, ranks, version(33, 32)) == ["patch"]


def test_the_reserve_leaves_most_of_the_room_to_the_cache(monkeypatch: pytest.MonkeyPatch) -> None:
    assert reserve_bytes(20 * 10**9, 100 * 10**9) == 3 * 10**9
    assert reserve_bytes(70 * 10**9, 4 * 10**9) == 10**9
    for given, size_bytes in ("0", 0), ("0.5", 500):
        monkeypatch.setenv(VARIABLE, given)
        assert reserve_bytes(1000, 1) == size_bytes
    for given in "-1", "15", "nan", "some":
        monkeypatch.setenv(VARIABLE, given)
        with pytest.raises(BadConfig, match="from 0 to 1"):
            reserve_bytes(1000)
