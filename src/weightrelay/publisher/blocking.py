"""This module is the trainer's API: blocking calls that run on the publisher's own event loop."""

import asyncio
import contextlib
import itertools
import os
import threading
import weakref
from collections.abc import Awaitable, Callable, Iterator, Mapping, Set
from concurrent.futures import Future
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any, NoReturn, Self, TypeVar

from weightrelay.client.latest import Latest
from weightrelay.config import load_cluster
from weightrelay.errors import BadConfig, BadWeights, WeightRelayError
from weightrelay.files.tensorfile import TensorFiles
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.publisher import lora_targets
from weightrelay.publisher.arguments import (
    Form,
    Model,
    corrector,
    plan_tensors,
    recorded,
    step_label,
)
from weightrelay.publisher.casting import rules_of
from weightrelay.publisher.files import SmallFiles, contents_of
from weightrelay.publisher.follower import Follower
from weightrelay.publisher.fp8.scheme import Quantize, scheme_of
from weightrelay.publisher.job import Job, closed, pass_on
from weightrelay.publisher.leader import Leader
from weightrelay.publisher.lineage import lineage_of
from weightrelay.publisher.loop import PublisherLoop
from weightrelay.publisher.metrics import Meter
from weightrelay.publisher.previous import Options
from weightrelay.publisher.ranks.group import Group
from weightrelay.publisher.ranks.place import ALONE, LEADER, Ranks
from weightrelay.publisher.snapshot import Copier
from weightrelay.publisher.stream.calls import Streams, unanimous
from weightrelay.publisher.stream.intake import Intake
from weightrelay.publisher.stream.pairs import Replicated, is_stream, unless_dict_items
from weightrelay.publisher.tensors import Tensors, Timed
from weightrelay.publisher.version import Version
from weightrelay.runtime.garbage import without_collections
from weightrelay.runtime.tasks import cancel
from weightrelay.runtime.threads import Latch, core_count
from weightrelay.runtime.unexpected import report_loop_error
from weightrelay.storage.keeping import Keeper

T = TypeVar("T")
V = TypeVar("V", bound=Version | None)
_OPENING = 0  # This is the number of the ranks' first call, which opens the publisher.


_OnEnd = Callable[[asyncio.Task[T]], None]
_Work = Callable[[Tensors], Awaitable[T]]


