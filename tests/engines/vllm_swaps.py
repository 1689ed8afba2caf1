"""Swaps real vLLM under load, kills it now and then, and has the history checked.

    .venv-engines/bin/python -m tests.engines.vllm_swaps [--swaps 50] [--kills 5] [--seed N]
        [--patches]

Afterwards transformers scores every sample under the weights that its tag names, and under the
versions before and after. vLLM computes in 32 bits here, so that the two can agree closely.
"""

import argparse
import contextlib
import functools
import itertools
import json
import operator
import random
import re
import sys
import tempfile
import threading
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median
from typing import Any, NamedTuple
from unittest.mock import patch

import ml_dtypes
import torch
import transformers

import weightrelay
from tests.engines import models
from tests.engines import vllm_clients as clients
from tests.engines import vllm_kit as kit
from tests.engines.contract import MODEL
from tests.faults import audit, checker, history, reference
from tests.faults.history import Published, Publishing, Recorder, Rollout, Scored, new_id, now
from tests.waiting import wait_until
from weightrelay.config import EngineSettings, Settings
from weightrelay.engines.patches import PATCHED
from weightrelay.integrations.vllm.wire import UNPACKED_CPU_WORKER
from weightrelay.local.launcher import LocalCluster
from weightrelay.runtime.logging import LEVEL_VARIABLE
from weightrelay.worker.engine import Json

WORKER = "us-worker-1"
CLIENTS = 8
SETTINGS = Settings(cutoff_s=4.5, drain_s=0.5)
# Which process dies, and whether in the middle of a load.
KILLS = (("rank", True), ("api", False), ("worker", True), ("core", False), ("api", True))
# More than a worker may be behind.
VERSIONS_WHILE_DOWN = 4


class Outcome(NamedTuple):
    history: history.History
    pauses_s: list[float]  # for each swap, from closing the door to opening it, by the worker
    loads_s: list[float]  # vLLM's part of each
    patch_count: int = 0  # of the swaps


class Trainer:
    """Each step nudges that share of the weights, and is kept for the scoring."""

    def __init__(self, folder: Path, seed: int, recorder: Recorder, share: float) -> None:
        self._share = share
        self._model = models.tiny_model(seed, tie_word_embeddings=True)
        self._folder = models.save(self._model, folder)
        self._generator = torch.Generator().manual_seed(seed)
        self._recorder = recorder
        self._versions: dict[int, tuple[str, dict[str, Any]]] = {}

    def publish(self, publisher: weightrelay.Publisher) -> int:
        weights = {name: self._step(each.data) for name, each in self._model.named_parameters()}
        arrays = {
            n: t.view(torch.int16).numpy().view(ml_dtypes.bfloat16) for n, t in weights.items()
        }
        hash, attempt = reference.hash_of(reference.from_arrays(arrays)), new_id()
        size_bytes = sum(array.nbytes for array in arrays.values())
        self._recorder.write(Publishing(attempt, "trainer", hash, size_bytes, {}))
        version = publisher.publish(arrays, files=self._folder)
        facts = version.number, version.hash, version.size_bytes, version.keyframe
        self._recorder.write(Published(attempt, "returned", *facts))
        self._versions[version.number] = hash, weights
        return version.number

    def _step(self, weight: Any) -> Any:
        chosen = torch.rand(weight.shape, generator=self._generator) < self._share
        return weight.add_(
            chosen * torch.randn(weight.shape, generator=self._generator) * 0.02
        ).clone()

    def score(self, rollouts: list[Rollout]) -> None:
        model = transformers.AutoModelForCausalLM.from_pretrained(self._folder, dtype=torch.float32)
        tokenizer = transformers.AutoTokenizer.from_pretrained(self._folder)
        near: dict[int, list[Rollout]] = defaultdict(list)
        for rollout, step in itertools.product(rollouts, (-1, 0, 1)):
            near[rollout.version + step] += [rollout] if rollout.sample else []
        for version, (hash, weights) in self._versions.items():
            for name, parameter in model.named_parameters():
                parameter.data.copy_(weights[name])
            with ThreadPoolExecutor(4) as pool:
                scores = pool.map(lambda r: _logprobs(model, tokenizer, r), near[version])
                for rollout, logprobs in zip(near[version], scores, strict=True):
                    self._recorder.write(Scored(rollout.sample, hash, logprobs))


