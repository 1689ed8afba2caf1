import gc
import itertools
import subprocess
import sys
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from types import FrameType
from typing import Any, TypeVar

import numpy as np
import pytest

import weightrelay
from tests.cluster.kit import QUICK, cli, served_by
from tests.conftest import Launch
from tests.ports import reserved_port
from tests.waiting import wait_until
from weightrelay.config import Settings
from weightrelay.errors import BadWeights, WeightRelayError
from weightrelay.local.launcher import LocalCluster
from weightrelay.protocol.freshness import MAX_BEHIND
from weightrelay.publisher.share import Share
from weightrelay.publisher.tensors import Box, Lazy
from weightrelay.weights.dtypes import DType

T = TypeVar("T")
IMPATIENT = Settings(cutoff_s=1.0, publish_timeout_s=6.0)
PROMISED_S = 2 * IMPATIENT.publish_timeout_s  # for a rank to give up another


def test_torchrun_ranks_give_the_hash_of_the_whole_model(launch: Launch, tmp_path: Path) -> None:
    pytest.importorskip("torch")
    local, script = launch(settings=QUICK), Path(__file__).with_name("sharded_trainer.py")
    torchrun = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--nproc-per-node=4"]
    subprocess.run(
        [*torchrun, "--local-addr=127.0.0.1", script, local.config_path, tmp_path], check=True
    )

    def outcomes(case: str) -> set[str]:
        return {(tmp_path / f"{case}.{rank}").read_text() for rank in range(4)}

    cases = "ddp", "fsdp", "fsdp-state", "hsdp", "tensor-parallel", "placements"
    for case in (*cases, "fsdp1-True", "fsdp1-False", "fsdp1-unsaved-buffer"):
        assert outcomes(case) == {cli("hash", tmp_path / f"{case}.safetensors").stdout.split()[0]}
    for case in "inference-fsdp", "inference-fsdp1", "inference-made":
        assert outcomes(case) == {cli("hash", tmp_path / f"{case}.safetensors").stdout.split()[0]}
    assert all("partial sum" in outcome for outcome in outcomes("partial"))
    assert all("ShardedTensor" in outcome for outcome in outcomes("fsdp1-shards"))
    assert all("an FSDP1 module around" in it for it in outcomes("fsdp1-shards-inside"))
    for case, words in {"miscut": "not cut as", "complex": "complex", "freed": "freed"}.items():
        assert all(words in outcome for outcome in outcomes(f"one-rank-{case}"))


def test_changing_nothing_or_nearly_everything_logs_the_likely_cause(
    launch: Launch, caplog: pytest.LogCaptureFixture
) -> None:
    rng = np.random.default_rng(0)
    masters = 0.02 * rng.standard_normal((2000, 1024), np.float32)

    def warnings(name: str = "w", dtype: str | None = "bfloat16", nudge: float = 0) -> str:
        masters[:] += nudge * rng.standard_normal(masters.shape, np.float32)
        caplog.clear()
        versions.append(publisher.publish({name: masters}, dtype=dtype, new_layout=name != "w"))
        return " ".join(line for line in caplog.messages if line.startswith("version"))

    versions: list[weightrelay.Version] = []
    with weightrelay.Publisher(launch(settings=QUICK).config_path) as publisher:
        assert not warnings()
        assert "version 2 changes nothing" in warnings()
        before = masters.astype("bfloat16")
        assert not warnings(nudge=2e-6)
        truly = (before != masters.astype("bfloat16")).mean()
        assert [it.changed for it in versions] == [None, 0, pytest.approx(truly, abs=0.02)]
        assert "learning rate" in warnings(nudge=0.01)
        assert "names, dtypes or shapes" in warnings("renamed", None)
        assert "dtype=torch.bfloat16" in warnings("renamed", None, nudge=2e-6)


