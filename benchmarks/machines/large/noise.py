"""A run with no workers times only the stores, the link and the relays, on a few machines.

The trainers then have no weights. They upload signed noise, in as many pieces as a delta of 141 GB
has, and commit nothing. A time ends when every relay has written every piece.
"""

import asyncio
import hashlib
import os
import shutil
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import AsyncExitStack, contextmanager
from pathlib import Path
from typing import Any

from benchmarks.machines.large import members
from benchmarks.machines.large.report import bare_times
from benchmarks.machines.records import Marked, Record
from tests.stored import stored
from weightrelay.codec.piece import Attempt, PieceName, encode_piece
from weightrelay.codec.placement import PIECES_PER_RANGE
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol.announcements import PendingVersion
from weightrelay.runtime.tasks import map_bounded
from weightrelay.storage.blobs import leaves_in
from weightrelay.storage.stores import Stores

_PIECES, _PIECE_BYTES = 1143, 1_400_000
_PIECES_AT_ONCE = 16  # from each rank, as in a publisher
_CROSSED_WITHIN_S = 60.0


def _attempt(step: int) -> Attempt:
    return Attempt(step + 1, 1, 1)


def _digest(pieces: Iterable[bytes]) -> int:
    return sum(int.from_bytes(hashlib.sha256(piece).digest()[:6]) for piece in pieces)


def _folder(node: members.Node, step: int) -> Path:
    return node.folders.data / node.name / "attempts" / str(_attempt(step))


def _count_pieces(folder: Path) -> int:
    return sum(len(leaves_in(file.name)) for file in folder.glob("*"))


class Trainer(members.Node):
    @contextmanager
    def running(self) -> Iterator[None]:
        self.pid, self._keys = os.getpid(), Keyring(self.cluster, Role.TRAINER)
        closing = AsyncExitStack()

        async def connect() -> Stores:
            client = await closing.enter_async_context(Client(self.cluster, self._keys))
            return Stores(self.cluster, client)

        with asyncio.Runner() as self._runner:
            self._stores = self._runner.run(connect())
            yield
            self._runner.run(closing.aclose())

    def prepare(self, step: int) -> None:
        ranks, self._pieces = len(self.plan.having("trainer")), {}
        for number in range(self.member.number, _PIECES // self.plan.narrowed, ranks):
            name = PieceName(_attempt(step), number * PIECES_PER_RANGE)
            coded = [memoryview(os.urandom(_PIECE_BYTES))]
            self._pieces[name] = encode_piece(name, number, coded, self._keys.sign)

    def take_part(self, step: int) -> dict[str, Any]:
        count, called_at = _PIECES // self.plan.narrowed, self.now()

        async def upload() -> float:
            if not self.member.number:
                self._stores.announce(PendingVersion(_attempt(step), None, count))
            pieces = self._pieces.items()
            await map_bounded(pieces, lambda it: self._stores.put(*it), width=_PIECES_AT_ONCE)
            stored_at = self.now()
            await asyncio.sleep(2)  # for the writes to the third store
            return stored_at

        stored_at, digest = self._runner.run(upload()), _digest(self._pieces.values())
        self.mark(step, "sent", called_at=called_at, stored_at=stored_at, digest=digest)
        return {"version": step + 1, "size_bytes": count * _PIECE_BYTES}

    def judge(self, step: int) -> dict[str, Any]:
        return {"is_over": step > self.plan.deltas}


class Store(members.Store):
    def check(self, step: int, version: int) -> None:
        shutil.rmtree(_folder(self, step), ignore_errors=True)


class Relay(members.Relay):
    def take_part(self, step: int) -> dict[str, Any]:
        folder, give_up_at = _folder(self, step), self.now() + _CROSSED_WITHIN_S
        while _count_pieces(folder) < _PIECES // self.plan.narrowed:
            if self.now() > give_up_at:
                raise TimeoutError(f"step {step} has not crossed in {_CROSSED_WITHIN_S} s")
            time.sleep(0.02)
        self._crossed_at = self.now()
        return {}

    def check(self, step: int, version: int) -> None:
        folder = _folder(self, step)
        digest = _digest(piece.read_bytes() for piece in stored(folder.parent, f"{folder.name}/*"))
        self.mark(step, "crossed", crossed_at=self._crossed_at, digest=digest)
        shutil.rmtree(_folder(self, step))


KINDS = members.KINDS | {"trainer": Trainer, "store": Store, "relay": Relay}


def figures(records: Iterable[Record], narrowed: int) -> dict[str, Any]:
    """The first version is on new connections."""
    marks = defaultdict[tuple[str, int], dict[str, dict[str, Any]]](dict)
    for record in records:
        if isinstance(record, Marked):
            marks[record.mark, record.step][record.node] = record.facts

    def said(mark: str, step: int, key: str) -> list[Any]:
        return [facts[key] for facts in marks[mark, step].values()]

    def spent(step: int, role: str, key: str) -> list[float]:
        before, after = marks["before", step], marks["after", step]
        return [after[it][key] - before[it][key] for it in sorted(after) if it.startswith(role)]

    def version(step: int) -> dict[str, Any]:
        called_at = min(said("sent", step, "called_at"))
        size_bytes = _PIECES // narrowed * _PIECE_BYTES
        return {
            "stored_s": max(said("sent", step, "stored_at")) - called_at,
            "crossed_s": max(said("crossed", step, "crossed_at")) - called_at,
            "sent_copies": sum(spent(step, "store", "sent_bytes")) / size_bytes,
        } | {
            f"{role}_{key}": spent(step, role, key)
            for role in ("store", "relay")
            for key in ("cpu_s", "first_thread_cpu_s", "machine_cpu_s", "stolen_s")
        }

    steps = sorted(step for mark, step in marks if mark == "crossed")
    wrong = (
        digest != sum(said("sent", step, "digest"))
        for step in steps
        for digest in said("crossed", step, "digest")
    )
    return {
        "wrongs": {"wrong_copies": sum(wrong)},
        **bare_times(marks),
        "versions": list(map(version, steps)),
    }
