"""Fails a worker, and a `vllm serve` that outlives it, under load, and has every sample checked.

.venv-engines/bin/python -m tests.engines.vllm_lasting [--seed N]
"""

import argparse
import contextlib
import random
import sys
import tempfile
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from tests.engines import models, vllm_swaps
from tests.engines import vllm_kit as kit
from tests.engines.vllm_swaps import VERSIONS_WHILE_DOWN, WORKER, Campaign
from tests.faults import checker
from tests.faults.history import now
from tests.waiting import wait_until


@contextlib.contextmanager
def _fault(campaign: Campaign, name: str, excuse: str) -> Iterator[None]:
    fault = campaign.recorder.fault(name, [WORKER], **{excuse: [WORKER]})
    campaign.recorder.step(fault, "struck")
    campaign.recorder.step(fault, "healing")
    yield
    campaign.recorder.step(fault, "healed")
    campaign.await_version([campaign.publish() for _ in range(VERSIONS_WHILE_DOWN)][-1])


def kill_worker(server: kit.UsersServer, in_load: bool, campaign: Campaign) -> None:
    processes = server.processes()
    if in_load:
        campaign.freeze_in_load(processes["rank"])
    with _fault(campaign, "kill_worker" + "_in_load" * in_load, "restarted"):
        campaign.local.kill(WORKER)
        campaign.local.start(WORKER)
        if in_load:  # By then the new worker has taken over the buffer that the rank is reading.
            wait_until(lambda: "earlier load" in str(campaign.local.status(WORKER)["reason"]))
            processes["rank"].resume()
    assert server.processes() == processes


def freeze(server: kit.UsersServer, part: str, campaign: Campaign) -> None:
    with _fault(campaign, f"freeze_{part}", "unconnected"):
        (process := server.processes()[part]).suspend()
        began_s = now()
        wait_until(lambda: campaign.local.status(WORKER)["state"] == "stale", "a refusal", 60)
        print(f"the frozen {part} was reported after {now() - began_s:.0f} s", flush=True)
        process.resume()


def replace(server: kit.UsersServer, more: tuple[str, ...], campaign: Campaign) -> None:
    campaign.freeze_in_load(rank := server.processes()["rank"])
    with _fault(campaign, "replace_server" + "_on_dummies" * bool(more), "unconnected"):
        rank.kill()
        server.restart(*more)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 20))
    seed, folder = parser.parse_args().seed, Path(tempfile.mkdtemp(prefix="vllm-lasting-"))
    print(f"seed {seed}; the history and the logs are in {folder}", flush=True)
    start = models.save(models.tiny_model(seed + 1, tie_word_embeddings=True), folder / "start")
    with kit.UsersServer(start, "--dtype", "float32") as server:
        faults = [
            *(partial(kill_worker, server, in_load) for in_load in (False, True)),
            *(partial(freeze, server, part) for part in ("api", "rank")),
            *(partial(replace, server, more) for more in ((), ("--load-format", "dummy"))),
        ]
        plan = {3 * (1 + index): fault for index, fault in enumerate(faults)}
        outcome = vllm_swaps.run_plan(folder, server.options, max(plan) + 3, plan, seed)
    print(vllm_swaps.describe(outcome, report := checker.check(outcome.history)))
    return 1 if report.violations or report.vacuous else 0


if __name__ == "__main__":
    sys.exit(main())
