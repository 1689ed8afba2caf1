"""The event loop's side. It imports neither torch nor transformers, which take seconds.

One thread does all that touches the model, a step at a time. A request ends only once it is in no
step, so when the last has ended nothing reads the buffer, and the worker may let go of its pin.
A pause ends the batch between two steps, and its choices then wait as if their tokens were prompts.
"""

import asyncio
import importlib.util
import os
from collections import deque
from collections.abc import AsyncGenerator
from concurrent.futures import ThreadPoolExecutor
from typing import TYPE_CHECKING

from weightrelay.engines.transformers.choices import Choice, Prompt, Reply, Step
from weightrelay.engines.transformers.options import Chat, EngineOptions, parse
from weightrelay.errors import BadConfig, Rejected, Unavailable, WeightRelayError
from weightrelay.integrations.scrub import Checksums, Scrub
from weightrelay.runtime.logging import logger
from weightrelay.runtime.tasks import cancel
from weightrelay.runtime.threads import in_thread
from weightrelay.worker.engine import Json, Load, Request, Setup

if TYPE_CHECKING:
    from weightrelay.engines.transformers.batch import Batch
    from weightrelay.engines.transformers.policy import Policy

_DECODED_AT_ONCE = 256  # tokens, between two steps of the model

_Mail = tuple[Choice, Step] | Unavailable | None  # None is a cut.


