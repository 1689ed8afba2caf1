"""The code in the project's documents, so that tests run the very text that people read."""

import re
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).parents[2]
_FENCED = r"^ *(?P<fence>```+|~~~+)(?P<language>[^\n]*)\n(?P<code>.*?)^ *(?P=fence)"
_HEADING = r"^#+ (?P<heading>[^\n]*)"


class Snippet(NamedTuple):
    heading: str
    language: str
    code: str


def snippets(document: str) -> list[Snippet]:
    found, heading = [], ""
    for part in re.finditer(
        f"{_FENCED}|{_HEADING}", (ROOT / document).read_text(), re.MULTILINE | re.DOTALL
    ):
        if part["fence"]:
            found.append(Snippet(heading, part["language"], part["code"]))
        else:
            heading = part["heading"]
    return found
