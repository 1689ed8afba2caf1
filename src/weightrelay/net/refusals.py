"""This module maps errors to HTTP statuses, and back."""

from typing import Any

import msgspec
from aiohttp import web

from weightrelay.errors import (
    BadLog,
    Corrupt,
    Cut,
    Declined,
    Forbidden,
    Missing,
    NoSpace,
    OtherLog,
    Rejected,
    WeightRelayError,
)

# Any other status that isn't a success means Declined.
STATUS_OF: dict[type[WeightRelayError], int] = {
    Rejected: 400,
    Corrupt: 400,
    Forbidden: 403,
    Missing: 404,
    BadLog: 409,
    OtherLog: 421,
    NoSpace: 507,
}
_ERROR_OF = {status: error for error, status in STATUS_OF.items()}


class _Failure(msgspec.Struct):
    error: str = ""
    message: str = ""  # From 3.6 on, etcd gives only this.


def error_in(address: str, status: int, body: bytes) -> WeightRelayError:
    return error_of(address, status, _reason(body, status))


def error_of(address: str, status: int, reason: str) -> WeightRelayError:
    return _ERROR_OF.get(status, Declined)(f"{address}: {' '.join(reason.split())}")


def _reason(body: bytes, status: int) -> str:
    try:
        failure = msgspec.json.decode(body, type=_Failure)
    except (msgspec.DecodeError, UnicodeError, RecursionError):
        failure = _Failure()
    return failure.error or failure.message or f"HTTP {status}"


def refusal(request: web.Request, status: int, error: Exception) -> web.Response:
    headers = {"Retry-After": "1"} if status == 503 else {}
    if isinstance(error, Cut):
        headers["X-Should-Retry"] = "false"  # OpenAI's and Anthropic's clients heed it.
    body = openai_error(status, error) if request.path.startswith("/v1/") else {"error": str(error)}
    return web.json_response(body, status=status, headers=headers)


def openai_error(status: int, error: Exception) -> dict[str, Any]:
    kind = "invalid_request_error" if status < 500 else "server_error"
    code = "invalid_api_key" if status == 401 else type(error).__name__.lower()
    return {"error": {"message": str(error), "type": kind, "param": None, "code": code}}
