"""A rank of vLLM's that logs each step and each load to $STEP_LOG, for `long_rollouts`."""

import json
import os
import time
from pathlib import Path
from typing import Any

from weightrelay.integrations.vllm.cpu_rank import TidyCpuWorker


class TimedWorker(TidyCpuWorker):
    def init_device(self: Any) -> None:
        super().init_device()
        self._log, load = Path(os.environ["STEP_LOG"]).open("a", buffering=1), self.weightrelay_load  # noqa: SIM115

        def timed_load(*given: Any, **options: Any) -> Any:
            began_s, result = time.monotonic(), load(*given, **options)
            print(json.dumps([began_s, time.monotonic(), []]), file=self._log)
            return result

        self.weightrelay_load = timed_load  # vLLM lets no subclass override an extension's method.

    def execute_model(self, step: Any) -> Any:
        self._began_s, self._counts = time.monotonic(), list(step.num_scheduled_tokens.values())
        return super().execute_model(step)

    def sample_tokens(self, *given: Any, **options: Any) -> Any:
        result = super().sample_tokens(*given, **options)
        if self._counts:
            print(json.dumps([self._began_s, time.monotonic(), self._counts]), file=self._log)
        return result
