"""Lets a request go on across versions, so that a swap need not wait for it.

Such a request is a series of *legs*, each of which is an ordinary request to SGLang under one load.
A load aborts the running leg, and the next leg resumes from its tokens. So each token's version is
proved by its leg's label, as any reply's is, and no cache of the old weights is used again.
"""

import asyncio
import contextlib
from collections import deque
from collections.abc import AsyncGenerator, Callable
from dataclasses import dataclass, field, replace

from weightrelay.errors import Rejected, Unavailable
from weightrelay.integrations.sglang.wire import CANNOT_RESUME
from weightrelay.runtime.tasks import cancel, first_of
from weightrelay.worker.engine import (
    PROGRESS,
    SPANS,
    UNFINISHED,
    Json,
    Load,
    Request,
    progress_of,
    spans_of,
)

Ask = Callable[[Request], AsyncGenerator[Json, None]]  # gives any progress, and then the reply

# A request whose legs are aborted this often in a row without a token ends as if it had been cut.
_MOST_FRUITLESS_LEGS = 20
# SGLang would compute these again for the earlier tokens, with the later weights.
_OF_ONE_VERSION = ("echo", "return_meta_info", "return_hidden_states", "return_routed_experts")


@dataclass(slots=True)
class _Lineage:
    """Loads of which each has followed the last."""

    tokens: deque[str] = field(default_factory=lambda: deque(maxlen=2))  # the latest
    ask: Ask | None = None  # under the last of those, once it has succeeded
    is_settled: asyncio.Event = field(default_factory=asyncio.Event)  # No load is under way.


class Across:
    def __init__(self) -> None:
        self._lineage = _Lineage()
        self._legs: dict[asyncio.Task[None], asyncio.Event] = {}  # each with its cut

    def begin_load(self, load: Load) -> None:
        """No leg starts from now until `end_load`, but those that run go on."""
        self._lineage.ask = None
        if load.follows not in self._lineage.tokens:
            self._lineage.is_settled.set()
            self._lineage = _Lineage()
        self._lineage.tokens.append(load.token)
        self._lineage.is_settled.clear()

    async def interrupt(self) -> None:
        """Ends the running legs, and returns once the worker has their tokens."""
        for cut in self._legs.values():
            cut.set()
        if self._legs:
            await asyncio.wait(self._legs)

    def end_load(self, ask: Ask) -> None:
        """After a load that has failed, the requests wait for their cut instead."""
        self._lineage.ask = ask
        self._lineage.is_settled.set()

    async def generate(self, request: Request) -> AsyncGenerator[Json, None]:
        _check_can_go_on(request)
        lineage, rollout, fruitless = self._lineage, _Rollout(request), 0
        if request.token not in lineage.tokens:
            raise Unavailable("SGLang does not hold that version")
        while not rollout.has_ended and fruitless < _MOST_FRUITLESS_LEGS:
            while not (lineage.is_settled.is_set() or request.cut.is_set()):
                await first_of(lineage.is_settled.wait(), request.cut.wait())
            if request.cut.is_set():
                break
            if lineage.ask is None:
                raise Unavailable("SGLang has had a load that this request can't go on with")
            before, leg = len(rollout.ids), rollout.next_leg(lineage.tokens[-1])
            try:
                async with contextlib.aclosing(self._run(lineage.ask, leg, request)) as answers:
                    async for answer in answers:
                        if progress := rollout.take(answer, leg.token):
                            yield progress
            except Rejected as error:  # The last leg may have ended just at the context's end.
                if not (rollout.has_reply and CANNOT_RESUME in str(error)):
                    raise
                break
            fruitless = 0 if len(rollout.ids) > before else fruitless + 1
        yield rollout.reply()

    async def _run(self, ask: Ask, leg: Request, request: Request) -> AsyncGenerator[Json, None]:
        """The leg has a task of its own, so that a client that reads slowly holds up no load."""
        answers = asyncio.Queue[Json | None]()

        async def read() -> None:
            async with contextlib.aclosing(ask(leg)) as own:
                async for answer in own:
                    answers.put_nowait(answer)

        def end(task: asyncio.Task[None]) -> None:
            del self._legs[task]
            answers.put_nowait(None)

        async def pass_on_cut() -> None:
            await request.cut.wait()
            leg.cut.set()

        reading, cutting = asyncio.create_task(read()), asyncio.create_task(pass_on_cut())
        self._legs[reading] = leg.cut
        reading.add_done_callback(end)
        try:
            while answer := await answers.get():
                yield answer
            await reading
        finally:
            await cancel([reading, cutting])


