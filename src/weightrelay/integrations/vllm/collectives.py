"""Lets vLLM's ranks tell each other what they have found, so that all take the same next step."""

import contextlib
import os
from collections.abc import Iterator
from typing import Any

import torch
from vllm.distributed import get_tp_group, get_world_group

from weightrelay.integrations.vllm.adapter_rank import Unfit
from weightrelay.integrations.vllm.share import SHARE


def of_all_ranks(own: object) -> list[Any]:
    """Each must call it, also as it fails, or the others would wait for ever."""
    return _gather(get_world_group(), own)


def of_ranks_with_this_buffer(own: object) -> list[Any]:
    """Gathers from the ranks that read this rank's buffer: in a replica, those of its stage."""
    return _gather(get_tp_group() if SHARE in os.environ else get_world_group(), own)


def _gather(group: Any, own: object) -> list[Any]:
    if group.world_size == 1:
        return [own]
    every: list[Any] = [None] * group.world_size
    torch.distributed.all_gather_object(every, own, group.cpu_group)
    return every


@contextlib.contextmanager
def on_all_ranks_or_none() -> Iterator[None]:
    """A buffer may go, with its worker, while the ranks open it. The model is then still whole."""
    why = None
    try:
        yield
    except Unfit as error:
        why = str(error)
    except Exception as error:  # safetensors and vLLM's loader may raise anything.
        why = f"a rank can't read the weights: {error}"[:300]
    if why := next(filter(None, of_all_ranks(why)), None):
        raise Unfit(why)
