import contextlib
import json

import ml_dtypes
import numpy as np
import pytest
import safetensors.numpy
from hypothesis import given
from hypothesis import strategies as st

from tests.weights.files import frame, read_with_safetensors
from weightrelay.errors import Corrupt
from weightrelay.weights.arrays import as_array
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.header import decode_header, encode_header, header_size_bytes
from weightrelay.weights.layout import FILE_PREFIX, Layout, Tensor

tensors = st.builds(
    Tensor,
    st.text().filter(lambda name: name != "__metadata__" and not name.startswith(FILE_PREFIX)),
    st.sampled_from(list(DTYPES.values())),
    st.lists(st.integers(0, 4), max_size=3).map(tuple),
).filter(lambda tensor: np.prod(tensor.shape) * tensor.dtype.bits % 8 == 0)
layouts = st.lists(tensors, max_size=8, unique_by=lambda tensor: tensor.name).map(Layout)


@given(layouts)
def test_safetensors_reads_our_header_and_so_do_we(layout: Layout) -> None:
    header, data = encode_header(layout), np.random.default_rng(1).bytes(layout.size_bytes)
    assert len(header) % 4096 == 0
    assert decode_header(header).layout == layout
    theirs = read_with_safetensors(header + data)
    assert len(theirs) == len(layout.tensors)
    for tensor in layout.tensors:
        ours = data[layout.starts_bytes[tensor.name] :][: tensor.size_bytes]
        expected = {"dtype": tensor.dtype.name, "shape": list(tensor.shape), "data": ours}
        assert theirs[tensor.name] == expected


def test_we_read_what_safetensors_writes() -> None:
    kinds = ["?", "u1", "i1", "u2", "i2", "u4", "i4", "u8", "i8", "f2", "f4", "f8", "c8"]
    arrays = {kind: np.arange(6).reshape(2, 3).astype(kind) for kind in kinds}
    arrays |= {"scalar": np.array(-0.0), "empty": np.zeros((3, 0), np.float32)}
    arrays["bf16"] = np.ones(5, ml_dtypes.bfloat16)
    file = safetensors.numpy.save(arrays, {"step": "3"})
    header = decode_header(file[: header_size_bytes(file)])
    assert header.file_bytes == len(file)
    assert set(header.starts_bytes) == set(arrays)
    for tensor in header.layout.tensors:
        ours = as_array(tensor, file[header.starts_bytes[tensor.name] :][: tensor.size_bytes])
        theirs = arrays[tensor.name]
        assert (ours.dtype, ours.shape) == (theirs.dtype, theirs.shape)
        assert ours.tobytes() == theirs.tobytes()


@pytest.mark.parametrize("name", DTYPES)
def test_an_array_is_a_view_of_its_bytes(name: str) -> None:
    tensor = Tensor("a", DTYPES[name], (2, 4))
    data = np.zeros(tensor.size_bytes, np.uint8)
    array = as_array(tensor, data.data.toreadonly())
    assert np.shares_memory(array, data) and not array.flags.writeable
    assert array.dtype.name == (tensor.dtype.array_name or "uint8")


def row(start: int = 0, end: int = 4, **changes: object) -> str:
    return json.dumps({"dtype": "F32", "shape": [1], "data_offsets": [start, end], **changes})


MALFORMED = {
    "not JSON": "{",
    "not an object": "[]",
    "deep": "[" * 100_000,
    "repeated name": f'{{"a": {row()}, "a": {row()}}}',
    "overlap": f'{{"a": {row()}, "b": {row(2, 6)}}}',
    "gap": f'{{"a": {row(4, 8)}}}',
    "wrong size": f'{{"a": {row(0, 8)}}}',
    "negative shape": f'{{"a": {row(shape=[-1, -1])}}}',
    "fractional shape": f'{{"a": {row(shape=[1.0])}}}',
    "huge shape": f'{{"a": {row(0, 0, shape=[0, 2**70])}}}',
    "unknown dtype": f'{{"a\\n": {row(dtype="F33")}}}',
    "half a byte": f'{{"a": {row(0, 0, dtype="F4")}}}',
    "half a surrogate": f'{{"\\ud800": {row()}}}',
    "odd metadata": '{"__metadata__": {"step": 3}}',
}


@pytest.mark.parametrize("case", MALFORMED)
def test_a_malformed_header_is_refused_in_one_line(case: str) -> None:
    with pytest.raises(Corrupt) as caught:
        decode_header(frame(MALFORMED[case].encode()))
    assert "\n" not in str(caught.value)


@given(st.integers(0, 150), st.integers(0, 3), st.binary(max_size=3))
def test_a_damaged_header_raises_only_corrupt(at: int, dropped: int, added: bytes) -> None:
    text = f'{{"__metadata__": {{"a": "b"}}, "a": {row()}, "b": {row(4, 8)}}}'.encode()
    with contextlib.suppress(Corrupt):
        decode_header(frame(text[:at] + added + text[at + dropped :]))
