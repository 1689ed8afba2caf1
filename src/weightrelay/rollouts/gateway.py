"""A trainer's requests to one worker's gateway, and the keys that they are made with."""

import asyncio
import contextlib
import json
import socket
import ssl
from pathlib import Path
from typing import Any, NoReturn

import aiohappyeyeballs
import aiohttp
import msgspec

from weightrelay.client.envelope import Listed, wrap
from weightrelay.client.progress import LINE_START, LINES, End, Line, Progress
from weightrelay.client.trust import worker_tls
from weightrelay.errors import BadConfig, Rejected, Unavailable
from weightrelay.net.compatibility import CLUSTER_HEADER, CLUSTER_ID_HEADER
from weightrelay.net.transport import make_socket
from weightrelay.rollouts.balancer import LOST_S
from weightrelay.runtime.limits import raise_open_files_limit
from weightrelay.runtime.threads import DaemonThread

_RECHECK_S = 1.0
_SILENCE_S = LOST_S  # of a worker behind a router, which sends heartbeats ahead of each reply
_LINES = msgspec.json.Decoder(Line)


class Misconfigured(Unavailable):
    """This worker doesn't know the API key or the model. Another may."""


class _BadRequest(Rejected):
    status_code = 400  # by which `segments` knows a refusal


class Credentials:
    """The API key, and the authorities of the workers' certificates."""

    def __init__(self, keys_dir: Path | None, api_key: str | None = None) -> None:
        self._keys_dir = keys_dir
        self._authorities: bytes | None = None
        self.tls: ssl.SSLContext | bool = True
        self.headers = {"Authorization": f"Bearer {api_key}"} if api_key else {}
        self._load()

    async def follow(self) -> NoReturn:
        """A batch may outlast a rotation."""
        with DaemonThread() as thread:
            while True:
                await asyncio.sleep(_RECHECK_S)
                with contextlib.suppress(BadConfig):  # They may be being copied.
                    await thread.call(self._load)

    def _load(self) -> None:
        if self._keys_dir is None:
            return
        key_path, trust_path = self._keys_dir / "client/api-key", self._keys_dir / "trust/ca.pem"
        advice = "copy it from where `init` ran"
        try:
            key = key_path.read_text().strip()
        except (OSError, ValueError) as error:
            raise BadConfig(f"no API key ({error}): {advice}") from None
        if not key:
            raise BadConfig(f"no API key ({key_path} is empty): {advice}")
        self.headers = {"Authorization": f"Bearer {key}"}
        try:
            if (authorities := trust_path.read_bytes()) != self._authorities:
                self.tls, self._authorities = worker_tls(trust_path), authorities
        except OSError as error:
            raise BadConfig(f"can't load {trust_path} ({error}): {advice}") from None


def open_session(cluster_name: str | None, cluster_id: str | None = None) -> aiohttp.ClientSession:
    named = {CLUSTER_HEADER: cluster_name, CLUSTER_ID_HEADER: cluster_id}
    raise_open_files_limit()  # Each running rollout has a connection of its own.
    return aiohttp.ClientSession(
        headers={header: value for header, value in named.items() if value},
        connector=aiohttp.TCPConnector(limit=0, socket_factory=_make_socket),
        timeout=aiohttp.ClientTimeout(connect=LOST_S),
    )


def _make_socket(address: aiohappyeyeballs.AddrInfoType) -> socket.socket:
    """A rollout may take any time, and its worker may be out of the trainer's reach alone. So only
    the connection's own probes can tell that no reply will come."""
    made = make_socket(address)
    made.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
    made.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(LOST_S * 1000))
    return made


