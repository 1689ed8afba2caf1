"""A share is one rank's part of a publish: it keeps its chunks' base, and codes and uploads them.

Rank 0 assigns each rank *tasks*. A task is a group of pieces, which one rank seals and uploads.
Other ranks, its *helpers*, may code some of the task's chunks and send them to that rank. A *job*
is the part of a task that one thread codes at a time.
"""

import asyncio
import math
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import NamedTuple

import numpy as np

from weightrelay.codec import envelope
from weightrelay.codec.piece import Attempt
from weightrelay.codec.placement import MAX_SPAN_BYTES
from weightrelay.codec.tables import Captured, hash_rows
from weightrelay.errors import Corrupt, Missing, Unavailable
from weightrelay.protocol import messages
from weightrelay.protocol.manifest import Entry
from weightrelay.publisher.base import Base
from weightrelay.publisher.codings import Codings
from weightrelay.publisher.extents import Extents
from weightrelay.publisher.fp8.quantized import Quantized
from weightrelay.publisher.fp8.scheme import Scheme
from weightrelay.publisher.outbox import Outbox
from weightrelay.publisher.packer import Packer
from weightrelay.publisher.ranks import replicas
from weightrelay.publisher.ranks.edges import Borrower, Edges
from weightrelay.publisher.ranks.group import Group
from weightrelay.publisher.ranks.messages import Compare, Hashes, Ready, Recall, Settle, Uploaded
from weightrelay.publisher.ranks.ownership import Assignment, Task, runs_alike
from weightrelay.publisher.recovery import Recovery
from weightrelay.publisher.resuming import fingerprint
from weightrelay.publisher.stream.intake import Intake
from weightrelay.publisher.stream.upload import StreamUpload
from weightrelay.publisher.tensors import Tensors
from weightrelay.runtime import progress
from weightrelay.runtime.retries import retry
from weightrelay.runtime.tasks import gather_or_cancel, map_bounded
from weightrelay.runtime.threads import in_thread
from weightrelay.storage.chain import named_manifest
from weightrelay.storage.stores import Stores
from weightrelay.weights.hashing import HASH_BYTES
from weightrelay.weights.layout import CHUNK_BYTES, Layout

_UNSEALED_RANGES = 16
_MESSAGES_AT_ONCE = 8
_THREADS_PER_SEALER = 4  # One thread seals a keyframe as fast as this many threads code it.
# Large jobs save handovers between threads, but the outbox must have room for the largest job.
_LEAST_JOB_BYTES, _MAX_JOB_BYTES = 4 * CHUNK_BYTES, 3 * MAX_SPAN_BYTES
# With fewer jobs, the output of those in progress could exceed a tenth of the weights' size.
_JOBS_PER_THREAD = 12
_THREADS_PER_QUEUED_JOB = 4
# Sending a pack costs as much as coding several megabytes. So a delta's pieces are batched, for a
# small share of the time that the coding usually takes. See journal/publisher-pass.md.
_CODED_BYTES_PER_S, _GATHERING_SHARE, _LONGEST_GATHERING_S = 2e9, 0.04, 0.06


class _Job(NamedTuple):
    """A job is some of one task's chunks, which a thread codes in one call of the kernel."""

    task: int
    rows: slice  # the rows of the base
    runs: list[range]  # the runs of chunks in those rows
    size_bytes: int


