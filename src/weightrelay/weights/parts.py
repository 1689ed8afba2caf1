"""Which tensors a host holds, when a model is served across several.

A part is a rule, and not a list of names, so that it still applies when the layout changes. Every
part also holds the model's small files.
"""

import re
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from functools import cached_property, lru_cache
from itertools import pairwise
from operator import attrgetter

import numpy as np

from weightrelay.errors import BadConfig
from weightrelay.weights.layout import Chunk, Layout, Tensor, layer_of

MAX_PARTS = 1024
MAX_PATTERN_LENGTH = 1000

# These are matched against a name with a dot before it.
_EMBEDDING = re.compile(
    r"\.(embed|embed_tokens|embed_in|embed_positions|embeddings?|\w+_embeddings|wte|wpe)\."
)
_FINAL_NORM = re.compile(r"\.(norm|norm_f|ln_f|final_\w*norm)\.")
_HEAD = re.compile(r"\.(lm_head|embed_out)\.|^\.(head|output|score)\.")


@dataclass(frozen=True, slots=True)
class Part:
    """The tensors whose names contain a match of `pattern`, or else pipeline stage `number` of
    `count`. By default, the whole model."""

    number: int = 1
    count: int = 1
    pattern: str | None = None

    @classmethod
    def by_layer(cls, fraction: str) -> "Part":
        match = re.fullmatch(r"([0-9]{1,4})/([0-9]{1,4})", fraction)
        if not match or not 1 <= int(match[1]) <= int(match[2]) <= MAX_PARTS:
            raise BadConfig(f"give the part as I/N, with I from 1 to N, and not {fraction[:40]!r}")
        return cls(int(match[1]), int(match[2]))

    @classmethod
    def by_name(cls, pattern: str) -> "Part":
        if len(pattern) > MAX_PATTERN_LENGTH:
            raise BadConfig(f"shorten the tensors' pattern to {MAX_PATTERN_LENGTH} characters")
        try:
            re.compile(pattern)
        except (re.error, ValueError, OverflowError, RecursionError) as error:
            raise BadConfig(f"fix the tensors' pattern {pattern!r}: {error}") from None
        return cls(pattern=pattern)

    @classmethod
    def parse(cls, name: str) -> "Part":
        """The inverse of `str`. A pattern from another node may cost any time to compile or to
        match, so it stays text: each host runs only its own, and tells the first what it holds."""
        return cls(pattern=name[1:]) if name.startswith("~") else cls.by_layer(name)

    def __str__(self) -> str:
        return f"{self.number}/{self.count}" if self.pattern is None else f"~{self.pattern}"

    @property
    def pipeline(self) -> list["Part"]:
        """All the stages, if this is one."""
        return [Part(n + 1, self.count) for n in range(self.count)] if self.pattern is None else []

    def goes_with(self, other: "Part") -> bool:
        """A replica's parts are all of one kind: stages of one pipeline, or patterns."""
        return (self.count, self.pattern is None) == (other.count, other.pattern is None)

    def tensors(self, layout: Layout) -> tuple[Tensor, ...]:
        """In the layout's order."""
        if self.pattern is not None:
            search = re.compile(self.pattern).search
            return tuple(t for t in layout.tensors if t.is_file or search(t.name))
        if self.count == 1:
            return layout.tensors
        places = _places(layout.weights)
        elsewhere = set(places.of_stage(WHOLE)).difference(places.of_stage(self))
        return tuple(tensor for tensor in layout.tensors if tensor.name not in elsewhere)

    def layers(self, layer_count: int) -> range:
        """As vLLM deals them: the last stage has the head, so the stages before it take the
        layers that are left over, the latest first."""
        each, left_over = divmod(layer_count, self.count)
        sizes = [each + (1 <= self.count - n <= left_over) for n in range(1, self.count + 1)]
        return range(sum(sizes[: self.number - 1]), sum(sizes[: self.number]))


WHOLE = Part()


