"""From tokens to OpenAI's replies, whole or streamed: text, stopping and logprobs."""

import random
from collections.abc import Callable
from dataclasses import dataclass
from itertools import accumulate
from typing import NamedTuple

from weightrelay.engines.transformers.options import Asked, Chat
from weightrelay.engines.transformers.spelling import Speller
from weightrelay.integrations.stop_strings import first_stop
from weightrelay.worker.engine import SPANS, UNFINISHED, Json, Request, progress_of, spans_of


@dataclass(frozen=True, slots=True)
class Vocabulary:
    decode: Callable[[list[int], bool], str]  # with whether to skip special tokens
    eos_ids: frozenset[int]
    context_tokens: int

    def speller(self, asked: Asked, prompt_ids: list[int]) -> Speller:
        return Speller(lambda ids: self.decode(ids, asked.skip_special_tokens), prompt_ids)


class Token(NamedTuple):
    id: int
    logprob: float


class Step(NamedTuple):
    """What one token adds to a choice. Only these cross from the model's thread to the event loop,
    so a cut is answered without waiting for that thread."""

    ids: list[int]
    text: str
    logprobs: Json | None
    finish_reason: str | None
    held_text: str = ""  # It would follow if the choice ended here.
    made_by: str = ""  # the token of a load


class Reply:
    """All that is generated for one request."""

    def __init__(
        self, request: Request, asked: Asked, prompts_ids: list[list[int]], vocabulary: Vocabulary
    ) -> None:
        self.asked, self.vocabulary = asked, vocabulary
        self.is_wanted = True
        self.resumed_ids = request.resumed_ids
        self.stops = [asked.stop] if isinstance(asked.stop, str) else asked.stop
        self.stop_ids = {*asked.stop_token_ids, *(() if asked.ignore_eos else vocabulary.eos_ids)}
        self._request, self._envelope = request, request.new_envelope()
        self.prompts = [
            Prompt(self, ids, [Choice(self, at * asked.n + i, ids) for i in range(asked.n)])
            for at, ids in enumerate(prompts_ids)
        ]
        self._steps: dict[Choice, list[Step]] = {
            choice: [] for prompt in self.prompts for choice in prompt.choices
        }
        self.running_count = len(self._steps)

    def note(self, choice: "Choice", step: Step) -> None:
        self._steps[choice].append(step)
        self.running_count -= step.finish_reason is not None

    def cut(self) -> list["Choice"]:
        """Ends the choices that are still running, and returns them."""
        running = [
            it for it, steps in self._steps.items() if not (steps and steps[-1].finish_reason)
        ]
        for choice in running:
            held_text = steps[-1].held_text if (steps := self._steps[choice]) else ""
            self.note(choice, Step([], held_text, None, UNFINISHED))
        return running

    def whole(self) -> Json:
        return self._render(self._steps) | {"usage": self._usage()}

    def chunk(self, choice: "Choice") -> Json:
        """Of the last step that was noted for it."""
        return self._render({choice: self._steps[choice][-1:]})

    def progress(self, choice: "Choice") -> Json:
        """Of the last step that was noted for it."""
        step = self._steps[choice][-1]
        given = step.logprobs or {}
        logprobs = given.get("token_logprobs") or [it["logprob"] for it in given.get("content", ())]
        return progress_of(step.made_by, choice.prompt_ids, step.ids, logprobs[-1:])

    def usage_chunk(self) -> Json:
        return self._render({}) | {"usage": self._usage()}

    def _usage(self) -> Json:
        made = sum(len(step.ids) for steps in self._steps.values() for step in steps)
        given = sum(len(prompt.ids) for prompt in self.prompts)
        return {"prompt_tokens": given, "completion_tokens": made, "total_tokens": given + made}

    def _render(self, steps_of: dict["Choice", list[Step]]) -> Json:
        request = self._request
        reply: Json = self._envelope | {"choices": []}
        for choice, steps in steps_of.items():
            is_first = len(steps) == len(self._steps[choice])
            said: Json = {"index": choice.index, "finish_reason": steps[-1].finish_reason}
            said |= request.text_field("".join(step.text for step in steps), is_first)
            logprobs = [step.logprobs for step in steps if step.logprobs]
            said["logprobs"] = _joined(logprobs) if logprobs else None
            if request.across_versions and steps[-1].finish_reason:
                said[SPANS] = spans_of([it.made_by for it in self._steps[choice] for _ in it.ids])
            if self.asked.return_token_ids:
                said["token_ids"] = [token for step in steps for token in step.ids]
                if is_first:
                    (reply if request.is_chat else said)["prompt_token_ids"] = choice.prompt_ids
            reply["choices"].append(said)
        return reply