def test_memory_does_not_grow_from_publish_to_publish(launch: Launch) -> None:
    pytest.importorskip("torch")
    script = """
import resource, sys, torch, weightrelay
model = torch.nn.Sequential(*(torch.nn.Linear(1000, 1000 + n) for n in range(10)))
with weightrelay.Publisher(sys.argv[1], threads=2) as publisher, torch.no_grad():
    for step in range(30):
        for parameter in model.parameters():
            parameter.view(-1)[step::50] *= 1.01
        publisher.submit(model, dtype=torch.bfloat16).result()
        print(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss)
"""
    config = launch(settings=Settings(cutoff_s=0.5)).config_path
    peaks_kb = subprocess.check_output([sys.executable, "-c", script, config]).split()
    assert int(peaks_kb[-1]) - int(peaks_kb[9]) < 10_000  # Half a version, in twenty of them.


def test_the_trainers_tensors_are_let_go_of(launch: Launch) -> None:
    weights = np.ones(1000, np.float32)
    watched = weakref.ref(weights)
    with weightrelay.Publisher(launch().config_path) as publisher:
        future = publisher.submit({"w": weights}, dtype="bfloat16")
        del weights
        gc.collect()
        assert watched() is None
        assert future.result().number == 1


def test_a_reader_sees_the_step_and_labels(launch: Launch) -> None:
    local, labels = launch(), {"note": "a long\nstory " * 2000}
    with weightrelay.Publisher(local.config_path) as publisher:
        publisher.publish({"w": np.ones(3)}, step=7, labels=labels)
    local.wait_for_version(1)
    with weightrelay.attach(local.config_path, "us-worker-1").pin() as weights:
        assert weights.labels == labels | {"step": "7"}


def test_a_rank_may_not_round_the_scale_of_another_ranks_weight(launch: Launch) -> None:
    config = launch(settings=QUICK).config_path
    held = {"a.weight": np.ones(4, np.int8)}, {"a.factor": np.array([0.1], np.float32)}
    leader = f"127.0.0.1:{reserved_port()}"

    def train(rank: int) -> int:
        with weightrelay.Publisher(config, ranks=weightrelay.Ranks(rank, 2, leader)) as publisher:
            with pytest.raises(BadWeights, match=r"a\.factor"):
                publisher.publish(held[rank], dtype="bfloat16", step=1)
            return publisher.publish(
                held[rank], dtype={"a.factor": None, "*": "bfloat16"}, step=1
            ).number

    with ThreadPoolExecutor(2) as pool:
        assert list(pool.map(train, range(2))) == [1, 1]


def on_two_ranks(local: LocalCluster, train: Callable[[weightrelay.Publisher, int], T]) -> list[T]:
    leader = f"127.0.0.1:{reserved_port()}"

    def run(rank: int) -> T:
        ranks = weightrelay.Ranks(rank, 2, leader)
        with weightrelay.Publisher(local.config_path, ranks=ranks) as publisher:
            return train(publisher, rank)

    with ThreadPoolExecutor(2) as pool:
        return list(pool.map(run, range(2)))


def test_ranks_that_are_dropped_unclosed_close_in_order(launch: Launch) -> None:
    config, leader = launch(regions=0, settings=QUICK).config_path, f"127.0.0.1:{reserved_port()}"

    def open_and_drop(rank: int) -> Any:
        publisher = weightrelay.Publisher(config, ranks=weightrelay.Ranks(rank, 2, leader))
        return weakref.ref(publisher), publisher._loop

    def are_collected() -> bool:
        gc.collect()
        return not any(publisher() for publisher, _ in dropped)

    with ThreadPoolExecutor(2) as pool:
        dropped = list(pool.map(open_and_drop, range(2)))
    wait_until(are_collected, "both publishers to be collected")
    wait_until(lambda: all(loop.is_closed() for _, loop in dropped), "their loops to end")


def test_replicas_that_differ_in_one_element_are_refused(launch: Launch) -> None:
    def train(publisher: weightrelay.Publisher, rank: int) -> list[int]:
        same, own = np.ones((900, 1000), np.float32), np.ones((900, 1000), np.float32)
        own[-1, -1] += rank
        numbers = [publisher.publish({"same": same, "w": same}, dtype="bfloat16", step=1).number]
        for odd in own, own.T.copy().T, weightrelay.Rows(own, start=0, total=900):
            with pytest.raises(BadWeights, match="ranks 0 and 1 have different bits in 'w'"):
                publisher.publish({"same": same, "w": odd}, dtype="bfloat16", step=1)
        alike = {"same": same.copy("F" if rank else "C"), "w": same}
        return [*numbers, publisher.publish(alike, dtype="bfloat16", step=1).number]

    assert on_two_ranks(launch(settings=QUICK), train) == [[1, 2]] * 2


