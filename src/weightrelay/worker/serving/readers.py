"""Pins for other processes on the worker's host: the worker's side. See `grants`."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from pathlib import Path

import msgspec

from weightrelay.errors import Rejected, Stale
from weightrelay.runtime.tasks import cancel
from weightrelay.worker.buffers import Pin
from weightrelay.worker.grants import (
    EXACT_SOCKET,
    GREETING,
    REVOKED,
    SOCKET,
    SOUND,
    Exactly,
    Grant,
    socket_path,
)
from weightrelay.worker.serving.admission import Admission
from weightrelay.worker.serving.wanted import Wanted


@contextlib.asynccontextmanager
async def serving_readers(
    folder: Path, admission: Admission
) -> AsyncIterator[Callable[[], Awaitable[None]]]:
    """Gives a function that makes a socket again if it has been deleted. That ends no pin."""
    links: set[asyncio.StreamWriter] = set()

    async def serve(
        is_exact: bool, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        links.add(writer)
        _tell(writer, GREETING + b"\n")
        # Cancelled at shutdown, where the closed socket tells the reader all that it needs.
        with contextlib.closing(writer), contextlib.suppress(asyncio.CancelledError):
            try:
                await admission.until_openable()
                with await (
                    _pin_exactly(admission, reader) if is_exact else admission.admit()
                ) as pin:
                    await _lend(pin, reader, writer)
                    admission.notice_deletion()  # The reader may have opened an edited file.
                    if not pin.revoked.is_set():
                        _tell(writer, SOUND)
            except (Stale, Rejected) as refusal:
                _tell(writer, msgspec.json.encode(Grant(refusal=str(refusal)[:1000])) + b"\n")
            finally:
                links.remove(writer)

    async def listen(is_exact: bool) -> asyncio.Server:
        with socket_path(folder, is_exact=is_exact) as path:
            return await asyncio.start_unix_server(partial(serve, is_exact), path, backlog=1024)

    servers = {name: await listen(name == EXACT_SOCKET) for name in (EXACT_SOCKET, SOCKET)}

    async def restore_socket() -> None:
        for name, server in servers.items():
            if not (folder / name).exists():
                server.close()
                servers[name] = await listen(name == EXACT_SOCKET)

    try:
        yield restore_socket
    finally:
        for server in servers.values():
            server.close()
        for writer in links:  # A reader unmaps a deleted buffer only once its pins have ended.
            writer.close()


async def _pin_exactly(admission: Admission, reader: asyncio.StreamReader) -> Pin:
    try:
        asked = msgspec.json.decode(await reader.readline(), type=Exactly)
    except (ValueError, OSError, RecursionError, msgspec.DecodeError):
        raise Stale("the request for a pin is malformed: give a version and a hash") from None
    if asked.hash is None:
        await admission.until_version(wanted := Wanted(asked.version, asked.version), wait_s=0)
        return await admission.admit(wanted)
    return await admission.admit_exactly(asked.version, asked.hash)


async def _lend(pin: Pin, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    buffer, labels = pin.buffer, pin.manifest.labels
    names = tuple(buffer.layout.files)
    grant = Grant(pin.version, pin.hash, buffer.path.name, None, labels, buffer.header_hash, names)
    _tell(writer, msgspec.json.encode(grant) + b"\n")
    # Told from inside the revocation, so the reader can know before the first byte is written.
    pin.on_revoked = lambda: _tell(writer, REVOKED)
    endings = [asyncio.ensure_future(reader.read(1)), asyncio.ensure_future(pin.revoked.wait())]
    try:
        await asyncio.wait(endings, return_when=asyncio.FIRST_COMPLETED)
    finally:
        await cancel(endings)


def _tell(writer: asyncio.StreamWriter, line: bytes) -> None:
    """The reader may have left, and uvloop raises on a write to a closed connection."""
    if not writer.is_closing():
        writer.write(line)
