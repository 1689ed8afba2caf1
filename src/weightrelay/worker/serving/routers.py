"""This module keeps a router from silently losing a request's bound on the version.

A bound in the model's name gets through (see `client.bounds`). A bound that a router has dropped
leaves no trace, so the worker can only be careful with requests that have none. `Workers` wraps
each whole request (see `client.envelope`). See journal/routers.md.
"""

import math
from collections.abc import Mapping
from typing import get_args

import msgspec
from aiohttp import web
from msgspec.structs import asdict, replace

from weightrelay.client.bounds import NAME_SYNTAX, fields_in, range_of
from weightrelay.client.envelope import FIELD, Envelope
from weightrelay.client.progress import LINES
from weightrelay.errors import Missing, Rejected
from weightrelay.worker.engine import Json, Route
from weightrelay.worker.serving.asked import Asked
from weightrelay.worker.serving.heartbeats import BEATING, ask_for_heartbeats

# sglang-router adds the first set to a chat, a completion or a `/generate`, and the second set to a
# response.
_ADDED_FIELDS = ({"return_hidden_states"}, {"priority", "top_k", "min_p"})
# Both routers add these fields. The values are the defaults of the engines that know them.
_SPELLED_OUT = {"no_stop_trim": False, "return_hidden_states": False} | dict.fromkeys(
    ("separate_reasoning", "stream_reasoning", "include_reasoning"), True
)
_WANTS_PROGRESS = web.RequestKey("wants_progress", bool)  # as a wrapped request's envelope says
_WRAPPED_ROUTES = {
    f"/{route}{suffix}": (route, suffix)
    for route in get_args(Route)
    for suffix in ("", "/decode", "/resume")
}


def unwrap(http: web.Request, route: Route, suffix: str, sent: bytes) -> tuple[Route, str, bytes]:
    """Returns the route and the body of the request that this one wraps, or else its own."""
    if f'"{FIELD}"'.encode() not in sent:
        return route, suffix, sent
    try:
        envelope = msgspec.json.decode(sent, type=Envelope)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise Rejected(f"send a JSON object, as OpenAI's API has it: {error}") from None
    if (inner := envelope.wrapped) is None:
        return route, suffix, sent
    if inner.route not in _WRAPPED_ROUTES:
        raise Rejected(f"the route in {FIELD} must be one of {', '.join(_WRAPPED_ROUTES)}")
    ask_for_heartbeats(http)
    http[_WANTS_PROGRESS] = inner.wants_progress
    return *_WRAPPED_ROUTES[inner.route], inner.body.encode()


def accepts_progress(http: web.Request, is_one_whole: bool, is_streamed: bool = False) -> bool:
    """Returns whether the tokens go ahead of the reply, which must be whole and of one choice."""
    if BEATING in http and is_streamed:
        raise Rejected(f"the request in {FIELD} can't be a stream: send that one unwrapped")
    if http.get(_WANTS_PROGRESS) and not is_one_whole:
        raise Rejected("progress is for a whole reply of one choice: ask once for each")
    return is_one_whole and http.get(_WANTS_PROGRESS, http.headers.get("Accept") == LINES)


def with_fields_in_name(asked: Asked, served_name: str) -> Asked:
    """Checks the model's name, and adds the bounds in it to the request's own. Both must hold."""
    if not asked.model or asked.model == served_name:
        return asked
    if not asked.model.startswith(f"{served_name}@"):
        raise Missing(f"there is no model {asked.model[:80]!r}: ask for {served_name!r}")
    if asked.model.rpartition("@")[0] != served_name or not (named := fields_in(asked.model)):
        raise Rejected(f"fix the model's name: after {served_name!r} it may have {NAME_SYNTAX}")
    if named.get("across_versions") and asked.across_versions is False:
        raise Rejected("across_versions is false, which contradicts @across: leave one out")
    least, most = range_of(asdict(asked), named)
    has_least = "min_weights_version" in named or "weights_version" in named
    return replace(
        asked,
        min_weights_version=least if has_least else asked.min_weights_version,
        max_weights_version=int(most) if most < math.inf else None,
        across_versions=bool(named.get("across_versions") or asked.across_versions),
    )


def may_have_lost_fields(headers: Mapping[str, str], body: Json) -> bool:
    """Returns whether the request looks as sglang-router leaves it: rewritten, with the client's
    headers gone. A false alarm only makes the request wait for the newest version."""
    return "User-Agent" not in headers and any(body.keys() >= it for it in _ADDED_FIELDS)


def without_added_defaults(body: Json) -> Json:
    """Leaves out what a router has added, which an engine that doesn't know it might refuse."""
    added = {name for name, default in _SPELLED_OUT.items() if body.get(name) is default}
    return {name: value for name, value in body.items() if name not in added}
