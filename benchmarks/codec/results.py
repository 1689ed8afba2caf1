"""What is kept of a run. A speed is in GB of weights a second."""

from msgspec import Struct

from weightrelay.codec.isa import Isa

OURS = "weightrelay"
BASELINE = "our baseline"
XOR = "XOR + zstd-1"
GAPS = "gaps + values + zstd-1"
INDEX = "index + value"
ZIPNN = "ZipNN"
ARC_SMALLEST = "arc_v3, smallest"
ARC_QUICKEST = "arc_v3, quickest"
ZSTD = "zstd-1"


def ours_on(isa: Isa) -> str:
    return f"{OURS}, {'portable' if isa is Isa.PORTABLE else isa.name}"


class Score(Struct, frozen=True):
    """One coder without hashing. Its speeds are for a second of processor time."""

    size_bytes: int
    encode_gb_s: float
    apply_gb_s: float


class Delta(Struct, frozen=True):
    name: str
    asked: float | None  # of synth; None for real weights
    raw_bytes: int
    changes: int
    entropy_bytes: float
    net_file_bytes: int | None
    scores: dict[str, Score]

    @property
    def changed(self) -> float:
        return 2 * self.changes / self.raw_bytes

    @property
    def our_bytes(self) -> int:
        return self.net_file_bytes or self.scores[OURS].size_bytes

    def bits_per_change(self, size_bytes: float) -> float:
        return 8 * size_bytes / self.changes


class Keyframe(Struct, frozen=True):
    name: str
    raw_bytes: int
    scores: dict[str, Score]


class Scaling(Struct, frozen=True):
    name: str
    raw_bytes: int
    gb_s: dict[str, dict[int, float]]  # by job, then by the number of threads


class Machine(Struct, frozen=True):
    platform: str
    cores: int | None
    isa: str
    load_at_start: float


class Results(Struct):
    machine: Machine
    seed: int
    in_place: bool  # whether deltas overwrote their base
    deltas: list[Delta] = []
    keyframes: list[Keyframe] = []
    scaling: Scaling | None = None