class TransformersEngine:
    takes_adapters = True

    def __init__(self, setup: Setup) -> None:
        if not all(map(importlib.util.find_spec, ("torch", "transformers"))):
            raise BadConfig("this engine needs more: pip install torch 'transformers>=5.11'")
        # Read when torch is imported. Threads that spin starve each other on cores that are shared,
        # as these are with decoding and hashing.
        os.environ.setdefault("OMP_WAIT_POLICY", "PASSIVE")
        self._options = setup.options_as(EngineOptions)
        self._thread = ThreadPoolExecutor(1, "engine")
        self._tokenizing = asyncio.Lock()
        self._token: str | None = None
        self._followed: str | None = None  # the token before it, if that load's requests go on
        self._waiting: deque[deque[Prompt]] = deque()  # for each request, which take turns
        self._inboxes: dict[Reply, asyncio.Queue[_Mail]] = {}
        self._runner: asyncio.Task[None] | None = None
        self._scrub = Scrub()
        self.policy: Policy | None = None
        self.maps_buffer = True

    async def check(self, load: Load) -> None:
        await in_thread(self._thread, self._try_out, load)

    async def load(self, load: Load) -> None:
        if load.follows is None or load.follows != self._followed:
            await self._halt()
        await self._scrub.end()
        await in_thread(self._thread, self._bind, load)
        self._token = load.token
        self._scrub.begin(self._checksums)
        self._wake()

    async def pause(self) -> None:
        self._followed, self._token = self._token, None
        if self._runner:
            await asyncio.wait([self._runner])

    async def holds(self, token: str) -> bool:
        self._scrub.check()
        return token == self._token

    def has_plain_cache(self) -> bool:
        return True

    async def close(self) -> None:
        await self._halt()
        await self._scrub.end()
        await in_thread(None, self._thread.shutdown)
        self.policy = None

    async def generate(self, request: Request) -> AsyncGenerator[Json, None]:
        reply = await self._tokenize(request)
        self._check_token(request)  # A load may have begun meanwhile.
        inbox = self._inboxes[reply] = asyncio.Queue()
        self._waiting.append(deque(reply.prompts))
        self._wake()
        cutting = asyncio.create_task(request.cut.wait())
        cutting.add_done_callback(lambda _: inbox.put_nowait(None))
        has_ended = False
        try:
            while reply.running_count and (mail := await inbox.get()):
                if isinstance(mail, Unavailable):
                    raise mail
                self._scrub.check()
                reply.note(*mail)
                if request.is_streamed:
                    yield reply.chunk(mail[0])
                elif request.wants_progress and reply.running_count:
                    yield reply.progress(mail[0])
            has_ended, reply.is_wanted = not reply.running_count, False
            self._scrub.check()
            for choice in reply.cut():
                if request.is_streamed:
                    yield reply.chunk(choice)
            yield reply.usage_chunk() if request.is_streamed else reply.whole()
        finally:
            cutting.cancel()
            reply.is_wanted = False
            del self._inboxes[reply]
            if not has_ended and self._token:  # The step that it is in still reads the buffer.
                await in_thread(self._thread, lambda: None)

    async def decode(self, request: Request, prompt_ids: list[int], ids: list[int]) -> Json:
        vocabulary = self._policy_for(request).vocabulary
        if len(ids) > vocabulary.context_tokens:
            raise Rejected(f"send at most {vocabulary.context_tokens} token ids")
        speller, texts = vocabulary.speller(parse(request), prompt_ids), list[str]()
        for at in range(0, len(ids), _DECODED_AT_ONCE):
            some = map(speller.add, ids[at : at + _DECODED_AT_ONCE])
            await in_thread(self._thread, texts.extend, some)
        return request.text_field("".join(texts) + speller.pending)

    async def _checksums(self) -> Checksums:
        return await in_thread(self._thread, self.policy.checksums) if self.policy else {}

    async def _tokenize(self, request: Request) -> Reply:
        asked, policy = parse(request), self._policy_for(request)
        prompts_ids = []
        for index in range(1 if isinstance(asked, Chat) else len(asked.prompts)):
            async with self._tokenizing:  # So a step, a load or a cut waits for one prompt at most.
                prompts_ids.append(await in_thread(self._thread, policy.tokenize, asked, index))
        return Reply(request, asked, prompts_ids, policy.vocabulary)

    def _policy_for(self, request: Request) -> "Policy":
        self._check_token(request)
        if self.policy is None:
            raise Unavailable("the engine holds no version")
        return self.policy

    def _check_token(self, request: Request) -> None:
        if request.token not in (self._token, request.across_versions and self._followed):
            raise Unavailable("the engine does not hold that version")

    def _wake(self) -> None:
        is_idle = self._runner is None or self._runner.done()
        if is_idle and self._waiting and self._token and self.policy:
            self._runner = asyncio.create_task(self._run(self.policy.new_batch(), self._token))

    async def _run(self, batch: "Batch", token: str) -> None:
        """One prompt joins between two tokens of the others. So none waits for a batch to finish,
        and no token for more than one prompt to be read."""
        try:
            while self._token and ((prompt := self._next_prompt(len(batch))) or len(batch)):
                if prompt:
                    self._deliver(await in_thread(self._thread, batch.join, prompt), token)
                self._deliver(await in_thread(self._thread, batch.advance), token)
            if len(batch):
                paused = await in_thread(self._thread, batch.unfinished)
                self._waiting.extendleft(deque([it]) for it in paused)
        except Exception as error:  # Whatever torch raises, these clients must hear of it.
            logger.exception("the model failed")
            self._fail_all(f"the model failed: {error}")

    def _next_prompt(self, running: int) -> Prompt | None:
        while self._waiting and not self._waiting[0][0].reply.is_wanted:
            self._waiting.popleft()
        if not self._waiting or (
            running and running + len(self._waiting[0][0].choices) > self._options.max_batch
        ):
            return None
        prompts = self._waiting.popleft()
        if len(prompts) > 1:
            self._waiting.append(prompts)
        return prompts.popleft()

    def _deliver(self, made: list[tuple[Choice, Step]], token: str) -> None:
        for choice, step in made:
            if inbox := self._inboxes.get(choice.reply):
                inbox.put_nowait((choice, step._replace(made_by=token)))

    def _fail_all(self, reason: str) -> None:
        self._waiting.clear()
        for inbox in self._inboxes.values():
            inbox.put_nowait(Unavailable(reason))

    async def _halt(self) -> None:
        self._token = self._followed = None
        self._fail_all("the engine has let go of that version")
        await cancel([self._runner] if self._runner else [])

    def _try_out(self, load: Load) -> None:
        """A second model over the other buffer costs next to no memory."""
        if self.policy is None:
            return
        try:
            if not self.policy.fits(load):  # It raises if the adapter is malformed.
                self._build(load)
        except WeightRelayError:
            if self.maps_buffer:
                self.policy.copy_weights()
                self.maps_buffer = False
            raise

    def _bind(self, load: Load) -> None:
        policy, self.policy = self.policy, None  # After a failure nothing points into a buffer.
        self.maps_buffer = True
        is_kept = policy and not self._scrub.found_rot and policy.move_to(load)
        if not (is_kept and policy and policy.has_copies):
            self._scrub.forget()
        self.policy = policy if is_kept else self._build(load)

    def _build(self, load: Load) -> "Policy":
        try:
            from weightrelay.engines.transformers.policy import Policy

            return Policy(load, self._options)
        except WeightRelayError:
            raise
        except Exception as error:
            load.read_files()  # If one has been deleted, that is the error to give.
            logger.exception("transformers can't load it", extra={"version": load.version})
            raise BadConfig(f"transformers can't load version {load.version}: {error}") from None
