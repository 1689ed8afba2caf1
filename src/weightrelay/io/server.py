"""What every node does: hold its folder, listen, answer for its health, and stop when told."""

import asyncio
import base64
import contextlib
import ctypes
import fcntl
import logging
import os
import signal
import traceback
from collections.abc import (
    AsyncIterator,
    Awaitable,
    Callable,
    Coroutine,
    Iterable,
    Iterator,
    Mapping,
)
from pathlib import Path
from typing import Any, Protocol, TypeVar, cast

import prometheus_client
from aiohttp import web
from aiohttp.http import HttpProcessingError

from weightrelay.config import Cluster, Node, is_loopback, split_address
from weightrelay.errors import BadConfig, Corrupt, Forbidden, Unavailable, WeightRelayError
from weightrelay.io import metrics
from weightrelay.io.client import STATUS_OF, Client
from weightrelay.io.keyring import Keyring, Role
from weightrelay.io.logs import FORMAT, start_logging
from weightrelay.io.stopping import Drains, run_and_drain
from weightrelay.io.tasks import logger
from weightrelay.io.transport import listening

N = TypeVar("N", bound=Node)

_SMALL_BODY_BYTES = 1 << 20
_M_ARENA_MAX = -8
_METRICS_TYPE = "text/plain; version=0.0.4; charset=utf-8"
_BAD_HTTP = (HttpProcessingError, web.RequestPayloadError)


Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]
# By who may call them: there is no way to add a route without saying.
Routes = Mapping[tuple[str, ...], Iterable[web.RouteDef]]

# Beside the roles, two more kinds of caller: whoever has an API key, and anyone at all.
API_KEY = "api key"
ANYONE = "anyone"
WATCHERS = (*Role, API_KEY)


class Service(Protocol):
    def routes(self) -> Routes: ...

    def status(self, ready: bool) -> dict[str, object]: ...

    async def check_ready(self) -> None:
        """Raises, with the reason, unless the node can do its job."""


class Daemon(Service, Drains, Protocol):
    pass


def run_node(name: str, main: Coroutine[Any, Any, None]) -> None:
    """Runs `main` until it fails. Each signal to stop cancels it: see `io.stopping`."""
    start_logging(name)
    prometheus_client.disable_created_metrics()  # type: ignore[no-untyped-call]
    os.umask(os.umask(0o077) | 0o007)  # The operator may have made the folders open to all.
    _share_one_heap()

    async def until_signalled() -> None:
        task = asyncio.create_task(main)
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, task.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await task

    asyncio.run(until_signalled())


async def run_service(
    cluster: Cluster, node: N, role: Role, make: Callable[[Cluster, N, Client], Daemon]
) -> None:
    with own_folder(cluster.data_dir(node)):
        async with Client(cluster, Keyring(cluster, role), node) as client:
            service = make(cluster, node, client)
            async with serving(cluster, node, client.keys, service):
                await run_and_drain(service)


def _share_one_heap() -> None:
    """glibc gives each thread a heap, and each keeps the most pieces that it ever held at once."""
    with contextlib.suppress(AttributeError):  # another C library
        ctypes.CDLL(None).mallopt(_M_ARENA_MAX, 1)


def _is_our_fault(record: logging.LogRecord) -> bool:
    """aiohttp would log each malformed request with a traceback, and a stranger's bytes in it. It
    also trips over its own future if a request ends just as a stop gives up waiting for it."""
    _, error, trace = record.exc_info or (None, None, None)
    if isinstance(error, asyncio.InvalidStateError):
        return traceback.extract_tb(trace)[-1].name != "_handle_request"
    return not isinstance(error, _BAD_HTTP)


@contextlib.contextmanager
def own_folder(path: Path) -> Iterator[None]:
    """Makes the folder, and keeps a second process from using it."""
    try:
        path.mkdir(0o750, parents=True, exist_ok=True)
        fd = os.open(path, os.O_RDONLY)
    except OSError as error:
        raise BadConfig(f"can't use {path}: {error.strerror}; choose another folder") from None
    try:
        try:
            fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise BadConfig(f"{path} is in use: stop the node that is already running") from None
        yield
    finally:
        os.close(fd)


@contextlib.asynccontextmanager
async def serving(
    cluster: Cluster, node: Node, keys: Keyring, service: Service
) -> AsyncIterator[int]:
    """Gives the port, for a node that asked for any."""
    address = node.listen or node.address
    check_may_listen(cluster, address)
    if keys.role is not Role.TRAINER:
        FORMAT.version = lambda: service.status(ready=True).get("version")
    http_logger = logging.getLogger("aiohttp.server.weightrelay")
    http_logger.addFilter(_is_our_fault)
    runner = web.AppRunner(
        make_app(node, keys, service),
        logger=http_logger,
        access_log=None,
        auto_decompress=False,
        handler_cancellation=True,
        shutdown_timeout=0.2,
    )
    await runner.setup()
    assert runner.server is not None
    try:
        async with listening(address, keys, runner.server) as port:
            logger.info("listening on %s", address)
            yield port
    finally:
        await runner.cleanup()


def check_may_listen(cluster: Cluster, address: str) -> None:
    is_local = is_loopback(split_address(address)[0])
    if not (cluster.keys_dir or cluster.security.allow_plaintext or is_local):
        raise BadConfig(
            f"won't listen on {address} without TLS; make keys with `weightrelay init`,"
            " or set allow_plaintext = true under [security]"
        )