def test_a_rank_whose_read_hangs_does_not_hang_the_other(launch: Launch) -> None:
    device_works = threading.Event()

    class OnHungDevice(Lazy):
        shape, array_name = (1000,), "float32"

        def fetch(self, box: Box, dtype: DType) -> Any:
            assert device_works.wait(60), "rank 0 still waits"
            return np.ones(1000, np.float32)[box]

    def train(publisher: weightrelay.Publisher, rank: int) -> int:
        weights = {"b": OnHungDevice()} if rank else {"a": np.ones(9)}
        with pytest.raises(weightrelay.Unavailable, match="a read of its tensors hangs"):
            publisher.publish(weights, step=1)
        device_works.set()
        both_have_raised.wait(60)
        return publisher.publish(weights, step=1).number

    both_have_raised = threading.Barrier(2)
    local = launch(regions=0, settings=IMPATIENT)
    assert on_two_ranks(local, train) == [1, 1]


def test_no_rank_enters_a_collective_that_another_stays_away_from(
    launch: Launch, monkeypatch: pytest.MonkeyPatch
) -> None:
    torch = pytest.importorskip("torch")
    from weightrelay.publisher.torch import state

    exchanged: list[str] = []
    own = state._own

    def as_if_by_a_collective(name: str, value: Any) -> object:
        exchanged.append(name)
        return own(name, value)

    def train(publisher: weightrelay.Publisher, rank: int) -> None:
        norm = torch.ones(8, device="meta" if rank else "cpu")
        with pytest.raises(BadWeights, match="'norm' is on the meta device"):
            publisher.publish({"w": torch.ones(8, 8), "norm": norm}, step=1)

    monkeypatch.setattr(state, "_own", as_if_by_a_collective)
    on_two_ranks(launch(regions=0, settings=QUICK), train)
    assert exchanged == []


def test_a_rank_that_fails_among_the_collectives_does_not_hold_the_other(
    launch: Launch, monkeypatch: pytest.MonkeyPatch
) -> None:
    torch = pytest.importorskip("torch")
    from weightrelay.publisher.torch import state

    own, has_raised, were_told = state._own, threading.Event(), list[bool]()

    def as_if_by_a_collective(name: str, value: Any) -> object:
        if name == "of rank 1":
            raise RuntimeError("out of memory")
        were_told.append(has_raised.wait(PROMISED_S))  # in the place of torch's ten minutes
        return own(name, value)

    def train(publisher: weightrelay.Publisher, rank: int) -> None:
        weights = {f"of rank {rank}": torch.ones(8)}
        if rank == 1:
            with pytest.raises(RuntimeError, match="out of memory"):
                publisher.submit(weights, step=1)
        else:
            for _ in range(2):
                with pytest.raises(weightrelay.BadConfig, match="restart the trainer"):
                    publisher.submit(weights, step=1)
            has_raised.set()
        wait_until(has_raised.is_set, "rank 0 to raise")

    monkeypatch.setattr(state, "_own", as_if_by_a_collective)
    on_two_ranks(launch(regions=0, settings=IMPATIENT), train)
    wait_until(lambda: were_told, "the collective to end")
    assert were_told == [True]


