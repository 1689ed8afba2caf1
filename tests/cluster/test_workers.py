import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace
from safetensors import safe_open

import weightrelay
from tests.cluster.kit import (
    QUICK,
    Reply,
    Train,
    assert_one_clear_line,
    cli,
    flatten,
    flip_byte,
    http,
    metric,
    rollout,
    send,
    versions_on_disk,
)
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.config import Settings, split_address
from weightrelay.local.network import ShapedProxy
from weightrelay.machine.probe import Probe

WORKER = "us-worker-1"
ADMITTED = 'weightrelay_rollouts_total{outcome="admitted"}'


def test_a_rollout_is_tagged_and_can_be_recomputed(launch: Launch, train: Train) -> None:
    local = launch()
    assert "starting" in rollout(local, WORKER).json["error"]
    assert "no engine" in http(local, WORKER, "/v1/models").json["error"]["message"]
    trainer = train(local)
    for _ in range(2):
        version = trainer.publish()
        local.wait_for_version(version.number)
        reply = rollout(local, WORKER, "why", max_tokens=5)
        assert reply.json["tokens"] == trainer.expected_tokens(version.number, "why", 5)
        assert (reply.json["version"], reply.json["hash"]) == (version.number, version.hash)
        assert reply.headers["X-Weights-Version"] == str(version.number)
        assert reply.headers["X-Weights-Hash"] == version.hash
    assert trainer.expected_tokens(1, "why", 1) != trainer.expected_tokens(2, "why", 1)
    for body in (b"", b"[]", b'{"prompt": 1}', b'{"prompt": "", "max_tokens": -1}'):
        assert http(local, WORKER, "/rollout", body).status == 400


@pytest.mark.parametrize(("keyframe_every", "way"), [(100, "a chain of 15"), (2, "a keyframe")])
def test_a_worker_paused_through_15_versions_catches_up(
    launch: Launch, train: Train, keyframe_every: int, way: str
) -> None:
    local = launch(settings=replace(QUICK, keyframe_every=keyframe_every))
    trainer = train(local)
    trainer.assert_served(trainer.publish().number)
    local.pause(WORKER)
    trainer.publish(15)
    if keyframe_every == 2:
        wait_until(lambda: 1 not in versions_on_disk(local, "us-relay-1"))
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(rollout, local, WORKER)
        local.resume(WORKER)
        reply = waiting.result()
    assert reply.status == 503 or reply.json["version"] >= 13
    trainer.assert_served(16)
    assert f"version 16, by {way}" in local.log_path(WORKER).read_text()


def test_a_rollout_waits_for_its_minimum_version(launch: Launch, train: Train) -> None:
    local = launch()
    trainer = train(local, size_bytes=500_000)
    trainer.assert_served(trainer.publish().number)

    def ask(minimum: str) -> Reply:
        tls, headers = local.rollout_credentials()
        headers = headers | {"X-Min-Weights-Version": minimum}
        worker = Probe(local.address(WORKER), tls)
        return send(worker, "POST", "/rollout", b'{"prompt": "hi"}', headers)

    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(ask, "2")
        assert (ask("1").json["version"], ask("new").status) == (1, 400)
        trainer.publish()
        assert waiting.result().json["version"] == 2


def test_a_worker_that_is_cut_off_refuses_and_comes_back_by_itself(
    launch: Launch, train: Train
) -> None:
    local = launch(network=ShapedProxy(100e6))
    trainer = train(local)
    trainer.assert_served(trainer.publish().number)
    local.network.cut("us")
    trainer.publish(4)
    refusal = rollout(local, WORKER)
    assert (refusal.status, refusal.headers["Retry-After"]) == (503, "1")
    assert "cut off" in refusal.json["error"]
    assert http(local, WORKER, "/readyz").status == 503
    assert local.status(WORKER)["state"] == "stale"
    pin = weightrelay.attach(local.config_path, WORKER).pin()
    with pytest.raises(weightrelay.Stale, match="cut off"), pin:
        pass
    local.network.heal("us")
    trainer.assert_served(5)


