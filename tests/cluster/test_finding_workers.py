"""A trainer's rollouts outlast the worker that was making them."""

import asyncio
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from unittest.mock import AsyncMock, MagicMock, patch

import numpy as np
import pytest
from msgspec.structs import replace

from tests.cluster.kit import Train, cli, metric
from tests.conftest import Launch
from tests.ports import reserved_port
from tests.waiting import wait_until
from weightrelay import BadConfig, BadWeights, Publisher, Rejected, Unavailable, Workers
from weightrelay.config import EngineSettings, Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.namespaces import OBSERVER_IP, Namespaces, can_make_namespaces
from weightrelay.rollouts.balancer import Balancer
from weightrelay.rollouts.finder import Finder
from weightrelay.rollouts.gateway import Credentials, Gateway
from weightrelay.rollouts.workers import _Batch
from weightrelay.segments import Rollout

ADMITTED = 'weightrelay_rollouts_total{outcome="admitted"}'
WORKER, RELAYS = "us-worker-1", ["us-relay-1", "us-relay-2"]
STANDIN = EngineSettings("standin")


def test_a_dead_and_a_frozen_worker_cost_only_time(launch: Launch, train: Train) -> None:
    local = launch(workers=3, engine=EngineSettings("standin"))
    with pytest.raises(Unavailable, match="no worker gave a rollout"):
        Workers(local.config_path, patience_s=0).generate(["a"], min_version=1, max_tokens=1)
    local.wait_for_version(train(local).publish().number)
    workers, prompts = Workers(local.config_path), list("abcdefghi")
    expected = workers.generate(prompts, min_version=1, max_tokens=8)
    assert len({it.text for it in expected}) == len(prompts)
    with ThreadPoolExecutor() as pool:
        local.pause("us-worker-1")
        again = pool.submit(workers.generate, prompts, min_version=1, max_tokens=8)
        local.kill("us-worker-2")
    assert again.result() == expected
    with pytest.raises(Rejected):
        workers.generate(prompts, min_version=1, max_tokens=-1)


def wait_for_a_rollout(local: LocalCluster) -> None:
    wait_until(lambda: metric(local, WORKER, ADMITTED), "a rollout to begin")


def test_either_relay_alone_tells_of_every_worker(launch: Launch, train: Train) -> None:
    local = launch(engine=STANDIN, settings=Settings())
    local.wait_for_version(train(local).publish().number)
    config = local.config_path.with_name("trainers.toml")
    for relay in map(local.address, RELAYS):
        nowhere = f"127.0.0.1:{reserved_port()}"
        config.write_text(local.config_path.read_text().replace(relay, nowhere))
        [made] = Workers(config, patience_s=10).generate(["a"], min_version=1, max_tokens=2)
        assert len(made.token_ids) == 2


def test_a_rollout_outlasts_the_silence_of_both_relays(launch: Launch, train: Train) -> None:
    local = launch(engine=STANDIN)
    local.wait_for_version(train(local).publish().number)
    workers = Workers(local.config_path, patience_s=5)
    with ThreadPoolExecutor() as pool:
        slow: dict[str, Any] = {"max_tokens": 22, "token_interval_s": 1}
        batch = pool.submit(workers.generate, ["a"], min_version=1, **slow)
        wait_for_a_rollout(local)
        for relay in RELAYS:
            local.kill(relay)
    assert len(batch.result()[0].token_ids) == 22


def test_one_worker_with_another_model_ends_no_batch(launch: Launch, train: Train) -> None:
    local = launch(workers=2, engine=STANDIN, settings=Settings())
    config = local.config_path.with_name("other.toml")
    other = replace(local.cluster, engine=EngineSettings("standin", "other"))
    config.write_text(other.to_toml())
    local.kill(WORKER)
    local.start(WORKER, options=[f"--config={config}"])
    local.wait_for_version(train(local).publish().number)
    workers = Workers(local.config_path, patience_s=60)
    wait_until(lambda: cli("status", "--config", local.config_path).returncode == 0)
    assert len(workers.generate(list("abcdef"), min_version=1, max_tokens=2)) == 6
    with pytest.raises(BadConfig, match="check the API key"):
        workers.generate(["a"], min_version=1, max_tokens=2, model="neither")