def test_a_rank_that_hangs_before_it_has_its_tensors_does_not_hold_the_other(
    launch: Launch, monkeypatch: pytest.MonkeyPatch
) -> None:
    torch = pytest.importorskip("torch")
    from weightrelay.publisher.torch import state

    own, has_raised, were_told = state._own, threading.Event(), list[bool]()

    def on_a_hung_device(name: str, value: Any) -> object:
        if name == "of rank 1":
            were_told.append(has_raised.wait(PROMISED_S))
        return own(name, value)

    def train(publisher: weightrelay.Publisher, rank: int) -> None:
        with pytest.raises(WeightRelayError if rank else weightrelay.Unavailable):
            publisher.publish({f"of rank {rank}": torch.ones(8)}, step=1)
        if rank == 0:
            has_raised.set()

    monkeypatch.setattr(state, "_own", on_a_hung_device)
    on_two_ranks(launch(regions=0, settings=IMPATIENT), train)
    wait_until(lambda: were_told, "the device to work again")
    assert were_told == [True]


def test_an_interrupt_as_the_collectives_begin_waits_for_them(
    launch: Launch, monkeypatch: pytest.MonkeyPatch
) -> None:
    torch = pytest.importorskip("torch")
    from weightrelay.publisher.torch import state

    own, start, has_raised = state._own, threading.Thread.start, threading.Event()
    were_late = list[bool]()

    def interrupted(thread: threading.Thread) -> None:
        start(thread)
        if thread.name == "weightrelay-exchange":
            raise KeyboardInterrupt

    def slowly(name: str, value: Any) -> object:
        if name == "of rank 0":
            were_late.append(has_raised.wait(1))
        return own(name, value)

    def train(publisher: weightrelay.Publisher, rank: int) -> None:
        with pytest.raises(KeyboardInterrupt):
            publisher.publish({f"of rank {rank}": torch.ones(8)}, step=1)
        if rank == 0:
            has_raised.set()

    local = launch(regions=0, settings=QUICK)
    monkeypatch.setattr(state, "_own", slowly)
    monkeypatch.setattr(threading.Thread, "start", interrupted)
    on_two_ranks(local, train)
    assert were_late == [False]


def test_no_rank_gathers_under_fsdp1_if_rank_0_has_bad_files(launch: Launch) -> None:
    torch = pytest.importorskip("torch")
    gathered: list[int] = []

    def train(publisher: weightrelay.Publisher, rank: int) -> int:
        model = torch.nn.ModuleDict({"_fsdp_wrapped_module": torch.nn.Linear(8, 8)})
        model.load_state_dict({n: torch.ones_like(it) for n, it in model.state_dict().items()})
        model.register_state_dict_pre_hook(lambda *_: gathered.append(rank))  # as FSDP1 does
        with pytest.raises(BadWeights, match="no-such-folder"):
            publisher.publish(model, files="no-such-folder", step=1)
        assert rank not in gathered
        return publisher.publish(model, step=1).number

    assert on_two_ranks(launch(settings=QUICK), train) == [1, 1]


def test_running_statistics_are_all_the_first_ranks(launch: Launch) -> None:
    torch = pytest.importorskip("torch")
    local, models = launch(settings=QUICK), [torch.nn.BatchNorm1d(600_000) for _ in range(2)]
    models[0](torch.randn(2, 600_000))
    [sharded, _] = on_two_ranks(local, lambda it, rank: it.publish(models[rank], step=1))
    with weightrelay.Publisher(local.config_path) as publisher:
        assert publisher.publish(models[0]).hash == sharded.hash


def test_any_other_buffer_that_differs_between_ranks_is_refused(launch: Launch) -> None:
    torch = pytest.importorskip("torch")

    def train(publisher: weightrelay.Publisher, rank: int) -> None:
        for scale in torch.full((8,), rank), torch.tensor(rank):
            (model := torch.nn.Module()).register_buffer("scale", scale)
            with pytest.raises(BadWeights, match="different bits in 'scale'"):
                publisher.publish(model, step=1)

    on_two_ranks(launch(regions=0, settings=QUICK), train)


