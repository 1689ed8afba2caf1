"""Chooses the files that hold the model which a path names.

A folder may hold the model twice, the remains of an older save, or tensors of something else. So
its files are chosen as transformers chooses them. Where that leaves a doubt, the path is refused.
`files.whole` then checks that the chosen files have all of the model.
"""

import json
import re
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import msgspec

from weightrelay.errors import BadConfig, Corrupt
from weightrelay.weights import short_blocks
from weightrelay.weights.adapter import ADAPTER_FILE, CONFIG_FILE
from weightrelay.weights.difference import some_of
from weightrelay.weights.layout import WEIGHTS_FILE

_INDEX = f"{WEIGHTS_FILE}.index.json"
_INDEXES = "*.safetensors.index*.json"  # A variant's is model.safetensors.index.fp16.json.
_ADAPTER_FILES = (ADAPTER_FILE, "adapter_model.bin", CONFIG_FILE)
_PICKLES = ("pytorch_model*.bin", "pytorch_model.bin.index*.json")
NUMBERED = re.compile(r"(?<!step)(?<!epoch)(?<!iter)[-_.]([0-9]+)[-_]of[-_]([0-9]+)(?![0-9])")
# How torch, verl, Megatron, vLLM, TensorRT-LLM, DeepSeek and Meta name what one rank has saved.
_OF_A_RANK = re.compile(
    r"^shard-[0-9]+-model|\.distcp$|^consolidated\.[0-9]+\.|(?<![a-z])(rank|[tpem]p)[-_]?[0-9]+"
)
_EPOCH = re.compile(r"(?<![a-z])ep[-_]?[0-9]+", re.IGNORECASE)  # in a model that has no experts
# What diffusers and AutoGPTQ write beside a config.json.
_OTHER_USUAL = re.compile(
    r"(diffusion_pytorch_model|gptq_model[-\w]*)\.safetensors(\.index\.json)?"
)
JOIN_ADVICE = (
    "join the shards with the tool that saved them (torch's is `consolidate_safetensors_files`),"
    " or publish from the trainer's ranks"
)


class Index(msgspec.Struct):
    weight_map: dict[str, str]
    metadata: dict[str, object] | None = None


@dataclass(frozen=True)
class Checkpoint:
    folder: Path  # where its config.json would be
    shards: list[Path]
    index_path: Path | None = None
    index: Index | None = None
    adapter: Path | None = None  # its tensors. CONFIG_FILE is beside them.
    left_out: list[str] = field(default_factory=list)  # the folder's other safetensors files


def find_checkpoint(path: Path) -> Checkpoint:
    """`path` is a folder, an index or a safetensors file."""
    return _in_folder(path) if path.is_dir() else _named(path)


def read_config(folder: Path) -> dict[str, Any]:
    """Read the folder's config.json as transformers does. It is empty if there is no such file."""
    if not (path := folder / "config.json").is_symlink() and not path.exists():
        return {}
    try:
        if not path.is_file():
            raise ValueError("it is not a regular file")
        return msgspec.convert(json.loads(path.read_text("utf-8")), dict[str, Any])
    except (OSError, ValueError, msgspec.ValidationError, RecursionError) as error:
        raise Corrupt(f"can't read {path} as JSON ({error}): save or copy it again") from None


def _in_folder(folder: Path) -> Checkpoint:
    found = _preferred(folder) or _only_model(folder)
    adapter = _adapter_in(folder)
    others = [it.name for it in _safetensors_in(folder) if it not in (*found.shards, adapter)]
    return replace(found, folder=folder, adapter=adapter, left_out=others)


def _adapter_in(folder: Path) -> Path | None:
    """transformers applies it, so the base alone would be another policy."""
    names = [it.name for it in matching(folder, _ADAPTER_FILES)]
    if lacking := names and [it for it in (ADAPTER_FILE, CONFIG_FILE) if it not in names]:
        raise BadConfig(
            f"{folder} holds an adapter beside a model, but no {lacking[0]}: save the adapter"
            " again as safetensors, or move it away"
        )
    return folder / ADAPTER_FILE if names else None


def _preferred(folder: Path) -> Checkpoint | None:
    """In transformers' order. A link that leads nowhere counts, so nothing stands in for it."""
    if name := _named_by_config(folder):
        path = folder / name
        return _indexed(path, folder) if path.match(_INDEXES) else _named(path)
    single, index = matching(folder, [WEIGHTS_FILE]), matching(folder, [_INDEX])
    if not index:
        return _named(single[0]) if single else None
    try:
        sharded = _indexed(index[0])
    except (BadConfig, Corrupt):
        if not single:
            raise
        return Checkpoint(folder, single)  # transformers would not open that index either.
    if not single or single[0] in sharded.shards:
        return sharded
    # An unsharded save deletes the older shards but not their index. The other way round, the
    # older file stays, and transformers would take it while vLLM would take the shards.
    if set(sharded.shards) & set(folder.glob("*")):
        raise BadConfig(
            f"{folder} holds both {WEIGHTS_FILE} and an index of other shards: delete the older"
        )
    return Checkpoint(folder, single)


def _named_by_config(folder: Path) -> str | None:
    try:
        name = read_config(folder).get("transformers_weights")
    except Corrupt:  # Only a publish needs the configuration, and it reads that again.
        return None
    if name and not (isinstance(name, str) and _is_inside(name)):
        raise Corrupt(f"{folder / 'config.json'} names weights outside its folder: correct it")
    return None if name == short_blocks.INDEX_FILE else name  # That is only transformers' view.


