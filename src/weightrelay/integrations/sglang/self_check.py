"""Compares SGLang with transformers, once on this host for each folder and way to start it."""

import contextlib
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path

from weightrelay.errors import BadConfig
from weightrelay.integrations.reference import reference_in
from weightrelay.runtime.logging import logger
from weightrelay.weights.hashing import hash_chunk
from weightrelay.worker.engine import Json, Load

_TOKENS = list(range(10, 58))

Score = Callable[[list[int]], Awaitable[list[float]]]


class SelfCheck:
    def __init__(self, python: str, folder: Path) -> None:
        self._python, self._folder = python, folder
        self._passed: Path | None = None
        self._failure: tuple[object, str] = None, ""  # the last: of what, and why

    async def run(
        self, setup: Sequence[str], config: Json, load: Load, score: Score, longest_prompt: int
    ) -> None:
        """`score` asks for that version's base, without any adapter."""
        mark = self._folder / hash_chunk("\n".join(setup).encode()).hex()
        if mark == self._passed or mark.exists():
            return
        if self._failure[0] == (mark, load.hash):
            raise BadConfig(self._failure[1])
        tokens = _TOKENS[:longest_prompt]
        scores = await score(tokens)
        reference = await reference_in(self._python, {}, config, load.path, tokens)
        if reference.unknown:
            logger.warning("SGLang can't be compared with transformers: %s", reference.unknown)
        if how := reference.departure(scores):
            why = (
                f"SGLang computes this model otherwise than transformers: {how}. Use another"
                " engine. If your trainer agrees with SGLang, set self_check = false"
            )
            self._failure = (mark, load.hash), why
            raise BadConfig(why)
        self._passed = mark
        with contextlib.suppress(OSError):  # A full disk must not keep it from serving.
            self._folder.mkdir(parents=True, exist_ok=True)
            mark.touch()
