"""How long a trainer waits for BF16 and for FP8, against real stores. Every hash is checked.

python -m benchmarks.quantizing --size 7GB --threads 8
"""

import argparse
import statistics
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import weightrelay
from tests.faults import reference
from tests.publisher.fp8_reference import quantize
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.synth import Synth
from weightrelay.local.units import parse_size
from weightrelay.publisher.fp8.scheme import choose, scheme_of

_LEASE_S = 3.0


def expected_hash(synth: Synth, form: str | None) -> str:
    arrays, names = dict(synth.tensors), choose(synth.layout.tensors, scheme_of(form))
    with ThreadPoolExecutor(8) as pool:
        for name, pair in zip(names, pool.map(quantize, [arrays[n] for n in names]), strict=True):
            arrays[name], arrays[f"{name}_scale_inv"] = pair
    return reference.hash_of(reference.from_arrays(arrays))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", type=parse_size, default="2.8GB")
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--versions", type=int, default=3)
    options = parser.parse_args()
    synth, rows = Synth(options.size, 0.03, 1), defaultdict[str | None, list[list[float]]](list)
    with ExitStack() as stack:
        folder, publishers = Path(stack.enter_context(tempfile.TemporaryDirectory())), {}
        for form in (None, "fp8_block"):
            local = LocalCluster(folder / str(form), 1, 1, Settings(cutoff_s=_LEASE_S))
            stack.enter_context(local)
            for name in ("us-worker-1", "us-relay-1", "us-relay-2"):
                local.stop(name)
            publisher = weightrelay.Publisher(local.config_path, threads=options.threads)
            publishers[form] = stack.enter_context(publisher)
            publisher.publish(synth.tensors, quantize=form)
        for _ in range(options.versions):
            synth.step()
            for form, publisher in publishers.items():
                time.sleep(_LEASE_S / 3)
                began_s = time.monotonic()
                future = publisher.submit(synth.tensors, quantize=form)
                blocked_s, version = time.monotonic() - began_s, future.result()
                rows[form].append([blocked_s, time.monotonic() - began_s, version.size_bytes / 1e6])
                assert version.hash == expected_hash(synth, form)
    for form, table in rows.items():
        names = ("s blocked", "s until published", "MB")
        figures = (
            f"{statistics.median(it):.3f} ({min(it):.3f}-{max(it):.3f}) {name}"
            for name, it in zip(names, zip(*table, strict=True), strict=True)
        )
        print(f"{form or 'BF16'} on {options.threads} threads: {', '.join(figures)}")


if __name__ == "__main__":
    main()
