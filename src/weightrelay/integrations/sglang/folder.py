"""Whether a running SGLang was started on what its folder holds now.

It reads the configuration and the tokenizer once, and can't be asked for them. So each load leaves
a hash of the folder in the server, for the next to compare. A server that has had no load must be
younger than the files.
"""

import contextlib
import os
import re
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

from weightrelay.errors import BadConfig
from weightrelay.publisher.files import read_files
from weightrelay.weights.hashing import hash_chunk
from weightrelay.worker.engine import Json

_SLACK_S = 0.1  # The clocks of files and of processes tick 100 times a second.
_MOST_WORDS_BEFORE = 8  # its arguments, such as `python -u -m sglang.launch_server`
_LAUNCHER = re.compile(r"(sglang[._/]launch\w*(\.py)?|sglang serve)$")
# It tells its arguments without these, or with what they stand for.
_REWRITTEN = re.compile(r"--(config|model-type|watermark-config)[=\0][^\0]*")


def check_unchanged(folder: Path, last_hash: str, server: Json) -> str:
    """Returns the folder's hash. `server` is its `/server_info`."""
    files = read_files(folder)
    own_hash = hash_chunk(msgspec.msgpack.encode(sorted(files.items()))).hex()
    if last_hash:
        has_changed = own_hash != last_hash
    else:
        has_changed = _changed_at_s(folder, list(files)) > _started_at_s(server) + _SLACK_S
    if has_changed:
        raise BadConfig(f"{folder} has changed since SGLang read it: restart SGLang")
    return own_hash


def _changed_at_s(folder: Path, names: list[str]) -> float:
    """Not the time of modification, which a copy may keep. A link may have been turned, too."""
    paths = [folder, *(folder / name for name in names)]
    links = filter(Path.is_symlink, [*paths, *folder.absolute().parents])
    return max([it.stat().st_ctime for it in paths] + [it.lstat().st_ctime for it in links])


def _started_at_s(server: Json) -> float:
    """Several processes may have its arguments. Unless its port tells which, the oldest counts."""
    starts = dict(_starts_in_ticks(server.get("launch_command") or ""))
    if not starts:
        raise BadConfig(
            "can't find SGLang's process, to tell which files it has read: start it from its"
            " command line, where the worker can see it (in a pod, set shareProcessNamespace;"
            " under systemd, leave out ProtectProc)"
        )
    listeners = [process for process in starts if _listens(process, server["port"])]
    ticks = min(starts[process] for process in listeners or starts)
    booted_at_s = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)
    return booted_at_s + ticks / os.sysconf("SC_CLK_TCK")


def _starts_in_ticks(command: str) -> Iterator[tuple[Path, int]]:
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            words = os.fsdecode((process / "cmdline").read_bytes()).removesuffix("\0").split("\0")
            firsts = range(1, min(len(words), _MOST_WORDS_BEFORE + 1))
            if command and any(_may_tell(command, words[:it], words[it:]) for it in firsts):
                yield process, int((process / "stat").read_bytes().rpartition(b")")[2].split()[19])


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