def _logprobs(model: Any, tokenizer: Any, rollout: Rollout) -> tuple[float, ...]:
    route, text = json.loads(rollout.prompt)
    if route == "chat/completions":
        text = tokenizer.apply_chat_template([{"role": "user", "content": text}], tokenize=False)
    prompt = tokenizer.encode(text)
    with torch.no_grad():
        logits = model(torch.tensor([[*prompt, *rollout.tokens]])).logits[0, len(prompt) - 1 : -1]
    return tuple(logits.log_softmax(-1)[range(len(rollout.tokens)), list(rollout.tokens)].tolist())


class Campaign:
    def __init__(
        self,
        local: LocalCluster,
        publisher: weightrelay.Publisher,
        trainer: Trainer,
        recorder: Recorder,
    ) -> None:
        self.local = local
        self.publish = functools.partial(trainer.publish, publisher)
        self.recorder = recorder
        self.pauses_s: dict[int, float] = {}  # by version
        self.patch_count = 0

    def swap(self) -> None:
        self.await_version(version := self.publish())
        status = self.local.status(WORKER)
        self.pauses_s[version] = status["swap_pause_s"]
        self.patch_count += status["last_load"] == PATCHED

    def await_version(self, version: int) -> None:
        def is_served() -> bool:
            start, status = now(), self.local.status(WORKER)
            serving = status["state"] == "serving"
            self.recorder.write(history.Status(start, WORKER, serving, status["version"]))
            return bool(serving and status["version"] >= version)

        wait_until(is_served, f"version {version}", kit.START_TIMEOUT_S)

    def kill(self, part: str, in_load: bool) -> None:
        processes = kit.processes_under(self.local.pid(WORKER))
        if in_load:
            self.freeze_in_load(processes["rank"])
        excuse = {"restarted" if part == "worker" else "unconnected": [WORKER]}
        fault = self.recorder.fault(f"kill_{part}" + "_in_load" * in_load, [WORKER], **excuse)
        if part == "worker":
            self.local.kill(WORKER)
        else:
            processes[part].kill()
        self.recorder.step(fault, "struck")
        wait_until(lambda: all(map(kit.is_gone, processes.values())), "all of the server to die")
        self.recorder.step(fault, "healing")
        if part == "worker":
            self.local.start(WORKER)
        self.recorder.step(fault, "healed")
        self.await_version([self.publish() for _ in range(VERSIONS_WHILE_DOWN)][-1])

    def freeze_in_load(self, rank: Any) -> None:
        """It is stopped while it reads the worker's buffer. A patch needs no buffer, so a rank that
        takes patches is stopped at any moment of its load."""

        def is_loading() -> bool:
            if not self.patch_count:
                return kit.is_loading(rank)
            return "is loading version" in str(self.local.status(WORKER)["delay"])

        for _ in range(20):
            self.publish()
            deadline = now() + 3
            while now() < deadline:
                if is_loading():
                    rank.suspend()
                    if is_loading():
                        return
                    rank.resume()
        raise AssertionError("no load was caught in the act")


@contextlib.contextmanager
def _under_load(local: LocalCluster, recorder: Recorder, seed: int) -> Iterator[None]:
    """Ends with one more rollout, for the checker to see where the worker has got to."""
    stop = threading.Event()
    with kit.gateway_client(local, WORKER) as http:
        with ThreadPoolExecutor(CLIENTS) as pool:
            asking = [
                pool.submit(clients.keep_asking, http, WORKER, recorder, f"{seed} {index}", stop)
                for index in range(CLIENTS)
            ]
            try:
                yield
            finally:
                stop.set()
        for each in asking:
            each.result()
        last = clients.Ask("completions", clients.TEXTS[-1], 4, stream=False)
        clients.record(http, WORKER, last, recorder)


