"""Sizes as people write them."""

import re
from decimal import Decimal

from weightrelay.errors import BadConfig

_SIZE = re.compile(r"\s*(\d+\.?\d*|\.\d+)\s*(?:([kmgt])(i?))?b?\s*")


def parse_size(text: str) -> int:
    """Bytes in "2.8GB", "50 MB", "4GiB" or "1000". A GB is 10**9 bytes and a GiB is 2**30."""
    match = _SIZE.fullmatch(text.lower())
    if match is None:
        raise BadConfig(f"{text!r} is not a size: write it like 50MB, 2.8GB or 4GiB")
    number, prefix, binary = match.groups()
    power = "kmgt".index(prefix) + 1 if prefix else 0
    return int(Decimal(number) * (1024 if binary else 1000) ** power)
