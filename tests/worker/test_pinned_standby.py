"""A worker hashes a delta while pins keep it from its standby buffer, and later only decodes it."""

import asyncio
from collections.abc import Callable
from pathlib import Path
from unittest.mock import MagicMock, Mock

import numpy as np
import pytest

from tests.codec.test_patch import Model
from weightrelay.codec.isa import Isa, use_isa
from weightrelay.codec.piece import Attempt, PieceName, decode_piece, encode_piece
from weightrelay.codec.placement import all_spans
from weightrelay.codec.tables import encode_rows, foresee_rows, hash_rows, restore_rows
from weightrelay.config import Settings
from weightrelay.local.synth import Synth
from weightrelay.protocol.announcements import ItemSet
from weightrelay.weights.parts import WHOLE
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.building import passes
from weightrelay.worker.building.pre_applier import PreApplier
from weightrelay.worker.swarm.cache import Cache, Cached
from weightrelay.worker.swarm.pending import PendingVersions


@pytest.mark.parametrize("name", ["BF16", "F8_E4M3", "F32"])
def test_a_row_gets_its_foreseen_hash_only_if_it_has_the_foreseen_bytes(name: str) -> None:
    synth = Synth(4 << 20, 0.03, seed=1)
    base = synth.data[-(5 << 19) - 12 :].tobytes()
    synth.step()
    model = Model(name, [base, synth.data[-len(base) :].tobytes()])
    dtypes, rotten = model.layout.chunk_dtypes, bytearray(base)
    rotten[0] ^= 1
    try:
        for isa in Isa:
            use_isa(isa)
            foreseen = foresee_rows(model.links, model.places(base), dtypes)
            assert np.array_equal(foreseen.hashes, hash_rows(model.places(model.new)))
            out = model.places(written := bytearray(len(base)))
            made = restore_rows(model.links, model.places(base), out, dtypes, foreseen)
            assert written == model.new and np.array_equal(made.hashes, foreseen.hashes)
            made = restore_rows(model.links, model.places(rotten), out, dtypes, foreseen)
            assert made.hashes.any(axis=1).tolist() == [False, True, True]
    finally:
        use_isa()


def test_pieces_that_come_while_it_is_pinned_are_not_hashed_again(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    synth = Synth(40 << 20, 0.03, seed=1)
    layout, base = synth.layout, synth.data.tobytes()
    synth.step()
    first, second = Attempt(2, 1, 7), Attempt(3, 1, 7)
    monkeypatch.setattr(passes, "decode_rows", Mock(side_effect=AssertionError))

    async def until(condition: Callable[[], object]) -> None:
        async with asyncio.timeout(60):
            while not condition():
                await asyncio.sleep(0.01)

    async def play() -> None:
        buffers, pins = Buffers(tmp_path, Settings()), []
        for version in (1, 2):
            active = await buffers.claim_standby(layout)
            active.take_pages(active.contents.all_rows)
            active.data[:] = base
            buffers.stage(Mock(version=version, layout=layout, attempt=first), 0.0)
            buffers.swap()
            pins.append(buffers.pin())
        cache, held = Cache(ItemSet(), buffers, Mock(), Mock()), ItemSet()
        pending = PendingVersions(Mock(), buffers, cache, held, Mock(), Mock(), WHOLE, MagicMock())
        vars(pending).update(live=lambda: [Mock(attempt=second, base=first)])
        work = passes.Passes(2)
        following = asyncio.create_task(
            PreApplier(Mock(pending=pending), buffers, work).follow_pending()
        )
        contents, standby = active.contents, pins[0].buffer
        new = contents.places(contents.all_rows)._replace(buffers=[synth.data])
        for index, span in enumerate(spans := all_spans(layout)):
            old = contents.places(rows := slice(span.start, span.stop))
            dtypes = layout.chunk_dtypes[rows]
            body, sizes = encode_rows(old._replace(buffers=[synth.data]), old, dtypes)
            name = PieceName(second, index)
            data = encode_piece(name, span.start, [body], sizes_bytes=sizes)
            cache.put(name, Cached(data, decode_piece(data)))
        await until(lambda: len(work.foreseen) == len(spans))
        assert standby.data == base
        pins[0].release()
        await until(lambda: np.array_equal(standby.contents.hashes, hash_rows(new)))
        assert standby.data == synth.data.data
        following.cancel()

    asyncio.run(play())
