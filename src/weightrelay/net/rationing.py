"""This module bounds the CPU and memory that parsing HTTP can cost.

Every limit on requests and replies is applied after aiohttp has parsed them. aiohttp would parse
one-byte chunks for seconds at a time, and queue unsolicited replies until memory is full. So these
classes stand between aiohttp and the event loop's transport, and use only asyncio's own interfaces.
"""

import asyncio
import re
from typing import Any, cast

import aiohttp
from aiohttp import web
from aiohttp.abc import AbstractResolver
from aiohttp.connector import Connection

_TURN_BYTES = 8192  # This much takes under 1 ms to parse, whatever the bytes are.
_FINAL_STATUS, _STATUS_BYTES = re.compile(rb"HTTP/1\.[01] [2-5]"), 10


class _Between(asyncio.Protocol):
    _transport: asyncio.Transport
    _is_reading = True

    def __init__(self, parser: asyncio.Protocol) -> None:
        self._parser = parser

    def connection_lost(self, error: Exception | None) -> None:
        self._parser.connection_lost(error)

    def eof_received(self) -> bool | None:
        return self._parser.eof_received()

    def pause_writing(self) -> None:
        self._parser.pause_writing()

    def resume_writing(self) -> None:
        self._parser.resume_writing()

    def _set_reading(self, is_on: bool) -> None:
        if is_on != self._is_reading and not self._transport.is_closing():
            self._is_reading = is_on
            (self._transport.resume_reading if is_on else self._transport.pause_reading)()


class Caller(_Between):
    """This is a server's end of a connection. It parses a little in each turn of the event loop.

    It is the parser's transport too, so that reading resumes only when both are ready.
    """

    _unparsed = b""
    _plain_bytes = 0  # The next this many bytes are a plain body, and cost only a copy.
    _costly_bytes = 0  # This counts the other bytes that were parsed in this turn.
    _is_parser_full = False

    def __getattr__(self, name: str) -> Any:
        return getattr(self.__dict__.get("_transport"), name)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._parser.connection_made(cast(asyncio.Transport, self))

    def expect_body(self, request: web.Request) -> None:
        """Lets the rest of a body of known length in at full speed."""
        if request.content_length and not request.content.is_eof():
            self._plain_bytes = request.content_length - request.content.total_bytes

    def data_received(self, data: bytes) -> None:
        self._unparsed += data
        self._parse()

    def connection_lost(self, error: Exception | None) -> None:
        self._unparsed = b""
        super().connection_lost(error)

    def pause_reading(self) -> None:
        self._is_parser_full = True
        self._update_reading()

    def resume_reading(self) -> None:
        self._is_parser_full = False
        self._update_reading()

    def _parse(self) -> None:
        size_bytes = self._plain_bytes + _TURN_BYTES - self._costly_bytes
        data, self._unparsed = self._unparsed[:size_bytes], self._unparsed[size_bytes:]
        costly_bytes = max(len(data) - self._plain_bytes, 0)
        self._plain_bytes -= len(data) - costly_bytes
        if data:
            self._parser.data_received(data)
        # The next turn comes after whatever the parser has woken.
        if costly_bytes and not self._costly_bytes:
            asyncio.get_running_loop().call_soon(self._begin_turn)
        self._costly_bytes += costly_bytes
        self._update_reading()

    def _begin_turn(self) -> None:
        self._costly_bytes = 0
        self._parse()

    def _update_reading(self) -> None:
        self._set_reading(not (self._unparsed or self._is_parser_full))


class _Callee(_Between):
    """This is a client's end of a connection, which accepts one reply for each request."""

    def __init__(self, transport: asyncio.Transport) -> None:
        super().__init__(cast(asyncio.Protocol, transport.get_protocol()))
        self._transport = transport
        self.beginning: bytes | None = None  # This is the start of the reply, if one is awaited.

    def data_received(self, data: bytes) -> None:
        if self.beginning is not None:
            self.beginning += data[: _STATUS_BYTES - len(self.beginning)]
            if len(self.beginning) < _STATUS_BYTES or _FINAL_STATUS.match(self.beginning):
                self._parser.data_received(data)
                if len(data) > _TURN_BYTES:  # Let the caller run, so that it sees the reply end.
                    self._set_reading(False)
                    asyncio.get_running_loop().call_soon(self._set_reading, True)
                return
        self._transport.abort()

    def end_reply(self) -> None:
        self.beginning = None


class _Connector(aiohttp.TCPConnector):
    async def connect(self, *args: Any, **kwargs: Any) -> Connection:
        """Expects one reply. aiohttp calls this for each request, even on an old connection."""
        connection = await super().connect(*args, **kwargs)
        if (transport := connection.transport) and not transport.is_closing():
            if not isinstance(callee := transport.get_protocol(), _Callee):
                transport.set_protocol(callee := _Callee(transport))
            callee.beginning = b""
            connection.add_callback(callee.end_reply)
        return connection


def connector(
    sockets: aiohttp.SocketFactoryType, resolver: AbstractResolver
) -> aiohttp.TCPConnector:
    return _Connector(limit=0, keepalive_timeout=300, socket_factory=sockets, resolver=resolver)
