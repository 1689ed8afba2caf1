"""Starts SGLang as it comes. Its subprocesses import this module too."""

import sys

import torch

# SGLang imports torchvision, whose build for CUDA expects these two beside a torch for CPUs.
for name in ("nms", "qnms"):
    torch.library.define(f"torchvision::{name}", "(Tensor a, Tensor b, float c) -> Tensor")

if __name__ == "__main__":
    from sglang.launch_server import run_server
    from sglang.srt.server_args import prepare_server_args

    run_server(prepare_server_args(sys.argv[1:]))
