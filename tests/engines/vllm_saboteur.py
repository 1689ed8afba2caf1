"""Breaks a real server on purpose, from its command line, to show that the checks can fail.

While the folder $SABOTAGE has a file `keep_cache`, a load leaves the prefix cache as it was.
"""

import os
from pathlib import Path
from typing import Any

from vllm.v1.engine.async_llm import AsyncLLM

_pause = AsyncLLM.pause_generation


async def _pause_carelessly(self: Any, *, mode: str, clear_cache: bool) -> None:
    keep = Path(os.environ["SABOTAGE"], "keep_cache").exists()
    await _pause(self, mode=mode, clear_cache=clear_cache and not keep)


class Saboteur:
    def __init__(self, app: Any) -> None:
        AsyncLLM.pause_generation = _pause_carelessly
        self._app = app

    async def __call__(self, *arguments: Any) -> None:
        await self._app(*arguments)
