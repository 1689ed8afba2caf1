"""An address is HOST:PORT, where the host is a name, an IPv4 address, or IPv6 in brackets.

Nodes pass on each other's addresses. This type guarantees only that an address is safe to put in a
URL, a header or a log: `[..]:1` is accepted, for example. No pattern could show that an address is
reachable, so callers treat a malformed host like a host that doesn't answer.
"""

from typing import Annotated

import msgspec

_HOST = r"([A-Za-z0-9_-]{1,63}\.)*[A-Za-z0-9_-]{1,63}\.?|\[[0-9A-Fa-f:.]+\]"
Address = Annotated[str, msgspec.Meta(max_length=260, pattern=rf"^({_HOST}):[0-9]{{1,5}}\Z")]
