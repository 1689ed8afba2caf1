"""The worker's own vLLM, which also notes how far its staging trails the worker's proof."""

import asyncio
import json
import mmap
import time

from weightrelay.codec.patch import Patch, State
from weightrelay.engines.vllm.engine import VllmEngine
from weightrelay.worker.engine import PatchFile

STAGING = "staging.json"  # in the engine's folder


class TimedVllm(VllmEngine):
    async def stage(self, patch: PatchFile) -> None:
        began_s = time.monotonic()
        proved_s, _ = await asyncio.gather(_until_proved(patch), super().stage(patch))
        times = {"proof_s": proved_s - began_s, "after_s": time.monotonic() - proved_s}
        (self._setup.data_dir / STAGING).write_text(json.dumps(times))


async def _until_proved(patch: PatchFile) -> float:
    with patch.path.open("rb") as file:
        reader = Patch(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ), patch.layout)
    for number in range(len(patch.layout.tensors)):
        while reader.state(number) is State.PENDING:
            await asyncio.sleep(0.005)
    return time.monotonic()
