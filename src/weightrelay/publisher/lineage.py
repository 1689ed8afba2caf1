"""What this process knows of a trainer's weights, whichever of its publishers was given them.

A trainer that has just started has loaded some checkpoint, and neither its values nor its step
prove that it follows from the head. See journal/bugs/w41-a-new-process.md.
"""

import sys
import weakref
from dataclasses import dataclass
from pathlib import Path
from typing import Any


@dataclass(slots=True)
class Lineage:
    is_of_a_module: bool
    hash: str | None = None  # of the last version that they were published as

    def may_have_left(self, head_hash: str, begins_run: bool | None) -> bool:
        """Arrays have no identity, so all that a process publishes count as one trainer's."""
        if self.is_of_a_module:
            return self.hash != head_hash
        return self.hash is None and begins_run is None


_OF_MODULES = weakref.WeakKeyDictionary[Any, Lineage]()
_OF_ARRAYS: dict[Path, Lineage] = {}  # by cluster.toml


def lineage_of(weights: Any, config: Path) -> Lineage:
    if "torch" in sys.modules and isinstance(weights, sys.modules["torch"].nn.Module):
        return _OF_MODULES.setdefault(weights, Lineage(is_of_a_module=True))
    return _OF_ARRAYS.setdefault(config, Lineage(is_of_a_module=False))
