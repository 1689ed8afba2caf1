"""This module remembers what this process last published from each model, across publishers.

A trainer that has just started has loaded some checkpoint, and neither the checkpoint's values nor
its step prove that it follows from the head. See journal/bugs/w41-a-new-process.md.
"""

import sys
import weakref
from dataclasses import dataclass
from pathlib import Path
from typing import Any


@dataclass(slots=True)
class Lineage:
    is_of_a_module: bool
    hash: str | None = None  # the hash of the last version that these weights were published as

    def may_have_left(self, head_hash: str, begins_run: bool | None) -> bool:
        """Says whether the weights may not follow from the head. Arrays have no identity, so all
        the arrays that one process publishes count as one trainer's."""
        if self.is_of_a_module:
            return self.hash != head_hash
        return self.hash is None and begins_run is None


_OF_MODULES = weakref.WeakKeyDictionary[Any, Lineage]()
_OF_ARRAYS: dict[Path, Lineage] = {}  # keyed by the path of cluster.toml


def lineage_of(weights: Any, config: Path) -> Lineage:
    if "torch" in sys.modules and isinstance(weights, sys.modules["torch"].nn.Module):
        return _OF_MODULES.setdefault(weights, Lineage(is_of_a_module=True))
    return _OF_ARRAYS.setdefault(config, Lineage(is_of_a_module=False))
