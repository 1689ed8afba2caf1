"""The bare kernel: the publisher's pass, the worker's two, and a patch's three, on each ISA.

    python -m benchmarks.codec.passes

The weights are far larger than any cache. Every coding, hash and check is compared as it is timed.
A patch is proved, expanded tensor by tensor, and applied with its read-back, by threads alone.
Threads take their calls from one queue, as a node's do. --processes also times threads and
processes that each keep an equal share. The difference between those two is what the GIL costs.
"""

import mmap
import multiprocessing
import secrets
import time
from collections.abc import Iterable
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from itertools import product
from typing import Annotated

import numpy as np
from typer import Option

from benchmarks import command
from benchmarks.codec.pairs import BF16, BF16_NUMBER, Pair, chunks_of, synthetic_pair
from benchmarks.codec.race import WrongBytes
from weightrelay.codec import tables
from weightrelay.codec.isa import Isa, use_isa
from weightrelay.codec.patch import PatchWriter, State, least_bytes
from weightrelay.codec.placement import MAX_SPAN_BYTES
from weightrelay.codec.tables import SHORT_CHECK_BYTES, Places
from weightrelay.runtime.units import parse_size
from weightrelay.weights.hashing import hash_chunk
from weightrelay.weights.layout import CHUNK_BYTES, Layout, Tensor

_SPAN_CHUNKS = MAX_SPAN_BYTES // CHUNK_BYTES
_PATCH_SHARE = 0.12  # of the weights: the room that a worker would give a patch
_JOBS = ["publish", "apply", "verify", "prove", "expand", "patch"]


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

    def prove(self, patch: PatchWriter, chunks: range, base: Places) -> bool:
        made = patch.prove(chunks, [Places.end_to_end(*self.coded)], base)
        patch.publish(chunks, made)
        return (made.hashes.tobytes(), made.checks.tobytes()) == (self.hashes, self.checks)

    def patch(self, patch: PatchWriter, chunks: range, out: Places) -> bool:
        """Applies the patch, and decodes in place whichever chunks it has left out."""
        checks = np.frombuffer(self.checks, np.uint8).reshape(len(chunks), -1)
        if len(rows := np.flatnonzero(~patch.apply(chunks, out, checks))):
            link, own = (
                it._replace(starts=np.take(it.starts, rows), sizes=np.take(it.sizes, rows))
                for it in (Places.end_to_end(*self.coded), out)
            )
            tables.decode_rows([link], own, own, self.dtypes[rows])
            is_expected = np.isin(chunks.start + rows, patch.left_out()).all()
            return bool(is_expected) and np.array_equal(tables.check_rows(own), checks[rows])
        return True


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
        self.first_chunks = [copy * len(chunks) + it for copy in range(copies) for it in firsts]
        self.tensors = tiled.tensors
        self.change_counts = copies * [
            np.count_nonzero(pair.base[it] != pair.new[it]) for it in pair.tensors
        ]
        self.layout = Layout(
            Tensor(f"{number:09}", BF16, (it.stop - it.start,))
            for number, it in enumerate(self.tensors)
        )
        room_bytes = least_bytes(self.layout) + int(_PATCH_SHARE * self.size_bytes)
        self._patch_memory = mmap.mmap(-1, room_bytes)
        self.begin_patch()

    def begin_patch(self) -> None:
        self.patch = PatchWriter(self._patch_memory, self.layout)

    def run(self, job: str, call: int) -> bool:
        """Says whether all came out right. To expand, a call is a tensor, and otherwise a span."""
        if job == "expand":
            if self.patch.state(call) is State.LEFT_OUT:
                return True
            return bool(len(self.patch.changes(call).positions) == self.change_counts[call])
        start, span = self.calls[call]
        base, new, out = (Places([it], start + span.starts, span.sizes) for it in self.buffers)
        chunks = range(self.first_chunks[call], self.first_chunks[call] + len(span.sizes))
        if job == "prove":
            return span.prove(self.patch, chunks, base)
        if job == "patch":
            return span.patch(self.patch, chunks, out)
        return span.run(job, base, new, out)

    def compare_changes(self) -> None:
        """Checks every expanded change, which takes too long to be done while it is timed."""
        for number, tensor in enumerate(self.tensors):
            if self.patch.state(number) is State.LEFT_OUT:
                continue
            at, old, new = self.patch.changes(number)
            before, after = self.buffers[0][tensor][at], self.buffers[1][tensor][at]
            is_listed = (np.diff(at) > 0).all() and len(at) == self.change_counts[number]
            if not (is_listed and ((old == before) & (new == after) & (old != new)).all()):
                raise WrongBytes(f"the changes of tensor {number} came out wrong")


