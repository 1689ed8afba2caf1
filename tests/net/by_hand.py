"""A channel's bytes, written without the pump and over Python's own TLS."""

import contextlib
import socket
import ssl
from collections.abc import Iterator

from weightrelay.config import split_address
from weightrelay.net.opening import Answer, Greeting
from weightrelay.net.transport import CHANNEL_PREAMBLE
from weightrelay.protocol import messages
from weightrelay.release import PROTOCOL

HEAD_END, HEAD_PART, BODY_SIZE, BODY = range(4)
FRAME_BYTES = (1 << 14) - 2


def frame(payload: bytes, kind: int = HEAD_END) -> bytes:
    return (kind << 14 | len(payload)).to_bytes(2, "little") + payload


def body_size(size_bytes: int) -> bytes:
    return frame(size_bytes.to_bytes(4, "little"), BODY_SIZE)


@contextlib.contextmanager
def greeted(
    address: str, tls: ssl.SSLContext | None, greeting: object
) -> Iterator[tuple[socket.socket, Answer]]:
    host, port = split_address(address)
    with socket.create_connection((host, port), 60) as plain:
        plain.sendall(CHANNEL_PREAMBLE)
        with tls.wrap_socket(plain, server_hostname=host) if tls else plain as connection:

            def read(size_bytes: int) -> bytes:
                data = b"".join(connection.recv(1) for _ in range(size_bytes))
                if len(data) < size_bytes:
                    raise ConnectionResetError
                return data

            connection.sendall(frame(messages.encode(greeting)))
            yield connection, messages.decode(read(int.from_bytes(read(2), "little")), Answer)


def status_of(address: str, tls: ssl.SSLContext | None, path: str) -> int:
    """It is 0 if the node hangs up."""
    with contextlib.suppress(OSError), greeted(address, tls, Greeting(PROTOCOL, path)) as opened:
        return opened[1].status
    return 0
