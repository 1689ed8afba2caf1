"""Run in vLLM's environment, with a server's arguments: takes those steps of a start that need no
device's memory, so that the server which is running can go on.

It prints a JSON list: how many of the steps passed, and the error of the next. There is none if
that step can't be taken without memory.
"""

import contextlib
import gc
import json
import os
import tempfile
from collections.abc import Iterator
from typing import Any

from weightrelay.errors import BadConfig
from weightrelay.integrations.vllm.foreign import foreign_setting


@contextlib.contextmanager
def _without_memory(blameless: list[Exception]) -> Iterator[None]:
    """Some models read a tensor as they are built, and one on the meta device has no values. So the
    error of an operation on such a tensor says nothing about the model, and joins `blameless`."""
    import torch

    class Watch(torch.overrides.TorchFunctionMode):  # type: ignore[misc, unused-ignore]
        def __torch_function__(self, func: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
            try:
                return func(*args, **(kwargs or {}))
            except Exception as error:
                if has_meta([args, list((kwargs or {}).values())]):
                    blameless.append(error)
                raise

    def has_meta(given: object) -> bool:
        if isinstance(given, list | tuple):
            return any(map(has_meta, given))
        return isinstance(given, torch.Tensor) and given.is_meta

    with torch.device("meta"), Watch():
        yield


def _comes_from(error: BaseException | None, causes: list[Exception]) -> bool:
    return error is not None and (error in causes or _comes_from(error.__context__, causes))


def _steps(blameless: list[Exception]) -> Iterator[None]:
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
    if why := foreign_setting(config.model_config):
        raise BadConfig(why)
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
        with set_default_torch_dtype(config.model_config.dtype), _without_memory(blameless):
            initialize_model(config)
    yield


def main() -> None:
    gc.disable()  # It would take a third of the time.
    passed, why, blameless = 0, None, list[Exception]()
    try:
        for _ in _steps(blameless):
            passed += 1
    except Exception as error:  # vLLM may raise anything.
        if not _comes_from(error, blameless):
            why = " ".join(f"{type(error).__name__}: {error}".split())[:300]
    print("\n" + json.dumps([passed, why]), flush=True)
    os._exit(0)  # Nothing may print after that.


if __name__ == "__main__":
    main()
