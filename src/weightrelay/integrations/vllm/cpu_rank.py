"""vLLM's ranks on a CPU talk through files in shared memory, which only a clean exit removes."""

import re
from dataclasses import replace
from pathlib import Path
from typing import Any

import torch
from vllm.model_executor.layers import utils as layers
from vllm.v1.worker.cpu_worker import CPUWorker


class TidyCpuWorker(CPUWorker):  # type: ignore[misc]
    def init_device(self) -> None:
        super().init_device()
        # Every rank has mapped them by now. With no names, they go with the last that dies.
        for name in re.findall(r"/dev/shm/\S+-cpushm\S*", Path("/proc/self/maps").read_text()):
            Path(name).unlink(missing_ok=True)

    def get_kv_cache_spec(self) -> dict[str, Any]:
        """For the prefix cache, Mamba-2 offers its state from the middle of a step. Its kernel for
        CPUs can't give that, and dies. Without the offer, vLLM ends a step there."""
        return {
            name: replace(it, num_prefill_checkpoint_blocks=0, prefill_checkpoint_alignment=None)
            if getattr(it, "num_prefill_checkpoint_blocks", 0)
            else it
            for name, it in super().get_kv_cache_spec().items()
        }

    def sample_tokens(self, *given: Any, **options: Any) -> Any:
        """vLLM samples even for a prompt that it has only partly read, and then winds a seeded
        generator back. On a CPU that kills it, so such a request's generator sits this step out."""
        runner = self.model_runner
        if not hasattr(runner, "discard_request_mask"):  # Its other runner has no generators.
            return super().sample_tokens(*given, **options)
        generators, is_unread = runner.input_batch.generators, runner.discard_request_mask.np
        aside = {row: generators.pop(row) for row in list(generators) if is_unread[row]}
        try:
            return super().sample_tokens(*given, **options)
        finally:
            generators.update(aside)


class UnpackedCpuWorker(TidyCpuWorker):
    """Computes each linear layer from its parameter, as a GPU does, so that it can take patches.

    By default oneDNN packs such weights into memory of its own, which no patch can reach. That
    makes steps faster, so choose this class only if short pauses matter more to you. The figures
    are in journal/vllm-patches.md.
    """

    def init_device(self) -> None:
        super().init_device()
        pack = layers.dispatch_cpu_unquantized_gemm

        def leave_unpacked(layer: Any, remove_weight: bool) -> None:
            if layer.weight.ndim == 2:
                layer.cpu_linear = torch.nn.functional.linear
            else:  # A convolution's kernel needs its own form, which is an ordinary tensor.
                pack(layer, remove_weight)

        layers.dispatch_cpu_unquantized_gemm = leave_unpacked