class Publisher:
    """Publishes a trainer's weights as versions of a cluster.

    Opening a publisher fences off every earlier publisher, so that only the new one can commit. If
    the previous publisher had not closed, a warning names it.

    A sharded trainer opens a publisher in each process, with `ranks`, and makes every call on all
    of them.
    """

    def __init__(
        self,
        config: str | Path,
        *,
        ranks: Ranks = ALONE,
        threads: int | None = None,
        after_rollback: int | None = None,
        # This allows a model whose forward pass runs the trainer's own code. It is off because no
        # engine runs that code. Turn it on if the code changes no logits beyond rounding, which is
        # true of a value head or a fused kernel. See journal/own-code.md.
        engines_compute_the_same: bool = False,
        # With a snapshot, `submit` blocks only for a copy, but the rank needs memory for a second
        # copy of its share. None takes a snapshot if the host has memory to spare. See
        # journal/snapshots.md.
        snapshot: bool | None = None,
    ) -> None:
        """Opens the publisher, and takes the fence.

        After a rollback this raises Fenced, unless `after_rollback` is the number that the rollback
        printed. Pass that number only once the trainer has loaded a good checkpoint.
        """
        self._cluster, self._config = load_cluster(config), Path(config).resolve()
        self._allows_own_code, self._meter = engines_compute_the_same, Meter()
        self._resources = contextlib.AsyncExitStack()
        self._one_at_a_time, self._keeping = asyncio.Lock(), asyncio.Lock()
        # Each call uses three consecutive numbers, one for each phase, and reserves them
        # atomically.
        self._calls = itertools.count(1, 3)
        self._calling = threading.RLock()  # The thread that is giving the loop work holds this.
        self._is_closing = self._is_closed = False
        # This event is set once the last call's collectives have finished.
        self._exchanged: threading.Event | None = None
        self._intake: Intake | None = None  # This is set while the caller's stream is being read.
        self._may_snapshot = snapshot is not False
        self._pid = os.getpid()  # A forked child has the loop, but not its thread.
        self._loop = PublisherLoop()
        self._loop.set_exception_handler(report_loop_error)
        self._stop, self._stopped = asyncio.Event(), Latch()
        threading.Thread(
            target=_run,
            args=[self._loop, self._resources_of(ranks), self._stop, self._stopped],
            daemon=True,
        ).start()
        _PUBLISHERS.add(self)
        try:
            threads = threads or self._cluster.settings.threads or _threads(ranks)
            self._copier = Copier(threads, ranks.local_count, snapshot=snapshot)
            self._job(partial(self._open, ranks, threads, after_rollback)).run()
        except BaseException:
            self.close()
            raise

    @property
    def runs(self) -> Set[int]:
        """Returns the `run` of each version that this publisher may have published.

        The set includes the calls that raised Uncertain, and it grows with later calls.
        """
        return self._role.runs

    def resume(
        self,
        weights: Model,
        *,
        dtype: object = None,
        merge_lora: bool = False,
        quantize: Quantize = None,
    ) -> None:
        """Hands over the checkpoint that the trainer has just loaded, before any step changes it.

        A delta is coded against the last version, which the next `publish` would otherwise download
        in full. For any chunk that matches a version that the stores still keep, only the later
        deltas are downloaded. Weights that match nothing only cost time. Nothing is published.

        Pass the same `dtype`, `merge_lora` and `quantize` as to `publish`.
        """

        def prepare() -> _Work[None]:
            return partial(self._role.resume, scheme=scheme_of(quantize))

        form = Form(dtype, merge_lora, bool(quantize))
        self._enter(weights, form, prepare, lambda _: None).result()

    # `Options` explains why `keyframe`, `new_layout`, `keep_files`, `quantize` (its `scheme`) and
    # `begins_run` are off.
    # `merge_lora` supports engines and readers that can't take an adapter, and saves other engines
    # the adapter's work. It is off because the merged weights need FP32, whose deltas are far
    # larger. See journal/lora.md.
    def publish(
        self,
        weights: Model,
        *,
        step: int | None = None,
        files: SmallFiles | None = None,
        labels: Mapping[str, str] | None = None,
        keyframe: bool = False,
        dtype: object = None,
        new_layout: bool = False,
        keep_files: bool = False,
        merge_lora: bool = False,
        quantize: Quantize = None,
        begins_run: bool | None = None,
    ) -> Version:
        """Publishes a version, and returns once it is durable on two machines and committed.

        If the call raises an error, nothing was published, unless the error is Uncertain. Either
        way the next call works as usual, except after Fenced. `step` and `labels` are only
        recorded, and the log numbers the versions. All ranks must give the same `step`, and a new
        `step` whenever the weights have changed. For the other options, rank 0's values count.

        `weights` may be a stream: an iterable of `(name, tensor)` pairs, or of lists or dicts of
        such pairs. Each tensor may be freed as soon as the next item is requested. If every rank
        gets every tensor, pass `Replicated(stream)`. The call raises BadWeights if the stream
        raises an error, repeats a name or lacks a tensor.

        `files` are the model's configuration, tokenizer and so on, given as bytes by name or as a
        Hugging Face folder. By default a version keeps the previous version's files, and with
        `files={}` it has none.

        A call that drops tensors, or changes their shapes or dtypes, raises BadWeights unless it
        sets `new_layout`. The old files are then left out, unless it sets `keep_files` too.

        `dtype` is the dtype in which floating-point weights are published. It is one dtype for all,
        or a mapping from patterns of names, like `{"*.router.*": None, "*": torch.bfloat16}`. A
        module's buffers, the layers that it keeps in FP32, and a quantised model's scales keep
        their own dtype, unless a pattern names them.

        A PEFT model is published as its base and its adapter. With `merge_lora` it is published as
        their sum, by default in FP32. The adapter keeps its dtype, unless a pattern such as
        `"*lora_*"` names it.

        With `quantize="fp8_block"`, the layers' projections are then converted to FP8, with a scale
        for each block of 128 by 128, and config.json says so. `quantize` too may be a mapping from
        patterns of names. `"fp8_block_ue8m0"` makes the scales powers of two, which Blackwell's
        DeepGEMM needs.

        Workers serve up to 3 versions behind the head. After a resume, one of those versions may
        hold other weights of this step or a later step. The call then publishes its weights up to 3
        more times, so that no worker serves that version afterwards. With `begins_run` it does so
        whatever the steps say. A process's first call behaves as if `begins_run` were set, unless
        its weights are arrays and it passes `begins_run=False`.
        """
        options = Options(recorded(labels), keyframe, None, new_layout, keep_files)
        options = replace(options, begins_run=begins_run)
        form = Form(dtype, merge_lora, bool(quantize))
        return self._submit(weights, form, step, files, quantize, options, None).result()

    def submit(
        self,
        weights: Model,
        *,
        step: int | None = None,
        files: SmallFiles | None = None,
        labels: Mapping[str, str] | None = None,
        keyframe: bool = False,
        dtype: object = None,
        new_layout: bool = False,
        keep_files: bool = False,
        merge_lora: bool = False,
        quantize: Quantize = None,
        begins_run: bool | None = None,
        if_changed: bool = False,
    ) -> Future[Version]:
        """Publishes like `publish`, but returns as soon as the tensors may be changed again.

        That is once the tensors are copied to a snapshot, or without a snapshot once they are
        coded.

        The future holds the version, or the error that `publish` would have raised, which is also
        logged. Versions are published in order: the next call, and `close`, wait for this call to
        finish. With `if_changed`, weights that this publisher has just published make no new
        version.
        """
        options = Options(recorded(labels), keyframe, None, new_layout, keep_files)
        options = replace(options, begins_run=begins_run, if_changed=if_changed)
        # The future must refuse to be cancelled, since the commit may already be in flight.
        outcome, is_done = Future[Version](), threading.Event()
        outcome.set_running_or_notify_cancel()
        outcome.add_done_callback(lambda _: is_done.set())
        form = Form(dtype, merge_lora, bool(quantize))
        on_end = partial(pass_on, outcome, is_done)
        self._submit(weights, form, step, files, quantize, options, on_end)
        return outcome

    def keep(self, version: int) -> None:
        """Keeps a version until it is let go, as `weightrelay keep` does.

        The call returns once the keep is durable on two machines. It raises Missing if the version
        is gone, NoSpace if the keep would leave no room for publishing, and Uncertain if the call
        must be repeated. Unlike the other calls, `keep` and `let_go` need to be made on only one
        rank.
        """
        self._run_alone(partial(self._keeper.keep, version))

    def let_go(self, version: int) -> None:
        """Undoes `keep`. The version is deleted for good, unless it is among the recent ones."""
        self._run_alone(partial(self._keeper.let_go, version))

    def close(self) -> None:
        """Waits for any version in progress, and closes. This also happens at process exit."""
        if os.getpid() != self._pid:
            return
        self._is_closing = True
        with self._calling:
            # A signal handler has interrupted the stream, which can't go on until the handler
            # returns.
            if self._intake:
                self._intake.end(closed())
            try:
                if not self._is_closed:
                    self._job(self._resources.aclose).run()
                    self._is_closed = True
                self._loop.call_soon_threadsafe(self._stop.set)
            except (RuntimeError, BadConfig):
                # Otherwise an earlier call, or a signal handler, has already closed the loop.
                if not self._is_closed:
                    raise
            self._stopped.wait()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _submit(
        self,
        weights: Model,
        form: Form,
        step: object,
        files: SmallFiles | None,
        quantize: Quantize,
        options: Options,
        on_end: _OnEnd[Version] | None,
    ) -> Job[Version]:
        """Starts a publish. Without `on_end` the caller waits, so no snapshot is taken."""

        def prepare() -> _Work[Version]:
            given = replace(
                options,
                labels=options.labels | step_label(step),
                scheme=scheme_of(quantize),
                is_from_memory=not isinstance(weights, TensorFiles),
                on_disk=weights if isinstance(weights, TensorFiles) else None,
                lineage=lineage_of(weights, self._config),
            )
            if self._group.rank == LEADER:
                if files is not None and options.keep_files:
                    raise BadWeights("give either files or keep_files, and not both")
                contents = contents_of(files)
                correct = corrector(weights, bool(contents))
                given = replace(given, files=contents, correct_files=correct)
            return lambda tensors: self._role.publish(tensors, given)

        latest = Latest()
        job = self._enter(
            weights,
            form,
            prepare,
            partial(_tell_both, latest, on_end or (lambda _: None)),
            snapshots=bool(on_end) and self._may_snapshot and not isinstance(weights, TensorFiles),
            # FP8 and `if_changed` may read the tensors twice.
            reads_once=not (quantize or options.if_changed),
        )
        latest.put_up_for(self._config)
        return job

    def _enter(
        self,
        weights: Model,
        form: Form,
        prepare: Callable[[], _Work[V]],
        on_end: _OnEnd[V],
        *,
        snapshots: bool = False,
        reads_once: bool = False,
    ) -> Job[V]:
        with self._while_open():
            self._check_left_collectives()
            if is_stream(weights := unless_dict_items(weights)):
                return self._feed(weights, form.dtype, prepare, on_end, snapshots, reads_once)
            return self._hand_over(weights, form, prepare, on_end, snapshots)

    def _run_alone(self, work: Callable[[], Awaitable[object]]) -> None:
        """Runs work on this rank alone, after all earlier calls. No later publish waits for the
        work, but `close` does."""

        async def in_turn() -> None:
            async with self._one_at_a_time:
                pass
            async with self._keeping:
                await work()

        with self._while_open():
            (job := Job(self._loop, in_turn)).start()
        job.result()

    @contextlib.contextmanager
    def _while_open(self) -> Iterator[None]:
        if os.getpid() != self._pid:
            raise BadConfig("this publisher was opened before a fork: call it from that process")
        with self._calling:
            if self._is_closing:
                raise closed()
            if self._intake:
                raise BadConfig("the publisher is reading a stream: call it once that has ended")
            yield

    def _hand_over(
        self,
        weights: Model,
        form: Form,
        prepare: Callable[[], _Work[V]],
        on_end: _OnEnd[V],
        snapshots: bool,
    ) -> Job[V]:
        """Starts a call with the caller's tensors, and returns once they are no longer read."""
        meeting = next(self._calls)
        exchanging, publishing = meeting + 1, meeting + 2
        due = meeting  # the phase that the other ranks are waiting for
        try:
            work, ranks = prepare(), len(self._group.followers) + 1
            exchange = without_collections(
                plan_tensors, weights, *form, ranks, self._allows_own_code
            )
            if self._group.followers:
                due = exchanging
                # The ranks meet first, so that none enters a collective that another will skip.
                meet = partial(self._group.meet, None, unanimous)
                self._job(partial(self._group.call, meeting, meet)).run()
                due = publishing
                tensors = Timed(self._exchange(exchanging, exchange))
            else:
                tensors = Timed(exchange())
        except WeightRelayError as error:  # The other ranks must get the error too.
            job: Job[V] = self._call(due, partial(_fail, error))
            job.start(on_end)
            self._check_left_collectives()
            return job

        def work_on_them() -> Awaitable[V]:
            self._streams.forget()
            return self._copier.on_a_snapshot(work, tensors) if snapshots else work(tensors)

        job = self._call(publishing, work_on_them, tensors.stuck_s)
        try:
            # A call that fails early never reads the tensors, so its end releases them.
            job.start(on_end, lambda _: tensors.released.set())
            tensors.released.wait()
        except BaseException:  # a KeyboardInterrupt
            try:  # Call nothing before this, or a second signal could raise an error there.
                self._loop.call_soon_threadsafe(job.cancel)
            except RuntimeError:  # A signal handler has called `close`.
                pass
            else:  # The job's threads are still reading, and the caller may free the tensors next.
                job.ended.wait()
            raise
        return job

    def _feed(
        self,
        weights: Any,
        dtype: object,
        prepare: Callable[[], _Work[V]],
        on_end: _OnEnd[V],
        snapshots: bool,
        reads_once: bool,
    ) -> Job[V]:
        """Reads a stream on the caller's thread, which has its device and process groups."""
        due = meeting = next(self._calls)
        pairs = self._streams.pairs_of(weights)
        # A mapping is copied, because it is read after `submit` has returned.
        dtype = dict(dtype) if isinstance(dtype, Mapping) else dtype
        try:
            work, _ = prepare(), rules_of(dtype)
            due = meeting + 2
            how = {"may_expect": reads_once, "snapshots": snapshots}
            intake = self._job(partial(self._streams.begin, meeting, dtype, pairs, **how)).run()
        except WeightRelayError as error:  # The other ranks must get the error too.
            job: Job[V] = self._call(due, partial(_fail, error))
            job.start(on_end)
            return job
        job = self._measured(partial(self._streams.finish, meeting, intake, dtype, work))
        try:
            self._intake = intake
            job.start(on_end, lambda _: intake.drop())
            intake.feed(weights.stream if isinstance(weights, Replicated) else weights)
            self._intake = None
        except BaseException:  # a KeyboardInterrupt
            self._intake = None
            try:  # Call nothing before this, or a second signal could raise an error there.
                self._loop.call_soon_threadsafe(job.cancel)
            except RuntimeError:  # A signal handler has called `close`.
                pass
            else:
                # The job's threads may be reading a tensor in place, which the caller may free
                # next.
                job.ended.wait()
            raise
        return job

    def _exchange(self, number: int, exchange: Callable[[], Tensors]) -> Tensors:
        """Runs torch's collectives on a daemon thread, since a collective can't be cancelled."""
        made = Future[Tensors]()
        made.set_running_or_notify_cancel()
        exchanged = threading.Event()  # Keeping `made` itself would keep the tensors alive.
        made.add_done_callback(lambda _: exchanged.set())

        def run() -> None:
            try:
                made.set_result(exchange())
            except BaseException as error:
                made.set_exception(error)

        async def own_config() -> bytes:
            return (await asyncio.wrap_future(made)).adapter_config()

        def widen(whole: bytes) -> None:
            if made.result().adapter_config():
                made.result().widen_adapter_config(whole)

        meet = partial(self._group.meet, own_config, lora_targets.joined, widen)
        try:
            self._exchanged = exchanged
            threading.Thread(target=run, name="weightrelay-exchange", daemon=True).start()
            self._job(partial(self._group.call, number, meet)).run()
        finally:
            # Another rank may have failed after its last collective, and before this rank finished
            # its own.
            exchanged.wait(self._cluster.settings.publish_timeout_s / 2)
        return made.result()

    def _check_left_collectives(self) -> None:
        """Raises BadConfig if this rank is stuck in a collective. The error is raised at once and
        not through a future, because the trainer must not go on to a collective of its own."""
        if self._exchanged and not self._exchanged.is_set():
            raise BadConfig(
                "a rank has failed among torch's collectives, and this one is left in one: restart"
                " the trainer, as its process group can't be used again"
            )

    def _resources_of(self, ranks: Ranks) -> contextlib.AsyncExitStack:
        """Returns the resources that the loop's thread closes if this publisher is dropped.

        A rank listens for the other ranks, and the garbage collector would tear that down in an
        arbitrary order. None of the resources may refer to the publisher, or it would never be
        dropped.
        """
        if ranks.count == 1:
            return contextlib.AsyncExitStack()
        weakref.finalize(self, _ask_to_stop, self._loop, self._stop).atexit = False
        return self._resources

    def _close_at_exit(self) -> None:
        """Closes at process exit, but gives up if a daemon thread is stuck in a call."""
        timeout_s = self._cluster.settings.publish_timeout_s
        if os.getpid() == self._pid and self._calling.acquire(timeout=timeout_s):
            try:
                self.close()
            finally:
                self._calling.release()

    async def _open(self, ranks: Ranks, threads: int, after_rollback: int | None) -> None:
        cluster, enter = self._cluster, self._resources.enter_async_context
        self._keys = Keyring(cluster, Role.TRAINER)
        client = await enter(Client(cluster, self._keys))
        self._keeper = Keeper(cluster, client)
        self._resources.push_async_callback(_close_keeper, self._keeper, self._keeping)
        self._group = Group(cluster, client, ranks)
        await enter(self._group.joined())
        role = Leader if ranks.rank == LEADER else Follower
        self._role: Leader | Follower = role(cluster, client, threads, self._group)
        self._resources.push_async_callback(self._role.close)
        self._resources.callback(self._copier.close)
        self._streams = Streams(self._group, ranks, self._role.share, self._copier)
        await self._group.call(_OPENING, partial(self._role.open, after_rollback))

    def _call(
        self,
        number: int,
        work: Callable[[], Awaitable[V]],
        stuck_s: Callable[[], float] = lambda: 0.0,
    ) -> Job[V]:
        return self._measured(partial(self._group.call, number, work, stuck_s))

    def _measured(self, work: Callable[[], Awaitable[V]]) -> Job[V]:
        async def call() -> V:
            # A key that was replaced before the call must not sign it.
            await self._keys.renew_now()
            return await work()

        return self._job(partial(self._meter.measured, call))

    def _job(self, work: Callable[[], Awaitable[T]]) -> Job[T]:
        async def alone() -> T:
            async with self._one_at_a_time:
                return await work()

        return Job(self._loop, alone)


