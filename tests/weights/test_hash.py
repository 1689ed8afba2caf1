import json
from pathlib import Path

import pytest

from tests.weights.files import Tensors, write_tensors
from weightrelay.errors import Corrupt
from weightrelay.files.deltafile import hash_files
from weightrelay.weights.layout import CHUNK_BYTES

A = ("BF16", [2, 2], bytes(8))
B = ("U8", [CHUNK_BYTES + 1], bytes(CHUNK_BYTES + 1))


def test_the_hash_ignores_order_metadata_and_sharding(tmp_path: Path) -> None:
    expected = hash_files(write_tensors(tmp_path / "one", {"a": A, "b": B}))
    assert hash_files(write_tensors(tmp_path / "two", {"b": B, "a": A}, step="1")) == expected
    write_tensors(tmp_path / "model-1-of-2.safetensors", {"b": B})
    with pytest.raises(Corrupt, match="without their index"):
        hash_files(tmp_path)
    write_tensors(tmp_path / "model-2-of-2.safetensors", {"a": A})
    index = tmp_path / "model.safetensors.index.json"
    shards = {"b": "model-1-of-2.safetensors", "a": "model-2-of-2.safetensors"}
    index.write_text(json.dumps({"weight_map": shards}))
    assert hash_files(tmp_path) == expected

    write_tensors(tmp_path / "consolidated.safetensors", {"a": A, "b": B})
    assert hash_files(tmp_path) == expected
    index.write_text(json.dumps({"weight_map": shards | {"a": "consolidated.safetensors"}}))
    with pytest.raises(Corrupt, match="is in both"):
        hash_files(tmp_path)


def test_the_hash_covers_names_dtypes_shapes_and_every_bit(tmp_path: Path) -> None:
    models: list[Tensors] = [
        {"a": A, "b": B},
        {"c": A, "b": B},
        {"a": ("F16", [2, 2], bytes(8)), "b": B},
        {"a": ("BF16", [4], bytes(8)), "b": B},
        {"a": ("BF16", [2, 2], bytes(7) + b"\x80"), "b": B},
        {"a": A, "b": (B[0], B[1], bytes(CHUNK_BYTES) + b"\1")},
        {"a": A, "b": B, "empty": ("U8", [0], b"")},
        {},
    ]
    assert len({hash_files(write_tensors(tmp_path / "m", model)) for model in models}) == len(
        models
    )
