"""What a worker should notice about its host: a limit on memory, and a device that hangs."""

import asyncio
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from unittest.mock import Mock

import pytest

from weightrelay.config import Settings
from weightrelay.engines.vllm.server import Options
from weightrelay.errors import BadConfig, NoSpace
from weightrelay.integrations.vllm import gate, wire
from weightrelay.runtime import host
from weightrelay.runtime.threads import core_count
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.swarm.cache import Cache, Cached

MB = 1_000_000
LAYOUT = Layout([Tensor("w", DTYPES["U8"], (10 * MB,))])
Limit = Callable[[int, int], None]


@pytest.fixture
def shm() -> Iterator[Path]:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        yield Path(folder)


@pytest.fixture(params=["cgroups v1", "cgroups v2"])
def limit(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> Limit:
    """Sets it on a group above this process's own, and says how much that group uses."""
    files, read_text = dict[str, str](), Path.read_text

    def set_limit(limit_bytes: int, used_bytes: int) -> None:
        half = used_bytes // 2
        if request.param == "cgroups v1":
            files["/proc/self/cgroup"] = "5:cpu:/\n4:memory:/pod/worker\n0::/\n"
            files["/sys/fs/cgroup/memory/pod/memory.limit_in_bytes"] = f"{limit_bytes}\n"
            counts = f"total_cache {limit_bytes}\ntotal_rss {half}\ntotal_shmem {half}\n"
            files["/sys/fs/cgroup/memory/pod/memory.stat"] = counts
        else:
            files["/proc/self/cgroup"] = "0::/pod/worker\n"
            files["/sys/fs/cgroup/pod/worker/memory.max"] = "max\n"
            files["/sys/fs/cgroup/pod/memory.max"] = f"{limit_bytes}\n"
            counts = f"anon {half}\nfile {limit_bytes}\nshmem {half}\n"
            files["/sys/fs/cgroup/pod/memory.stat"] = counts

    monkeypatch.setattr(Path, "read_text", lambda it: files.get(str(it)) or read_text(it))
    return set_limit


def test_buffers_that_a_container_s_memory_cannot_hold_are_refused(shm: Path, limit: Limit) -> None:
    """The kernel would kill the worker, at each start."""
    limit(115 * MB, 0)
    with pytest.raises(BadConfig, match=r"memory limit.*raise it to 121 MB"):
        asyncio.run(Buffers(shm, Settings()).claim_standby(LAYOUT))
    assert not list(shm.iterdir())


def test_the_advised_limit_has_room_for_page_tables(
    shm: Path, limit: Limit, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Two buffers of 140 GB take 547 MB of them in the worker, and as much in its reader."""
    monkeypatch.setattr("shutil.disk_usage", lambda _: Mock(total=1 << 50, free=1 << 50))
    limit(283_700 * MB, 0)
    layout = Layout([Tensor("w", DTYPES["U8"], (140_000 * MB,))])
    with pytest.raises(BadConfig, match=r"raise it to 284,694 MB.* 547 MB of page tables"):
        asyncio.run(Buffers(shm, Settings()).claim_standby(layout))


@pytest.mark.parametrize(
    ("groups", "files", "count"),
    [
        ("0::/pod/worker", {"pod/worker/cpu.max": "max 100000", "pod/cpu.max": "250000 100000"}, 3),
        ("0::/", {"cpu.max": "50000 100000"}, 1),
        ("0::/", {"cpu.max": "max 100000"}, 8),
        ("0::/", {"cpu.max": "6400000 100000"}, 8),
        ("3:cpu,cpuacct:/", {"cpu/cpu.cfs_quota_us": "200", "cpu/cpu.cfs_period_us": "100"}, 2),
        ("3:cpu,cpuacct:/", {"cpu/cpu.cfs_quota_us": "-1", "cpu/cpu.cfs_period_us": "100"}, 8),
    ],
)
def test_a_quota_limits_the_cores_that_are_counted(
    groups: str, files: dict[str, str], count: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    texts = {"/proc/self/cgroup": groups} | {f"/sys/fs/cgroup/{k}": it for k, it in files.items()}
    with monkeypatch.context() as patches:
        patches.setattr(Path, "read_text", lambda it: texts.get(str(it), ""))
        patches.setattr("os.sched_getaffinity", lambda _: range(8))
        found = core_count()
    assert found == count


def test_a_buffer_waits_for_memory_that_the_container_is_using(shm: Path, limit: Limit) -> None:
    buffers = Buffers(shm, Settings())
    limit(200 * MB, 195 * MB)
    with pytest.raises(NoSpace, match="195 MB in use"):
        asyncio.run(buffers.claim_standby(LAYOUT))
    limit(200 * MB, 150 * MB)
    asyncio.run(buffers.claim_standby(LAYOUT))


def test_buffers_on_a_disk_are_not_held_to_the_limit(
    shm: Path, limit: Limit, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(host, "_file_system", lambda _: 0xEF53)  # ext4
    limit(MB, 0)
    asyncio.run(Buffers(shm, Settings()).claim_standby(LAYOUT))


def test_a_vllm_whose_core_has_hung_for_30_seconds_is_not_said_to_be_ready(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(gate, "time", clock := Mock())
    door, engine = gate.Gate(Mock()), Mock(errored=False, is_paused=asyncio.Event().wait)
    door.step_timeout_s = Options().step_timeout_s

    async def ask() -> list[int]:
        answers = []
        for now_s in (0, 30, 60):
            clock.monotonic.return_value = now_s
            answers.append(door.health(engine))
        return answers

    assert asyncio.run(ask()) == [200, wire.STALLED, 503]


@pytest.mark.parametrize(("limit_mb", "kept_mb"), [(200, 50), (1000, 300)])
def test_a_burst_of_pieces_stays_within_the_limit(
    limit: Limit, limit_mb: int, kept_mb: int
) -> None:
    cache, piece = Cache(Mock(), Mock(size_bytes=0), Mock(), Mock()), Cached(bytes(10 * MB), Mock())
    for _ in range(30):
        limit(limit_mb * MB, (100 + 10 * len(cache.untaken)) * MB)
        cache.put(Mock(), piece)
    assert 10 * len(cache.untaken) == kept_mb
