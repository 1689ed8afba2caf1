"""How one layout differs from another, in words for an error message."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

from weightrelay.weights.layout import Layout

_NAMES_SHOWN = 5


@dataclass(frozen=True, slots=True)
class Difference:
    """Each is a list of tensors' names."""

    dropped: list[str]
    reshaped: list[str]
    retyped: list[str]
    added: list[str]

    @classmethod
    def between(cls, old: Layout, new: Layout) -> Self:
        if old == new:
            return cls([], [], [], [])
        before, after = ({tensor.name: tensor for tensor in it.tensors} for it in (old, new))
        both = sorted(before.keys() & after.keys())
        return cls(
            sorted(before.keys() - after.keys()),
            [name for name in both if before[name].shape != after[name].shape],
            [name for name in both if before[name].dtype != after[name].dtype],
            sorted(after.keys() - before.keys()),
        )

    def __str__(self) -> str:
        """Such as "drops a, b; adds c"."""
        changes = {
            "drops": self.dropped,
            "reshapes": self.reshaped,
            "changes the dtype of": self.retyped,
            "adds": self.added,
        }
        return "; ".join(f"{verb} {some_of(names)}" for verb, names in changes.items() if names)


def some_of(names: Sequence[str]) -> str:
    more = f" and {len(names) - _NAMES_SHOWN} more" if len(names) > _NAMES_SHOWN else ""
    return ", ".join(names[:_NAMES_SHOWN]) + more
