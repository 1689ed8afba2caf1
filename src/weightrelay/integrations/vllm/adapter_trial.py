"""Run in vLLM's environment, with a server's arguments. It prints, in JSON, why such a server
couldn't compute an adapter apart, or null. One that was started to find out would only die."""

import gc
import json
import os


def _obstacle() -> str | None:
    from vllm.engine.arg_utils import AsyncEngineArgs
    from vllm.entrypoints.launchers.cli_args import make_arg_parser
    from vllm.model_executor.model_loader.utils import get_model_cls
    from vllm.model_executor.models.interfaces import supports_lora
    from vllm.platforms import current_platform
    from vllm.utils.argparse_utils import FlexibleArgumentParser

    arguments = make_arg_parser(FlexibleArgumentParser()).parse_args()
    try:
        model = AsyncEngineArgs.from_cli_args(arguments).create_model_config()
        kind = get_model_cls(model)
    except Exception:  # No server would start on it. The trial of a start says why, and skips it.
        return None
    if not supports_lora(kind):
        return f"vLLM has no LoRA for {kind.__name__}"
    if current_platform.is_cpu():
        return "on a CPU, vLLM has no LoRA for a mixture of experts" if model.is_moe else None
    return "vLLM's LoRA kernels take only 16 bits" if model.dtype.itemsize > 2 else None


if __name__ == "__main__":
    gc.disable()  # It would take a third of the time.
    print("\n" + json.dumps(_obstacle()), flush=True)
    os._exit(0)  # Nothing may print after that.
