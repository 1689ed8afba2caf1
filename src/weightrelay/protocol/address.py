"""HOST:PORT, where the host is a name, an IPv4 address, or an IPv6 address in brackets.

Nodes pass on each other's addresses. The type makes one safe to put in a URL, a header or a log,
and no more: `[..]:1` fits it. No pattern could show that an address leads anywhere, so whoever
uses one treats a host that makes no sense like a host that doesn't answer.
"""

from typing import Annotated

import msgspec

_HOST = r"([A-Za-z0-9_-]{1,63}\.)*[A-Za-z0-9_-]{1,63}\.?|\[[0-9A-Fa-f:.]+\]"
Address = Annotated[str, msgspec.Meta(max_length=260, pattern=rf"^({_HOST}):[0-9]{{1,5}}\Z")]
