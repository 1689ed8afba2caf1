"""vLLM's ranks on a CPU talk through files in shared memory, which only a clean exit removes."""

import re
from pathlib import Path

from vllm.v1.worker.cpu_worker import CPUWorker


class TidyCpuWorker(CPUWorker):  # type: ignore[misc]
    def init_device(self) -> None:
        super().init_device()
        # Every rank has mapped them by now. With no names, they go with the last that dies.
        for name in re.findall(r"/dev/shm/\S+-cpushm\S*", Path("/proc/self/maps").read_text()):
            Path(name).unlink(missing_ok=True)
