"""One layer's LoRA, whichever of PEFT's classes holds it."""

from dataclasses import dataclass
from typing import Any

import torch
from peft.tuners.lora import Embedding

from weightrelay.errors import BadWeights
from weightrelay.publisher.torch.shards import whole


@dataclass(frozen=True, slots=True)
class Adapted:
    path: str  # in the plain model
    layer: Any
    adapters: list[str]  # that are in use
    state: dict[str, Any]  # the whole module's. Under FSDP1, a layer has only shards.
    path_in_state: str

    def __post_init__(self) -> None:
        for variant in filter(None, map(self.layer.lora_variant.get, self.adapters)):
            if not type(variant).__name__.startswith("Dora"):
                raise BadWeights(
                    f"can't publish the {type(variant).__name__} at {self.path!r}, only plain LoRA"
                    " and DoRA: publish what merge_and_unload makes of a copy of the model"
                )

    @property
    def is_on_parameter(self) -> bool:
        """As on a mixture's experts and router, which are no linear layers."""
        return type(self.layer).__name__.endswith("ParamWrapper")  # Older releases have none.

    @property
    def is_embedding(self) -> bool:
        return isinstance(self.layer, Embedding)

    @property
    def weight_name(self) -> str:
        return f"{self.path}.{self.layer.parameter_name if self.is_on_parameter else 'weight'}"

    @property
    def experts(self) -> int:
        """A has their rows one expert after another, and B their columns interleaved."""
        return int(self.layer.num_experts) if self.is_on_parameter else 1

    @property
    def has_dora(self) -> bool:
        return any(it in self.layer.lora_variant for it in self.adapters)

    @property
    def has_bias(self) -> bool:
        return any(self.layer.lora_bias[it] for it in self.adapters)

    @property
    def factor_names(self) -> tuple[str, str]:
        """As PEFT saves them."""
        if self.is_embedding:
            return "lora_embedding_A", "lora_embedding_B"
        return "lora_A.weight", "lora_B.weight"

    def tensor(self, adapter: str, name: str) -> Any:
        holder, dot, leaf = name.partition(".")
        return self.state[f"{self.path_in_state}.{holder}.{adapter}{dot}{leaf}"]

    def joined(self, scale: float, dtype: Any = None) -> tuple[Any, Any]:
        """The A and B of one adapter with this scale, which adds what those in use do."""
        a_name, b_name = self.factor_names
        a_parts, b_parts = [], []
        for adapter in self.adapters:
            a, b = (whole(self.tensor(adapter, name)) for name in (a_name, b_name))
            a, b = (it if dtype is None else it.cpu().to(dtype) for it in (a, b))
            a_parts.append(a.unflatten(0, (self.experts, -1)))
            b_parts.append(b * (self.layer.scaling[adapter] / scale))
        return torch.cat(a_parts, 1).flatten(0, 1), torch.cat(b_parts, 1)
