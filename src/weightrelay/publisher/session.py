"""One publisher's hold on the log, and the steps of a publish.

    code the pieces -> two stores fsync them -> two stores vouch for the whole chain -> commit

Until the commit nothing is visible. After any failure the fence is taken anew, which ends the
failed attempt for good, and only then is the log asked what the head is.
"""

import asyncio
import contextlib
import secrets
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from weightrelay.codec import envelope
from weightrelay.codec.piece import Attempt, PieceName, encode_piece, plan_spans
from weightrelay.config import Cluster
from weightrelay.errors import Corrupt, Fenced, Missing, Unavailable, Uncertain, WeightRelayError
from weightrelay.io.client import Client
from weightrelay.io.etcd import Log
from weightrelay.io.rebuild import Rebuilder, find_route, named_manifest
from weightrelay.io.stores import Stores
from weightrelay.io.tasks import each, in_thread, logger, now_s, retry
from weightrelay.protocol import log as changes
from weightrelay.protocol.drafts import Draft
from weightrelay.protocol.freshness import earliest_commit_s
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Manifest, PieceInfo
from weightrelay.protocol.messages import Secure
from weightrelay.protocol.retention import fold_has_stalled
from weightrelay.publisher.base import Base
from weightrelay.publisher.tensors import Readable
from weightrelay.weights.layout import Chunk, Layout

_CHUNKS_PER_TASK = 16
_BRIEFLY_S = 2.0


@dataclass(frozen=True, slots=True)
class Version:
    number: int
    hash: str
    size_bytes: int  # of its pieces and manifest: what crosses each link
    raw_bytes: int
    keyframe: bool


