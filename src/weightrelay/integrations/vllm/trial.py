"""Run in vLLM's environment, with a server's arguments: takes those steps of a start that need no
device's memory, so that the server which is running can go on.

It prints a JSON list: how many of the steps passed, and the error of the next.
"""

import gc
import json
import os
import tempfile
from collections.abc import Iterator


def _steps() -> Iterator[None]:
    import torch
    from vllm import distributed
    from vllm.config import set_current_vllm_config
    from vllm.engine.arg_utils import AsyncEngineArgs
    from vllm.entrypoints.launchers.cli_args import make_arg_parser
    from vllm.model_executor.model_loader.utils import initialize_model
    from vllm.renderers import renderer_from_config
    from vllm.utils.argparse_utils import FlexibleArgumentParser
    from vllm.utils.torch_utils import set_default_torch_dtype

    arguments = make_arg_parser(FlexibleArgumentParser()).parse_args()
    config = AsyncEngineArgs.from_cli_args(arguments).create_engine_config()
    yield
    renderer_from_config(config)  # which reads the tokenizer
    config.model_config.get_diff_sampling_param()
    yield
    parallel = config.parallel_config  # One rank builds the whole model.
    parallel.tensor_parallel_size = parallel.pipeline_parallel_size = parallel.world_size = 1
    parallel.data_parallel_size = 1
    with tempfile.TemporaryDirectory() as folder, set_current_vllm_config(config):
        distributed.init_distributed_environment(1, 0, f"file://{folder}/store", 0, "gloo")
        distributed.ensure_model_parallel_initialized(1, 1)
        with set_default_torch_dtype(config.model_config.dtype), torch.device("meta"):
            initialize_model(config)
    yield


def main() -> None:
    gc.disable()  # It would take a third of the time.
    passed, why = 0, None
    try:
        for _ in _steps():
            passed += 1
    except Exception as error:  # vLLM may raise anything.
        why = " ".join(f"{type(error).__name__}: {error}".split())[:300]
    print("\n" + json.dumps([passed, why]), flush=True)
    os._exit(0)  # Nothing may print after that.


if __name__ == "__main__":
    main()