def test_a_batch_outlasts_a_rotation_of_the_keys(launch: Launch, train: Train) -> None:
    local = launch(engine=STANDIN, settings=Settings())
    local.wait_for_version(train(local).publish().number)
    home = local.dir.with_name("trainer")
    shutil.copytree(local.dir / "keys", home / "keys")
    config = shutil.copy(local.config_path, home)
    shutil.copy(home / "keys/trust/etcd-ca.pem", home / "keys/trust/ca.pem")
    (home / "keys/client/api-key").write_text("retired")

    async def bring_the_current_keys_into_a_batch() -> list[Rollout]:
        workers = Workers(config, patience_s=30)
        batch = asyncio.ensure_future(workers.agenerate(["a"], min_version=1, max_tokens=2))
        await asyncio.sleep(0)  # It has loaded the old ones.
        shutil.copytree(local.dir / "keys", home / "keys", dirs_exist_ok=True)
        return await batch

    [made] = asyncio.run(bring_the_current_keys_into_a_batch())
    assert len(made.token_ids) == 2


@pytest.mark.skipif(not can_make_namespaces(), reason="needs root and iproute2")
def test_a_rollout_whose_connection_died_without_a_word_starts_again(
    launch: Launch, train: Train
) -> None:
    """As after its host's reboot, or once a firewall has forgotten it. The relays hear no gap."""
    local = launch(engine=STANDIN, settings=Settings(), network=Namespaces(200e6, [0.02]))
    local.wait_for_version(train(local).publish().number)

    def on_host(*command: str) -> str:
        return subprocess.check_output([*local.placements[WORKER].prefix, *command], text=True)

    def silence_its_connections() -> None:
        wait_for_a_rollout(local)
        found = on_host("ss", "-Htn", "state", "established", "dst", OBSERVER_IP).splitlines()
        ports = ", ".join(line.split()[-1].rpartition(":")[2] for line in found)
        rule = f"ip daddr {OBSERVER_IP} tcp dport {{ {ports} }} drop"
        on_host(
            "nft", f"table ip t {{ chain c {{ type filter hook output priority 0; {rule}; }}; }}"
        )

    async def ask() -> list[Rollout]:
        slow: dict[str, Any] = {"max_tokens": 10, "token_interval_s": 0.5}
        batch = Workers(local.config_path).agenerate(["a"], min_version=1, **slow)
        async with asyncio.timeout(60):
            return (await asyncio.gather(batch, asyncio.to_thread(silence_its_connections)))[0]

    assert len(asyncio.run(ask())[0].token_ids) == 10
    assert metric(local, WORKER, ADMITTED) == 2


def test_a_wrong_model_is_told_though_a_later_host_is_never_asked(
    launch: Launch, train: Train
) -> None:
    local = launch(workers=2, hosts_per_replica=2, engine=STANDIN, settings=Settings())
    local.wait_for_version(train(local).publish().number)
    workers = Workers(local.config_path, patience_s=30)
    with pytest.raises(BadConfig, match="check the API key"):
        workers.generate(["a"], min_version=1, max_tokens=2, model="neither")


