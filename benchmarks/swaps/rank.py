"""The rank of vLLM's that this benchmark watches. It runs in vLLM's environment."""

import json
import os
from pathlib import Path
from typing import Any

import torch
from blake3 import blake3

from benchmarks.timed_rank import TimedWorker
from weightrelay.integrations.vllm.cpu_rank import UnpackedCpuWorker


class WatchedWorker(TimedWorker, UnpackedCpuWorker):
    def execute_model(self, step: Any) -> Any:
        """If there is a file `asked` beside $STEP_LOG, it writes each parameter's hash there."""
        if (asked := Path(os.environ["STEP_LOG"]).with_name("asked")).exists():
            held = self.get_model().named_parameters()
            bits = ((name, it.data.contiguous().view(torch.uint8).numpy()) for name, it in held)
            hashes = {name: blake3(it.reshape(-1)).hexdigest() for name, it in bits}
            asked.write_text(json.dumps(hashes))
            asked.rename(asked.with_name("hashes"))
        return super().execute_model(step)
