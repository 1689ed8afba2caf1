"""The folder that SGLang was started on, and whether that still holds what it has read.

It reads the configuration and the tokenizer once, and can't be asked for them. So each load leaves
a hash of the folder in the server, for the next to compare. A server that has had no load must be
younger than the files.
"""

import contextlib
import json
import math
import os
import re
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Self

import msgspec

from weightrelay.errors import BadConfig
from weightrelay.files.tensorfile import TensorFiles
from weightrelay.integrations.small_files import Files, have_changed, started_at_s
from weightrelay.publisher.files import QUANTIZATION_FILES, read_files
from weightrelay.weights.adapter import base_of
from weightrelay.weights.hashing import hash_chunk
from weightrelay.weights.layout import Layout
from weightrelay.worker.engine import Json

_MOST_WORDS_BEFORE = 8  # its arguments, such as `python -u -m sglang.launch_server`
_LAUNCHER = re.compile(r"(sglang[._/]launch\w*(\.py)?|sglang serve)$")
# It tells its arguments without these, or with what they stand for.
_REWRITTEN = re.compile(r"--(config|model-type|watermark-config)[=\0][^\0]*")
# SGLang ends a reply at these tokens too, if the tokenizer has them.
_MORE_ENDS = ("<|eom_id|>", "<|content_model_end_sampling|>", "<|ifm|im_end|>")
_NAMING_ENDS = ("generation_config.json", "tokenizer_config.json", "special_tokens_map.json")


@dataclass(frozen=True, slots=True)
class Folder:
    path: Path
    files: dict[str, bytes]
    config: Json
    layout: Layout  # without any adapter

    @classmethod
    def read(cls, path: Path) -> Self:
        """It blocks."""
        try:
            config = json.loads((path / "config.json").read_bytes())
        except OSError as error:
            why = f"can't read {error.filename}: {error.strerror}"
            raise BadConfig(f"{why}; check model_dir") from None
        with TensorFiles(path) as weights:
            return cls(path, read_files(path), config, base_of(weights.layout))

    @property
    def quantized_by(self) -> str | None:
        """The file which tells SGLang that the weights are quantized, whatever its arguments."""
        if self.config.get("quantization_config") or self.config.get("compression_config"):
            return "config.json"
        return next((name for name in QUANTIZATION_FILES if name in self.files), None)

    @property
    def vocabulary_size(self) -> float:
        size: float = (self.config.get("text_config") or self.config).get("vocab_size") or math.inf
        return size

    def end_tokens(self) -> frozenset[int | str]:
        """No route tells them. The model's files name them by id, and the tokenizer's by text."""
        config, ends = self.config, set[int | str](_MORE_ENDS)
        model = config if config.get("eos_token_id") is not None else config.get("text_config")
        for given in (model or {}, *(json.loads(self.files.get(it, "{}")) for it in _NAMING_ENDS)):
            end = given.get("eos_token_id", given.get("eos_token"))
            end = end.get("content") if isinstance(end, dict) else end
            ends.update(it for it in (end if isinstance(end, list) else [end]) if it is not None)
        return frozenset(ends)

    def check_is_the_servers(self, server: Json) -> None:
        """In a container its folder may have another path, which then tells nothing."""
        for argument in ("model_path", "tokenizer_path"):
            path = Path(server.get(argument) or "")
            is_in_sight = path.is_absolute() and os.access(path, os.R_OK) and path.is_dir()
            files = read_files(path) if is_in_sight else {}
            if odd := sorted(name for name, it in files.items() if it != self.files.get(name)):
                raise BadConfig(
                    f"SGLang has read {path / odd[0]}, which {self.path} doesn't have: start it on"
                    " that folder, or check model_dir"
                )

    def counterparts(self, carried: Files) -> Files:
        """Its own files that must say the same as those which a version carries."""
        # One that carries all that a server needs means, by leaving out a file, to have none.
        is_whole = {"config.json", "tokenizer_config.json"} <= carried.keys()
        paths = {name: self.path / name for name in {*carried, *(self.files if is_whole else ())}}
        return {name: it.read_bytes() for name, it in paths.items() if it.is_file()}


def check_unchanged(path: Path, files: dict[str, bytes], last_hash: str, server: Json) -> str:
    """Returns the hash of the folder's files. `server` is its `/server_info`."""
    own_hash = hash_chunk(msgspec.msgpack.encode(sorted(files.items()))).hex()
    if last_hash:
        has_changed = own_hash != last_hash
    else:
        has_changed = have_changed(path, files, _started_at_s(server))
    if has_changed:
        raise BadConfig(f"{path} has changed since SGLang read it: restart SGLang")
    return own_hash


def _started_at_s(server: Json) -> float:
    """Several processes may have its arguments. Unless its port tells which, the oldest counts."""
    starts = dict(_starts_s(server.get("launch_command") or ""))
    if not starts:
        raise BadConfig(
            "can't find SGLang's process, to tell which files it has read: start it from its"
            " command line, where the worker can see it (in a pod, set shareProcessNamespace;"
            " under systemd, leave out ProtectProc)"
        )
    listeners = [process for process in starts if _listens(process, server["port"])]
    return min(starts[process] for process in listeners or starts)


def _starts_s(command: str) -> Iterator[tuple[Path, float]]:
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            words = os.fsdecode((process / "cmdline").read_bytes()).removesuffix("\0").split("\0")
            firsts = range(1, min(len(words), _MOST_WORDS_BEFORE + 1))
            if command and any(_may_tell(command, words[:it], words[it:]) for it in firsts):
                yield process, started_at_s(process)


def _may_tell(command: str, program: list[str], arguments: list[str]) -> bool:
    """Whether a process that was given these arguments may tell them as `command`."""
    if not _LAUNCHER.search(" ".join(program)):
        return command == " ".join(arguments)
    kept = _REWRITTEN.sub("", "\0".join(arguments)).split("\0")
    return all(f" {word} " in f" {command} " for word in kept if word)


def _listens(process: Path, port: int) -> bool:
    """False for another user's process, whose sockets can't be seen."""
    sockets = set[str]()
    for table in ("tcp", "tcp6"):
        with contextlib.suppress(OSError):
            rows = map(str.split, (process / "net" / table).read_text().splitlines())
            sockets |= {f"socket:[{row[9]}]" for row in rows if row[1].endswith(f":{port:04X}")}
    with contextlib.suppress(OSError):
        for descriptor in (process / "fd").iterdir():
            with contextlib.suppress(FileNotFoundError):  # It has been closed since.
                if str(descriptor.readlink()) in sockets:
                    return True
    return False
