"""Online RL: a trainer here, rollouts in far regions, and weightrelay between them."""

import os
import shutil
from pathlib import Path

import torch
import typer

import weightrelay
from examples.grpo.cluster import client_of, local_cluster, play_outage
from examples.grpo.learner import Learner
from examples.grpo.model import load_model, save_checkpoint
from examples.grpo.report import Report
from examples.grpo.rollouts import Rollouts

CHECKPOINTS = 3


def main(
    steps: int = 25,
    learning_rate: float = 4e-5,
    groups: int = 4,
    max_lag: int = 2,
    regions: int = 3,
    out: Path = Path("results/example"),
) -> None:
    """Train with GRPO on `groups` prompts a step, none more than `max-lag` versions old."""
    half = max(1, len(os.sched_getaffinity(0)) // 2)  # of the cores; the workers share the rest
    torch.set_num_threads(half)
    print("Loading the model and starting the cluster ...", flush=True)
    files, checkpoints = out / "files", out / "checkpoints"
    shutil.rmtree(checkpoints, ignore_errors=True)  # An earlier run's would pass for this one's.
    model = load_model(files)
    learner = Learner(model, learning_rate)
    outage = range(steps // 3, steps // 3 + max_lag + 1)

    with (
        local_cluster(regions, threads=max(1, half // regions)) as cluster,
        weightrelay.Publisher(cluster.config_path) as publisher,
        Rollouts(
            {region: client_of(cluster, region) for region in cluster.regions},
            (workers := weightrelay.Workers(cluster.config_path)).excluded,
        ) as rollouts,
    ):
        check = weightrelay.LogprobCheck(workers, model)
        version = publisher.publish(
            model, step=0, dtype=torch.bfloat16, files=files, begins_run=True
        )
        report = Report(version, 2 * model.num_parameters(), max_lag, outage)
        for step in range(1, steps + 1):
            fresh, dropped = rollouts.take(groups, oldest=version.number - max_lag)
            check.step(version, [it for group in fresh for it in group.as_rollouts()])
            play_outage(cluster, step, outage)
            learner.step([group for group in fresh if group.worker not in workers.excluded])
            version = publisher.publish(model, step=step, dtype=torch.bfloat16)

            report.add(step, fresh, dropped, version)
            if step > steps - CHECKPOINTS:
                save_checkpoint(model, checkpoints / f"step-{step}.safetensors")
        check.wait()
        link_bytes = {name: cluster.network.link_bytes(name).down for name in cluster.regions}
    report.save(out, link_bytes, {worker: it.mean for worker, it in check.gaps.items()})


if __name__ == "__main__":
    typer.run(main)
