"""One rank's part of a publish: the base of its own chunks, and their coding and storing."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from weightrelay.codec import envelope
from weightrelay.codec.piece import Attempt, plan_spans
from weightrelay.errors import Corrupt, Missing, Unavailable
from weightrelay.protocol import messages
from weightrelay.protocol.catchup import Route, Step, newest_keyframe
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.publisher.base import Base
from weightrelay.publisher.outbox import Outbox
from weightrelay.publisher.packer import Packer
from weightrelay.publisher.ranks.edges import Edges
from weightrelay.publisher.ranks.group import Group
from weightrelay.publisher.ranks.messages import Codings, Compare, Hashes, Ready, Recall, Uploaded
from weightrelay.publisher.ranks.ownership import Assignment, Holding, Task
from weightrelay.publisher.tensors import Readable, Tensors
from weightrelay.runtime import progress
from weightrelay.runtime.logging import logger
from weightrelay.runtime.retries import retry
from weightrelay.runtime.tasks import gather_or_cancel, map_bounded
from weightrelay.runtime.threads import in_thread
from weightrelay.storage.chain import find_route, named_manifest
from weightrelay.storage.rebuild import Rebuilder, Slot
from weightrelay.storage.stores import Stores
from weightrelay.weights.hashing import hash_chunk
from weightrelay.weights.layout import Chunk, Layout

_PIECES_AT_ONCE = 8


class Share:
    def __init__(
        self, stores: Stores, group: Group, sign: envelope.Sign, threads: int, timeout_s: float
    ) -> None:
        self._stores, self._group, self._sign = stores, group, sign
        self._threads, self._timeout_s = threads, timeout_s
        self._pool = ThreadPoolExecutor(threads, "weightrelay")
        self._base = Base()
        self._assignment = Assignment(b"", [], [])
        self._layout = Layout([])
        self._spans: dict[int, list[range]] = {}  # that it codes, by task
        # The attempt whose bits the base is, in every chunk. None unless that is known.
        self._holds: Attempt | None = None
        self._is_delta = False  # as of the last `recall`
        self.has_head_layout = False  # as of the last `recall` of a head

    def close(self) -> None:
        self._pool.shutdown()
        self._base = Base()

    async def hash_replicas(self, order: Compare, tensors: Tensors) -> Hashes:
        hashes: dict[str, bytes] = {}

        async def hash_one(holding: Holding) -> None:
            hashes[holding.name] = await in_thread(self._pool, _hash_of, holding, tensors)

        await map_bounded(order.holdings, hash_one, width=self._threads)
        return Hashes(hashes)

    async def recall(self, order: Recall) -> Ready:
        """Makes the base the head's bits, fetching from the stores whatever it lacks."""
        if order.assignment != self._assignment:
            self._take_on(order.assignment)
        head, self._is_delta = order.head, order.head is not None
        self.has_head_layout = True
        if head and self._holds != head.attempt:
            try:
                await retry(lambda: self._fetch_base(head), self._timeout_s)
            except (Missing, Corrupt) as error:
                return Ready(str(error))
            except Unavailable as error:
                raise Unavailable(
                    f"can't fetch version {head.version} to code against ({error}): publish again,"
                    " or send all the weights with keyframe=True (--keyframe)"
                ) from None
        return Ready()

    async def upload(self, attempt: Attempt, tensors: Tensors) -> Uploaded:
        """Returns once each piece is on two stores. The tensors are released before that."""
        self._holds = None
        outbox = Outbox(self._layout, self._spans, delta=self._is_delta)
        packer = Packer(self._stores, self._sign, attempt, self._layout, _PIECES_AT_ONCE)
        uploaded = Uploaded(packer.stored, {}, 0)

        async def dispatch(task: Task) -> None:
            topic = f"piece-{attempt.version}-{task.index}"  # A call may make several versions.
            async with outbox.take(task.index) as codings:
                if task.packer == self._group.rank:
                    await self._pack(packer, task, codings, topic)
                else:
                    message = messages.encode(Codings(codings))
                    await self._group.send(task.packer, message, topic)

        # Every rank works in the order of the chunks, so the lowest unfinished one is never stuck.
        await gather_or_cancel(
            self._code(tensors, outbox, uploaded),
            map_bounded(self._assignment.tasks, dispatch, width=_PIECES_AT_ONCE),
        )
        self._holds = attempt
        return uploaded

    async def _pack(
        self, packer: Packer, task: Task, codings: dict[int, list[bytes]], topic: str
    ) -> None:
        """Joins this rank's codings and its helpers', and stores them."""
        for helper in task.helpers:
            message = await self._group.receive(helper, topic)
            codings |= messages.decode(message, Codings).by_first_chunk
        coded = {
            i: one for start in list(codings) for i, one in enumerate(codings.pop(start), start)
        }
        try:
            if self._is_delta:
                await packer.put_range(task.index, coded)
            else:
                chunks = range(min(coded), max(coded) + 1)
                await packer.put_run(range(task.index, task.index + 1), chunks, coded)
        except Missing as error:  # It would be taken to mean that the head is lost.
            raise Unavailable(str(error)) from None

    async def _code(self, tensors: Tensors, outbox: Outbox, uploaded: Uploaded) -> None:
        """Threads share the spans of one piece, so that pieces are finished one after another."""
        # A delta that is coded, and then finds its chain lost, is followed by a keyframe. By then
        # the trainer has its tensors back, and the base is the only copy.
        is_second_try = tensors.released.is_set()
        edges = Edges(self._group, self._layout, self._assignment.edges, tensors)
        jobs = [(index, span) for index, spans in self._spans.items() for span in spans]
        stage = progress.begin("publishing", sum(self._layout.span_bytes(s) for _, s in jobs))

        async def code(job: tuple[int, range]) -> None:
            index, span = job
            chunks = self._layout.chunks[span.start : span.stop]
            async with outbox.room_to_code(span):
                source = self._base if is_second_try else await edges.borrow(chunks)
                coded, made, changed = await in_thread(self._pool, self._advance, source, chunks)
                outbox.put(index, span, coded)
            uploaded.hashes[span.start] = b"".join(made)
            uploaded.changed_bytes += changed
            stage.done_bytes += self._layout.span_bytes(span)

        loans = [] if is_second_try else edges.loans()
        await gather_or_cancel(map_bounded(jobs, code, width=2 * self._threads + 1), *loans)
        tensors.release()

    def _advance(
        self, source: Readable, chunks: Sequence[Chunk]
    ) -> tuple[list[bytes], list[bytes], int]:
        """Returns the codings, the hashes, and about how many bytes of weights lie in elements that
        changed. The small files are no weights."""
        weights = [chunk for chunk in chunks if not chunk.tensor.is_file]
        sampled = max(weights or chunks, key=lambda chunk: chunk.size_bytes)
        before = self._base.sample(sampled)
        coded, hashes = self._base.advance(source, chunks, delta=self._is_delta)
        changed = 1.0 if before is None else (before != self._base.sample(sampled)).mean()
        return coded, hashes, round(float(changed) * sum(chunk.size_bytes for chunk in weights))

    def _take_on(self, assignment: Assignment) -> None:
        self._holds = None
        if assignment.layout != self._layout.encoded:
            self._layout = Layout.decode(assignment.layout)
        self._spans = {
            task.index: [s for run in task.runs for s in plan_spans(self._layout, slice(*run))]
            for task in assignment.tasks
        }
        self._base.keep_only({chunk.key: None for chunk in self._chunks()})
        self._assignment = assignment

    def _chunks(self) -> Iterator[Chunk]:
        chunks = self._layout.chunks
        return (chunks[i] for spans in self._spans.values() for span in spans for i in span)

    # The base.

    async def _fetch_base(self, entry: Entry) -> None:
        supply, self._holds = self._stores.supply, None
        head = await named_manifest(supply, entry)
        self.has_head_layout = head.layout == self._layout
        if not (groups := self._drop_all_but(head)):
            return
        logger.info("fetching version %d from the stores, to code against", head.version)
        route = await self._route_to(head)
        rebuilder = Rebuilder(supply, self._pool)
        stage = progress.begin("fetching the base", sum(c.size_bytes for g in groups for c in g))

        async def rebuild(slots: list[Slot]) -> None:
            nonlocal route
            tried = route
            try:
                await rebuilder.fill(tried, head, slots)
            except Missing:  # The route's keyframe may have been released for a newer one.
                route = await self._route_to(head)
                if route.steps[0].piece(0) == tried.steps[0].piece(0):
                    raise
                await rebuilder.fill(route, head, slots)

        async def fill(chunks: list[Chunk]) -> None:
            slots = [self._base.open_slot(chunk) for chunk in chunks]
            await retry(lambda: rebuild(slots), self._timeout_s)
            for slot in slots:
                self._base.close_slot(slot, head.chunk_hash(slot.chunk.index))
                stage.done_bytes += slot.chunk.size_bytes

        await map_bounded(groups, fill, width=self._threads + 2)

    async def _route_to(self, head: Manifest) -> Route:
        state = await self._stores.quorum_read(self._timeout_s)
        return await find_route(self._stores.supply, newest_keyframe(state, head.version), head)

    def _drop_all_but(self, head: Manifest) -> list[list[Chunk]]:
        """Returns the head's chunks that are then lacking, a span at a time."""
        shared = list(filter(None, (head.layout.find(chunk.key) for chunk in self._chunks())))
        self._base.keep_only({chunk.key: head.chunk_hash(chunk.index) for chunk in shared})
        groups, step = defaultdict[range, list[Chunk]](list), Step(head, compacted=True)
        for chunk in filter(self._base.lacks, shared):
            groups[step.pieces_of(chunk.index)].append(chunk)
        return list(groups.values())


def _hash_of(holding: Holding, tensors: Readable) -> bytes:
    hashes = []
    for part in holding.parts():
        if (bits := tensors.view(part)) is None:
            tensors.read(part, bits := memoryview(bytearray(part.size_bytes)))
        hashes.append(hash_chunk(bits))
    return hash_chunk(b"".join(hashes))