def test_ranks_must_give_a_new_step_for_new_weights(launch: Launch) -> None:
    def train(publisher: weightrelay.Publisher, rank: int) -> list[int]:
        def publish(value: int, **options: Any) -> int:
            rows = weightrelay.Rows(np.full((4, 4), value), start=4 * rank, total=8)
            return publisher.publish({"w": rows}, **options).number

        with pytest.raises(BadWeights, match="needs step="):
            publish(1)
        numbers = [publish(1, step=1), publish(1, step=1)]  # as after Uncertain
        with pytest.raises(BadWeights, match="version 2 is of step 1 too"):
            publish(2 + rank, step=1)  # Rank 1 has skipped a call.
        with pytest.raises(BadWeights, match="rank 1 update 3"):
            publish(2 + rank, labels={"update": 2 + rank})
        # An earlier step is a resume, which takes 4 versions.
        return [*numbers, publish(4, step=0), publish(5, labels={"update": 5})]

    assert on_two_ranks(launch(regions=0, settings=QUICK), train) == [[1, 2, 6, 7]] * 2


RESUMES: dict[str, tuple[str, dict[str, Any]]] = {
    "publish": ("publish", {"step": 1}),
    "submit": ("submit", {"step": 2}),
    "keyframe": ("publish", {"step": 1, "keyframe": True}),
    "another branch": ("publish", {"step": 50, "begins_run": True}),
    "no step": ("publish", {"labels": {"update": "a"}, "begins_run": True}),
}


@pytest.mark.parametrize(("call", "options"), RESUMES.values(), ids=RESUMES)
def test_a_worker_that_lags_serves_nothing_that_a_new_run_has_abandoned(
    launch: Launch, call: str, options: dict[str, Any]
) -> None:
    local, rng = launch(settings=QUICK), np.random.default_rng(0)
    steps = rng.random((2, 900, 1000), np.float32)  # A chunk lies across the ranks' rows.
    with weightrelay.Publisher(local.config_path) as publisher:
        kept, abandoned = (publisher.publish({"w": steps[i]}, step=i + 1) for i in range(2))
    local.wait_for_version(abandoned.number)
    attachment = weightrelay.attach(local.config_path, "us-worker-1")

    def train(publisher: weightrelay.Publisher, rank: int) -> weightrelay.Version:
        rows = weightrelay.Rows(np.split(steps[0], 2)[rank], start=450 * rank, total=900)
        if call == "submit":
            return publisher.submit({"w": rows}, **options).result()
        return publisher.publish({"w": rows}, **options)

    local.pause("us-worker-1")
    first, same = on_two_ranks(local, train)
    local.resume("us-worker-1")
    with suppress(weightrelay.Stale), attachment.pin() as weights:
        assert weights.hash == first.hash
    assert first == same
    assert (first.number, first.hash) == (abandoned.number + MAX_BEHIND + 1, kept.hash)
    assert first.step == options.get("step")
    assert first.run > abandoned.run
    assert served_by(local, "us-worker-1", first.number) == (first.number, steps[0].tobytes())


def test_a_resume_that_fails_among_its_repeats_is_uncertain_and_the_next_call_ends_it(
    launch: Launch, monkeypatch: pytest.MonkeyPatch
) -> None:
    local, recall, failed = launch(regions=0, settings=QUICK), Share.recall, set[Share]()
    with weightrelay.Publisher(local.config_path) as publisher:
        publisher.publish({"w": np.full(4, 9)}, step=9)

    async def failing_once(share: Share, order: Any) -> Any:
        if order.head.version == 2 and share._group.rank and not failed:
            failed.add(share)
            raise weightrelay.Unavailable("the stores are out of this rank's reach")
        return await recall(share, order)

    def train(publisher: weightrelay.Publisher, rank: int) -> int:
        with pytest.raises(weightrelay.Uncertain, match="out of this rank's reach"):
            publisher.publish({"w": np.full(4, 1)}, step=1)
        return publisher.publish({"w": np.full(4, 2)}, step=2).number

    monkeypatch.setattr(Share, "recall", failing_once)
    assert on_two_ranks(local, train) == [2 + MAX_BEHIND] * 2


def test_a_resume_that_abandons_nothing_is_an_ordinary_publish(launch: Launch) -> None:
    config = launch(regions=0, settings=QUICK).config_path
    with weightrelay.Publisher(config) as publisher:
        for step in 1, 2:
            publisher.publish({"w": np.full(4, step)}, step=step)
    for number, (step, begins_run) in enumerate([(2, True), (2, False), (3, False)], 3):
        with weightrelay.Publisher(config) as publisher:
            version = publisher.publish({"w": np.full(4, step)}, step=step, begins_run=begins_run)
        assert (version.number, version.step) == (number, step)


