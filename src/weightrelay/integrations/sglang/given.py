"""Runs in SGLang, and names the settings that its operator has changed from their defaults.

/server_info can't tell these apart from the many that SGLang picks by itself for a model and a GPU.
"""

import os
from pathlib import Path
from typing import Any

import msgspec

# SGLang sets variables of its own for its schedulers, so the launcher passes on the operator's.
_VARIABLES = "WEIGHTRELAY_SGLANG_VARIABLES"


def note_variables() -> None:
    """Records the changed variables. The launcher calls this before SGLang starts.

    Images and Kubernetes set variables such as SGLANG_SERVICE_HOST, which SGLang never reads. So
    a variable that SGLang doesn't declare counts only if its source names it.
    """
    from sglang.srt import environ

    changed, undeclared = [], set[str]()
    for name in (it for it in os.environ if it.startswith("SGLANG_")):
        if (field := getattr(environ.envs, name, None)) is None:
            undeclared.add(name)
        elif field.get() != (field.default() if callable(field.default) else field.default):
            changed.append(name)
    for path in Path(environ.__file__).parents[1].rglob("*.py") if undeclared else ():
        source = path.read_bytes()
        changed += [it for it in undeclared if f'"{it}"'.encode() in source]
    os.environ[_VARIABLES] = " ".join(sorted(set(changed)))


def changed_names(arguments: Any) -> list[str]:
    """Returns the changed arguments and variables. Its `ServerArgs` hold just what was given."""
    names = []
    for field in msgspec.structs.fields(arguments):
        has_factory = field.default_factory is not msgspec.NODEFAULT
        default = field.default_factory() if has_factory else field.default
        if getattr(arguments, field.name) not in (default, None) and field.name[0] != "_":
            names.append(field.name)
    return names + os.environ[_VARIABLES].split()
