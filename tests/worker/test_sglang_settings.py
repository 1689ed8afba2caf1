"""Which servers are refused, and which dtype one is taken to have."""

import asyncio
import json
from pathlib import Path

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from weightrelay.errors import BadConfig
from weightrelay.integrations.precision import dtype_for
from weightrelay.integrations.sglang import SglangEngine
from weightrelay.integrations.sglang.server import Server
from weightrelay.integrations.sglang.settings import PROTOCOL, PROTOCOL_KEY, Settings
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.worker.engine import Json, Setup

BF16, FP32 = {"dtype": "bfloat16"}, {"dtype": "float32"}
VARIABLES = {
    "SGLANG_EXPOSE_OWN_ENV_VARS": "1",
    "SGLANG_RETURN_ORIGINAL_LOGPROB": "true",
    "SGLANG_FORCE_STREAM_INTERVAL": "1000000000",
}
STATE: Json = {"env_vars": VARIABLES, PROTOCOL_KEY: PROTOCOL}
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
    ],
)
def test_a_setting_that_could_give_wrong_answers_is_named(name: str, value: object) -> None:
    with pytest.raises(BadConfig, match=f"start it without --{name.replace('_', '-')}$"):
        Settings(SOUND | {name: value}).check(is_quantized=False)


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
