"""Breaks a real server on purpose, from its command line, to show that the checks can fail.

While the folder $SABOTAGE has a file `keep_cache`, a load leaves the prefix cache as it was.
With a file `lose_media`, the core forgets its images just before the next request reaches it.
"""

import os
from pathlib import Path
from typing import Any

from vllm.v1.engine.async_llm import AsyncLLM

_pause, _add = AsyncLLM.pause_generation, AsyncLLM.add_request


async def _pause_carelessly(self: Any, *, mode: str, clear_cache: bool) -> None:
    keep = Path(os.environ["SABOTAGE"], "keep_cache").exists()
    await _pause(self, mode=mode, clear_cache=clear_cache and not keep)


async def _add_late(self: Any, *given: Any, **options: Any) -> Any:
    if (order := Path(os.environ["SABOTAGE"], "lose_media")).exists():
        order.unlink()
        await self.engine_core.reset_mm_cache_async()
    return await _add(self, *given, **options)


class Saboteur:
    def __init__(self, app: Any) -> None:
        AsyncLLM.pause_generation = _pause_carelessly
        AsyncLLM.add_request = _add_late
        self._app = app

    async def __call__(self, *arguments: Any) -> None:
        await self._app(*arguments)
