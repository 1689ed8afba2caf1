"""An asyncio event loop for one simulated process, on that process's own clock."""

import asyncio
import itertools
import traceback
from collections.abc import Callable
from typing import Any, TypeVar

from tests.simulation.world import Process, World

T = TypeVar("T")

_TICK_S = 1e-6  # Time moves with every timer, or one that is rounded down could fire for ever.


class _Task(asyncio.Task[Any]):
    """`asyncio.wait` returns sets, whose order must not depend on addresses in memory."""

    def __init__(self, serial: int, coroutine: Any, **options: Any) -> None:
        self._serial = serial
        super().__init__(coroutine, **options)

    def __hash__(self) -> int:
        return self._serial


def settle(future: asyncio.Future[T], result: T) -> None:
    """Unless its waiter has given up."""
    if not future.done():
        future.set_result(result)


class Loop(asyncio.BaseEventLoop):
    def __init__(self, world: World, process: Process) -> None:
        super().__init__()
        self._world, self._process = world, process
        self._serials = itertools.count()
        # Held even once the process is killed, so that no `finally` of theirs ever runs.
        self._tasks: list[_Task] = []
        self.job_began = 0  # the event in which the latest thread to run was given its work

    def time(self) -> float:
        return self._process.booted_s + self._world.now_s * self._process.rate

    def call_soon(  # type: ignore[override]
        self, callback: Any, *args: Any, context: Any = None
    ) -> asyncio.Handle:
        handle = asyncio.Handle(callback, args, self, context)
        self._world.after(0, self._process, self._run, handle)
        return handle

    def call_at(  # type: ignore[override]
        self, when: float, callback: Any, *args: Any, context: Any = None
    ) -> asyncio.TimerHandle:
        handle = asyncio.TimerHandle(when, callback, args, self, context)
        delay_s = max(0.0, when - self.time()) / self._process.rate + _TICK_S
        self._world.after(delay_s, self._process, self._run, handle)
        return handle

    def create_task(self, coro: Any, **options: Any) -> asyncio.Task[Any]:
        serial = next(self._serials)
        if serial % 256 == 0:
            self._tasks = [task for task in self._tasks if not task.done()]
        self._tasks.append(_Task(serial, coro, loop=self, **options))
        return self._tasks[-1]

    def run_in_executor(self, executor: Any, func: Callable[..., Any], *args: Any) -> Any:  # type: ignore[override]
        """A thread's work happens in one step, a little later, and now and then much later."""

        def work() -> None:
            self.job_began = began
            try:
                future.set_result(func(*args))
            except Exception as error:
                future.set_exception(error)

        future, began = self.create_future(), self._world.events
        self.call_later(0.2 * self._world.rng.random() ** 24, work)
        return future

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        if "handle" in context:  # The others come from the garbage collector, at no fixed time.
            self.crashed(context["exception"])

    def crashed(self, error: BaseException) -> None:
        trace = "".join(traceback.format_exception(error))
        self._world.require(False, f"crash: {self._process.name}: {trace}")

    def _run(self, handle: asyncio.Handle) -> None:
        if not handle.cancelled():
            asyncio._set_running_loop(self)
            handle._run()
