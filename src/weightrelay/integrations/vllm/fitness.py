"""What can be told about a version without giving it to vLLM, whose start takes minutes."""

import asyncio
import contextlib
import json
import os
import re
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any, Self

from weightrelay.errors import BadConfig, BadWeights
from weightrelay.integrations.precision import dtype_for
from weightrelay.integrations.tokenizer import check_has_tokenizer
from weightrelay.integrations.vllm.server import Options, model_arguments
from weightrelay.runtime.threads import in_thread
from weightrelay.weights.difference import Difference
from weightrelay.weights.layout import Layout
from weightrelay.worker.engine import Json, Load

# vLLM loads a checkpoint with these or without them.
_OPTIONAL = re.compile(r"rotary_emb\.|(^|\.)mtp\.|\.(q|k|v|kv|prob)_scale$")
# These say who wrote the configuration, and don't change the model's tensors.
_IRRELEVANT = ("transformers_version", "_name_or_path", "use_cache", "dtype", "torch_dtype")
_NUMBER = re.compile(r"\d+")  # of a layer

Shapes = dict[str, list[int]] | str  # by name, or why there are none


@dataclass(frozen=True, slots=True)
class Model:
    """A version without its bits."""

    files: dict[str, bytes]
    config: Json
    layout: Layout
    dtype: str  # that vLLM is to compute in

    @classmethod
    def of(cls, load: Load, options: Options) -> Self:
        """Raises BadConfig if no server could start on it. It blocks."""
        files = load.read_files()
        if "config.json" in files:
            text = files["config.json"]
        elif options.model_dir is None:
            raise BadConfig(
                "vLLM needs the model's config.json and tokenizer: publish with files=,"
                " or set model_dir in [engine.options]"
            )
        else:  # A folder in Mistral's format has no such file.
            path = Path(options.model_dir, "config.json")
            text = path.read_bytes() if path.is_file() else b"{}"
        try:
            config = {k: v for k, v in json.loads(text).items() if k not in _IRRELEVANT}
        except (ValueError, AttributeError, RecursionError):
            raise BadConfig("its config.json is not a JSON object: publish a whole one") from None
        own_tokenizer = ("--tokenizer", "--skip-tokenizer")
        if "config.json" in files and not any(
            it.startswith(own_tokenizer) for it in options.arguments
        ):
            check_has_tokenizer(files, files.__getitem__)
        return cls(files, config, load.layout, dtype_for(load.layout, _given_dtype(options)))

    def check_can_follow(self, loaded: Self) -> None:
        """`loaded` filled vLLM's model, so it shows what its configuration calls for."""
        if all("lora_" in tensor.name for tensor in self.layout.tensors):
            raise BadWeights("it is only a LoRA adapter: publish the merged model")
        if self.config != loaded.config:
            return
        found = Difference.between(loaded.layout, self.layout)
        dropped, added = (list(filter(self._matters, it)) for it in (found.dropped, found.added))
        if dropped or added or found.reshaped:
            raise BadWeights(
                f"it {Difference(dropped, found.reshaped, [], added)}, with the same config.json:"
                " publish the tensors that it describes"
            )

    def check_new_config(self, loaded: Self, own: Shapes, loadeds: Shapes) -> None:
        """Takes what transformers makes of each configuration. vLLM spells some names otherwise and
        has architectures of its own, so only a misfit that `loaded` didn't have counts."""
        if isinstance(loadeds, str) or "quantization_config" in self.config:
            return
        is_alike = self.config.get("model_type") in (None, loaded.config.get("model_type"))
        if isinstance(own, str):
            if is_alike:
                raise BadConfig(f"no model can be made from its config.json: {own}")
            return
        known = {_NUMBER.sub("", it) for it in loaded._misfits(loadeds, with_names=True)}
        for misfit in self._misfits(own, with_names=is_alike):
            if _NUMBER.sub("", misfit) not in known:
                raise BadWeights(f"{misfit}: publish the tensors that its config.json describes")

    def _misfits(self, wanted: dict[str, list[int]], with_names: bool) -> list[str]:
        given = {tensor.name: list(tensor.shape) for tensor in self.layout.tensors}
        found = [
            f"{it} has another shape" for it in given if wanted.get(it, given[it]) != given[it]
        ]
        if with_names:
            found += [f"{it} is missing" for it in wanted if it not in given and self._matters(it)]
            found += [
                f"{it} has no place" for it in given if it not in wanted and self._matters(it)
            ]
        return found

    def _matters(self, name: str) -> bool:
        may_be_tied = name.endswith("lm_head.weight") and self.config.get(
            "tie_word_embeddings", True
        )
        return not (may_be_tied or _OPTIONAL.search(name))


async def shapes_of(configs: list[Json], options: Options) -> list[Shapes]:
    shapes: list[Shapes] = await _run("shapes", [], configs, options)
    return shapes


async def start_failure(model: Model, loaded: Model, options: Options, folder: Path) -> str | None:
    """Why no server would start on it. A step that fails for `loaded` too is the trial's fault."""

    async def tried(it: Model) -> Any:
        arguments = await in_thread(None, model_arguments, options, it.files, it.dtype, folder)
        return await _run("trial", arguments, None, options)

    passed, why = await tried(model)
    return str(why) if why and (await tried(loaded))[0] > passed else None


async def _run(module: str, arguments: list[str], given: object, options: Options) -> Any:
    """In another process, as the worker's environment may have no vLLM or transformers."""
    process = await asyncio.create_subprocess_exec(
        *(options.python, "-m", f"weightrelay.integrations.vllm.{module}", *arguments),
        stdin=asyncio.subprocess.PIPE,
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.DEVNULL,
        env=os.environ | options.environment,
    )
    try:
        printed, _ = await process.communicate(json.dumps(given).encode())
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
    return json.loads(printed.splitlines()[-1])


def _given_dtype(options: Options) -> str | None:
    words = [word for argument in options.arguments for word in argument.split("=", 1)]
    return dict(pairwise(words)).get("--dtype")
