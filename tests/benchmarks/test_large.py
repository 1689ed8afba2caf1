import json
import math
import random
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import save_file

from benchmarks.machines.large import digests, phases
from benchmarks.machines.large.activity import Sample
from benchmarks.machines.large.llama import Shard, llama_shapes
from benchmarks.machines.large.plan import read_plan
from benchmarks.machines.large.report import Run
from benchmarks.machines.records import Answered, Digested, Marked, Record, Spell, read_all
from weightrelay.codec.chunk import encode_chunk
from weightrelay.weights.dtypes import DTYPES

MACHINES = {
    "127.0.0.1": "trainer trainer trainer",
    "127.0.0.2": "store etcd",
    "127.0.0.3": "store",
    "127.0.0.4": "store",
    "127.0.0.5": "relay relay",
    "127.0.0.6": "worker worker",
}
OPTIONS = "--layers=4 --narrowed=64 --replicas=2 --deltas=2 --every-s=0 --bare-rounds=2"
OPTIONS += " --sample-every-s=5"  # All eleven members share one machine.
SETTINGS = ["keyframe_every=2", "lease_s=9", "drain_s=1"]


def weights_of(shard: Shard) -> dict[str, memoryview]:
    return {name: memoryview(rows.array.tobytes()) for name, rows in shard.tensors.items()}


def test_the_shapes_are_those_of_llama_70b() -> None:
    shapes = llama_shapes(80)
    assert (len(shapes), sum(map(math.prod, shapes.values()))) == (723, 70_553_706_496)


def test_a_step_of_the_whole_model_would_be_a_delta_of_the_usual_size() -> None:
    shard = Shard(llama_shapes(80, narrowed=32), 0.03, seed=1, rank=0, ranks=2, threads=2)
    before, changes, after = weights_of(shard), shard.step(), weights_of(shard)
    size_bytes = sum(map(len, after.values()))
    coded = (encode_chunk(after[name], before[name], DTYPES["BF16"]) for name in after)
    assert changes / (size_bytes / 2) == pytest.approx(0.03, rel=0.05)
    assert 1.5 < 141 * sum(map(len, coded)) / size_bytes < 1.8


@pytest.mark.parametrize("ranks", [1, 3, 7])
def test_a_file_has_the_digests_of_the_shards_until_any_one_bit_differs(
    ranks: int, tmp_path: Path
) -> None:
    """With 7 ranks, the last have none of a tensor of 4 rows."""
    shards = [Shard(llama_shapes(1, 256), 0.03, 1, rank, ranks, 1) for rank in range(ranks)]
    truth = digests.summed(
        digests.of_shards(weights_of(shard), rank) for rank, shard in enumerate(shards)
    )
    whole = {n: np.concatenate([it.tensors[n].array for it in shards]).view("u2") for n in truth}
    save_file(whole, path := tmp_path / "model.safetensors")
    assert digests.of_file(path, ranks) == truth
    for name, tensor in whole.items():
        tensor.flat[-1] ^= 1
        save_file(whole, path)
        assert [n for n, it in digests.of_file(path, ranks).items() if it != truth[n]] == [name]
        tensor.flat[-1] ^= 1


def test_a_phase_is_divided_by_what_each_machine_did_until_it_had_finished() -> None:
    def samples(busy_cores: int, is_sending: bool) -> list[Sample]:
        idle = 8 - busy_cores
        return [
            Sample(at, busy_cores * at, 0, 0, idle * at, 0, False, is_sending) for at in range(9)
        ]

    machines = {"busy": samples(8, True), "sender": samples(1, True), "idle": samples(0, False)}
    found = phases.figures([phases.Phase(0, {"busy": 1, "sender": 2, "idle": 5}, machines)])
    assert (found["half_s"], found["last_s"], found["last_nodes"]) == (2, 5, {"idle": 1})
    states = ("computing", "on_disk", "sending", "waiting")
    assert [found["until_ninety"][it] for it in states] == [1 / 8, 0, 2 / 8, 5 / 8]
    assert found["until_ninety"]["cores_user"] == 10 / 64
    assert found["last_node"]["waiting"] == 1


def test_a_tiny_run_is_right_and_its_report_would_say_if_it_were_not(tmp_path: Path) -> None:
    def command(*arguments: str) -> bytes:
        module = [sys.executable, "-m", "benchmarks.machines.large"]
        return subprocess.check_output([*module, *arguments, f"--dir={tmp_path}"])

    (tmp_path / "machines").write_text("\n".join(map(" ".join, MACHINES.items())))
    port, records = f"--first-port={random.randrange(10_000, 30_000)}", f"--records={tmp_path}"
    settings = (f"--setting={setting}" for setting in SETTINGS)
    command("plan", "full", f"--machines={tmp_path}/machines", port, *OPTIONS.split(), *settings)
    command("run", records, f"--data={tmp_path}/data", *(f"--host={host}" for host in MACHINES))
    figures = json.loads(command("report", records))
    assert figures["compacted_by_version"] and figures["bare_link_s"]
    assert 1 <= figures["deltas"]["link_copies"]["median"] < 2
    assert {"rank 0: commit", "last link piece", "last swap"} <= figures["ended_s"].keys()
    assert len(figures["phases"]) == 5
    assert all(it["half_s"] <= it["ninety_s"] <= it["last_s"] for it in figures["phases"].values())

    def wrongs(changed: list[Record]) -> set[str]:
        return set(+Run(read_plan(tmp_path), changed, {}).wrongs())

    true = list(read_all(tmp_path))
    check = next(it for it in true if isinstance(it, Digested) and it.version == 2)
    answer = [it for it in true if isinstance(it, Answered)][-1]
    others = [it for it in true if it is not check]
    flipped = replace(check, digests={name: it ^ 1 for name, it in check.digests.items()})
    refusal = Spell(answer.node, "refused", None, "stale", answer.at - 1, answer.at - 1, 1)
    assert wrongs(others) == {"unchecked_tensors"}
    assert wrongs([*others, flipped]) == {"wrong_tensors"}
    assert wrongs([*true, replace(answer, hash="other")]) == {"wrong_tags"}
    assert wrongs([*true, refusal]) == {"refused"}
    last = max(it.step for it in true if isinstance(it, Marked) and it.mark == "published")
    log = Marked("trainer-1", last + 1, "log", {"keyframes": [1]})
    stores_silent = [it for it in true if not (isinstance(it, Marked) and it.mark == "stored")]
    stored = Marked("store-1", last, "stored", {"files": {"piece": 1}})
    for second, found in (1, set()), (2, {"lost_files"}):
        kept = [
            Marked(store, 0, "kept", {"files": {"piece": digest}})
            for store, digest in (("store-1", 1), ("store-2", second))
        ]
        assert wrongs([*stores_silent, log, stored, *kept]) == found
