"""Replicas that span hosts, on real processes."""

import itertools
import json
import os
import signal
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import reduce
from itertools import islice
from operator import xor
from typing import Any

import numpy as np
import pytest
from msgspec.structs import replace

import weightrelay
from tests.cluster.kit import (
    Reply,
    Train,
    Trainer,
    cli,
    exit_code,
    flip_byte,
    http,
    joined,
    rollout,
    send,
)
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.config import Settings, WorkerNode
from weightrelay.local.launcher import LocalCluster
from weightrelay.machine.probe import Probe
from weightrelay.worker.standin import generate

FIRST, SECOND, THIRD = HOSTS = ["us-worker-1", "us-worker-2", "us-worker-3"]
ASKED = json.dumps({"prompt": "hi", "max_tokens": 3, "name_tensors": True}).encode()


def bits_of(trainer: Trainer, version: int, names: list[str]) -> bytes:
    data, starts = trainer.history[version], trainer.synth.layout.starts_bytes
    sizes = {tensor.name: tensor.size_bytes for tensor in trainer.synth.layout.tensors}
    return b"".join(data[starts[name] :][: sizes[name]].tobytes() for name in names)


def assert_of_one_version(trainer: Trainer, reply: Any) -> None:
    """By what each host has read, not by its word."""
    parts, count = reply["parts"], len(reply["tokens"])
    assert {name for part in parts for name in part["tensors"]} == trainer.synth.tensors.keys()
    for part in parts:
        assert (part["version"], part["hash"]) == (reply["version"], reply["hash"])
        data = memoryview(bits_of(trainer, reply["version"], part["tensors"]))
        assert part["tokens"] == list(islice(generate(data, "hi"), count))
    assert reply["tokens"] == [reduce(xor, (p["tokens"][n] for p in parts)) for n in range(count)]


def refusal(local: LocalCluster, name: str = FIRST) -> str:
    return str(rollout(local, name).json.get("error", ""))


@contextmanager
def under_load(local: LocalCluster, trainer: Trainer) -> Iterator[list[Reply]]:
    """Gives the refusals. Each host has a client, whose rollouts follow one another."""
    is_over, refused = threading.Event(), list[Reply]()
    answers: dict[str, list[Any]] = {name: [] for name in HOSTS}

    def ask(name: str) -> None:
        while not is_over.wait(0.01):
            try:
                reply = http(local, name, "/rollout", ASKED)
            except OSError:  # It has been killed.
                continue
            if reply.status == 200:
                answers[name].append(reply.json)
            else:
                refused.append(reply)

    clients = [threading.Thread(target=ask, args=[name]) for name in HOSTS]
    for client in clients:
        client.start()
    try:
        yield refused
        counts = {name: len(answers[name]) for name in HOSTS}
        wait_until(lambda: all(len(answers[n]) > counts[n] for n in HOSTS), "more answers")
    finally:
        is_over.set()
        for name in list(local.paused):
            local.resume(name)
        for client in clients:
            client.join()
    assert all(reply.status == 503 and "Retry-After" in reply.headers for reply in refused)
    for replies in answers.values():
        versions = [reply["version"] for reply in replies]
        assert versions == sorted(versions)
        for reply in {json.dumps(reply): reply for reply in replies}.values():
            assert_of_one_version(trainer, reply)


def test_no_rollout_is_refused_or_mixed_while_a_replica_swaps(launch: Launch, train: Train) -> None:
    local = launch(hosts_per_replica=3, settings=Settings(cutoff_s=6.0))
    trainer = train(local)
    local.wait_for_version(trainer.publish().number)
    with under_load(local, trainer) as refused:
        trainer.publish(3)
        trainer.synth.step()
        version = trainer.publisher.publish(trainer.synth.tensors, keyframe=True)
        trainer.history[version.number] = trainer.synth.data.copy()
        local.wait_for_version(trainer.publish().number)
    assert [reply.json for reply in refused] == []
    reply = http(local, THIRD, "/rollout", ASKED)
    assert [part["worker"] for part in reply.json["parts"]] == HOSTS
    assert (reply.json["replica"], reply.headers["X-Weights-Version"]) == ("us-replica-1", "6")


