"""One old version in a region: docs/evals.md, as it is written."""

import re
import shlex
import shutil
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import openai
import pytest
from msgspec.structs import replace

import weightrelay
from tests.cluster.kit import (
    Train,
    assert_one_clear_line,
    cli,
    flatten,
    flip_byte,
    metric,
    openai_options,
)
from tests.cluster.test_joining import CLUSTER
from tests.conftest import Launch
from tests.ports import reserved_port
from tests.waiting import wait_until
from weightrelay.config import EngineSettings, Settings, WorkerNode, split_address
from weightrelay.errors import BadConfig
from weightrelay.machine.probe import Probe
from weightrelay.worker.unlisted import fix_at_version

PAGE = (Path(__file__).parents[2] / "docs/evals.md").read_text()
RELAYS = "us-relay-1", "us-relay-2"


def _snippet(start: str) -> str:
    [code] = re.findall(rf"```\w+\n({start}.*?)```", PAGE, re.DOTALL)
    return str(code).replace("40", "2").replace("--region eu", "--region us")


@contextmanager
def _serving(address: str, *options: str) -> Iterator[subprocess.Popen[bytes]]:
    command = shlex.split(_snippet("weightrelay worker").replace(":7412", address))
    with subprocess.Popen([sys.executable, "-m", *command, *options]) as worker:
        try:
            _until_pinned()
            yield worker
        finally:
            worker.terminate()


def _until_pinned() -> Any:
    found = []

    def look() -> object:
        found.append(_pinned())
        return found[-1]

    wait_until(look, "the worker to have its version")
    return found[-1]


def _pinned() -> tuple[Path, bytes] | None:
    try:
        with weightrelay.attach("cluster.toml", "evals@2").pin(version=2) as weights:
            return weights._path, flatten(weights.tensors)
    except (weightrelay.Stale, weightrelay.PinRevoked):
        return None


@pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")
def test_an_old_version_is_exported_and_served_apart_from_the_fleet(
    launch: Launch, train: Train, monkeypatch: pytest.MonkeyPatch
) -> None:
    local = launch(
        settings=Settings(cutoff_s=3.0), engine=EngineSettings("standin", allow_attach=True)
    )
    monkeypatch.chdir(local.dir)
    trainer = train(local, size_bytes=1_000_000)
    old, bits = trainer.publish(2), trainer.synth.data.tobytes()
    trainer.synth.step()
    local.wait_for_version(trainer.publisher.publish(trainer.synth.tensors, keyframe=True).number)
    for relay in RELAYS:
        local.wipe(relay)
    for relay in RELAYS:
        local.start(relay)

    def total(series: str) -> float:
        return sum(metric(local, relay, f"weightrelay_{series}_bytes_total") for relay in RELAYS)

    export = shlex.split(_snippet("weightrelay export"))[1:]
    with ThreadPoolExecutor() as pool:
        for result in pool.map(lambda more: cli(*export, *more), [(), ("-o", "other")]):
            assert old.hash in result.stdout, result.stderr
    assert old.hash in cli("hash", "policy-2").stdout
    assert 0.5 * len(bits) < total("link") < len(bits)

    address = f"{split_address(local.address(RELAYS[0]))[0]}:{reserved_port()}"
    options: Any = openai_options(local, "us-worker-1") | {"base_url": f"https://{address}/v1"}
    with _serving(address) as worker, openai.OpenAI(**options, max_retries=30) as client:
        names: dict[str, Any] = {"client": client, "weightrelay": weightrelay}
        exec(_snippet("reply"), names)
        assert names["reply"].weights_hash == old.hash
        for fields in ({}, {"min_weights_version": 1}, {"weights_version": 3}):
            with pytest.raises(openai.InternalServerError, match="serves only version 2"):
                once = client.with_options(max_retries=0)
                once.completions.create(model="policy", prompt="hi", extra_body=fields)
        probe = Probe(address, local.probe("us-worker-1").tls)
        for path in ("/readyz", "/health"):
            assert probe.answers(f"{path}?weights_version=2") and not probe.answers(path)
        unnamed = weightrelay.attach("cluster.toml", "evals@2").pin()
        with pytest.raises(weightrelay.Stale, match="serves only version 2"), unnamed:
            pass
        status = cli("status", "--config", "cluster.toml", "--json").stdout
        assert "us-worker-1" in status and "evals" not in status
        first = _until_pinned()
        assert first[1] == bits
        first[0].unlink()
        wait_until(lambda: (now := _pinned()) and now != first and now[1] == bits, "a repair")
        assert total("link") < len(bits)
        last = _until_pinned()
        worker.kill()
    flip_byte(last[0], last[0].stat().st_size - 9)
    sent_bytes = total("sent")
    with _serving(address, "--from", "policy-2"):
        assert _until_pinned()[1] == bits
    assert total("sent") - sent_bytes < 0.1 * len(bits)

    for role in ("operator", "trainer", "store"):
        shutil.move(local.dir / "keys" / role, local.dir / f"keys-of-{role}")
    assert "version 3" in cli("export", "--config", "cluster.toml", "-o", "head").stdout
    serve = shlex.split(_snippet("weightrelay worker").replace(":7412", address))[1:]
    assert "there is no version 9" in cli(*serve, "--version", "9").stderr.splitlines()[-1]
    assert_one_clear_line(cli(*export, "--version", "9", "-o", "none"), "there is no version 9")


@pytest.mark.parametrize(
    ("fields", "url", "words"),
    [
        ({"address": "w:7402"}, "http://own", "live workers on port 7402"),
        ({"address": "w:1"}, "http://own", "live workers on port 1"),
        ({"address": "w:9", "replica": "r", "part": "1/2"}, "http://own", "whole model"),
        ({"address": "w:9"}, "http://live", "is a live worker's"),
    ],
)
def test_it_takes_nothing_of_a_live_worker(fields: Any, url: str, words: str) -> None:
    cluster = replace(CLUSTER, engine=EngineSettings("vllm", options={"url": "http://live"}))
    with pytest.raises(BadConfig, match=words):
        fix_at_version(cluster, WorkerNode(name="w", region="eu", **fields), 2, {"url": url})
