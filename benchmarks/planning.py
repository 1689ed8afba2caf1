"""What the bookkeeping of a large model costs one core, with no weights at all.

    python -m benchmarks.planning --model 1tb

Each row is processor time that holds the loop or the GIL. Where the work is done a span or a piece
at a time, other work goes on in between, so the longest of those calls is given too.
"""

import argparse
import asyncio
import gc
import os
import tempfile
import time
import tracemalloc
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from typing import TypeVar

import numpy as np

from weightrelay.codec.piece import Attempt, PieceName, decode_piece, encode_piece, places_in
from weightrelay.codec.placement import PIECES_PER_RANGE, all_spans, plan_delta_pieces
from weightrelay.local.synth_model import llama_tensors
from weightrelay.protocol.announcements import PendingVersion
from weightrelay.protocol.catchup import Route, Step, trace
from weightrelay.protocol.manifest import Manifest, PieceInfo
from weightrelay.storage.disk import DiskBlobStore
from weightrelay.transfer.assembler import Assembler
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import Layout, Tensor, as_column
from weightrelay.weights.parts import Part, select

T = TypeVar("T")
R = TypeVar("R")

_DELTAS = 20


def expert_tensors(layers: int, experts: int, hidden: int, inner: int) -> list[Tensor]:
    """A mixture of experts in FP8, named as DeepSeek-V3 is."""
    plain: dict[str, tuple[int, ...]] = {"model.norm": (hidden,)}
    plain |= dict.fromkeys(["model.embed_tokens", "lm_head"], (18 * hidden, hidden))
    scaled: dict[str, tuple[int, int]] = {}
    for layer in (f"model.layers.{number}" for number in range(layers)):
        plain |= {f"{layer}.{it}_layernorm": (hidden,) for it in ("input", "post_attention")}
        plain[f"{layer}.mlp.gate"] = experts, hidden
        scaled |= {f"{layer}.self_attn.{it}_proj": (hidden, hidden) for it in "qkvo"}
        for expert in ["shared_experts", *(f"experts.{number}" for number in range(experts))]:
            for kind in ("gate", "up", "down"):
                scaled[f"{layer}.mlp.{expert}.{kind}_proj"] = inner, hidden
    tensors = [Tensor(f"{name}.weight", DTYPES["BF16"], shape) for name, shape in plain.items()]
    for name, (rows, columns) in scaled.items():
        blocks = rows // 128, columns // 128
        tensors.append(Tensor(f"{name}.weight", DTYPES["F8_E4M3"], (rows, columns)))
        tensors.append(Tensor(f"{name}.weight_scale_inv", DTYPES["F32"], blocks))
    return tensors


def experts_part(numbers: Iterable[int]) -> Part:
    """These experts of every layer, and nothing else."""
    return Part.by_name(rf"\.experts\.({'|'.join(map(str, numbers))})\.")


def fetched_share(layout: Layout, part: Part, runs: list[range]) -> float:
    """The weights in the runs that touch a part, as a multiple of the part's own."""
    own = select(part, layout)
    touching = own.touching(dict(enumerate(runs))).values()
    return sum(map(layout.span_bytes, touching)) / own.layout.size_bytes


_MODELS: dict[str, Callable[[], list[Tensor]]] = {
    "141gb": lambda: llama_tensors(80, 8192, 1024, 28672, 128256),
    "1tb": lambda: expert_tensors(61, 384, 7168, 1920),
    "500k": lambda: expert_tensors(82, 1024, 7168, 512),
}


def _each(row: str, work: Callable[[T], R], items: Iterable[T]) -> list[R]:
    results, took_s = [], []
    for item in items:
        began_s = time.process_time()
        results.append(work(item))
        took_s.append(time.process_time() - began_s)
    calls = f"  in {len(took_s):,} calls, of {max(took_s):.3f} s at most" if took_s[1:] else ""
    print(f"{row:52}{sum(took_s):7.3f} s{calls}", flush=True)
    return results


def _once(row: str, work: Callable[[], R]) -> R:
    return _each(row, lambda _: work(), [None])[0]


def _chain(layout: Layout) -> list[Manifest]:
    """A keyframe and its deltas. Every chunk changes in each."""
    chain: list[Manifest] = []
    for version in range(1, _DELTAS + 2):
        runs, step = (
            (plan_delta_pieces(layout), PIECES_PER_RANGE) if chain else (all_spans(layout), 1)
        )
        pieces = [PieceInfo(step * n, len(run), 1000, bytes(32)) for n, run in enumerate(runs)]
        base, hashes = chain[-1].entry if chain else None, os.urandom(32 * layout.chunk_count)
        chain.append(Manifest.make(Attempt(version, 1, 1), base, layout, hashes, pieces, {}))
    return chain


