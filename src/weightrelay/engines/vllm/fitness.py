"""What can be told about a version without giving it to vLLM, whose start takes minutes."""

import json
import re
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any, Self

import msgspec

from weightrelay.engines.tokenizer import check_has_tokenizer
from weightrelay.engines.vllm.server import Options, config_of, model_arguments
from weightrelay.errors import BadConfig, BadWeights
from weightrelay.integrations.fit import Fit, ask_python, fit_in, refusal, shapes_in
from weightrelay.integrations.precision import dtype_for
from weightrelay.integrations.small_files import IRRELEVANT
from weightrelay.runtime.threads import in_thread
from weightrelay.weights.adapter import base_of
from weightrelay.weights.difference import Difference
from weightrelay.weights.layout import Layout
from weightrelay.worker.engine import Json, Load

_NUMBER = re.compile(r"\d+")  # of a layer


@dataclass(frozen=True, slots=True)
class Model:
    """A version without its bits."""

    files: dict[str, bytes]
    config: Json
    layout: Layout  # without its adapter
    dtype: str  # that vLLM is to compute in
    is_dtype_given: bool = False  # by the operator
    arguments: tuple[str, ...] = ()  # that its server needs beyond the operator's
    lora_rank: int = 0  # that those make room for

    @classmethod
    def of(cls, load: Load, options: Options, own_config: bytes | None = None) -> Self:
        """Raises BadConfig if no server could start on it. `own_config` is that of a server which
        is running. It blocks."""
        return cls.without_weights(load.model_layout, load.read_files(), options, own_config)

    @classmethod
    def without_weights(
        cls,
        layout: Layout,
        files: dict[str, bytes],
        options: Options,
        own_config: bytes | None = None,
    ) -> Self:
        if "config.json" in files:
            text = files["config.json"]
        elif own_config is not None:
            text = own_config
        elif options.model_dir is None:
            raise BadConfig(
                "vLLM needs the model's config.json and tokenizer: publish with files=,"
                " or set model_dir in [engine.options]"
            )
        else:
            text = config_of(files, options)
        try:
            config = {k: v for k, v in json.loads(text).items() if k not in IRRELEVANT}
        except (ValueError, AttributeError, RecursionError):
            raise BadConfig("its config.json is not a JSON object: publish a whole one") from None
        own_tokenizer = ("--tokenizer", "--skip-tokenizer")
        if "config.json" in files and not any(
            it.startswith(own_tokenizer) for it in options.arguments
        ):
            check_has_tokenizer(files, files.__getitem__)
        if all("lora_" in tensor.name for tensor in layout.tensors):
            raise BadWeights("it is only a LoRA adapter: publish it with its base")
        dtype = dtype_for(layout, given := _given_dtype(options))
        return cls(files, config, base_of(layout), dtype, given not in (None, "auto"))

    def server_options(self, options: Options) -> Options:
        return msgspec.structs.replace(options, arguments=[*self.arguments, *options.arguments])

    @property
    def outline(self) -> object:
        """All that decides whether its tensors fit."""
        return self.config, shapes_in(self.layout)

    async def fit(self, options: Options) -> Fit:
        shapes = shapes_in(self.layout)
        return await fit_in(options.python, self.config, shapes, options.environment)

    def check_fit(self, fit: Fit, loaded: Self, loaded_fit: Fit) -> None:
        """vLLM takes other spellings than transformers, and has architectures of its own. It took
        `loaded`, so only a fault which that didn't have counts."""
        is_alike = self.config.get("model_type") in (None, loaded.config.get("model_type"))
        if fit.unknown and is_alike and not loaded_fit.unknown:
            raise BadConfig(f"no model can be made from its config.json: {fit.unknown}")
        if fit.is_respelled and not is_alike:
            return
        known = {_NUMBER.sub("", it) for it in loaded_fit.faults()}
        if faults := [it for it in fit.faults() if _NUMBER.sub("", it) not in known]:
            raise refusal(faults)
        is_opaque = fit.unknown or loaded_fit.is_respelled or "quantization_config" in self.config
        if is_opaque and self.config == loaded.config:
            self._check_like(loaded, {*fit.spare, *loaded_fit.spare})

    def _check_like(self, loaded: Self, spare: set[str]) -> None:
        """vLLM's model was filled by `loaded`, and used all of it but what is spare or a copy."""

        def matters(name: str) -> bool:
            return name not in spare and not (may_tie and name.endswith("lm_head.weight"))

        may_tie = self.config.get("tie_word_embeddings", True)
        found = Difference.between(loaded.layout, self.layout)
        dropped, added = (list(filter(matters, it)) for it in (found.dropped, found.added))
        if dropped or added or found.reshaped:
            raise refusal([f"it {Difference(dropped, found.reshaped, [], added)}"])


async def start_failure(model: Model, loaded: Model, options: Options, folder: Path) -> str | None:
    """Why no server would start on it. A step that fails for `loaded` too is the trial's fault."""
    passed, why = await ask_vllm("trial", model, options, folder)
    is_its_own = why and (await ask_vllm("trial", loaded, options, folder))[0] > passed
    return str(why) if is_its_own else None


async def ask_vllm(module: str, model: Model, options: Options, folder: Path) -> Any:
    """Runs one of this package's modules with the arguments of that model's server."""
    given = model.server_options(options), model.files, model.dtype, folder
    arguments = await in_thread(None, model_arguments, *given)
    command = ["-m", f"weightrelay.integrations.vllm.{module}", *arguments]
    return json.loads(await ask_python(options.python, command, None, options.environment))


def _given_dtype(options: Options) -> str | None:
    words = [word for argument in options.arguments for word in argument.split("=", 1)]
    return dict(pairwise(words)).get("--dtype")