@pytest.mark.parametrize("call", ["publish", "submit"])
def test_a_close_within_a_call_raises_a_documented_error(launch: Launch, call: str) -> None:
    """A signal's handler runs on the caller's thread, at any point of the call."""
    publisher = weightrelay.Publisher(launch(regions=0, settings=QUICK).config_path)

    class Closing(dict[str, Any]):
        def items(self) -> Any:
            publisher.close()
            return super().items()

    with pytest.raises(weightrelay.BadConfig, match="closed"):
        getattr(publisher, call)(Closing(w=np.ones(4)))


def test_an_interrupted_publish_reads_nothing_once_it_has_raised(launch: Launch) -> None:
    script = """
import signal, sys, threading, numpy, weightrelay
from weightrelay.publisher.tensors import Lazy
signal.signal(signal.SIGINT, signal.default_int_handler)
has_raised, main = threading.Event(), threading.main_thread().ident

class Interrupting(Lazy):
    shape, array_name = (4,), "float32"

    def fetch(self, *_):
        while sys._current_frames()[main].f_code.co_name != "wait":
            has_raised.wait(0.01)
        signal.pthread_kill(main, signal.SIGINT)
        print("too late" if has_raised.wait(1) else "read")
        return numpy.ones(4, "float32")

with weightrelay.Publisher(sys.argv[1]) as publisher:
    try:
        publisher.publish({"w": Interrupting()})
    except KeyboardInterrupt:
        has_raised.set()
"""
    config = launch(settings=QUICK).config_path
    assert subprocess.check_output([sys.executable, "-c", script, config]) == b"read\n"


@contextmanager
def interrupted_at(moment: int, handler: Callable[[], None] | None = None) -> Iterator[None]:
    """A signal's handler runs as a function begins, or as one in C returns."""
    moments = itertools.count()
    ours = ("blocking.py", "job.py", "arguments.py", "threads.py")
    places = (*ours, "threading.py", "futures/_base.py", "asyncio/tasks.py")

    def interrupt(frame: FrameType, event: str, _: object) -> None:
        may_run = event in ("call", "c_return") and frame.f_code.co_filename.endswith(places)
        if may_run and next(moments) == moment:
            if handler is None:
                raise KeyboardInterrupt
            handler()

    sys.setprofile(interrupt)
    try:
        yield
    finally:
        sys.setprofile(None)


@pytest.mark.parametrize("call", ["publish", "submit"])
def test_an_interrupt_at_any_moment_leaves_the_tensors_alone_and_the_publisher_usable(
    launch: Launch, call: str
) -> None:
    read_too_late = list[int]()

    class Watched(Lazy):
        shape, array_name = (4,), "float32"
        has_raised = False

        def fetch(self, box: Box, dtype: DType) -> Any:
            time.sleep(0.02)  # An interrupted caller that doesn't wait for this gets ahead.
            read_too_late.extend([moment] * self.has_raised)
            return np.ones(4, "float32")

    with weightrelay.Publisher(launch(regions=0, settings=QUICK).config_path) as publisher:
        for moment in itertools.count():
            tensor = Watched()
            try:
                with interrupted_at(moment):
                    getattr(publisher, call)({"w": tensor})
                break
            except KeyboardInterrupt:
                tensor.has_raised = True
        publisher.publish({"w": np.zeros(4, "float32")})
    assert moment > 10
    assert not read_too_late


def test_a_forked_child_can_end_by_sys_exit(launch: Launch) -> None:
    script = """
import os, sys, weightrelay
weightrelay.Publisher(sys.argv[1]).close()
if os.fork():
    print(os.wait()[1])
"""
    config = launch(regions=0, settings=QUICK).config_path
    if status := int(subprocess.check_output([sys.executable, "-c", script, config])):
        raise ChildProcessError(f"its status was {status}")