async def _one_version(base: Manifest) -> None:
    layout, attempt = base.layout, Attempt(base.version + 1, 1, 1)
    runs, hashes = plan_delta_pieces(layout), os.urandom(32 * layout.chunk_count)

    def encode(number: int) -> bytes:
        run, name = runs[number], PieceName(attempt, number * PIECES_PER_RANGE)
        own, sizes = hashes[32 * run.start : 32 * run.stop], np.ones(len(run))
        return encode_piece(name, run.start, [bytes(len(run))], sizes_bytes=sizes, hashes=own)

    async def accept(_: Attempt, data: bytes) -> None:
        assembled.append(Manifest(data).entry)

    sealed = _each("Each version: framing the pieces", encode, range(len(runs)))
    pieces = _each("Each version: opening them", decode_piece, sealed)
    _each(
        "Each version: finding their codings", lambda p: places_in([p], as_column(p.span)), pieces
    )
    infos = [PieceInfo.of(p.name.index, p.span, it) for p, it in zip(pieces, sealed, strict=True)]
    made = _once(
        "Each version: making the manifest",
        lambda: Manifest.make(attempt, base.entry, layout, hashes, infos, {}),
    )
    entry = _once("Each version: opening it", lambda: Manifest(made.encoded).entry)
    assembled: list[object] = []
    assembler = Assembler({base.attempt: base}.get, accept)
    assembler.begin(pending := PendingVersion(attempt, base.attempt, seal=made.seal))
    _each("Each version: noting the pieces' hashes", assembler.take_piece, pieces)
    assembler.take_seal(pending)
    began_s = time.process_time()
    await assembler.finish_one()
    print(f"{'Each version: assembling and opening it':52}{time.process_time() - began_s:7.3f} s")
    assert assembled == [entry]
    print(f"The manifest has {len(made.encoded):,} bytes, and its seal {len(made.seal)}.")


def _look_for_missing(steps: list[Step]) -> None:
    with tempfile.TemporaryDirectory() as folder:
        blobs = DiskBlobStore(Path(folder), 1 << 40, durable=False)
        for step in steps[:2]:
            blobs.put(step.manifest.attempt, b"")
            for name in step.pieces():
                blobs.files.path(name).touch()
        missing = _each(
            "Each commit: what the chain lacks",
            blobs.missing_items,
            steps[:1] + steps[1:2] * _DELTAS,
        )
        assert not any(missing)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", choices=_MODELS, default="1tb")
    tensors = _MODELS[parser.parse_args().model]()
    layout = _once("A new layout: making it", lambda: Layout(tensors))
    runs = _once("A new layout: its ranges", lambda: plan_delta_pieces(layout))
    spans = _once("A new layout: its spans", lambda: all_spans(layout))
    encoded = [manifest.encoded for manifest in _chain(layout)]
    _once("A new layout: opening its first manifest", lambda: Manifest(encoded[0]))
    tracemalloc.start()
    steps = [Step(Manifest(each)) for each in encoded]
    assert all(step.piece_chunks for step in steps)
    open_bytes = tracemalloc.get_traced_memory()[0] + sum(map(len, encoded))
    tracemalloc.stop()
    head = steps[-1].manifest
    asyncio.run(_one_version(head))
    for row, route in (
        ("Each join: planning a snapshot", Route(None, (Step(head, compacted=True),))),
        ("Each compaction: planning a chain of 21", Route(None, tuple(steps))),
    ):
        plan = partial(_count_moves, route, head.layout)
        assert set(_each(row, plan, head.spans)) == {len(route.steps)}
    _look_for_missing(steps)
    _once("A full garbage collection", gc.collect)
    print(
        f"{layout.size_bytes / 1e9:,.0f} GB in {len(layout.tensors):,} tensors,"
        f" {layout.chunk_count:,} chunks, {len(runs):,} ranges and {len(spans):,} spans."
        f" {len(steps)} open manifests take {open_bytes / 1e6:,.0f} MB."
    )
    parts = {"layers 5/12": Part(5, 12), "attention": Part.by_name("self_attn")}
    for name, part in (parts | {"experts 24 to 47": experts_part(range(24, 48))}).items():
        if part.tensors(layout):
            print(f"A host of {name} fetches {fetched_share(layout, part, runs):.3f} times that.")


def _count_moves(route: Route, layout: Layout, span: range) -> int:
    return len(trace(route, layout, span).moves)


if __name__ == "__main__":
    main()
