"""Outside programs. A developer may lack one, but CI may not."""

import os
import shutil

import pytest


def program(name: str) -> str:
    path = shutil.which(name)
    if path is None:
        give_up = pytest.fail if os.environ.get("CI") else pytest.skip
        give_up(f"{name} isn't installed: .ci/run shows where it comes from")
    return path
