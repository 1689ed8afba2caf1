"""What a server tells its worker of how it was started. It runs in vLLM's API server."""

import contextlib
import json
import os
import secrets
import sys
from importlib import metadata
from pathlib import Path
from typing import Any

import msgspec

from weightrelay.errors import BadWeights
from weightrelay.integrations.fit import Fit, Shapes, fit_in
from weightrelay.integrations.small_files import Comparer, Files, have_changed, started_at_s
from weightrelay.integrations.vllm.settings import (
    longest_refused,
    unknown_arguments,
    unknown_variables,
    unsound_setting,
)
from weightrelay.integrations.vllm.wire import CPU_WORKER, FLAGS, PROTOCOL, Description
from weightrelay.publisher.files import read_files
from weightrelay.weights.hashing import hash_chunk
from weightrelay.worker.engine import Json

# These arguments don't change what it computes.
_INCIDENTAL = ("host", "port", "uds", "api_key", "load_format", "served_model_name")
_FOLDER = ("model", "model_tag")


class Start:
    def __init__(self, state: Any) -> None:
        """Takes the state of vLLM's application, once its engine is up. It blocks."""
        config, arguments = state.engine_client.vllm_config, state.args
        self._comparer = Comparer(sys.executable)
        self._files: Files = {}
        self._stamps: dict[str, object] = {}
        fault, doubt = _unusable(config, arguments) or unsound_setting(config), None
        try:
            self._folder = _folder_of(config.model_config)
            self._files = read_files(self._folder)
            paths = filter(Path.is_file, self._folder.iterdir())
            self._stamps = {it.name: _stamp(it) for it in paths}
            # A folder that vLLM has downloaded is younger than its process, and nobody edits it.
            if Path(arguments.model).is_dir() and have_changed(
                self._folder, self._files, started_at_s(Path("/proc/self"))
            ):
                doubt = f"{self._folder} has changed while it started: restart it"
        except (OSError, BadWeights) as error:
            doubt = f"its model's files can't be read: {error}"
        lora, own_config = config.lora_config, self._files.get("config.json", b"{}")
        self.description = Description(
            *(PROTOCOL, secrets.token_hex(16), fault, state.openai_serving_models.model_name()),
            unknown_settings=[*unknown_arguments(arguments), *unknown_variables()],
            doubt=doubt,
            config=own_config,
            dtype=str(config.model_config.dtype).removeprefix("torch."),
            has_own_tokenizer=bool(arguments.tokenizer or arguments.skip_tokenizer_init),
            lora_rank=lora.max_lora_rank if lora else 0,
            takes_experts_lora=bool(lora and lora.enable_mixed_moe_lora_format),
            setup_hash=_setup_hash(arguments, own_config),
            folder_hash=hash_chunk(json.dumps(self._stamps, sort_keys=True).encode()).hex(),
            began_on_dummies=config.load_config.load_format == "dummy",
            has_quantized_cache=config.cache_config.cache_dtype
            not in ("auto", "bfloat16", "float16"),
            takes_images=_takes_images(state.engine_client.renderer),
            longest_refused=longest_refused(config),
        )

    async def add_ranks_variables(self, engine: Any) -> None:
        """A rank on another host, or under Ray, has an environment of its own."""
        if (told := self.description).fault:
            return
        with contextlib.suppress(Exception):  # The door reports ranks that don't answer as ours.
            of_ranks = await engine.collective_rpc("weightrelay_unknown_variables")
            unknown = sorted(set(told.unknown_settings).union(*of_ranks))
            self.description = msgspec.structs.replace(told, unknown_settings=unknown)

    async def differing_file(self, files: Files) -> str | None:
        """A version may also carry files of other kinds, such as the model's code."""
        own = dict(self._files)
        for name in files.keys() & self._stamps.keys() - own.keys():
            if (path := self._folder / name).is_file() and _stamp(path) == self._stamps[name]:
                own[name] = path.read_bytes()
        return await self._comparer.differing_file(own, files)

    @staticmethod
    async def fit(config: Json, shapes: Shapes) -> Fit:
        """The worker's own environment may have no transformers."""
        return await fit_in(sys.executable, config, shapes)


def keys_of(arguments: Any) -> list[str]:
    return list(filter(None, arguments.api_key or [os.environ.get("VLLM_API_KEY")]))


def _folder_of(model_config: Any) -> Path:
    if Path(model_config.model).is_dir():
        return Path(model_config.model)
    from huggingface_hub import hf_hub_download

    name, revision = model_config.model, model_config.revision
    found = hf_hub_download(name, "config.json", revision=revision, local_files_only=True)
    return Path(found).parent


def _takes_images(renderer: Any) -> bool:
    processor = renderer.mm_processor
    return bool(processor and processor.info.allowed_mm_limits.get("image"))


def _stamp(path: Path) -> object:
    return (status := path.stat()).st_size, status.st_ctime_ns


def _unusable(config: Any, arguments: Any) -> str | None:
    parallel = config.parallel_config
    if not parallel.worker_extension_cls:
        return f"its ranks can't take a load: start it with {' '.join(FLAGS)}"
    if parallel.worker_cls == "vllm.v1.worker.cpu_worker.CPUWorker":
        return f"on a CPU, one request's seed could kill it: give it --worker-cls {CPU_WORKER}"
    if not (arguments.enable_scale_out or arguments.tokens_only):
        return "it can't decode a rollout that was cut: start it with --enable-scale-out"
    if (getattr(arguments, "api_server_count", None) or 1) > 1:
        return "only one of its API processes would know of a load: give it --api-server-count 1"
    if parallel.data_parallel_external_lb or parallel.data_parallel_hybrid_lb:
        return "other API servers share its ranks: leave the balancing of data parallelism to it"
    if config.lora_config and config.lora_config.default_mm_loras:
        return "it would add an adapter of its own: leave out --default-mm-loras"
    if config.model_config.hf_config_path:
        return "another folder gives its configuration: leave out --hf-config-path"
    if arguments.hf_overrides:
        return "its model would not be the version's: put --hf-overrides into config.json instead"
    return None


def _setup_hash(arguments: Any, config: bytes) -> str:
    given = sorted(
        f"{name}={value!r}"
        for name, value in vars(arguments).items()
        if isinstance(value, str | int | float | list | dict) and name not in _INCIDENTAL + _FOLDER
    )
    packages = sorted(f"{it.name} {it.version}" for it in metadata.distributions())
    return hash_chunk(json.dumps([PROTOCOL, given, packages]).encode() + config).hex()
