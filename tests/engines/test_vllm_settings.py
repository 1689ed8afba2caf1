"""Which of vLLM's settings a worker accepts, and whether a load changes quantized weights."""

import os
from pathlib import Path
from typing import Any
from unittest.mock import Mock, patch

import pytest
import torch
from vllm import envs
from vllm.engine.arg_utils import AsyncEngineArgs
from vllm.entrypoints.launchers.cli_args import make_arg_parser
from vllm.model_executor.layers.quantization.utils import fp8_utils, w8a8_utils
from vllm.utils.argparse_utils import FlexibleArgumentParser
from vllm.utils.deep_gemm import per_block_cast_to_fp8

from tests.engines import models
from tests.engines.references import in_integers
from weightrelay.engines.vllm.server import has_free_block_scales
from weightrelay.integrations.vllm import known_settings
from weightrelay.integrations.vllm.requantizing import Requantizing
from weightrelay.integrations.vllm.settings import (
    unknown_arguments,
    unknown_variables,
    unsound_setting,
)
from weightrelay.integrations.vllm.wire import FLAGS

ON_GPUS = """
    -tp 8 -dp 2 -pp 2 --enable-expert-parallel --all2all-backend deepep_low_latency --enable-dbo
    --decode-context-parallel-size 2 --gpu-memory-utilization 0.85 --max-model-len 32k -O3
    --max-num-seqs 512 --max-num-batched-tokens 16384 --kv-cache-dtype fp8 --block-size 64
    --no-enable-prefix-caching --async-scheduling --enable-sleep-mode --trust-remote-code --seed 1
    --attention-backend FLASHINFER --moe-backend flashinfer_trtllm --load-format fastsafetensors
    -cc {"cudagraph_mode":"FULL_DECODE_ONLY","pass_config":{"fuse_norm_quant":true}}
    --speculative-config {"method":"mtp","num_speculative_tokens":2} --reasoning-parser qwen3
    --enable-auto-tool-choice --tool-call-parser hermes --limit-mm-per-prompt {"image":4}
    --enable-lora --max-lora-rank 64 --distributed-executor-backend ray --api-key k --port 8001
    --logprobs-mode processed_logprobs --enable-return-routed-experts --disable-custom-all-reduce
    --weight-transfer-config {"backend":"nccl"} --kernel-config.moe_backend triton
"""


