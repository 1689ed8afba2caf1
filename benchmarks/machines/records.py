"""What each machine writes down. Every `at` is by that machine's own clock."""

from collections.abc import Iterator
from itertools import islice
from pathlib import Path

import msgspec
from blake3 import blake3

from weightrelay import Version
from weightrelay.worker.attachment import Tensors
from weightrelay.worker.standin import generate

PROMPTS = [f"prompt {number}" for number in range(4)]
TOKENS = 4


class Offset(msgspec.Struct, frozen=True):
    """Add it to a machine's time to get the common clock's."""

    seconds: float
    error_s: float


class Published(msgspec.Struct, frozen=True, tag=True):
    version: int
    hash: str
    digest: str
    tokens: dict[str, list[int]]  # by prompt
    model_bytes: int
    size_bytes: int
    changed: float | None
    called_at: float
    returned_at: float
    offset: Offset


class Called(msgspec.Struct, frozen=True, tag=True):
    """One rank's `publish`, which gave a version or an error."""

    step: int
    rank: int
    ranks: int
    machines: int
    version: Version | None
    error: str | None
    called_at: float
    returned_at: float
    offset: Offset


class Started(msgspec.Struct, frozen=True, tag=True):
    """A worker's watcher, which is started together with it."""

    node: str
    at: float


class Answered(msgspec.Struct, frozen=True, tag=True):
    """An answer that differs from the last to the same prompt. So the rest were the same."""

    node: str
    at: float
    prompt: str
    version: int
    hash: str
    tokens: list[int]


class Checked(msgspec.Struct, frozen=True, tag=True):
    """A worker's whole buffer, and what has happened since the last check."""

    node: str
    version: int
    digest: str
    offset: Offset
    rollouts: dict[str, int]  # by outcome
    received_bytes: dict[str, int]  # by feeder, on connections that are still open


class Counted(msgspec.Struct, frozen=True, tag=True):
    node: str
    at: float
    totals: dict[str, float]


Record = Published | Called | Started | Answered | Checked | Counted


def append(path: Path, record: Record) -> None:
    with path.open("ab") as file:
        file.write(msgspec.json.encode(record) + b"\n")


def read_all(folder: Path) -> Iterator[Record]:
    decoder = msgspec.json.Decoder(Record)
    for path in sorted(folder.rglob("*.jsonl")):
        whole_lines, _, _ = path.read_bytes().rpartition(b"\n")
        yield from decoder.decode_lines(whole_lines)


def tokens_of(data: memoryview) -> dict[str, list[int]]:
    return {prompt: list(islice(generate(data, prompt), TOKENS)) for prompt in PROMPTS}


def digest_of(tensors: Tensors) -> str:
    """Of every byte, without the system's own chunks or hashes."""
    digest = blake3()
    for name in sorted(tensors):
        digest.update(tensors[name].reshape(-1).view("u1").data)
    return digest.hexdigest(16)
