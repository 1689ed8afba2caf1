"""Serves the files in this folder, and forbids a browser to load or run anything else."""

from functools import partial
from importlib.resources import files
from pathlib import PurePath

from aiohttp import web

_TYPES = {
    ".html": "text/html",
    ".css": "text/css",
    ".js": "text/javascript",
    ".svg": "image/svg+xml",
}
_POLICY = (
    "default-src 'none'",
    *(f"{kind}-src 'self'" for kind in ("script", "style", "img", "connect")),
    *(f"{way} 'none'" for way in ("base-uri", "form-action", "frame-ancestors", "trusted-types")),
    "require-trusted-types-for 'script'",  # With none allowed, no string can become markup.
)
_HEADERS = {
    "Content-Security-Policy": "; ".join(_POLICY),
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}


def routes() -> list[web.RouteDef]:
    async def get(body: bytes, content_type: str, _: web.Request) -> web.Response:
        return reply(body, content_type)

    return [
        web.get("/" + file.name.removeprefix("index.html"), partial(get, file.read_bytes(), kind))
        for file in files(__name__).iterdir()
        if (kind := _TYPES.get(PurePath(file.name).suffix))
    ]


def reply(body: bytes, content_type: str) -> web.Response:
    response = web.Response(body=body, content_type=content_type, charset="utf-8", headers=_HEADERS)
    response.enable_compression()
    return response
