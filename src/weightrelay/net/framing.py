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
