"""Reads quantized weights for `reference_model`."""

from functools import partial
from typing import Any

import torch

Tensors = dict[str, Any]

_COMPRESSED = ("int-quantized", "float-quantized", "naive-quantized", "pack-quantized")
_PACKED = {("gptq", ""), ("gptq", "gptq"), ("gptq", "gptq_v2"), ("awq", ""), ("awq", "gemm")}


class Unknown(Exception):
    """transformers can't compute this model, whatever its weights are."""


class Plain:
    """The format of weights that are not quantized, and the base of the others."""

    input_dtype: Any = None  # to which an engine may round a layer's input

    def is_quantized(self, name: str, tensors: Tensors) -> bool:
        return False

    def dequantized(self, tensors: Tensors) -> Tensors:
        return dict(tensors)

    def rounded(self, given: Any) -> Any:
        """A layer's input, with a scale for each token."""
        dtype = self.input_dtype
        most = (torch.finfo if dtype.is_floating_point else torch.iinfo)(dtype).max
        scales = given.abs().amax(-1, keepdim=True).float().clamp(min=1e-10) / most
        scaled = given / scales if dtype.is_floating_point else (given / scales).round()
        return (scaled.to(dtype).float() * scales).to(given.dtype)


class _Fp8Blocks(Plain):
    input_dtype = torch.float8_e4m3fn
    _END = "_scale_inv"

    def __init__(self, block: list[int]) -> None:
        self._block = block

    def is_quantized(self, name: str, tensors: Tensors) -> bool:
        return name.removesuffix(self._END) + self._END in tensors

    def dequantized(self, tensors: Tensors) -> Tensors:
        plain, (rows, columns) = dict(tensors), self._block
        for name, weight in tensors.items():
            if (scales := plain.pop(name + self._END, None)) is not None:
                each = scales.float().repeat_interleave(rows, -2).repeat_interleave(columns, -1)
                each = each[..., : weight.shape[-2], : weight.shape[-1]]
                plain[name] = (weight.float() * each).bfloat16()
        return plain


class _Compressed(Plain):
    """That of the package compressed-tensors, which both engines install."""

    _END = ".weight_scale"

    def __init__(self, group: dict[str, Any], form: str) -> None:
        from compressed_tensors.compressors import BaseCompressor  # type: ignore[import-not-found]
        from compressed_tensors.quantization import QuantizationScheme  # type: ignore[import-not-found]

        self._scheme = QuantizationScheme.model_validate(group)
        self._compressor = BaseCompressor.get_value_from_registry(form)
        is_float = (self._scheme.input_activations or self._scheme.weights).type == "float"
        self.input_dtype = torch.float8_e4m3fn if is_float else torch.int8

    def is_quantized(self, name: str, tensors: Tensors) -> bool:
        layer, _, own = name.rpartition(".")
        return own.startswith("weight") and layer + self._END in tensors

    def dequantized(self, tensors: Tensors) -> Tensors:
        plain, layers = {}, dict[str, Tensors]()
        for name, tensor in tensors.items():
            layer, _, own = name.rpartition(".")
            if self.is_quantized(name, tensors):
                layers.setdefault(layer, {})[own] = tensor
            else:
                plain[name] = tensor
        for layer, parts in layers.items():
            plain[f"{layer}.weight"] = self._compressor.decompress(parts, self._scheme)["weight"]
        return plain