def test_a_replica_says_which_host_it_waits_for(launch: Launch, train: Train) -> None:
    local = launch(hosts_per_replica=3)
    trainer = train(local)
    local.wait_for_version(trainer.publish().number)
    local.kill(SECOND)
    for name in (FIRST, THIRD):
        wait_until(lambda: local.status(name)["waits_for"] == [SECOND], "the loss")  # noqa: B023
        assert f"waiting for {SECOND}" in refusal(local, name)
        with pytest.raises(weightrelay.Stale, match=SECOND), pin(local, name):
            pass
    workers = json.loads(cli("status", "--json", "--config", local.config_path).stdout)["workers"]
    assert [(it["name"], it["replica"], it["part"]) for it in workers] == [
        (name, "us-replica-1", f"{number}/3") for number, name in enumerate(HOSTS, 1)
    ]
    assert workers[0]["waits_for"] == [SECOND]
    assert f"waiting for {SECOND}" in cli("status", "--config", local.config_path).stdout
    local.start(SECOND)
    local.kill(FIRST)
    wait_until(lambda: f"waiting for {FIRST}" in refusal(local, THIRD), "the first's loss")


def pin(local: LocalCluster, name: str, like: Any = None) -> Any:
    exactly = {"version": like.version, "hash": like.hash} if like else {}
    return weightrelay.attach(local.config_path, name).pin(**exactly)


def test_a_later_stage_pins_what_the_first_stage_has(launch: Launch, train: Train) -> None:
    local = launch(hosts_per_replica=2, settings=Settings(cutoff_s=3.0, drain_s=600.0))
    trainer = train(local)
    local.wait_for_version(trainer.publish().number)
    with pin(local, FIRST) as first:
        local.wait_for_version(trainer.publish().number)
        trainer.publish()  # It needs the buffers of version 1, on both hosts.
        wait_until(lambda: local.status(SECOND)["head"] == 3, "word of the commit")
        with pin(local, SECOND, like=first) as second:
            assert (second.version, local.status(SECOND)["version"]) == (1, 2)
            for stage in (first, second):
                held = b"".join(tensor.tobytes() for tensor in stage.tensors.values())
                assert held == bits_of(trainer, 1, list(stage.tensors))
        with pin(local, FIRST, like=first) as beside:
            assert beside.version == 1
        wrong = weightrelay.attach(local.config_path, SECOND).pin(version=2, hash=first.hash)
        with pytest.raises(weightrelay.Stale, match="not served here"), wrong:
            pass
    local.wait_for_version(3)
    with pytest.raises(weightrelay.Stale, match="not served here"), pin(local, SECOND, like=first):
        pass


def test_a_pin_that_is_revoked_on_the_first_host_is_revoked_on_all(
    launch: Launch, train: Train
) -> None:
    local = launch(hosts_per_replica=2, settings=Settings(cutoff_s=3.0, drain_s=0.5))
    trainer = train(local)
    local.wait_for_version(trainer.publish().number)
    with pytest.raises(weightrelay.PinRevoked), pin(local, FIRST) as first:
        with pytest.raises(weightrelay.PinRevoked), pin(local, SECOND, like=first):
            local.wait_for_version(trainer.publish(2).number)
        with pytest.raises(weightrelay.Stale), pin(local, SECOND, like=first):
            pass


