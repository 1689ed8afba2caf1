"""This module reads, from a request's fields and headers, which versions may answer it."""

import difflib
import math
import re
from collections.abc import Iterable
from dataclasses import dataclass
from functools import lru_cache
from typing import Annotated

import msgspec
from aiohttp import web

from weightrelay.errors import Rejected

_HEADERS = {
    "weights_version": "X-Weights-Version",
    "min_weights_version": "X-Min-Weights-Version",
    "max_weights_version": "X-Max-Weights-Version",
}
OUR_FIELDS = (*_HEADERS, "weights_files_hash", "return_text", "across_versions")
_ABOUT_VERSIONS = re.compile(r"^weights_|weights?_?ver|^(min|max|model|policy|across)?_?versions?$")
_LIKENESS = 0.85  # No option of an engine is this similar to one of ours.


class Naming(msgspec.Struct, frozen=True, kw_only=True):
    """A request names versions by these fields."""

    weights_version: Annotated[int, msgspec.Meta(ge=1)] | None = None
    min_weights_version: Annotated[int, msgspec.Meta(ge=0)] | None = None
    max_weights_version: Annotated[int, msgspec.Meta(ge=1)] | None = None


@dataclass(frozen=True, slots=True)
class Wanted:
    least: int = 0
    most: float = math.inf

    def check_not_passed(self, version: int) -> None:
        """Rejects a request for an older version, since a worker only moves forward."""
        if version > self.most:
            raise Rejected(
                f"this worker is at version {version}, and the request allows none after"
                f" {self.most}: serve that one with `weightrelay worker --version {self.most}`"
            )


ANY = Wanted()


def wanted_by(http: web.Request, named: Naming) -> Wanted:
    """Returns the range of versions that satisfies every field and every header."""
    extensions = (it[2:] for it in map(str.lower, http.headers) if it.startswith("x-"))
    for name in (it.replace("-", "_") for it in extensions if "weight" in it):
        if name not in _HEADERS and _resembles_ours(name[:64]):
            known = ", ".join(_HEADERS.values())
            raise Rejected(f"there is no header x-{name[:64].replace('_', '-')}: use {known}")
    exact, least, most = (_numbers(http, named, field) for field in _HEADERS)
    wanted = Wanted(max(exact + least, default=0), min(exact + most, default=math.inf))
    if max(wanted.least, 1) > wanted.most:
        raise Rejected(
            f"no version is both at least {max(wanted.least, 1)} and at most {wanted.most}: fix"
            f" {', '.join(_HEADERS)} or their headers"
        )
    return wanted


def names_a_version(http: web.Request, named: Naming) -> bool:
    """Returns whether any field or header bounds the version, even if it allows them all."""
    return any(_numbers(http, named, field) for field in _HEADERS)


def check_spelling(names: Iterable[str]) -> None:
    """Rejects misspellings of the worker's fields, which the engine would silently ignore."""
    for name in names:
        if _resembles_ours(name[:64]):
            raise Rejected(
                f"{name[:64]!r} would have no effect there: the worker's own fields are"
                f" {', '.join(OUR_FIELDS)}, at the top of the request"
            )


@lru_cache(maxsize=1024)
def _resembles_ours(name: str) -> bool:
    name = name.lower().replace("-", "_")
    return bool(
        _ABOUT_VERSIONS.search(name) or difflib.get_close_matches(name, OUR_FIELDS, 1, _LIKENESS)
    )


def _numbers(http: web.Request, named: Naming, field: str) -> list[int]:
    texts = [text for name, text in http.headers.items() if name.title() == _HEADERS[field]]
    if not all(it.isascii() and it.isdigit() and len(it) < 20 for it in texts):
        raise Rejected(f"put a version's number in {_HEADERS[field]}")
    return [int(it) for it in (*texts, getattr(named, field)) if it is not None]
