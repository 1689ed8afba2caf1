"""Whether a folder's shards are all of one checkpoint, as far as the file system shows.

A save or a copy over an older checkpoint replaces the shards one by one, and all the while the
folder looks whole. A save writes the index last, so a shard that came after the index may be the
start of another checkpoint. A copy can set a file's mtime, but no tool can set its ctime.
"""

import os
from collections.abc import Mapping
from pathlib import Path

Statuses = Mapping[Path, os.stat_result]


def late_shard(index: Path, indexed: os.stat_result, shards: Statuses) -> Path | None:
    """One that may be of another checkpoint than the rest."""
    if len(shards) < 2 or _is_one_download({index: indexed, **shards}):
        return None
    for path, status in shards.items():
        if status.st_ctime_ns > indexed.st_ctime_ns or status.st_mtime_ns > indexed.st_mtime_ns:
            return path
    # A copy that keeps times brings every shard after the index was first written.
    copied = [path for path, status in shards.items() if status.st_ctime_ns > indexed.st_mtime_ns]
    return copied[0] if 0 < len(copied) < len(shards) else None


def _is_one_download(files: Statuses) -> bool:
    """Hugging Face's client brings files in any order, but records the commit of each."""
    commits = {_commit_of(path, status) for path, status in files.items()}
    return len(commits) == 1 and None not in commits


def _commit_of(path: Path, status: os.stat_result) -> str | None:
    """From the cache's link to a blob, or from the note that `--local-dir` leaves. Either is made
    once the file is whole, so it doesn't vouch for a file that has been written since."""
    folder = path.parent.resolve()
    note = folder / ".cache/huggingface/download" / f"{path.name}.metadata"
    try:
        if folder.parent.name == "snapshots" and path.readlink().parent == Path("../../blobs"):
            return folder.name if status.st_mtime_ns <= path.lstat().st_mtime_ns else None
        if status.st_ctime_ns <= note.stat().st_mtime_ns:
            return note.read_text(errors="replace").partition("\n")[0]
    except OSError:
        pass
    return None
