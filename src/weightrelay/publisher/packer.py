"""Turns an attempt's coded chunks into signed pieces, and puts those on the stores."""

import asyncio

from weightrelay.codec import envelope
from weightrelay.codec.chunk import split_draft
from weightrelay.codec.piece import Attempt, PieceName, cut_range, cut_slices, encode_piece
from weightrelay.protocol.manifest import PieceInfo
from weightrelay.runtime.tasks import gather_or_cancel
from weightrelay.runtime.threads import in_thread
from weightrelay.storage.stores import Stores
from weightrelay.weights.layout import Layout


class Packer:
    def __init__(
        self, stores: Stores, sign: envelope.Sign, attempt: Attempt, layout: Layout, width: int
    ) -> None:
        self._stores, self._sign, self._attempt, self._layout = stores, sign, attempt, layout
        # If all the pieces of several ranges shared the network, none of them would arrive early.
        self._turns = asyncio.Semaphore(width)
        self.stored: dict[int, PieceInfo] = {}  # by index: those that are on two stores

    async def put_range(self, number: int, coded: dict[int, bytes]) -> None:
        """Stores a delta's range as one piece or several. Empties `coded`, as `put_run` does."""
        sizes_bytes = [len(split_draft(coded[chunk])[0]) for chunk in sorted(coded)]
        runs = cut_range(self._layout, number, min(coded), sizes_bytes)
        await gather_or_cancel(
            *(self.put_run(indexes, chunks, coded) for indexes, chunks in runs.items())
        )

    async def put_run(self, indexes: range, chunks: range, coded: dict[int, bytes]) -> None:
        """Stores the chunks as one piece, or as slices if there are several indexes. Takes them out
        of `coded`, so they aren't held twice while the stores write."""
        codings, steps = map(list, zip(*(split_draft(coded.pop(it)) for it in chunks), strict=True))
        slices = cut_slices(codings, len(indexes))
        codings.clear()

        async def put(index: int, parts: list[memoryview]) -> None:
            name, sign = PieceName(self._attempt, index), self._sign
            async with self._turns:
                data = await in_thread(
                    None, encode_piece, name, chunks.start, parts, sign, indexes, steps
                )
                parts.clear()
                await self._stores.put(name, data)
            self.stored[index] = PieceInfo.of(
                index, range(0) if index > indexes[0] else chunks, data
            )

        await gather_or_cancel(*map(put, indexes, slices))
