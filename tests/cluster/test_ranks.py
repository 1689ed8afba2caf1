"""A sharded trainer, as real processes. Each overwrites its tensors as soon as it may."""

import asyncio
import signal
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from typing import Any

import pytest
from msgspec.structs import replace

import weightrelay
from tests.cluster.kit import QUICK, files_of, flatten, pieces_stuck, send, served_by
from tests.cluster.rank import Rank, model
from tests.conftest import Launch
from tests.ports import reserved_port
from tests.waiting import wait_until
from weightrelay.errors import BadConfig
from weightrelay.local.launcher import LocalCluster
from weightrelay.machine.probe import Probe
from weightrelay.monitor.collector import history
from weightrelay.net.keyring import Keyring, Role

STORES = ["store-1", "store-2", "store-3"]
IMPATIENT = replace(QUICK, publish_timeout_s=6.0)

Start = Callable[..., list[Rank]]


@pytest.fixture
def port() -> int:
    return reserved_port()


@pytest.fixture
def start(launch: Launch, port: int) -> Iterator[Start]:
    """Kills the ranks that there were, as torchrun would."""
    ranks: list[Rank] = []

    def kill() -> None:
        while ranks:
            ranks.pop().kill()

    def restart(local: LocalCluster, count: int, codes_first: bool = False) -> list[Rank]:
        kill()
        for rank in range(count):
            ranks.append(Rank(local.config_path, rank, count, port, codes_first=codes_first))
        assert [rank.hear() for rank in ranks] == ["open"] * count
        return list(ranks)

    yield restart
    kill()


def outcomes(ranks: list[Rank], step: int, **more: object) -> list[Any]:
    for rank in ranks:
        rank.tell(step=step, **more)
    return [rank.hear() for rank in ranks]


def publish(local: LocalCluster, ranks: list[Rank], step: int, number: int) -> Any:
    version, *others = outcomes(ranks, step)
    assert isinstance(version, dict) and others == [version] * len(others), (version, others)
    assert version["number"] == number
    assert served_by(local, "us-worker-1", number) == (number, flatten(model(step)))
    return version


def is_small(version: Any, steps: int = 1) -> bool:
    """Too small for a chunk, or the tail of "big", to have been coded without its base."""
    limit_bytes = steps * version["raw_bytes"] / 500
    return not version["keyframe"] and bool(version["size_bytes"] < limit_bytes)


def test_any_number_of_ranks_carries_on_with_a_delta_and_the_same_hash(
    launch: Launch, start: Start
) -> None:
    local = launch(settings=QUICK)
    ranks = start(local, 3)
    assert publish(local, ranks, step=1, number=1)["keyframe"]
    assert is_small(publish(local, ranks, step=2, number=2))
    assert is_small(publish(local, start(local, 2), step=3, number=3))
    sharded = publish(local, start(local, 5), step=4, number=4)
    assert is_small(sharded)
    with weightrelay.Publisher(local.config_path) as publisher:
        whole = publisher.publish(model(4))
    assert whole.hash == sharded["hash"]
    assert not whole.keyframe


def test_a_version_s_record_shows_a_rank_that_goes_by_other_members(
    launch: Launch, port: int
) -> None:
    local = launch(regions=0, settings=QUICK)
    stale = local.dir / "stale.toml"
    stale.write_text(replace(local.cluster, etcd=local.cluster.etcd[:2], source=None).to_toml())
    ranks = [Rank(it, rank, 2, port) for rank, it in enumerate((local.config_path, stale))]
    try:
        assert [rank.hear() for rank in ranks] == ["open"] * 2
        assert [version["number"] for version in outcomes(ranks, step=1)] == [1, 1]
        wait_until(lambda: asyncio.run(history(local.cluster, 1)), "its record")
        [record] = asyncio.run(history(local.cluster, 1))
    finally:
        for rank in ranks:
            rank.kill()
    assert record.members_tag not in (None, local.cluster.members_tag)


def test_one_rank_s_mistake_is_raised_on_all_and_the_next_publish_works(
    launch: Launch, start: Start
) -> None:
    local = launch(settings=QUICK)
    ranks = start(local, 3)
    mistakes: dict[str, dict[str, object]] = {
        "no rank holds rows 534 to 1067 of 'big'": {"step": 1, "drop": "big"},
        "rank 1: 'odd' is a list": {"step": 1, "add": {"odd": [1]}},
        "rank 1 step 7": {"step": 7},
    }
    for words, command in mistakes.items():
        for index, rank in enumerate(ranks):
            rank.tell(**(command if index == 1 else {"step": 1}))
        first, own, last = (rank.hear() for rank in ranks)
        assert all(outcome.startswith("BadWeights") for outcome in (first, own, last))
        assert words in first and words in last
    publish(local, ranks, step=1, number=1)


