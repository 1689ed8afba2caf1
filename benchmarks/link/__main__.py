import json
import os
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Any

import typer

from benchmarks.link import sharing
from benchmarks.link.intake import intake
from benchmarks.link.rig import Figures
from weightrelay.runtime.units import parse_size


def main(
    names: Annotated[list[str] | None, typer.Argument()] = None,
    relays: int = 1,
    idle_s: float = 90.0,
    size: str = "3GB",
    output: Path = Path("results/link.json"),
) -> None:
    """Runs these, or all:
    intake standin fleet900 rate_limit stuck_regions keyframe backlog failover.

    `intake` sends a model of SIZE to RELAYS relays. Each node needs twice SIZE on disk.
    """
    scenarios: dict[str, Callable[[], Figures]] = {
        "intake": lambda: intake(relays, idle_s, parse_size(size)),
        "standin": sharing.standin,
        "fleet900": sharing.fleet900,
        "rate_limit": sharing.rate_limit,
        "stuck_regions": sharing.stuck_regions,
        "keyframe": sharing.keyframe,
        "backlog": sharing.backlog,
        "failover": sharing.failover,
    }
    if unknown := set(names or ()) - set(scenarios):
        raise typer.BadParameter(f"there is no scenario called {', '.join(unknown)}")
    results = {}
    for name in names or scenarios:
        results[name] = _rounded({**scenarios[name](), "load": os.getloadavg()[0]})
        print(name, json.dumps(results[name]), flush=True)
    output.parent.mkdir(exist_ok=True)
    output.write_text(json.dumps(results, indent=2) + "\n")


def _rounded(figures: Figures) -> Any:
    return json.loads(json.dumps(figures), parse_float=lambda text: round(float(text), 3))


if __name__ == "__main__":
    typer.run(main)
