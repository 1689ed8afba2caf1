"""Runs in vLLM's API server, as middleware: keeps long work on texts from holding up rollouts.

vLLM tokenizes and decodes for all requests on one thread, and can't call that off. So requests to
the reading routes, and those with a large body, each get a thread of their own kind.
"""

from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextvars import ContextVar
from typing import Any

from weightrelay.integrations.asgi import Message, Receive, Send
from weightrelay.integrations.vllm.routes import ROUTES

_LARGE_BYTES = 1 << 20  # about a second of tokenizing
# Decoding bytes that end no character takes a time that grows with the square of their number.
_LARGE_READING_BYTES = 16 << 10

_queue: ContextVar[ThreadPoolExecutor | None] = ContextVar("queue", default=None)


class Queues:
    def __init__(self, app: Any) -> None:
        self._app = app
        self._reading, self._large_reading, self._large = (ThreadPoolExecutor(1) for _ in range(3))

    async def __call__(self, scope: Message, receive: Receive, send: Send) -> None:
        before = _queue.set(self._queue_for(scope))
        try:
            await self._app(scope, receive, send)
        finally:
            _queue.reset(before)

    def _queue_for(self, scope: Message) -> ThreadPoolExecutor | None:
        size_bytes = int(dict(scope["headers"]).get(b"content-length", 0))
        if ROUTES.get(scope["path"]) == "reading":
            return self._large_reading if size_bytes > _LARGE_READING_BYTES else self._reading
        return self._large if size_bytes > _LARGE_BYTES else None


def use_queues(renderer: Any) -> None:
    submit = renderer._executor.submit

    def submit_to_own(work: Callable[..., Any], /, *given: Any, **named: Any) -> Future[Any]:
        queue = _queue.get()
        return (queue.submit if queue else submit)(work, *given, **named)

    renderer._executor.submit = submit_to_own