def test_a_worker_that_is_cut_off_before_its_first_version_says_so(launch: Launch) -> None:
    local = launch(settings=QUICK, network=ShapedProxy(100e6))
    wait_until(lambda: local.status(WORKER)["head"] == 0)
    local.network.cut("us")
    wait_until(lambda: local.status(WORKER)["reason"].startswith("starting: cut off"))
    assert local.status(WORKER)["state"] == "stale"  # or `status` would wait for it for ever


def test_a_worker_serves_3_behind_and_refuses_4_behind(launch: Launch, train: Train) -> None:
    local = launch(settings=Settings(cutoff_s=3.0, drain_s=600, pin_limit_s=600))
    trainer = train(local)
    trainer.assert_served(trainer.publish().number)
    with weightrelay.attach(local.config_path, WORKER).pin():  # holds the worker at version 2
        local.wait_for_version(trainer.publish().number)
        trainer.publish(3)
        assert rollout(local, WORKER).json["version"] == 2
        trainer.publish()
        assert "4 versions behind" in rollout(local, WORKER).json["error"]
    trainer.assert_served(6)


def test_a_worker_that_may_be_4_behind_does_not_say_that_it_serves(
    launch: Launch, train: Train
) -> None:
    settings = Settings(cutoff_s=4.0, drain_s=600, pin_limit_s=600)
    local = launch(settings=settings, network=ShapedProxy(100e6))
    trainer = train(local)
    trainer.assert_served(trainer.publish().number)
    with weightrelay.attach(local.config_path, WORKER).pin():  # holds the worker at version 2
        local.wait_for_version(trainer.publish().number)
        trainer.publish(3)
        wait_until(lambda: local.status(WORKER)["head"] == 5)
        wait_until(lambda: local.status(WORKER)["state"] == "serving")
        local.network.cut("us")
        trainer.publish()
        assert local.status(WORKER)["state"] == "stale"
        assert http(local, WORKER, "/readyz").status == 503


def test_a_restarted_worker_serves_nothing_until_it_has_read_the_head(
    launch: Launch, train: Train
) -> None:
    local = launch(network=ShapedProxy(100e6))
    trainer = train(local)
    trainer.assert_served(trainer.publish().number)
    local.kill(WORKER)
    local.network.cut("us")  # The relays live on, and hold version 1.
    trainer.publish()
    local.start(WORKER)
    wait_until(lambda: "no answer" in local.status(WORKER)["reason"])
    assert local.status(WORKER)["version"] == 0
    local.network.heal("us")
    trainer.assert_served(2)


def test_a_rotten_base_is_caught_and_only_its_chunk_fetched(launch: Launch, train: Train) -> None:
    local = launch(settings=Settings(cutoff_s=3.0, scrub_pause_s=3600))
    trainer = train(local)
    trainer.assert_served(trainer.publish().number)
    pin = weightrelay.attach(local.config_path, WORKER).pin()
    with pytest.raises(weightrelay.PinRevoked), pin:
        for buffer in local.cluster.shm_dir(WORKER).glob("*.safetensors"):
            flip_byte(buffer, 3_000_000)
        trainer.assert_served(trainer.publish().number)
    assert "version 2, by a chain of 1" in local.log_path(WORKER).read_text()


@pytest.mark.parametrize("offset", [20, 3_000_000], ids=["header", "data"])
def test_an_active_buffer_that_rots_is_withdrawn_and_repaired(
    launch: Launch, train: Train, offset: int
) -> None:
    local = launch(settings=Settings(cutoff_s=3.0, scrub_pause_s=0.1))
    trainer = train(local)
    trainer.assert_served(trainer.publish().number)
    pin = weightrelay.attach(local.config_path, WORKER).pin()
    with pytest.raises(weightrelay.PinRevoked), pin as weights:
        flip_byte(weights.path, offset)
        wait_until(lambda: weights.revoked)
    trainer.assert_served(1)


