"""Decrypts and encrypts many TLS records for one release of the GIL.

The `ssl` module takes the GIL back after each record of 16 KiB, and aiofastnet never lets go of it,
so with either a process has one core for TLS at best. OpenSSL can do better, and `ctypes` can ask
it to: its buffering filter reads on until the caller's buffer is full, and a write need not return
after each record. The handshake and all checks stay with `ssl`.
"""

import contextlib
import ctypes
import importlib
import socket
import ssl
import sys
from collections.abc import Callable, Iterator
from ctypes import c_char, c_int, c_long, c_size_t, c_void_p
from functools import partial
from typing import Any

# Gives 0 if the connection has ended, and raises one of NOT_YET if nothing has come.
ReadInto = Callable[[memoryview], int]
NOT_YET = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)

_BIO_C_SET_SSL, _BIO_NOCLOSE, _BIO_FLAGS_SHOULD_RETRY = 109, 0, 8
_SSL_CTRL_CLEAR_MODE, _SSL_MODE_ENABLE_PARTIAL_WRITE = 78, 1
_READ_AHEAD_BYTES = 256 << 10
_LAST_KNOWN_PYTHON = (3, 14)  # whose `_SSLSocket` is laid out as `_session_of` expects
_SIGNATURES: dict[str, list[Any]] = {  # the result, then the arguments
    "BIO_f_buffer": [c_void_p],
    "BIO_f_ssl": [c_void_p],
    "BIO_new": [c_void_p, c_void_p],
    "BIO_push": [c_void_p, c_void_p, c_void_p],
    "BIO_ctrl": [c_long, c_void_p, c_int, c_long, c_void_p],
    "BIO_read": [c_int, c_void_p, c_void_p, c_int],
    "BIO_test_flags": [c_int, c_void_p, c_int],
    "BIO_free_all": [None, c_void_p],
    "SSL_ctrl": [c_long, c_void_p, c_int, c_long, c_void_p],
    "SSL_set_read_ahead": [None, c_void_p, c_int],
    "SSL_set_default_read_buffer_len": [None, c_void_p, c_size_t],
}


def _find_openssl() -> ctypes.CDLL | None:
    """The very one that `ssl` uses. A Python that has it built in doesn't give it out."""
    if sys.implementation.name != "cpython" or sys.version_info[:2] > _LAST_KNOWN_PYTHON:
        return None
    try:
        library = ctypes.CDLL(vars(importlib.import_module("_ssl"))["__file__"])
        for name, (result, *arguments) in _SIGNATURES.items():
            function = getattr(library, name)
            function.restype, function.argtypes = result, arguments
    except (KeyError, OSError, AttributeError):
        return None
    return library


_OPENSSL = _find_openssl()


@contextlib.contextmanager
def in_bulk(connection: socket.socket) -> Iterator[ReadInto]:
    """For a socket that doesn't block, before its handshake. Nothing else may read from it."""
    if not (_OPENSSL and isinstance(connection, ssl.SSLSocket)):
        yield connection.recv_into
        return
    session = _session_of(connection)
    _OPENSSL.SSL_ctrl(session, _SSL_CTRL_CLEAR_MODE, _SSL_MODE_ENABLE_PARTIAL_WRITE, None)
    _OPENSSL.SSL_set_read_ahead(session, True)
    _OPENSSL.SSL_set_default_read_buffer_len(session, _READ_AHEAD_BYTES)
    records = _OPENSSL.BIO_new(_OPENSSL.BIO_f_ssl())
    _OPENSSL.BIO_ctrl(records, _BIO_C_SET_SSL, _BIO_NOCLOSE, session)
    chain = _OPENSSL.BIO_push(_OPENSSL.BIO_new(_OPENSSL.BIO_f_buffer()), records)
    try:
        yield partial(_read_into, _OPENSSL, chain)
    finally:
        _OPENSSL.BIO_free_all(chain)


def _session_of(connection: ssl.SSLSocket) -> int | None:
    """Its `SSL *`, which comes after the object's header and one other pointer."""
    offset_bytes = object.__basicsize__ + ctypes.sizeof(c_void_p)
    return c_void_p.from_address(id(vars(connection)["_sslobj"]) + offset_bytes).value


def _read_into(openssl: ctypes.CDLL, chain: int, target: memoryview) -> int:
    size_bytes: int = openssl.BIO_read(chain, ctypes.byref(c_char.from_buffer(target)), len(target))
    if size_bytes <= 0 and openssl.BIO_test_flags(chain, _BIO_FLAGS_SHOULD_RETRY):
        raise BlockingIOError
    return max(size_bytes, 0)
