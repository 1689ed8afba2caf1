"""A `vllm serve` that the user has started, behind a real worker. The cases share one server."""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from unittest.mock import patch

import httpx
import pytest
from safetensors.torch import load_file

import weightrelay
from tests.engines import models
from tests.engines import vllm_kit as kit
from tests.engines.contract import HI, MODEL
from tests.engines.vllm_swaps import WORKER
from tests.waiting import wait_until
from weightrelay.config import EngineSettings, Settings
from weightrelay.integrations.vllm.wire import HELD, LOAD
from weightrelay.local.launcher import LocalCluster
from weightrelay.publisher.files import read_files
from weightrelay.worker.engine import Json

PROMPT = list(range(5, 295))
GREEDY: Json = {"temperature": 0, "max_tokens": 4, "ignore_eos": True}
SHUT = ("/pause", "/update_weights", "/collective_rpc", "/sleep", "/v1/load_lora_adapter", LOAD)


class Lab:
    def __init__(
        self, server: kit.UsersServer, local: LocalCluster, publisher: Any, http: httpx.Client
    ) -> None:
        self.server, self.local, self.publisher, self.http = server, local, publisher, http
        self.folders: dict[int, Path] = {}

    def publish(self, **options: Any) -> int:
        seed = len(self.folders) + 2  # None is what the server was started on.
        folder = models.save(models.tiny_model(seed), self.server.folder.with_name(str(seed)))
        weights = load_file(folder / "model.safetensors")
        number: int = self.publisher.publish(weights, **{"files": folder} | options).number
        self.folders[number] = folder
        return number

    def assert_serves(self, version: int) -> int:
        self.local.wait_for_version(version, timeout_s=kit.START_TIMEOUT_S)
        reply = self.post("/v1/completions", prompt=PROMPT, return_token_ids=True, **GREEDY)
        assert (reply["weights_version"], reply["model"]) == (version, MODEL)
        assert reply["choices"][0]["token_ids"] == models.greedy(self.folders[version], PROMPT, 4)
        return version

    def post(self, route: str, **body: object) -> Any:
        reply = self.http.post(route, json=body)
        assert reply.is_success, reply.text
        return reply.json()

    def events(self, route: str, **body: object) -> list[Json]:
        text = self.http.post(route, json=body | {"stream": True}).raise_for_status().text
        return [json.loads(it[6:]) for it in text.split("\n") if it.startswith("data: {")]