class _Packed(Plain):
    """GPTQ's and AWQ's: integers, with a scale and a zero for each group of inputs."""

    input_dtype = torch.int8  # as some kernels take them
    _PARTS = ("qweight", "qzeros", "scales", "g_idx")

    def __init__(self, scheme: dict[str, Any]) -> None:
        self._is_awq = scheme["quant_method"] == "awq"
        is_first_gptq = not self._is_awq and scheme.get("checkpoint_format", "gptq") == "gptq"
        self._zero_offset = int(is_first_gptq)

    def is_quantized(self, name: str, tensors: Tensors) -> bool:
        layer, _, own = name.rpartition(".")
        return own in self._PARTS and f"{layer}.qweight" in tensors

    def dequantized(self, tensors: Tensors) -> Tensors:
        plain = {name: it for name, it in tensors.items() if not self.is_quantized(name, tensors)}
        for layer in (it.removesuffix(".qweight") for it in tensors if it.endswith(".qweight")):
            packed, zeros, scales, groups = (tensors.get(f"{layer}.{it}") for it in self._PARTS)
            plain[f"{layer}.weight"] = self._weight(packed, zeros, scales, groups)
        return plain

    def _weight(self, packed: Any, zeros: Any, scales: Any, groups: Any) -> Any:
        """Each layer may have its own number of bits, which its zeros' width tells."""
        bits = 0 if zeros is None else 32 * zeros.shape[1] / scales.shape[1]
        if bits not in (4, 8):
            raise Unknown("it has no reference for this kind of quantization")
        unpack = partial(self._unpacked, bits=int(bits))
        whole = unpack(packed) if self._is_awq else unpack(packed.T).T
        if groups is None:
            groups = torch.arange(len(whole)) // (len(whole) // len(scales))
        zeros = (unpack(zeros) + self._zero_offset) % 2 ** int(bits)
        return ((whole - zeros[groups.long()]) * scales[groups.long()].float()).T.to(scales.dtype)

    def _unpacked(self, packed: Any, bits: int) -> Any:
        """Along its rows. AWQ puts the even columns in the lower half of each word."""
        shifts = torch.arange(0, 32, bits, dtype=torch.int32)
        shifts = shifts.view(2, -1).T.flatten() if self._is_awq else shifts
        return (packed[..., None] >> shifts & 2**bits - 1).flatten(1)


class _Mxfp4(Plain):
    """The experts of gpt-oss have floats of 4 bits, with a power of two for each 32 inputs."""

    input_dtype = torch.float8_e4m3fn  # as some kernels take them
    _MAGNITUDES = (0, 0.5, 1, 1.5, 2, 3, 4, 6)  # by the three low bits. The fourth is the sign.
    _EXPONENT_BIAS = 127

    def is_quantized(self, name: str, tensors: Tensors) -> bool:
        weight, _, part = name.rpartition("_")
        return part in ("blocks", "scales") and f"{weight}_blocks" in tensors

    def dequantized(self, tensors: Tensors) -> Tensors:
        plain = {name: it for name, it in tensors.items() if not self.is_quantized(name, tensors)}
        magnitudes = torch.tensor(self._MAGNITUDES, dtype=torch.bfloat16)
        values = torch.cat([magnitudes, -magnitudes])
        for name in (it.removesuffix("_blocks") for it in tensors if it.endswith("_blocks")):
            experts = []  # One is unpacked at a time, since its indices take 8 bytes each.
            for packed, scales in zip(
                *(tensors[name + it] for it in ("_blocks", "_scales")), strict=True
            ):
                codes = torch.stack([packed & 15, packed >> 4], -1).flatten(-2).long()
                powers = torch.exp2(scales[..., None].float() - self._EXPONENT_BIAS)
                experts.append((values[codes] * powers).bfloat16().flatten(-2).T)
            plain[name] = torch.stack(experts)
        return plain


def format_of(scheme: dict[str, Any]) -> Plain:
    """Takes the `quantization_config`."""
    if not scheme:
        return Plain()
    if (method := scheme.get("quant_method")) == "fp8" and scheme.get("weight_block_size"):
        return _Fp8Blocks(scheme["weight_block_size"])
    if method == "mxfp4":
        return _Mxfp4()
    layout = str(scheme.get("checkpoint_format") or scheme.get("version") or "").lower()
    if (method, layout) in _PACKED:
        return _Packed(scheme)
    groups = list((scheme.get("config_groups") or {}).values())
    has_more = any(map(scheme.get, ("sparsity_config", "transform_config", "kv_cache_scheme")))
    if method == "compressed-tensors" and len(groups) == 1 and not has_more:
        form, inputs = (
            groups[0].get("format") or scheme.get("format"),
            groups[0].get("input_activations"),
        )
        # With a fixed scale or fewer bits, an engine rounds inputs by more than `rounded` does.
        is_fine = not inputs or (
            (inputs.get("num_bits"), inputs.get("dynamic")) == (8, True)
            and inputs.get("strategy") != "tensor"
        )
        if form in _COMPRESSED and is_fine:
            return _Compressed(groups[0], form)
    raise Unknown("it has no reference for this kind of quantization")
