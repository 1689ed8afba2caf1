"""How a request gets through a stock router unchanged, and how such a router lists its workers.

A router parses a request and writes it out again. sglang-router drops a chat's unknown fields,
refuses a prompt of token ids, and has no route for `/decode`. But both routers pass on the unknown
fields of a completion. So `Workers` sends each request as a string in such a field, and the worker
answers that request instead. See journal/routers.md.
"""

import json
from typing import Any

import msgspec

# A worker of an earlier release refuses a field of such a name, and so never answers the envelope.
FIELD = "weights_request"
HEARTBEAT_S = 3.0  # between the blank lines that come ahead of such a request's reply

_PROMPT_START = 4096


class Wrapped(msgspec.Struct):
    route: str
    body: str  # It is JSON in a string, so that no router reorders a schema or rounds a number.
    wants_progress: bool = False


class Envelope(msgspec.Struct):
    wrapped: Wrapped | None = msgspec.field(default=None, name=FIELD)


class ListedWorker(msgspec.Struct):
    url: str
    is_healthy: bool
    id: str | None = None  # sglang-router names a worker by this, and vllm-router by its URL.


class Listed(msgspec.Struct):
    """A router's answer to `GET /workers`."""

    workers: list[ListedWorker]


def wrap(route: str, body: dict[str, Any], wants_progress: bool) -> dict[str, Any]:
    """Returns the body of a completion that stands for this request."""
    prompt = json.dumps(body.get("messages") or body.get("prompt"))
    return {
        "model": body.get("model"),
        "prompt": prompt[:_PROMPT_START],  # A router may pick the worker that has it in its cache.
        "stream": True,  # Otherwise a router holds the heartbeats and tokens back until the end.
        FIELD: msgspec.to_builtins(Wrapped(route, json.dumps(body), wants_progress)),
    }