def _run_share(job: str, calls: Iterable[int]) -> tuple[bool, float]:
    """Returns whether all came out right, and the processor seconds that it took."""
    began_s = time.thread_time()
    return all(Work.current.run(job, call) for call in calls), time.thread_time() - began_s


def _time(job: str, runners: list[Executor], kind: str) -> tuple[float, float]:
    """Returns the GB/s, and the processor seconds for each GB."""
    work = Work.current
    if job == "prove":
        work.begin_patch()
    calls = range(len(work.tensors if job == "expand" else work.calls))
    queue = iter(calls)
    began_s = time.perf_counter()
    shares = [
        it.submit(_run_share, job, queue if kind == "queue" else calls[share :: len(runners)])
        for share, it in enumerate(runners)
    ]
    are_right, processor_s = zip(*(share.result() for share in shares), strict=True)
    if not all(are_right):
        raise WrongBytes(f"a chunk came out wrong in {job}")
    size_gb = work.size_bytes / 1e9
    return size_gb / (time.perf_counter() - began_s), sum(processor_s) / size_gb


def _measure(count: int, rounds: int, kind: str) -> dict[str, list[float]]:
    """Returns the medians of `_time`. The first round is not counted: it maps the memory."""
    fork = multiprocessing.get_context("fork")
    runners: list[Executor] = [
        ProcessPoolExecutor(1, fork) if kind == "processes" else ThreadPoolExecutor(1)
        for _ in range(count)
    ]
    jobs = ["reset", "publish", "verify", "reset", "apply", "verify"]
    if kind != "processes":
        jobs += ["reset", "prove", "expand", "patch"]
    try:
        _, *timed = [{job: _time(job, runners, kind) for job in jobs} for _ in range(1 + rounds)]
    finally:
        for runner in runners:
            runner.shutdown()
    return {job: np.median([it[job] for it in timed], 0).tolist() for job in _JOBS if job in jobs}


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
    print(f"Seed {seed}. GB/s of weights, and in brackets processor seconds for each GB.")
    print(" " * 29, *(f"{job:>14}" for job in _JOBS), " apply and verify, and prove, on 140 GB")
    for name in ["3%"] if usual_only else ["3%", "uneven"]:
        if name == "uneven":
            make_uneven(pair, seed)
        Work.current = Work(pair, copies)
        kinds = ["queue", "threads", "processes"] if processes else ["queue"]
        for isa, count, kind in product(isas[:1] if usual_only else isas, threads or [1, 8], kinds):
            use_isa(isa)
            found = _measure(count, rounds, kind)
            figures = [f"{gb_s:6.2f} ({each_s:5.3f})" for gb_s, each_s in found.values()]
            figures.append(f"{140 / found['apply'][0] + 140 / found['verify'][0]:6.1f} s")
            if "prove" in found:
                figures.append(f"{140 / found['prove'][0]:6.1f} s")
            print(f"{name:7}{isa.name:9}{count:3} {kind:9}", *figures, flush=True)
        work = Work.current
        work.compare_changes()
        print(
            f"{name:7}The patch takes {work.patch.used_bytes / work.size_bytes:.2%} of the weights,"
            f" and leaves out {len(work.patch.left_out())} of {work.layout.chunk_count} chunks."
        )


if __name__ == "__main__":
    command.run(main, WrongBytes)
