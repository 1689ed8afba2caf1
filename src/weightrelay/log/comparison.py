"""Decides which member of etcd to believe about a key.

etcd doesn't check what it reads from its disk. A checksum finds rot in a value. Rot in the key or
its revision makes a member give an older value, or none, or decide a swap unlike the others. Only
a comparison with a second member finds that, and any rot in a value that has no checksum.
"""

from collections.abc import Callable
from typing import NamedTuple

from weightrelay.errors import BadLog, Unavailable

DAMAGED = "its copy of the log is damaged: unless the next publish mends that, replace its data"


class Copy(NamedTuple):
    """What one member has under a key."""

    value: bytes | None = None
    mod_revision: str = "0"


class Comparison:
    def __init__(self, members: int, decode: Callable[[bytes], object], known: Copy | None) -> None:
        """A copy that is `known` to have been right needs no second member again."""
        self._members, self._decode, self._known = members, decode, known
        self._errors: dict[str, BadLog] = {}
        self._copies: dict[str, Copy] = {}

    @property
    def copies(self) -> set[Copy]:
        """Those that could be decoded."""
        return set(self._copies.values())

    def add(self, address: str, copy: Copy) -> None:
        """Raises Unavailable unless this copy is to be believed."""
        try:
            if copy.value is not None and copy != self._known:
                self._decode(copy.value)
        except BadLog as error:
            self._errors[address] = error
            raise Unavailable(f"{address}: {DAMAGED}") from None
        self._copies[address] = copy
        is_seconded = list(self._copies.values()).count(copy) >= min(2, self._members)
        if not is_seconded and self.copies != {self._known}:
            raise Unavailable(f"{address}: no second member has the same copy of the log")

    def agree(self, addresses: list[str]) -> bool:
        return len(self.copies) == 1 and all(it in self._copies for it in addresses)

    def check_is_readable(self) -> None:
        """Raises BadLog if the fault is the log's, and not some member's."""
        if len(self._errors) > self._members // 2 and not self._copies:
            raise next(iter(self._errors.values()))
