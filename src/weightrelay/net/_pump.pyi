"""The C in `native/`, whose `pump.h` gives the frames. Only `Pump.run` is for other threads."""

from collections.abc import Callable
from typing import TypeVar, final

_T = TypeVar("_T")

def are_signed(openssl_functions: bytes, key: bytes, rows: bytes, /) -> bool:
    """Whether the key has signed each row, which is a digest and then its signature."""

@final
class Pump:
    def __new__(cls, openssl_functions: tuple[int, ...], /) -> Pump: ...
    def run(self) -> None:
        """Serves the connections, without the GIL, until `stop`."""
    def stop(self) -> None: ...
    def news_fd(self) -> int:
        """It is readable until `next_news` has given -1."""
    def next_news(self) -> int:
        """The descriptor of a connection on which something has happened, or -1."""
    def empty_pool(self) -> None: ...

@final
class Connection:
    """Once it has ended, `send` and `has_room` raise ConnectionError. So does `receive`, after
    it has given what came before the end."""

    def __new__(
        cls, pump: Pump, owner: object, fd: int, ssl_and_bios: tuple[int, ...], head_bytes: int, /
    ) -> Connection:
        """`owner` keeps the socket and the TLS objects alive."""
    def allow_bodies(self, body_bytes: int, window_bytes: int, /) -> None: ...
    def send(
        self, head: bytes, bodies: tuple[bytes | memoryview, ...], is_ahead: bool, /
    ) -> None: ...
    def has_room(self, is_ahead: bool, /) -> bool:
        """Whether little is waiting to be sent. It lets go of the bodies that are sent."""
    def receive(self) -> tuple[bytes, list[memoryview]] | None: ...
    def pending_bytes(self) -> int: ...
    def moved_bytes(self) -> tuple[int, int]:
        """Returns how much it has written to its socket, and how much it has read from it."""
    def while_paused(self, work: Callable[[], _T], /) -> _T:
        """No thread uses the TLS objects meanwhile."""
    def detach(self) -> None: ...
