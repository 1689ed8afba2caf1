"""Whether SGLang would run a version as it is: with all that it needs, all of it, and unrounded.

The folder that SGLang was started on is often an export of a version, so it is no reference. The
references are transformers' model of config.json, and what `probe` has seen SGLang do.
"""

import re
from dataclasses import dataclass

from msgspec.structs import replace

from weightrelay.engines.sglang.folder import Folder
from weightrelay.engines.sglang.probe import Findings, kind_of
from weightrelay.errors import BadWeights
from weightrelay.integrations.fit import Fit, check_copies, refusal
from weightrelay.integrations.precision import beyond, has_wider
from weightrelay.weights.adapter import base_of
from weightrelay.weights.difference import some_of
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.worker.engine import Load

_HEAD, _EMBEDDING = "lm_head.weight", re.compile(r"(embed_tokens|embeddings?|wte)\.weight$")
_SCALE = re.compile(r"[._](scale|scales|scale_inv|scale_2)$")
_QUANTIZED = re.compile(r"(weight|input|\b[kv])_scale|\.(qweight|weight_packed)$")
# Of SGLang's parameters, those that can't be constants. A norm without weights has one of ones.
_TRAINED = re.compile(r"(?!.*norm).*(\.weight|\.bias|\.w\d+_weight)")
_UNFUSE = "publish the model, and not its state dict"


@dataclass(frozen=True, slots=True)
class Fitness:
    """Its checks block."""

    load: Load
    folder: Folder
    fit: Fit
    dtype: str  # that SGLang computes in

    @property
    def probed(self) -> list[Tensor]:
        """SGLang takes checksums of quantized weights only together with their scales."""
        spare, is_quantized = set(self.fit.spare), self.folder.quantized_by
        return [
            it
            for it in base_of(self.load.layout).tensors
            if it.dtype.exponent_bits and it.dtype.bits >= 16 and it.size_bytes
            if not (it.name in spare or (is_quantized and _SCALE.search(it.name)))
        ]

    @property
    def handed(self) -> Layout:
        """What its loader gets. That may die of an adapter's names, and of spare tensors that it
        has not been started on."""
        unknown = set(self.fit.spare) - self.folder.layout.starts_bytes.keys()
        return Layout(it for it in base_of(self.load.layout).tensors if it.name not in unknown)

    @property
    def withheld(self) -> list[str]:
        """The version's tensors that are not `handed`."""
        return sorted(self.load.layout.weights.numbers.keys() - self.handed.numbers.keys())

    @property
    def ties(self) -> dict[str, str]:
        """From each tensor that must equal another, to that one."""
        return dict(self._with_tied_head([*base_of(self.load.layout).numbers]).copies)

    @property
    def reads_weights(self) -> bool:
        """False if its checks need only the version's layout."""
        dtypes = self.dtype, "float32"
        return bool(self.ties) or any(has_wider(it, self.load.layout) for it in dtypes)

    def check_names(self) -> None:
        if faults := self.fit.faults():
            raise refusal(faults)
        own = {it.name: it for it in self.folder.layout.tensors}
        given = {it.name: it for it in base_of(self.load.layout).tensors}
        fit = self._with_tied_head([*given])
        check_copies(fit, self.load)
        # SGLang may die of a name that it has not been started on.
        for name in sorted(given.keys() - {*fit.spare, *fit.copies}):
            if name not in own and name in fit.fused:
                raise BadWeights(f"SGLang was not started on {name}, which is fused: {_UNFUSE}")
            if name not in own or own[name].shape != given[name].shape:
                raise BadWeights(
                    f"SGLang was not started on a {name} of shape {given[name].shape}: publish the"
                    f" tensors that {self.folder.path} has, or start it on this version's export"
                )
            if own[name].dtype.bits < 16 and own[name].dtype != given[name].dtype:
                raise BadWeights(
                    f"SGLang would round {name} to {own[name].dtype.name}, as in"
                    f" {self.folder.path}: publish it so"
                )
        if (said_by := self.folder.quantized_by) and not any(map(_is_quantized, given.values())):
            raise BadWeights(
                f"version {self.load.version} is not quantized, but SGLang's {said_by} says so, and"
                " it would round the weights: start it on a folder that doesn't"
            )

    def check_lacks_nothing_of_folder(self, folders_fit: Fit) -> None:
        """For what transformers can't tell: a model that it lacks, and a quantized one's scales."""
        own = [it.name for it in self.folder.layout.tensors]
        optional = {*folders_fit.spare, *folders_fit.copies, *self._with_tied_head(own).copies}
        if lacking := sorted({*own} - optional - self.load.layout.starts_bytes.keys()):
            raise refusal([f"{name} is missing" for name in lacking])

    def check_against(self, findings: Findings) -> None:
        """It passes over kinds that have yet to be probed."""
        kinds = {it.name: kind_of(it.name) for it in self.probed}
        optional = {*self.fit.towers, *self._with_tied_head([*kinds]).copies}
        if skipped := [it for it in self.skipped(findings) if it not in optional]:
            advice = _UNFUSE if skipped[0] in self.fit.fused else "use another engine"
            raise BadWeights(f"SGLang's model would ignore {some_of(skipped)}: {advice}")
        if not self.folder.quantized_by and findings.writes.keys() >= {*kinds.values()}:
            written = set[str]().union(*(findings.writes[it] for it in {*kinds.values()}))
            if unwritten := sorted(filter(_TRAINED.fullmatch, findings.parameters - written)):
                raise BadWeights(
                    f"SGLang's model needs {some_of(unwritten)}, which no tensor of the version"
                    " writes: publish it, or use another engine"
                )
        self._check_unrounded(findings, kinds)

    def skipped(self, findings: Findings) -> list[str]:
        return [it.name for it in self.probed if findings.writes.get(kind_of(it.name)) == set()]

    def _check_unrounded(self, findings: Findings, kinds: dict[str, str]) -> None:
        if narrowed := [name for name, kind in kinds.items() if kind in findings.narrow]:
            raise BadWeights(
                f"SGLang takes {some_of(narrowed)} for quantized, and would round it with no scale:"
                " list that layer in config.json's quantization_config as SGLang names it"
            )
        beyond_fp32 = set(beyond("float32", self.load))
        for tensor in beyond(self.dtype, self.load):
            kind = kinds.get(tensor.name)
            is_narrowed = kind and findings.writes.get(kind) and kind not in findings.wide
            if is_narrowed or (kind and tensor in beyond_fp32):
                raise BadWeights(
                    f"SGLang would round {tensor.name} to {self.dtype}: name it in the"
                    " publisher's dtype"
                )

    def _with_tied_head(self, names: list[str]) -> Fit:
        """Where transformers has no such model, the usual names tell what config.json ties."""
        if not (self.fit.unknown and self.folder.config.get("tie_word_embeddings")):
            return self.fit
        embedding = min(filter(_EMBEDDING.search, names), key=len, default=None)
        return replace(self.fit, copies={_HEAD: embedding} if embedding and _HEAD in names else {})


def _is_quantized(tensor: Tensor) -> bool:
    return bool(_QUANTIZED.search(tensor.name)) or tensor.dtype.bits < 16
