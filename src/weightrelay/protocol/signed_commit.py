"""A signed commit is a store's statement that an attempt was committed, which a relay can forward.

A store signs this only for a version before the head. Such a version is confirmed, so the statement
stays true for ever.
"""

from weightrelay.codec import envelope
from weightrelay.errors import Corrupt
from weightrelay.protocol import messages
from weightrelay.protocol.manifest import Entry

COMMITTED_PATH = r"/committed/{version:[0-9]{1,19}}"


def sign_commit(entry: Entry, sign: envelope.Sign) -> bytes:
    return messages.encode((entry, sign(_statement(entry))))


def open_commit(data: bytes, version: int, verify: envelope.Verify) -> Entry:
    entry, signature = messages.decode(data, tuple[Entry, bytes])
    verify(_statement(entry), signature)
    if entry.version != version:
        raise Corrupt(f"the commit of version {entry.version} came in place of {version}'s")
    return entry


def _statement(entry: Entry) -> bytes:
    return b"weightrelay commit\0" + messages.encode(entry)
