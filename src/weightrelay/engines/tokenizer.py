"""Given a folder that has none, transformers makes an empty tokenizer, and raises no error."""

import re
from collections.abc import Callable, Collection

from weightrelay.errors import BadConfig

_FILE = re.compile(r"tokenizer\.json|tekken\.json|vocab\..*|.*\.model(\.v\d+)?|.*\.tiktoken")
# These work on bytes or characters, and so have no vocabulary to save.
_NEEDS_NO_FILE = re.compile(rb'"tokenizer_class"\s*:\s*"(ByT5|Canine|Dia|Perceiver)Tokenizer"')
_SETTINGS = "tokenizer_config.json"


def check_has_tokenizer(file_names: Collection[str], read: Callable[[str], bytes]) -> None:
    if _SETTINGS in file_names and _NEEDS_NO_FILE.search(read(_SETTINGS)):
        return
    if not any(map(_FILE.fullmatch, file_names)):
        raise BadConfig("it has a config.json but no tokenizer: publish both with files=")
