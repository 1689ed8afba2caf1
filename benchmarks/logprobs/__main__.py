"""How far sound trainers and engines are apart, which faults the logprob check sees, and its cost.

Run it in .venv-engines. It downloads two small models, and takes about two hours on one core.
"""

import random
import time
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np
import torch
import typer

import weightrelay
from benchmarks.logprobs import models, pairs
from weightrelay.segments import Rollout, Segment
from weightrelay.trainers.logprobs.gap import measure

Rows = list[Any]  # for each rollout, as `measure` takes them


def rows_of(setup: pairs.Setup, trainer: str, out: Path) -> Rows:
    both = zip(pairs.rollouts_of(setup, out), pairs.scores_of(setup, trainer, out), strict=True)
    return [
        np.stack([np.arange(len(ids)) + len(prompt), theirs, own], axis=1, dtype=np.float32)
        for (prompt, ids, theirs), own in both
    ]


def small_samples(rows: Rows, count: int = 2000) -> Iterator[Any]:
    """Draw what a check might see: stretches of 1 to 1,024 tokens, from 1 to 8 rollouts."""
    draws = random.Random(0)
    for _ in range(count):
        length, chosen = round(2 ** draws.uniform(0, 10)), draws.sample(rows, draws.randint(1, 8))
        starts = [draws.randint(0, max(0, len(it) - length)) for it in chosen]
        yield np.concatenate([it[at : at + length] for it, at in zip(chosen, starts, strict=True)])


def show_sound_pairs(out: Path) -> None:
    print(
        "| Model, form and engine | Trainer | Gap | Of the limit | Worst of 2,000 small samples |"
    )
    for setup in pairs.SETUPS:
        for trainer in "bfloat16", "float32":
            gap = measure(np.concatenate(rows := rows_of(setup, trainer, out)), 1, setup.limits)
            worst = max(measure(it, 1, setup.limits).excess for it in small_samples(rows))
            print(f"| {setup.name} | {trainer} | {gap.mean:.3f} | {gap.excess:.2f} | {worst:.2f} |")


def show_faults(out: Path) -> None:
    print("\n| Fault | Gap | Of the limit: 2 x 2,048 and 6 x 256 tokens | 8 x 256 | 8 x 32 | FP8 |")
    for fault in models.FAULTS:
        rows, quantized = (rows_of(it, fault, out) for it in (pairs.PLAIN, pairs.QUANTIZED))
        samples = rows[:8], rows[2:], [it[:32] for it in rows[2:]]
        gaps = [measure(np.concatenate(it)) for it in samples]
        gaps.append(measure(np.concatenate(quantized[:8]), 1, pairs.QUANTIZED.limits))
        print(f"| {fault} | {gaps[0].mean:.3f} |", *(f"{it.excess:.2f} |" for it in gaps))


def show_cost(out: Path) -> None:
    """Time a check of 8 rollouts of 256 tokens, beside a forward and backward pass over them."""
    model = models.load("dense", "bfloat16")
    workers: Any = SimpleNamespace(excluded={})
    version, sampled = weightrelay.Version(1, "", 0, 0, True), pairs.rollouts_of(pairs.PLAIN, out)
    rollouts = [Rollout([Segment(1, "", "", it[1], it[2])], it[0], "length") for it in sampled[2:]]
    check = weightrelay.LogprobCheck(workers, model)

    def train() -> None:
        for it in rollouts:
            ids = torch.tensor([it.prompt_token_ids + it.token_ids])
            model(ids, labels=ids).loss.backward()

    def step() -> None:
        check.step(version, rollouts)

    print()
    for name, work in ("training on them", train), ("a check", step), ("a step between", step):
        began_s = time.perf_counter()
        work()
        print(f"{name}: {time.perf_counter() - began_s:.5f} s")


def main(out: Path = Path("results/logprobs")) -> None:
    """Print the tables. Rollouts and scores are kept in `out`, and a later run reuses them."""
    out.mkdir(parents=True, exist_ok=True)
    show_sound_pairs(out)
    show_faults(out)
    show_cost(out)


if __name__ == "__main__":
    typer.run(main)
