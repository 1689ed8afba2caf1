"""vLLM's CPU build dies of an illegal instruction unless each rank has asked Linux for AMX."""

import torch

if torch.cpu._is_amx_tile_supported():
    torch.cpu._init_amx()


class Nothing:
    """Named as a worker extension, only to have this imported."""