def _joined(logprobs: list[Json]) -> Json:
    return {key: [entry for part in logprobs for entry in part[key]] for key in logprobs[0]}


class Prompt(NamedTuple):
    reply: Reply
    ids: list[int]
    choices: list["Choice"]


class Choice:
    def __init__(self, reply: Reply, index: int, prompt_ids: list[int]) -> None:
        asked = reply.asked
        self.reply, self.prompt_ids = reply, prompt_ids
        self.ids: list[int] = []
        self.finish_reason: str | None = None
        # Its own, so that a seed's draws don't depend on who else is in the batch.
        self.random = random.Random(None if asked.seed is None else f"{asked.seed}/{index}")
        self.index = index
        wanted = (isinstance(asked, Chat) and asked.max_completion_tokens) or asked.max_tokens
        room = reply.vocabulary.context_tokens - len(prompt_ids)
        self._max_tokens = min(wanted or room, room)
        self._speller = reply.vocabulary.speller(asked, prompt_ids)
        self._held = ""  # It may turn out to begin a stop string.
        self._text_length = 0
        self._echo: Step | None = None  # It goes out with the first token.

    @property
    def is_running(self) -> bool:
        return self.finish_reason is None and self.reply.is_wanted

    def echo_of(self, scored: list[tuple[Token, list[Token]]]) -> Step:
        """Spell the prompt, with the logprobs of all its tokens but the first if it was scored."""
        speller = self.reply.vocabulary.speller(self.reply.asked, [])
        texts = [speller.add(it) for it in self.prompt_ids]
        logprobs = self._logprobs(Token(self.prompt_ids[0], 0.0), [], 0)
        if logprobs:
            first = logprobs | {"token_logprobs": [None], "top_logprobs": [None]}
            places = zip(scored, accumulate(map(len, texts)), strict=False)
            logprobs = _joined([first, *(self._logprobs(*it, at) or {} for it, at in places)])
        return Step([], "".join(texts) + speller.pending, logprobs, None)

    def begin_with(self, echo: Step) -> None:
        self._echo, self._text_length = echo, len(echo.text)

    def add(self, token: Token, likeliest: list[Token]) -> Step:
        """A token that stops the choice has its id reported, but no text."""
        self.ids.append(token.id)
        if token.id in self.reply.stop_ids:
            spelled, self.finish_reason = "", "stop"
        else:
            spelled = self._speller.add(token.id)
            self.finish_reason = "length" if len(self.ids) == self._max_tokens else None
        if self.finish_reason:
            spelled += self._speller.pending
        logprobs = self._logprobs(token, likeliest, self._text_length)
        self._text_length += len(spelled)
        text = self._release(spelled)
        held_text = self._held + self._speller.pending
        if echo := self._echo:
            self._echo, text = None, echo.text + text
            logprobs = _joined([echo.logprobs, logprobs]) if echo.logprobs and logprobs else None
        return Step([token.id], text, logprobs, self.finish_reason, held_text)

    def _release(self, spelled: str) -> str:
        passed, text, self._held = self._held, self._held + spelled, ""
        stops, may_stop = self.reply.stops, len(self.ids) > self.reply.asked.min_tokens
        if may_stop and (found := first_stop(text, passed, stops)):
            self.finish_reason = "stop"
            return text[: found[0]]
        if self.finish_reason is None:
            for at in range(len(text) if stops else 0):
                if any(stop.startswith(text[at:]) for stop in stops):
                    text, self._held = text[:at], text[at:]
                    break
        return text

    def _logprobs(self, token: Token, likeliest: list[Token], offset: int) -> Json | None:
        def spell(token: Token) -> str:
            return self.reply.vocabulary.decode([token.id], False)

        def entry(token: Token) -> Json:
            text = spell(token)
            return {"token": text, "logprob": token.logprob, "bytes": list(text.encode())}

        if self.reply.asked.top_count is None:
            return None
        if isinstance(self.reply.asked, Chat):
            return {"content": [entry(token) | {"top_logprobs": list(map(entry, likeliest))}]}
        return {
            "tokens": [spell(token)],
            "token_logprobs": [token.logprob],
            "top_logprobs": [{spell(each): each.logprob for each in (*likeliest, token)}],
            "text_offset": [offset],
        }
