"""Whether a running SGLang was started on what its folder holds now.

It reads the configuration and the tokenizer once, and can't be asked for them. So each load leaves
a hash of the folder in the server, for the next to compare. A server that has had no load must be
younger than the files.
"""

import contextlib
import os
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

from weightrelay.errors import BadConfig
from weightrelay.publisher.files import read_files
from weightrelay.weights.hashing import hash_chunk

_SLACK_S = 0.1  # The clocks of files and of processes tick 100 times a second.
_MOST_WORDS_BEFORE = 8  # its arguments, such as `python -u -m sglang.launch_server`


def check_unchanged(folder: Path, last_hash: str, command: str | None) -> str:
    """Returns the folder's hash. `command` is the server's arguments, as it tells them."""
    files = read_files(folder)
    own_hash = hash_chunk(msgspec.msgpack.encode(sorted(files.items()))).hex()
    if last_hash:
        has_changed = own_hash != last_hash
    else:
        has_changed = _changed_at_s(folder, list(files)) > _started_at_s(command) + _SLACK_S
    if has_changed:
        raise BadConfig(f"{folder} has changed since SGLang read it: restart SGLang")
    return own_hash


def _changed_at_s(folder: Path, names: list[str]) -> float:
    """Not the time of modification, which a copy may keep. A link may have been turned, too."""
    paths = [folder, *(folder / name for name in names)]
    links = filter(Path.is_symlink, [*paths, *folder.absolute().parents])
    return max([it.stat().st_ctime for it in paths] + [it.lstat().st_ctime for it in links])


def _started_at_s(command: str | None) -> float:
    """Its forks have the same arguments, so the oldest process counts."""
    ticks = min(_starts_in_ticks(command), default=None) if command else None
    if ticks is None:
        raise BadConfig(
            "can't find SGLang's process, to tell which files it has read: start it from its"
            " command line, where the worker can see it (in a pod, set shareProcessNamespace)"
        )
    booted_at_s = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)
    return booted_at_s + ticks / os.sysconf("SC_CLK_TCK")


def _starts_in_ticks(command: str) -> Iterator[int]:
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            words = os.fsdecode((process / "cmdline").read_bytes()).removesuffix("\0").split("\0")
            tails = (" ".join(words[first:]) for first in range(1, _MOST_WORDS_BEFORE + 1))
            if command in tails:
                yield int((process / "stat").read_bytes().rpartition(b")")[2].split()[19])
