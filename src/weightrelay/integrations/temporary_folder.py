"""Gives an engine a temporary folder whose path leaves room for the names of its Unix sockets.

A socket's path may have only 107 bytes. vLLM, SGLang and Python's multiprocessing all make theirs
under TMPDIR, which in a batch job is often a long path.
"""

import os
import tempfile
from pathlib import Path

MOST_SOCKET_BYTES = 107
_ROOM_FOR_NAMES_BYTES = 48  # vLLM's have 36.


def shorten_tmpdir() -> None:
    """If TMPDIR is too long, points it at the same folder through a descriptor of this process.

    Call it in an engine's first process, which outlives those that inherit the variable. A short
    TMPDIR stays as it is, since the alias changes at each start, and compilers cache by path.
    """
    folder = tempfile.gettempdir()
    if len(os.fsencode(folder)) + _ROOM_FOR_NAMES_BYTES > MOST_SOCKET_BYTES:
        alias = Path("/proc/self").resolve() / "fd" / str(os.open(folder, os.O_PATH))
        os.environ["TMPDIR"] = tempfile.tempdir = str(alias)
