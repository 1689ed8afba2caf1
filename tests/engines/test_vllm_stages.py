"""Real vLLM as two pipeline stages, on two workers that each hold only their part of the model."""

import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import httpx
import torch
from safetensors.torch import load_file

import weightrelay
from tests.cluster.kit import newest_buffer
from tests.conftest import Launch
from tests.engines import models, vllm_stages
from tests.engines import vllm_kit as kit
from tests.engines.contract import MODEL
from tests.engines.test_vllm import EMBEDDING, LONG_PROMPT, QUESTION
from tests.engines.vllm_stages import FIRST, SECOND
from tests.waiting import wait_until
from weightrelay.config import EngineSettings
from weightrelay.weights.adapter import CONFIG_TENSOR
from weightrelay.weights.layout import layer_of

NORM = "model.norm.weight"
ARGUMENTS = ("--enforce-eager",)


def answer(client: httpx.Client) -> tuple[int | None, Any]:
    reply = client.post("/v1/completions", json=QUESTION | {"prompt": LONG_PROMPT})
    [choice] = (body := reply.raise_for_status().json())["choices"]
    logprobs = choice["logprobs"]
    made = choice["token_ids"], logprobs["token_logprobs"], logprobs["top_logprobs"]
    return body.get("weights_version"), made


def fresh_answer(folder: Path) -> Any:
    with kit.fresh_server(folder, ARGUMENTS) as client:
        return answer(client)[1]


class TestLikeAFreshServer:
    def test_after_every_swap_to_the_last_digit(self, launch: Launch, tmp_path: Path) -> None:
        """In 16 bits. The layers don't divide evenly, and the head is tied across the hosts."""
        shape: dict[str, Any] = {"num_hidden_layers": 3, "tie_word_embeddings": True}
        one, two = (
            models.save(models.tiny_model(seed, **shape), tmp_path / str(seed)) for seed in (1, 2)
        )
        tensors = {folder: load_file(folder / "model.safetensors") for folder in (one, two)}
        # It differs from the first only on the second host.
        last_layer = {name: t for name, t in tensors[two].items() if layer_of(name) == 2}
        three = models.edited(one, tmp_path / "3", lambda it: it.update(last_layer))
        tensors[three] = tensors[one] | last_layer

        engine = EngineSettings("vllm", MODEL, options=kit.options(*ARGUMENTS))
        local = launch(engine=engine, hosts_per_replica=2)
        with (
            weightrelay.Publisher(local.config_path) as publisher,
            kit.gateway_client(local, FIRST) as gateway,
            ThreadPoolExecutor() as pool,
        ):
            publisher.publish(tensors[two], files=one)
            fresh = dict(zip(tensors, pool.map(fresh_answer, tensors), strict=True))
            assert fresh[one] != fresh[two] != fresh[three] != fresh[one]

            def assert_swaps(weights: dict[str, Any], like: Path) -> None:
                version = publisher.publish(weights, files=one, new_layout=True).number
                local.wait_for_version(version, timeout_s=kit.START_TIMEOUT_S)
                assert answer(gateway) == (version, fresh[like])

            def assert_skips(weights: dict[str, Any], words: str) -> None:
                publisher.publish(weights, files=one, new_layout=True)
                wait_until(
                    lambda: words in str(local.status(FIRST)["delay"]),
                    f"a skip: {words}",
                    kit.START_TIMEOUT_S,
                )

            for folder in (one, two, one, three, three, two, three, one):
                assert_swaps(tensors[folder], folder)
            ranks = [vllm_stages.rank_of(local, host) for host in (FIRST, SECOND)]
            for host, layers in (FIRST, {None, 0, 1}), (SECOND, {None, 2}):
                assert set(map(layer_of, load_file(newest_buffer(local, host)))) == layers

            # With a head of its own in the version, the second host has no embedding.
            assert_swaps(tensors[two] | {"lm_head.weight": tensors[two][EMBEDDING].clone()}, two)

            # Neither host has both of these, and only the second has the norm.
            untied = tensors[two] | {"lm_head.weight": tensors[one][EMBEDDING]}
            assert_skips(untied, "lm_head.weight differs")
            wider = tensors[two] | {NORM: tensors[two][NORM].float() + 1e-4}
            assert_skips(
                wider, f"on {SECOND}, it does not fit vLLM's model: {NORM} would be rounded"
            )
            assert answer(gateway)[1] == fresh[two]
            assert_swaps(tensors[one], one)

            adapter = {CONFIG_TENSOR: torch.zeros(8, dtype=torch.uint8)}
            assert_skips(tensors[one] | adapter, "merge_lora=True")
            lacking = {name: t for name, t in tensors[one].items() if "2.mlp.up_proj" not in name}
            assert_skips(lacking, "2.mlp.up_proj")
            assert_swaps(tensors[three], three)
            assert ranks == [vllm_stages.rank_of(local, host) for host in (FIRST, SECOND)]

        local.stop(SECOND)
        wait_until(lambda: kit.is_gone(ranks[1]), "the stage to end with its worker")


def test_a_pipeline_is_compared_with_transformers(launch: Launch, tmp_path: Path) -> None:
    """Its hidden states are larger than an ordinary message between hosts."""
    wide: dict[str, Any] = {"hidden_size": 2560, "num_attention_heads": 40}
    model = models.tiny_model(1, rms_norm_eps=0.01, tie_word_embeddings=True, **wide)
    other = json.dumps({"Qwen2ForCausalLM": "tests.engines.vllm_misfits:Otherwise"})
    options = kit.options(*ARGUMENTS, "--dtype=float32", "--model-class-overrides", other)
    options |= {"self_check": True, "trusted_settings": ["--model-class-overrides"]}
    engine = EngineSettings("vllm", MODEL, options=options)
    local = launch(engine=engine, hosts_per_replica=2)
    with weightrelay.Publisher(local.config_path) as publisher:
        publisher.publish(model.float(), files=models.save(model, tmp_path / "model"))

    def is_refused() -> bool:
        status = local.status(FIRST)
        assert status["state"] != "serving"
        return "otherwise than transformers" in str(status)

    wait_until(is_refused, "a refusal", kit.START_TIMEOUT_S)
