"""Random numbers for the publisher's own use of torch.

Saving and restoring torch's global state would also rewind what other threads draw meanwhile.
"""

import threading
from contextlib import suppress
from typing import Any

import torch
from torch.utils._python_dispatch import TorchDispatchMode

# Each mode saves and restores flags that torch keeps for the whole process. If two threads' modes
# overlapped, the flags could stay set, and the trainer's model would be compiled at every step.
_ONE_THREAD = threading.RLock()


class OwnDraws(TorchDispatchMode):  # type: ignore[misc]
    """Within it, this thread draws from a generator of its own."""

    def __init__(self) -> None:
        super().__init__()
        self._generator = torch.Generator().manual_seed(0)

    def __enter__(self) -> Any:
        _ONE_THREAD.acquire()
        return super().__enter__()

    def __exit__(self, *error: object) -> None:
        try:
            super().__exit__(*error)
        finally:
            _ONE_THREAD.release()

    def __torch_dispatch__(self, kernel: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        if torch.Tag.nondeterministic_seeded not in kernel.tags or _is_on_meta(args, kwargs):
            return kernel(*args, **kwargs)
        with suppress(RuntimeError):  # Not every one takes a generator.
            return kernel.overloadpacket(*args, **kwargs | {"generator": self._generator})
        with torch.random.fork_rng(devices=[]):
            return kernel(*args, **kwargs)


def _is_on_meta(args: Any, kwargs: dict[str, Any]) -> bool:
    return str(kwargs.get("device")) == "meta" or any(getattr(it, "is_meta", False) for it in args)