class Session:
    def __init__(self, cluster: Cluster, client: Client, threads: int) -> None:
        self._settings = cluster.settings
        self._timeout_s = cluster.settings.publish_timeout_s
        self._log = Log(cluster, client)
        self._stores = Stores(cluster, client)
        self._sign = client.keys.sign
        self._threads = threads
        self._pool = ThreadPoolExecutor(threads, "weightrelay")
        self._base = Base()
        self._head: Manifest | None = None
        self._seen = LogState(cluster.cluster)
        self._token: int | None = None
        self._next_token = secrets.randbits(63)
        self._fence_is_spent = True
        self._changed_at_s = 0.0

    async def open(self) -> None:
        await self._witness_log()
        await self._take_fence(self._timeout_s)

    async def close(self) -> None:
        await self._stores.close()
        self._pool.shutdown()
        self._base = Base()

    async def publish(self, weights: Readable, labels: dict[str, str], keyframe: bool) -> Version:
        if not keyframe:
            try:
                return await self._attempt(weights, labels, keyframe=False)
            except Missing as error:
                logger.warning("sending a keyframe, as the chain can't be had: %s", error)
        return await self._attempt(weights, labels, keyframe=True)

    async def _attempt(self, weights: Readable, labels: dict[str, str], keyframe: bool) -> Version:
        # Asked first, because failing later spoils the base, which then has to be fetched again.
        await self._witness_log()
        if self._fence_is_spent:
            await self._take_fence(self._timeout_s)
        state = await self._check_fence()
        self._base.keep_only(weights.layout)
        head = None
        if (
            state.head
            and not keyframe
            and not fold_has_stalled(state, self._settings.keyframe_every)
        ):
            head = await self._recall(state, weights.layout)

        self._fence_is_spent = True
        attempt = Attempt(state.version + 1, state.fence, secrets.randbits(63))
        try:
            manifest = await self._upload(attempt, weights, head, labels)
            await self._stores.secure(Secure(attempt))
        except WeightRelayError:
            with contextlib.suppress(WeightRelayError):  # Lets the stores free its space now.
                await self._take_fence(_BRIEFLY_S)
            raise
        await asyncio.sleep(earliest_commit_s(self._changed_at_s, state) - now_s())
        await self._commit(manifest)
        self._head, self._changed_at_s, self._fence_is_spent = manifest, now_s(), False

        await self._confirm(manifest)
        size_bytes = manifest.size_bytes + len(manifest.encoded)
        raw_bytes = manifest.layout.size_bytes
        return Version(manifest.version, manifest.hash, size_bytes, raw_bytes, head is None)

    async def _witness_log(self) -> None:
        self._seen = self._seen.or_later(await self._stores.witness_log(self._timeout_s))

    async def _confirm(self, manifest: Manifest) -> None:
        """Until two stores have seen the commit, a log that went back could lose it unnoticed."""
        try:
            await self._witness_log()
        except WeightRelayError as error:
            raise Uncertain(
                f"version {manifest.version} may or may not be published; publish again ({error})"
            ) from None

    async def _take_fence(self, timeout_s: float) -> LogState:
        """`_next_token` changes only on success, so a try that timed out is known if it landed."""

        def take(state: LogState) -> LogState:
            # In a log that has gone back, a new fence would make published versions garbage.
            changes.check_follows(state, self._seen)
            return changes.take_fence(
                state, self._next_token, self._settings.cutoff_s, replacing=self._token
            )

        state = await retry(lambda: self._log.change(take), timeout_s)
        self._token, self._next_token = self._next_token, secrets.randbits(63)
        self._changed_at_s, self._fence_is_spent = now_s(), False
        return state

    async def _check_fence(self) -> LogState:
        assert self._token is not None
        state = await retry(self._log.read, self._timeout_s)
        changes.check_follows(state, self._seen)
        changes.check_fence(state, self._token)
        self._seen = state
        return state

    async def _recall(self, state: LogState, layout: Layout) -> Manifest:
        """Makes the base the head's bits, fetching from the stores whatever it lacks."""
        assert state.head is not None
        entry, supply = state.head, self._stores.supply

        async def fetch() -> Manifest:
            if self._head is None or self._head.entry != entry:
                self._head = await named_manifest(supply, entry)
            await self._fetch_base(self._head, await self._check_fence(), layout)
            return self._head

        try:
            return await retry(fetch, self._timeout_s)
        except (Unavailable, Corrupt) as error:
            raise Missing(str(error)) from None

    async def _fetch_base(self, head: Manifest, state: LogState, layout: Layout) -> None:
        def lacking(span: range) -> list[Chunk]:
            chunks = head.layout.chunks[span.start : span.stop]
            return [c for c in chunks if self._base.lacks(head, c) and layout.find(c.key)]

        async def fill(chunks: list[Chunk]) -> None:
            slots = [self._base.open_slot(chunk) for chunk in chunks]
            await retry(lambda: rebuilder.fill(route, head, slots), self._timeout_s)
            for slot in slots:
                self._base.close_slot(slot, head.chunk_hash(slot.chunk.index))

        if groups := list(filter(None, map(lacking, head.spans))):
            logger.info("fetching version %d from the stores, to code against", head.version)
            route = await find_route(self._stores.supply, state.keyframes[-1], head)
            rebuilder = Rebuilder(self._stores.supply, self._pool)
            await each(groups, fill, width=self._threads + 2)

    async def _upload(
        self, attempt: Attempt, weights: Readable, head: Manifest | None, labels: dict[str, str]
    ) -> Manifest:
        layout = weights.layout
        spans = plan_spans(layout)
        hashes = [b""] * layout.chunk_count
        pieces: dict[int, PieceInfo] = {}
        alike = head.attempt if head and head.layout == layout else None
        self._stores.announce(Draft(attempt, alike, list(range(len(spans)))))

        async def send(index: int) -> None:
            span, coded = spans[index], dict.fromkeys(spans[index], b"")

            def code(indexes: range) -> None:
                chunks = layout.chunks[indexes.start : indexes.stop]
                head_hashes = [head.hash_at(chunk.key) if head else None for chunk in chunks]
                for i, made in enumerate(
                    self._base.advance(weights, chunks, head_hashes), indexes.start
                ):
                    coded[i], hashes[i] = made

            tasks = [span[i : i + _CHUNKS_PER_TASK] for i in range(0, len(span), _CHUNKS_PER_TASK)]
            await each(tasks, lambda task: in_thread(self._pool, code, task), width=2)
            name = PieceName(attempt, index)
            data = await in_thread(
                None, encode_piece, name, span.start, list(coded.values()), self._sign
            )
            coded.clear()
            pieces[index] = PieceInfo(len(span), len(data), envelope.checksum_of(data))
            await self._stores.put(name, data)

        # A keyframe's pieces are large, so only a large model can afford many at once.
        width = min(self._threads + 2, 4 + layout.size_bytes // (400 << 20))
        await each(range(len(spans)), send, width=width)
        infos = [pieces[index] for index in range(len(spans))]
        base = head.entry if head else None
        manifest = Manifest.make(attempt, base, layout, b"".join(hashes), infos, labels, self._sign)
        await self._stores.put(attempt, manifest.encoded)
        return manifest

    async def _commit(self, manifest: Manifest) -> None:
        token, entry = self._token, manifest.entry
        assert token is not None

        async def commit() -> None:
            try:
                self._seen = await self._log.change(
                    lambda state: changes.commit(state, token, entry, manifest.base)
                )
            except Fenced:  # An earlier try may have landed, and been built on since.
                if await self._log.committed(entry.version) != entry:
                    raise

        try:
            await retry(commit, self._timeout_s)
        except Unavailable as error:
            raise Uncertain(
                f"version {entry.version} may or may not be published; publish again ({error})"
            ) from None
