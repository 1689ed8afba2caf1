"""One rank's file is told from the model by the shapes that transformers gives that model."""

from pathlib import Path
from typing import Any

import pytest
import transformers
from safetensors.torch import load_file, save_file

from weightrelay.errors import BadConfig
from weightrelay.files.tensorfile import TensorFiles
from weightrelay.publisher.tensors import OnDisk

SIZES = {"hidden_size": 32, "num_hidden_layers": 4, "vocab_size": 64}
MAMBA = {"num_heads": 8, "head_dim": 8, "n_groups": 2, "state_size": 4}


def quarter(tensors: dict[str, Any]) -> dict[str, Any]:
    """Of each matrix, along its longer side."""
    return {
        name: it.chunk(4, it.shape.index(max(it.shape)))[0].contiguous() if it.dim() == 2 else it
        for name, it in tensors.items()
    }


def first_stage(tensors: dict[str, Any]) -> dict[str, Any]:
    return {name: it for name, it in tensors.items() if ".2." not in name and ".3." not in name}


@pytest.mark.parametrize(
    ("kind", "sizes", "share_of"),
    [("mamba2", MAMBA, quarter), ("mamba2", MAMBA, first_stage), ("rwkv", {}, quarter)],
)
def test_a_share_is_refused_though_no_width_in_its_configuration_shows_it(
    tmp_path: Path, kind: str, sizes: dict[str, int], share_of: Any
) -> None:
    config = transformers.AutoConfig.for_model(kind, **SIZES, **sizes)
    transformers.AutoModelForCausalLM.from_config(config).save_pretrained(tmp_path)
    with TensorFiles(tmp_path) as whole:
        OnDisk(whole)
    save_file(share_of(load_file(path := tmp_path / "model.safetensors")), new := tmp_path / "new")
    new.replace(path)
    with pytest.raises(BadConfig, match="one rank's shard"), TensorFiles(tmp_path) as share:
        OnDisk(share)
