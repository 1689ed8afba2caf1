"""One rank's part of a publish: the base of its own chunks, and their coding and storing."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import islice
from operator import attrgetter
from typing import NamedTuple

from weightrelay.codec import envelope
from weightrelay.codec.piece import MAX_SPAN_CHUNKS, Attempt, span_limit_bytes
from weightrelay.errors import Corrupt, Missing, Unavailable
from weightrelay.protocol import messages
from weightrelay.protocol.catchup import Step, newest_keyframe
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.publisher.base import Base
from weightrelay.publisher.outbox import Outbox
from weightrelay.publisher.packer import Packer
from weightrelay.publisher.ranks.edges import Borrower, Edges
from weightrelay.publisher.ranks.group import Group
from weightrelay.publisher.ranks.messages import Codings, Ready, Recall, Uploaded
from weightrelay.publisher.ranks.ownership import Assignment, Task
from weightrelay.publisher.tensors import Readable, Tensors
from weightrelay.runtime import progress
from weightrelay.runtime.logging import logger
from weightrelay.runtime.retries import retry
from weightrelay.runtime.tasks import gather_or_cancel, map_bounded
from weightrelay.runtime.threads import in_thread
from weightrelay.storage.chain import find_route, named_manifest
from weightrelay.storage.rebuild import Rebuilder
from weightrelay.storage.stores import Stores
from weightrelay.weights.layout import Chunk, Layout

_PIECES_AT_ONCE = 8
_MESSAGES_AT_ONCE = 8
# Coding a chunk this small is nearly all Python, so several threads only take the GIL in turns, and
# are slower than one.
_TINY_CHUNK_BYTES = 4096


class _Job(NamedTuple):
    """What a thread codes at one go: a span's worth of one task's chunks."""

    task: int
    runs: list[range]
    chunks: list[Chunk]
    size_bytes: int


class _Made(NamedTuple):
    coded: list[bytes]
    hashes: list[bytes]
    changed: float  # about what share of the elements


class Share:
    def __init__(
        self, stores: Stores, group: Group, sign: envelope.Sign, threads: int, timeout_s: float
    ) -> None:
        self._stores, self._group, self._sign = stores, group, sign
        self._threads, self._timeout_s = threads, timeout_s
        self._pool = ThreadPoolExecutor(threads, "weightrelay")
        self._lone_thread = ThreadPoolExecutor(1, "weightrelay")
        self._base = Base()
        self._assignment = Assignment(b"", [], [])
        self._layout = Layout([])
        self._edges = Edges(group, self._layout, [])
        self._jobs: list[_Job] = []
        # The attempt whose bits the base is, in every chunk. None unless that is known.
        self._holds: Attempt | None = None
        self._head: Entry | None = None  # as of the last `recall`: None for a keyframe
        self.has_head_layout = False  # as of the last `recall` of a head

    def close(self) -> None:
        self._pool.shutdown()
        self._lone_thread.shutdown()
        self._base, self._edges = Base(), Edges(self._group, self._layout, [])

    async def recall(self, order: Recall) -> Ready:
        """Makes the base the head's bits, fetching from the stores whatever it lacks."""
        if order.assignment:
            await in_thread(None, self._take_on, order.assignment)
        head = self._head = order.head
        self.has_head_layout = True
        if head and self._holds != head.attempt:
            try:
                await retry(lambda: self._fetch_base(head), self._timeout_s)
            except (Missing, Unavailable, Corrupt) as error:
                return Ready(str(error))
        return Ready()

    async def upload(self, attempt: Attempt, tensors: Tensors) -> Uploaded:
        """Returns once each piece is on two stores. The tensors are released before that."""
        self._holds = None
        runs = defaultdict[int, list[range]](list)
        for job in self._jobs:
            runs[job.task] += job.runs
        outbox = Outbox(self._layout, runs, delta=self._head is not None)
        groups = self._assignment.groups
        packer = Packer(self._stores, self._sign, attempt, self._layout, groups, _PIECES_AT_ONCE)
        uploaded = Uploaded(packer.stored, {}, 0)

        async def hand_over(task: Task) -> None:
            async with outbox.take(task.index) as codings:
                message = messages.encode(Codings(codings))
                codings.clear()
                await self._group.send(task.packer, message, f"piece-{task.index}")

        async def pack(task: Task) -> None:
            async with outbox.take(task.index) as codings:
                await self._pack(packer, task, codings)

        # Every rank works in the same order, so the first unfinished task is never stuck.
        # What it codes for others doesn't queue behind its own pieces, which wait for the stores.
        own = [task for task in self._assignment.tasks if task.packs]
        others = [task for task in self._assignment.tasks if not task.packs]
        most_ranges = max((len(task.packs) for task in own), default=1)
        await gather_or_cancel(
            self._code(tensors, outbox, uploaded),
            map_bounded(others, hand_over, width=_MESSAGES_AT_ONCE),
            map_bounded(own, pack, width=max(_PIECES_AT_ONCE // most_ranges, 2)),
        )
        self._holds = self._edges.holds = attempt
        return uploaded

    async def _pack(self, packer: Packer, task: Task, codings: dict[int, list[bytes]]) -> None:
        """Joins this rank's codings and its helpers', and stores them."""
        for helper in task.helpers:
            message = await self._group.receive(helper, f"piece-{task.index}")
            codings |= messages.decode(message, Codings).by_first_chunk
        coded = {
            i: one for start in list(codings) for i, one in enumerate(codings.pop(start), start)
        }

        async def put(index: int) -> None:
            chunks = range(*task.packs[index])
            if self._head:
                await packer.put_range(index, {chunk: coded.pop(chunk) for chunk in chunks})
            else:
                await packer.put_run(range(index, index + 1), chunks, coded)

        try:
            await gather_or_cancel(*map(put, task.packs))
        except Missing as error:  # It would be taken to mean that the head is lost.
            raise Unavailable(str(error)) from None

    async def _code(self, tensors: Tensors, outbox: Outbox, uploaded: Uploaded) -> None:
        """Threads share the spans of one piece, so that pieces are finished one after another."""
        # A delta that is coded, and then finds its chain lost, is followed by a keyframe. By then
        # the trainer has its tensors back, and the base is the only copy.
        is_second_try = tensors.released.is_set()
        borrower = self._edges.borrower(tensors)
        stage = progress.begin("publishing", sum(job.size_bytes for job in self._jobs))

        async def code(job: _Job) -> None:
            async with outbox.room_to_code(*job.runs):
                if is_second_try:
                    made = await in_thread(self._pool, self._advance, self._base, job.chunks)
                else:
                    made = await self._join_and_advance(tensors, borrower, job)
                coded, hashes = iter(made.coded), iter(made.hashes)
                for run in job.runs:
                    outbox.put(job.task, run, list(islice(coded, len(run))))
                    uploaded.hashes[run.start] = b"".join(islice(hashes, len(run)))
            uploaded.changed_bytes += round(made.changed * job.size_bytes)
            stage.done_bytes += job.size_bytes

        async def lend() -> None:
            if not is_second_try:
                base = self._head.attempt if self._head else None
                await self._edges.lend(tensors, base, self._pool, self._threads)

        await gather_or_cancel(lend(), map_bounded(self._jobs, code, width=2 * self._threads + 1))
        tensors.release()

    async def _join_and_advance(self, tensors: Tensors, borrower: Borrower, job: _Job) -> _Made:
        """An edge that is a delta needs its chunk's base. If that has rotted, it is fetched."""
        chunks, split = job.chunks, borrower.split_among(job.chunks)
        pool = self._pool if job.size_bytes > _TINY_CHUNK_BYTES * len(chunks) else self._lone_thread

        def advance() -> _Made | set[Chunk]:
            if not split:
                return self._advance(tensors, chunks)
            joined = borrower.join(split, self._base)
            return joined.wrong or self._advance(joined, chunks)

        await borrower.await_loans(split)
        if isinstance(made := await in_thread(pool, advance), set):
            await self._repair(made)
            if isinstance(made := await in_thread(pool, advance), set):
                raise Unavailable("a rank's edge of a chunk was damaged on its way: publish again")
        borrower.forget(split)
        return made

    def _advance(self, source: Readable, chunks: Sequence[Chunk]) -> _Made:
        sampled = max(chunks, key=attrgetter("size_bytes"))
        before = self._base.sample(sampled)
        coded, hashes = self._base.advance(source, chunks, delta=self._head is not None)
        changed = 1.0 if before is None else (before != self._base.sample(sampled)).mean()
        return _Made(coded, hashes, float(changed))

    def _take_on(self, assignment: Assignment) -> None:
        """A keyframe's and the next delta's differ only in how the same chunks are packed."""
        before, self._assignment = self._assignment, assignment
        had = [chunk.index for chunk in self._chunks()]
        if has_new_layout := assignment.layout != before.layout:
            self._layout = Layout.decode(assignment.layout)
        if has_new_layout or assignment.edges != before.edges:
            self._edges = Edges(self._group, self._layout, assignment.edges)
        self._jobs = [job for task in assignment.tasks for job in _jobs_of(self._layout, task)]
        if has_new_layout or had != [chunk.index for chunk in self._chunks()]:
            self._holds = None
            self._base.keep_only({chunk.key: None for chunk in self._chunks()})

    def _chunks(self) -> Iterator[Chunk]:
        return (chunk for job in self._jobs for chunk in job.chunks)

    # The base.

    async def _fetch_base(self, entry: Entry) -> None:
        supply, self._holds = self._stores.supply, None
        head = await named_manifest(supply, entry)
        self.has_head_layout = head.layout == self._layout
        if not (groups := self._drop_all_but(head)):
            return
        logger.info("fetching version %d from the stores, to code against", head.version)
        state = await self._stores.quorum_read(self._timeout_s)
        route = await find_route(supply, newest_keyframe(state, head.version), head)
        rebuilder = Rebuilder(supply, self._pool)
        stage = progress.begin("fetching the base", sum(c.size_bytes for g in groups for c in g))

        async def fill(chunks: list[Chunk]) -> None:
            slots = [self._base.open_slot(chunk) for chunk in chunks]
            await retry(lambda: rebuilder.fill(route, head, slots), self._timeout_s)
            for slot in slots:
                self._base.close_slot(slot, head.chunk_hash(slot.chunk.index))
                stage.done_bytes += slot.chunk.size_bytes

        await map_bounded(groups, fill, width=self._threads + 2)

    async def _repair(self, chunks: set[Chunk]) -> None:
        """Fetches the head's bits of chunks into the base, in the middle of a delta."""

        async def fetch(entry: Entry) -> None:
            head = await named_manifest(self._stores.supply, entry)
            for chunk in chunks:
                slot = self._base.open_slot(chunk)
                await self._stores.supply.chunk(head, chunk.index, slot.out)
                self._base.close_slot(slot, head.chunk_hash(chunk.index))

        if self._head and self.has_head_layout:
            logger.warning("the publisher's copy of the weights has rotted: fetching a part again")
            try:
                await retry(partial(fetch, self._head), self._timeout_s)
            except (Missing, Corrupt) as error:  # The next publish finds that the head is lost.
                raise Unavailable(f"can't repair the publisher's base: {error}") from None

    def _drop_all_but(self, head: Manifest) -> list[list[Chunk]]:
        """Returns the head's chunks that are then lacking, a span at a time."""
        shared = list(filter(None, (head.layout.find(chunk.key) for chunk in self._chunks())))
        self._base.keep_only({chunk.key: head.chunk_hash(chunk.index) for chunk in shared})
        groups, step = defaultdict[range, list[Chunk]](list), Step(head, compacted=True)
        for chunk in filter(self._base.lacks, shared):
            groups[step.pieces_of(chunk.index)].append(chunk)
        return list(groups.values())


def _jobs_of(layout: Layout, task: Task) -> Iterator[_Job]:
    """With many ranks a run may be a single chunk, and each job costs the same handovers."""
    limit_bytes = span_limit_bytes(layout)
    runs, chunks, size_bytes = list[range](), list[Chunk](), 0
    for chunk in (chunk for start, stop in task.runs for chunk in layout.chunks[start:stop]):
        is_full = size_bytes + chunk.size_bytes > limit_bytes or len(chunks) == MAX_SPAN_CHUNKS
        if chunks and is_full:
            yield _Job(task.index, runs, chunks, size_bytes)
            runs, chunks, size_bytes = [], [], 0
        start = runs.pop().start if runs and runs[-1].stop == chunk.index else chunk.index
        runs.append(range(start, chunk.index + 1))
        chunks.append(chunk)
        size_bytes += chunk.size_bytes
    yield _Job(task.index, runs, chunks, size_bytes)
