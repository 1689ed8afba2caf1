"""Whether two sets of a model's small files would give a server the same model and tokenizer.

A trainer writes again the files that it has read, in other bytes: with defaults spelled out, newer
names for some settings, and the chat template in a file of its own. A new server for those would
take minutes. So transformers reads each set and writes it again, and those copies are compared.
"""

import base64
import json
import os
import re
import sys
import tempfile
import time
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

from weightrelay.integrations.fit import ask_python
from weightrelay.runtime.threads import in_thread
from weightrelay.weights.folder import write_files

Files = dict[str, bytes]

# These say who wrote a configuration. An engine takes its dtype from the weights.
IRRELEVANT = ("transformers_version", "_name_or_path", "use_cache", "dtype", "torch_dtype")
_IGNORED = {
    "config.json": IRRELEVANT,
    "generation_config.json": (
        "transformers_version",
        "_from_model_config",
        "use_cache",
        "pad_token_id",
    ),
    # No server pads a prompt, and each has its own rule for cutting one short.
    "tokenizer_config.json": (
        "is_local",
        "local_files_only",
        "padding_side",
        "truncation_side",
        "pad_to_multiple_of",
        "pad_token_type_id",
        "max_length",
        "stride",
        "truncation_strategy",
    ),
    "tokenizer.json": ("padding", "truncation"),  # of the last call. Each call sets its own.
}
# transformers writes what these hold into its other files.
_ABSORBED = (
    *("added_tokens.json", "special_tokens_map.json"),
    *("merges.txt", "vocab.json", "vocab.txt", "tokenizer.model"),
)
_LOST = "lost in writing"  # a key, for what an engine reads and transformers doesn't write again
_SLACK_S = 0.1  # The clocks of files and of processes tick 100 times a second.


class Comparer:
    def __init__(
        self, python: str, environment: Mapping[str, str] | None = None, heeds_all: bool = False
    ) -> None:
        """That Python has transformers. `heeds_all` is for an engine that puts back the settings of
        a tokenizer which transformers overrides."""
        self._python, self._environment, self._heeds_all = python, environment, heeds_all
        self._last: tuple[object, str | None] = None, None  # Later versions have the same files.

    async def differing_file(self, one: Files, other: Files) -> str | None:
        """The name of one that says something else, if any."""
        if one == other:
            return None
        if self._last[0] != (one, other):
            self._last = (one, other), await self._compare(one, other)
        return self._last[1]

    async def _compare(self, *sets: Files) -> str | None:
        if (name := await in_thread(None, _first_difference, *sets)) is None:
            return None
        coded = [{n: base64.b64encode(data).decode() for n, data in it.items()} for it in sets]
        given = coded, self._heeds_all
        try:
            printed = await ask_python(self._python, ["-m", __name__], given, self._environment)
        except OSError:  # transformers can't read them.
            return name
        found: str | None = json.loads(printed)
        return found


def have_changed(folder: Path, names: Iterable[str], since_s: float) -> bool:
    """Not by the time of modification, which a copy may keep. A link may have been turned, too."""
    paths = [folder, *(folder / name for name in names)]
    links = filter(Path.is_symlink, [*paths, *folder.absolute().parents])
    times_s = [it.stat().st_ctime for it in paths] + [it.lstat().st_ctime for it in links]
    return max(times_s) > since_s + _SLACK_S


def started_at_s(process: Path) -> float:
    """Takes its folder in /proc."""
    ticks = int((process / "stat").read_bytes().rpartition(b")")[2].split()[19])
    booted_at_s = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)
    return booted_at_s + ticks / os.sysconf("SC_CLK_TCK")


def _first_difference(one: Files, other: Files) -> str | None:
    for name in sorted({*one, *other}):
        if name not in one or name not in other:
            return name
        if one[name] != other[name] and _said(name, one[name]) != _said(name, other[name]):
            return name
    return None