def _only_model(folder: Path) -> Checkpoint:
    """For a folder whose weights have none of the usual names."""
    if (folder / "model_index.json").exists():
        raise BadConfig(f"{folder} holds a pipeline of several models: name the folder of one")
    if pickles := matching(folder, _PICKLES):
        raise BadConfig(
            f"{folder} holds its model as {pickles[0].name}: save it again as safetensors"
        )
    for path in matching(folder, ["*.distcp", "*.pt", "*.pth", "*.safetensors"]):
        if "optim" not in path.name and names_a_rank(path.name, has_experts=False):
            raise BadConfig(
                f"{path} is one rank's shard of a distributed checkpoint, by its name:"
                f" {JOIN_ADVICE}. If it is a whole model, name that file and add --whole"
            )
    indexes = matching(folder, [_INDEXES])
    listed = {shard for index in indexes for shard in _indexed(index).shards}
    files = [it for it in _safetensors_in(folder) if it not in listed]
    models = [it for it in (*indexes, *files) if it.name != ADAPTER_FILE]
    if not models and matching(folder, _ADAPTER_FILES):
        raise BadConfig(f"{folder} holds an adapter without its base: save the base there too")
    if not models:
        raise BadConfig(f"{folder} holds no .safetensors file: check the path")
    if any(map(_is_numbered, models)):
        raise Corrupt(
            f"{folder} holds shards without their index ({some_of([it.name for it in models])}):"
            " wait for its writer, or save it again"
        )
    if len(models) > 1:
        raise BadConfig(
            f"{folder} holds {some_of([it.name for it in models])}, and no {_INDEX} says which are"
            " the model: save it with one, or name the file or index that has all of it"
        )
    # Such as a variant, Mistral's format or a value head, in a copy that still lacks the model.
    if not _OTHER_USUAL.fullmatch(models[0].name) and (folder / "config.json").exists():
        raise BadConfig(
            f"{folder} has a config.json but no {WEIGHTS_FILE}: wait for its writer, or if"
            f" {models[0].name} is the model, rename it or name that file"
        )
    return _named(models[0])


def _named(path: Path) -> Checkpoint:
    if path.match(_INDEXES):
        return _indexed(path)
    folders = [it.parent for it in names_of(path) if it.with_name("config.json").exists()]
    found = Checkpoint((folders or [path.parent])[0], [path])
    for name in names_of(path):
        for indexed in _indexes_in(name.parent):
            if indexed.shards == [name]:
                found = replace(indexed, folder=found.folder, shards=[path])
            elif name in indexed.shards:
                raise BadConfig(
                    f"{path} is one of the {len(indexed.shards)} shards of {indexed.index_path}:"
                    " name their folder, or that index"
                )
        if _is_numbered(name):
            raise BadConfig(f"{path} is one shard of several: name their folder, with its index")
    return found


def _indexes_in(folder: Path) -> Iterable[Checkpoint]:
    for path in matching(folder, [_INDEXES]):
        with suppress(BadConfig, Corrupt):  # It may be another model's.
            yield _indexed(path)


def _indexed(path: Path, folder: Path | None = None) -> Checkpoint:
    """Read an index. Its shards' names are relative to `folder`, which by default is its own."""
    folder = folder or path.parent
    try:
        if not path.is_file():
            raise BadConfig(f"{path} is not a regular file: check the path")
        index = msgspec.convert(json.loads(path.read_text("utf-8-sig")), Index)
    except OSError as error:
        raise BadConfig(f"can't read {path}: {error.strerror}; check the path") from None
    except (ValueError, msgspec.ValidationError, RecursionError) as error:
        raise Corrupt(f"{path} is malformed ({error}): save the model again") from None
    if not (names := set(index.weight_map.values())):
        raise Corrupt(f"{path} names no shard: save the model again")
    if not all(map(_is_inside, names)):
        raise Corrupt(f"{path} names a file outside its folder: save the model again")
    return Checkpoint(folder, sorted({folder / name for name in names}), path, index)


def _is_inside(name: str) -> bool:
    return name.isprintable() and not name.startswith("/") and ".." not in Path(name).parts


def _is_numbered(path: Path) -> bool:
    """Some count from 0, so only "1 of 1" is a whole model."""
    found = NUMBERED.search(path.name)
    return found is not None and (int(found[1]), int(found[2])) != (1, 1)


def names_a_rank(name: str, has_experts: bool) -> bool:
    """Tell whether a file is named as one rank's. `ep2` may be an epoch, and LoRA has ranks."""
    name = (name if has_experts else _EPOCH.sub("", name)).lower()
    return "lora" not in name and _OF_A_RANK.search(name) is not None


def names_of(path: Path) -> list[Path]:
    """Return the absolute path and, if it is a link, its target.

    Only one link is followed, since one in Hugging Face's cache leads on to a blob with no name.
    """
    with suppress(OSError):  # It is no link, or its opening will say what is wrong.
        return [path.absolute(), (path.parent / path.readlink()).absolute()]
    return [path.absolute()]


def _safetensors_in(folder: Path) -> list[Path]:
    return matching(folder, ["*.safetensors"])


def matching(folder: Path, patterns: Iterable[str]) -> list[Path]:
    """Hidden files are a copying tool's, such as macOS's ._model.safetensors."""
    paths = sorted(folder.glob("[!.]*"))
    return [path for pattern in patterns for path in paths if path.match(pattern)]