@contextmanager
def at_moment(local: LocalCluster, trainer: Trainer, moment: str) -> Iterator[None]:
    """Stops a swap half way, until the block ends. A pin on the third host's standby buffer keeps
    that host from building, and so keeps the others from swapping."""
    with ExitStack() as stack:
        if moment != "idle":
            stack.enter_context(pin(local, FIRST if moment == "named" else THIRD))
            local.wait_for_version(trainer.publish().number)
        if moment == "named":  # No host may write its standby buffer.
            head = trainer.publish().number
            wait_until(lambda: all(local.status(it)["head"] == head for it in HOSTS), "the commit")
        if moment == "staged":
            trainer.publish()
            wait_until(lambda: local.status(SECOND)["waits_for"] == [THIRD], "the staging")
        yield
        try:
            stack.close()
        except weightrelay.PinRevoked:
            assert not local.running(FIRST) or not local.running(THIRD)


@pytest.mark.parametrize("fault", ["kill", "wipe", "pause"])
@pytest.mark.parametrize("victim", HOSTS)
def test_no_rollout_sees_two_versions_whenever_a_host_fails(
    launch: Launch, train: Train, victim: str, fault: str
) -> None:
    local = launch(hosts_per_replica=3, settings=Settings(cutoff_s=3.0, drain_s=600.0))
    trainer = train(local, size_bytes=1_000_000)
    local.wait_for_version(trainer.publish().number)
    witness = SECOND if victim == FIRST else FIRST
    with under_load(local, trainer):
        for moment in ("idle", "named", "staged"):
            with at_moment(local, trainer, moment):
                getattr(local, fault)(victim)
                wait_until(lambda: victim in local.status(witness)["waits_for"], "the loss")
                wait_until(lambda: f"for {victim}" in refusal(local, witness), "a refusal")
                if fault == "pause":
                    local.resume(victim)
            head = trainer.publish().number if moment == "idle" else max(trainer.history)
            if fault != "pause":
                local.start(victim)
            local.wait_for_version(head)


def test_a_replica_that_one_host_holds_back_serves_3_behind_and_refuses_4_behind(
    launch: Launch, train: Train
) -> None:
    local = launch(hosts_per_replica=3, settings=Settings(cutoff_s=3.0, drain_s=600.0))
    trainer = train(local)
    local.wait_for_version(trainer.publish().number)
    with at_moment(local, trainer, "staged"):
        trainer.publish(2)
        wait_until(lambda: rollout(local, FIRST).json.get("version") == 2, "a rollout 3 behind")
        trainer.publish()
        assert all(rollout(local, name).status == 503 for name in HOSTS)
        wait_until(lambda: f"waiting for {THIRD}" in refusal(local), "the reason")
        assert [local.status(name)["version"] for name in HOSTS] == [2, 2, 2]
    local.wait_for_version(6)


def test_a_host_that_is_told_to_stop_finishes_its_share_of_a_rollout(
    launch: Launch, train: Train
) -> None:
    local = launch(hosts_per_replica=2)
    local.wait_for_version(train(local).publish().number)
    with pin(local, FIRST) as first, pin(local, SECOND, like=first):
        os.kill(local.pid(SECOND), signal.SIGTERM)
        wait_until(lambda: f"waiting for {SECOND}: draining" in refusal(local), "a refusal")
    assert exit_code(local, SECOND) == 0


def test_a_host_that_is_told_to_stop_waits_for_a_stage_that_has_yet_to_begin(
    launch: Launch, train: Train
) -> None:
    local = launch(hosts_per_replica=2)
    trainer = train(local)
    local.wait_for_version(trainer.publish().number)
    with pin(local, FIRST) as first:
        os.kill(local.pid(SECOND), signal.SIGUSR1)
        wait_until(lambda: f"waiting for {SECOND}" in refusal(local), "a refusal")
        trainer.publish()  # It waits for its turn, in which an idle host would have gone.
        with pin(local, SECOND, like=first) as second:
            assert second.version == 1
    assert exit_code(local, SECOND) == 0


