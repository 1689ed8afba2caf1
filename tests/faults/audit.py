"""Exports a version with the `weightrelay` command, and records the hash of what came out."""

import random
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.faults import client, reference
from tests.faults.history import Audit, Recorder, now

TIMEOUT_S = 300.0


def audit(config: Path, recorder: Recorder, version: int | None = None) -> int:
    """Returns the number that the command gives, or 0 if it fails."""
    start, number = now(), 0
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder) / "weights.safetensors"
        command = [sys.executable, "-m", "weightrelay", "export", f"--config={config}"]
        command += [f"--output={path}"] + ([] if version is None else [f"--version={version}"])
        try:
            done = subprocess.run(
                command, capture_output=True, text=True, timeout=TIMEOUT_S, check=True
            )
        except subprocess.CalledProcessError as error:
            record = Audit(start, version, error=error.stderr[-300:].strip() or str(error))
        except subprocess.TimeoutExpired as error:
            record = Audit(start, version, error=client.describe(error))
        else:
            record = Audit(start, version, reference.hash_of(reference.from_file(path)))
            number = int(done.stdout.split()[2])
    recorder.write(record)
    return number


def main() -> int:
    stop = client.stop_flag()
    parser = client.parser(__doc__)
    parser.add_argument("--version", type=int, help="by default, the head")
    parser.add_argument("--kept", type=int, default=1, help="how many of the last to ask for")
    parser.add_argument("--every-s", type=float, help="again and again, until SIGTERM")
    options = parser.parse_args()
    rng = random.Random(options.seed)
    with Recorder(options.history) as recorder:
        while True:
            newest = audit(options.config, recorder, options.version)
            older = range(max(1, newest - options.kept + 1), newest)
            if options.every_s is None:
                return (
                    0 if all([newest, *(audit(options.config, recorder, v) for v in older)]) else 1
                )
            if older:
                audit(options.config, recorder, rng.choice(older))
            if stop.wait(options.every_s):
                return 0


if __name__ == "__main__":
    sys.exit(main())
