"""Work that makes an object or several for each of very many tensors."""

import gc
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")


def without_collections(work: Callable[..., T], *args: object) -> T:
    """Those objects would have the garbage collector go through the whole heap several times, which
    takes longer than the work. See journal/many-tensors.md."""
    was_on = gc.isenabled()
    try:
        gc.disable()
        return work(*args)
    finally:
        if was_on:
            gc.enable()
