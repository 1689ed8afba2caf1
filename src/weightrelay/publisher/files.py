"""This module reads a model's small files, which a version carries as tensors of bytes.

See `weights.layout`.
"""

import json
import os
from bisect import bisect_left
from collections.abc import Callable, Iterable, Mapping
from contextlib import closing
from pathlib import Path
from typing import Any

import numpy as np

from weightrelay.codec.tables import Buffer
from weightrelay.errors import BadConfig, BadWeights, Corrupt
from weightrelay.files.tensorfile import InputFile
from weightrelay.publisher.extents import Extents
from weightrelay.publisher.ranks.ownership import Holding
from weightrelay.publisher.tensors import Read, Tensors
from weightrelay.weights import short_blocks
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import FILE_PREFIX, TEMPLATES_FOLDER, Column, Layout, Tensor

SmallFiles = Mapping[str, bytes] | str | os.PathLike[str]

_WEIGHTS_NAME = "transformers_weights"  # This setting names a file that no version has.
# Engines accept these files in place of a `quantization_config` in config.json.
QUANTIZATION_FILES = ("hf_quant_config.json", "quant_model_description.json")
# These are the files that an engine needs. A checkpoint also holds the optimizer and the trainer's
# state, which are large or change at every step, and perhaps Python code, which nobody should
# publish by accident. So every pattern fixes the file's extension.
_MODEL_FILES = (
    *QUANTIZATION_FILES,
    "added_tokens.json",
    "chat_template.jinja",
    "chat_template.json",
    "config.json",
    "generation_config.json",
    "merges.txt",
    "special_tokens_map.json",
    "tekken.json",
    "tokenizer*.json",
    "vocab.bpe",
    "vocab.json",
    "vocab.spm",
    "vocab.txt",
    "*processor_config.json",
    "*.model",
    "*.tiktoken",
)


def read_files(
    folder: str | os.PathLike[str], read: Callable[[Path], bytes] = Path.read_bytes
) -> dict[str, bytes]:
    """Reads the configuration, tokenizer and chat templates from a Hugging Face folder."""
    try:
        paths = [p for p in Path(folder).iterdir() if any(map(p.match, _MODEL_FILES))]
        paths += Path(folder).glob(f"{TEMPLATES_FOLDER}/*.jinja")
        named = {str(path.relative_to(folder)): path for path in paths if path.is_file()}
        _check({name: path.stat().st_size for name, path in named.items()})
        return {name: read(path) for name, path in named.items()}
    except OSError as error:
        raise BadWeights(f"can't read {error.filename}: {error.strerror}; check it") from None


def contents_of(files: SmallFiles | None) -> dict[str, bytes] | None:
    """Returns the files' contents, or None if the call gives no files. A folder without any of the
    model's files also gives None, and so does not drop the previous version's files."""
    if files is None:
        return None
    if not isinstance(files, Mapping):
        return _without_weights_name(read_files(files, _read_finished)) or None
    for name, data in files.items():
        if not (isinstance(name, str) and isinstance(data, bytes)):
            raise BadWeights(f"give each file as bytes under a string, unlike {name!r}")
    _check({name: len(data) for name, data in files.items()})
    return _without_weights_name(dict(files))


def without_quantization(files: dict[str, bytes]) -> dict[str, bytes]:
    """Returns a quantised release's files as they would be for its dequantised weights."""
    files = {name: data for name, data in files.items() if name not in QUANTIZATION_FILES}
    return _without_setting(_without_setting(files, "quantization_config"), _WEIGHTS_NAME)


class WithFiles(Tensors):
    def __init__(self, weights: Tensors, contents: dict[str, bytes]) -> None:
        self._weights, self.contents = weights, contents
        self._files = {FILE_PREFIX + name: memoryview(data) for name, data in contents.items()}
        held = [Holding(name, "U8", (len(data),)) for name, data in self._files.items()]
        super().__init__([*weights.holdings, *held], weights.is_in_place)

    @property
    def weights(self) -> Tensors:
        return self._weights

    def locate(self, names: list[str]) -> tuple[list[Buffer | None], Column]:
        count = bisect_left(names, True, key=self._files.__contains__)  # Files come last.
        buffers, starts_bytes = self._weights.locate(names[:count])
        buffers += [self._files[name] for name in names[count:]]
        return buffers, np.append(starts_bytes, np.zeros(len(names) - count, np.int64))

    def reads(self, extents: Extents, out: memoryview) -> Iterable[Read]:
        return self._weights.reads(extents, out)  # A file is always in place.

    def release(self) -> None:
        self._weights.release()
        super().release()


def _without_weights_name(files: dict[str, bytes]) -> dict[str, bytes]:
    """Removes the `transformers_weights` setting, unless it names `short_blocks.INDEX_FILE`. That
    is the only such name that every folder of a version can have, as in an FP8 export."""
    is_ours = short_blocks.is_asked_for(files.get("config.json", b""))
    return files if is_ours else _without_setting(files, _WEIGHTS_NAME)


def _without_setting(files: dict[str, bytes], key: str) -> dict[str, bytes]:
    """Removes a setting from config.json, at any depth."""

    def without(part: dict[str, Any]) -> dict[str, Any]:
        return {name: value for name, value in part.items() if name != key}

    if f'"{key}"'.encode() not in files.get("config.json", b""):
        return files
    try:
        config = json.loads(files["config.json"], object_hook=without)
    except ValueError as error:
        raise BadWeights(f"config.json is not JSON ({error}): check it") from None
    return files | {"config.json": json.dumps(config, indent=2).encode()}


def _read_finished(path: Path) -> bytes:
    try:
        with closing(InputFile(path)) as file:
            file.check_has_no_writer()
            data = file.read(0, file.size_bytes)
            file.check_unchanged()
    except (BadConfig, Corrupt) as error:
        raise BadWeights(str(error)) from None
    return data


def _check(sizes_bytes: dict[str, int]) -> None:
    try:
        Layout(Tensor(FILE_PREFIX + name, DTYPES["U8"], (n,)) for name, n in sizes_bytes.items())
    except Corrupt as error:
        raise BadWeights(str(error)) from None
