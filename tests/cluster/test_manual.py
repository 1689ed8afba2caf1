"""Runs the Python blocks of the manual's pages on publishing and on rollouts.

The blocks are fragments, so each test supplies the names that its page leaves to the reader. The
whole programs, which need a real engine, are run by tests/engines/test_pages.py.
"""

import ast
import asyncio
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import openai
import pytest

import weightrelay
from tests.cluster.kit import QUICK, openai_options
from tests.conftest import Launch
from tests.deploy.documents import snippets
from weightrelay.config import EngineSettings, Settings
from weightrelay.local.launcher import LocalCluster

torch = pytest.importorskip("torch")

STANDIN = EngineSettings("standin", allow_attach=True)
LAYERS = ["model.layers.0.weight", "model.layers.1.weight"]
MESSAGES = [{"role": "user", "content": "Hi"}]
WORKER = "us-worker-1"


class LoadedOnce(Exception):
    """Ends the page's endless loop."""


def blocks(page: str) -> list[str]:
    return [it.code for it in snippets(f"docs/{page}.md") if it.language == "python"]


def edited(code: str, replacements: dict[str, str]) -> str:
    for old, new in replacements.items():
        assert old in code
        code = code.replace(old, new)
    return code


def run(code: str, **names: Any) -> dict[str, Any]:
    names |= {"weightrelay": weightrelay, "torch": torch, "openai": openai, "Path": Path}
    if awaited := eval(compile(code, "page", "exec", ast.PyCF_ALLOW_TOP_LEVEL_AWAIT), names):
        asyncio.run(awaited)
    return names


def serve(local: LocalCluster, weights: Any) -> weightrelay.Version:
    with weightrelay.Publisher(local.config_path) as publisher:
        version = publisher.publish(weights, step=7)
    local.wait_for_version(version.number)
    return version


def test_publishing_and_streams(launch: Launch, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(launch(workers=0, settings=QUICK).dir)
    for name, value in {"RANK": 0, "WORLD_SIZE": 1, "MASTER_ADDR": "127.0.0.1"}.items():
        monkeypatch.setenv(name, str(value))
    monkeypatch.setenv("MASTER_PORT", "1")  # A single rank opens no port.
    for folder in "checkpoint", "other-checkpoint":
        Path(folder).mkdir()
        Path(folder, "config.json").write_text("{}")
    model = torch.nn.Linear(8, 8, dtype=torch.bfloat16)
    plain, own_code, files, layout, submit, ranks, rows = blocks("publishing")
    [streams] = blocks("streams")

    first = run(plain, model=model, step=0)["version"]
    assert (first.number, first.step) == (1, 0)
    assert run(ranks, model=model, step=1)["version"].hash == first.hash

    with run(own_code)["publisher"] as publisher:
        given = {"publisher": publisher, "model": model}
        run(files, **given)
        streamed = run(streams, **given, step=2, export_weights=lambda it: it.named_parameters())
        assert (streamed["version"].number, streamed["version"].hash) == (5, first.hash)

        optimizer = SimpleNamespace(step=model.weight.data.zero_)
        assert run(submit, **given, step=3, optimizer=optimizer)["version"].hash == first.hash

        whole = {"embed.weight": torch.ones(4, 2), "norm.weight": torch.ones(2)}
        run(layout, publisher=publisher, other_model=whole)
        shard, norm = whole.values()
        weights = run(rows, shard=shard, first_row=0, vocabulary=4, norm=norm)["weights"]
        assert publisher.publish(weights).changed == 0


def test_rollouts(launch: Launch, monkeypatch: pytest.MonkeyPatch) -> None:
    local = launch(settings=Settings(), engine=STANDIN)
    monkeypatch.chdir(local.dir)
    trained, model = torch.nn.Linear(8, 8), torch.nn.Linear(8, 8)
    version = serve(local, trained)
    tag = version.number, version.hash
    trainer, gateway, across, segments, pin, load, loader = blocks("rollouts")

    [rollout] = run(trainer, prompts=["Hi"])["rollouts"]
    assert len(rollout.token_ids) == 512
    assert [(it.version, it.hash) for it in rollout.segments] == [tag]

    gateway = edited(gateway, {"eu-worker-7.lab:7402": local.address(WORKER), ": 12}": ": 1}"})
    asked = run(gateway, messages=MESSAGES)
    with asked["client"] as client:
        assert asked["sample"][1:] == tag
        span = run(across, client=client, messages=MESSAGES)["span"]
        assert (span["version"], span["hash"], span["step"]) == (*tag, 7)

    segments = edited(segments, {"(..., ": "(**options, ", "8000": "8"}) + "await client.close()"
    options = openai_options(local, WORKER, is_async=True)
    segment = run(segments, options=options, messages=MESSAGES)["segment"]
    assert (segment.version, segment.hash, len(segment.token_ids)) == (*tag, 8)

    pinned = run(edited(pin, {"eu-worker-7": WORKER}), generate=sorted)
    assert pinned["sample"] == (["bias", "weight"], *tag)
    run(load, worker=pinned["worker"], model=model)
    assert torch.equal(model.weight, trained.weight)

    def drain_and_load(tensors: Any) -> None:
        assert torch.equal(tensors["weight"], trained.weight)
        raise LoadedOnce

    loader = edited(loader, {'"cluster.toml"': f'"cluster.toml", "{WORKER}"'})
    with pytest.raises(LoadedOnce):
        run(loader, engine=SimpleNamespace(drain_and_load=drain_and_load))


@pytest.fixture(scope="module")
def replica(
    tmp_path_factory: pytest.TempPathFactory,
) -> Iterator[tuple[LocalCluster, weightrelay.Version]]:
    """One replica of two hosts, without TLS, and the version that it serves."""
    folder = tmp_path_factory.mktemp("replica")
    with LocalCluster(
        folder, 1, 1, relays=1, tls=False, engine=STANDIN, hosts_per_replica=2
    ) as local:
        yield local, serve(local, {name: torch.ones(4) for name in LAYERS})


def test_a_replica_s_stages_pin_one_version(
    replica: tuple[LocalCluster, weightrelay.Version], monkeypatch: pytest.MonkeyPatch
) -> None:
    local, version = replica
    monkeypatch.chdir(local.dir)
    [code] = blocks("replicas")
    first, second = edited(code, {"eu-worker": "us-worker"}).split("\n\n")
    held: list[list[str]] = []
    stage = {"run": lambda tensors: held.append(list(tensors))}

    def send_to_next_stage(_: None, number: int, hash: str) -> None:
        assert (number, hash) == (version.number, version.hash)
        run(second, **stage, version=number, hash=hash)

    run(first, **stage, send_to_next_stage=send_to_next_stage, wait_for_the_rollout_to_end=list)
    assert held == [LAYERS[:1], LAYERS[1:]]


def test_a_router_s_clients(replica: tuple[LocalCluster, weightrelay.Version]) -> None:
    """The first host stands in for the router. tests/deploy/test_routers.py has real routers."""
    local, version = replica
    [code] = blocks("routers")
    code = edited(code, {"router.lab:30000": local.address(WORKER), "512": "8"})
    made = run(code, key="none", messages=MESSAGES, prompts=["Hi"])
    made["client"].close()
    assert made["reply"].weights_hash == version.hash
    assert [it.hash for it in made["rollouts"][0].segments] == [version.hash]
