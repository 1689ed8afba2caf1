"""Swaps two pipeline stages of real vLLM under load, and kills or freezes each in a swap.

    .venv-engines/bin/python -m tests.engines.vllm_stages [--swaps 30] [--seed N] [--fault NAME]...

Every sample is scored as in `vllm_swaps`, so one that two versions had a hand in would be caught.
"""

import argparse
import functools
import random
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import psutil

from tests.cluster.kit import http
from tests.engines import vllm_kit as kit
from tests.engines import vllm_swaps
from tests.engines.vllm_swaps import VERSIONS_WHILE_DOWN, Campaign, Outcome
from tests.faults import checker
from tests.waiting import wait_until
from weightrelay.local.launcher import LocalCluster

FIRST, SECOND = vllm_swaps.WORKER, "us-worker-2"
HOSTS = {"first": FIRST, "second": SECOND}
FAULTS = tuple(
    f"{action}-{host}-{victim}"
    for action in ("kill", "freeze")
    for host in HOSTS
    for victim in ("rank", "worker")
)
STEP_TIMEOUT_S = 15


def rank_of(local: LocalCluster, host: str) -> Any:
    [heartbeat] = (local.data_dir(host) / "vllm/ranks").iterdir()
    return psutil.Process(int(heartbeat.stem))


def strike(name: str, campaign: Campaign) -> None:
    """In a swap, while that host's rank is reading its part."""
    action, place, victim = name.split("-")
    local, recorder, host = campaign.local, campaign.recorder, HOSTS[place]
    restarts = (action, victim) == ("kill", "worker")
    excuse = "restarted" if restarts and host == FIRST else "unconnected"
    campaign.freeze_in_load(rank := rank_of(local, host))
    fault = recorder.fault(name, [host], **{excuse: [FIRST]})
    [mapped] = {it.path for it in rank.memory_maps() if it.path.endswith(".safetensors")}
    assert Path(mapped).parent == local.cluster.shm_dir(host)
    if victim == "worker":
        (local.kill if action == "kill" else local.pause)(host)
        if action == "freeze":
            rank.resume()  # vLLM's load ends well, and only the worker's word is missing.
    elif action == "kill":
        rank.kill()
    recorder.step(fault, "struck")
    _await_refusal(local, host, victim)
    recorder.step(fault, "healing")
    if victim == "worker":
        (local.start if action == "kill" else local.resume)(host)
    recorder.step(fault, "healed")
    campaign.await_version([campaign.publish() for _ in range(VERSIONS_WHILE_DOWN)][-1])
    assert kit.is_gone(rank) or (name.endswith("worker") and action == "freeze")


def _await_refusal(local: LocalCluster, host: str, victim: str) -> None:
    """If the first host's worker is lost, only the second can say so."""
    asked = SECOND if (host, victim) == (FIRST, "worker") else FIRST
    words = "vLLM" if (host, victim) == (FIRST, "rank") else host
    wait_until(lambda: words in (local.status(asked)["reason"] or ""), f"{asked} to name {words}")
    assert http(local, asked, "/v1/completions", b'{"prompt": "hi"}').status == 503


def run(folder: Path, swaps: int, faults: Sequence[str], seed: int) -> Outcome:
    options = kit.options("--dtype", "float32", "--enforce-eager")
    moments = random.Random(seed).sample(range(1, swaps), len(faults))
    plan = {at: functools.partial(strike, name) for at, name in zip(moments, faults, strict=True)}
    options |= {"step_timeout_s": STEP_TIMEOUT_S}
    return vllm_swaps.run_plan(folder, options, swaps, plan, seed, hosts=2)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--swaps", type=int, default=30)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 20))
    parser.add_argument("--fault", action="append", choices=FAULTS, help="by default, each once")
    options = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="vllm-stages-"))
    print(f"seed {options.seed}; the history and the logs are in {folder}", flush=True)
    outcome = run(folder, options.swaps, options.fault or FAULTS, options.seed)
    print(vllm_swaps.describe(outcome, report := checker.check(outcome.history)))
    return 1 if report.violations or report.vacuous else 0


if __name__ == "__main__":
    sys.exit(main())