def _said(name: str, data: bytes) -> object:
    try:
        said = json.loads(data, parse_float=_number) if name.endswith(".json") else data
    except (ValueError, RecursionError):
        return data
    if name == "generation_config.json" and isinstance(said, dict):
        ends = said.get("eos_token_id")
        said["eos_token_id"] = [ends] if isinstance(ends, int) else ends
    if name not in _IGNORED:
        return said
    # Order counts, since it numbers added tokens. Where it doesn't, transformers writes its own.
    return json.dumps(_without(_IGNORED[name], said))


def _number(text: str) -> float:
    return int(number) if (number := float(text)).is_integer() else number


def _without(ignored: tuple[str, ...], said: object) -> object:
    """A model of several parts has a configuration for each, which has a `model_type`."""
    if not isinstance(said, dict):
        return said
    return {
        key: _without(ignored, it) if isinstance(it, dict) and "model_type" in it else it
        for key, it in said.items()
        if key not in ignored
    }


def _rewritten(files: Files, heeds_all: bool = False) -> Files:
    import transformers

    with tempfile.TemporaryDirectory() as given, tempfile.TemporaryDirectory() as out:
        write_files(Path(given), files)
        config = transformers.AutoConfig.from_pretrained(given, trust_remote_code=False)
        tokenizer = transformers.AutoTokenizer.from_pretrained(given, trust_remote_code=False)
        # A trainer pads with the end token if there is no other. No server pads a text's prompt.
        if re.search("CausalLM|LMHead", str(config.architectures)):
            tokenizer.pad_token = tokenizer.pad_token or tokenizer.eos_token
            if getattr(config, "pad_token_id", None) is None:
                config.pad_token_id = tokenizer.pad_token_id
        config.to_json_file(Path(out, "config.json"))
        if "generation_config.json" in files:
            generation = transformers.GenerationConfig.from_pretrained(given)
            generation.to_json_file(Path(out, "generation_config.json"))
        tokenizer.save_pretrained(out)
        paths = filter(Path.is_file, Path(out).rglob("*"))
        written = {str(it.relative_to(out)): it.read_bytes() for it in paths}
    lost = {"config.json": _rule_order(json.loads(files["config.json"]))}
    for name, settings in (lost | (_overridden(files, tokenizer) if heeds_all else {})).items():
        written[name] = json.dumps(json.loads(written[name]) | {_LOST: settings}).encode()
    absorbed = _ABSORBED if "tokenizer.json" in written else ()
    return {name: data for name, data in files.items() if name not in absorbed} | written


def _rule_order(config: dict[str, Any]) -> object:
    """Of the rules that say how a layer is quantized, the first that matches wins."""
    settings = config.get("quantization_config") or {}
    own = sorted([name, *rules] for name, rules in settings.items() if isinstance(rules, dict))
    return own or (_rule_order(text) if (text := config.get("text_config")) else None)


def _overridden(files: Files, tokenizer: Any) -> dict[str, object]:
    """A class of tokenizer may have its own way to split a text, whatever the files say."""
    if "tokenizer.json" not in files:
        return {}
    given, found = json.loads(files["tokenizer.json"]), dict[str, object]()
    own = type(tokenizer.backend_tokenizer.pre_tokenizer).__name__
    if (splits := given.get("pre_tokenizer")) and splits["type"] != own:
        found["tokenizer.json"] = json.dumps([splits, given.get("decoder")], sort_keys=True)
    adds = json.loads(files.get("tokenizer_config.json", "{}")).get("add_bos_token")
    if adds not in (None, tokenizer.bos_token_id in tokenizer.encode("")):
        found["tokenizer_config.json"] = adds
    return found


if __name__ == "__main__":
    coded, heeds_all = json.load(sys.stdin)
    sets = ({n: base64.b64decode(data) for n, data in it.items()} for it in coded)
    print("\n" + json.dumps(_first_difference(*(_rewritten(it, heeds_all) for it in sets))))