@pytest.mark.parametrize("hosts", [[FIRST], [FIRST, SECOND]], ids=["whole", "split"])
def test_a_pin_that_names_its_hash_is_admitted_like_any_other(
    launch: Launch, train: Train, hosts: list[str]
) -> None:
    local = launch(hosts_per_replica=len(hosts), settings=Settings(cutoff_s=4.0, drain_s=600.0))
    trainer = train(local)
    local.wait_for_version(trainer.publish().number)
    with pin(local, hosts[-1]) as old:
        local.wait_for_version(trainer.publish().number)
        with pin(local, FIRST) as new:
            pass
        for name in hosts:
            with pin(local, name, like=new) as again:
                assert again.version == 2
            with pytest.raises(weightrelay.Stale, match="not served"), pin(local, name, like=old):
                pass
    for relay in local.cluster.relays:
        local.kill(relay.name)
    wait_until(lambda: all("cut off" in refusal(local, it) for it in hosts), "the leases to end")
    for name in hosts:
        with pytest.raises(weightrelay.Stale, match="cut off"), pin(local, name, like=new):
            pass


def test_a_later_stage_needs_any_pin_on_the_first_host_and_a_fresh_replica(
    launch: Launch, train: Train
) -> None:
    settings = Settings(cutoff_s=6.0, drain_s=600.0, pin_limit_s=600.0)
    trainer = train(local := launch(hosts_per_replica=2, settings=settings))
    local.wait_for_version(trainer.publish().number)
    with ExitStack() as another:
        running = another.enter_context(pin(local, FIRST))
        with pin(local, FIRST, like=running) as first:
            another.close()
            local.wait_for_version(trainer.publish().number)
            with pin(local, SECOND, like=first) as second:
                assert second.version == 1
    with pin(local, FIRST) as held:
        for relay in local.cluster.relays:
            local.kill(relay.name)
        wait_until(lambda: refusal(local, FIRST).startswith("cut off"), "its own lease to end")
        for name in (FIRST, SECOND):
            with pytest.raises(weightrelay.Stale, match="cut off"), pin(local, name, like=held):
                pass


def test_rot_on_one_host_stops_the_replica_until_it_is_repaired(
    launch: Launch, train: Train
) -> None:
    local = launch(hosts_per_replica=3, settings=Settings(cutoff_s=3.0, scrub_pause_s=0.5))
    trainer = train(local)
    local.wait_for_version(trainer.publish().number)
    with pytest.raises(weightrelay.PinRevoked), pin(local, THIRD) as weights:
        flip_byte(weights.path, weights.path.stat().st_size - 1)
        wait_until(lambda: weights.revoked, "the scrub")
    wait_until(lambda: not refusal(local), "the repair")
    assert_of_one_version(trainer, http(local, FIRST, "/rollout", ASKED).json)


_ports = itertools.count(7410)


@contextmanager
def unlisted(local: LocalCluster, name: str, option: str) -> Iterator[Probe]:
    with joined(local, f"--name={name}", "--replica=pair", option, port=next(_ports)) as (_, probe):
        yield probe


def ask(local: LocalCluster, probe: Probe) -> Any:
    return send(probe, "POST", "/rollout", ASKED, local.rollout_credentials()[1]).json


def status(local: LocalCluster, probe: Probe) -> Any:
    return send(probe, "GET", "/status", None, local.rollout_credentials()[1]).json


def test_hosts_that_are_not_listed_find_each_other(launch: Launch, train: Train) -> None:
    local = launch(workers=0)
    trainer = train(local)
    trainer.publish()
    with unlisted(local, "z", "--part=1/2") as first:
        wait_until(lambda: "for part 2/2" in ask(local, first).get("error", ""), "a refusal")
        assert "no part holds tensor 'model.layers.1." in ask(local, first)["error"]
        for name in ("a", "b"):  # The second replaces the first, at another address.
            with unlisted(local, name, "--part=2/2") as second:
                head = trainer.publish().number
                wait_until(lambda: ask(local, second).get("version") == head, "a rollout")  # noqa: B023
                assert_of_one_version(trainer, reply := ask(local, second))
                assert [part["worker"] for part in reply["parts"]] == ["z", name]
            assert f"waiting for {name}" in ask(local, first)["error"]


