"""Starts SGLang as `python -m sglang.launch_server` does, with our hooks in each of its processes.

SGLang's plugin framework applies them. They are no installed plugin, since that would also change
every other SGLang in the same environment.
"""

import pkgutil
import runpy
import secrets
from collections.abc import Callable
from typing import Any

from sglang.srt.managers.io_struct import GetInternalStateReqOutput
from sglang.srt.plugins import load_plugins
from sglang.srt.plugins.hook_registry import HookRegistry, HookType
from sglang.utils import TypeBasedDispatcher

from weightrelay.integrations.sglang import (
    adapter_checksums,
    corrections,
    door,
    draws,
    given,
    loads,
    options,
    overlap,
    patching,
    progress,
    repacking,
    resuming,
    sampling,
    seeds,
    stops,
)
from weightrelay.integrations.sglang.wire import CHANGED_KEY, PROTOCOL, PROTOCOL_KEY, START_KEY
from weightrelay.integrations.temporary_folder import shorten_tmpdir
from weightrelay.runtime.limits import raise_limits

_START = secrets.token_hex(8)


def _tell_state(send: Callable[..., None], scheduler: Any, output: Any, *more: Any) -> None:
    """A scheduler's part of /server_info goes by way of the detokenizer, as every reply does. So
    the worker notices if either hangs."""
    if isinstance(output, GetInternalStateReqOutput) and scheduler.rust_server is None:
        output.internal_state[PROTOCOL_KEY] = PROTOCOL
        output.internal_state[START_KEY] = _START
        output.internal_state[CHANGED_KEY] = given.changed_names(scheduler.server_args)
        output.rid = secrets.token_hex(8)  # which picks one of several detokenizers
        scheduler.ipc_channels.send_to_detokenizer.send_output(output, *more)
    else:
        send(scheduler, output, *more)


def _pass_on_states(make_dispatcher: Callable[[Any], None], detokenizer: Any) -> None:
    make_dispatcher(detokenizer)
    passing = TypeBasedDispatcher([(GetInternalStateReqOutput, lambda it: it)])
    detokenizer._request_dispatcher += passing


_HOOKS: dict[str, Callable[..., Any]] = {
    "managers.scheduler.Scheduler.send_control_output": _tell_state,
    "managers.detokenizer_manager.DetokenizerManager.init_request_dispatcher": _pass_on_states,
}
# Where two modules hook the same function, the later one's hook is the outer.
_HOOKING = (
    *(adapter_checksums, corrections, door, draws, loads, options, overlap, patching, progress),
    *(repacking, resuming, sampling, seeds, stops),
)


def _install() -> None:
    load_plugins()
    for hooks in _HOOKS, *(it.HOOKS for it in _HOOKING):
        for name, hook in hooks.items():
            # SGLang would only log a target that it lacks.
            pkgutil.resolve_name(target := f"sglang.srt.{name}")
            HookRegistry.register(target, hook, HookType.AROUND)
    HookRegistry.apply_hooks()


def main() -> None:
    shorten_tmpdir()
    raise_limits()  # SGLang keeps the soft limit on open files if the hard one is below 65,535.
    given.note_variables()
    runpy.run_module("sglang.launch_server", run_name="__main__")


_install()  # Each process that SGLang spawns begins by importing this module.

if __name__ == "__main__":
    main()