def run(
    folder: Path, swaps: int, kills: int, seed: int, keep_cache: bool = False, patches: bool = False
) -> Outcome:
    if keep_cache:
        (folder / "keep_cache").touch()
    sabotage = folder if keep_cache else None
    unpacked = ("--worker-cls", UNPACKED_CPU_WORKER) if patches else ()
    options = kit.options("--dtype", "float32", "--enforce-eager", *unpacked, sabotage=sabotage)
    faults = (operator.methodcaller("kill", *kill) for kill in itertools.cycle(KILLS))
    plan = dict(zip(random.Random(seed).sample(range(1, swaps), kills), faults, strict=False))
    return run_plan(folder, options, swaps, plan, seed, share=0.02 if patches else 0.05)


def run_plan(
    folder: Path,
    options: Json,
    swaps: int,
    plan: Mapping[int, Callable[[Campaign], None]],
    seed: int,
    hosts: int = 1,
    share: float = 0.05,
) -> Outcome:
    """`plan` has the fault that comes before a swap. The replica's first host is WORKER."""
    engine = EngineSettings("vllm", MODEL, options=options)
    with Recorder(path := folder / "history.jsonl") as recorder:
        trainer = Trainer(folder / "model", seed, recorder, share)
        with (
            patch.dict("os.environ", {LEVEL_VARIABLE: "debug"}),
            LocalCluster(
                folder / "cluster", 1, 1, SETTINGS, engine=engine, hosts_per_replica=hosts
            ) as local,
            weightrelay.Publisher(local.config_path) as publisher,
        ):
            recorder.write(_describe(local))
            campaign = Campaign(local, publisher, trainer, recorder)
            with _under_load(local, recorder, seed):
                campaign.await_version(trainer.publish(publisher))
                for index in range(swaps):
                    if index in plan:
                        plan[index](campaign)
                    campaign.swap()
                audit.audit(local.config_path, recorder)
            log = local.log_path(WORKER).read_text()
        trainer.score(history.read([path]).of(Rollout))
    # The first load of each version: a later one follows a kill.
    loads_s = dict(reversed(re.findall(r"the engine has version (\d+), after ([\d.]+) s", log)))
    pauses_s = campaign.pauses_s
    times_s = [*pauses_s.values()], [float(loads_s[str(v)]) for v in pauses_s]
    return Outcome(history.read([path]), *times_s, campaign.patch_count)


def _describe(local: LocalCluster) -> history.Run:
    relays = {relay.name: relay.region for relay in local.cluster.relays}
    return history.Run({WORKER: "us"}, relays, SETTINGS.lease_s, drain_s=SETTINGS.drain_s)


def describe(outcome: Outcome, report: checker.Report) -> str:
    samples = [rollout for rollout in outcome.history.of(Rollout) if rollout.sample]
    tokens, cut = sum(len(s.tokens) for s in samples), sum(not s.finished for s in samples)
    lines = [f"{len(samples)} samples of {tokens} tokens, {cut} of them cut short"]
    lines.append(f"{outcome.patch_count} of the swaps were patches")
    for name, times in (("pause", outcome.pauses_s), ("load", outcome.loads_s)):
        lines.append(
            f"{name} at {len(times)} swaps: median {median(times):.2f} s, most {max(times):.2f} s"
        )
        lines.append("    " + " ".join(f"{time:.2f}" for time in times))
    return "\n".join([*lines, f"seconds to recover: {report.recovery_s}", checker.summary(report)])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--swaps", type=int, default=50)
    parser.add_argument("--kills", type=int, default=len(KILLS))
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 20))
    parser.add_argument("--keep-cache", action="store_true", help="sabotage, which must be caught")
    parser.add_argument("--patches", action="store_true", help="in place of full loads")
    options = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="vllm-swaps-"))
    print(f"seed {options.seed}; the history and the logs are in {folder}", flush=True)
    how = options.swaps, options.kills, options.seed, options.keep_cache, options.patches
    outcome = run(folder, *how)
    print(describe(outcome, report := checker.check(outcome.history)))
    is_vacuous = report.vacuous or (options.patches and not outcome.patch_count)
    return 1 if report.violations or is_vacuous else 0


if __name__ == "__main__":
    sys.exit(main())
