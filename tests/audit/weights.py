"""Made-up weights that follow from a seed and a list of updates, so the checker can make them again.

Also the hash of docs/format.md, the arithmetic of docs/fp8.md and the built-in engine of docs/rollouts.md, written from those pages.
Nothing here comes from the project.
"""

import json
import math
import struct
from statistics import NormalDist
from typing import NamedTuple

import numpy as np
from blake3 import blake3

WIDTH = {"I64": 8, "F32": 4, "BF16": 2, "F16": 2, "U8": 1, "F8_E4M3": 1}
NUMPY = {
    "I64": "int64",
    "F32": "float32",
    "BF16": "bfloat16",
    "F16": "float16",
    "U8": "uint8",
    "F8_E4M3": "float8_e4m3fn",
}
COLUMNS = 384
QUANTILES = np.array([NormalDist().inv_cdf((i + 0.5) / 256) for i in range(256)])
E4M3 = np.array([(i % 8 + 8 * (i > 7)) * 2.0 ** (max(i // 8, 1) - 10) for i in range(127)])


class Tensor(NamedTuple):
    dtype: str
    shape: tuple
    data: np.ndarray  # its bytes


class Model:
    """Model 0 follows from the seed. Model k + 1 is model k after `update(**recipe)`."""

    def __init__(self, seed, size):
        self.seed, self.size, self.number = seed, size, 0
        self.rng = np.random.default_rng([seed, 0])
        self.tensors = {"embed": self._matrix(0.15)}
        self.unquantized = {}  # what the trainer has, for those that are published in FP8
        for layer in range(4):
            self.tensors[f"layers.{layer}.attention"] = self._matrix(0.05)
            self.tensors[f"layers.{layer}.norm"] = self._normal((COLUMNS + 1,))
            for expert in range(4):
                self.tensors[f"layers.{layer}.experts.{expert}"] = self._matrix(0.0405)
        self.tensors["router"] = self._random("F32", (33, 7))
        self.tensors["counter"] = self._random("I64", ())
        self.tensors["nothing"] = self._random("BF16", (0, 3))

    def update(self, kind, share=0.03):
        self.number += 1
        self.rng = np.random.default_rng([self.seed, self.number])
        getattr(self, f"_{kind}")(share)
        for name, tensor in self.unquantized.items():
            words = tensor.data.view(np.uint16)
            words[words & 0x7F80 == 0x7F80] = 0  # A step can make a NaN of a zero.
            self.tensors[name], self.tensors[f"{name}_scale_inv"] = in_fp8(tensor)

    def as_trained(self):
        plain = {name: t for name, t in self.tensors.items() if not name.endswith("_scale_inv")}
        return plain | self.unquantized

    def _projections(self, _):
        """Matrices to quantise. They have short blocks, zeros, outliers, and blocks that span chunks."""
        shapes = {"mlp.down_proj": (1500, 1152), "mlp.up_proj": (129, 128), "attn.o_proj": (3, 256)}
        for name, shape in shapes.items():
            self.unquantized[f"model.layers.0.{name}.weight"] = tensor = self._normal(shape)
            words = tensor.data.view(np.uint16)
            words[self.rng.integers(0, len(words), 20)] = self.rng.integers(0x4000, 0x4800, 20)
            words.reshape(shape)[:128, :128] = 0

    def _step(self, share, among=None):
        """An RL step: this share of the weights move by an ulp or a few."""
        for words in among or self._words():
            where = self.rng.integers(0, len(words), int(len(words) * share))
            moves = self.rng.geometric(0.7, len(where)) * self.rng.choice([-1, 1], len(where))
            words[where] += moves.astype(np.uint16)
        self.tensors["counter"].data.view(np.int64)[0] = self.number

    def _experts(self, share):
        """As many changes as a step, but all in two tensors."""
        large = [words for words in self._words() if len(words) > 10_000]
        chosen = [large[i] for i in self.rng.choice(len(large), 2, replace=False)]
        self._step(min(1, share * self.size / 2 / sum(map(len, chosen))), chosen)

    def _dense(self, share):
        """Every weight moves, by so much that the delta is about this share of the model's bytes."""
        moves = np.rint(QUANTILES * 2 ** (16 * share) / 4.2).astype(np.int16).view(np.uint16)
        for words in self._words():
            words += moves[self.rng.integers(0, 256, len(words), np.uint8)]

    def _noise(self, share):
        """This share of the bytes, all together, are replaced by random ones."""
        left, all_words = int(share * self.size / 2), self._words()
        first = self.rng.integers(len(all_words))
        for words in all_words[first:] + all_words[:first]:
            count = min(left, len(words))
            words[:count] = self.rng.integers(0, 1 << 16, count, np.uint16)
            left -= count

    def _same(self, _):
        pass

    def _bit(self, _):
        words = self._words()[0]
        words[self.rng.integers(len(words))] ^= 1

    def _specials(self, _):
        """Every bit pattern: NaNs with payloads, infinities, both zeros and denormals."""
        words = self._words()[0]
        words[self.rng.integers(0, len(words), 1 << 16)] = np.arange(1 << 16, dtype=np.uint16)
        self.tensors["router"] = self._random("F32", (33, 7))

    def _add(self, _):
        for dtype in ("F16", "U8", "F8_E4M3"):
            self.tensors[f"added.{self.number}.{dtype}"] = self._random(dtype, (101, 333))

    def _many(self, count):
        """So many small tensors come, of 4 MB in all, and a piece then has many chunks."""
        for index in range(count):
            self.tensors[f"small.{self.number}.{index:03}"] = self._normal((2_048_000 // count,))

    def _reshape(self, _):
        """One tensor goes, one grows, and one changes its shape."""
        gone, turned = self.rng.choice(
            [n for n in self.tensors if "experts" in n], 2, replace=False
        )
        del self.tensors[gone]
        self.tensors[turned] = self.tensors[turned]._replace(shape=self.tensors[turned].shape[::-1])
        _, (rows, _), data = self.tensors["embed"]
        more = self._normal((50, COLUMNS)).data
        self.tensors["embed"] = Tensor("BF16", (rows + 50, COLUMNS), np.concatenate([data, more]))

    def _words(self):
        return [
            t.data.view(np.uint16)
            for t in self.as_trained().values()
            if t.dtype == "BF16" and len(t.data)
        ]

    def _matrix(self, share):
        return self._normal((int(self.size * share / 2 / COLUMNS), COLUMNS))

    def _normal(self, shape):
        values = self.rng.standard_normal(math.prod(shape), np.float32) * np.float32(0.02)
        return Tensor(
            "BF16", shape, (values.view(np.uint32) >> 16).astype(np.uint16).view(np.uint8)
        )

    def _random(self, dtype, shape):
        return Tensor(
            dtype, shape, self.rng.integers(0, 256, math.prod(shape) * WIDTH[dtype], np.uint8)
        )


def in_fp8(tensor):
    """A BF16 matrix as E4M3, and its scales."""
    values = (tensor.data.view(np.uint16).astype(np.uint32) << 16).view(np.float32)
    values, codes, scales = values.reshape(tensor.shape[0], -1, 128), [], []
    middles = (E4M3[1:] + E4M3[:-1]) / 2
    for blocks in np.split(values, range(128, len(values), 128)):
        greatest = np.abs(blocks).max(axis=(0, 2), keepdims=True)
        scales.append(np.maximum(greatest, np.float32(0.0001)) / np.float32(448))
        scaled = blocks * (np.float32(1) / scales[-1])
        down, up = (np.searchsorted(middles, np.abs(scaled), side) for side in ("left", "right"))
        codes.append(np.where(down % 2, up, down) + 128 * np.signbit(scaled))
    return (
        Tensor("F8_E4M3", tensor.shape, np.concatenate(codes).astype(np.uint8).ravel()),
        Tensor(
            "F32", (len(scales), values.shape[1]), np.concatenate(scales).ravel().view(np.uint8)
        ),
    )


def in_order(tensors):
    return sorted(tensors.items(), key=lambda item: (-WIDTH[item[1].dtype], item[0].encode()))


def hash_of(tensors):
    layout = _pack([[name, t.dtype, list(t.shape)] for name, t in in_order(tensors)])
    whole = blake3(
        struct.pack("<Q", len(layout)) + layout, derive_key_context="weightrelay 2027-01-04 weights"
    )
    for _, tensor in in_order(tensors):
        for start in range(0, len(tensor.data), 1 << 20):
            whole.update(blake3(tensor.data[start : start + (1 << 20)]).digest())
    return whole.hexdigest()


def _pack(value):
    """MessagePack's shortest forms, as far as a layout needs them."""
    if isinstance(value, list):
        head = (
            bytes([0x90 + len(value)]) if len(value) < 16 else struct.pack(">BH", 0xDC, len(value))
        )
        return head + b"".join(map(_pack, value))
    if isinstance(value, str):
        text = value.encode()
        return bytes([0xA0 + len(text)] if len(text) < 32 else [0xD9, len(text)]) + text
    for limit, form, mark in [
        (1 << 7, ">B", ()),
        (1 << 8, ">BB", [0xCC]),
        (1 << 16, ">BH", [0xCD]),
        (1 << 32, ">BI", [0xCE]),
    ]:
        if value < limit:
            return struct.pack(form, *mark, value)
    return None


def tokens(data, prompt, count):
    """What the built-in engine answers. `data` is all tensors end to end."""
    stride, state, made = -(-len(data) // 128), blake3(prompt.encode()).digest(), []
    for _ in range(count):
        draws = np.frombuffer(blake3(state).digest(1024), "<u8") % np.uint64(stride)
        starts = np.arange(128) * stride + draws.astype(np.int64)
        state = blake3(
            state + data.take(starts[:, None] + np.arange(128), mode="wrap").tobytes()
        ).digest()
        made.append(int.from_bytes(state[:4], "little"))
    return made


def plain_delta_bytes(old, new):
    """The brief's own codec at its best: XOR, byte planes, and each plane at its entropy."""
    bits = 0.0
    for name, tensor in new.items():
        base = old.get(name)
        shared = min(len(base.data), len(tensor.data)) if base and base.dtype == tensor.dtype else 0
        if base and len(base.data) != len(tensor.data):
            shared -= shared % (1 << 20)
        bits += 8 * (len(tensor.data) - shared)
        counts = np.zeros((2, 256))
        for start in range(0, shared, 1 << 16):  # Small blocks stay in the cache.
            block = slice(start, min(shared - shared % 2, start + (1 << 16)))
            xor = base.data[block].view(np.uint16) ^ tensor.data[block].view(np.uint16)
            for plane, changed in enumerate(xor[xor != 0].view(np.uint8).reshape(-1, 2).T):
                counts[plane] += np.bincount(changed, minlength=256)
                counts[plane, 0] += len(xor) - len(changed)
        bits -= float(
            (counts[counts > 0] * np.log2(counts[counts > 0] / max(1, shared // 2))).sum()
        )
    return int(bits / 8)


def digests(files):
    return {name: blake3(data).hexdigest()[:16] for name, data in files.items()}


def write_safetensors(path, tensors):
    """In another order than the project's, and with metadata."""
    header, at = {"__metadata__": {"made by": "the audit"}}, 0
    for name, t in tensors.items():
        header[name] = {
            "dtype": t.dtype,
            "shape": t.shape,
            "data_offsets": [at, at := at + len(t.data)],
        }
    text = json.dumps(header).encode()
    path.write_bytes(
        b"".join([struct.pack("<Q", len(text)), text, *(t.data for t in tensors.values())])
    )


def read_safetensors(path):
    data = np.fromfile(path, np.uint8)
    size = int(data[:8].view("<u8")[0])
    header, body = json.loads(data[8 : 8 + size].tobytes()), data[8 + size :]
    header.pop("__metadata__", None)
    return {
        name: Tensor(t["dtype"], tuple(t["shape"]), body[slice(*t["data_offsets"])])
        for name, t in header.items()
    }
