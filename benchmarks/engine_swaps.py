"""The serving pause, memory and speed of each engine, in a real cluster.

    make engines && .venv-engines/bin/python -m benchmarks.engine_swaps transformers

The model has SmolLM2-135M's shape and random weights. After each swap, the reply's logprobs are
compared with those of the trainer's own model. For `--rollouts`, see `long_rollouts`.
"""

import argparse
import asyncio
import contextlib
import copy
import itertools
import json
import os
import secrets
import statistics
import sys
import tempfile
import time
import warnings
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import openai
import torch

import weightrelay
from benchmarks import long_rollouts
from tests.cluster.kit import openai_options
from tests.engines import sglang_server, vllm_kit
from tests.engines.models import save, tiny_model
from weightrelay.config import EngineSettings, Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.runtime.threads import core_count

WORKER = "us-worker-1"
SHAPE: dict[str, Any] = {
    "vocab_size": 49152,
    "hidden_size": 576,
    "intermediate_size": 1536,
    "num_hidden_layers": 30,
    "num_attention_heads": 9,
    "num_key_value_heads": 3,
    "tie_word_embeddings": True,
}
PROMPT = [5 + 7 * at % 90 for at in range(64)]


@contextlib.contextmanager
def engine_options(kind: str, folder: Path) -> Iterator[dict[str, Any]]:
    if kind == "transformers":
        yield {}
        return
    if kind == "vllm":
        threads = {"OMP_NUM_THREADS": str(max(core_count() - 1, 1))}
        arguments = ["--enforce-eager", "--kv-cache-memory-bytes", "1G"]
        yield {"arguments": arguments, "environment": vllm_kit.ENVIRONMENT | threads}
        return
    server = sglang_server.Server(folder / "model", folder / "log")
    (folder / "key").write_text(sglang_server.API_KEY)
    server.start()
    try:
        server.wait()
        yield {"url": server.url, "model_dir": f"{folder}/model", "api_key_file": f"{folder}/key"}
    finally:
        server.kill()


def complete(client: openai.OpenAI, version: int = 1, **options: Any) -> Any:
    extra = {"min_weights_version": version, "ignore_eos": True, "return_token_ids": True}
    return client.completions.create(model="policy", prompt=PROMPT, extra_body=extra, **options)


def logprob_error(client: openai.OpenAI, version: int, model: Any) -> float:
    """On average, over the first token of many choices."""
    reply = complete(client, version, max_tokens=1, n=16, logprobs=1)
    assert reply.weights_version == version
    with torch.no_grad():
        truth = model(torch.tensor([PROMPT])).logits[0, -1].float().log_softmax(-1)
    errors = (c.logprobs.token_logprobs[0] - float(truth[c.token_ids[0]]) for c in reply.choices)
    return float(statistics.mean(map(abs, errors)))


def take_step(model: Any) -> None:
    for parameter in model.parameters():
        parameter.data.view(-1)[secrets.randbelow(30) :: 30] *= -1


def measure_swaps(local: LocalCluster, client: openai.OpenAI, model: Any, files: Path) -> None:
    pauses_ms, errors, stale_errors = [], [], []
    with weightrelay.Publisher(local.config_path) as publisher:
        number = publisher.publish(model, files=files).number
        local.wait_for_version(number, timeout_s=600)
        for _ in range(10):
            take_step(model)
            stale_errors.append(logprob_error(client, number, model))
            number = publisher.publish(model, files=files).number
            errors.append(logprob_error(client, number, model))
            pauses_ms.append(round(1000 * local.status(WORKER)["swap_pause_s"], 1))
    assert max(errors) < min(stale_errors) / 2, (errors, stale_errors)
    print(f"pause in ms, undrained: median {statistics.median(pauses_ms):.1f} of {pauses_ms}")
    print(
        f"logprob error: at most {max(errors):.4f}; a version old, at least {min(stale_errors):.2f}"
    )
    status = Path(f"/proc/{local.pid(WORKER)}/status").read_text().splitlines()
    print("the worker:", *(" ".join(line.split()) for line in status if line.startswith("Rss")))


