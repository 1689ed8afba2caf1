"""Given a folder that has none, transformers makes an empty tokenizer, and raises no error."""

import re
from collections.abc import Iterable

from weightrelay.errors import BadConfig

_FILE = re.compile(r"tokenizer\.json|tekken\.json|vocab\..*|.*\.model(\.v\d+)?|.*\.tiktoken")


def check_has_tokenizer(file_names: Iterable[str]) -> None:
    if not any(map(_FILE.fullmatch, file_names)):
        raise BadConfig("it has a config.json but no tokenizer: publish both with files=")
