"""What each machine writes down. Every `at` is by that machine's own clock."""

from collections.abc import Iterator
from itertools import islice
from pathlib import Path
from typing import Any

import msgspec
from blake3 import blake3

from weightrelay import Version
from weightrelay.worker.attachment import Tensors
from weightrelay.worker.standin import generate

PROMPTS = [f"prompt {number}" for number in range(4)]
TOKENS = 4
LONG_PROMPT, LONG_TOKENS = "long", 32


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
    address: str = ""  # as its peers' kernels name it


class Answered(msgspec.Struct, frozen=True, tag=True):
    """An answer that differs from the last to the same prompt. So the rest were the same."""

    node: str
    at: float
    prompt: str
    version: int
    hash: str
    tokens: list[int]


class Spell(msgspec.Struct, tag=True):
    """Short rollouts in a row that had the same outcome. The times are those of their sending."""

    node: str
    outcome: str  # answered, refused or failed
    version: int | None
    reason: str | None  # of the first
    first_at: float
    last_at: float
    count: int


class Long(msgspec.Struct, frozen=True, tag=True):
    """The answer to a long rollout."""

    node: str
    at: float
    version: int
    hash: str
    tokens: list[int]
    finished: bool


class Checked(msgspec.Struct, frozen=True, tag=True):
    """A worker's whole buffer."""

    node: str
    version: int
    digest: str
    offset: Offset
    received_bytes: dict[str, int]  # by sender, since the last check


class Counted(msgspec.Struct, frozen=True, tag=True):
    node: str
    at: float
    totals: dict[str, float]


class Digested(msgspec.Struct, frozen=True, tag=True):
    """What a rank gave `publish`, or what a host then served: see `large.digests`."""

    node: str
    step: int
    version: int | None  # as a host's pin named it
    digests: dict[str, int]


class Marked(msgspec.Struct, frozen=True, tag=True):
    """What one member of a large run noted in one step. Its times are by the common clock."""

    node: str
    step: int
    mark: str
    facts: dict[str, Any]


Record = (
    Published | Called | Started | Answered | Spell | Long | Checked | Counted | Digested | Marked
)


def append(path: Path, record: Record) -> None:
    with path.open("ab") as file:
        file.write(msgspec.json.encode(record) + b"\n")


def read_all(folder: Path) -> Iterator[Record]:
    decoder = msgspec.json.Decoder(Record)
    for path in sorted(folder.rglob("*.jsonl")):
        whole_lines, _, _ = path.read_bytes().rpartition(b"\n")
        yield from decoder.decode_lines(whole_lines)


def tokens_of(data: memoryview) -> dict[str, list[int]]:
    counts = dict.fromkeys(PROMPTS, TOKENS) | {LONG_PROMPT: LONG_TOKENS}
    return {prompt: list(islice(generate(data, prompt), n)) for prompt, n in counts.items()}


def digest_of(tensors: Tensors) -> str:
    """Of every byte, without the system's own chunks or hashes."""
    digest = blake3()
    for name in sorted(tensors):
        digest.update(tensors[name].reshape(-1).view("u1").data)
    return digest.hexdigest(16)
