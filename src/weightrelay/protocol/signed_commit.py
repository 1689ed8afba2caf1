"""A store's word that an attempt was committed under its number, which a relay can pass on.

It is given only of a version before the head. That is confirmed, so the word stays true for ever.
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