class Selection:
    """What a part holds of one layout. Chunks keep the indexes that they have in the whole, since
    manifests and pieces use those. Work on it takes time in proportion to the part."""

    def __init__(self, part: Part, whole: Layout) -> None:
        tensors = part.tensors(whole)
        self.part, self.whole = part, whole
        self.layout = whole if len(tensors) == len(whole.tensors) else Layout(tensors)
        self.runs: list[range] = []  # of chunks, in order, and each as long as it can be
        for chunks in filter(None, (whole.chunks_of(tensor.name) for tensor in tensors)):
            is_next = self.runs and self.runs[-1].stop == chunks.start
            self.runs.append(range((self.runs.pop() if is_next else chunks).start, chunks.stop))
        self._stops = [run.stop for run in self.runs]

    @cached_property
    def bitmap(self) -> bytes:
        """Which of the whole's weights it has, in their order."""
        own = self.layout.numbers
        is_own = np.fromiter((name in own for name in self.whole.weights.numbers), bool)
        return np.packbits(is_own).tobytes()

    def clip(self, span: range) -> list[range]:
        """The runs of its own chunks among these."""
        runs, position = [], bisect_right(self._stops, span.start)
        while position < len(self.runs) and (run := self.runs[position]).start < span.stop:
            runs.append(range(max(run.start, span.start), min(run.stop, span.stop)))
            position += 1
        return runs

    def chunks(self, span: range) -> list[Chunk]:
        """Its own, among these."""
        return [
            chunk for run in self.clip(span) for chunk in self.whole.chunks[run.start : run.stop]
        ]

    def touching(self, spans: Mapping[int, range]) -> dict[int, range]:
        """Those that have one of its chunks. They must be in order, and leave no chunk out."""
        numbers, stops = list(spans), list(map(attrgetter("stop"), spans.values()))
        found: dict[int, range] = {}
        for run in self.runs:
            position = bisect_right(stops, run.start)
            while position < len(numbers) and (span := spans[numbers[position]]).start < run.stop:
                found[numbers[position]] = span
                position += 1
        return found

    def takes_over_from_others(self, earlier: "Selection") -> bool:
        """Whether it has a tensor that was in another part before the layout changed."""
        if earlier.whole == self.whole:
            return False
        was_elsewhere = earlier.whole.starts_bytes.keys() - earlier.layout.starts_bytes.keys()
        return not was_elsewhere.isdisjoint(self.layout.starts_bytes)


@lru_cache(maxsize=4)
def select(part: Part, whole: Layout) -> Selection:
    return Selection(part, whole)


def left_out(bitmaps: Iterable[bytes], layout: Layout) -> str | None:
    """Names a tensor that is in none of these selections."""
    tensors = layout.weights.tensors
    held = np.zeros(len(tensors), np.uint8)
    for bitmap in filter(None, bitmaps):
        held |= np.unpackbits(np.frombuffer(bitmap, np.uint8), count=len(tensors))
    names = [tensors[number].name for number in np.flatnonzero(held == 0)[:2]]
    others = " and others" if names[1:] else ""
    return f"no part holds tensor {names[0]!r}{others}" if names else None


@dataclass(frozen=True)
class _Places:
    """The names of the tensors that only some stages hold. One that is not recognised, such as a
    vision tower's, goes to every stage."""

    layers: list[list[str]]
    embeddings: list[str]
    norms: list[str]
    heads: list[str]

    def of_stage(self, stage: Part) -> Iterator[str]:
        is_last = stage.number == stage.count
        if stage.number == 1 or (is_last and not self.heads):  # With no head, it is tied.
            yield from self.embeddings
        for index in stage.layers(len(self.layers)):
            yield from self.layers[index]
        if is_last:
            yield from self.norms + self.heads


@lru_cache(maxsize=2)
def _places(weights: Layout) -> _Places:
    """A multimodal model has several stacks of layers. The largest is the one that is dealt."""
    stacks: dict[str, dict[int, list[str]]] = defaultdict(lambda: defaultdict(list))
    sizes_bytes, outer = Counter[str](), list[str]()
    for name, (start, end) in zip(
        weights.numbers, pairwise(weights.tensor_edges_bytes.tolist()), strict=True
    ):
        if (layer := layer_of(name)) is None:
            outer.append(name)
        else:
            stack = f".{name}".partition(f".{layer}.")[0]  # as in `.model.layers`
            stacks[stack][layer].append(name)
            sizes_bytes[stack] += end - start
    largest = max(sizes_bytes, key=sizes_bytes.__getitem__, default="")
    layers = [names for _, names in sorted(stacks[largest].items())]
    return _Places(
        layers, *(_beside(largest, it, outer) for it in (_EMBEDDING, _FINAL_NORM, _HEAD))
    )


def _beside(stack: str, kind: re.Pattern[str], names: list[str]) -> list[str]:
    """Those of this kind in a module that contains the stack. A vision tower has embeddings and
    norms too, and the first stage can't run it without them."""
    found = ((name, kind.search(f".{name}")) for name in names)
    return [
        name for name, it in found if it and f"{stack}.".startswith(it.string[: it.start() + 1])
    ]
