"""What each member of a run does. All go through the same steps, and meet at each barrier:

prepare | publish, and wait until it is served | check, and prepare again | ... | the bare link
"""

import asyncio
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext, suppress
from dataclasses import asdict, dataclass
from functools import partial
from itertools import count, product
from operator import call
from pathlib import Path
from typing import Any, TypeVar

import weightrelay
from benchmarks.machines.clock import read_offset, tell_time
from benchmarks.machines.gauges import Connections, resolved
from benchmarks.machines.large import activity, bare_link, digests, disks, flat_store, silence
from benchmarks.machines.large.barrier import Barrier, connect_when_up, serve_barrier
from benchmarks.machines.large.llama import Shard
from benchmarks.machines.large.plan import Fault, Member, Plan, read_plan
from benchmarks.machines.records import Digested, Marked, append
from benchmarks.machines.watcher import SPELL_S, Load
from benchmarks.process import loop_cpu_s, memory_status, process_cpu_s
from tests.stored import items_in
from weightrelay.config import is_loopback, load_cluster, split_address
from weightrelay.errors import Stale
from weightrelay.machine import etcd
from weightrelay.monitor.collector import history
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.runtime.logging import start_logging
from weightrelay.runtime.threads import core_count
from weightrelay.storage.stores import Stores

T = TypeVar("T")

_NOTICE_S = 0.5  # from a barrier to the start, so that the far side has heard and read its gauges
_SERVED_WITHIN_S = 900.0
_LOOK_EVERY_S = 0.02
_MOST_DELTAS_FOR_COMPACTION = 30
_TICKS_PER_S = os.sysconf("SC_CLK_TCK")
_BARE_CONNECTIONS = 6  # of each receiver, at least


@dataclass(frozen=True)
class Folders:
    plan: Path
    records: Path
    data: Path