def test_parts_that_leave_a_tensor_out_are_refused_with_its_name(
    launch: Launch, train: Train
) -> None:
    local = launch(workers=0)
    trainer = train(local)
    trainer.publish()
    with unlisted(local, "b", "--tensors=^model") as body:
        wait_until(lambda: "'lm_head.weight'" in ask(local, body).get("error", ""), "a refusal")
        with unlisted(local, "a", "--tensors=lm_head") as head:
            wait_until(lambda: ask(local, head).get("worker") == "b", "a rollout")
            assert_of_one_version(trainer, ask(local, head))
            added = {**trainer.synth.tensors, "value.weight": np.ones(8, np.float32)}
            trainer.publisher.publish(added, new_layout=True)
            wait_until(lambda: "'value.weight'" in ask(local, body).get("error", ""), "a refusal")
            with unlisted(local, "c", "--tensors=(value)"):  # It becomes part 1.
                wait_until(lambda: ask(local, body).get("version") == 2, "a rollout")


def test_a_replica_serves_once_the_tensor_that_it_left_out_is_dropped(
    launch: Launch, train: Train
) -> None:
    local = launch(workers=0)
    trainer = train(local, size_bytes=1_000_000)
    trainer.publisher.publish({**trainer.synth.tensors, "value.weight": np.ones(8, np.float32)})
    with unlisted(local, "a", "--tensors=^model"), unlisted(local, "b", "--tensors=head") as head:
        wait_until(lambda: "'value.weight':" in ask(local, head).get("error", ""), "a refusal")
        trainer.publisher.publish(trainer.synth.tensors, new_layout=True)
        wait_until(lambda: ask(local, head).get("version") == 2, "a rollout")


def test_a_second_host_of_a_stage_stands_by_and_one_that_does_not_fit_is_told_why(
    launch: Launch, train: Train
) -> None:
    local = launch(workers=0)
    trainer = train(local)
    trainer.publish()
    with unlisted(local, "a", "--part=1/2") as first, ExitStack() as old:
        old.enter_context(unlisted(local, "b", "--part=2/2"))
        wait_until(lambda: "version" in ask(local, first), "a rollout")
        with unlisted(local, "c", "--part=2/2") as spare, unlisted(local, "d", "--part=2/3") as odd:
            wait_until(lambda: "b has part 2/2" in ask(local, spare).get("error", ""), "a spare")
            wait_until(lambda: "does not go with" in ask(local, odd).get("error", ""), "a reason")
            assert [part["worker"] for part in ask(local, first)["parts"]] == ["a", "b"]
            head = trainer.publish().number
            wait_until(lambda: status(local, spare)["version"] == head, "it to follow")
            old.close()
            wait_until(lambda: ask(local, spare).get("version") == head, "it to take over")
            assert_of_one_version(trainer, ask(local, first))


def serving_hosts(local: LocalCluster, probe: Probe) -> list[str]:
    return [part["worker"] for part in ask(local, probe).get("parts", [])]


def test_a_spare_for_each_part_makes_no_second_replica(launch: Launch, train: Train) -> None:
    local = launch(workers=0)
    trainer = train(local)
    trainer.publish()
    with unlisted(local, "z2", "--part=2/2") as second, ExitStack() as old:
        old.enter_context(unlisted(local, "z1", "--part=1/2"))
        wait_until(lambda: serving_hosts(local, second) == ["z1", "z2"], "a rollout")
        with unlisted(local, "a1", "--part=1/2") as one, unlisted(local, "a2", "--part=2/2") as two:
            wait_until(lambda: "z1 has part 1/2" in ask(local, one).get("error", ""), "a spare")
            wait_until(lambda: "z2 has part 2/2" in ask(local, two).get("error", ""), "a spare")
            old.close()
            wait_until(lambda: serving_hosts(local, one)[:1] == ["a1"], "it to take over")
            assert_of_one_version(trainer, ask(local, one))


