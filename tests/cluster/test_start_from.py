"""`weightrelay worker --from`, with checkpoints as people have them."""

import json
import os
import re
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import ml_dtypes
import numpy as np
import pytest
from safetensors.numpy import save_file

import weightrelay
from tests.cluster.kit import served_by
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster

Tensors = dict[str, Any]

HOSTS = ("us-worker-1", "us-worker-2")
EMBEDDING, HEAD = "model.embed_tokens.weight", "lm_head.weight"
FILES = {"config.json": b"{}", "tokenizer.json": b"[" + b" " * 1_500_000 + b"]"}


def _draw(seed: int, *shape: int) -> Any:
    return np.random.default_rng(seed).normal(0, 0.02, shape).astype(ml_dtypes.bfloat16)


BASE = {f"model.layers.{number}.up.weight": _draw(number, 600, 512) for number in range(12)}
BASE |= {EMBEDDING: _draw(20, 2100, 512), "model.norm.weight": np.ones(512, np.float32)}
ADAPTER = {"base_model.model.model.layers.0.up.lora_A.weight": np.ones((4, 512), np.float32)}
FIRST = BASE | {HEAD: BASE[EMBEDDING]} | ADAPTER


@pytest.fixture(scope="module")
def local(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    """A replica of two hosts, at version 3."""
    folder, settings = tmp_path_factory.mktemp("cluster"), Settings(cutoff_s=3.0)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("WEIGHTRELAY_LOG", "debug")
        with LocalCluster(folder, 1, 1, settings, hosts_per_replica=2) as local:
            with weightrelay.Publisher(local.config_path) as publisher:
                tensors = {name: array.copy() for name, array in FIRST.items()}
                for _ in range(3):
                    publisher.publish(tensors, files=FILES)
                    for array in tensors.values():
                        array.reshape(-1)[::97] *= 2
            yield local


def _start_from(local: LocalCluster, path: Path) -> tuple[int, str]:
    """Returns how many of the keyframe's pieces the hosts fetched, and what they logged."""
    before = [served_by(local, host, 3) for host in HOSTS]
    for host in HOSTS:
        local.wipe(host)
        local.log_path(host).write_text("")
    for host in HOSTS:
        local.start(host, options=["--from", str(path)])
    assert [served_by(local, host, 3) for host in HOSTS] == before
    log = "".join(local.log_path(host).read_text() for host in HOSTS)
    return len(set(re.findall(r"received (1-\S+/p\d+)", log))), log


def _save_in_shards(folder: Path, tensors: Tensors) -> None:
    names = list(tensors)[::-1]
    shards = {
        f"model-0000{number + 1}-of-00003.safetensors": names[number::3] for number in range(3)
    }
    for shard, own in shards.items():
        save_file({name: tensors[name] for name in own}, folder / shard)
    index = {"weight_map": {name: shard for shard, own in shards.items() for name in own}}
    (folder / "model.safetensors.index.json").write_text(json.dumps(index))
    for name, content in FILES.items():
        (folder / name).write_bytes(content)


def test_shards_with_a_tied_head_need_only_deltas(local: LocalCluster, tmp_path: Path) -> None:
    _save_in_shards(tmp_path, BASE | ADAPTER)
    pieces, log = _start_from(local, tmp_path)
    assert pieces == 0 and log.count("has 100% of version 1") == 2


def test_only_what_a_base_model_lacks_is_fetched(local: LocalCluster, tmp_path: Path) -> None:
    """That is the adapter, the files, one tensor, and the end of the embedding and of the head."""
    saved = {name.removeprefix("model."): array for name, array in BASE.items()}
    saved |= {"layers.3.up.weight": _draw(30, 600, 512), "unused": _draw(31, 5)}
    saved |= {name: BASE[EMBEDDING][:2090].copy() for name in ("embed_tokens.weight", HEAD)}
    save_file(saved, path := tmp_path / "base.safetensors")
    assert _start_from(local, path)[0] == 7


def test_shards_that_are_missing_or_cut_short_cost_only_themselves(
    local: LocalCluster, tmp_path: Path
) -> None:
    """A replica's host may have downloaded only the shards of its own part."""
    shards = {name: f"{number}.safetensors" for number, name in enumerate(FIRST)}
    for name, shard in shards.items():
        save_file({name: FIRST[name]}, tmp_path / shard)
    (tmp_path / "model.safetensors.index.json").write_text(json.dumps({"weight_map": shards}))
    for name, content in FILES.items():
        (tmp_path / name).write_bytes(content)
    (tmp_path / "0.safetensors").unlink()
    os.truncate(tmp_path / "9.safetensors", 5000)
    pieces, log = _start_from(local, tmp_path)
    assert pieces == 2 and "without 2 of its shards" in log


def _in_float32(path: Path) -> None:
    save_file({name: array.astype(np.float32) * 3 for name, array in FIRST.items()}, path)


@pytest.mark.parametrize(
    ("make", "warning"),
    [(_in_float32, "matches no version"), (Path.touch, "is not a valid safetensors file")],
)
def test_a_checkpoint_of_no_use_is_reported(
    local: LocalCluster, tmp_path: Path, make: Callable[[Path], None], warning: str
) -> None:
    make(path := tmp_path / "model.safetensors")
    pieces, log = _start_from(local, path)
    assert pieces > 15 and warning in log