class Node:
    """Runs one process of the cluster, and reads its gauges before and after each publish."""

    def __init__(self, folders: Folders, member: Member) -> None:
        self.plan: Plan = read_plan(folders.plan)
        self.member, self.folders, self.name = member, folders, member.name
        self.config = folders.plan / "cluster.toml"
        self.cluster = load_cluster(self.config, folders.data)
        self.record = folders.records / f"{self.name}.jsonl"
        self.pid, self.offset_s = 0, 0.0
        self._life = ExitStack()  # of its present process

    def run(self) -> None:
        plan, conductor = self.plan, self.plan.conductor
        if self.member == conductor:
            _in_background(serve_barrier, conductor.listen(1), len(plan.members))
            _in_background(tell_time, conductor.listen(1))
        _in_background(bare_link.send_on_request, self.member.listen(2))
        barrier = Barrier(conductor.address(1))
        barrier.meet()
        with self.lending():
            with self._borrowing(), self.running():
                self._go_through_steps(barrier)
            barrier.meet()  # A lender stays until its borrower has unmounted.
        time.sleep(_NOTICE_S)  # so that the barrier outlives its last replies

    def _go_through_steps(self, barrier: Barrier) -> None:
        plan, conductor = self.plan, self.plan.conductor
        start_at, sizes_bytes = 0.0, []
        for step in count():
            self.prepare(step)
            offset = read_offset(conductor.address(1))
            self.offset_s = offset.seconds
            facts = barrier.meet(**self.judge(step))
            if facts["is_over"]:
                break
            start_at = max(facts["now"] + _NOTICE_S, start_at + plan.every_s)
            self._sleep_until(start_at - _NOTICE_S)
            before = self.gauges()
            self.mark(step, "before", offset=offset, **before)
            with activity.sampling(lambda: self.pid, self.now, plan.sample_every_s) as samples:
                self._sleep_until(start_at)
                for fault in plan.faults:
                    if (fault.name, fault.step) == (self.name, step):
                        self._suffer(fault, before["received_bytes"])
                facts = barrier.meet(**self.take_part(step))
            self.mark(step, "after", **self.gauges(), disk_bytes=self._disk_bytes())
            self.mark(step, "activity", samples=samples)
            self.check(step, facts["version"])
            sizes_bytes.append(facts["size_bytes"])
        self.mark(step, "before", offset=offset, **self.gauges())
        self._time_bare_hops(barrier, sizes_bytes[-1])
        self.finish()
        barrier.meet()

    def _time_bare_hops(self, barrier: Barrier, size_bytes: int) -> None:
        """The first turn of each is on new connections, and is not to be counted."""
        takes, role = {}, self.member.role
        for name, hop in bare_link.HOPS.items():
            senders = [
                it.address(2)
                for it in self.plan.having(hop.senders)
                if it != self.member
                and self.plan.region_of(it) in (None, self.plan.region_of(self.member))
            ]
            if hop.receivers == role and senders:
                receiver = bare_link.Receiver(senders * -(-_BARE_CONNECTIONS // len(senders)))
                sharers = len(self.plan.having(role)) // self.plan.regions if hop.is_divided else 1
                takes[name] = partial(receiver.take, size_bytes // sharers)
        for (trial, hops), turn in product(bare_link.TRIALS.items(), range(self.plan.bare_rounds)):
            self._sleep_until(start_at := barrier.meet()["now"] + self.plan.every_s / 10)
            if own := [takes[name] for name in hops if name in takes]:
                with ThreadPoolExecutor() as pool:
                    list(pool.map(call, own))
                self.mark(turn, f"bare {trial}", took_s=self.now() - start_at)

    def lending(self) -> AbstractContextManager[None]:
        return nullcontext()

    def running(self) -> AbstractContextManager[object]:
        self._life.enter_context(self._process())
        return self._life

    def _suffer(self, fault: Fault, earlier_bytes: float) -> None:
        while self.gauges()["received_bytes"] - earlier_bytes < fault.after_mb * 1e6:
            time.sleep(_LOOK_EVERY_S)
        os.kill(self.pid, signal.SIGSTOP)
        if fault.kind == "freeze":
            self.mark(fault.step, "struck", **self.gauges())
            time.sleep(fault.for_s)
            self.mark(fault.step, "back")
            os.kill(self.pid, signal.SIGCONT)
            return
        others = {it.host for it in self.plan.members if not is_loopback(it.host)}
        own = {it.host for it in (self.member, *self.plan.lenders_of(self.member))}
        with silence.towards(others - own):
            self.mark(fault.step, "struck", **self.gauges())
            self._life.close()
            for folder in (self.folders.data / self.name, self.cluster.shm_dir(self.name)):
                shutil.rmtree(folder, ignore_errors=True)
            time.sleep(fault.for_s)
        self.mark(fault.step, "back")
        self._life.enter_context(self._process())

    @contextmanager
    def _process(self) -> Iterator[None]:
        environment = {"WEIGHTRELAY_LOG": "debug", **os.environ}  # which times each piece
        with self.record.with_suffix(".log").open("ab") as log:
            process = subprocess.Popen(self.command(), stdout=log, stderr=log, env=environment)
        try:
            self.pid = process.pid
            connect_when_up(self.member.address()).close()
            yield
        finally:
            process.kill()
            process.wait()

    def command(self) -> list[str]:
        options = (f"--config={self.config}", f"--name={self.name}")
        root = f"--data-root={self.folders.data}"
        return [sys.executable, "-m", "weightrelay", self.member.role, *options, root]

    def prepare(self, step: int) -> None:
        pass

    def take_part(self, step: int) -> dict[str, Any]:
        """Returns when this member has seen the version through, with facts for the others."""
        return {}

    def check(self, step: int, version: int) -> None:
        pass

    def judge(self, step: int) -> dict[str, Any]:
        """Says whether the run is over before this step."""
        return {}

    def finish(self) -> None:
        pass

    def now(self) -> float:
        return time.time() + self.offset_s

    def mark(self, step: int, mark: str, /, **facts: object) -> None:
        append(self.record, Marked(self.name, step, mark, {"at": self.now(), **facts}))

    def gauges(self) -> dict[str, float]:
        ticks = Path("/proc/stat").read_text().split()[1:9]
        user, nice, system, _, _, hard, soft, stolen = (int(it) / _TICKS_PER_S for it in ticks)
        return {
            "cpu_s": process_cpu_s(self.pid),
            "first_thread_cpu_s": loop_cpu_s(self.pid),
            "machine_cpu_s": user + nice + system + hard + soft,
            "stolen_s": stolen,
            "memory_bytes": memory_status(self.pid)["VmHWM"],
        }

    def _borrowing(self) -> AbstractContextManager[None]:
        lenders = [it.address() for it in self.plan.lenders_of(self.member)]
        return disks.borrowed(self.folders.data / self.name, lenders) if lenders else nullcontext()

    def _disk_bytes(self) -> int:
        command = ["du", "-sB1", str(self.folders.data / self.name)]
        said = subprocess.run(command, capture_output=True, text=True).stdout  # Files come and go.
        return int(said.split()[0]) if said else 0

    def _wait_for_room(
        self, step: int, spare_versions: int, make_room: Callable[[], object] = lambda: None
    ) -> None:
        """With `one_chain`, only so many versions are published beyond one that is compacted."""
        attempts, began_at = self.folders.data / self.name / "attempts", self.now()
        most = self.cluster.settings.keyframe_every + spare_versions
        while self.plan.one_chain and len(list(attempts.glob("*"))) > most:
            if self.now() - began_at > _SERVED_WITHIN_S:
                raise TimeoutError(f"no compaction has made room for step {step}")
            make_room()
            time.sleep(1)

    def _ask_stores(self, ask: Callable[[Stores], Awaitable[T]]) -> T:
        async def connect_and_ask() -> T:
            async with Client(self.cluster, Keyring(self.cluster, Role.TRAINER)) as client:
                answer = await ask(stores := Stores(self.cluster, client))
                await stores.close()
            return answer

        return asyncio.run(connect_and_ask())

    def _sleep_until(self, at: float) -> None:
        time.sleep(max(0.0, at - self.now()))


class Etcd(Node):
    def command(self) -> list[str]:
        members = [
            etcd.Member(
                it.name,
                it.address(),
                it.address(1),
                self.folders.data / it.name,
                self.cluster.keys_dir,
            )
            for it in self.plan.having("etcd")
        ]
        own = members[self.member.number]
        listen = {"client": self.member.listen(), "peer": self.member.listen(1)}
        return [
            *(it for it in etcd.command(own, members, "large", False) if "--listen-" not in it),
            *(f"--listen-{kind}-urls={own.url(address)}" for kind, address in listen.items()),
        ]


class Disk(Node):
    def running(self) -> AbstractContextManager[None]:
        return nullcontext()

    @contextmanager
    def lending(self) -> Iterator[None]:
        file = self.folders.data / self.name
        with disks.lent(file, self.plan.lent_bytes, self.member.listen()) as server:
            self.pid = server.pid
            yield


class Counted(Node):
    """The kernel counts its traffic: `link_bytes` with the stores, and `sent_bytes` with the
    relays' machines. Only at a store does that include what the link has dropped."""

    def __init__(self, folders: Folders, member: Member) -> None:
        super().__init__(folders, member)
        self._stores = [resolved(store.address) for store in self.cluster.stores]
        self._relays = {split_address(resolved(it.address))[0] for it in self.cluster.relays}
        self._counts = {"link_bytes": 0, "sent_bytes": 0, "received_bytes": 0}
        self._counting = threading.Lock()

    @contextmanager
    def _process(self) -> Iterator[None]:
        def count_often() -> None:
            with suppress(FileNotFoundError):  # The process has ended.
                while True:
                    time.sleep(1)
                    self._count()

        with super()._process():
            self._connections = Connections(self.pid)
            _in_background(count_often)
            yield

    def gauges(self) -> dict[str, float]:
        return super().gauges() | self._count()

    def _count(self) -> dict[str, int]:
        with self._counting:
            traffic = self._connections.since_last_look()
            self._counts["link_bytes"] += sum(traffic.wire_bytes[it] for it in self._stores)
            self._counts["sent_bytes"] += sum(
                size
                for peer, size in traffic.wire_bytes.items()
                if split_address(peer)[0] in self._relays
            )
            self._counts["received_bytes"] += traffic.received_bytes.total()
            return dict(self._counts)


class Store(Counted):
    def command(self) -> list[str]:
        python, flag, module, *arguments = super().command()
        return [python, flag, flat_store.__name__ if self.plan.flat else module, *arguments]

    def prepare(self, step: int) -> None:
        """One version meets the stores' compaction, as it would if they were 90 s apart."""
        self._wait_for_room(step, 1, lambda: self._ask_stores(lambda stores: stores.prune(1)))

    def check(self, step: int, version: int) -> None:
        files, last_at = self._digests(f"{version}-*"), 0.0
        for path in self._files(f"{version}-*"):
            with suppress(FileNotFoundError):  # A temporary file has been renamed.
                last_at = max(last_at, path.stat().st_ctime)
        self.mark(step, "stored", files=files, last_at=last_at + self.offset_s)

    def finish(self) -> None:
        self.mark(0, "kept", files=self._digests("*"))

    def _digests(self, attempts: str) -> digests.Digests:
        return digests.of_items(self._files(attempts), items_in)

    def _files(self, attempts: str) -> list[Path]:
        """Leaves out compacted pieces, which are made later and would take minutes to read."""
        return list((self.folders.data / self.name / "attempts").glob(f"{attempts}/[!k]*"))


class Relay(Counted):
    def prepare(self, step: int) -> None:
        """Relays compact after the stores, and one more version meets that."""
        if step <= self.plan.deltas:
            self._wait_for_room(step, 2)


class Worker(Counted):
    """A replica's first host takes its rollouts."""

    def __init__(self, folders: Folders, member: Member) -> None:
        super().__init__(folders, member)
        self._is_first = self.plan.replica_of(member)[0] == member
        self._served, self._answered = 0, threading.Condition()

    @contextmanager
    def running(self) -> Iterator[None]:
        with super().running():
            if self._is_first:
                address = self.member.address()
                _in_background(Load(self.cluster, self.name, address, self.record, self._hear).run)
            yield

    def take_part(self, step: int) -> dict[str, Any]:
        if self._is_first:
            with self._answered:
                if not self._answered.wait_for(lambda: self._served > step, _SERVED_WITHIN_S):
                    raise TimeoutError(f"step {step} was not served in {_SERVED_WITHIN_S} s")
        return {}

    def check(self, step: int, version: int) -> None:
        """The report counts a check that is missing."""
        attachment = weightrelay.attach(self.config, self.name)
        give_up_s = time.monotonic() + self.cluster.settings.lease_s
        while time.monotonic() < give_up_s:
            with suppress(Stale), attachment.pin() as weights:
                if weights.version == version:
                    found = digests.of_file(weights.path, len(self.plan.having("trainer")))
                    append(self.record, Digested(self.name, step, version, found))
                    return
            time.sleep(0.1)

    def finish(self) -> None:
        time.sleep(SPELL_S)  # for the last rollouts to be recorded

    def _hear(self, version: int) -> None:
        with self._answered:
            self._served = version
            self._answered.notify()


class Trainer(Node):
    """One rank, in this process. Its memory includes its shard."""

    @contextmanager
    def running(self) -> Iterator[None]:
        plan, rank, ranks = self.plan, self.member.number, self.plan.having("trainer")
        self.pid = os.getpid()
        start_logging(self.name)
        threads = max(1, core_count() // sum(it.host == self.member.host for it in ranks))
        self._shard = Shard(
            plan.shapes, plan.changed, plan.seed, rank, len(ranks), threads, flat=plan.flat
        )
        place = weightrelay.Ranks(rank, len(ranks), ranks[0].address())
        # Without a snapshot, `submit` does what `publish` does, and returns once it has coded.
        publisher = weightrelay.Publisher(self.config, ranks=place, threads=threads, snapshot=False)
        with publisher as self._publisher:
            time.sleep(self.cluster.settings.min_publish_interval_s)  # since it took the fence
            yield

    def prepare(self, step: int) -> None:
        began_at, changes = self.now(), self._shard.step() if step else 0
        shards = {
            name: rows.array.reshape(-1).view("u1").data
            for name, rows in self._shard.tensors.items()
        }
        found = digests.of_shards(shards, self.member.number)
        append(self.record, Digested(self.name, step, None, found))
        self.mark(step, "made", changes=changes, took_s=self.now() - began_at)

    def take_part(self, step: int) -> dict[str, Any]:
        called_at = self.now()
        future = self._publisher.submit(self._shard.tensors, step=step)
        coded_at, version = self.now(), future.result()
        self.mark(step, "published", called_at=called_at, coded_at=coded_at, **asdict(version))
        return {"version": version.number, "size_bytes": version.size_bytes}

    def judge(self, step: int) -> dict[str, Any]:
        """It goes on publishing until the log has recorded a compacted keyframe."""
        if self.member.number:
            return {}
        timeout_s = self.cluster.settings.publish_timeout_s
        state = self._ask_stores(lambda stores: stores.quorum_read(timeout_s))
        keyframes = [keyframe.version for keyframe in state.keyframes]
        self.mark(step, "log", keyframes=keyframes)
        is_waiting = self.plan.until_compacted and keyframes in ([], [1])
        return {"is_over": step > self.plan.deltas + is_waiting * _MOST_DELTAS_FOR_COMPACTION}

    def finish(self) -> None:
        if not self.member.number:
            for record in asyncio.run(history(self.cluster, 1000)):
                self.mark(record.version - 1, "history", stages=record.stages)


KINDS = {
    "trainer": Trainer,
    "etcd": Etcd,
    "store": Store,
    "relay": Relay,
    "worker": Worker,
    "disk": Disk,
}


def _in_background(work: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()
