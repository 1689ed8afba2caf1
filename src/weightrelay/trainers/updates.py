"""Carries a framework's weight updates: its ranks publish each, and its own engines may read it.

A random label names each update, since a step's number comes again after a restart. The label also
shows that all ranks publish the same update where the framework gives no step.
"""

import asyncio
import contextlib
import queue
import socket
from collections.abc import AsyncIterator, Iterator
from concurrent.futures import Future
from typing import Any

import torch
from safetensors import safe_open

from weightrelay.errors import BadConfig, PinRevoked, Stale, Unavailable
from weightrelay.publisher import Publisher, Ranks, Replicated, Version
from weightrelay.publisher.files import SmallFiles
from weightrelay.publisher.previous import UPDATE_LABEL
from weightrelay.publisher.stream.pairs import Stream
from weightrelay.publisher.torch.devices import as_on_this_thread
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.threads import in_thread
from weightrelay.trainers.background import in_background
from weightrelay.worker.attachment import Attachment, Weights, attach

_POLL_S = 0.05
_RENEW_EVERY_S = 0.5


class Sender:
    """One rank's publisher. It stays open between updates, since it holds the next delta's base."""

    def __init__(
        self,
        config: str,
        *,
        dtype: object = None,
        files: SmallFiles | None = None,
        # publisher/previous.py explains these two, from journal/mistakes.md.
        new_layout: bool = False,
        keep_files: bool = False,
        after_rollback: int | None = None,
        compare: bool = True,  # as for `Replicated`
    ) -> None:
        self._config, self._after_rollback, self._compare = config, after_rollback, compare
        self._options: dict[str, Any] = {"dtype": dtype, "files": files}
        self._options |= {"new_layout": new_layout, "keep_files": keep_files}
        self._publisher: Publisher | None = None

    def send(
        self,
        stream: Stream,
        *,
        is_replicated: bool,
        step: int | None = None,
        update: str | None = None,
    ) -> Future[Version]:
        """Read the stream on this thread, to which its collectives belong."""
        if self._publisher is None:
            # Each framework waits for the commit, so a snapshot would only take memory.
            how: dict[str, Any] = {"after_rollback": self._after_rollback, "snapshot": False}
            self._publisher = Publisher(self._config, ranks=Ranks.from_env(), **how)
        weights = Replicated(stream, compare=self._compare) if is_replicated else stream
        labels = {UPDATE_LABEL: update} if update else {}
        return self._publisher.submit(weights, step=step, labels=labels, **self._options)


class Pushed:
    """One update of a framework that pushes its buckets. A thread reads them as a stream."""

    def __init__(self, sender: Sender, *, is_replicated: bool, step: int) -> None:
        self._buckets = queue.SimpleQueue[Any]()
        self._wanted = queue.SimpleQueue[bool]()  # True for each bucket, and False at a failure
        self._is_over = False

        def send() -> Version:
            try:
                return sender.send(self._stream(), is_replicated=is_replicated, step=step).result()
            finally:
                self._wanted.put(False)

        self._outcome = in_background(as_on_this_thread(send))
        self._await_reader()

    def push(self, bucket: Any) -> None:
        """Return once the bucket may be freed. A failure is kept for `finish`, since the other
        ranks may be waiting for this one in the next bucket's collective."""
        if not self._is_over:
            self._buckets.put(list(bucket))
            self._await_reader()

    def finish(self) -> Version:
        self._buckets.put(None)
        return self._outcome.result()

    def abandon(self) -> None:
        """End an update that the framework has left unfinished, so that it publishes nothing."""
        self._buckets.put(Unavailable("the framework began another update"))
        self._outcome.exception()

    def _await_reader(self) -> None:
        self._is_over = not self._wanted.get()

    def _stream(self) -> Iterator[Any]:
        while True:
            self._wanted.put(True)
            if (bucket := self._buckets.get()) is None:
                return
            if isinstance(bucket, Exception):
                raise bucket
            yield bucket
            del bucket


class Receiver:
    """Reads updates from the worker on this host, for an engine that the framework runs."""

    def __init__(self, config: str, worker: str, timeout_s: float) -> None:
        self._config, self._timeout_s = config, timeout_s
        self._worker = worker.format(hostname=socket.gethostname())
        self._attachment: Attachment | None = None

    async def receive(self, update: str) -> AsyncIterator[tuple[str, Any]]:
        """Yield the tensors of that very update, as copies on this process's device."""
        device = (
            torch.accelerator.current_accelerator() if torch.accelerator.is_available() else None
        )
        with contextlib.ExitStack() as pin:
            weights = await self._await_update(update, pin)
            if len(weights.tensors) < (count := weights.tensor_count):
                raise BadConfig(
                    f"{self._worker} has only {len(weights.tensors)} of the update's {count}"
                    " tensors: give the framework's hosts whole workers, and no parts of a replica"
                )
            file = pin.enter_context(safe_open(weights.path, "pt"))
            renew_at_s = now_s() + _RENEW_EVERY_S
            for name in list(weights.tensors):
                if now_s() > renew_at_s:
                    if repeat := await self._move_to_a_repeat(weights, pin):
                        weights, file = repeat, pin.enter_context(safe_open(repeat.path, "pt"))
                    renew_at_s = now_s() + _RENEW_EVERY_S
                # The framework may keep a tensor for longer than we keep the pin.
                yield name, file.get_tensor(name).to(device or "cpu", copy=True)

    async def _move_to_a_repeat(self, held: Weights, pin: contextlib.ExitStack) -> Weights | None:
        """A resume publishes the same weights again, which would revoke a slow load's pin."""
        assert self._attachment is not None
        with contextlib.suppress(Stale), contextlib.ExitStack() as new:
            newest: Weights = await in_thread(None, new.enter_context, self._attachment.pin())
            if newest.version > held.version and newest.hash == held.hash:
                pin.close()
                pin.push(new.pop_all())
                return newest
        return None

    async def _await_update(self, update: str, pin: contextlib.ExitStack) -> Weights:
        self._attachment = self._attachment or attach(self._config, self._worker)
        deadline_s = now_s() + self._timeout_s
        while True:
            try:
                weights: Weights = await in_thread(None, pin.enter_context, self._attachment.pin())
                if weights.labels.get(UPDATE_LABEL) == update:
                    return weights
                reason = f"{self._worker} is still at version {weights.version}"
            except Stale as refusal:
                reason = str(refusal)
            with contextlib.suppress(PinRevoked):  # Nothing was read.
                pin.close()
            if now_s() > deadline_s:
                raise Unavailable(f"the update has not come in {self._timeout_s:g} s: {reason}")
            await asyncio.sleep(_POLL_S)
