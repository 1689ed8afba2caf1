"""Which files hold the model that a path names.

A folder may hold the model twice, the remains of an older save, or tensors of something else. So
it is read as transformers reads it. A file may be only a part of a model, which its name or an
index beside it shows. Where that leaves a doubt, the path is refused.
"""

import re
from collections.abc import Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field, replace
from pathlib import Path

import msgspec

from weightrelay.errors import BadConfig, Corrupt
from weightrelay.files.shares import count_shares
from weightrelay.weights.adapter import ADAPTER_FILE, CONFIG_FILE
from weightrelay.weights.difference import some_of
from weightrelay.weights.layout import WEIGHTS_FILE, Layout

_INDEX = f"{WEIGHTS_FILE}.index.json"
_INDEXES = "*.safetensors.index*.json"  # A variant's is model.safetensors.index.fp16.json.
_ADAPTER_FILES = (ADAPTER_FILE, "adapter_model.bin", CONFIG_FILE)
_PICKLES = ("pytorch_model*.bin", "pytorch_model.bin.index*.json")
_NUMBERED = re.compile(r"(?<!step)(?<!epoch)(?<!iter)[-_.]([0-9]+)[-_]of[-_]([0-9]+)(?![0-9])")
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


class _Config(msgspec.Struct):
    transformers_weights: str | None = None


@dataclass(frozen=True)
class Checkpoint:
    shards: list[Path]
    index_path: Path | None = None
    index: Index | None = None
    adapter: Path | None = None  # its tensors. CONFIG_FILE is beside them.
    left_out: list[str] = field(default_factory=list)  # the folder's other safetensors files


def find_checkpoint(path: Path) -> Checkpoint:
    """`path` is a folder, an index or a safetensors file."""
    return _in_folder(path) if path.is_dir() else _named(path)


def check_is_no_share(checkpoint: Checkpoint, layout: Layout) -> None:
    """Refuses what one rank has saved: by its shapes if they tell, and otherwise by its name."""
    first = checkpoint.index_path or checkpoint.shards[0]
    if (count := count_shares(first.parent, layout)) is None:
        has_experts = any("expert" in tensor.name for tensor in layout.tensors)
        for shard in checkpoint.shards:
            _refuse_one_rank(shard, has_experts)
    elif count > 1:
        raise BadConfig(
            f"{first} is one rank's shard of a distributed checkpoint, as it has 1/{count} of the"
            f" layers' weights that its config.json describes: {JOIN_ADVICE}"
        )


def _in_folder(folder: Path) -> Checkpoint:
    found = _preferred(folder) or _only_model(folder)
    adapter = _adapter_in(folder)
    others = [it.name for it in _safetensors_in(folder) if it not in (*found.shards, adapter)]
    return replace(found, adapter=adapter, left_out=others)


def _adapter_in(folder: Path) -> Path | None:
    """transformers applies it, so the base alone would be another policy."""
    names = [it.name for it in _matching(folder, _ADAPTER_FILES)]
    if lacking := names and [it for it in (ADAPTER_FILE, CONFIG_FILE) if it not in names]:
        raise BadConfig(
            f"{folder} holds an adapter beside a model, but no {lacking[0]}: save the adapter"
            " again as safetensors, or move it away"
        )
    return folder / ADAPTER_FILE if names else None


def _preferred(folder: Path) -> Checkpoint | None:
    """In transformers' order. A link that leads nowhere counts, so nothing stands in for it."""
    if name := _named_by_config(folder):
        return _named(folder / name)
    single, index = _matching(folder, [WEIGHTS_FILE]), _matching(folder, [_INDEX])
    if not index:
        return _named(single[0]) if single else None
    sharded = _indexed(index[0])
    if not single or single[0] in sharded.shards:
        return sharded
    # An unsharded save deletes the older shards but not their index. The other way round, the
    # older file stays, and transformers would take it while vLLM would take the shards.
    if set(sharded.shards) & set(folder.glob("*")):
        raise BadConfig(
            f"{folder} holds both {WEIGHTS_FILE} and an index of other shards: delete the older"
        )
    return Checkpoint(single)


def _named_by_config(folder: Path) -> str | None:
    with suppress(OSError, msgspec.DecodeError, UnicodeError, RecursionError):
        if (path := folder / "config.json").is_file():
            name = msgspec.json.decode(path.read_bytes(), type=_Config).transformers_weights
            if name and not _is_inside(name):
                raise Corrupt(f"{path} names weights outside its folder: correct it")
            return name
    return None


def _only_model(folder: Path) -> Checkpoint:
    """For a folder whose weights have none of the usual names."""
    if (folder / "model_index.json").exists():
        raise BadConfig(f"{folder} holds a pipeline of several models: name the folder of one")
    if pickles := _matching(folder, _PICKLES):
        raise BadConfig(
            f"{folder} holds its model as {pickles[0].name}: save it again as safetensors"
        )
    for path in _matching(folder, ["*.distcp", "*.pt", "*.pth", "*.safetensors"]):
        if "optim" not in path.name:
            _refuse_one_rank(path, has_experts=False, by_folder=False)
    indexes = _matching(folder, [_INDEXES])
    listed = {shard for index in indexes for shard in _indexed(index).shards}
    files = [it for it in _safetensors_in(folder) if it not in listed]
    models = [it for it in (*indexes, *files) if it.name != ADAPTER_FILE]
    if not models and _matching(folder, _ADAPTER_FILES):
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
    _refuse_one_rank(path, has_experts=False, by_folder=False)
    found = Checkpoint([path])
    for name in dict.fromkeys([path.absolute(), _target_of(path)]):
        for indexed in _indexes_in(name.parent):
            if indexed.shards == [name]:
                found = replace(indexed, shards=[path])
            elif name in indexed.shards:
                raise BadConfig(
                    f"{path} is one of the {len(indexed.shards)} shards of {indexed.index_path}:"
                    " name their folder, or that index"
                )
        if _is_numbered(name):
            raise BadConfig(f"{path} is one shard of several: name their folder, with its index")
    return found


