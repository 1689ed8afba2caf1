"""This module makes nodes of incompatible releases refuse each other, and say why.

Each request between nodes, and each reply, carries the protocol's number. Both ends check it, since
an older end doesn't know what a newer end has changed. Routes that outsiders call need no number.
"""

from collections.abc import Mapping

from aiohttp import web
from aiohttp.typedefs import Middleware

from weightrelay.config import Cluster
from weightrelay.errors import Declined
from weightrelay.net.access import Handler
from weightrelay.net.refusals import refusal
from weightrelay.release import PROTOCOL, mismatch
from weightrelay.runtime.logging import logger

_HEADER = "Weightrelay"  # It is short, since a slow link carries it with every message.
HEADERS = {_HEADER: str(PROTOCOL)}
CLUSTER_HEADER, CLUSTER_ID_HEADER = "Weightrelay-Cluster", "Weightrelay-Cluster-Id"


class OtherRelease(Declined):
    """The other node has another protocol. Callers retry, since it may soon be upgraded."""


def check_server(address: str, protocol: int | None) -> None:
    if protocol != PROTOCOL:
        raise OtherRelease(f"{address}: {mismatch('the caller', 'the server', protocol)}")


def check_caller(host: str | None, protocol: int | None) -> None:
    if protocol != PROTOCOL:
        error = OtherRelease(mismatch("the server", "the caller", protocol))
        logger.warning("refusing %s: %s", host, error)
        raise error


def check_reply(address: str, headers: Mapping[str, str]) -> None:
    check_server(address, _number(headers))


def for_this_protocol(handler: Handler) -> Handler:
    async def check(request: web.Request) -> web.StreamResponse:
        try:
            check_caller(request.remote, _number(request.headers))
        except OtherRelease as error:
            return refusal(request, web.HTTPUpgradeRequired.status_code, error)
        return await handler(request)

    return check


def for_this_cluster(cluster: Cluster) -> Middleware:
    """Returns middleware that refuses requests for another cluster. Without keys, nothing else
    shows that an address has passed to another cluster's node."""

    @web.middleware
    async def check(request: web.Request, handler: Handler) -> web.StreamResponse:
        name = request.headers.get(CLUSTER_HEADER, cluster.cluster)
        if not cluster.may_be(name, request.headers.get(CLUSTER_ID_HEADER)):
            error = Declined("this node belongs to another cluster")
            return refusal(request, web.HTTPMisdirectedRequest.status_code, error)
        return await handler(request)

    return check


async def add_number(_: web.BaseRequest, response: web.StreamResponse) -> None:
    response.headers.update(HEADERS)


def _number(headers: Mapping[str, str]) -> int | None:
    text = headers.get(_HEADER, "")
    return int(text) if text.isdecimal() and len(text) < 10 else None
