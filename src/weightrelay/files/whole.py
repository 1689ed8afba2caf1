"""Decides whether a checkpoint's tensors are all of its model.

The rule is that they must fill the model which config.json describes. transformers' loader decides
that where it can (`files.dry_load`). Otherwise the shapes must prove it (`files.shapes`), or the
user must say so. The names of files, and what an index lists, only count where neither decides.
See journal/whole-checkpoints.md.
"""

import re
from collections.abc import Mapping
from pathlib import Path

from weightrelay.errors import BadConfig, Corrupt
from weightrelay.files.checkpoint import JOIN_ADVICE, Checkpoint, read_config
from weightrelay.files.dry_load import Shapes, faults_in_loading
from weightrelay.files.shapes import Config, describes_a_model, is_packed, shortfall_of
from weightrelay.files.signs import sign_of_a_gap, sign_of_one_rank
from weightrelay.weights.difference import some_of
from weightrelay.weights.header import Header
from weightrelay.weights.layout import Layout

_OVERRIDE = "If it is all that you want of the model, add --whole (in Python, whole=True)"
_SCALE = re.compile("scale|zero_point")


def check_is_whole(
    checkpoint: Checkpoint, headers: Mapping[Path, Header], layout: Layout, *, needs_proof: bool
) -> None:
    """Raise BadConfig or Corrupt if the checkpoint lacks a part of its model.

    Without `needs_proof`, a checkpoint passes unless something shows that. With it, one that has a
    configuration is also refused if it can't be checked against that.
    """
    path = checkpoint.index_path or checkpoint.shards[0]
    config = _config_of(checkpoint, needs_proof)
    shortfall = shortfall_of(config, layout) if config else None
    doubt: BadConfig | Corrupt | None = None
    if gap := sign_of_a_gap(checkpoint, layout):
        doubt = Corrupt(f"{gap}: save or copy the model again. {_OVERRIDE}")
    elif shortfall and shortfall.is_certain:
        doubt = _one_rank(path, f"as {shortfall.reason}")
    elif (shortfall or not config) and (sign := sign_of_one_rank(checkpoint, headers, layout)):
        doubt = _one_rank(*sign)
    if config and needs_proof and (unscaled := _lacking_scales(config, layout)):
        raise Corrupt(f"{path} has no scales for {some_of(unscaled)}: save it again. {_OVERRIDE}")
    if config and (doubt or needs_proof):
        faults = faults_in_loading(config, _plain_shapes(layout))
        if faults == []:
            return
        if faults and _is_for_transformers(path, config, layout):
            raise doubt or BadConfig(
                f"{path} is not the model that its config.json describes, as {some_of(faults)}:"
                f" save or copy it again. If it is one rank's shard, {JOIN_ADVICE}. {_OVERRIDE}"
            )
    if doubt:
        raise doubt
    if shortfall and needs_proof:
        raise BadConfig(
            f"can't tell whether {path} is a whole model or one rank's shard, as"
            f" {shortfall.reason}. If it is whole, add --whole (in Python, whole=True), or for a"
            " model that transformers knows, run `pip install 'weightrelay[transformers]'`"
        )


def _config_of(checkpoint: Checkpoint, needs_proof: bool) -> Config:
    """Return the configuration of the checkpoint's model, which is empty if it has none."""
    try:
        config = read_config(checkpoint.folder)
    except Corrupt:
        if needs_proof:
            raise
        return {}
    return config if describes_a_model(config) else {}


def _one_rank(path: Path, why: str) -> BadConfig:
    return BadConfig(
        f"{path} is one rank's shard of a distributed checkpoint, or lacks a part, {why}:"
        f" {JOIN_ADVICE}. {_OVERRIDE}"
    )


def _lacking_scales(config: Config, layout: Layout) -> list[str]:
    """Return the FP8 matrices that a quantised model's loader would find no scale for."""
    scaled = {it.name.rpartition(".")[0] for it in layout.tensors if "scale" in it.name}
    fp8 = (it.name for it in layout.tensors if it.dtype.name == "F8_E4M3" and len(it.shape) > 1)
    unscaled = [name for name in fp8 if name.rpartition(".")[0] not in scaled]
    return unscaled if config.get("quantization_config") else []


def _plain_shapes(layout: Layout) -> Shapes:
    """Leave out the scales of 8-bit weights, which then have the plain model's names and shapes."""
    modules = {it.name.rpartition(".")[0] for it in layout.tensors if it.dtype.bits <= 8}
    named = ((it, *it.name.rpartition(".")[::2]) for it in layout.tensors)
    return {
        tensor.name: tensor.shape
        for tensor, module, last in named
        if not (module in modules and _SCALE.search(last))
    }


def _is_for_transformers(path: Path, config: Config, layout: Layout) -> bool:
    """Tell whether the tensors are meant for the plain model that a dry load builds.

    Mistral's format has other names, and packed weights have other shapes.
    """
    weights = (it for it in layout.tensors if len(it.shape) > 1 and not it.name.endswith("bias"))
    has_packed = any(is_packed(it, config) for it in weights)
    return not (has_packed or path.name.startswith("consolidated"))
