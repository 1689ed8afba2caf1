"""What happened in a run: a line for each step, then run.json and run.png."""

import json
import time
from pathlib import Path
from statistics import mean
from typing import Any

from matplotlib.figure import Figure

import weightrelay
from examples.grpo.rollouts import Group

MB = 1e6


class Report:
    def __init__(
        self, first: weightrelay.Version, model_bytes: int, max_lag: int, outage: range
    ) -> None:
        self._last = first
        self._model_bytes = model_bytes
        self._max_lag = max_lag
        self._outage = outage
        self._started_at = time.monotonic()
        self._steps: list[dict[str, Any]] = []
        self._groups: list[dict[str, Any]] = []
        print(f"The first version takes {first.size_bytes / MB:.0f} MB. From here on, only deltas.")
        print("step  reward  changed     MB  lags (dropped)  a rollout", flush=True)

    def add(
        self, step: int, fresh: list[Group], dropped: list[Group], version: weightrelay.Version
    ) -> None:
        reward = mean(reward for group in fresh for reward in group.rewards)
        lags = ""
        for group in fresh + dropped:
            lag, kept = self._last.number - group.version, group not in dropped
            self._groups.append({"step": step, "region": group.region, "lag": lag, "kept": kept})
            lags += f"{lag} " if kept else f"({lag}) "
        self._last = version
        self._steps.append(
            {
                "step": step,
                "at_s": time.monotonic() - self._started_at,
                "reward": reward,
                "hash": version.hash,
                "changed": version.changed,
                "size_bytes": version.size_bytes,
            }
        )
        changed = "whole" if version.keyframe else f"{version.changed:.1%}"
        size = f"{changed:>7}  {version.size_bytes / MB:5.1f}"
        print(f"{step:4}  {reward:6.2f}  {size}  {lags:15} {fresh[0].example}", flush=True)

    def save(self, out: Path, link_bytes: dict[str, int], gaps: dict[str, float]) -> None:
        run = {"steps": self._steps, "groups": self._groups, "link_bytes": link_bytes}
        (out / "run.json").write_text(json.dumps(run | {"logprob_gaps": gaps}, indent=1))
        self._figure().savefig(out / "run.png", dpi=90)
        size_bytes = mean(self._column("size_bytes"))
        changed = mean(share for share in self._column("changed") if share is not None)
        print(
            f"\nA step changed {changed:.1%} of the weights on average, and"
            f" its delta took {size_bytes / MB:.1f} MB:"
            f" 1/{self._model_bytes / size_bytes:.0f} of the model.\n"
            f"Dropped as too old: {sum(not group['kept'] for group in self._groups)}"
            f" of {len(self._groups)} groups. See {out / 'run.png'}."
        )

    def _column(self, name: str) -> list[Any]:
        return [step[name] for step in self._steps]

    def _figure(self) -> Figure:
        figure = Figure(figsize=(11, 3.2), layout="constrained")
        reward, size, lag = figure.subplots(1, 3, sharex=True)
        reward.plot(self._column("step"), self._column("reward"), ".-")
        reward.set(title="Reward", ylim=(0, 1.03))
        size.bar(self._column("step"), [n / MB for n in self._column("size_bytes")])
        size.set(title=f"MB for each version (of {self._model_bytes / MB:.0f})")
        self._draw_lags(lag)
        for axes in (reward, size, lag):
            axes.set(xlabel="step")
            axes.spines[["top", "right"]].set_visible(False)
        return figure

    def _draw_lags(self, axes: Any) -> None:
        regions = sorted({group["region"] for group in self._groups})
        for index, region in enumerate(regions):
            own = [group for group in self._groups if group["region"] == region]
            apart = 0.14 * (index - (len(regions) - 1) / 2)
            axes.scatter([g["step"] for g in own], [g["lag"] + apart for g in own], 9, label=region)
        axes.axvspan(self._outage.start, self._outage.stop, color="0.92", zorder=0, label="cut off")
        axes.axhline(self._max_lag + 0.5, color="0.4", linestyle=":", label="dropped above")
        axes.set(title="Lag of each group, in versions")
        axes.yaxis.get_major_locator().set_params(integer=True)
        axes.legend(fontsize=8, frameon=False, loc="upper left", bbox_to_anchor=(1, 1))
