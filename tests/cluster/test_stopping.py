"""Planned stops."""

import json
import os
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import pytest

import weightrelay
from tests.cluster.kit import Reply, Train, exit_code, http, metric, rollout
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.config import EngineSettings, Settings
from weightrelay.local.launcher import LocalCluster

WORKER = "us-worker-1"


def tell_to_stop(local: LocalCluster, name: str) -> None:
    os.kill(local.pid(name), signal.SIGTERM)
    wait_until(lambda: "draining" in (local.status(name)["reason"] or ""), f"{name} to drain")


def generate(local: LocalCluster, token_count: int) -> Reply:
    asked = {"prompt": "hi", "max_tokens": token_count, "token_interval_s": 0.02}
    if local.cluster.engine is None:
        return http(local, WORKER, "/rollout", json.dumps(asked).encode())
    body = json.dumps(asked | {"return_token_ids": True}).encode()
    return http(local, WORKER, "/v1/completions", body)


def tokens_and_end(reply: Any) -> tuple[list[int], bool]:
    if choices := reply.get("choices"):
        return choices[0]["token_ids"], choices[0]["finish_reason"] != "abort"
    return reply["tokens"], reply["finished"]


@pytest.mark.parametrize(
    "engine", [None, EngineSettings("standin", allow_attach=True)], ids=["bare", "engine"]
)
def test_a_worker_lets_rollouts_finish_and_tags_those_that_outlast_the_deadline(
    launch: Launch, train: Train, engine: EngineSettings | None
) -> None:
    local = launch(settings=Settings(cutoff_s=6.0, stop_timeout_s=8), engine=engine)
    trainer = train(local, size_bytes=1_000_000)
    local.wait_for_version(version := trainer.publish().number)
    with ThreadPoolExecutor() as pool:
        short, endless = (pool.submit(generate, local, count) for count in (75, 16_000))
        admitted = 'weightrelay_rollouts_total{outcome="admitted"}'
        wait_until(lambda: metric(local, WORKER, admitted) == 2, "both to be admitted")
        tell_to_stop(local, WORKER)
        assert local.status(WORKER)["state"] == "draining"
        for refusal in (http(local, WORKER, "/readyz"), generate(local, 1)):
            assert refusal.status == 503 and b"draining" in refusal.body
        assert http(local, WORKER, "/healthz").status == 200
    for reply, finishes in [(short.result(), True), (endless.result(), False)]:
        tokens, finished = tokens_and_end(reply.json)
        assert reply.headers["X-Weights-Version"] == str(version)
        assert finished is finishes and tokens
        assert tokens == trainer.expected_tokens(version, "hi", len(tokens))
    assert exit_code(local, WORKER) == 0
    assert not local.cluster.shm_dir(WORKER).exists()


def test_a_worker_waits_for_a_pin_unless_it_is_signalled_again(
    launch: Launch, train: Train
) -> None:
    local = launch(workers=2, settings=Settings(cutoff_s=3.0, drain_s=0.1, stop_timeout_s=600))
    trainer, other = train(local, size_bytes=1_000_000), "us-worker-2"
    local.wait_for_version(trainer.publish().number)
    worker = weightrelay.attach(local.config_path, WORKER)
    with worker.pin() as weights:
        tell_to_stop(local, WORKER)
        with pytest.raises(weightrelay.Stale, match="draining"), worker.pin():
            pass
        trainer.assert_served(trainer.publish(3).number, [other])
        assert not weights.revoked
    assert exit_code(local, WORKER) == 0

    with pytest.raises(weightrelay.PinRevoked), weightrelay.attach(local.config_path, other).pin():
        tell_to_stop(local, other)
        os.kill(local.pid(other), signal.SIGTERM)
        assert exit_code(local, other) == 0
    assert not local.cluster.shm_dir(other).exists()


def test_stopping_each_node_in_turn_costs_no_refusal_and_no_publish(
    launch: Launch, train: Train
) -> None:
    local = launch(workers=3, settings=Settings(cutoff_s=6.0))
    trainer, is_over = train(local, size_bytes=2_000_000), threading.Event()
    local.wait_for_version(trainer.publish().number)

    def publish() -> None:
        while not is_over.is_set():
            trainer.publish()

    def roll_out() -> list[Reply]:
        replies = []
        while not is_over.is_set():
            replies.append(rollout(local, WORKER, max_tokens=8, token_interval_s=0.01))
        return replies

    with ThreadPoolExecutor() as pool:
        publishing, rolling = pool.submit(publish), pool.submit(roll_out)
        try:
            for name in ("store-1", "store-2", "us-relay-1", "us-relay-2", "us-worker-2"):
                os.kill(local.pid(name), signal.SIGTERM)
                assert exit_code(local, name) == 0
                local.start(name)
                wait_until(partial(local.probe(name).answers, "/readyz"), f"{name} to be back")
        finally:
            is_over.set()
    publishing.result()
    for reply in rolling.result():
        assert reply.status == 200, reply.body
        assert reply.json["tokens"] == trainer.expected_tokens(reply.json["version"], "hello", 8)
    trainer.assert_served(max(trainer.history))


def test_a_thread_that_hangs_does_not_keep_a_node_from_stopping() -> None:
    """As one of a store's does while the bucket is frozen."""
    node = """
import os, signal, time
from weightrelay.cli import store
from weightrelay.config import Settings
from weightrelay.runtime.threads import in_thread

def hang():
    os.kill(os.getpid(), signal.SIGTERM)
    time.sleep(1000)

class Cluster:
    settings = Settings(stop_timeout_s=0.1)
    stores = []

store.load_cluster, store.run_store = lambda *_: Cluster, lambda *_: in_thread(None, hang)
store.find_node = store.take_over_data = lambda *_: None
store.run("cluster.toml", "store-1")
"""
    subprocess.run([sys.executable, "-c", node], timeout=60, check=True)


def test_a_worker_that_is_stopped_as_it_starts_frees_its_predecessor_s_buffers(
    launch: Launch, train: Train
) -> None:
    local = launch()
    local.wait_for_version(train(local, size_bytes=1_000_000).publish().number)
    local.kill(WORKER)
    os.mkfifo(config := local.config_path.with_name("slow.toml"))
    command = [sys.executable, "-m", "weightrelay", "worker", f"--config={config}"]
    with subprocess.Popen([*command, f"--name={WORKER}"]) as worker, config.open("w") as pipe:
        worker.terminate()
        config.unlink()
        config.symlink_to(local.config_path)
        pipe.write(config.read_text())
    assert worker.returncode == 0 and not local.cluster.shm_dir(WORKER).exists()


@pytest.mark.xfail(strict=True, raises=FileExistsError, reason="it has no handler yet")
def test_so_does_one_that_is_stopped_while_python_starts(launch: Launch, train: Train) -> None:
    local = launch()
    local.wait_for_version(train(local, size_bytes=1_000_000).publish().number)
    local.kill(WORKER)
    os.mkfifo(slow := local.config_path.with_name("slow"))
    slow.with_name("sitecustomize.py").write_text(f"open({str(slow)!r}).read()")
    command = [sys.executable, "-m", "weightrelay", "worker", f"--config={local.config_path}"]
    environment = os.environ | {"PYTHONPATH": str(slow.parent)}
    with (
        subprocess.Popen([*command, f"--name={WORKER}"], env=environment) as worker,
        slow.open("w"),
    ):
        worker.terminate()
    if local.cluster.shm_dir(WORKER).exists():
        raise FileExistsError("the buffers were left")
