"""`doctor` and the worker judge a host's memory alike."""

import asyncio
import json
from pathlib import Path
from typing import Any
from unittest.mock import AsyncMock, Mock, patch

import pytest

from weightrelay.config import Cluster, EngineSettings, Settings, WorkerNode
from weightrelay.doctor.host import check_memory, check_shared_memory
from weightrelay.doctor.network import check_inbound
from weightrelay.errors import BadConfig
from weightrelay.net.keyring import Role
from weightrelay.runtime.host import MemoryLimit
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.worker.room import Room, footprint_bytes

MB = 1_000_000
LAYOUT = Layout([Tensor("w", DTYPES["U8"], (10 * MB,))])
BUFFER_BYTES = footprint_bytes(LAYOUT)


def cluster_with(engine: EngineSettings | None = None, shm_dir: str = "/dev/shm") -> Cluster:
    settings = Settings(shm_dir=shm_dir)
    return Cluster(cluster="doctored", etcd=[], stores=[], settings=settings, engine=engine)


@pytest.mark.parametrize(
    ("shm_bytes", "limit_bytes", "is_in_memory", "is_fit", "is_single"),
    [
        (2 * BUFFER_BYTES, 121 * MB, True, True, False),
        (2 * BUFFER_BYTES - 1, 121 * MB, True, False, False),
        (2 * BUFFER_BYTES, 120 * MB, True, False, False),
        (2 * BUFFER_BYTES, 120 * MB, False, True, False),
        (0, 121 * MB, True, True, False),  # a tmpfs without a limit
        (int(1.121 * BUFFER_BYTES), 112 * MB, True, True, True),
        (int(1.119 * BUFFER_BYTES), 112 * MB, True, False, True),
        (int(1.121 * BUFFER_BYTES), 111 * MB, True, False, True),
    ],
)
def test_both_give_the_same_verdict(
    tmp_path: Path,
    shm_bytes: int,
    limit_bytes: int,
    is_in_memory: bool,
    is_fit: bool,
    is_single: bool,
) -> None:
    engine = EngineSettings("standin", allow_attach=not is_single)
    cluster, limits = cluster_with(engine, str(tmp_path)), [MemoryLimit(limit_bytes, 0)]
    with (
        patch("shutil.disk_usage", return_value=Mock(total=shm_bytes, free=shm_bytes)),
        patch("weightrelay.worker.room.is_in_memory", return_value=is_in_memory),
        patch("weightrelay.worker.room.memory_limits", return_value=limits),
        patch("weightrelay.doctor.host.memory_limits", return_value=limits),
    ):
        memory = check_memory(Role.WORKER, BUFFER_BYTES, cluster.shm_dir("w"), is_single=is_single)
        shared = check_shared_memory(cluster, "w", BUFFER_BYTES)
        try:
            asyncio.run(
                Room(tmp_path, 0, is_single=is_single).wait_for(LAYOUT, 0, has_version=False)
            )
            has_room = True
        except BadConfig:
            has_room = False
    assert (has_room, memory.verdict == shared.verdict == "ok") == (is_fit, is_fit)


@pytest.mark.parametrize(
    ("shm_mb", "options", "verdict"),
    [(64, {}, "warn"), (425, {}, "warn"), (435, {}, "ok"), (64, {"url": "http://a"}, "ok")],
)
def test_a_vllm_that_the_worker_starts_needs_room_beside_the_buffers(
    shm_mb: int, options: Any, verdict: str
) -> None:
    cluster = cluster_with(EngineSettings("vllm", options=options))
    with patch("shutil.disk_usage", return_value=Mock(total=shm_mb * MB, free=shm_mb * MB)):
        found = check_shared_memory(cluster, "w", BUFFER_BYTES)
    assert (found.verdict, "vLLM needs 420 MB" in (found.advice or "")) == (
        verdict,
        verdict == "warn",
    )


@pytest.mark.parametrize(
    ("is_unreachable", "is_alone", "sender"),
    [(False, False, ""), (True, False, "another worker sends"), (True, True, "its relays send")],
)
def test_the_doctor_says_what_a_worker_with_no_inbound_port_costs(
    is_unreachable: bool, is_alone: bool, sender: str
) -> None:
    node = WorkerNode(name="w", address="nat.example:7402", listen="0.0.0.0:7402", region="eu")
    status = {"name": "w", "is_unreachable": is_unreachable, "is_alone": is_alone}
    client = Mock(request=AsyncMock(return_value=json.dumps(status).encode()))
    findings = asyncio.run(check_inbound(client, node, 1_600_000_000))
    assert client.request.call_args.args[0] == "127.0.0.1:7402"
    cost = f"{sender} one more copy of each version (1.6 GB)"
    assert [it.text.endswith(cost) for it in findings] == [True] * is_unreachable