class Gateway:
    """A trainer needn't install OpenAI's client for this."""

    def __init__(self, session: aiohttp.ClientSession, credentials: Credentials, url: str) -> None:
        self._session, self._credentials, self._url = session, credentials, url
        self._timeout = session.timeout

    async def post(self, route: str, body: object, progress: Progress | None = None) -> object:
        """If it fails, `progress` has the tokens that the rollout may go on from."""
        status, text = await self._request("POST", f"/v1{route}", body, progress)
        if status == 200:
            try:
                return json.loads(text)
            except ValueError as error:
                raise Unavailable(f"its reply is no JSON ({error})") from None
        if status in (400, 413, 422):
            raise _BadRequest(f"{self._url}: {text}")
        if status in (401, 403, 404):
            raise Misconfigured(f"{text}: check the API key, and the workers' [engine]")
        raise Unavailable(text)

    async def model(self) -> Any:
        """Give the worker's entry in its list of models."""
        status, text = await self._request("GET", "/v1/models")
        if status != 200:
            raise Unavailable(text)
        return json.loads(text)["data"][0]

    async def is_running(self) -> bool:
        try:
            async with asyncio.timeout(LOST_S / 2):
                return (await self._request("GET", "/healthz"))[0] == 200
        except (Unavailable, TimeoutError):
            return False

    async def _request(
        self, method: str, path: str, body: object = None, progress: Progress | None = None
    ) -> tuple[int, str]:
        headers = self._credentials.headers | ({"Accept": LINES} if progress else {})
        try:
            async with self._session.request(
                method,
                self._url + path,
                json=body,
                headers=headers,
                ssl=self._tls,
                timeout=self._timeout,
            ) as reply:
                return await self._read(reply, progress)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise Unavailable(str(error)) from None

    @property
    def _tls(self) -> ssl.SSLContext | bool:
        return self._credentials.tls

    async def _read(
        self, reply: aiohttp.ClientResponse, progress: Progress | None
    ) -> tuple[int, str]:
        if progress and reply.content_type == LINES:
            return await _read_lines(reply, progress)
        return reply.status, await reply.text(errors="replace")


class RouterGateway(Gateway):
    """The workers behind a router. Each request travels in an envelope: see `client.envelope`."""

    async def post(self, route: str, body: Any, progress: Progress | None = None) -> object:
        self._timeout = aiohttp.ClientTimeout(connect=LOST_S, sock_read=_SILENCE_S)
        wrapped = wrap(route, body, wants_progress=bool(progress))
        return await super().post("/completions", wrapped, progress or Progress())

    async def count_workers(self) -> int:
        """Returns how many workers the router would use. One that has no list counts as one."""
        async with asyncio.timeout(LOST_S / 2):
            status, text = await self._request("GET", "/workers")
        with contextlib.suppress(msgspec.DecodeError):
            return sum(it.is_healthy for it in msgspec.json.decode(text, type=Listed).workers)
        return int(status < 500)

    @property
    def _tls(self) -> bool:
        return True  # Its certificate is the lab's own, so the system's authorities judge it.

    async def _read(
        self, reply: aiohttp.ClientResponse, progress: Progress | None
    ) -> tuple[int, str]:
        """A router gives every stream the same content type, so its first bytes must tell."""
        try:
            start = await reply.content.readexactly(len(LINE_START))
        except asyncio.IncompleteReadError as error:
            start = error.partial
        if progress and (start == LINE_START or start.startswith(b"\n")):
            return await _read_lines(reply, progress, start)
        return reply.status, (start + await reply.content.read()).decode(errors="replace")


async def _read_lines(
    reply: aiohttp.ClientResponse, progress: Progress, start: bytes = b""
) -> tuple[int, str]:
    unread, end = bytearray(start), None
    async for data in reply.content.iter_any():
        whole, newline, rest = data.rpartition(b"\n")
        if newline:
            for line in _LINES.decode_lines(unread + whole):
                if not isinstance(line, End):
                    progress.add(line)
                elif (end := line).is_unsound:
                    progress.clear()
            unread.clear()
        unread += rest
    if end is None:
        raise Unavailable("its reply broke off")
    return end.status, bytes(end.body).decode(errors="replace")