class Share:
    def __init__(
        self, stores: Stores, group: Group, sign: envelope.Sign, threads: int, timeout_s: float
    ) -> None:
        self._stores, self._group, self._sign = stores, group, sign
        self._threads, self._timeout_s = threads, timeout_s
        self._pool = ThreadPoolExecutor(threads, "weightrelay")
        # The sealing threads are few, since glibc keeps each thread's peak allocation for good.
        self._sealers = ThreadPoolExecutor(
            math.ceil(threads / _THREADS_PER_SEALER), "weightrelay-seal"
        )
        self._recovery = Recovery(stores, self._pool, threads, timeout_s)
        self._assignment = Assignment(b"", [], [])
        self._base = Base()
        self._edges = Edges(group, self._layout, [])
        # This caches the assignment's jobs, keyed by the limit on a job's size.
        self._jobs: dict[int, list[_Job]] = {}
        self._replicas = replicas.extents_of([])  # the extents that another rank holds too
        # Every chunk of the base holds this attempt's bits. It is None unless that is known.
        self._holds: Attempt | None = None
        self._held_layout = self._layout  # the layout of that attempt
        self._head: Entry | None = None  # the base of the last `recall`, or None for a keyframe
        self._checkpoint = 0  # the fingerprint of what `load` was last given
        # the fences under which this rank has uploaded, whatever the outcome
        self.runs: set[int] = set()
        self.has_head_layout = False  # This is set by each `recall`.

    @property
    def _layout(self) -> Layout:
        return self._base.extents.layout

    def close(self) -> None:
        self._pool.shutdown()
        self._sealers.shutdown()
        self._base, self._edges = Base(), Edges(self._group, self._layout, [])

    async def quantized(self, tensors: Tensors, scheme: Scheme) -> tuple[Tensors, bytes]:
        """Returns the tensors to publish, and the maxima of FP8 blocks that span two ranks. If
        there are any such maxima, `settle` must be called next."""
        if not scheme:
            return tensors, b""
        quantized = await in_thread(None, Quantized, tensors, scheme)
        return quantized, await quantized.measure(self._pool, self._threads)

    async def settle(self, order: Settle, tensors: Tensors) -> Ready:
        assert isinstance(tensors, Quantized)
        tensors.settle(order.border_maxima)
        return Ready()

    async def hash_replicas(self, order: Compare, tensors: Tensors) -> Hashes:
        if order.holdings is not None:
            self._replicas = await in_thread(None, replicas.extents_of, order.holdings)
        extents, hashes = self._replicas, np.zeros((len(self._replicas), HASH_BYTES), np.uint8)

        def hash_some(rows: slice) -> None:
            hashes[rows] = hash_rows(tensors.places(extents[rows]))

        hashing = partial(in_thread, self._pool, hash_some)
        await map_bounded(extents.batches(MAX_SPAN_BYTES), hashing, width=2 * self._threads)
        return Hashes(await in_thread(None, replicas.by_name, extents, hashes))

    def take_on(self, assignment: Assignment, layout: Layout | None = None) -> None:
        """Adopts a new assignment, and keeps the base's chunks that it still covers. A keyframe's
        assignment and the next delta's differ only in how the same chunks are packed."""
        has_new_layout = assignment.layout != self._assignment.layout
        layout = layout or (Layout.decode(assignment.layout) if has_new_layout else self._layout)
        is_own = np.zeros(layout.chunk_count, np.bool_)
        for start, stop in (run for task in assignment.tasks for run in task.runs):
            is_own[start:stop] = True
        chunks = np.flatnonzero(is_own)
        edges = self._edges
        if has_new_layout or assignment.edges != self._assignment.edges:
            edges = Edges(self._group, layout, assignment.edges)
        if has_new_layout or not np.array_equal(chunks, self._base.extents.chunks):
            self._holds, base = None, Base(Extents.whole(layout, chunks))
            base.inherit(self._base)
            self._base = base
        self._assignment, self._edges, self._jobs = assignment, edges, {}

    async def load(self, checkpoint: Tensors) -> None:
        """Copies a checkpoint into the base. Only its hash says which version a chunk is of."""
        self._holds = None
        base, borrower = self._base, self._edges.borrower(checkpoint, self._base)
        stage = progress.begin("reading the checkpoint", base.extents.size_bytes)

        def copy(rows: slice) -> None:
            # Otherwise the chunks are fetched from the stores later.
            if not isinstance(source := borrower.join(rows), set):
                base.load(rows, source)

        async def load(job: _Job) -> None:
            await borrower.await_loans(job.rows)
            await in_thread(self._pool, copy, job.rows)
            borrower.forget(job.rows)
            checkpoint.weights.forget(base.extents[job.rows])
            stage.done_bytes += job.size_bytes

        await gather_or_cancel(
            self._edges.lend(checkpoint, None, self._pool, self._threads),
            map_bounded(self._plan_jobs(MAX_SPAN_BYTES), load, width=2 * self._threads),
        )
        self._checkpoint = fingerprint(self._layout, base.extents.chunks, base.hashes)

    async def recall(self, order: Recall) -> Ready:
        """Makes the base the head's bits, fetching from the stores whatever it lacks."""
        head = self._head = order.head
        if head and self._holds != head.attempt:
            self._holds = None
            try:
                await retry(lambda: self._fetch_base(head), self._timeout_s)
            except (Missing, Corrupt) as error:
                return Ready(str(error))
            except Unavailable as error:
                raise Unavailable(
                    f"can't fetch version {head.version} to code against ({error}): publish again,"
                    " or send all the weights with keyframe=True (--keyframe)"
                ) from None
        self.has_head_layout = self._held_layout == self._layout
        return Ready(checkpoint=self._checkpoint)

    async def upload(
        self, attempt: Attempt, tensors: Tensors, sealed: asyncio.Future[Uploaded] | None = None
    ) -> Uploaded:
        """Codes and uploads this rank's chunks, and returns once each piece is on two stores.

        The tensors are released earlier, once they are coded. `sealed` gets the same result as soon
        as every piece is sealed.
        """
        self._holds, delta = None, self._head is not None
        self.runs.add(attempt.fence)
        stream = None
        if isinstance(tensors.weights, Intake) and not tensors.released.is_set():
            tasks = self._assignment.tasks
            stream = StreamUpload(tensors, self._base, tasks, self._group, self._pool)
            if not delta:  # A streamed keyframe's unfinished pieces would take too much memory.
                await stream.load(self._threads)
                stream = None
        # Tensors that must be copied get smaller jobs, so that the copy is coded from the CPU's
        # cache.
        jobs = self._plan_jobs(_MAX_JOB_BYTES if tensors.is_in_place else MAX_SPAN_BYTES)
        sizes_bytes = defaultdict[int, list[int]](list)
        for job in jobs:
            sizes_bytes[job.task].append(job.size_bytes)
        outbox = Outbox(sizes_bytes, delta=delta)
        packer = Packer(
            self._stores, self._sign, attempt, self._layout, delta=delta, pool=self._sealers
        )
        uploaded = Uploaded(packer.sealed, packer.hashes, 0)
        own = [task for task in self._assignment.tasks if task.packs]
        others = [task for task in self._assignment.tasks if not task.packs]

        def topic_of(task: Task) -> str:
            return f"piece-{attempt}-{task.index}"  # A call may make several attempts.

        async def code() -> None:
            coding = stream.code(self._threads) if stream else self._code(jobs, tensors, outbox)
            usual_s = self._base.extents.size_bytes / (self._threads * _CODED_BYTES_PER_S)
            gathering_s = min(_GATHERING_SHARE * usual_s, _LONGEST_GATHERING_S)
            with self._stores.gathering(gathering_s if delta else 0.0):
                uploaded.changed_bytes = await coding
            await packer.has_sealed(sum(len(task.packs) for task in own))
            if sealed and not sealed.done():
                sealed.set_result(uploaded)

        async def send(task: Task, codings: list[Codings]) -> None:
            message = messages.encode(codings)
            codings.clear()
            await self._group.send(task.packer, message, topic_of(task))

        async def receive(task: Task, helper: int) -> list[Codings]:
            return messages.decode(await self._group.receive(helper, topic_of(task)), list[Codings])

        async def put(task: Task, codings: list[Codings]) -> None:
            try:
                await packer.put_all({n: range(*it) for n, it in task.packs.items()}, codings)
            except Missing as error:  # The leader would take Missing to mean that the head is lost.
                raise Unavailable(str(error)) from None

        async def hand_over(task: Task) -> None:
            async with outbox.take(task.index) as codings:
                await send(task, codings)

        async def pack(task: Task) -> None:
            await packer.admit(len(task.packs), max(_UNSEALED_RANGES, 2 * most_ranges))
            async with outbox.take(task.index) as codings:
                for helper in task.helpers:
                    codings += await receive(task, helper)
                await put(task, codings)

        # Every rank works through the tasks in the same order, so the first unfinished task can't
        # deadlock. Chunks for other ranks don't queue behind this rank's pieces, which wait for the
        # stores.
        most_ranges = max((len(task.packs) for task in own), default=1)
        if stream:
            await gather_or_cancel(code(), stream.deliver(send, receive, put))
        else:
            await gather_or_cancel(
                code(),
                map_bounded(others, hand_over, width=_MESSAGES_AT_ONCE),
                map_bounded(own, pack, width=max(packer.width // most_ranges, 2)),
            )
        self._holds = self._edges.holds = attempt
        self._held_layout = self._layout
        return uploaded

    def _plan_jobs(self, most_bytes: int) -> list[_Job]:
        """Divides the tasks into jobs.

        All the threads share each task, so that pieces finish one after another. The first jobs are
        small, because the outbox waits for a sample of their coded size. The last jobs are small
        too, so that the threads finish together.
        """
        if most_bytes not in self._jobs:
            extents, jobs = self._base.extents, []
            done_bytes, all_bytes = 0, extents.size_bytes
            # This is constant within a run of consecutive chunks.
            skipped = extents.chunks - np.arange(len(extents))
            for task in self._assignment.tasks:
                own = slice(
                    *extents.chunks.searchsorted([task.runs[0][0], task.runs[-1][1]]).tolist()
                )
                share_bytes = extents[own].size_bytes // self._threads + CHUNK_BYTES
                round_bytes = min(all_bytes // _JOBS_PER_THREAD, (all_bytes - done_bytes) // 2)
                usual_bytes = min(round_bytes // self._threads, done_bytes)
                job_bytes = min(max(share_bytes, usual_bytes, _LEAST_JOB_BYTES), most_bytes)
                done_bytes += extents[own].size_bytes
                for rows in extents.batches(job_bytes, own):
                    runs = [
                        range(first := extents.chunks.item(it.start), first + len(it))
                        for it in runs_alike(range(rows.start, rows.stop), skipped)
                    ]
                    jobs.append(_Job(task.index, rows, runs, extents[rows].size_bytes))
            self._jobs[most_bytes] = jobs
        return self._jobs[most_bytes]

    async def _code(self, jobs: list[_Job], tensors: Tensors, outbox: Outbox) -> int:
        """Codes the jobs, and returns the size of the weights' changed elements, without files."""
        # If a delta is coded and its chain then turns out to be lost, a keyframe follows. By then
        # the trainer has its tensors back, and the base is the only copy.
        is_second_try = tensors.released.is_set()
        base, delta, changed_bytes = self._base, self._head is not None, 0
        borrower = self._edges.borrower(tensors, base)
        is_weight = (
            base.extents.chunks < self._layout.tensor_chunk_edges[-1 - len(self._layout.files)]
        )
        stage = progress.begin("publishing", base.extents.size_bytes)

        async def code(job: _Job) -> None:
            nonlocal changed_bytes
            async with outbox.room_to_code(job.size_bytes):
                if is_second_try:
                    made = await in_thread(self._pool, lambda: base.repeat(job.rows, delta=delta))
                else:
                    made = await self._advance(borrower, job.rows)
                    tensors.weights.forget(base.extents[job.rows])
                codings = Codings.of(0, made.body, made.sizes, made.hashes.tobytes())
                outbox.put(job.task, job.size_bytes, list(codings.split(job.runs)))
            changed_bytes += int(made.changed_bytes @ is_weight[job.rows])
            stage.done_bytes += job.size_bytes

        async def lend() -> None:
            if not is_second_try:
                head = self._head.attempt if self._head else None
                await self._edges.lend(tensors, head, self._pool, self._threads)

        # Queue only a few jobs, since a delta may turn dense, and every job that has room is then
        # coded.
        width = self._threads + math.ceil(self._threads / _THREADS_PER_QUEUED_JOB)
        await gather_or_cancel(lend(), map_bounded(jobs, code, width=width))
        tensors.release()
        return changed_bytes

    async def _advance(self, borrower: Borrower, rows: slice) -> Captured:
        """Codes these rows, after assembling any chunks that span two ranks.

        Another rank may send its part of a chunk (an *edge*) as a delta, which needs the chunk's
        base. If that base is corrupt, the chunk is fetched from the stores.
        """

        def advance() -> Captured | set[int]:
            if isinstance(source := borrower.join(rows), set):
                return source
            return self._base.advance(rows, source, delta=self._head is not None)

        await borrower.await_loans(rows)
        made = await in_thread(self._pool, advance)
        if isinstance(made, set) and self._head and self.has_head_layout:
            await self._recovery.repair(self._base, made, self._head)
            made = await in_thread(self._pool, advance)
        if isinstance(made, set):
            raise Unavailable("a rank's edge of a chunk was damaged on its way: publish again")
        borrower.forget(rows)
        return made

    async def _fetch_base(self, entry: Entry) -> None:
        head = await named_manifest(self._stores.supply, entry)
        await self._recovery.bring_to(head, self._base)
        self._holds, self._held_layout = entry.attempt, head.layout
