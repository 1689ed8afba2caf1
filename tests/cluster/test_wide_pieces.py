"""A large model's deltas have pieces of several spans. Here a small one is cut that way."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.cluster.kit import QUICK, Train, cli, files_of
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.codec.placement import all_spans, plan_delta_pieces
from weightrelay.local.synth_model import model_layout
from weightrelay.weights.layout import Layout


def in_halves(layout: Layout) -> list[range]:
    spans = all_spans(layout)
    middle = spans[len(spans) // 2].start
    return [range(spans[0].start, middle), range(middle, spans[-1].stop)]


def test_at_140_gb_a_delta_has_an_eighth_of_a_keyframes_pieces() -> None:
    layout = model_layout(140_000_000_000)
    pieces = plan_delta_pieces(layout)
    assert [index for piece in pieces for index in piece] == list(range(layout.chunk_count))
    assert len(all_spans(layout)) / 8.1 < len(pieces) < len(all_spans(layout)) / 7.5


def test_wide_pieces_are_streamed_chained_compacted_and_exported(
    launch: Launch, train: Train, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    monkeypatch.setattr("weightrelay.publisher.ranks.ownership.plan_delta_pieces", in_halves)
    monkeypatch.setattr(
        "weightrelay.codec.placement._CUT_SHARE", 1.0
    )  # These ranges are oversized.
    local = launch(workers=2, settings=replace(QUICK, keyframe_every=4))
    trainer = train(local, size_bytes=40_000_000)
    trainer.assert_served(trainer.publish(2).number)
    assert len(files_of(local, "us-relay-1", 2, "p*")) <= 2
    local.pause("us-worker-1")
    trainer.publish(4)
    local.resume("us-worker-1")
    wait_until(lambda: len(files_of(local, "us-relay-1", "*", "k*")) > 2)
    trainer.restart()
    version = trainer.publish()
    assert not version.keyframe
    trainer.assert_served(version.number)
    path = tmp_path / "head.safetensors"
    assert cli("export", "--config", local.config_path, "-o", path).returncode == 0
    assert path.read_bytes().endswith(trainer.history[version.number].tobytes())
