"""Samples rollouts, with their logprobs, from each engine."""

import contextlib
import tempfile
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import httpx
import torch
import transformers

from benchmarks.logprobs import models
from tests.engines import sglang_server, vllm_kit

Sampled = tuple[list[int], list[int], list[float]]  # a prompt, its reply, and the reply's logprobs

_QUESTIONS = [
    "Write a long story about a lighthouse keeper.",
    "Explain in detail how a compiler works.",
    "A train covers 340 km in 4 hours. How far does it go in 7? Think step by step.",
    "Write a Python function that merges two sorted lists, and explain it.",
    "Why is the sky blue?",
    "Plan a week in Portugal.",
    "Prove that there are infinitely many primes.",
    "Write a poem about winter.",
]
_SHORT = 256
_TEMPERATURES = {"greedy": 0, "at temperature 2": 2}


def sample(kind: str, engine: str, form: str, long: int) -> list[Sampled]:
    """Make two rollouts of `long` tokens and eight short ones."""
    tokenizer = transformers.AutoTokenizer.from_pretrained(models.folder_of(kind))
    chats = [[{"role": "user", "content": it}] for it in _QUESTIONS]
    prompts = tokenizer.apply_chat_template(chats, add_generation_prompt=True)["input_ids"]
    if engine == "transformers":
        model = models.load(kind, "bfloat16")
        model = models.with_lora(model) if form == "LoRA" else model
        model = models.in_fp8(model, inputs_too=form == "W8A8") if "W8" in form else model
        return _generate(model, prompts[:2], long) + _generate(model, prompts, _SHORT)
    asked = [(it, long) for it in prompts[:2]] + [(it, _SHORT) for it in prompts]
    with _server(kind, engine, form) as post, ThreadPoolExecutor(len(asked)) as pool:
        return list(
            pool.map(lambda it: _complete(post, it[0], it[1], _TEMPERATURES.get(form, 1)), asked)
        )


def _generate(model: Any, prompts: list[list[int]], count: int) -> list[Sampled]:
    width, generator = max(map(len, prompts)), torch.Generator().manual_seed(count)
    ids = torch.tensor([[0] * (width - len(it)) + it for it in prompts])
    mask = torch.tensor([[0] * (width - len(it)) + [1] * len(it) for it in prompts])
    cache, tokens, logprobs = transformers.DynamicCache(), [], []
    for _ in range(count):
        positions = (mask.cumsum(1) - 1).clamp(min=0)[:, -ids.shape[1] :]
        with torch.no_grad():
            output = model(ids, attention_mask=mask, position_ids=positions, past_key_values=cache)
        scores = output.logits[:, -1].float().log_softmax(-1)
        ids = torch.multinomial(scores.exp(), 1, generator=generator)
        mask = torch.cat([mask, torch.ones_like(ids)], 1)
        tokens.append(ids)
        logprobs.append(scores.gather(1, ids))
    made = (torch.cat(it, 1).tolist() for it in (tokens, logprobs))
    return list(zip(prompts, *made, strict=True))


def _complete(post: Callable[[Any], Any], prompt: list[int], count: int, heat: float) -> Sampled:
    body = {"prompt": prompt, "max_tokens": count, "temperature": heat, "top_p": 1, "logprobs": 1}
    choice = post(body | {"ignore_eos": True, "return_token_ids": True})["choices"][0]
    return prompt, choice["token_ids"], choice["logprobs"]["token_logprobs"]


@contextlib.contextmanager
def _server(kind: str, engine: str, form: str) -> Iterator[Callable[[Any], Any]]:
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        (folder := Path(name, "model")).symlink_to(models.folder_of(kind))
        if engine == "SGLang":
            server = sglang_server.Server(folder, Path(name, "log"))
            server.start()
            stack.callback(server.kill)
            server.wait()
            headers = {"Authorization": f"Bearer {sglang_server.API_KEY}"}
            post = partial(
                httpx.post, f"{server.url}/v1/completions", headers=headers, timeout=None
            )
            yield lambda body: post(json=body | {"model": "any"}).json()
            return
        arguments = ["--max-model-len", "2200", "--kv-cache-memory-bytes", "1G", "--enforce-eager"]
        arguments += ["--kv-cache-dtype", "fp8"] if form == "FP8 cache" else []
        named = {}
        if form == "LoRA":
            models.with_lora(models.load(kind, "bfloat16")).save_pretrained(Path(name, "adapter"))
            arguments += ["--enable-lora", "--lora-modules", f"adapter={name}/adapter"]
            named = {"model": "adapter"}
        client = stack.enter_context(vllm_kit.fresh_server(folder, arguments))
        yield lambda body: client.post("/v1/completions", json=body | named, timeout=None).json()
