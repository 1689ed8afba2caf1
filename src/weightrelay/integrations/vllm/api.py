"""vLLM's API server, by the steps of its own entry point, but with a core that is forked.

On a CPU, making the configuration tells vLLM to spawn every process, so each imports it all again.
The ranks need that, since OpenMP reads its settings only as it is loaded. The core only schedules.
"""

import os
import sys
from argparse import Namespace
from typing import Any

import uvloop
from vllm.engine.arg_utils import AsyncEngineArgs
from vllm.entrypoints.launchers.api_server import entry
from vllm.entrypoints.launchers.cli_args import make_arg_parser, validate_parsed_serve_args
from vllm.entrypoints.launchers.launcher import setup_server
from vllm.entrypoints.serve.utils.api_utils import cli_env_setup
from vllm.logger import configure_logging_from_args
from vllm.platforms import current_platform
from vllm.utils.argparse_utils import FlexibleArgumentParser
from vllm.utils.system_utils import decorate_logs

from weightrelay.integrations.vllm.wire import CPU_WORKER, E8M0_VARIABLE

_METHOD = "VLLM_WORKER_MULTIPROC_METHOD"
_BLACKWELL = (100, 120)  # compute capabilities
_IS_CHOSEN = _METHOD in os.environ  # by the operator


class _ForCpu(AsyncEngineArgs):  # type: ignore[misc]
    def create_engine_config(self, *args: Any, **options: Any) -> Any:
        config = super().create_engine_config(*args, **options)
        parallel = config.parallel_config
        if parallel.worker_cls == "vllm.v1.worker.cpu_worker.CPUWorker":
            parallel.worker_cls = CPU_WORKER
        if parallel.distributed_executor_backend == "mp" and not _IS_CHOSEN:  # The ranks are apart.
            os.environ[_METHOD] = "fork"
            os.register_at_fork(after_in_child=lambda: os.environ.update({_METHOD: "spawn"}))
        return config


def main() -> None:
    # Blackwell's DeepGEMM takes only powers of two as scales, so other scales need another kernel.
    is_of_family = current_platform.is_device_capability_family
    if os.environ.get(E8M0_VARIABLE) == "0" and any(map(is_of_family, _BLACKWELL)):
        os.environ.setdefault("VLLM_USE_DEEP_GEMM", "0")
    if "--headless" in sys.argv:
        _run_later_stage()
        return
    if not current_platform.is_cpu():
        entry.main()
        return
    cli_env_setup()
    arguments = make_arg_parser(FlexibleArgumentParser()).parse_args()
    configure_logging_from_args(arguments)
    validate_parsed_serve_args(arguments)
    decorate_logs("APIServer")
    uvloop.run(_serve(arguments))


def _run_later_stage() -> None:
    """`vllm serve`, whose own parser fails in the CPU build: it wants a package called `vllm`."""
    from vllm.entrypoints.cli.serve import ServeSubcommand

    cli_env_setup()
    serve = ServeSubcommand()
    arguments = serve.subparser_init(FlexibleArgumentParser().add_subparsers()).parse_args()
    if current_platform.is_cpu() and arguments.worker_cls == "auto":
        arguments.worker_cls = CPU_WORKER
    serve.validate(arguments)
    serve.cmd(arguments)


async def _serve(arguments: Namespace) -> None:
    address, listener = setup_server(arguments, reuse_port=False)
    os.register_at_fork(after_in_child=listener.close)  # or it would outlive this process
    settings = _ForCpu.from_cli_args(arguments)
    async with entry.build_async_engine_client_from_engine_args(settings) as engine:
        stopped = await entry.build_and_serve(engine, address, listener, arguments)
    await stopped
