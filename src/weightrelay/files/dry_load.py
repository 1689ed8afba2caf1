"""Asks transformers' own loader whether some tensors fill the model of a config.json.

The loader is given tensors without memory, so it reads no weights. It runs in a process of its own,
because it patches torch while it works, and the caller may be a trainer. That process takes
seconds, and each step of a run asks the same, so answers are kept in the user's cache folder.
"""

import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Mapping, Sequence
from contextlib import suppress
from importlib import metadata
from pathlib import Path
from typing import Any

import msgspec

from weightrelay.errors import WeightRelayError
from weightrelay.runtime.writing import output_file, write_at
from weightrelay.weights.hashing import hash_chunk

Shapes = Mapping[str, Sequence[int]]  # by name

_NEEDED = ("transformers", "torch", "accelerate")
_TIMEOUT_S = 300  # DeepSeek-V3's 45,000 tensors take 10 s.
_RULES = 2  # Raise it when `dry_load` would answer otherwise, so that kept answers are not used.
# `expanduser` raises RuntimeError for a user who has no home.
_CACHE_ERRORS = (OSError, RuntimeError, WeightRelayError, msgspec.DecodeError)
_ANSWER = msgspec.json.Decoder[list[str] | None](list[str] | None)
_NOT_FOR_A_DRY_LOAD = ("quantization_config", "compression_config", "transformers_weights")


def faults_in_loading(config: Mapping[str, Any], shapes: Shapes) -> list[str] | None:
    """Return what transformers finds missing or misshapen, in words.

    Returns None if transformers is not installed, or can't build the model that they are meant for.
    """
    try:
        releases = [metadata.version(it) for it in _NEEDED]
    except metadata.PackageNotFoundError:
        return None
    question = json.dumps([config, shapes, releases, _RULES]).encode()
    with suppress(*_CACHE_ERRORS):
        return _ANSWER.decode(_cache_path(question).read_bytes())
    if (answer := _ask(question)) is None:
        return None
    with suppress(*_CACHE_ERRORS):  # The next publish then asks again.
        (path := _cache_path(question)).parent.mkdir(parents=True, exist_ok=True)
        with output_file(path) as fd:
            write_at(fd, answer, 0)
    return _ANSWER.decode(answer)


def _cache_path(question: bytes) -> Path:
    cache = Path(os.environ.get("XDG_CACHE_HOME") or "~/.cache").expanduser()
    return cache / "weightrelay/dry-loads" / hash_chunk(question).hex()


def _ask(question: bytes) -> bytes | None:
    try:
        printed = subprocess.run(
            [sys.executable, "-P", "-m", __name__],
            input=question,
            capture_output=True,
            check=True,
            timeout=_TIMEOUT_S,
            env=os.environ | {"CUDA_VISIBLE_DEVICES": "", "HF_HUB_OFFLINE": "1"},
        ).stdout
    except subprocess.SubprocessError:
        return None
    return printed.splitlines()[-1]


def dry_load(config: Mapping[str, Any], shapes: Shapes) -> list[str] | None:
    """Load the tensors in this process. transformers may raise anything for an unknown model.

    The load builds a plain, stock model. A checkpoint that has its own class, its own code or
    quantised weights may be meant for another model, and shows that by tensors that have no place
    in this one. Its faults then prove nothing, and the result is None.
    """
    import torch
    import transformers

    def plain(part: dict[str, Any]) -> dict[str, Any]:
        return {key: it for key, it in part.items() if key not in _NOT_FOR_A_DRY_LOAD}

    with tempfile.TemporaryDirectory() as folder:
        text = json.dumps(json.loads(json.dumps(config), object_hook=plain))
        Path(folder, "config.json").write_text(text)
        settings = transformers.AutoConfig.from_pretrained(folder, trust_remote_code=False)
    kind = getattr(transformers, (settings.architectures or [""])[0], None)
    is_plain = kind is not None and not config.keys() & {"auto_map", "quantization_config"}
    kind = kind or transformers.MODEL_FOR_CAUSAL_LM_MAPPING[type(settings)]
    try:
        _, report = kind.from_pretrained(
            None,
            config=settings,
            state_dict={name: torch.empty(shape, device="meta") for name, shape in shapes.items()},
            device_map="meta",
            attn_implementation="eager",
            ignore_mismatched_sizes=True,
            output_loading_info=True,
        )
    except RuntimeError as error:
        if "conversion of the weights" not in str(error):
            raise
        return ["some tensors that it joins, such as a layer's experts, are missing or misshapen"]
    misshapen = (
        f"{name} has the shape {tuple(found)} and not {tuple(wanted)}"
        for name, found, wanted in report["mismatched_keys"]
    )
    faults = sorted(misshapen) + sorted(f"{name} is missing" for name in report["missing_keys"])
    return None if faults and report["unexpected_keys"] and not is_plain else faults


if __name__ == "__main__":
    print("\n" + json.dumps(dry_load(*json.load(sys.stdin)[:2])), flush=True)
