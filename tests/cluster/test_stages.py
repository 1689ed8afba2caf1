"""An engine whose stages are on the hosts of a replica, each with its own part of the model."""

import json
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial, reduce
from itertools import islice
from operator import xor

import pytest

import weightrelay
from tests.cluster.kit import (
    Reply,
    Trainer,
    assert_one_clear_line,
    cli,
    flip_byte,
    http,
    joined,
    newest_buffer,
    send,
)
from tests.conftest import Launch
from tests.faults.engine import FRAIL
from tests.waiting import wait_until
from weightrelay.config import EngineSettings, Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.weights.parts import Part
from weightrelay.worker.standin import generate

FIRST, MIDDLE, LAST = HOSTS = ("us-worker-1", "us-worker-2", "us-worker-3")
SETTINGS = Settings(cutoff_s=3.0, drain_s=1.0, scrub_pause_s=0.5)


class Lab:
    def __init__(
        self,
        launch: Launch,
        kind: str,
        settings: Settings = SETTINGS,
        *,
        allow_attach: bool = False,
    ) -> None:
        engine = EngineSettings(kind, allow_attach=allow_attach)
        self.local: LocalCluster = launch(settings=settings, engine=engine, hosts_per_replica=3)
        self.trainer = Trainer(self.local, size_bytes=1_000_000)

    def advance(self) -> None:
        self.assert_serves(self.trainer.publish().number)

    def ask(self, host: str = FIRST, **options: float) -> Reply:
        body = {"prompt": "hi", "return_token_ids": True, **options}
        return http(self.local, host, "/v1/completions", json.dumps(body).encode())

    def assert_serves(self, version: int) -> None:
        self.local.wait_for_version(version)
        assert self.assert_sound(self.ask()) == version

    def assert_sound(self, reply: Reply) -> int:
        """Every stage's tokens must be those of the version that the tag names."""
        assert reply.status == 200, reply.body
        version, ids = reply.json["weights_version"], reply.json["choices"][0]["token_ids"]
        layout, data = self.trainer.synth.layout, self.trainer.history[version].data
        stages = []
        for number in (1, 2, 3):
            tensors = Part(number, 3).tensors(layout)
            part = b"".join(data[layout.starts_bytes[t.name] :][: t.size_bytes] for t in tensors)
            assert len(part) < len(data)
            stages.append(islice(generate(memoryview(part), "hi"), len(ids)))
        assert ids == [reduce(xor, tokens) for tokens in zip(*stages, strict=True)]
        return int(version)

    def wait_for_refusal(self, *words: str) -> None:
        def is_refused() -> bool:
            reason = self.local.status(FIRST)["reason"] or ""
            return all(word in reason for word in words)

        wait_until(is_refused, f"a refusal that says {words}")
        assert (reply := self.ask()).status == 503
        assert words[0] in reply.json["error"]["message"]

    @contextmanager
    def fault(self, host: str, name: str) -> Iterator[None]:
        (path := self.local.data_dir(host) / name).touch()
        yield
        path.unlink()

    def wait_for_engine(self, host: str, what: str, value: int) -> None:
        path = self.local.data_dir(host) / what
        wait_until(lambda: path.read_text() == str(value), f"{what}: {value} on {host}")


@pytest.mark.parametrize("kind", ["standin", FRAIL])
def test_every_stage_swaps_and_the_first_host_serves(launch: Launch, kind: str) -> None:
    lab = Lab(launch, kind)
    with lab.trainer.publisher, ThreadPoolExecutor() as pool:
        lab.advance()
        for _ in range(3):
            running = pool.submit(lab.ask, max_tokens=200, token_interval_s=0.02)
            lab.advance()
            lab.assert_sound(running.result())
        assert (reply := lab.ask(LAST)).status == 503
        assert lab.local.address(FIRST) in reply.json["error"]["message"]

        lab.local.kill(LAST)
        lab.wait_for_refusal(LAST)
        version = lab.trainer.publish(2).number
        lab.local.start(LAST)
        lab.assert_serves(version)

        lab.local.kill(FIRST)
        wait_until(lambda: FIRST in (lab.local.status(LAST)["reason"] or ""), "it to be named")
        lab.local.start(FIRST)
        lab.advance()


def test_a_router_finds_only_the_first_host_healthy(launch: Launch) -> None:
    lab = Lab(launch, "standin")
    with lab.trainer.publisher:
        lab.advance()
    for name, path in (FIRST, "/health"), (LAST, "/readyz"):
        wait_until(partial(lab.local.probe(name).answers, path))
    reply = http(lab.local, LAST, "/health")
    assert reply.status == 503 and f"first host, {FIRST}".encode() in reply.body


def test_a_later_host_is_not_ready_while_the_first_host_s_engine_is_down(launch: Launch) -> None:
    lab = Lab(launch, FRAIL)
    with lab.trainer.publisher:
        lab.advance()
        with lab.fault(FIRST, "fail-load"):
            lab.trainer.publish()
            wait_until(lambda: "out of memory" in (lab.local.status(LAST)["reason"] or ""), "it")
            assert http(lab.local, LAST, "/readyz").status == 503
        lab.assert_serves(2)


@pytest.mark.parametrize("number", [1, 3])
def test_a_spare_takes_over_from_a_host_whose_engine_is_dead(launch: Launch, number: int) -> None:
    lab, broken = Lab(launch, FRAIL), HOSTS[number - 1]
    options = "--name=spare", "--replica=us-replica-1", f"--part={number}/3"
    with lab.trainer.publisher:
        lab.advance()
        with joined(lab.local, *options, port=7410) as (_, spare), lab.fault(broken, "fail-load"):
            lab.trainer.publish()
            wait_until(lambda: "standing by: spare" in str(lab.local.status(broken)), "a handover")
            wait_until(lambda: send(spare, "GET", "/readyz", None, {}).status == 200, "it to serve")