def _indexes_in(folder: Path) -> Iterable[Checkpoint]:
    for path in _matching(folder, [_INDEXES]):
        with suppress(BadConfig, Corrupt):  # It may be another model's.
            yield _indexed(path)


def _indexed(path: Path) -> Checkpoint:
    try:
        if not path.is_file():
            raise BadConfig(f"{path} is not a regular file: check the path")
        index = msgspec.json.decode(path.read_text("utf-8-sig"), type=Index)
    except OSError as error:
        raise BadConfig(f"can't read {path}: {error.strerror}; check the path") from None
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise Corrupt(f"{path} is malformed ({error}): save the model again") from None
    if not (names := set(index.weight_map.values())):
        raise Corrupt(f"{path} names no shard: save the model again")
    if not all(map(_is_inside, names)):
        raise Corrupt(f"{path} names a file outside its folder: save the model again")
    return Checkpoint(sorted({path.parent / name for name in names}), path, index)


def _is_inside(name: str) -> bool:
    return name.isprintable() and not name.startswith("/") and ".." not in Path(name).parts


def _is_numbered(path: Path) -> bool:
    """Some count from 0, so only "1 of 1" is a whole model."""
    found = _NUMBERED.search(path.name)
    return found is not None and (int(found[1]), int(found[2])) != (1, 1)


def _refuse_one_rank(path: Path, has_experts: bool, by_folder: bool = True) -> None:
    """Its tensors have the model's names, and only some of its rows. Nothing says how many ranks
    there were, so even all the files that are here can't be joined with certainty."""
    for it in dict.fromkeys([path.absolute(), _target_of(path)]):
        name, folder = (
            each.name if has_experts else _EPOCH.sub("", each.name) for each in (it, it.parent)
        )
        if _names_a_rank(name) or (by_folder and folder and _is_among_ranks(it.parent)):
            raise BadConfig(
                f"{path} is one rank's shard of a distributed checkpoint, by its name:"
                f" {JOIN_ADVICE}. If it is a whole model, rename it"
            )


def _names_a_rank(name: str) -> bool:
    """An adapter's rank is another thing."""
    return "lora" not in name.lower() and _OF_A_RANK.search(name.lower()) is not None


def _is_among_ranks(folder: Path) -> bool:
    """As with mp_rank_00 and mp_rank_01. A run's folder may well be called llama-tp8."""
    if not re.fullmatch(r"([tpem]p[-_]?)?rank[-_0-9]+|([tpem]p[-_]?[0-9]+[-_]?)+", folder.name):
        return False
    names = [it.name for it in _matching(folder.parent, [re.sub("[0-9]+", "[0-9]*", folder.name)])]
    return len(names) > 1 and not _is_a_sweep(names)


def _is_a_sweep(names: list[str]) -> bool:
    """As over an adapter's rank, or a degree of parallelism. A host's ranks leave no gaps."""
    found = [re.fullmatch(r"[a-z]+[-_]?([1-9][0-9]*)(\D.*)?", it) for it in names]
    numbers = {int(it[1]) for it in found if it}
    return all(found) and max(numbers) - min(numbers) >= len(numbers)


def _target_of(path: Path) -> Path:
    """One step only, since a link in Hugging Face's cache leads on to a blob with no name."""
    with suppress(OSError):  # It is no link, or its opening will say what is wrong.
        return (path.parent / path.readlink()).absolute()
    return path.absolute()


def _safetensors_in(folder: Path) -> list[Path]:
    return _matching(folder, ["*.safetensors"])


def _matching(folder: Path, patterns: Iterable[str]) -> list[Path]:
    """Hidden files are a copying tool's, such as macOS's ._model.safetensors."""
    paths = sorted(folder.glob("[!.]*"))
    return [path for pattern in patterns for path in paths if path.match(pattern)]


def check_lists(checkpoint: Checkpoint, tensors: Mapping[str, object]) -> None:
    """Shards of two saves may be cut at other tensors, and then some are in neither."""
    listed = checkpoint.index.weight_map if checkpoint.index else {}
    if missing := [name for name in listed if name not in tensors]:
        raise Corrupt(
            f"{checkpoint.index_path} lists {some_of(missing)}, which no shard has:"
            " save or copy the model again"
        )
    _check_lists_each_shard(checkpoint)


def _check_lists_each_shard(checkpoint: Checkpoint) -> None:
    """Their names say which shards belong together."""
    listed = set(checkpoint.shards)
    series = {_series_of(it) for it in listed if _is_numbered(it)}
    beside = (it for folder in {it.parent for it in series} for it in _safetensors_in(folder))
    if omitted := [it.name for it in beside if it not in listed and _series_of(it) in series]:
        raise Corrupt(
            f"{checkpoint.index_path} leaves out {some_of(omitted)}: save the model again, or move"
            " away what is no part of it"
        )


def _series_of(path: Path) -> Path:
    return path.with_name(_NUMBERED.sub(r"-of-\2", path.name))
