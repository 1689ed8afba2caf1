"""This module picks the engines' own series from their metrics, for the worker's page."""

import re
from collections.abc import Sequence

# The engines' own series have a colon in their names. The rest would clash with the worker's.
_LINE = re.compile(rb"(?m)^(# \w+ )?(\w+:[\w:]*)(\{?)(.*\n)")


def merged(pages: Sequence[bytes]) -> bytes:
    """Joins the pages of a host's engines. If there are several, each series is given the label
    `server`, and the lines of each family are kept together, as Prometheus requires."""
    families: dict[bytes, dict[bytes, None]] = {}
    for number, page in enumerate(pages):
        described = None
        for comment, name, brace, rest in _LINE.findall(page):
            if comment:
                described = name
            elif len(pages) > 1:
                end = b"}" if not brace else b"" if rest.startswith(b"}") else b","
                brace = b'{server="%d"%s' % (number, end)
            family = described if described and name.startswith(described) else name
            families.setdefault(family, {})[comment + name + brace + rest] = None
    return b"".join(line for lines in families.values() for line in lines)