def test_a_reader_keeps_nothing_of_a_rotten_header(launch: Launch) -> None:
    local = launch(settings=Settings(cutoff_s=3.0, scrub_pause_s=3600))
    reader = weightrelay.attach(local.config_path, WORKER)
    tensors = {"b": np.full(4096, 1, np.uint8), "c": np.full(4096, 2, np.uint8)}
    with weightrelay.Publisher(local.config_path) as publisher:
        local.wait_for_version(publisher.publish(tensors).number)
    buffers = local.cluster.shm_dir(WORKER).glob("*.safetensors")
    [active] = (path for path in buffers if path.read_bytes()[-1])
    in_name = active.read_bytes().index(b'"b"') + 1
    flip_byte(active, in_name)  # It is still a valid header, whose tensors are in another order.
    with pytest.raises(weightrelay.Stale, match="header"), reader.pin():
        pass
    flip_byte(active, in_name)
    with reader.pin() as weights:
        assert {name: it[0] for name, it in weights.tensors.items()} == {"b": 1, "c": 2}


def test_rot_in_a_replaced_buffer_revokes_its_pins(launch: Launch, train: Train) -> None:
    local = launch(settings=Settings(cutoff_s=3.0, scrub_pause_s=0.1, pin_limit_s=600))
    trainer = train(local)
    trainer.assert_served(trainer.publish().number)
    pin = weightrelay.attach(local.config_path, WORKER).pin()
    with pytest.raises(weightrelay.PinRevoked), pin as weights:
        trainer.assert_served(trainer.publish().number)
        flip_byte(weights.path, 3_000_000)
        wait_until(lambda: weights.revoked)
    trainer.assert_served(trainer.publish().number)


def test_a_worker_that_is_waiting_to_build_still_scrubs(launch: Launch, train: Train) -> None:
    local = launch(settings=Settings(cutoff_s=3.0, scrub_pause_s=0.1, drain_s=600, pin_limit_s=600))
    trainer = train(local)
    trainer.assert_served(trainer.publish().number)
    worker = weightrelay.attach(local.config_path, WORKER)
    with worker.pin():  # holds the worker at version 2
        trainer.assert_served(trainer.publish().number)
        trainer.publish(2)
        with pytest.raises(weightrelay.PinRevoked), worker.pin() as weights:
            flip_byte(weights.path, 3_000_000)
            wait_until(lambda: weights.revoked)
    trainer.assert_served(4)


def test_what_rots_while_a_build_is_stalled_is_never_served(launch: Launch, train: Train) -> None:
    # Pieces cross in order, so the first is built long before the last.
    settings = Settings(cutoff_s=3.0, scrub_pause_s=1.0)
    local = launch(settings=settings, network=ShapedProxy(20e6))
    trainer = train(local, size_bytes=20_000_000)
    local.network.cut("us")  # Or a late manifest would queue behind all the pieces.
    trainer.publish()
    local.network.heal("us")
    start = trainer.history[1][:1_000_000].tobytes()

    def half_built() -> list[Path]:
        buffers = local.cluster.shm_dir(WORKER).glob("*.safetensors")
        return [path for path in buffers if start in path.read_bytes()]

    wait_until(half_built)
    local.network.cut("us")
    wait_until(lambda: not local.probe("us-relay-1").answers("/readyz"))
    assert local.status(WORKER)["version"] == 0
    [buffer] = half_built()
    flip_byte(buffer, buffer.read_bytes().index(start) + 100)
    local.network.heal("us")
    trainer.assert_served(1)
    assert "rotted" not in local.log_path(WORKER).read_text()


def test_a_pin_outlives_a_swap_and_is_a_safetensors_file(launch: Launch, train: Train) -> None:
    local = launch()
    trainer = train(local)
    trainer.assert_served(trainer.publish().number)
    with weightrelay.attach(local.config_path, WORKER).pin() as weights:
        trainer.assert_served(trainer.publish().number)
        assert flatten(weights.tensors) == trainer.history[1].tobytes()
        assert not any(tensor.flags.writeable for tensor in weights.tensors.values())
        with safe_open(weights.path, "numpy") as file:
            assert set(file.keys()) == trainer.synth.tensors.keys()


