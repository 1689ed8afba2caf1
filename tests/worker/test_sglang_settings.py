"""Which servers are refused, and which dtype one is taken to have."""

import asyncio
import json
from pathlib import Path

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from weightrelay.engines.sglang.engine import SglangEngine
from weightrelay.engines.sglang.server import Server
from weightrelay.engines.sglang.settings import Settings
from weightrelay.errors import BadConfig
from weightrelay.integrations.precision import dtype_for
from weightrelay.integrations.sglang.wire import CHANGED_KEY, PROTOCOL, PROTOCOL_KEY
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.worker.engine import Json, Setup

BF16, FP32 = {"dtype": "bfloat16"}, {"dtype": "float32"}
VARIABLES = {
    "SGLANG_EXPOSE_OWN_ENV_VARS": "1",
    "SGLANG_RETURN_ORIGINAL_LOGPROB": "true",
    "SGLANG_FORCE_STREAM_INTERVAL": "1000000000",
}
STATE: Json = {"env_vars": VARIABLES, PROTOCOL_KEY: PROTOCOL, CHANGED_KEY: []}
SOUND: Json = {"sampling_defaults": "openai", "internal_states": [STATE]}


def check_server(folder: Path, told: Json, key: str | None) -> None:
    """The worker's key is "a"."""

    async def answer(request: web.BaseRequest) -> web.Response:
        is_known = key is None or request.headers.get("Authorization") == f"Bearer {key}"
        return web.json_response(told, status=200 if is_known else 401)

    async def run() -> None:
        async with RawTestServer(answer) as listening:
            server = Server(str(listening.make_url("")), str(folder / "key"))
            try:
                (await Settings.of(server)).check(is_quantized=False)
            finally:
                await server.close()

    (folder / "key").write_text("a\n")
    asyncio.run(run())


def test_one_message_lists_all_that_a_stock_server_lacks(tmp_path: Path) -> None:
    with pytest.raises(BadConfig) as refusal:
        check_server(tmp_path, {"sampling_defaults": "model", "enable_lmcache": True}, None)
    assert str(refusal.value).endswith(
        "start it with `python -m weightrelay.integrations.sglang.launch`"
        " SGLANG_EXPOSE_OWN_ENV_VARS=1 SGLANG_RETURN_ORIGINAL_LOGPROB=1"
        " SGLANG_FORCE_STREAM_INTERVAL=1000000000 --sampling-defaults openai --api-key,"
        " and without --enable-lmcache"
    )


def test_a_server_must_have_the_workers_key(tmp_path: Path) -> None:
    check_server(tmp_path, SOUND, "a")
    with pytest.raises(BadConfig, match=r"start it with --api-key$"):
        check_server(tmp_path, SOUND, None)
    with pytest.raises(BadConfig, match="another --api-key"):
        check_server(tmp_path, SOUND, "b")
    with pytest.raises(BadConfig, match="api_key_file"):
        SglangEngine(Setup("worker", "policy", {"model_dir": ""}, tmp_path))


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("hicache_storage_backend", "file"),
        ("preferred_sampling_params", {"top_k": 20}),
        ("speculative_accept_threshold_acc", 0.0),
        ("quantization", "fp8"),
        ("pp_size", 2),
        ("enable_eplb", True),
        ("kt_weight_path", "/experts"),
        ("weight_cache_mode", "client"),
    ],
)
def test_a_setting_that_could_give_wrong_answers_is_named(name: str, value: object) -> None:
    with pytest.raises(BadConfig, match=f"start it without --{name.replace('_', '-')}$"):
        Settings(SOUND | {name: value}).check(is_quantized=False)


def started_with(**given: object) -> Settings:
    return Settings(SOUND | given | {"internal_states": [STATE | {CHANGED_KEY: [*given]}]})


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("ep_num_redundant_experts", 8),
        ("init_expert_location", "places.json"),
        ("cpu_offload_gb", 10),
        ("offload_group_size", 4),
        ("enable_paged_experts", True),
        ("dwdp_size", 4),
        ("quantize_and_serve", True),
        ("quantization", "quark_mxfp4"),
        ("load_format", "flash_rl"),
        ("moe_a2a_backend", "megamoe"),
        ("speculative_algorithm", "UNO"),
        ("forward_hooks", "[]"),
        ("an_argument_of_the_next_release", 1),
        ("SGLANG_INT4_WEIGHT", "1"),
        ("SGLANG_NVFP4_CKPT_FP8_GEMM_IN_ATTN", "1"),
        ("SGLANG_SIMULATE_ACC_LEN", "3"),
    ],
)
def test_a_setting_that_is_not_known_to_be_safe_needs_the_operators_word(
    name: str, value: object
) -> None:
    spelled = name if name.isupper() else f"--{name.replace('_', '-')}"
    with pytest.raises(BadConfig, match=f"started with {spelled}, .* trusted_settings"):
        started_with(**{name: value}).check(is_quantized=True)
    started_with(**{name: value}).check(is_quantized=True, trusted=[spelled])


