"""The publisher as a trainer sees it: plain calls, over an event loop of its own."""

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
_OPENING = 0  # the number of the ranks' first call


_OnEnd = Callable[[asyncio.Task[T]], None]
_Work = Callable[[Tensors], Awaitable[T]]


class Publisher:
    """Opening one fences off any other: from then on, only this one can commit. If the other
    had not closed, a warning names it.

    A sharded trainer opens one in each process, with `ranks`, and makes every call on all of them.
    """

    def __init__(
        self,
        config: str | Path,
        *,
        ranks: Ranks = ALONE,
        threads: int | None = None,
        after_rollback: int | None = None,
        # This admits a model with the trainer's own code on the way to its logits. It is off since
        # no engine runs that code. Turn it on if the code changes no logits beyond rounding, as a
        # value head or a fused kernel doesn't. See journal/own-code.md.
        engines_compute_the_same: bool = False,
        # With a snapshot, `submit` waits only for a copy, but holds a second copy of the rank's
        # share. None takes one if the host has memory to spare. See journal/snapshots.md.
        snapshot: bool | None = None,
    ) -> None:
        """After a rollback it raises Fenced, unless `after_rollback` is the number that the
        rollback printed. Say that only once the trainer has loaded a good checkpoint."""
        self._cluster, self._config = load_cluster(config), Path(config).resolve()
        self._allows_own_code, self._meter = engines_compute_the_same, Meter()
        self._resources = contextlib.AsyncExitStack()
        self._one_at_a_time, self._keeping = asyncio.Lock(), asyncio.Lock()
        self._calls = itertools.count(1, 3)  # Each has three parts, and is counted in one step.
        self._calling = threading.RLock()  # held by whichever thread is giving the loop work
        self._is_closing = self._is_closed = False
        self._exchanged: threading.Event | None = None  # set once the last collectives are over
        self._intake: Intake | None = None  # of the stream that the caller is being asked for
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
        """The `run` of each version that it may have published, also in a call that was Uncertain.
        The set grows with later calls."""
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

        A delta is coded against the last version, which the next `publish` would otherwise fetch
        whole. Of whatever matches a version that is still kept, only the deltas since are fetched.
        Weights that match nothing cost time, and no more. Nothing is published.

        Give the `dtype`, `merge_lora` and `quantize` that `publish` is given.
        """

        def prepare() -> _Work[None]:
            return partial(self._role.resume, scheme=scheme_of(quantize))

        form = Form(dtype, merge_lora, bool(quantize))
        self._enter(weights, form, prepare, lambda _: None).result()

    # `Options` explains why `keyframe`, `new_layout`, `keep_files`, `quantize` (its `scheme`) and
    # `begins_run` are off.
    # `merge_lora` serves engines and readers that take no adapter, and spares the others its work.
    # It is off since the sums need FP32, whose deltas are far larger. See journal/lora.md.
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
        """Returns once the version is safe on two machines and committed.

        If it raises, nothing was published, unless the error is Uncertain. Either way the next call
        carries on, except after Fenced. `step` and `labels` are only recorded: the log numbers
        the versions. Several ranks must give the same `step`, and a new one whenever the weights
        have changed. Otherwise rank 0's options count.

        `weights` may be a stream: an iterable of `(name, tensor)`, or of lists or dicts of those.
        Each may be freed as soon as the next is asked for. If every rank gets every tensor, give
        `Replicated(stream)`. A stream that raises, repeats a name or lacks one raises BadWeights.

        `files` are the model's configuration, tokenizer and so on, as bytes by name or as a Hugging
        Face folder. By default a version keeps the last one's, and with `files={}` it has none.

        A call that drops tensors, or changes their shapes or dtypes, raises BadWeights unless it
        says `new_layout`. The old files are then left out, unless it says `keep_files` too.

        `dtype` is what floating weights are published as: one for all, or by patterns of names,
        like `{"*.router.*": None, "*": torch.bfloat16}`. A module's buffers, the layers that it
        keeps in FP32, and a quantised model's scales keep their own, unless a pattern names them.

        A PEFT model goes out as its base and its adapter, or with `merge_lora` as their sum, by
        default in FP32. The adapter keeps its dtype, unless a pattern such as `"*lora_*"` names it.

        With `quantize="fp8_block"`, the layers' projections then become FP8, with a scale for each
        block of 128 by 128, and config.json says so. It too may be given by patterns of names.
        `"fp8_block_ue8m0"` makes the scales powers of two, which Blackwell's DeepGEMM needs.

        Workers serve up to 3 versions behind. If one of those has other weights of this step or a
        later one, as after a resume, the weights are published up to 3 more times, so that after
        the call no worker serves it. With `begins_run`, that is done whatever the steps say.
        So it is in a process's first call, unless that has arrays and says `begins_run=False`.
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
        """`publish`, but it returns as soon as the tensors may be changed again.

        That is once they are copied, or without a snapshot once they are coded.
        The future has the version, or whatever `publish` would have raised, which is logged too.
        Versions are published in order: the next call, and `close`, wait for this one to finish.

        With `if_changed`, weights that this publisher has just published make no new version.
        """
        options = Options(recorded(labels), keyframe, None, new_layout, keep_files)
        options = replace(options, begins_run=begins_run, if_changed=if_changed)
        # It must not agree to be cancelled, since the commit may be on its way.
        outcome, is_done = Future[Version](), threading.Event()
        outcome.set_running_or_notify_cancel()
        outcome.add_done_callback(lambda _: is_done.set())
        form = Form(dtype, merge_lora, bool(quantize))
        on_end = partial(pass_on, outcome, is_done)
        self._submit(weights, form, step, files, quantize, options, on_end)
        return outcome

    def keep(self, version: int) -> None:
        """Keeps the version of this number until it is let go, as `weightrelay keep` does.

        It returns once that is safe on two machines. It raises Missing if the version has gone,
        NoSpace if it would leave publishing no room, and Uncertain if it must be asked again.
        Unlike the other calls, this one and `let_go` need only be made on one rank.
        """
        self._run_alone(partial(self._keeper.keep, version))

    def let_go(self, version: int) -> None:
        """Undoes `keep`. A version that is not among the recent ones is deleted for good."""
        self._run_alone(partial(self._keeper.let_go, version))

    def close(self) -> None:
        """Waits for the version that is on its way. The end of the process does so too."""
        if os.getpid() != self._pid:
            return
        self._is_closing = True
        with self._calling:
            if self._intake:  # A signal's handler has interrupted it, so it can't go on meanwhile.
                self._intake.end(closed())
            try:
                if not self._is_closed:
                    self._job(self._resources.aclose).run()
                    self._is_closed = True
                self._loop.call_soon_threadsafe(self._stop.set)
            except (RuntimeError, BadConfig):
                if not self._is_closed:  # Else an earlier call, or a handler's, closed the loop.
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
        """Without `on_end`, the caller waits for the job, so a snapshot would gain nothing."""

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
        """It waits for the calls before it, but of later ones only `close` waits for it."""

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
        """Returns once the tensors are no longer read."""
        meeting = next(self._calls)
        exchanging, publishing = meeting + 1, meeting + 2
        due = meeting  # the call that the other ranks are waiting for
        try:
            work, ranks = prepare(), len(self._group.followers) + 1
            exchange = without_collections(
                plan_tensors, weights, *form, ranks, self._allows_own_code
            )
            if self._group.followers:
                due = exchanging
                # No rank may enter a collective that another stays away from.
                meet = partial(self._group.meet, None, unanimous)
                self._job(partial(self._group.call, meeting, meet)).run()
                due = publishing
                tensors = Timed(self._exchange(exchanging, exchange))
            else:
                tensors = Timed(exchange())
        except WeightRelayError as error:  # The other ranks are to hear of it too.
            job: Job[V] = self._call(due, partial(_fail, error))
            job.start(on_end)
            self._check_left_collectives()
            return job

        def work_on_them() -> Awaitable[V]:
            self._streams.forget()
            return self._copier.on_a_snapshot(work, tensors) if snapshots else work(tensors)

        job = self._call(publishing, work_on_them, tensors.stuck_s)
        try:
            # A call that fails early never reads them.
            job.start(on_end, lambda _: tensors.released.set())
            tensors.released.wait()
        except BaseException:  # a KeyboardInterrupt
            try:  # Nothing may be called before this, or a second signal could raise there.
                self._loop.call_soon_threadsafe(job.cancel)
            except RuntimeError:  # A signal's handler has called `close`.
                pass
            else:  # Its threads are still reading, and the caller may free the tensors next.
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
        """Read a stream on the caller's thread, which has its device and its process groups."""
        due = meeting = next(self._calls)
        pairs = self._streams.pairs_of(weights)
        dtype = dict(dtype) if isinstance(dtype, Mapping) else dtype  # It is read after `submit`.
        try:
            work, _ = prepare(), rules_of(dtype)
            due = meeting + 2
            how = {"may_expect": reads_once, "snapshots": snapshots}
            intake = self._job(partial(self._streams.begin, meeting, dtype, pairs, **how)).run()
        except WeightRelayError as error:  # The other ranks are to hear of it too.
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
            try:  # Nothing may be called before this, or a second signal could raise there.
                self._loop.call_soon_threadsafe(job.cancel)
            except RuntimeError:  # A signal's handler has called `close`.
                pass
            else:  # Its threads may be reading a lent tensor, which the caller may free next.
                job.ended.wait()
            raise
        return job

    def _exchange(self, number: int, exchange: Callable[[], Tensors]) -> Tensors:
        """Nothing can end a collective, so they run on a thread that can be left in one."""
        made = Future[Tensors]()
        made.set_running_or_notify_cancel()
        exchanged = threading.Event()  # `made` can't be kept, as it would keep the tensors.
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
        finally:  # Another rank may have failed after its last collective, and before this one's.
            exchanged.wait(self._cluster.settings.publish_timeout_s / 2)
        return made.result()

    def _check_left_collectives(self) -> None:
        """It isn't left to a future, as the trainer must not go on to a collective of its own."""
        if self._exchanged and not self._exchanged.is_set():
            raise BadConfig(
                "a rank has failed among torch's collectives, and this one is left in one: restart"
                " the trainer, as its process group can't be used again"
            )

    def _resources_of(self, ranks: Ranks) -> contextlib.AsyncExitStack:
        """What the loop's thread closes if this publisher is dropped. A rank listens for the
        others, and the garbage collector would end that in any order. So none may refer to it."""
        if ranks.count == 1:
            return contextlib.AsyncExitStack()
        weakref.finalize(self, _ask_to_stop, self._loop, self._stop).atexit = False
        return self._resources

    def _close_at_exit(self) -> None:
        """A daemon thread that is stuck in a call must not keep the process alive."""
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
            await self._keys.renew_now()  # So no key that was replaced before the call signs it.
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
    with contextlib.suppress(RuntimeError):  # It has been closed.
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
# Python shuts thread pools down through this hook, before `atexit` and before it joins threads. So
# no other hook comes early enough to finish a version.
threading._register_atexit(_close_all)  # type: ignore[attr-defined]


def _threads(ranks: Ranks) -> int:
    return max(min(core_count(), (os.cpu_count() or 1) // ranks.local_count), 1)


async def _fail(error: WeightRelayError) -> NoReturn:
    raise error


def _tell_both(latest: Latest, on_end: _OnEnd[Version], task: asyncio.Task[Version]) -> None:
    latest.end(None if task.cancelled() or task.exception() else task.result().number)
    on_end(task)
