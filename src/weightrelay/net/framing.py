"""Bounds what a connection costs beneath the level of messages.

Every limit on messages is applied after aiohttp has parsed them. It would swallow empty WebSocket
frames or one-byte chunks for seconds at a time, and queue replies to nothing until memory is full.
"""

import asyncio
from functools import partial
from typing import Any

import aiohttp
from aiohttp import web
from aiohttp.abc import AbstractResolver
from aiohttp.client_proto import ResponseHandler

_WHOLE_BINARY_FRAME = 0x82
_IS_MASKED, _MASK_BYTES = 0x80, 4
_LENGTH_BYTES = {126: 2, 127: 8}  # that follow, by the first length's value
_LONGEST_HEADER_BYTES = 14
_TURN_BYTES = 8192  # which take under 1 ms to parse, whatever they are


class Caller(web.RequestHandler):
    """A server's end of a connection. It parses a little at each turn of the loop."""

    _unparsed = b""
    _plain_bytes = 0  # that are next to be parsed, and cost only a copy

    def expect_body(self, request: web.Request) -> None:
        """Lets the rest of a body of known length in at full speed."""
        if request.content_length and not request.content.is_eof():
            self._plain_bytes = request.content_length - request.content.total_bytes

    def data_received(self, data: bytes) -> None:
        if not data:  # aiohttp's own call, to go on with what it holds
            super().data_received(data)
        elif self._unparsed:  # aiohttp has resumed the reading.
            self._unparsed += data
            self._pause_transport_reading()
        else:
            self._parse(data)

    def _parse(self, data: bytes) -> None:
        size_bytes = self._plain_bytes + _TURN_BYTES
        self._plain_bytes = max(self._plain_bytes - len(data), 0)
        self._unparsed = data[size_bytes:]
        super().data_received(data[:size_bytes])
        if self._unparsed:
            self._pause_transport_reading()
            self._loop.call_soon(self._parse_more)

    def _parse_more(self) -> None:
        if self.connected:
            self._parse(self._unparsed)
            if not (self._unparsed or self._reading_paused or self._buffer_paused):
                self._resume_transport_reading()

    def set_parser(self, parser: Any, *args: Any, **kwargs: Any) -> None:
        checked: Any = _WholeMessages(parser, self.transport)
        super().set_parser(checked, *args, **kwargs)


def connector(
    sockets: aiohttp.SocketFactoryType, resolver: AbstractResolver
) -> aiohttp.TCPConnector:
    made = aiohttp.TCPConnector(
        limit=0, keepalive_timeout=300, socket_factory=sockets, resolver=resolver
    )
    callee: type[ResponseHandler] = _Callee
    made._factory = partial(callee, loop=asyncio.get_running_loop())  # It has no public way.
    return made


class _Callee(ResponseHandler):
    """A client's end of a connection, which takes one reply for each request."""

    _awaits_reply = False

    def set_response_params(self, **kwargs: Any) -> None:
        self._awaits_reply = True
        super().set_response_params(**kwargs)

    def feed_data(self, data: Any, size: int = 0) -> None:
        if self._awaits_reply:
            self._awaits_reply = False
            super().feed_data(data, size)
        else:
            self.abort()

    def set_parser(self, parser: Any, *args: Any, **kwargs: Any) -> None:
        super().set_parser(_WholeMessages(parser, self.transport), *args, **kwargs)


class _WholeMessages:
    """Stands before a WebSocket's parser, and lets through only frames that are whole messages."""

    def __init__(self, parser: Any, transport: asyncio.Transport | None) -> None:
        self._parser, self._transport = parser, transport
        self._header = b""  # as much of the next as has come
        self._payload_bytes = 0  # still to come before that

    def feed_data(self, data: bytes) -> Any:
        sound_bytes = self._sound_bytes(data)
        result = self._parser.feed_data(data[:sound_bytes])
        if sound_bytes < len(data) and self._transport:
            self._transport.abort()
        return result

    def feed_eof(self) -> None:
        self._parser.feed_eof()

    def _sound_bytes(self, data: bytes) -> int:
        at = self._payload_bytes
        while at < len(data):
            header = self._header + data[at : at + _LONGEST_HEADER_BYTES]
            if header[0] != _WHOLE_BINARY_FRAME:
                self._header, self._payload_bytes = header[:1], 0
                return at
            frame_bytes = _frame_bytes(header)
            if frame_bytes is None:
                self._header, self._payload_bytes = header, 0
                return len(data)
            at += frame_bytes - len(self._header)
            self._header = b""
        self._payload_bytes = at - len(data)
        return len(data)


def _frame_bytes(header: bytes) -> int | None:
    """None until enough of the header has come."""
    if len(header) < 2:
        return None
    length = header[1] & ~_IS_MASKED
    end = 2 + _LENGTH_BYTES.get(length, 0)
    if len(header) < end:
        return None
    if end > 2:
        length = int.from_bytes(header[2:end])
    return end + (_MASK_BYTES if header[1] & _IS_MASKED else 0) + length
