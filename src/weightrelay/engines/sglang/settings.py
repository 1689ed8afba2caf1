"""How an SGLang was started, and whether it can give right answers so."""

import re
from collections.abc import Collection, Iterator
from dataclasses import dataclass
from typing import Any, Self

from weightrelay.engines.sglang.known_settings import not_known_to_be_safe
from weightrelay.engines.sglang.server import Server
from weightrelay.errors import BadConfig
from weightrelay.integrations.safe_settings import check_trusted
from weightrelay.integrations.sglang.wire import CHANGED_KEY, PROTOCOL, PROTOCOL_KEY, START_KEY
from weightrelay.worker.engine import Json

SANITIZE = "SGLANG_SANITIZE_NAN_LOGITS"
PLAIN_CACHES = ("auto", "bf16", "bfloat16")  # the values of --kv-cache-dtype that round nothing
MEDIA_CACHE = "SGLANG_VLM_CACHE_SIZE_MB"
_EXPOSE = "SGLANG_EXPOSE_OWN_ENV_VARS"
_ORIGINAL_LOGPROBS = "SGLANG_RETURN_ORIGINAL_LOGPROB"
# It decodes even a whole reply in steps of so many tokens, and may repeat text between two steps.
_DECODE_INTERVAL, _NEVER = "SGLANG_FORCE_STREAM_INTERVAL", 1_000_000_000
# These arguments are known to give wrong answers. Each is listed with its default.
_UNWANTED: Json = {
    # Its flush doesn't reach what these keep, and other servers may share it.
    "hicache_storage_backend": None,
    "enable_lmcache": False,
    "enable_flexkv": False,
    "enable_mm_global_cache": False,
    "enable_unified_cache_external_linker": False,
    # These change the samples, and not their logprobs.
    "preferred_sampling_params": None,
    "enable_watermark": False,
    "speculative_accept_threshold_single": 1.0,
    "speculative_accept_threshold_acc": 1.0,
    # The model would not be the version's.
    "json_model_override_args": "{}",
    # With these, whoever has its key could get round `door`.
    "grpc_port": None,
    "enable_custom_logit_processor": False,
    # These round the weights.
    "modelopt_quant": None,
    "torchao_config": None,
    # These move experts, or keep weights where a load doesn't reach them.
    "enable_eplb": False,
    "elastic_ep_backend": None,
    "kt_weight_path": None,
    "weight_cache_mode": "off",
    # Only the first stage would tell `probe` what it holds.
    "pp_size": 1,
}
_INTERLEAVE = "SGLANG_OPT_FUSE_SWIGLU_INTERLEAVED"  # It permutes the experts only at the start.
# A multimodal model's dtype is that of the first of these that its configuration has.
_TEXT_CONFIGS = ("thinker_config", "llm_config", "language_config", "text_config")


@dataclass(frozen=True, slots=True)
class Settings:
    told: Json  # by /server_info
    is_open: bool = False  # to callers without a key

    @classmethod
    async def of(cls, server: Server) -> Self:
        return cls(await server.get("/server_info"), await server.is_open())

    def get(self, argument: str) -> Any:
        return self.told.get(argument)

    def variable(self, name: str) -> str:
        """Empty unless all of its schedulers tell the same."""
        values = {it.get("env_vars", {}).get(name) for it in self.get("internal_states") or ()}
        return (values.pop() or "") if len(values) == 1 else ""

    def is_on(self, name: str) -> bool:
        return self.variable(name).lower() in ("1", "true")

    @property
    def launch(self) -> tuple[str, ...]:
        """The same for a server that was started again in the same way."""
        variables = [it.get("env_vars") for it in self.get("internal_states") or ()]
        return str(self.get("version")), str(self.get("launch_command")), str(variables)

    @property
    def start(self) -> str:
        """Is different for every start of a server."""
        return str([it.get(START_KEY) for it in self.get("internal_states") or ()])

    def check(self, is_quantized: bool, trusted: Collection[str] = ()) -> None:
        unwanted = [name for name, it in _UNWANTED.items() if self.get(name) not in (None, "", it)]
        unwanted += ["quantization"] if self.get("quantization") and not is_quantized else []
        # Dummy weights give the cache random scales, which a version seldom replaces.
        has_scales = is_quantized and self.get("kv_cache_dtype") not in (None, *PLAIN_CACHES)
        unwanted += (
            ["load_format dummy"] if has_scales and self.get("load_format") == "dummy" else []
        )
        without = [f"--{name.replace('_', '-')}" for name in unwanted]
        without += [_INTERLEAVE] if self.is_on(_INTERLEAVE) else []
        changes = {"with": list(self._missing()), "without": without}
        if said := [f"{word} {' '.join(some)}" for word, some in changes.items() if some]:
            raise BadConfig(f"SGLang could give wrong answers: start it {', and '.join(said)}")
        changed = {name for it in self.get("internal_states") for name in it[CHANGED_KEY]}
        check_trusted("SGLang", not_known_to_be_safe(changed, self.told), trusted)

    def dtype(self, config: Json) -> str:
        """It doesn't tell what it has made of `--dtype auto`."""
        if self.get("dtype") != "auto":
            return str(self.get("dtype"))
        if "dtype" in (self.get("json_model_override_args") or ""):
            raise BadConfig("can't tell which dtype SGLang has picked: start it with --dtype")
        if re.fullmatch("Llava.*ForCausalLM", (config.get("architectures") or [""])[0]):
            return "float16"
        text = next((config[name] for name in _TEXT_CONFIGS if config.get(name)), config)
        names = (it.get(key) for it in (text, config) for key in ("dtype", "torch_dtype"))
        named = next(filter(None, names), "float32")
        is_gemma = (text.get("model_type") or config.get("model_type", "")).startswith("gemma")
        return "bfloat16" if named == "bfloat16" or (named == "float32" and is_gemma) else "float16"

    def _missing(self) -> Iterator[str]:
        if {it.get(PROTOCOL_KEY) for it in self.get("internal_states") or ()} != {PROTOCOL}:
            yield "`python -m weightrelay.integrations.sglang.launch`"
        yield from (f"{name}=1" for name in (_EXPOSE, _ORIGINAL_LOGPROBS) if not self.is_on(name))
        interval = self.variable(_DECODE_INTERVAL)
        if not interval.isdecimal() or int(interval) < _NEVER // 100:
            yield f"{_DECODE_INTERVAL}={_NEVER}"
        # Otherwise chats take top_k and the like from generation_config.json.
        if self.get("sampling_defaults") != "openai":
            yield "--sampling-defaults openai"
        # SGLang turns this on by itself for some models. It copies weights only at the start.
        if self.get("dcp_replicate_q_proj"):
            yield "--no-dcp-replicate-q-proj"
        if self.is_open:  # Anyone could change its weights under our tag.
            yield "--api-key"
