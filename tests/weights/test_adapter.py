import json
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from safetensors.numpy import load_file

from weightrelay.errors import BadWeights
from weightrelay.weights import adapter
from weightrelay.weights.adapter import CONFIG_TENSOR, PREFIX, Adapter
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.hashing import hash_chunk, hash_weights
from weightrelay.weights.layout import Layout, Tensor

Arrays = dict[str, Any]
BASE: Arrays = {"up.weight": np.arange(6, dtype="f2").reshape(3, 2), "norm": np.ones(1 << 19, "f4")}
FACTORS: Arrays = {
    f"{PREFIX}up.lora_A.weight": np.full((1, 2), 2, "f4"),
    f"{PREFIX}up.lora_B.weight": np.full((3, 1), 3, "f4"),
}


def configured(**settings: object) -> Arrays:
    text = json.dumps({"peft_type": "LORA", "r": 4, "lora_alpha": 8} | settings).encode()
    return {CONFIG_TENSOR: np.frombuffer(adapter.padded(text), "u1")}


def version(arrays: Arrays) -> tuple[Layout, memoryview]:
    dtypes = {it.array_name: it for it in DTYPES.values()}
    layout = Layout(Tensor(name, dtypes[it.dtype.name], it.shape) for name, it in arrays.items())
    return layout, memoryview(b"".join(arrays[it.name].tobytes() for it in layout.tensors))


def adapter_in(arrays: Arrays) -> Adapter:
    found = Adapter.of(*version(arrays))
    assert found
    return found


def chunk_hashes(layout: Layout, data: memoryview) -> bytes:
    return b"".join(hash_chunk(data[chunk.in_data]) for chunk in layout.chunks)


def test_an_adapter_is_written_as_peft_saves_it(tmp_path: Path) -> None:
    assert Adapter.of(*version(BASE)) is None
    adapter_in(BASE | FACTORS | configured()).write(tmp_path)
    np.testing.assert_equal(load_file(tmp_path / "adapter_model.safetensors"), FACTORS)
    assert json.loads((tmp_path / "adapter_config.json").read_text())["lora_alpha"] == 8


@pytest.mark.parametrize(
    ("arrays", "reason"),
    [
        (BASE | FACTORS, "no adapter's configuration"),
        (BASE | configured(), "only a part"),
        (FACTORS | configured(), "only a part"),
        (BASE | FACTORS | configured(peft_type="IA3"), "IA3"),
        (BASE | FACTORS | configured(r=None), "malformed"),
        (BASE | FACTORS | configured(init_lora_weights="pissa"), "pissa"),
        (BASE | FACTORS | configured(alora_invocation_tokens=[8]), "alora_invocation_tokens"),
        (BASE | FACTORS | configured(use_a_future_variant=True), "use_a_future_variant"),
    ],
)
def test_half_an_adapter_is_never_taken_for_none(arrays: Arrays, reason: str) -> None:
    with pytest.raises(BadWeights, match=reason):
        Adapter.of(*version(arrays))


def test_each_layer_has_the_rank_and_scale_that_peft_gives_it() -> None:
    settings = {"use_rslora": True, "rank_pattern": {"up": 16}, "alpha_pattern": {r"1\.up": 2}}
    lora = adapter_in(BASE | FACTORS | configured(**settings))
    lora.check_is_plain("an engine")
    assert (lora.layers, lora.most_rank) == (["up"], 16)
    scales = [lora.rank_and_scale(path) for path in ("0.setup", "0.up", "1.up")]
    assert scales == [(4, 4.0), (16, 2.0), (16, 0.5)]


@pytest.mark.parametrize(
    "more",
    [configured(use_dora=True), configured(of_next_year=1), {f"{PREFIX}head.weight": np.ones(1)}],
)
def test_what_is_not_known_to_be_plain_is_not(more: Arrays) -> None:
    with pytest.raises(BadWeights, match="only plain LoRA"):
        adapter_in(BASE | FACTORS | configured() | more).check_is_plain("an engine")


def test_the_base_has_the_hash_that_it_would_have_alone() -> None:
    alone = hash_weights(version(BASE)[0], chunk_hashes(*version(BASE)))
    layout, data = version(BASE | FACTORS | configured())
    assert adapter.base_hash(layout, chunk_hashes(layout, data)) == alone
    assert adapter.base_hash_of_data(layout, data) == alone
    rotten = BASE | {"up.weight": BASE["up.weight"] + 1}
    assert adapter.base_hash_of_data(*version(rotten | FACTORS | configured())) != alone