def measure_speed(local: LocalCluster, client: openai.OpenAI, requests: int, n: int) -> None:
    waits_ms, began_s = [], time.monotonic()
    with ThreadPoolExecutor(requests) as pool:
        replies = [pool.submit(complete, client, max_tokens=32, n=n) for _ in range(requests)]
        while not all(reply.done() for reply in replies):
            asked_s = time.monotonic()
            local.probe(WORKER).ask("/healthz")
            waits_ms.append(1000 * (time.monotonic() - asked_s))
            time.sleep(0.05)
    made = sum(len(choice.token_ids) for reply in replies for choice in reply.result().choices)
    assert made == 32 * requests * n
    figures = {
        "tokens_per_s": round(made / (time.monotonic() - began_s)),
        "healthz_median_ms": round(statistics.median(waits_ms), 1),
        "healthz_worst_ms": round(max(waits_ms), 1),
    }
    print(f"{requests} requests of {n} choices:", json.dumps(figures))


def measure_rollouts(
    asked: argparse.Namespace, options: dict[str, Any], model: Any, files: Path
) -> None:
    log, settings = files.with_name("steps"), Settings(drain_s=long_rollouts.DRAIN_S)
    options["arguments"] += ["--worker-cls", "benchmarks.timed_rank.TimedWorker"]
    options["trusted_settings"] = ["--worker-cls"]
    options["arguments"] += ["--dtype", asked.dtype]
    options["environment"]["STEP_LOG"] = str(log)
    engine = EngineSettings("vllm", options=options | {"self_check": False})
    take_step(other := copy.deepcopy(model))
    models = itertools.cycle([model, other])
    with (
        LocalCluster(files.with_name("cluster"), 1, 1, settings, engine=engine) as local,
        weightrelay.Publisher(local.config_path) as publisher,
    ):

        def publish() -> int:
            return publisher.publish(next(models), files=files).number

        local.wait_for_version(publish(), timeout_s=600)
        client = openai.AsyncOpenAI(**openai_options(local, WORKER, is_async=True))
        how = asked.swaps, asked.rollouts, asked.check
        rollouts = asyncio.run(long_rollouts.run(client, publish, *how, log))
    if asked.check:
        folders = [save(other, files.with_name("other")), files]
        long_rollouts.compare_with_fresh(rollouts, folders, asked.dtype)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    warnings.filterwarnings("ignore", "deprecated")  # says the client of the completions route
    parser.add_argument("kind", choices=["transformers", "sglang", "vllm"])
    add = parser.add_argument
    add("--rollouts", choices=long_rollouts.WAYS, help="measure swaps under long rollouts, on vLLM")
    add("--swaps", type=int, default=4, help="under those")
    add("--dtype", default="bfloat16", help="for those")
    add("--check", action="store_true", help="compare each of their tokens with a fresh server")
    asked = parser.parse_args()
    kind, seed = asked.kind, secrets.randbits(32)
    if asked.rollouts and kind != "vllm":
        parser.error("--rollouts needs vllm")
    os.environ["PATH"] += f"{os.pathsep}{Path(sys.prefix).with_name('.venv')}/bin"  # for etcd
    print(f"{kind}, on {core_count()} cores, seed {seed}")
    model = tiny_model(seed, "llama", **SHAPE)
    for name, parameter in model.named_parameters():
        if "proj" in name:  # At the tests' scale, so deep a model is chaotic.
            parameter.data /= 8
    with tempfile.TemporaryDirectory() as name:
        files = save(model, (folder := Path(name)) / "model")
        with engine_options(kind, folder) as options:
            if asked.rollouts:
                measure_rollouts(asked, options, model, files)
                return
            engine, settings = EngineSettings(kind, options=options), Settings(cutoff_s=6.0)
            with LocalCluster(folder / "cluster", 1, 1, settings, engine=engine) as local:
                client = openai.OpenAI(**openai_options(local, WORKER))
                measure_swaps(local, client, model, files)
                for requests, n in ((1, 1), (1, 8), (8, 8)):
                    measure_speed(local, client, requests, n)


if __name__ == "__main__":
    main()
