"""Bounds on the version that may answer a request: in the model's name, and in the reply.

Some routers drop the fields and headers that they don't know, but they pass on the model's name.
So `policy@min=12,across` means what `min_weights_version: 12` and `across_versions: true` mean.
"""

import math
import re
from collections.abc import Mapping
from typing import Any

from weightrelay.errors import Stale

NAME_SYNTAX = "@min=N, @max=N, @version=N or @across, with commas between several"

_FIELDS = {
    "min": "min_weights_version",
    "max": "max_weights_version",
    "version": "weights_version",
    "across": "across_versions",
}
_OPTION = re.compile(r"(min|max|version)=[0-9]{1,18}|across")


def fields_in(model: str) -> dict[str, int | bool]:
    """Returns the fields that a model's name stands for, or none if it has no valid suffix."""
    _, mark, suffix = model.rpartition("@")
    options = suffix.split(",")
    if not (mark and all(map(_OPTION.fullmatch, options))):
        return {}
    pairs = (option.partition("=") for option in options)
    fields = {_FIELDS[key]: int(number) if number else True for key, _, number in pairs}
    return fields if len(fields) == len(options) else {}


def range_of(*given: Mapping[str, Any]) -> tuple[int, float]:
    """Returns the first and the last version that all these sets of fields allow."""

    def numbers(*names: str) -> list[int]:
        return [it for fields in given for name in names if (it := fields.get(name)) is not None]

    least = max(numbers("weights_version", "min_weights_version"), default=0)
    return least, min(numbers("weights_version", "max_weights_version"), default=math.inf)


def check_reply(body: Mapping[str, Any], reply: Mapping[str, Any]) -> None:
    """Raises Stale unless the request allows every version that the reply is tagged with.

    A worker never gives such a reply, so a router on the way must have dropped the bound.
    """
    least, most = range_of(body, fields_in(body.get("model") or ""))
    for choice in reply["choices"] if least or most < math.inf else ():
        for span in choice.get("weights_spans", [{"version": reply.get("weights_version")}]):
            if not least <= (version := span["version"] or -1) <= most:
                got = "has no tag" if version < 0 else f"is from version {version}"
                allowed = f"{least} or later" if most == math.inf else f"{max(least, 1)} to {most}"
                raise Stale(
                    f"the request allows version {allowed}, and its reply {got}: if a router"
                    f" drops fields, end the model's name with {NAME_SYNTAX}"
                )