class TestTheUsersServer:
    @pytest.fixture(scope="class")
    @classmethod
    def lab(cls, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
        root = tmp_path_factory.mktemp("attached")
        folder = models.save(models.tiny_model(1), root / "1")
        # Its own update routes are on, as an RL lab would have them.
        with kit.UsersServer(folder, "--dtype", "float32", VLLM_SERVER_DEV_MODE="1") as server:
            engine = EngineSettings("vllm", MODEL, options=server.options)
            with (
                LocalCluster(root / "cluster", 1, 1, Settings(drain_s=0.1), engine=engine) as local,
                # Versions would come 5 s apart, lest a worker fall behind. Here each is awaited.
                patch("weightrelay.publisher.session.earliest_commit_s", return_value=0.0),
                weightrelay.Publisher(local.config_path) as publisher,
                kit.gateway_client(local, WORKER) as http,
            ):
                server.wait()
                (lab := Lab(server, local, publisher, http)).assert_serves(lab.publish())
                yield lab

    def test_each_version_is_exact_also_through_kept_mappings(self, lab: Lab) -> None:
        for _ in range(4):
            lab.assert_serves(lab.publish())
        assert len(kit.mapped_buffers(lab.server.processes()["rank"])) == 1

    @pytest.mark.parametrize("how", ["stop", "kill"])
    def test_it_outlives_its_worker_and_lets_go_of_the_buffers(self, lab: Lab, how: str) -> None:
        processes = lab.server.processes()
        mapped = kit.mapped_buffers(processes["rank"])
        getattr(lab.local, how)(WORKER)
        assert lab.server.http.get("/health").is_success
        lab.local.start(WORKER)
        lab.assert_serves(lab.publish())
        wait_until(
            lambda: not mapped & kit.mapped_buffers(processes["rank"]), "them to be unmapped"
        )
        assert lab.server.processes() == processes

    def test_a_worker_that_is_killed_in_a_load_leaves_it_sound(self, lab: Lab) -> None:
        processes = lab.server.processes()
        processes["rank"].suspend()
        version = lab.publish()
        wait_until(
            lambda: f"loading version {version}" in str(lab.local.status(WORKER)["delay"]),
            "the load",
            kit.START_TIMEOUT_S,
        )
        lab.local.kill(WORKER)
        lab.local.start(WORKER)
        processes["rank"].resume()
        lab.assert_serves(version)
        lab.assert_serves(lab.publish())
        assert lab.server.processes() == processes

    def test_whoever_goes_round_the_worker_can_only_read(self, lab: Lab) -> None:
        version, http = lab.assert_serves(lab.publish()), lab.server.http  # It has the key.
        for route in *SHUT, HELD, "/v1/completions", "/invocations":
            assert http.post(route, json={"prompt": "hi"}).status_code == 403, route
        for route in SHUT:
            assert lab.http.post(route, json={}).status_code == 404, route
        assert http.post("/tokenize", json={"prompt": "hi"}).json()["tokens"]
        lab.assert_serves(version)

    def test_the_routes_that_read_are_passed_through(self, lab: Lab) -> None:
        version = lab.assert_serves(lab.publish())
        said = lab.post("/tokenize", model=MODEL, prompt="hello")
        assert said["weights_version"] == version
        assert lab.post("/detokenize", tokens=said["tokens"])["prompt"] == "hello"
        [rendered] = lab.post("/v1/completions/render", prompt="hello")
        assert rendered["token_ids"] == said["tokens"]
        assert lab.http.get("/health").is_success and lab.http.get("/version").json()["version"]
        series = lab.http.get("/metrics").text
        assert "\nvllm:num_requests_running{" in series and "\nweightrelay_" in series

    def test_the_other_ways_to_generate_are_tagged(self, lab: Lab) -> None:
        version = lab.assert_serves(lab.publish())
        asked: Json = {"token_ids": PROMPT, "sampling_params": GREEDY}
        [choice] = lab.post("/generate", **asked)["choices"]
        assert choice["token_ids"] == models.greedy(lab.folders[version], PROMPT, 4)
        assert "weight_versions" not in choice
        bodies: dict[str, Json] = {
            "/inference/v1/generate": asked,
            "/v1/responses": {"input": "hi", "max_output_tokens": 4},
            "/v1/messages": {"model": MODEL, "messages": HI, "max_tokens": 4},
        }
        for route, body in bodies.items():
            answers = [lab.post(route, **body), *lab.events(route, **body)]
            assert len(answers) > 1 and {it["weights_version"] for it in answers} == {version}
        batch = lab.post("/v1/chat/completions/batch", messages=[HI, HI], max_tokens=2)
        assert (len(batch["choices"]), batch["weights_version"]) == (2, version)
        harmful = {"sampling_params": {"extra_args": {"kv_transfer_params": {"a": 1}}}}
        assert lab.http.post("/generate", json=asked | harmful).status_code == 400
        assert lab.http.post("/v1/responses", json={"background": True}).status_code == 400

    def test_a_rendered_request_can_score_a_cached_prompt(self, lab: Lab) -> None:
        lab.assert_serves(lab.publish())
        [asked] = lab.post("/v1/completions/render", prompt=PROMPT, max_tokens=1)
        asked["sampling_params"]["prompt_logprobs"] = 0
        plain = {"token_ids": PROMPT, "sampling_params": {"max_tokens": 1, "prompt_logprobs": 0}}
        scores, expected = (lab.post("/generate", **it)["prompt_logprobs"] for it in (asked, plain))
        assert len(scores) == len(PROMPT) and scores == expected

    def test_files_in_other_bytes_are_taken_and_other_files_are_not(self, lab: Lab) -> None:
        files = read_files(lab.server.folder)
        config = json.loads(files["config.json"])
        same = files | {"config.json": json.dumps(config | {"use_cache": False}).encode()}
        other = files | {"config.json": json.dumps(config | {"rms_norm_eps": 0.5}).encode()}
        version = lab.assert_serves(lab.publish(files=same))
        lab.publish(files=other)
        wait_until(
            lambda: "another config.json" in str(lab.local.status(WORKER)["delay"]),
            "it to be skipped",
            kit.START_TIMEOUT_S,
        )
        lab.assert_serves(version)
        lab.assert_serves(lab.publish())
