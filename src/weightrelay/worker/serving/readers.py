"""This module grants pins to other processes on the worker's host. `grants` has the protocol."""

import asyncio
import contextlib
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import msgspec

from weightrelay.config import Cluster
from weightrelay.errors import Rejected, Stale
from weightrelay.runtime.tasks import cancel
from weightrelay.worker.buffers import Pin
from weightrelay.worker.grants import (
    EXACT_SOCKET,
    LOADER_SOCKET,
    LOAN_SOCKET,
    REVOKED,
    SOCKET,
    SOUND,
    Exactly,
    Grant,
    Greeting,
    Loan,
    socket_path,
)
from weightrelay.worker.serving.admission import Admission
from weightrelay.worker.serving.wanted import Wanted


@dataclass
class _Granted:
    """This is a reader's pin, and the folder that the reader has been lent."""

    pin: Pin
    token: str = field(default_factory=lambda: secrets.token_hex(8))
    folder: Path | None = None

    def lend_folder(self) -> Loan:
        buffer = self.pin.buffer
        if self.pin.revoked.is_set():
            return Loan(refusal="it was revoked")
        try:
            self.folder = self.folder or buffer.loans.begin(buffer.layout.files)
        except OSError as error:
            return Loan(refusal=str(error))
        return Loan(self.folder.name)

    def end_loan(self, *, is_sound: bool) -> None:
        if folder := self.folder:
            self.folder = None
            self.pin.buffer.loans.end(folder, is_sound=is_sound)


class _Readers:
    def __init__(self, admission: Admission, cluster: Callable[[], Cluster]) -> None:
        self._admission, self._cluster = admission, cluster
        self._granted: dict[bytes, _Granted] = {}  # The keys are tokens.
        self.links: set[asyncio.StreamWriter] = set()

    async def serve(
        self, socket: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self.links.add(writer)
        _tell(writer, msgspec.json.encode(Greeting.of(self._cluster())) + b"\n")
        # This is cancelled at shutdown, where the closed socket tells the reader all that it needs.
        with contextlib.closing(writer), contextlib.suppress(asyncio.CancelledError):
            try:
                if socket == LOADER_SOCKET:
                    await self._admission.programs.serve(reader, writer)
                elif socket == LOAN_SOCKET:
                    await self._serve_loan(reader, writer)
                else:
                    await self._serve_pin(socket == EXACT_SOCKET, reader, writer)
            except (Stale, Rejected) as refusal:
                _tell(writer, msgspec.json.encode(Grant(refusal=str(refusal)[:1000])) + b"\n")
            finally:
                self.links.remove(writer)

    async def _serve_loan(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(ValueError, OSError):
            granted = self._granted.get((await reader.readline()).strip())
            loan = granted.lend_folder() if granted else Loan(refusal="it has ended")
            _tell(writer, msgspec.json.encode(loan) + b"\n")

    async def _serve_pin(
        self, is_exact: bool, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        admission = self._admission
        await admission.until_openable()
        pin = await (_pin_exactly(admission, reader) if is_exact else admission.admit())
        pin.buffer.was_loaded |= admission.programs.has_had_any
        granted = _Granted(pin)
        self._granted[granted.token.encode()] = granted
        try:
            with pin:
                await _hold(granted, reader, writer)
                admission.notice_deletion()  # The reader may have opened an edited file.
                if not pin.revoked.is_set():
                    granted.end_loan(is_sound=True)
                    _tell(writer, SOUND)
            if granted.folder:  # Keep the folder, so that a running load ends with PinRevoked.
                with contextlib.suppress(OSError):
                    await reader.read(1)
        finally:
            del self._granted[granted.token.encode()]
            granted.end_loan(is_sound=False)


@contextlib.asynccontextmanager
async def serving_readers(
    folder: Path, admission: Admission, cluster: Callable[[], Cluster]
) -> AsyncIterator[Callable[[], Awaitable[None]]]:
    """Serves readers, and yields a function that recreates deleted sockets, which ends no pin.

    `cluster` returns the configuration with its current members.
    """
    readers = _Readers(admission, cluster)

    async def listen(name: str) -> asyncio.Server:
        with socket_path(folder, name) as path:
            return await asyncio.start_unix_server(partial(readers.serve, name), path, backlog=1024)

    servers = {
        name: await listen(name) for name in (LOADER_SOCKET, LOAN_SOCKET, EXACT_SOCKET, SOCKET)
    }

    async def restore_socket() -> None:
        for name, server in servers.items():
            if not (folder / name).exists():
                server.close()
                servers[name] = await listen(name)

    try:
        yield restore_socket
    finally:
        for server in servers.values():
            server.close()
        # A reader unmaps a deleted buffer only once its pins have ended.
        for writer in readers.links:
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


async def _hold(
    granted: _Granted, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    pin, buffer = granted.pin, granted.pin.buffer
    grant = Grant(
        *(pin.version, pin.hash, buffer.path.name, None, pin.manifest.labels),
        *(buffer.header_hash, tuple(buffer.layout.files), granted.token),
        len(pin.manifest.layout.tensors) - len(pin.manifest.layout.files),
    )
    _tell(writer, msgspec.json.encode(grant) + b"\n")
    # Send this during the revocation, so the reader can know before the first byte is written.
    pin.on_revoked = lambda: _tell(writer, REVOKED)
    endings = [asyncio.ensure_future(reader.read(1)), asyncio.ensure_future(pin.revoked.wait())]
    try:
        await asyncio.wait(endings, return_when=asyncio.FIRST_COMPLETED)
    finally:
        await cancel(endings)


def _tell(writer: asyncio.StreamWriter, line: bytes) -> None:
    """Writes a line unless the reader has left, since uvloop raises on a closed connection."""
    if not writer.is_closing():
        writer.write(line)
