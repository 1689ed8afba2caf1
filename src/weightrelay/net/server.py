"""This module is a node's HTTP server, with the node's routes and health, status and metrics."""

import asyncio
import contextlib
import logging
import traceback
from collections.abc import AsyncIterator
from typing import Protocol, cast, runtime_checkable

import prometheus_client
from aiohttp import web
from aiohttp.http import HttpProcessingError

from weightrelay.config import Cluster, Node, is_loopback, join_address, split_address
from weightrelay.errors import BadConfig, Corrupt, Stale, WeightRelayError
from weightrelay.net.access import ANYONE, API_KEY, WATCHERS, Handler, Routes, guarded
from weightrelay.net.compatibility import add_number, for_this_cluster, for_this_protocol
from weightrelay.net.keyring import Keyring, Role
from weightrelay.net.opening import Acceptor
from weightrelay.net.rationing import Caller
from weightrelay.net.refusals import STATUS_OF, refusal
from weightrelay.net.transport import listening
from weightrelay.runtime import metrics, unexpected
from weightrelay.runtime.logging import FORMAT, logger

_SMALL_BODY_BYTES = 1 << 20
_METRICS_TYPE = "text/plain; version=0.0.4; charset=utf-8"
_BAD_HTTP = (HttpProcessingError, web.RequestPayloadError)


class Service(Protocol):
    def routes(self) -> Routes: ...

    def status(self, ready: bool) -> dict[str, object]: ...

    async def check_ready(self) -> None:
        """Raises, with the reason, unless the node can do its job."""


@runtime_checkable
class _WithMoreMetrics(Protocol):
    async def more_metrics(self) -> bytes: ...


def _is_our_fault(record: logging.LogRecord) -> bool:
    """Filters aiohttp's log. aiohttp logs each malformed request with a traceback and the caller's
    bytes. It also logs an error of its own if a request ends just as a stop gives up waiting for
    it."""
    _, error, trace = record.exc_info or (None, None, None)
    if isinstance(error, asyncio.InvalidStateError):
        return traceback.extract_tb(trace)[-1].name != "_handle_request"
    return not isinstance(error, _BAD_HTTP)


@contextlib.asynccontextmanager
async def serving(
    cluster: Cluster, node: Node, keys: Keyring, service: Service, plain_address: str | None = None
) -> AsyncIterator[int]:
    """Serves a node's routes, and yields the port, for a node that let the kernel choose.

    With a `plain_address` it listens there instead, without TLS. No caller can then show a
    certificate, so only the routes for anyone and for an API key answer.
    """
    address = plain_address or node.listen or node.address
    check_may_listen(cluster, address)
    if keys.role is not Role.TRAINER:
        FORMAT.version = lambda: service.status(ready=True).get("version")
    http_logger = logging.getLogger("aiohttp.server.weightrelay")
    http_logger.addFilter(_is_our_fault)
    app = make_app(node, keys, service)
    app.middlewares.append(for_this_cluster(cluster))
    runner = web.AppRunner(
        app,
        handler_cancellation=True,
        shutdown_timeout=0.2,
        logger=http_logger,
        access_log=None,
        auto_decompress=False,
    )
    await runner.setup()

    def make_protocol() -> Caller:
        assert runner.server is not None
        return Caller(runner.server())

    channels = Acceptor(keys, service.routes())
    is_plain = plain_address is not None
    try:
        async with listening(address, keys, make_protocol, channels.serve, is_plain) as port:
            shown = join_address(split_address(address)[0], port)
            logger.info("listening on %s%s", shown, ", for rollouts without TLS" * is_plain)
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


def check_probe(node: Node, request: web.Request) -> None:
    """Fails a probe of a worker NAME@VERSION, so a load balancer sends it no live requests."""
    version = node.name.partition("@")[2]
    if version and request.query.get("weights_version") != version:
        raise Stale(f"this worker serves only version {version}: add ?weights_version={version}")


def make_app(node: Node, keys: Keyring, service: Service) -> web.Application:
    async def healthz(_: web.Request) -> web.Response:
        return web.Response(text="ok\n")

    async def readyz(request: web.Request) -> web.Response:
        try:
            check_probe(node, request)
            await service.check_ready()
        except WeightRelayError as error:
            return refusal(request, 503, error)
        return await healthz(request)

    async def status(_: web.Request) -> web.Response:
        reason = await _why_unready(service)
        details = service.status(ready=reason is None)
        return web.json_response({"name": node.name, "reason": reason, **details})

    async def scrape(_: web.Request) -> web.Response:
        metrics.READY.set(await _why_unready(service) is None)
        text = prometheus_client.generate_latest(metrics.REGISTRIES[keys.role])
        if isinstance(service, _WithMoreMetrics):
            text += await service.more_metrics()
        return web.Response(body=text, headers={"Content-Type": _METRICS_TYPE})

    app = web.Application(
        middlewares=[_expect_body, _errors_as_statuses], client_max_size=_SMALL_BODY_BYTES
    )
    app.on_response_prepare.extend([_drop_idle_headers, add_number])
    watchers = tuple(it for it in WATCHERS if (it, keys.role) != (Role.WORKER, Role.STORE))
    # A store's or a relay's port takes no caller without a certificate, but the monitor's does.
    probers = WATCHERS if keys.role is Role.OPERATOR else (ANYONE,)
    common = [
        (probers, [web.get("/healthz", healthz), web.get("/readyz", readyz)]),
        (watchers, [web.get("/status", status), web.get("/metrics", scrape)]),
    ]
    for callers, routes in [*common, *service.routes().items()]:
        for route in (it for it in routes if isinstance(it, web.RouteDef)):
            handler = cast(Handler, route.handler)
            if not {ANYONE, API_KEY}.intersection(callers):
                handler = for_this_protocol(handler)
            app.router.add_route(route.method, route.path, guarded(keys, callers, handler))
    return app


async def _why_unready(service: Service) -> str | None:
    try:
        await service.check_ready()
    except WeightRelayError as error:
        return str(error)
    return None


async def _drop_idle_headers(request: web.Request, response: web.StreamResponse) -> None:
    """Drops headers that nobody reads, whose bytes matter on a slow link with small pieces."""
    response.headers.popall("Server", None)
    if request.path != "/healthz":  # There the date shows an operator the node's clock.
        response.headers.popall("Date", None)
    if response.headers.get("Content-Type") == "application/octet-stream":
        del response.headers["Content-Type"]


@web.middleware
async def _expect_body(request: web.Request, handler: Handler) -> web.StreamResponse:
    if isinstance(caller := cast(object, request.transport), Caller):
        caller.expect_body(request)
    return await handler(request)


@web.middleware
async def _errors_as_statuses(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except WeightRelayError as error:
        return refusal(request, STATUS_OF.get(type(error), 503), error)
    except OSError as error:
        return refusal(request, 503, error)
    except _BAD_HTTP:
        return refusal(request, 400, Corrupt("the request's body is malformed"))
    except web.HTTPException:
        raise
    except Exception as error:
        unexpected.report("answer a request", error)
        if request.writer.output_size:  # The reply has begun, so aiohttp must hang up.
            raise
        return refusal(request, 500, WeightRelayError("a bug: this node's log has the traceback"))
