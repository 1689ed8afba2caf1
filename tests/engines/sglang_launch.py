"""Starts SGLang on a CPU, by our launcher. Its subprocesses import this module too."""

import importlib
import os
import sys
from collections.abc import Callable
from typing import Any

import torch

# SGLang imports torchvision, whose build for CUDA expects these two beside a torch for CPUs.
for name in ("nms", "qnms"):
    torch.library.define(f"torchvision::{name}", "(Tensor a, Tensor b, float c) -> Tensor")


def _unpinned(make: Callable[..., Any]) -> Callable[..., Any]:
    return lambda *given, **options: make(*given, **options | {"pin_memory": False})


# Its LoRA asks for pinned memory even on a CPU, where torch has none. That changes no value.
if "--enable-lora" in sys.argv:
    torch.tensor, torch.zeros = _unpinned(torch.tensor), _unpinned(torch.zeros)
    torch.Tensor.pin_memory = lambda it: it

if "USED_WEIGHTS" in os.environ:
    from tests.engines.plain_fp8 import put_in_sglang

    put_in_sglang()

launch = importlib.import_module("weightrelay.integrations.sglang.launch")

if __name__ == "__main__":
    launch.main()
