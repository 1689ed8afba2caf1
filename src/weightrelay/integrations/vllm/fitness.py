"""What can be told about a version without giving it to vLLM, whose start takes minutes."""

import json
import re
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Self

from weightrelay.errors import BadConfig, BadWeights
from weightrelay.integrations.precision import dtype_for
from weightrelay.integrations.tokenizer import check_has_tokenizer
from weightrelay.integrations.vllm.server import Options
from weightrelay.weights.difference import Difference
from weightrelay.weights.layout import Layout
from weightrelay.worker.engine import Json, Load

# vLLM loads a checkpoint with these or without them.
_OPTIONAL = re.compile(r"rotary_emb\.|(^|\.)mtp\.|\.(q|k|v|kv|prob)_scale$")
# These say who wrote the configuration, and don't change the model's tensors.
_IRRELEVANT = ("transformers_version", "_name_or_path", "use_cache", "dtype", "torch_dtype")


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
            check_has_tokenizer(files)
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

    def _matters(self, name: str) -> bool:
        may_be_tied = name.endswith("lm_head.weight") and self.config.get(
            "tie_word_embeddings", True
        )
        return not (may_be_tied or _OPTIONAL.search(name))


def _given_dtype(options: Options) -> str | None:
    words = [word for argument in options.arguments for word in argument.split("=", 1)]
    return dict(pairwise(words)).get("--dtype")