@pytest.mark.parametrize(
    ("end", "options"),
    [
        (LocalCluster.stop, {}),
        (LocalCluster.kill, {}),
        (LocalCluster.kill, {"presence_penalty": 1}),
    ],
    ids=["stop", "kill", "kill, with a penalty"],
)
def test_a_rollout_keeps_the_tokens_that_it_had_when_its_worker_ended(
    launch: Launch, train: Train, end: Any, options: dict[str, Any]
) -> None:
    """Drawing it again would favour short replies. Its first tokens are known by their version."""
    local = launch(engine=STANDIN, settings=Settings(stop_timeout_s=3))
    local.wait_for_version((trainer := train(local)).publish().number)
    workers = Workers(local.config_path, patience_s=120)
    slow: dict[str, Any] = {"max_tokens": 150, "token_interval_s": 0.1} | options
    with ThreadPoolExecutor() as pool:
        batch = pool.submit(workers.generate, ["a"], min_version=1, **slow)
        wait_for_a_rollout(local)
        # The first has a few tokens once a later one has them.
        workers.generate(["b"], min_version=1, **slow | {"max_tokens": 3})
        end(local, WORKER)
        trainer.publish()
        local.start(WORKER)
    [made] = batch.result()
    assert len(made.token_ids) == 150
    if [it.version for it in made.segments] != [1, 2]:
        pytest.fail("it was drawn again")


def test_a_finished_rollout_waits_for_no_worker_to_divide_its_text() -> None:
    spans = [
        {"version": it + 1, "hash": "h", "step": it, "run": 1, "start": it, "end": it + 1}
        for it in range(2)
    ]
    choice = {"text": "ab", "token_ids": [1, 2], "finish_reason": "length", "weights_spans": spans}
    reply = {"prompt_token_ids": [0], "choices": [choice]}
    post = AsyncMock(side_effect=[reply, *[Unavailable("it is draining")] * 3])
    finder = Finder(MagicMock(), Credentials(None), MagicMock())
    with patch.object(Gateway, "post", post), patch.object(Balancer, "choose", return_value="w:1"):
        [made] = asyncio.run(_Batch(finder, {"max_tokens": 2}, 900).run(["a"]))
    assert (made.text, post.call_count) == ("ab", 2)


def test_a_long_run_between_two_failures_leaves_some_patience() -> None:
    choice = {"text": "a", "finish_reason": "length"}
    finder, tries = Finder(MagicMock(), Credentials(None), MagicMock()), list[object]()

    def generate(failure_count: int) -> list[Rollout]:
        async def post(*asked: object) -> object:
            tries.append(asked)
            if len(tries) <= failure_count:
                raise Unavailable("it has died")
            return {"choices": [choice]}

        with (
            patch.object(Gateway, "post", post),
            patch.object(Balancer, "choose", return_value="w:1"),
            patch("weightrelay.rollouts.workers.now_s", lambda: 1000.0 * len(tries)),
        ):
            return asyncio.run(_Batch(finder, {"max_tokens": 1}, 900).run(["a"]))

    assert generate(failure_count=3)[0].text == "a"
    with pytest.raises(Unavailable, match="within 900 s"):
        generate(failure_count=100)


def test_beside_a_publisher_its_last_version_is_the_minimum(launch: Launch) -> None:
    local = launch(engine=STANDIN)
    workers, post = Workers(local.config_path), Gateway.post

    def minimum_asked_for(**options: Any) -> int:
        with patch.object(Gateway, "post", autospec=True, side_effect=post) as posted:
            workers.generate(["a"], max_tokens=1, **options)
        return int(posted.call_args.args[2]["min_weights_version"])

    with pytest.raises(BadConfig, match="has published nothing"):
        minimum_asked_for()
    with Publisher(local.config_path) as publisher:
        first = publisher.publish({"w": np.zeros(4)})
        assert minimum_asked_for() == first.number
        on_its_way = publisher.submit({"w": np.ones(4)})
        assert minimum_asked_for() == (second := on_its_way.result().number) > first.number
        assert minimum_asked_for(min_weights_version=first.number) == first.number
        assert minimum_asked_for(min_version=first.number, min_weights_version=second) == second
        assert (
            minimum_asked_for(min_version=0, extra_body={"min_weights_version": second}) == second
        )
        with pytest.raises(BadWeights):
            publisher.publish({"w": np.ones(5)})
        with pytest.raises(Unavailable, match="last publish failed"):
            minimum_asked_for()
        assert minimum_asked_for(min_version=first.number) == first.number
