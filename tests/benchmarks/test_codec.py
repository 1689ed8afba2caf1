import sys
from pathlib import Path

import msgspec
import numpy as np
import pytest
from safetensors.numpy import save_file

from benchmarks.alternatives.planes import Coded, Words
from benchmarks.codec.__main__ import main
from benchmarks.codec.coders import Baseline, Coder
from benchmarks.codec.pairs import synthetic_pair
from benchmarks.codec.race import WrongBytes, race
from benchmarks.codec.results import INDEX, OURS, Results
from weightrelay.local.synth import Synth
from weightrelay.local.synth_model import Precision


def test_a_tiny_run_needs_nothing_of_the_bench_extra(
    tmp_path: Path, capsys: pytest.CaptureFixture[str], monkeypatch: pytest.MonkeyPatch
) -> None:
    for package in ("zipnn", "fireworks_delta_compression", "matplotlib"):
        monkeypatch.setitem(sys.modules, package, None)
    synth = Synth(400_000, changed=0.03, seed=1, precision=Precision.BF16)
    for step in (8, 9, 10):
        save_file(synth.tensors, tmp_path / f"step-{step}.safetensors")
        synth.step()
    output = tmp_path / "codec.json"

    main(folder=tmp_path, changed=[0.03, 0.8], size="1MB", losers=True, seed=1, output=output)

    deltas = msgspec.json.decode(output.read_bytes(), type=Results).deltas
    names = ["synth 3%", "synth 80%", "step-9 to step-10", "step-8 to step-10"]
    assert [delta.name for delta in deltas] == names
    for delta in deltas:
        assert delta.scores[INDEX].size_bytes == 6 * delta.changes
        assert delta.our_bytes == pytest.approx(delta.scores[OURS].size_bytes, rel=0.01)
    printed = capsys.readouterr().out
    assert "ZipNN is not installed" in printed
    assert "arc_v3 is not installed" in printed
    assert "matplotlib is not installed" in printed
    assert len(printed[printed.index("Targets") :]) <= 1800


def test_a_coder_that_leaves_one_word_alone_is_caught() -> None:
    class Careless(Baseline):
        def apply(self, coded: Coded, base: Words | None, out: Words) -> None:
            last = out[-1]
            super().apply(coded, base, out)
            out[-1] = last

    with pytest.raises(WrongBytes):
        race(
            synthetic_pair(200_000, 0.001, seed=1),
            [Careless()],
            keyframe=False,
            in_place=False,
            rounds=1,
        )


@pytest.mark.parametrize("in_place", [False, True])
def test_a_coder_that_asks_for_shapes_gets_each_tensor_in_its_own(in_place: bool) -> None:
    seen = []

    class Shaped(Coder):
        name = "shaped"
        whole_tensors = shaped = True

        def encode(self, new: Words, base: Words | None) -> Coded:
            assert base is not None
            seen.append(new.shape)
            return [(new ^ base).tobytes()]

        def apply(self, coded: Coded, base: Words | None, out: Words) -> None:
            assert base is not None
            out[:] = base ^ np.frombuffer(coded[0], np.uint16).reshape(out.shape)

    pair = synthetic_pair(200_000, 0.03, seed=1).repeated(2)
    race(pair, [Shaped()], keyframe=False, in_place=in_place, rounds=1)

    assert sorted(seen) == sorted(pair.shapes)
    assert any(len(shape) == 2 for shape in seen)
