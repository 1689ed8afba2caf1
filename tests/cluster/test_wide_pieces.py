"""A large model's deltas have pieces of several spans. Here a small one is cut that way."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.cluster.kit import QUICK, Train, cli, files_of
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.codec.piece import MAX_SPAN_BYTES, decode_piece
from weightrelay.local.synth_model import model_layout
from weightrelay.protocol.placement import deal


def test_at_140_gb_a_delta_has_an_eighth_of_a_keyframes_pieces() -> None:
    layout = model_layout(140_000_000_000)
    pieces, spans = deal(layout).chunks.values(), deal(layout).spans
    assert [index for piece in pieces for index in piece] == list(range(layout.chunk_count))
    assert len(spans) / 8.1 < len(pieces) < len(spans) / 7.5


def test_wide_pieces_are_streamed_chained_compacted_and_exported(
    launch: Launch, train: Train, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    monkeypatch.setattr("weightrelay.protocol.placement.range_bytes", lambda _: 22 << 20)
    monkeypatch.setattr("weightrelay.protocol.placement._LEAST_DENSE_BYTES", 22 << 20)
    monkeypatch.setattr("weightrelay.codec.piece._CUT_SHARE", 1.0)  # These ranges are oversized.
    local = launch(workers=2, settings=replace(QUICK, keyframe_every=4))
    trainer = train(local, size_bytes=275_000_000)
    trainer.assert_served(trainer.publish(2).number)
    pieces = [decode_piece(it.read_bytes()) for it in files_of(local, "us-relay-1", 2, "p*")]
    wide = [it for it in pieces if trainer.synth.layout.span_bytes(it.span) > MAX_SPAN_BYTES]
    assert len(pieces) <= 16 and len(wide) >= 2
    local.pause("us-worker-1")
    trainer.publish(4)
    local.resume("us-worker-1")
    wait_until(lambda: len(files_of(local, "us-relay-1", "*", "k*")) > len(pieces))
    trainer.restart()
    version = trainer.publish()
    assert not version.keyframe
    trainer.assert_served(version.number)
    path = tmp_path / "head.safetensors"
    assert cli("export", "--config", local.config_path, "-o", path).returncode == 0
    assert path.read_bytes().endswith(trainer.history[version.number].tobytes())
