"""Checks all the signatures of a pack in one native call.

`cryptography` gives up the GIL for each signature, and on a busy server getting it back takes
several times as long as the check. Its own OpenSSL exports no function for this, so the call uses
Python's. journal/terabyte-timed.md has the measurements.
"""

import ctypes
import importlib
import struct
from collections.abc import Sequence

from weightrelay.codec.envelope import Opened
from weightrelay.net import _pump

# In the order of `Verifier` in native/pump.h.
_NAMES = (
    "EVP_PKEY_new_raw_public_key",
    "EVP_PKEY_free",
    "EVP_MD_CTX_new",
    "EVP_MD_CTX_free",
    "EVP_DigestVerifyInit",
    "EVP_DigestVerify",
    "ERR_clear_error",
)


def _find_functions() -> bytes:
    """Returns their addresses, or nothing if this Python hides its OpenSSL, as static builds do."""
    try:
        library = ctypes.CDLL(importlib.import_module("_hashlib").__file__)
        functions = [ctypes.cast(library[name], ctypes.c_void_p).value for name in _NAMES]
    except (ImportError, AttributeError, OSError):
        return b""
    return struct.pack(f"{len(_NAMES)}P", *functions)


_FUNCTIONS = _find_functions()


def are_surely_signed_by(key: bytes, items: Sequence[Opened]) -> bool:
    """False proves nothing, so the caller must then check each item by itself."""
    rows = b"".join(it.body_hash + it.signature for it in items)
    return bool(_FUNCTIONS) and _pump.are_signed(_FUNCTIONS, key, rows)
