"""The bare kernel: the publisher's pass and the worker's two, on each instruction set.

    python -m benchmarks.codec.passes

The weights are far larger than any cache. Every coding, hash and check is compared as it is timed.
Threads take their calls from one queue, as a node's do. --processes also times threads and
processes that each keep an equal share. The difference between those two is what the GIL costs.
"""

import mmap
import multiprocessing
import secrets
import statistics
import time
from collections.abc import Iterable
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from itertools import product
from typing import Annotated

import numpy as np
from typer import Option

from benchmarks import command
from benchmarks.codec.pairs import BF16_NUMBER, Pair, chunks_of, synthetic_pair
from benchmarks.codec.race import WrongBytes
from weightrelay.codec import tables
from weightrelay.codec.isa import Isa, use_isa
from weightrelay.codec.placement import MAX_SPAN_BYTES
from weightrelay.codec.tables import SHORT_CHECK_BYTES, Places
from weightrelay.runtime.units import parse_size
from weightrelay.weights.hashing import hash_chunk
from weightrelay.weights.layout import CHUNK_BYTES

_SPAN_CHUNKS = MAX_SPAN_BYTES // CHUNK_BYTES


class Span:
    """The chunks of one call, and the answers that it must give."""

    def __init__(self, pair: Pair, chunks: list[slice]) -> None:
        self.starts = np.array([2 * chunk.start for chunk in chunks])
        self.sizes = np.array([2 * (chunk.stop - chunk.start) for chunk in chunks])
        self.dtypes = np.full(len(chunks), BF16_NUMBER)
        base, new = (Places([words], self.starts, self.sizes) for words in (pair.base, pair.new))
        self.coded = tables.encode_rows(new, base, self.dtypes)
        self.hashes = b"".join(hash_chunk(pair.new[chunk].data.cast("B")) for chunk in chunks)
        self.checks = tables.check_rows(new).tobytes()
        self.base_checks = tables.check_rows(base)[:, :SHORT_CHECK_BYTES]

    def run(self, job: str, base: Places, new: Places, out: Places) -> bool:
        """Says whether all came out right."""
        if job == "reset":
            return bool(tables.decode_rows([], base, out, self.dtypes).ok.all())
        if job == "publish":
            sent = tables.capture_rows(new, out, self.dtypes, self.base_checks)
            return (sent.body, sent.hashes.tobytes()) == (self.coded.body, self.hashes)
        if job == "apply":
            made = tables.decode_rows([Places.end_to_end(*self.coded)], base, out, self.dtypes)
            return (made.hashes.tobytes(), made.checks.tobytes()) == (self.hashes, self.checks)
        return tables.check_rows(out).tobytes() == self.checks


class Work:
    """Copies of a pair, end to end. A forked process inherits the current one."""

    current: "Work"

    def __init__(self, pair: Pair, copies: int) -> None:
        chunks, tiled = chunks_of(pair.tensors), pair.repeated(copies)
        firsts = range(0, len(chunks), _SPAN_CHUNKS)
        spans = [Span(pair, chunks[first : first + _SPAN_CHUNKS]) for first in firsts]
        self.calls = [(copy * pair.new.nbytes, span) for copy in range(copies) for span in spans]
        self.size_bytes = tiled.new.nbytes
        self.buffers = tiled.base, tiled.new, mmap.mmap(-1, self.size_bytes)


def _run_share(job: str, calls: Iterable[int]) -> bool:
    work = Work.current
    return all(
        span.run(job, *(Places([it], start + span.starts, span.sizes) for it in work.buffers))
        for start, span in (work.calls[call] for call in calls)
    )


def _gb_s(job: str, runners: list[Executor], kind: str) -> float:
    calls = range(len(Work.current.calls))
    queue = iter(calls)
    began_s = time.perf_counter()
    shares = [
        it.submit(_run_share, job, queue if kind == "queue" else calls[share :: len(runners)])
        for share, it in enumerate(runners)
    ]
    if not all(share.result() for share in shares):
        raise WrongBytes(f"a chunk came out wrong in {job}")
    return Work.current.size_bytes / 1e9 / (time.perf_counter() - began_s)


def _measure(count: int, rounds: int, kind: str) -> list[float]:
    """The first round is not counted: it maps the runners' memory."""
    fork = multiprocessing.get_context("fork")
    runners: list[Executor] = [
        ProcessPoolExecutor(1, fork) if kind == "processes" else ThreadPoolExecutor(1)
        for _ in range(count)
    ]
    jobs = ["reset", "publish", "verify", "reset", "apply", "verify"]
    try:
        _, *timed = [{job: _gb_s(job, runners, kind) for job in jobs} for _ in range(1 + rounds)]
    finally:
        for runner in runners:
            runner.shutdown()
    return [statistics.median(it[job] for it in timed) for job in ("publish", "apply", "verify")]


def make_uneven(pair: Pair, seed: int) -> None:
    """Of the tensors, 3 in 10 are frozen, 2 change in a few rows alone, and 1 nearly everywhere."""
    rng = np.random.default_rng(seed)
    for place, number in enumerate(rng.permutation(len(pair.tensors))):
        base, new = pair.base[pair.tensors[number]], pair.new[pair.tensors[number]]
        if place % 10 < 3:
            new[:] = base
        elif place % 10 < 5:
            kept = np.repeat(rng.random(len(new) // 4096 + 1) < 0.9, 4096)[: len(new)]
            np.copyto(new, base, where=kept)
        elif place % 10 == 5:
            new += rng.integers(-2, 3, len(new), np.int16).view(np.uint16)


def main(
    size: str = "2.8GB",
    threads: Annotated[
        list[int] | None, Option(min=1, help="Repeatable. Default: 1 and 8.")
    ] = None,
    rounds: Annotated[int, Option(min=1, help="Each figure is their median.")] = 3,
    seed: Annotated[int | None, Option(help="Default: a fresh one.")] = None,
    copies: Annotated[int, Option(min=1, help="Of the weights, for longer runs.")] = 1,
    processes: Annotated[bool, Option(help="Time as many processes too.")] = False,
    usual_only: Annotated[bool, Option(help="Only 3%, and the best instructions.")] = False,
) -> None:
    seed = secrets.randbits(31) if seed is None else seed
    pair = synthetic_pair(parse_size(size), 0.03, seed)
    isas = [isa for isa in reversed(Isa) if isa <= use_isa()]
    print(f"Seed {seed}. GB/s to publish, apply and verify; seconds for the last two on 140 GB.")
    for name in ["3%"] if usual_only else ["3%", "uneven"]:
        if name == "uneven":
            make_uneven(pair, seed)
        Work.current = Work(pair, copies)
        kinds = ["queue", "threads", "processes"] if processes else ["queue"]
        for isa, count, kind in product(isas[:1] if usual_only else isas, threads or [1, 8], kinds):
            use_isa(isa)
            publish, apply, verify = _measure(count, rounds, kind)
            figures = (f"{it:6.2f}" for it in (publish, apply, verify, 140 / apply + 140 / verify))
            print(f"{name:7}{isa.name:9}{count:3} {kind:9}", *figures, flush=True)


if __name__ == "__main__":
    command.run(main, WrongBytes)