@pytest.mark.parametrize("victim", [0, 2])
@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_a_rank_lost_in_mid_publish_fails_it_everywhere_and_nothing_is_served(
    launch: Launch, start: Start, fault: signal.Signals, victim: int
) -> None:
    local = launch(settings=IMPATIENT)
    ranks = start(local, 3, codes_first=True)
    publish(local, ranks, step=1, number=1)
    others = [rank for rank in ranks if rank is not ranks[victim]]
    with pieces_stuck(local):
        assert outcomes(ranks, step=2, say_when_free=True) == ["free"] * 3
        wait_until(lambda: files_of(local, "store-1", 2))
        ranks[victim].signal(fault)

    # Those who had done their part can't know what rank 0 did next.
    errors = ("Unavailable", "Uncertain") if victim == 0 else "Unavailable"
    for outcome in [rank.hear() for rank in others]:
        assert outcome.startswith(errors) and f"rank {victim} is lost" in outcome
    assert local.status("us-worker-1")["version"] == 1
    if fault == signal.SIGSTOP:
        # Rank 0 could now find every piece stored, and commit before it hears that the others have
        # given up. They said Uncertain for that reason. So it wakes to stores that take nothing.
        with pieces_stuck(local) if victim == 0 else nullcontext():
            ranks[victim].signal(signal.SIGCONT)
            assert ranks[victim].hear().startswith(("Unavailable", "Uncertain"))
    else:
        ranks = start(local, 3)
    assert is_small(publish(local, ranks, step=3, number=2), steps=2)


def test_a_woken_rank_0_commits_only_if_no_other_rank_has_said_that_it_failed(
    launch: Launch, start: Start
) -> None:
    local = launch(settings=IMPATIENT)
    leader, *others = ranks = start(local, 3, codes_first=True)
    publish(local, ranks, step=1, number=1)
    with pieces_stuck(local):
        assert outcomes(ranks, step=2, say_when_free=True) == ["free"] * 3
        wait_until(lambda: files_of(local, "store-1", 2))
        leader.signal(signal.SIGSTOP)
    said = [rank.hear() for rank in others]
    leader.signal(signal.SIGCONT)
    if has_committed := isinstance(outcome := leader.hear(), dict):
        assert all(it.startswith("Uncertain") for it in said), said
        assert served_by(local, "us-worker-1", 2) == (2, flatten(model(2)))
    else:
        assert outcome.startswith(("Unavailable", "Uncertain"))
    publish(local, ranks, step=3, number=3 if has_committed else 2)


def test_a_rank_that_comes_late_can_not_add_its_old_weights_to_a_later_version(
    launch: Launch, start: Start
) -> None:
    local = launch(settings=IMPATIENT)
    first, late = ranks = start(local, 2)
    assert "has not called publish" in outcomes([first], step=1)[0]
    first.tell(step=2)
    assert outcomes([late], step=1)[0].startswith("Unavailable")
    late.tell(step=2)
    assert [rank.hear()["number"] for rank in ranks] == [1, 1]
    assert served_by(local, "us-worker-1", 1) == (1, flatten(model(2)))


@pytest.mark.parametrize("restarts", [False, True])
def test_ranks_replace_a_lost_chain_by_a_keyframe(
    launch: Launch, start: Start, restarts: bool
) -> None:
    """Without a restart they learn of it last, when their own copies are all that is left."""
    local = launch(settings=QUICK)
    ranks = start(local, 3)
    publish(local, ranks, step=1, number=1)
    for store in STORES:
        local.wipe(store)
    for store in STORES:
        local.start(store)
    assert publish(local, start(local, 2) if restarts else ranks, step=2, number=2)["keyframe"]


def test_only_the_trainer_s_keys_can_join_and_only_once(
    launch: Launch, start: Start, port: int
) -> None:
    local, leader = launch(settings=QUICK), f"127.0.0.1:{port}"
    ranks = start(local, 2)
    as_store = Probe(leader, Keyring(local.cluster, Role.STORE).client_context(Role.TRAINER))
    for method, path in [
        ("POST", "/join"),
        ("PUT", "/messages/g/1/1/1"),
        ("GET", "/endings/g/1/1"),
    ]:
        assert send(as_store, method, path).status == 403
    with pytest.raises(weightrelay.Unavailable, match="has had a rank 1"):
        weightrelay.Publisher(local.config_path, ranks=weightrelay.Ranks(1, 2, leader, 1.0))
    publish(local, ranks, step=1, number=1)


def test_ranks_that_are_absent_or_count_differently_are_named(launch: Launch, port: int) -> None:
    config, leader = launch().config_path, f"localhost:{port}"
    with ThreadPoolExecutor() as pool:
        first = pool.submit(weightrelay.Publisher, config, ranks=weightrelay.Ranks(0, 3, leader, 4))
        with pytest.raises(BadConfig, match="rank 0 counts 3 ranks"):
            weightrelay.Publisher(config, ranks=weightrelay.Ranks(1, 2, leader))
        with pytest.raises(weightrelay.Unavailable, match=r"ranks \[1, 2\] did not come"):
            first.result()