async def _close_keeper(keeper: Keeper, keeping: asyncio.Lock) -> None:
    async with keeping:
        await keeper.close()


def _ask_to_stop(loop: asyncio.AbstractEventLoop, stop: asyncio.Event) -> None:
    with contextlib.suppress(RuntimeError):  # The loop is already closed.
        loop.call_soon_threadsafe(stop.set)


def _run(
    loop: asyncio.AbstractEventLoop,
    resources: contextlib.AsyncExitStack,
    stop: asyncio.Event,
    stopped: Latch,
) -> None:
    async def until_stopped() -> None:
        await stop.wait()
        await resources.aclose()
        await cancel(asyncio.all_tasks() - {asyncio.current_task()})

    try:
        loop.run_until_complete(until_stopped())
        loop.close()
    finally:
        stopped.set()


def _close_all() -> None:
    for publisher in list(_PUBLISHERS):
        publisher._close_at_exit()


_PUBLISHERS = weakref.WeakSet[Publisher]()
# Python shuts thread pools down through this hook, before `atexit` runs and before it joins
# threads. So no other hook runs early enough to finish a version.
threading._register_atexit(_close_all)  # type: ignore[attr-defined]


def _threads(ranks: Ranks) -> int:
    return max(min(core_count(), (os.cpu_count() or 1) // ranks.local_count), 1)


async def _fail(error: WeightRelayError) -> NoReturn:
    raise error


def _tell_both(latest: Latest, on_end: _OnEnd[Version], task: asyncio.Task[Version]) -> None:
    latest.end(None if task.cancelled() or task.exception() else task.result().number)
    on_end(task)