def test_a_load_counts_only_if_every_stage_confirms_it(launch: Launch) -> None:
    lab = Lab(launch, FRAIL)
    with lab.trainer.publisher:
        lab.advance()
        with lab.fault(MIDDLE, "fail-load"):
            lab.trainer.publish()
            lab.wait_for_refusal(MIDDLE, "out of memory")
            assert [lab.local.status(host)["version"] for host in (FIRST, MIDDLE)] == [1, 1]
        lab.assert_serves(2)

        # A stage forgets what it has loaded, while the first host's is still at work.
        with lab.fault(FIRST, "hang-load"):
            lab.trainer.publish()
            lab.wait_for_engine(FIRST, "loading", 3)
            (lab.local.data_dir(LAST) / "restart").touch()
        failure = f"could not load version 3, and will try again: waiting for {LAST}"
        wait_until(lambda: failure in lab.local.log_path(FIRST).read_text(), "the load to fail")
        lab.assert_serves(3)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_host_that_is_lost_in_a_load_is_named(launch: Launch, fault: str) -> None:
    lab = Lab(launch, FRAIL)
    with lab.trainer.publisher:
        lab.advance()
        with lab.fault(FIRST, "hang-load"):
            lab.trainer.publish()
            lab.wait_for_engine(FIRST, "loading", 2)
            getattr(lab.local, fault)(MIDDLE)
            failure = f"could not load version 2, and will try again: waiting for {MIDDLE}"
            wait_until(lambda: failure in lab.local.log_path(FIRST).read_text(), "the load to end")
        lab.wait_for_refusal(MIDDLE)
        version = lab.trainer.publish(2).number
        (lab.local.start if fault == "kill" else lab.local.resume)(MIDDLE)
        lab.assert_serves(version)


def test_a_later_host_that_is_stopped_waits_for_the_rollouts(launch: Launch) -> None:
    lab = Lab(launch, FRAIL)
    with lab.trainer.publisher, ThreadPoolExecutor() as pool:
        lab.advance()
        running = pool.submit(lab.ask, max_tokens=150, token_interval_s=0.02)
        lab.wait_for_engine(FIRST, "running", 1)
        lab.local.stop(LAST)
        lab.assert_sound(reply := running.result())
        assert reply.json["choices"][0]["finish_reason"] == "length"


def test_no_request_goes_back_after_a_pin_on_a_later_host(launch: Launch) -> None:
    lab = Lab(launch, FRAIL, Settings(cutoff_s=6.0, drain_s=6.0), allow_attach=True)
    with lab.trainer.publisher, ThreadPoolExecutor() as pool:
        lab.advance()
        for _ in range(20):  # A drain admits only what it knows to be short.
            lab.ask(max_tokens=2)
        pool.submit(lab.ask, max_tokens=3000, token_interval_s=0.02)
        lab.wait_for_engine(FIRST, "running", 1)
        lab.trainer.publish()
        wait_until(lambda: lab.local.status(LAST)["buffer_version"] == 2, "the swap")
        with weightrelay.attach(lab.local.config_path, LAST).pin() as weights:
            assert weights.version == 2
        assert lab.assert_sound(lab.ask(max_tokens=2)) == 2


def test_every_host_pins_the_engine_s_version_during_a_skip(launch: Launch) -> None:
    lab = Lab(launch, FRAIL, Settings(cutoff_s=9.0), allow_attach=True)
    with lab.trainer.publisher, lab.fault(FIRST, "unfit-2"):
        lab.advance()
        lab.trainer.publish()
        wait_until(lambda: "skipping" in str(lab.local.status(FIRST)["delay"]), "the skip")
        for host in (FIRST, LAST):
            reader = weightrelay.attach(lab.local.config_path, host)
            with pytest.raises(weightrelay.Stale), reader.pin(version=2):
                pass
            with reader.pin() as plain, reader.pin(version=1) as named:
                assert plain.version == named.version == 1


def test_damage_on_a_later_host_has_every_stage_loaded_again(launch: Launch) -> None:
    lab = Lab(launch, "standin")
    with lab.trainer.publisher:
        lab.advance()
        path = newest_buffer(lab.local, LAST)
        flip_byte(path, path.stat().st_size - 9)
        log = lab.local.log_path(FIRST)
        wait_until(lambda: log.read_text().count("the engine has version 1") > 1, "a second load")
        lab.assert_serves(1)


class WholeModelEngine:
    def __init__(self, _: object) -> None:
        pass


@pytest.mark.parametrize(
    ("kind", "part", "words"),
    [
        (f"{__name__}:WholeModelEngine", "--part=1/2", "needs the whole model on one host"),
        ("vllm", "--tensors=mlp", "splits a model by layer"),
    ],
)
def test_an_engine_refuses_a_part_that_it_cannot_run(
    launch: Launch, kind: str, part: str, words: str
) -> None:
    local = launch()
    local.stop(FIRST)
    config = local.dir / "with-engine.toml"
    config.write_text(f'{local.config_path.read_text()}\n[engine]\nkind = "{kind}"\n')
    result = cli("worker", "--config", config, "--name", FIRST, "--replica=r", part)
    assert_one_clear_line(result, words)
