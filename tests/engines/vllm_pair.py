"""Two real vLLM servers behind one real worker.

It is outside CI: run it with `make test-engines ARGS=tests/engines/vllm_pair.py`.
"""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from unittest.mock import patch

import psutil
import pytest
import torch
import transformers
from safetensors.torch import load_file, save_file

import weightrelay
from tests.engines import models
from tests.engines import vllm_kit as kit
from tests.engines.contract import MODEL
from tests.engines.patch_kit import copy_of, step
from tests.engines.vllm_swaps import WORKER
from tests.waiting import wait_until
from weightrelay.config import EngineSettings, Settings
from weightrelay.integrations.vllm.wire import UNPACKED_CPU_WORKER
from weightrelay.local.launcher import LocalCluster

PROMPT = list(range(5, 45))
ASKED = {"prompt": PROMPT, "max_tokens": 1, "prompt_logprobs": 0}


def scores_of(folder: Path) -> list[float]:
    model = transformers.AutoModelForCausalLM.from_pretrained(folder, dtype=torch.float32)
    with torch.no_grad():
        logprobs = model(torch.tensor([PROMPT])).logits[0].log_softmax(-1)
    return [float(logprobs[at, token]) for at, token in enumerate(PROMPT[1:])]


def test_two_servers_take_one_patch_and_fail_apart(tmp_path: Path) -> None:
    folder = models.save(models.tiny_model(1), tmp_path / "model")
    weights = copy_of(load_file(folder / "model.safetensors"))
    arguments = "--dtype", "float32", "--enforce-eager", "--worker-cls", UNPACKED_CPU_WORKER
    servers: list[dict[str, Any]] = [{"devices": "0"}, {"devices": "1"}]
    engine = EngineSettings("vllm", MODEL, options=kit.options(*arguments), servers=servers)
    right: dict[int, list[float]] = {}
    with (
        LocalCluster(tmp_path / "cluster", 1, 1, Settings(), engine=engine) as local,
        patch("weightrelay.publisher.session.earliest_commit_s", return_value=0.0),
        weightrelay.Publisher(local.config_path) as publisher,
        kit.gateway_client(local, WORKER) as http,
    ):

        def publish(seed: int) -> int:
            step(weights, seed)
            save_file(weights, folder / "model.safetensors", {"format": "pt"})
            number = publisher.publish(weights, files=folder).number
            right[number] = scores_of(folder)
            assert right[number] != pytest.approx(right.get(number - 1), abs=2e-3)
            return number

        def wait_for(*versions: int) -> list[Any]:
            """Returns each server's status. A version of 0 stands for any."""

            def have_them() -> bool:
                pairs = zip(local.status(WORKER)["servers"], versions, strict=True)
                return all(it["version"] == due and not it["reason"] for it, due in pairs if due)

            wait_until(have_them, f"versions {versions}", kit.START_TIMEOUT_S)
            return list(local.status(WORKER)["servers"])

        def assert_serves(version: int) -> None:
            def ask(_: int) -> Any:
                return http.post("/v1/completions", json=ASKED).raise_for_status().json()

            with ThreadPoolExecutor(4) as pool:
                for reply in pool.map(ask, range(4)):
                    assert reply["weights_version"] == version
                    rows = reply["choices"][0]["prompt_logprobs"][1:]
                    scores = [it["logprob"] for row in rows for it in row.values()]
                    assert scores == pytest.approx(right[version], abs=1e-3)

        wait_for(version := publish(0), version)
        for seed in 1, 2:
            said = wait_for(version := publish(seed), version)
            assert [it["last_load"] for it in said] == ["patch", "patch"]
            assert_serves(version)
        page = http.get("/metrics").text
        assert all(f'\nvllm:num_requests_running{{server="{it}",' in page for it in "01")

        by_device = {
            api.environ()["CUDA_VISIBLE_DEVICES"]: api
            for api in psutil.Process(local.pid(WORKER)).children()
            if kit.is_server(api)
        }
        kit.processes_of(by_device["0"])["rank"].kill()
        wait_until(lambda: local.status(WORKER)["servers"][0]["reason"], "the server to be missed")
        version = publish(3)
        assert wait_for(0, version)[1]["last_load"] == "patch"
        assert_serves(version)

        # The other is killed too, so that the answers must be the new server's.
        wait_for(version, version)
        assert by_device["1"].is_running()
        kit.processes_of(by_device["1"])["rank"].kill()
        wait_until(lambda: local.status(WORKER)["servers"][1]["reason"], "the server to be missed")
        assert_serves(version)