@pytest.mark.parametrize("number", [1, 2])
def test_a_spare_stands_in_for_a_listed_host(launch: Launch, train: Train, number: int) -> None:
    local = launch(hosts_per_replica=2, settings=Settings(cutoff_s=4.0))
    local.wait_for_version(train(local).publish().number)
    lost, other = (FIRST, SECOND) if number == 1 else (SECOND, FIRST)

    def hosts() -> set[str]:
        return {part["worker"] for part in rollout(local, other).json.get("parts", [])}

    options = "--name=spare", "--replica=us-replica-1", f"--part={number}/2"
    with joined(local, *options, port=next(_ports)) as (_, spare):
        wait_until(lambda: "standing by" in ask(local, spare).get("error", ""), "a spare")
        local.kill(lost)
        wait_until(lambda: hosts() == {"spare", other}, "it to take over")
        local.start(lost)
        wait_until(lambda: "standing by: spare" in refusal(local, lost), "it to be the spare")
    wait_until(lambda: hosts() == {lost, other}, "it to have its part again")


def test_the_first_host_follows_the_order_in_the_file(launch: Launch, train: Train) -> None:
    local = launch(workers=0)
    train(local).publish()
    with (
        unlisted(local, "a", "--tensors=lm_head") as head,
        unlisted(local, "b", "--tensors=^model") as body,
    ):
        wait_until(lambda: ask(local, head).get("worker") == "b", "a rollout")
        workers = [
            WorkerNode(name=name, region="us", address=it.address, replica="pair", tensors=pattern)
            for name, it, pattern in (("a", head, "lm_head"), ("b", body, "^model"))
        ]
        local.config_path.write_text(replace(local.cluster, workers=workers).to_toml())
        wait_until(lambda: ask(local, body).get("worker") == "a", "the listed order")


def test_a_host_whose_pattern_adds_nothing_joins_too(launch: Launch, train: Train) -> None:
    local = launch(workers=0)
    train(local, size_bytes=1_000_000).publish()
    with unlisted(local, "a", "--tensors=.") as whole:
        wait_until(lambda: ask(local, whole).get("version"), "a rollout")
        # One sorts before the first host's, and one after it.
        with (
            unlisted(local, "b", "--tensors=(head)") as b,
            unlisted(local, "c", "--tensors=head") as c,
        ):
            wait_until(lambda: all(len(ask(local, it).get("parts", ())) == 3 for it in (b, c)))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a handover holds no request")
def test_an_edit_that_names_another_first_host_costs_no_rollout(
    launch: Launch, train: Train
) -> None:
    local, replies = launch(workers=0, settings=Settings()), list[Any]()
    train(local, size_bytes=1_000_000).publish()

    def has_noticed() -> bool:
        replies.append(ask(local, body))
        return replies[-1].get("worker") == "a" or "handing over" in replies[-1].get("error", "")

    with (
        unlisted(local, "a", "--tensors=lm_head") as head,
        unlisted(local, "b", "--tensors=^model") as body,
    ):
        wait_until(lambda: ask(local, head).get("worker") == "b", "a rollout")
        workers = [
            WorkerNode(name=name, region="us", address=it.address, replica="pair", tensors=pattern)
            for name, it, pattern in (("a", head, "lm_head"), ("b", body, "^model"))
        ]
        with pin(local, "b"):  # The handover waits for it.
            local.config_path.write_text(replace(local.cluster, workers=workers).to_toml())
            wait_until(has_noticed, "the handover")
    if "error" in replies[-1]:
        pytest.fail(replies[-1]["error"])
