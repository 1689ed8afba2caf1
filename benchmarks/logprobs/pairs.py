"""Pairs each engine's logprobs with a trainer's. Every result is kept in a folder, and reused."""

import json
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import torch

from benchmarks.logprobs import models, sampling
from weightrelay.trainers.logprobs.limits import Limits, Rounding


class Setup(NamedTuple):
    kind: str
    engine: str
    form: str = "BF16"  # W8 has FP8 weights, and W8A8 has FP8 inputs too.
    long: int = 768

    @property
    def limits(self) -> Limits:
        rounding = Rounding(has_experts=self.kind == "experts", is_quantized="W8" in self.form)
        return rounding.limits(has_plain_cache=self.form != "FP8 cache")

    @property
    def name(self) -> str:
        return f"{self.kind}, {self.form}, {self.engine}"


PLAIN = Setup("dense", "transformers", long=2048)
QUANTIZED = Setup("dense", "transformers", "W8A8", long=2048)
SETUPS = [
    PLAIN,
    QUANTIZED,
    Setup("dense", "vLLM", long=2048),
    Setup("dense", "SGLang"),
    Setup("dense", "transformers", "W8"),
    Setup("dense", "transformers", "LoRA"),
    Setup("dense", "vLLM", "LoRA"),
    Setup("experts", "transformers"),
    Setup("experts", "vLLM"),
    Setup("experts", "transformers", "W8A8"),
    *(Setup("dense", "vLLM", it) for it in ("FP8 cache", "at temperature 2", "greedy")),
]


def rollouts_of(setup: Setup, out: Path) -> list[sampling.Sampled]:
    return list(_kept(out / f"{setup.name}.json", lambda: sampling.sample(*setup)))


def scores_of(setup: Setup, trainer: str, out: Path) -> list[list[float]]:
    """Score a setup's rollouts with a trainer, which is named by its dtype or by its fault."""

    def score() -> list[list[float]]:
        rollouts = rollouts_of(setup, out)
        model = models.FAULTS.get(trainer, lambda: models.load(setup.kind, trainer))()
        model = models.with_lora(model) if setup.form == "LoRA" else model
        return [_score(model, prompt, ids) for prompt, ids, _ in rollouts]

    return list(_kept(out / f"{setup.name}, {trainer.replace('/', 'over')}.json", score))


def _score(model: Any, prompt: list[int], ids: list[int]) -> list[float]:
    with torch.no_grad():
        logits = model(torch.tensor([prompt + ids])).logits[0, len(prompt) - 1 : -1]
    return list(logits.float().log_softmax(-1)[range(len(ids)), ids].tolist())


def _kept(path: Path, make: Callable[[], Any]) -> Any:
    if not path.exists():
        path.write_text(json.dumps(make()))
    return json.loads(path.read_text())
