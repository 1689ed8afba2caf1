"""From tokens to OpenAI's streamed chunks: text, stopping and logprobs."""

import random
import secrets
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from weightrelay.integrations.transformers.options import Asked, Chat
from weightrelay.worker.engine import WITHHELD, Json

_KEPT_TOKENS = 11  # Some tokenizers spell a token by what comes before it.
_CHARACTER_TOKENS = 4  # at most, for one that is spelled in bytes
_PARTIAL = "\ufffd"  # The rest of this character is in a later token.


@dataclass(frozen=True, slots=True)
class Vocabulary:
    decode: Callable[[list[int], bool], str]  # with whether to skip special tokens
    eos_ids: frozenset[int]
    context_tokens: int


class Token(NamedTuple):
    id: int
    logprob: float


class Reply:
    """All that is generated for one request."""

    def __init__(
        self, model_name: str, asked: Asked, prompts_ids: list[list[int]], vocabulary: Vocabulary
    ) -> None:
        self.asked, self.vocabulary = asked, vocabulary
        self.is_wanted = True
        self.stops = [asked.stop] if isinstance(asked.stop, str) else asked.stop
        self.stop_ids = {*asked.stop_token_ids, *(() if asked.ignore_eos else vocabulary.eos_ids)}
        is_chat = isinstance(asked, Chat)
        self.envelope: Json = {
            "id": f"{'chatcmpl' if is_chat else 'cmpl'}-{secrets.token_hex(12)}",
            "object": "chat.completion.chunk" if is_chat else "text_completion",
            "created": int(time.time()),
            "model": model_name,
        }
        self.prompts = [
            Prompt(self, ids, [Choice(self, at * asked.n + i, ids) for i in range(asked.n)])
            for at, ids in enumerate(prompts_ids)
        ]

    def usage(self) -> Json:
        made = sum(len(choice.ids) for prompt in self.prompts for choice in prompt.choices)
        usage = {"prompt_tokens": sum(len(p.ids) for p in self.prompts), "completion_tokens": made}
        usage["total_tokens"] = sum(usage.values())
        return self.envelope | {"choices": [], "usage": usage}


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
        self._index = index
        wanted = (isinstance(asked, Chat) and asked.max_completion_tokens) or asked.max_tokens
        room = reply.vocabulary.context_tokens - len(prompt_ids)
        self._max_tokens = min(wanted or room, room)
        self._spelled, self._unspelled = prompt_ids[-_KEPT_TOKENS:], list[int]()
        self._held = ""  # It may turn out to begin a stop string.
        self._text_length = 0

    @property
    def is_running(self) -> bool:
        return self.finish_reason is None and self.reply.is_wanted

    def add(self, token: Token, likeliest: list[Token]) -> Json:
        """Returns the token's chunk. One that stops the choice has its id reported, but no text."""
        self.ids.append(token.id)
        if token.id in self.reply.stop_ids:
            self.finish_reason = "stop"
        else:
            self._unspelled.append(token.id)
            self.finish_reason = "length" if len(self.ids) == self._max_tokens else None
        offset, spelled = self._text_length, self._spell(token.id not in self.reply.stop_ids)
        self._text_length += len(spelled)
        return self._chunk(self._release(spelled), self._logprobs(token, likeliest, offset))

    def _decode(self, ids: list[int]) -> str:
        return self.reply.vocabulary.decode(ids, self.reply.asked.skip_special_tokens)

    def _spell(self, has_grown: bool) -> str:
        """The text that is new, up to its last whole character. So a cut holds back no whole one,
        and a reply that goes on from its token ids need not know of the cut."""
        lead, text = self._with_lead()
        ids = lead + self._unspelled
        if has_grown and text.endswith(_PARTIAL) and (rescued := self._after_invalid_bytes(ids)):
            return rescued
        # A prompt of token ids may end inside a character, which is then the reply's.
        at = len(lead)
        while (before := self._decode(ids[:at])).endswith(_PARTIAL) and self._parts_a_character(
            ids, at
        ):
            at -= 1
        if not text.startswith(before):
            before = before.rstrip(_PARTIAL)
        start = max(len(before), len(self._decode(ids[:-1] if has_grown else ids).rstrip(_PARTIAL)))
        if text.endswith(_PARTIAL) and self.finish_reason is None:
            return text.rstrip(_PARTIAL)[start:]
        self._spelled, self._unspelled = ids[-_KEPT_TOKENS:], []
        return text[start:]

    def _after_invalid_bytes(self, ids: list[int]) -> str:
        """With byte fallback, an invalid byte spoils the rest of its run of bytes. If the last
        tokens spell a character by themselves, this gives it, and forgets what came before."""
        for count in range(1, _CHARACTER_TOKENS + 1):
            last = ids[-count:]
            # Twice, since a tokenizer may drop a space that begins a text.
            character = self._decode(last * 2)[len(self._decode(last)) :]
            if not character:  # It was skipped.
                break
            if _PARTIAL not in character:
                invalid = self._decode(self._unspelled[:-count])
                self._spelled, self._unspelled = last, []
                return invalid[len(invalid.rstrip(_PARTIAL)) :] + character
        return ""

    def _with_lead(self) -> tuple[list[int], str]:
        """The last few spelled tokens, and their text with the unspelled. Begun inside a character,
        a tokenizer with byte fallback would spoil every byte that follows."""
        tried = []
        for more in range(_CHARACTER_TOKENS):
            lead = self._spelled[more - _KEPT_TOKENS :]
            tried.append((lead, text := self._decode(lead + self._unspelled)))
            if not text.startswith(_PARTIAL):
                return lead, text
        return min(tried, key=lambda it: it[1].count(_PARTIAL))

    def _parts_a_character(self, ids: list[int], at: int) -> bool:
        """Half a character looks like a true U+FFFD, but then the other half makes more of them."""
        whole, *parts = (self._decode(it).count(_PARTIAL) for it in (ids, ids[:at], ids[at:]))
        return sum(parts) > whole

    def _release(self, spelled: str) -> str:
        text, self._held = self._held + spelled, ""
        stops = self.reply.stops if len(self.ids) >= self.reply.asked.min_tokens else []
        if found := [text.index(stop) for stop in stops if stop in text]:
            self.finish_reason = "stop"
            return text[: min(found)]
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

    def _chunk(self, text: str, logprobs: Json | None) -> Json:
        asked, is_first = self.reply.asked, len(self.ids) == 1
        choice: Json = {"index": self._index, "finish_reason": self.finish_reason}
        choice["logprobs"] = logprobs
        chunk = self.reply.envelope | {"choices": [choice]}
        if isinstance(asked, Chat):
            choice["delta"] = ({"role": "assistant"} if is_first else {}) | {"content": text}
        else:
            choice["text"] = text
        if self._held:
            choice[WITHHELD] = {"content" if isinstance(asked, Chat) else "text": self._held}
        if asked.return_token_ids:
            choice["token_ids"] = self.ids[-1:]
            if is_first:
                (chunk if isinstance(asked, Chat) else choice)["prompt_token_ids"] = self.prompt_ids
        return chunk
