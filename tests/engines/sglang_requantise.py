"""Requantises the FP8 matrices and scales in a file, as SGLang does on Blackwell.

It is a program of its own because SGLang's packages are installed apart from vLLM's.
"""

import importlib
import sys

import torch

importlib.import_module("tests.engines.sglang_launch")  # It lets SGLang be imported on a CPU.
fp8_utils = importlib.import_module("sglang.srt.layers.quantization.fp8_utils")
# The last step only packs the scales for the kernel, and needs DeepGEMM itself.
vars(fp8_utils)["transform_scale_ue8m0"] = lambda scales, mn: scales

pairs = torch.load(path := sys.argv[1])
torch.save([fp8_utils.requant_weight_ue8m0(*it, [128, 128]) for it in pairs], path)
