"""Runs a benchmark of the striped trees, which the mesh replaced (journal/mesh-simulation.md).

They were woven through the package, so they run from the last commit that had them:

    python -m benchmarks.alternatives.striped_trees -m benchmarks.fanout simulate --only designs
    python -m benchmarks.alternatives.striped_trees -m benchmarks.fleet --profile fleet900

The arguments are given to the `python` of that commit's checkout. Paths are relative to that
temporary folder, so give `--output` an absolute one to keep a result.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

COMMIT = "334e68c"
ROOT = Path(__file__).parents[2]


def main(*arguments: str) -> int:
    with tempfile.TemporaryDirectory(prefix="striped-trees-") as folder:
        for command in (
            ["git", "clone", "--quiet", "--shared", "--no-checkout", str(ROOT), "."],
            ["git", "checkout", "--quiet", "--detach", COMMIT],
            ["make", "setup"],
        ):
            subprocess.run(command, cwd=folder, check=True)
        python = str(Path(folder, ".venv/bin/python"))
        command = [python, *arguments]
        environment = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
        return subprocess.run(command, cwd=folder, env=environment, check=False).returncode


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
