"""This module authorizes calls to routes: a role by its certificate, or a client by its API key."""

import base64
import contextlib
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping

from aiohttp import web

from weightrelay.errors import Forbidden
from weightrelay.net.channel import ChannelRoute
from weightrelay.net.keyring import Keyring, Role
from weightrelay.net.refusals import refusal
from weightrelay.runtime import metrics

Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]
# Routes are keyed by who may call them, so no route can be added without saying.
Routes = Mapping[tuple[str, ...], Iterable[web.RouteDef | ChannelRoute]]

# Besides the roles there are two more kinds of caller: whoever has an API key, and anyone at all.
API_KEY = "api key"
ANYONE = "anyone"
# Listed with the workers' role, this narrows that role to the hosts of this node's own replica.
OWN_REPLICA = "this replica's hosts"
WATCHERS = (*Role, API_KEY)


def guarded(keys: Keyring, callers: tuple[str, ...], handler: Handler) -> Handler:
    async def guard(request: web.Request) -> web.StreamResponse:
        role = keys.role_of(request.get_extra_info("peercert"))
        has_key = keys.knows_api_key(_api_key_of(request))
        if role:
            metrics.REQUESTS.labels(role).inc()
        if role in callers and OWN_REPLICA in callers:
            check_hosts(keys, keys.replica, names_in(request))
        if role in callers or (has_key and API_KEY in callers):
            return await handler(request)
        if API_KEY in callers:
            return _ask_for_api_key(request, keys)
        raise forbidden(role, callers)

    return guard if keys.is_secure and ANYONE not in callers else handler


def may_speak_for(keys: Keyring, replica: str | None, names: Collection[str]) -> bool:
    """Returns whether a certificate with these host names may speak for that replica's hosts."""
    return keys.name_of_hosts(replica) in (*names, Role.WORKER.host_name)


def check_hosts(keys: Keyring, replica: str | None, names: Collection[str]) -> None:
    if not may_speak_for(keys, replica, names):
        raise Forbidden(f"only its own hosts may speak for {replica}: use that replica's keys")


def names_in(request: web.Request) -> list[str]:
    certificate = request.get_extra_info("peercert") or {}
    return [name for _, name in certificate.get("subjectAltName", ())]


def forbidden(role: str | None, callers: tuple[str, ...]) -> Forbidden:
    needed = " or ".join(it for it in callers if it != OWN_REPLICA)
    return Forbidden(f"{role or 'an unknown caller'} may not do this: use the keys of {needed}")


def _api_key_of(request: web.Request) -> str:
    """Returns the API key. A browser can't send a bearer token, so it sends a basic password."""
    scheme, _, value = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() == "basic":
        with contextlib.suppress(ValueError):
            return base64.b64decode(value).decode().partition(":")[2]
    return value if scheme.lower() == "bearer" else ""


def _ask_for_api_key(request: web.Request, keys: Keyring) -> web.Response:
    """Returns a 401. Only the monitor, which changes nothing, has a browser prompt for the key."""
    reply = refusal(request, 401, Forbidden("send a valid API key: `Authorization: Bearer KEY`"))
    is_monitor = keys.role is Role.OPERATOR
    reply.headers["WWW-Authenticate"] = 'Basic realm="weightrelay"' if is_monitor else "Bearer"
    return reply
