"""Coding with hashing on many threads, beside hashing alone.

"encode" calls the codec and the hash for each chunk, as `diff` does. "publish" is the publisher's
own function, which works in batches, and also copies each chunk and checks its base for rot. Both
ways to apply use the workers' own function.
"""

import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial

import ml_dtypes
import numpy as np

from benchmarks.codec.pairs import BF16, BF16_NUMBER, Pair, chunks_of
from benchmarks.codec.race import WrongBytes
from benchmarks.codec.results import Scaling
from weightrelay.codec.chunk import encode_chunk
from weightrelay.codec.placement import MAX_SPAN_BYTES
from weightrelay.codec.tables import Places, decode_rows
from weightrelay.publisher.base import Base
from weightrelay.publisher.extents import Extents
from weightrelay.publisher.ranks.ownership import make_plan
from weightrelay.publisher.tensors import Arrays
from weightrelay.weights.hashing import hash_chunk
from weightrelay.weights.layout import CHUNK_BYTES

HASH, ENCODE, PUBLISH = "hash alone", "encode", "publish"
APPLY, IN_PLACE = "apply", "apply in place"
_SPAN_CHUNKS = MAX_SPAN_BYTES // CHUNK_BYTES


@dataclass(frozen=True)
class Job:
    run: Callable[[range], bool]  # takes chunks' indexes, and says whether all came out right
    reset: Callable[[], None] = lambda: None


def measure_scaling(pair: Pair, thread_counts: list[int], rounds: int) -> Scaling:
    jobs = _jobs(pair)
    chunk_count = len(chunks_of(pair.tensors))
    speeds: dict[str, dict[int, list[float]]] = {name: {} for name in jobs}
    # One pool throughout, so that no run pays for starting threads or for their scratch memory.
    with ThreadPoolExecutor(max(thread_counts)) as pool:
        _time_s(pool, max(thread_counts), jobs[ENCODE], chunk_count)
        for threads in thread_counts * rounds:
            for name, job in jobs.items():
                taken_s = _time_s(pool, threads, job, chunk_count)
                speeds[name].setdefault(threads, []).append(pair.new.nbytes / 1e9 / taken_s)
    medians = {
        name: {threads: statistics.median(each) for threads, each in by_threads.items()}
        for name, by_threads in speeds.items()
    }
    return Scaling(pair.name, pair.new.nbytes, medians)


def _jobs(pair: Pair) -> dict[str, Job]:
    work = np.empty_like(pair.new)
    bases, news, outs = (
        [words[span].data.cast("B") for span in chunks_of(pair.tensors)]
        for words in (pair.base, pair.new, work)
    )
    hashes = list(map(hash_chunk, news))
    sent = [encode_chunk(new, base, BF16) for new, base in zip(news, bases, strict=True)]
    floats = pair.new.view(ml_dtypes.bfloat16)
    weights = Arrays({f"{i:09}": floats[tensor] for i, tensor in enumerate(pair.tensors)})
    held = Base(Extents.whole(make_plan([weights.holdings]).layout, range(len(news))))

    def hash_alone(i: int) -> bool:
        return hash_chunk(news[i]) == hashes[i]

    def encode(i: int) -> bool:
        return encode_chunk(news[i], bases[i], BF16) == sent[i] and hash_alone(i)

    def publish(span: range) -> bool:
        part = slice(span.start, span.stop)
        made = held.advance(part, weights.places(held.extents[part]), delta=True)
        return (made.body, made.hashes.tobytes()) == (b"".join(sent[part]), b"".join(hashes[part]))

    def hold_base() -> None:
        held.load(slice(None), Places.whole(bases))

    def apply_to(bases: list[memoryview], span: range) -> bool:
        part = slice(span.start, span.stop)
        coded, base, out = (Places.whole(it[part]) for it in (sent, bases, outs))
        made = decode_rows([coded], base, out, [BF16_NUMBER] * len(span))
        return made.hashes.tobytes() == b"".join(hashes[part])

    return {
        HASH: Job(partial(_each, hash_alone)),
        ENCODE: Job(partial(_each, encode)),
        PUBLISH: Job(publish, hold_base),
        APPLY: Job(partial(apply_to, bases), lambda: work.fill(0xFFFF)),
        IN_PLACE: Job(partial(apply_to, outs), lambda: np.copyto(work, pair.base)),
    }


def _each(run: Callable[[int], bool], span: range) -> bool:
    return all(map(run, span))


def _time_s(pool: ThreadPoolExecutor, threads: int, job: Job, chunk_count: int) -> float:
    job.reset()
    indexes = range(chunk_count)
    queue = iter([indexes[i : i + _SPAN_CHUNKS] for i in indexes[::_SPAN_CHUNKS]])
    start_s = time.perf_counter()
    futures = [pool.submit(all, map(job.run, queue)) for _ in range(threads)]
    outcomes = [future.result() for future in futures]
    taken_s = time.perf_counter() - start_s
    if not all(outcomes):
        raise WrongBytes(f"a chunk came out wrong on {threads} threads")
    return taken_s