def make_app(node: Node, keys: Keyring, service: Service) -> web.Application:
    async def healthz(_: web.Request) -> web.Response:
        return web.Response(text="ok\n")

    async def readyz(request: web.Request) -> web.Response:
        try:
            await service.check_ready()
        except WeightRelayError as error:
            return _failure(request, 503, error)
        return await healthz(request)

    async def status(_: web.Request) -> web.Response:
        reason = await _why_unready(service)
        details = service.status(ready=reason is None)
        return web.json_response({"name": node.name, "reason": reason, **details})

    async def scrape(_: web.Request) -> web.Response:
        metrics.READY.set(await _why_unready(service) is None)
        text = prometheus_client.generate_latest(metrics.REGISTRIES[keys.role])
        return web.Response(body=text, headers={"Content-Type": _METRICS_TYPE})

    app = web.Application(middlewares=[_errors_as_statuses], client_max_size=_SMALL_BODY_BYTES)
    app.on_response_prepare.append(_drop_idle_headers)
    common: Routes = {
        (ANYONE,): [web.get("/healthz", healthz), web.get("/readyz", readyz)],
        WATCHERS: [web.get("/status", status), web.get("/metrics", scrape)],
    }
    for callers, routes in [*common.items(), *service.routes().items()]:
        for route in routes:
            handler = _guarded(keys, callers, cast(Handler, route.handler))
            app.router.add_route(route.method, route.path, handler)
    return app


async def _why_unready(service: Service) -> str | None:
    try:
        await service.check_ready()
    except WeightRelayError as error:
        return str(error)
    return None


async def _drop_idle_headers(request: web.Request, response: web.StreamResponse) -> None:
    """Nobody reads them, and on a slow link with small pieces they count."""
    response.headers.popall("Server", None)
    if request.path != "/healthz":  # There it shows an operator what the node's clock says.
        response.headers.popall("Date", None)
    if response.headers.get("Content-Type") == "application/octet-stream":
        del response.headers["Content-Type"]


def _guarded(keys: Keyring, callers: tuple[str, ...], handler: Handler) -> Handler:
    async def guard(request: web.Request) -> web.StreamResponse:
        role = keys.role_of(request.get_extra_info("peercert"))
        has_key = keys.knows_api_key(_api_key_of(request))
        if role:
            metrics.REQUESTS.labels(role).inc()
        if role in callers or (has_key and API_KEY in callers):
            return await handler(request)
        if API_KEY in callers:
            return _ask_for_api_key(request, keys)
        needed = " or ".join(callers)
        raise Forbidden(f"{role or 'an unknown caller'} may not do this: use the keys of {needed}")

    return guard if keys.is_secure and ANYONE not in callers else handler


def _api_key_of(request: web.Request) -> str:
    """A browser can't send a bearer token, so it gives the key as a password, with any name."""
    scheme, _, value = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() == "basic":
        with contextlib.suppress(ValueError):
            return base64.b64decode(value).decode().partition(":")[2]
    return value if scheme.lower() == "bearer" else ""


def _ask_for_api_key(request: web.Request, keys: Keyring) -> web.Response:
    """Only the monitor, which changes nothing, has a browser ask for the key and remember it."""
    refusal = _failure(request, 401, Forbidden("send a valid API key: `Authorization: Bearer KEY`"))
    is_monitor = keys.role is Role.OPERATOR
    refusal.headers["WWW-Authenticate"] = 'Basic realm="weightrelay"' if is_monitor else "Bearer"
    return refusal


async def read_body(request: web.Request, limit_bytes: int, stalled_s: float = 60.0) -> bytes:
    """aiohttp's own copies a large one three times, and keeps one that is cut short in a cycle."""
    blocks, size_bytes = list[bytes](), 0
    try:
        async with asyncio.timeout(stalled_s) as deadline:
            async for block in request.content.iter_any():
                blocks.append(block)
                if (size_bytes := size_bytes + len(block)) > limit_bytes:
                    raise web.HTTPRequestEntityTooLarge(limit_bytes, size_bytes)
                deadline.reschedule(asyncio.get_running_loop().time() + stalled_s)
        return b"".join(blocks)
    except TimeoutError:
        raise Unavailable("the request's body stopped coming: send it again") from None
    finally:
        blocks.clear()


@web.middleware
async def _errors_as_statuses(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except WeightRelayError as error:
        return _failure(request, STATUS_OF.get(type(error), 503), error)
    except OSError as error:
        return _failure(request, 503, error)
    except _BAD_HTTP:
        return _failure(request, 400, Corrupt("the request's body is malformed"))


def _failure(request: web.Request, status: int, error: Exception) -> web.Response:
    headers = {"Retry-After": "1"} if status == 503 else None
    body = openai_error(status, error) if request.path.startswith("/v1/") else {"error": str(error)}
    return web.json_response(body, status=status, headers=headers)


def openai_error(status: int, error: Exception) -> dict[str, Any]:
    kind = "invalid_request_error" if status < 500 else "server_error"
    code = "invalid_api_key" if status == 401 else type(error).__name__.lower()
    return {"error": {"message": str(error), "type": kind, "param": None, "code": code}}