@pytest.mark.parametrize(
    ("settings", "versions"),
    [(Settings(cutoff_s=3.0, pin_limit_s=0.5), 1), (Settings(cutoff_s=3.0, drain_s=0.5), 2)],
    ids=["at its limit", "when its buffer is needed"],
)
def test_a_pin_on_a_replaced_version_is_revoked(
    launch: Launch, train: Train, settings: Settings, versions: int
) -> None:
    local = launch(settings=settings)
    trainer = train(local)
    trainer.assert_served(trainer.publish().number)
    with ThreadPoolExecutor() as pool:
        admitted = metric(local, WORKER, ADMITTED)
        long = pool.submit(rollout, local, WORKER, "long", max_tokens=9999, token_interval_s=0.05)
        wait_until(lambda: metric(local, WORKER, ADMITTED) > admitted)
        pin = weightrelay.attach(local.config_path, WORKER).pin()
        with pytest.raises(weightrelay.PinRevoked), pin as weights:
            for _ in range(versions):
                trainer.assert_served(trainer.publish().number)
            wait_until(lambda: weights.revoked)
        answer = long.result().json
    assert (answer["version"], answer["finished"]) == (1, False)
    assert answer["tokens"] == trainer.expected_tokens(1, "long", len(answer["tokens"]))


def test_a_trainer_that_is_replaced_under_a_long_rollout_leaves_no_wrong_chunk(
    launch: Launch, train: Train
) -> None:
    """With the default lease, a worker is slow to hear that the first attempt has failed."""
    local = launch(settings=Settings(drain_s=600, pin_limit_s=600))
    first = train(local)
    first.assert_served(first.publish().number)

    def attempts() -> set[Path]:
        return {path.parent for path in local.data_dir("us-relay-1").glob("attempts/3-*/manifest")}

    with ThreadPoolExecutor() as pool:
        with weightrelay.attach(local.config_path, WORKER).pin():
            first.assert_served(first.publish().number)
            doomed = pool.submit(first.publish)
            wait_until(lambda: attempts() or doomed.done())
            earlier, second = attempts(), train(local, seed=2)
            retry = pool.submit(second.publish)
            wait_until(lambda: attempts() - earlier or retry.done())
        second.assert_served(retry.result().number)
    assert metric(local, WORKER, "weightrelay_bad_chunks_total") == 0


def test_a_reader_that_dies_lets_go_of_its_pin(launch: Launch, train: Train) -> None:
    local = launch(settings=Settings(cutoff_s=3.0, drain_s=600, pin_limit_s=600))
    trainer = train(local)
    trainer.assert_served(trainer.publish().number)
    script = (
        "import os, sys, weightrelay\n"
        "with weightrelay.attach(*sys.argv[1:]).pin(): os.kill(os.getpid(), 9)"
    )
    reader = subprocess.run([sys.executable, "-c", script, local.config_path, WORKER], check=False)
    assert reader.returncode == -9
    for _ in range(2):
        trainer.assert_served(trainer.publish().number)


def test_a_node_that_cannot_start_says_why_in_one_line(launch: Launch, tmp_path: Path) -> None:
    local = launch()
    command = ("worker", "--config", local.config_path, "--name")
    assert_one_clear_line(cli(*command, "nobody"), "has no 'nobody'")
    assert_one_clear_line(cli(*command, WORKER), "already running")
    local.stop(WORKER)
    assert not local.cluster.shm_dir(WORKER).exists()
    with socket.create_server(split_address(local.address(WORKER))):
        assert_one_clear_line(cli(*command, WORKER), "free that port")
    for text, words in [("[", "fix"), ("cluster = 'a'", "etcd"), ("colour = 1", "colour")]:
        (tmp_path / "bad.toml").write_text(text)
        assert_one_clear_line(cli("status", "--config", tmp_path / "bad.toml"), words)


def test_too_little_shared_memory_stops_the_worker_with_advice(
    launch: Launch, train: Train
) -> None:
    in_own_mounts = ["unshare", "--map-root-user", "--mount", "sh", "-c"]
    shrink = 'mount -t tmpfs -o size=6m none /dev/shm && exec "$@"'
    if subprocess.run([*in_own_mounts, shrink, "-", "true"], check=False).returncode:
        pytest.skip("this user can't make a mount namespace")
    local = launch()
    train(local).publish()
    local.stop(WORKER)
    worker = [sys.executable, "-m", "weightrelay", "worker", "--config", str(local.config_path)]
    command = [*in_own_mounts, shrink, "-", *worker, "--name", WORKER]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
    assert result.returncode == 1
    assert "too little shared memory" in result.stderr.splitlines()[-1]
    assert "Traceback" not in result.stderr