def test_a_setting_that_is_known_to_be_wrong_cannot_be_trusted() -> None:
    with pytest.raises(BadConfig, match="without --enable-eplb"):
        started_with(enable_eplb=True).check(is_quantized=False, trusted=["--enable-eplb"])
    with pytest.raises(BadConfig, match="with --no-dcp-replicate-q-proj"):
        Settings(SOUND | {"dcp_replicate_q_proj": True}).check(is_quantized=False)


def test_a_quantized_cache_may_not_get_its_scales_from_dummy_weights() -> None:
    server = started_with(load_format="dummy", kv_cache_dtype="fp8_e4m3")
    server.check(is_quantized=False)
    with pytest.raises(BadConfig, match="without --load-format dummy"):
        server.check(is_quantized=True)


def test_the_ordinary_settings_of_a_gpu_deployment_are_accepted() -> None:
    names = """
        tp_size ep_size dp_size attn_dp_size enable_dp_attention enable_dp_lm_head deepep_mode
        mem_fraction_static chunked_prefill_size max_running_requests cuda_graph_max_bs_decode
        disable_cuda_graph enable_torch_compile attention_backend page_size
        enable_metrics log_level trust_remote_code reasoning_parser enable_memory_saver
        enable_two_batch_overlap enable_hierarchical_cache enable_return_routed_experts
        speculative_draft_model_path speculative_num_steps enable_fp32_lm_head watchdog_timeout
        SGLANG_ENABLE_JIT_DEEPGEMM SGLANG_JIT_DEEPGEMM_PRECOMPILE SGLANG_DG_CACHE_DIR SGLANG_HOST_IP
        SGLANG_DEEPEP_NUM_MAX_DISPATCH_TOKENS_PER_RANK SGLANG_SET_CPU_AFFINITY SGLANG_USE_AITER
    """
    values = {"quantization": "fp8", "moe_a2a_backend": "deepep", "load_format": "dummy"}
    values |= {"kv_cache_dtype": "bfloat16"}
    values |= {"speculative_algorithm": "EAGLE3", "moe_runner_backend": "flashinfer_trtllm"}
    started_with(**dict.fromkeys(names.split(), "2") | values).check(is_quantized=True)


def test_a_server_that_decodes_a_reply_in_steps_is_refused() -> None:
    states = [STATE | {"env_vars": VARIABLES | {"SGLANG_FORCE_STREAM_INTERVAL": "4096"}}]
    with pytest.raises(BadConfig, match="with SGLANG_FORCE_STREAM_INTERVAL"):
        Settings(SOUND | {"internal_states": states}).check(is_quantized=False)


def check(config: Json, **server: str) -> None:
    layout = Layout([Tensor("w", DTYPES["BF16"], (64,))])
    dtype_for(layout, Settings({"dtype": "auto", **server}).dtype(config))


@pytest.mark.parametrize(
    "config",
    [
        BF16 | {"text_config": FP32},
        BF16 | {"text_config": BF16, "llm_config": {"torch_dtype": "float16"}},
        BF16 | {"thinker_config": FP32 | {"text_config": BF16}},
        BF16 | {"architectures": ["LlavaQwenForCausalLM"]},
    ],
)
def test_bf16_is_refused_where_sglang_picks_fp16(config: Json) -> None:
    with pytest.raises(BadConfig, match="would round bfloat16 weights to float16"):
        check(config)


@pytest.mark.parametrize(
    "config", [{"text_config": BF16}, BF16 | {"text_config": {}}, FP32 | {"model_type": "gemma2"}]
)
def test_bf16_is_taken_where_sglang_picks_it(config: Json) -> None:
    check(config)


def test_a_dtype_among_the_overrides_is_not_guessed() -> None:
    with pytest.raises(BadConfig, match="--dtype"):
        check(BF16, json_model_override_args=json.dumps(FP32))
