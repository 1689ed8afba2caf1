"""Rows of other shapes than ours, made by rewriting the constants of `protocol/fanout.py`."""

import os
import re
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import Any
from unittest.mock import patch

from weightrelay.protocol import fanout


@dataclass(frozen=True)
class Shape:
    width: int
    top: int
    below: int


OURS = Shape(fanout.STRIPES, fanout.TOP_ROWS, fanout.ROWS_BELOW)
ONE_TREE = Shape(width=1, top=fanout.TOP_ROWS, below=2)


@cache
def seating_shaped(shape: Shape) -> type[fanout.Seating]:
    names: dict[str, Any] = {"__name__": fanout.__name__}
    exec(_source(shape), names)
    seating: type[fanout.Seating] = names["Seating"]
    return seating


@contextmanager
def nodes_shaped(shape: Shape) -> Iterator[None]:
    """Nodes that are started meanwhile run a rewritten copy of the package."""
    with tempfile.TemporaryDirectory() as folder, patch.dict(os.environ, PYTHONPATH=folder):
        package = shutil.copytree(Path(fanout.__file__).parents[1], Path(folder, "weightrelay"))
        Path(package, "protocol/fanout.py").write_text(_source(shape))
        yield


def _source(shape: Shape) -> str:
    source = Path(fanout.__file__).read_text()
    constants = {"STRIPES": shape.width, "TOP_ROWS": shape.top, "ROWS_BELOW": shape.below}
    for name, value in constants.items():
        source, count = re.subn(rf"(?m)^{name} = [0-9]+", f"{name} = {value}", source)
        assert count == 1, f"protocol/fanout.py no longer sets {name}"
    return source
