"""Real vLLM behind a real worker, on a host that has nothing but the cluster's configuration."""

import re
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace
from safetensors.torch import load_file

import weightrelay
from tests.conftest import Launch
from tests.engines import models, vllm_swaps
from tests.engines import vllm_kit as kit
from tests.engines.contract import MODEL
from tests.engines.vllm_swaps import WORKER, Outcome
from tests.faults.checker import check
from tests.faults.history import History, Publishing, Rollout, Scored
from tests.waiting import wait_until
from weightrelay.config import EngineSettings
from weightrelay.integrations.vllm.wire import HELD, LOAD

ENGINES_OWN_ROUTES = (
    *(
        LOAD,
        HELD,
        "/pause",
        "/resume",
        "/update_weights",
        "/start_weight_update",
        "/collective_rpc",
    ),
    *("/reset_prefix_cache", "/sleep", "/v1/load_lora_adapter", f"/v1/completions/..%2F..{LOAD}"),
)


class TestSwapsUnderLoad:
    @pytest.fixture(scope="class")
    @classmethod
    def outcome(cls, tmp_path_factory: pytest.TempPathFactory) -> Outcome:
        return vllm_swaps.run(tmp_path_factory.mktemp("swaps"), swaps=50, kills=3, seed=1)

    def test_no_tag_is_wrong_and_no_sample_mixed(self, outcome: Outcome) -> None:
        report = check(outcome.history)
        print(vllm_swaps.describe(outcome, report))
        assert (report.violations, report.vacuous) == ([], [])
        samples = [rollout for rollout in outcome.history.of(Rollout) if rollout.tokens]
        assert len({sample.version for sample in samples}) >= 50
        assert any(not sample.finished for sample in samples)
        assert report.counts["samples_told_from_neighbours"] > 0.99 * len(samples)

    @pytest.mark.parametrize("forgery", ["tag", "last tokens"])
    def test_the_check_catches_one_forged_sample(self, outcome: Outcome, forgery: str) -> None:
        history = outcome.history
        victim = next(r for r in history.of(Rollout) if r.version > 1 and len(r.tokens) >= 16)
        older = history.of(Publishing)[victim.version - 2].hash
        [theirs] = (
            s.logprobs for s in history.of(Scored) if (s.sample, s.hash) == (victim.sample, older)
        )
        forged = replace(victim, logprobs=victim.logprobs[:-2] + theirs[-2:])
        if forgery == "tag":
            forged = replace(victim, version=victim.version - 1, hash=older)
        report = check(History([forged if r is victim else r for r in history.records]))
        assert [v.promise for v in report.violations].count("exact") == 1


def test_the_check_catches_a_server_that_keeps_its_cache(tmp_path: Path) -> None:
    outcome = vllm_swaps.run(tmp_path, swaps=6, kills=0, seed=2, keep_cache=True)
    assert "exact" in {violation.promise for violation in check(outcome.history).violations}


def test_versions_that_cannot_load_are_skipped_until_the_engine_is_too_far_behind(
    launch: Launch, tmp_path: Path
) -> None:
    options = kit.options("--dtype", "float32", "--enforce-eager")
    local = launch(engine=EngineSettings("vllm", MODEL, options=options))
    first, second = (models.save(models.tiny_model(seed), tmp_path / str(seed)) for seed in (1, 2))
    prompt = list(range(290))
    body = {
        "prompt": prompt,
        "temperature": 0,
        "max_tokens": 4,
        "ignore_eos": True,
        "return_token_ids": True,
    }

    with (
        weightrelay.Publisher(local.config_path) as publisher,
        kit.gateway_client(local, WORKER) as http,
    ):

        def publish(folder: Path, keep: Callable[[str], bool] = bool, **options: Any) -> int:
            tensors = load_file(folder / "model.safetensors")
            kept = {name: tensor for name, tensor in tensors.items() if keep(name)}
            return publisher.publish(kept, **options).number

        def assert_skips(version: int, words: str) -> None:
            skipping = re.compile(f"skipping version {version}.*{words}")
            wait_until(lambda: skipping.search(str(local.status(WORKER)["delay"])), words)
            assert_serves(2, first)

        def assert_serves(version: int, folder: Path) -> None:
            local.wait_for_version(version, timeout_s=kit.START_TIMEOUT_S)
            reply = http.post("/v1/completions", json=body).raise_for_status().json()
            assert reply["weights_version"] == version
            assert reply["choices"][0]["token_ids"] == models.greedy(folder, prompt, 4)

        assert_serves(publish(first, files=first), first)
        for route in ENGINES_OWN_ROUTES:
            order = {"token": "mine", "path": str(second / "model.safetensors")}
            assert http.post(route, json=order).status_code == 404, route
        assert_serves(1, first)
        server = kit.processes_under(local.pid(WORKER))
        assert_serves(publish(first), first)

        def partly(name: str) -> bool:
            return "k_proj" not in name

        assert_skips(publish(second, files={}), "config.json and tokenizer")
        assert_skips(publish(second, files={"config.json": b"{"}), "not a JSON object")
        assert_skips(publish(second, partly, files=second, new_layout=True), "k_proj.* is missing")
        publish(second, partly)  # It is now too far behind to serve, so it tries.
        wait_until(lambda: "is missing" in str(local.status(WORKER)["reason"]), "the load to fail")
        assert not local.probe(WORKER).answers("/readyz")
        assert http.post("/v1/completions", json=body).status_code == 503
        assert_serves(publish(second), second)
        assert kit.processes_under(local.pid(WORKER)) == server

    processes = kit.processes_under(local.pid(WORKER))
    local.stop(WORKER)
    wait_until(lambda: all(map(kit.is_gone, processes.values())), "vLLM to end with its worker")