def test_close_waits_for_a_future_s_slow_callback(launch: Launch) -> None:
    has_ended = threading.Event()

    def slowly(_: object) -> None:
        time.sleep(1.5)
        has_ended.set()

    with weightrelay.Publisher(launch(regions=0, settings=QUICK).config_path) as publisher:
        publisher.publish(weights := {"w": np.zeros(4, "float32")})
        publisher.submit(weights).add_done_callback(slowly)
    assert has_ended.is_set()


def test_two_signals_at_once_cancel_a_publish_too(launch: Launch) -> None:
    script = """
import ctypes, signal, sys, threading, numpy, weightrelay
from weightrelay.publisher.tensors import Lazy
signals, main = (signal.SIGINT, signal.SIGTERM), threading.main_thread().ident
for each in signals:
    signal.signal(each, signal.default_int_handler)
has_raised = threading.Event()

class Interrupting(Lazy):
    shape, array_name = (4,), "float32"

    def fetch(self, *_):
        while sys._current_frames()[main].f_code.co_name != "wait":
            has_raised.wait(0.01)
        for each in signals:  # The GIL is kept, so that both are pending before either is handled.
            ctypes.PyDLL(None).pthread_kill(ctypes.c_ulong(main), each)
        has_raised.wait(1)
        return numpy.ones(4, "float32")

with weightrelay.Publisher(sys.argv[1]) as publisher:
    sys.setswitchinterval(1)
    try:
        try:
            publisher.publish({"w": Interrupting()})
        except KeyboardInterrupt:
            has_raised.wait(0.1)
    except KeyboardInterrupt:
        pass
    has_raised.set()
    sys.setswitchinterval(0.005)
    print(publisher.publish({"w": numpy.zeros(4, "float32")}).number)
"""
    config = launch(regions=0, settings=QUICK).config_path
    assert subprocess.check_output([sys.executable, "-c", script, config]) == b"1\n"


def test_a_close_that_was_interrupted_at_any_moment_can_be_called_again(launch: Launch) -> None:
    config = launch(regions=0, settings=QUICK).config_path
    for moment in range(40):
        publisher = weightrelay.Publisher(config)
        with suppress(KeyboardInterrupt), interrupted_at(moment):
            publisher.close()
        publisher.close()


def test_a_signal_handler_may_close_the_publisher_at_any_moment_of_a_close(launch: Launch) -> None:
    config = launch(regions=0, settings=QUICK).config_path
    for moment in range(40):
        publisher = weightrelay.Publisher(config)
        with interrupted_at(moment, publisher.close):
            publisher.close()


def test_an_interrupt_that_leaves_a_future_locked_holds_up_no_later_version(launch: Launch) -> None:
    weights = {"w": np.zeros(4, "float32")}
    with weightrelay.Publisher(launch(regions=0, settings=QUICK).config_path) as publisher:
        publisher.publish(weights)
        future = publisher.submit(weights)  # Its commit has to wait its turn.
        for moment in range(4):
            with suppress(KeyboardInterrupt), interrupted_at(moment):
                future.done()
        assert publisher.publish(weights).number == 3


def test_a_signal_handler_may_close_the_publisher_and_exit(launch: Launch) -> None:
    script = """
import signal, sys, threading, numpy, weightrelay
from weightrelay.publisher.tensors import Lazy
publisher, main = weightrelay.Publisher(sys.argv[1]), threading.main_thread().ident
is_stopping = threading.Event()

def stop(*_):
    if not is_stopping.is_set():
        is_stopping.set()
        publisher.close()
        sys.exit(7)

class Preempted(Lazy):
    shape, array_name = (4,), "float32"

    def fetch(self, *_):
        while not is_stopping.wait(0.05):
            if sys._current_frames()[main].f_code.co_name == "wait":
                signal.pthread_kill(main, signal.SIGTERM)
        return numpy.ones(4, "float32")

signal.signal(signal.SIGTERM, stop)
publisher.publish({"w": Preempted()})
"""
    config = launch(regions=0, settings=QUICK).config_path
    assert subprocess.call([sys.executable, "-c", script, config]) == 7
