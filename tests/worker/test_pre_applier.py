"""The threads are played by the test, which says when each job ends."""

import asyncio
from collections.abc import Awaitable, Callable
from concurrent.futures import Executor, Future
from pathlib import Path
from typing import Any

from weightrelay.codec.piece import Attempt, Piece, PieceName, decode_piece, encode_piece
from weightrelay.runtime.tasks import first_of
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.weights.parts import WHOLE, Selection
from weightrelay.worker.buffers import Buffer
from weightrelay.worker.building.pre_applier import PreApplier

LAYOUT = Layout(Tensor(name, DTYPES["U8"], (8,)) for name in "abcd")
BASE, FAILED, RETRY = Attempt(1, 1, 1), Attempt(2, 1, 1), Attempt(2, 2, 1)


class Stage(Executor):
    def __init__(self) -> None:
        self._pieces = asyncio.Queue[Piece]()
        self.running: dict[int, list[Future[None]]] = {}  # by chunk

    def submit(self, _work: Any, /, *arguments: Any, **_: Any) -> Future[Any]:
        self.running.setdefault(arguments[0].start, []).append(job := Future[None]())
        return job

    async def take_pending_piece(self, _base: Attempt) -> list[Piece]:
        return [await self._pieces.get()]

    def arrive(self, attempt: Attempt, chunk: int) -> None:
        self._pieces.put_nowait(decode_piece(encode_piece(PieceName(attempt, chunk), chunk, [b""])))

    def end(self, chunk: int) -> None:
        self.running[chunk].pop().set_result(None)

    async def writing(self) -> list[int]:
        for _ in range(50):  # There is no I/O, so this many turns of the loop settle it.
            await asyncio.sleep(0)
        return [chunk for chunk, jobs in sorted(self.running.items()) for _ in jobs]

    def play(self, folder: Path, script: Callable[[], Awaitable[None]]) -> None:
        async def then_end_all() -> None:
            try:
                await script()
            finally:
                while chunks := await self.writing():
                    self.end(chunks[0])

        swarm: Any = self
        active, standby = (Buffer(folder, Selection(WHOLE, LAYOUT)) for _ in range(2))
        following = PreApplier(swarm, self, width=2).follow_pending(BASE, active, standby)
        asyncio.run(first_of(then_end_all(), following))


def test_a_slow_piece_keeps_no_other_thread_waiting(tmp_path: Path) -> None:
    async def script() -> None:
        for chunk in range(4):
            stage.arrive(RETRY, chunk)
        for chunk in range(1, 4):
            assert await stage.writing() == [0, chunk]
            stage.end(chunk)

    (stage := Stage()).play(tmp_path, script)


def test_a_failed_attempt_and_its_retry_never_write_one_chunk_at_once(tmp_path: Path) -> None:
    async def script() -> None:
        stage.arrive(FAILED, 0)
        stage.arrive(RETRY, 0)
        for _ in range(2):
            assert await stage.writing() == [0]
            stage.end(0)

    (stage := Stage()).play(tmp_path, script)
