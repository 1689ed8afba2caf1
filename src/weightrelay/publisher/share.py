"""One rank's part of a publish: the base of its own chunks, and their coding and storing."""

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
_THREADS_PER_SEALER = 4  # One seals a keyframe as fast as so many code it.
# Each job costs the same handovers between threads. The outbox must have room for the largest.
_LEAST_JOB_BYTES, _MAX_JOB_BYTES = 4 * CHUNK_BYTES, 3 * MAX_SPAN_BYTES
_JOBS_PER_THREAD = 12  # With fewer, those under way could code to over a tenth of the weights.
_THREADS_PER_QUEUED_JOB = 4
# Sending a pack costs as much as coding several megabytes. So the pieces of a delta wait for each
# other, for a small share of the time that the coding usually takes. See journal/publisher-pass.md.
_CODED_BYTES_PER_S, _GATHERING_SHARE, _LONGEST_GATHERING_S = 2e9, 0.04, 0.06


class _Job(NamedTuple):
    """Some of one task's chunks, which a thread codes in one call of the kernel."""

    task: int
    rows: slice  # of the base
    runs: list[range]  # of the chunks in those rows
    size_bytes: int


class Share:
    def __init__(
        self, stores: Stores, group: Group, sign: envelope.Sign, threads: int, timeout_s: float
    ) -> None:
        self._stores, self._group, self._sign = stores, group, sign
        self._threads, self._timeout_s = threads, timeout_s
        self._pool = ThreadPoolExecutor(threads, "weightrelay")
        # They are few, since glibc keeps for each thread the most that it has ever allocated.
        self._sealers = ThreadPoolExecutor(
            math.ceil(threads / _THREADS_PER_SEALER), "weightrelay-seal"
        )
        self._recovery = Recovery(stores, self._pool, threads, timeout_s)
        self._assignment = Assignment(b"", [], [])
        self._base = Base()
        self._edges = Edges(group, self._layout, [])
        self._jobs: dict[int, list[_Job]] = {}  # of the assignment, by the most bytes in one
        self._replicas = replicas.extents_of([])  # what another rank holds too
        # The attempt whose bits the base is, in every chunk. None unless that is known.
        self._holds: Attempt | None = None
        self._held_layout = self._layout  # that attempt's
        self._head: Entry | None = None  # as of the last `recall`: None for a keyframe
        self._checkpoint = 0  # the fingerprint of what `load` was last given
        self.runs: set[int] = set()  # under which it has uploaded, whatever came of that
        self.has_head_layout = False  # as of the last `recall` of a head

    @property
    def _layout(self) -> Layout:
        return self._base.extents.layout

    def close(self) -> None:
        self._pool.shutdown()
        self._sealers.shutdown()
        self._base, self._edges = Base(), Edges(self._group, self._layout, [])

    async def quantized(self, tensors: Tensors, scheme: Scheme) -> tuple[Tensors, bytes]:
        """What to publish, and its border maxima. If it has any, `settle` must follow."""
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
        """A keyframe's and the next delta's differ only in how the same chunks are packed."""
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
        """Copies it into the base. Only a chunk's hash says which version it is of, if any."""
        self._holds = None
        base, borrower = self._base, self._edges.borrower(checkpoint, self._base)
        stage = progress.begin("reading the checkpoint", base.extents.size_bytes)

        def copy(rows: slice) -> None:
            if not isinstance(source := borrower.join(rows), set):  # Or else they are fetched.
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
        """Returns once each piece is on two stores. The tensors are released before that, and
        `sealed` gets the same result as soon as it is known."""
        self._holds, delta = None, self._head is not None
        self.runs.add(attempt.fence)
        stream = None
        if isinstance(tensors.weights, Intake) and not tensors.released.is_set():
            tasks = self._assignment.tasks
            stream = StreamUpload(tensors, self._base, tasks, self._group, self._pool)
            if not delta:  # Its unfinished pieces would take too much memory.
                await stream.load(self._threads)
                stream = None
        # What has to be copied is coded while it is still in the cache.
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
            except Missing as error:  # It would be taken to mean that the head is lost.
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

        # Every rank works in the same order, so the first unfinished task is never stuck.
        # What it codes for others doesn't queue behind its own pieces, which wait for the stores.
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
        """Threads share each task, so that pieces are finished one after another. The first jobs
        are small, as the outbox waits for a sample, and the last, so that threads end together."""
        if most_bytes not in self._jobs:
            extents, jobs = self._base.extents, []
            done_bytes, all_bytes = 0, extents.size_bytes
            skipped = extents.chunks - np.arange(len(extents))  # It is the same throughout a run.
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
        """Returns how many bytes of weights lie in elements that changed. Files are no weights."""
        # A delta that is coded, and then finds its chain lost, is followed by a keyframe. By then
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

        # A delta may turn dense at any job, and all that have been given room are then coded.
        width = self._threads + math.ceil(self._threads / _THREADS_PER_QUEUED_JOB)
        await gather_or_cancel(lend(), map_bounded(jobs, code, width=width))
        tensors.release()
        return changed_bytes

    async def _advance(self, borrower: Borrower, rows: slice) -> Captured:
        """An edge that is a delta needs its chunk's base. If that has rotted, it is fetched."""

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
