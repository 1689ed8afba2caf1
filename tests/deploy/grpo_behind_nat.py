"""Real GRPO through a stock router, to workers behind NAT, while a third of them are replaced.

It takes minutes, and root. In the engines' environment, with `make deploy-tools` done:

PATH=$PATH:$PWD/.venv/bin python -m tests.deploy.grpo_behind_nat vllm-router
"""

import json
import shutil
import tempfile
import threading
import time
from pathlib import Path
from statistics import mean

import openai
import torch
import typer

import weightrelay
from examples.grpo import task
from examples.grpo.learner import Learner
from examples.grpo.model import load_model
from examples.grpo.rollouts import GROUP_SIZE, Group
from tests.deploy.routed_lab import ROUTER_URL, RoutedLab, routed_lab
from tests.waiting import wait_until
from weightrelay.machine.probe import Probe
from weightrelay.segments import Rollout

_GROUPS = 3
_ENGINE = ["--engine=transformers", "--engine-option=threads=1"]


def main(router: str, workers: int = 6, steps: int = 12) -> None:
    with tempfile.TemporaryDirectory() as folder, routed_lab(Path(folder), router, True) as lab:
        lab.set_up(_ENGINE, "", f"expected_workers = {workers}\nforget_after_s = 40\n")
        for number in range(workers):
            lab.add_worker(f"spot-{number}")
        assert not lab.operator("wait").returncode
        assert not Probe("192.168.1.2:7402").listens(), "a worker can be reached"
        _train(lab, workers, steps)

        def listed_names() -> list[str]:
            found = json.loads(lab.operator("status", "--json").stdout)
            return [worker["name"] for worker in found["workers"]]

        lab.wait_for_healthy(workers, 600)
        wait_until(lambda: len(listed_names()) == len(lab.listed()) == workers, "both lists", 300)
        status = lab.operator("status")
        print(status.stdout)
        assert status.returncode == 0


def _train(lab: RoutedLab, count: int, steps: int) -> None:
    model = load_model(files := lab.folder / "files")
    learner, workers = Learner(model, 4e-5), weightrelay.Workers(ROUTER_URL, api_key=lab.api_key)
    client = openai.OpenAI(base_url=f"{ROUTER_URL}/v1", api_key=lab.api_key, max_retries=10)
    check = weightrelay.LogprobCheck(workers, model)
    with weightrelay.Publisher(lab.config) as publisher:
        version = publisher.publish(model, step=0, dtype=torch.bfloat16, files=files)
        lab.wait_for_healthy(count, 600)
        print("step  version  reward  rollouts  seconds  at the router", flush=True)
        for step in range(1, steps + 1):
            began_s = time.monotonic()
            losing = threading.Timer(1.0, _preempt_a_third, [lab, count])
            if step == steps // 3:
                losing.start()
            words = [task.draw() for _ in range(_GROUPS)]
            prompts = [
                list(map(dict, task.messages(it))) for it in words for _ in range(GROUP_SIZE)
            ]
            rollouts = workers.generate(
                prompts, min_version=version.number, max_tokens=task.MAX_TOKENS, temperature=0.7
            )
            took_s = time.monotonic() - began_s
            if step == steps // 3:
                losing.join()
                for number in range(count // 3):
                    lab.add_worker(f"spot-{count + number}")
            chat = client.chat.completions.create(
                model=f"policy@min={version.number}", messages=task.messages(words[0]), max_tokens=4
            ).to_dict()
            tags = [(it.version, it.hash) for made in rollouts for it in made.segments]
            tags.append((int(str(chat["weights_version"])), str(chat["weights_hash"])))
            assert all(it.segments for it in rollouts) and set(tags) == {
                (version.number, version.hash)
            }

            groups = [
                _group(it, rollouts[n * GROUP_SIZE :][:GROUP_SIZE]) for n, it in enumerate(words)
            ]
            reward = mean(reward for group in groups for reward in group.rewards)
            healthy = [it["is_healthy"] for it in lab.listed()]
            row = f"{step:4} {version.number:8} {reward:7.2f} {len(rollouts):9} {took_s:8.1f}"
            print(f"{row}  {sum(healthy)} healthy of {len(healthy)}", flush=True)
            check.step(version, rollouts)
            learner.step(groups)
            version = publisher.publish(model, step=step, dtype=torch.bfloat16)
        check.wait()
    print("Mean gaps of the logprobs:", {name: gap.mean for name, gap in check.gaps.items()})


def _preempt_a_third(lab: RoutedLab, count: int) -> None:
    for name in (f"spot-{number}" for number in range(count // 3)):
        lab.preempt(name)
        shutil.rmtree(lab.folder / f"shm/weightrelay-lab-{name}", ignore_errors=True)
        print(f"      {name} has vanished", flush=True)


def _group(words: list[str], rollouts: list[Rollout]) -> Group:
    first = rollouts[0]
    return Group(
        region="eu",
        worker=ROUTER_URL,
        version=first.segments[0].version,
        hash=first.segments[0].hash,
        prompt=first.prompt_token_ids,
        replies=[it.token_ids for it in rollouts],
        logprobs=[it.logprobs for it in rollouts],
        rewards=[task.reward(words, it.text, it.finish_reason == "stop") for it in rollouts],
        example=first.text,
    )


if __name__ == "__main__":
    typer.run(main)