@pytest.fixture(autouse=True)
def own_environment(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(os, "environ", dict(os.environ))  # vLLM sets variables for its processes.


def parsed(words: str) -> Any:
    return make_arg_parser(FlexibleArgumentParser()).parse_args([*words.split(), *FLAGS])


@pytest.mark.parametrize(
    ("words", "unknown"),
    [
        ("", []),
        (ON_GPUS, []),
        ("--lora-dtype auto --no-enable-fault-tolerance", []),
        ("--offload-group-size 4 --lora-dtype float16", ["lora_dtype", "offload_group_size"]),
        ("--load-format ipc_cache --moe-backend humming", ["load_format", "moe_backend"]),
        ("--kernel-config.moe_backend humming", ["kernel_config.moe_backend"]),
        ("--attention-config.use_non_causal true", ["attention_config.use_non_causal"]),
        ('--speculative-config {"method":"ngram","new":1}', ["speculative_config.new"]),
        (
            '-cc {"inductor_compile_config":{"freezing":true}}',
            ["compilation_config.inductor_compile_config.freezing"],
        ),
    ],
)
def test_only_arguments_that_are_not_known_to_be_safe_need_trust(
    words: str, unknown: list[str]
) -> None:
    assert unknown_arguments(parsed(words)) == unknown


def test_what_a_start_writes_into_the_arguments_needs_no_trust(tmp_path: Path) -> None:
    folder = models.save(models.tiny_model(1), tmp_path)
    given = parsed(f"--model {folder} --gdn-prefill-backend triton --reasoning-parser qwen3")
    AsyncEngineArgs.from_cli_args(given).create_engine_config()
    assert unknown_arguments(given) + unknown_variables() == []


def test_a_variable_needs_trust_if_vllm_reads_it_and_it_is_not_at_its_default() -> None:
    ordinary = {"VLLM_BATCH_INVARIANT": "1", "VLLM_SERVICE_HOST": "10.0.0.1", "NCCL_DEBUG": "INFO"}
    os.environ.update(ordinary, VLLM_DCP_Q_REPLICATE="0", VLLM_MARLIN_INPUT_DTYPE="fp8")
    os.environ.update(VLLM_OF_A_LATER_RELEASE="1")
    before, later = dict(os.environ), "VLLM_OF_A_LATER_RELEASE"
    with patch.dict(envs.environment_variables, {later: lambda: os.getenv(later)}):
        assert unknown_variables() == ["VLLM_MARLIN_INPUT_DTYPE", later]
    assert os.environ == before


def test_the_lists_name_only_settings_that_vllm_has() -> None:
    names = {*known_settings.SAFE_ARGUMENTS, *known_settings.SAFE_VALUES}
    assert {it.partition(".")[0] for it in names} <= vars(
        parsed("--log-level INFO --log-config-file f --logging-config {}")
    ).keys()
    assert envs.environment_variables.keys() >= known_settings.SAFE_VARIABLES


def test_settings_that_move_or_round_the_weights_are_refused_outright(tmp_path: Path) -> None:
    def config_for(words: str) -> Any:
        given = parsed(f"--model {folder} --generation-config vllm {words}")
        return AsyncEngineArgs.from_cli_args(given).create_engine_config()

    folder = in_integers(1, tmp_path)
    config = config_for("")
    assert unsound_setting(config) is None
    online = config_for("--quantization-config.linear fp8_per_tensor")
    assert "--quantization-config" in str(unsound_setting(online))
    with patch.object(type(config.model_config), "use_mla", True):
        assert unsound_setting(config) is None
        os.environ["VLLM_ROCM_USE_AITER"] = "1"
        assert "FP8BMM=0" in str(unsound_setting(config))
    config.parallel_config.enable_eplb = True  # vLLM allows it only on a GPU.
    assert "--enable-eplb" in str(unsound_setting(config))


@pytest.mark.parametrize("are_powers_of_two", [False, True])
def test_deepgemm_s_second_rounding_is_noticed_if_it_changes_a_weight(
    are_powers_of_two: bool,
) -> None:
    master = 0.02 * torch.randn(300, 256, generator=torch.Generator().manual_seed(1))
    with torch.compiler.set_stance("force_eager"):
        weight, scales = per_block_cast_to_fp8(master, use_ue8m0=True)
    scales[-1, -1] *= 1 if are_powers_of_two else 1.01  # One block is enough.
    with (rounding := Requantizing()).watching():
        fp8_utils.requant_weight_ue8m0_inplace(weight, scales)
    assert rounding.has_quantized and rounding.has_changed_values != are_powers_of_two


@pytest.mark.parametrize("ratio", [1.0, 1.01, 3.0])
def test_so_is_the_rounding_of_joined_matrices_to_one_scale(ratio: float) -> None:
    """vLLM's kernel needs a GPU, so an operator with its name and signature stands in."""

    def quantize(result: Any, given: Any, scale: Any, _: object) -> None:
        result.copy_(given.float() / scale)

    weight = torch.arange(126, dtype=torch.uint8).repeat(4, 1).view(torch.float8_e4m3fn)
    with torch.library._scoped_library("stand_in", "DEF") as library:
        signature = "(Tensor! result, Tensor input, Tensor scale, int[]? group_shape) -> ()"
        library.define(f"static_scaled_fp8_quant{signature}")
        library.impl("static_scaled_fp8_quant", quantize, "CPU")
        kernels = Mock(static_scaled_fp8_quant=torch.ops.stand_in.static_scaled_fp8_quant)
        with patch.object(torch.ops, "_C", kernels), (rounding := Requantizing()).watching():
            scales = torch.tensor([0.0123, 0.0123 * ratio])
            w8a8_utils.requantize_with_max_scale(weight, scales, [2, 2])
    assert rounding.has_quantized and rounding.has_changed_values == (ratio != 1)


def test_the_workers_server_turns_that_rounding_off_for_the_models_that_it_would_change() -> None:
    blocks = {"quant_method": "fp8", "weight_block_size": [128, 128]}
    groups = {"config_groups": {"a": {"weights": {"block_structure": [128, 128]}}}}
    for scheme in blocks, groups:
        assert has_free_block_scales(config := {"quantization_config": scheme})
        assert has_free_block_scales({"text_config": config})
    for other in None, blocks | {"scale_fmt": "ue8m0"}, {"quant_method": "mxfp4"}:
        assert not has_free_block_scales({"quantization_config": other})
