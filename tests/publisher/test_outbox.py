import asyncio
import contextlib

from weightrelay.codec.placement import MAX_SPAN_BYTES
from weightrelay.publisher.codings import Codings
from weightrelay.publisher.outbox import Outbox

SPANS = [MAX_SPAN_BYTES] * 128


def spans_let_in(*, first_coded_bytes: int) -> int:
    """How many may be coded at once, of a delta whose first span took this much."""

    async def count() -> int:
        outbox = Outbox({n: [span] for n, span in enumerate(SPANS)}, delta=True)
        outbox.put(0, SPANS[0], [Codings(0, memoryview(bytes(first_coded_bytes)), b"", b"")])
        admitted = 0
        async with contextlib.AsyncExitStack() as stack:
            with contextlib.suppress(TimeoutError):
                for span in SPANS[1:]:
                    async with asyncio.timeout(0):
                        await stack.enter_async_context(outbox.room_to_code(span))
                    admitted += 1
        return admitted

    return asyncio.run(count())


def test_a_sparse_delta_leaves_room_for_every_thread() -> None:
    assert spans_let_in(first_coded_bytes=200_000) > 32


def test_a_dense_delta_is_coded_a_few_spans_at_a_time() -> None:
    assert 0 < spans_let_in(first_coded_bytes=11_000_000) < 5
