"""What a layout lets a version's small files be. Workers trust it before they make them."""

import msgspec
import pytest

from tests.weights.files import frame
from weightrelay.errors import Corrupt
from weightrelay.weights.header import decode_header
from weightrelay.weights.layout import FILE_PREFIX, MAX_FILES, MAX_FILES_BYTES, Layout


def decode(sizes_bytes: dict[str, int], dtype: str = "U8") -> Layout:
    rows = [(FILE_PREFIX + name, dtype, [size]) for name, size in sorted(sizes_bytes.items())]
    return Layout.decode(msgspec.msgpack.encode(rows))


@pytest.mark.parametrize(
    "name",
    [
        "",
        ".",
        "..",
        "../a",
        "/a",
        "a/b",
        "additional_chat_templates",
        "additional_chat_templates/..",
        "additional_chat_templates/a/b",
        "a\\b",
        "a\0",
        "a\n",
        "é",
        "a" * 129,
        "model.safetensors",
        "model.safetensors.index.json",
    ],
)
def test_a_name_can_neither_escape_nor_pass_for_the_weights(name: str) -> None:
    with pytest.raises(Corrupt, match="can't carry"):
        decode({name: 1})


def test_files_are_few_and_small() -> None:
    assert len(decode(dict.fromkeys(map(str, range(MAX_FILES)), 1)).files) == MAX_FILES
    for too_much in (
        dict.fromkeys(map(str, range(MAX_FILES + 1)), 1),
        {"a": MAX_FILES_BYTES, "b": 1},
    ):
        with pytest.raises(Corrupt, match="at most"):
            decode(too_much)


def test_no_tensor_can_pass_for_a_file() -> None:
    with pytest.raises(Corrupt, match="reserved"):
        decode({"a": 1}, "F32")
    with pytest.raises(Corrupt, match="reserved"):
        decode_header(frame(b'{"__file__/a":{"dtype":"U8","shape":[0],"data_offsets":[0,0]}}'))
