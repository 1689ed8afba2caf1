"""This module compares the etcd members' copies of a key, to decide which copy to trust.

etcd doesn't verify what it reads from its disk. Our checksum detects a corrupt value. But if the
key or its revision is corrupt, a member returns an older value or none, or decides a
compare-and-swap differently from the other members. Only a comparison with a second member detects
those faults, or corruption in a value that has no checksum.
"""

from collections.abc import Callable
from typing import NamedTuple

from weightrelay.errors import BadLog, Unavailable

DAMAGED = "its copy of the log is damaged: unless the next publish mends that, replace its data"


class Copy(NamedTuple):
    """A copy is the value and revision that one member holds under a key."""

    value: bytes | None = None
    mod_revision: str = "0"


class Comparison:
    def __init__(self, members: int, decode: Callable[[bytes], object], known: Copy | None) -> None:
        """Starts a comparison. A copy equal to `known`, which was verified earlier, is trusted
        without a second member."""
        self._members, self._decode, self._known = members, decode, known
        self._errors: dict[str, BadLog] = {}
        self._copies: dict[str, Copy] = {}

    @property
    def copies(self) -> set[Copy]:
        """Returns the distinct copies that could be decoded."""
        return set(self._copies.values())

    def add(self, address: str, copy: Copy) -> None:
        """Records a member's copy, and raises Unavailable unless that copy can be trusted."""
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
        """Raises BadLog if a majority of the members hold an unreadable copy and none holds a
        readable copy. The fault is then in the log itself, and not in one member."""
        if len(self._errors) > self._members // 2 and not self._copies:
            raise next(iter(self._errors.values()))