def _check_can_go_on(request: Request) -> None:
    body = request.body
    if request.prompt_count > 1 or (body.get("n") or 1) != 1:
        raise Rejected("on SGLang, across_versions is for one prompt and one choice: ask for each")
    if unwanted := [it for it in _OF_ONE_VERSION if body.get(it)]:
        raise Rejected(f"on SGLang, across_versions doesn't go with {unwanted[0]}: leave one out")


class _Rollout:
    """Joins the legs of one request. Each leg's reply has the ids and the text of all its tokens,
    but logprobs only for those that it has made."""

    def __init__(self, request: Request) -> None:
        self._request = request
        self._reply: Json | None = None  # of the legs so far
        self._makers: list[str] = []  # the token of the load that made each of its tokens
        self._told_count = 0  # of the tokens that progress has given
        self._leg_count = 0  # of the tokens that the running leg's progress has given

    @property
    def has_reply(self) -> bool:
        return self._reply is not None

    @property
    def has_ended(self) -> bool:
        return bool(self._reply and self._reply["choices"][0]["finish_reason"] != UNFINISHED)

    @property
    def ids(self) -> list[int]:
        return list(self._reply["choices"][0]["token_ids"]) if self._reply else []

    def next_leg(self, token: str) -> Request:
        self._leg_count = 0
        resumed = tuple(self.ids) or self._request.resumed_ids
        return replace(self._request, token=token, cut=asyncio.Event(), resumed_ids=resumed)

    def take(self, answer: Json, token: str) -> Json | None:
        """Takes a leg's progress or its reply, and returns any progress that is new."""
        if made := answer.get(PROGRESS):
            skipped = max(0, self._told_count - self._leg_count)
            self._leg_count += len(made["ids"])
            ids, scores = made["ids"][skipped:], made["logprobs"][skipped:]
            return self._progress(token, made["prompt_ids"], ids, scores)
        [choice] = answer["choices"]
        if len(choice["token_ids"]) < len(self._makers):  # It was aborted before it had resumed.
            return None
        if self._reply and choice.get("logprobs"):
            choice["logprobs"] = _joined(self._reply["choices"][0], choice, len(self._makers))
        self._reply = answer
        self._makers += [token] * (len(choice["token_ids"]) - len(self._makers))
        if self.has_ended or not self._request.wants_progress:
            return None
        ids, scores = choice["token_ids"][self._told_count :], _scores(choice)[self._told_count :]
        return self._progress(token, choice.get("prompt_token_ids") or [], ids, scores)

    def reply(self) -> Json:
        request = self._request
        nothing = {"index": 0, "token_ids": [], "logprobs": None, "finish_reason": UNFINISHED}
        whole = replace(request, body=request.body | {"stream": False})
        reply = self._reply or whole.new_envelope() | {"choices": [nothing | whole.text_field("")]}
        reply["choices"][0][SPANS] = spans_of(self._makers)
        return reply

    def _progress(
        self, token: str, prompt_ids: list[int], ids: list[int], scores: list[float]
    ) -> Json | None:
        is_first, self._told_count = not self._told_count, self._told_count + len(ids)
        return progress_of(token, prompt_ids if is_first else [], ids, scores) if ids else None


def _joined(earlier: Json, choice: Json, count: int) -> Json:
    """Returns the choice's logprobs, but those of the first `count` tokens from `earlier`."""
    before = earlier.get("logprobs") or {}
    return {
        name: [*(before.get(name) or ())[:count], *it[count:]] if it else it
        for name, it in choice["logprobs"].items()
    }


def _scores(choice: Json) -> list[float]:
    given = choice.get("logprobs") or {}
    return given.get("token_logprobs") or [it["logprob"] for it in given.get("content") or ()]
