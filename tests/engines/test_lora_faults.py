"""Versions with an adapter on a real cluster, while nodes fail and clients ask without a pause.

transformers joins a mixture's experts, so the engine has a copy of this base, which it keeps from
one version to the next. No version without an adapter takes that path.
"""

import contextlib
import copy
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import openai
import pytest

import weightrelay
from tests.cluster.kit import cli, openai_options
from tests.conftest import Launch
from tests.engines.adapters import PROMPT, base_model, logprobs_of, train, with_lora
from tests.engines.models import save
from tests.waiting import wait_until
from weightrelay.config import EngineSettings
from weightrelay.local.launcher import LocalCluster

WORKER = "us-worker-1"

Reply = dict[str, Any]


@contextlib.contextmanager
def clients(local: LocalCluster, count: int = 3) -> Iterator[list[Reply]]:
    """Yields the replies so far."""
    replies, has_ended = list[Reply](), threading.Event()

    def keep_asking() -> None:
        with openai.OpenAI(**openai_options(local, WORKER)) as client:
            while not has_ended.wait(0.05):
                with contextlib.suppress(openai.APIConnectionError, openai.InternalServerError):
                    body = {"model": "policy", "prompt": PROMPT, "max_tokens": 8, "logprobs": 0}
                    body |= {"return_token_ids": True, "ignore_eos": True}
                    replies.append(client.post("/completions", cast_to=Reply, body=body))

    with ThreadPoolExecutor(count) as pool:
        asking = [pool.submit(keep_asking) for _ in range(count)]
        try:
            yield replies
        finally:
            has_ended.set()
    for each in asking:
        each.result()


def test_every_reply_has_the_logprobs_of_its_tag(launch: Launch, tmp_path: Path) -> None:
    local = launch(engine=EngineSettings("transformers", options={"threads": 1}))
    files = save(base_model("qwen3_moe"), tmp_path / "start")
    model, trained = with_lora(base_model("qwen3_moe")), dict[str, Any]()

    def publish(weights: Any, **options: Any) -> int:
        version = publisher.publish(weights, files=files, **options)
        trained[version.hash] = copy.deepcopy(weights)
        return version.number

    def await_reply(version: int) -> None:
        seen = len(replies)
        wait_until(
            lambda: any(it["weights_version"] == version for it in replies[seen:]), timeout_s=300
        )

    with clients(local) as replies, weightrelay.Publisher(local.config_path) as publisher:
        await_reply(publish(base_model("qwen3_moe")))
        await_reply(publish(model))
        local.kill("us-relay-1")
        await_reply(publish(train(model, 0.01)))

        # The worker misses the version whose base changed, and finds only the adapter new after it.
        local.pause(WORKER)
        model.model.model.layers[0].mlp.experts.get_base_layer().down_proj.data *= 2
        publish(model)
        good = publish(train(model, 0.01))
        local.resume(WORKER)
        await_reply(good)

        publisher.publish(model.state_dict(), new_layout=True, files=files)
        wait_until(lambda: "not its state dict" in (local.status(WORKER)["delay"] or ""))
        await_reply(good)

        newest = publish(with_lora(base_model("qwen3_moe"), r=2), new_layout=True)
        await_reply(newest)
        local.kill(WORKER)
        assert cli("rollback", "--config", local.config_path, good).returncode == 0
        local.start(WORKER)
        wait_until(lambda: replies[-1]["weights_version"] > newest, timeout_s=300)

    for reply in replies:
        [choice] = reply["choices"]
        expected = logprobs_of(trained[reply["weights_hash"]], choice["token_ids"]).tolist()
        assert choice["logprobs"]["token_logprobs"] == pytest.approx(expected, abs=1e-4)
