"""This module sends an engine's answer to the client, whole or as a stream, with the tag added.

A reply across versions has tags only in its spans. A top-level tag would be taken to cover all its
tokens, and even a single chunk may have the tokens, or the held-back text, of two versions.
"""

import asyncio

import msgspec
from aiohttp import web

from weightrelay.client.progress import LINES, End, Line, Tokens
from weightrelay.errors import WeightRelayError
from weightrelay.net.refusals import STATUS_OF, openai_error
from weightrelay.worker.engine import PROGRESS, SPANS, UNFINISHED, Json, Load, Request
from weightrelay.worker.passing import Call, Event
from weightrelay.worker.serving.heartbeats import BEATING
from weightrelay.worker.serving.rollouts import tag_headers

_DONE = b"data: [DONE]\n\n"
_ENVELOPE = ("id", "object", "created", "model")
# This limits a client that stops reading a stream across versions, since no swap cuts that.
_UNREAD_S = 60.0
# A failure with one of these texts casts doubt on the earlier tokens. The text is matched because
# the failure may have crossed HTTP.
_SIGNS_OF_BAD_WEIGHTS = ("damaged", "logits are not numbers")
# JSON allows these unescaped, but some clients, such as httpx, would end an event's line there.
_LINE_BREAKS = {chr(code).encode(): b"\\u%04x" % code for code in (0x85, 0x2028, 0x2029)}


def tag_of(load: Load, prefix: str = "weights_") -> Json:
    tag = {"version": load.version, "hash": load.hash, "step": load.step, "run": load.run}
    return {prefix + name: value for name, value in tag.items()}


class Whole:
    def __init__(self, http: web.Request, load: Load, request: Request) -> None:
        self._http, self._request = http, request
        tag, headers = _labels(load, "application/json", request.across_versions)
        self._tag = tag | {"weights_files_hash": load.files_hash}
        self.is_complete = False
        self.token_count = 0  # This covers all choices.
        self.response = web.Response(headers=headers)

    async def add(self, reply: Json) -> None:
        self.response.body = msgspec.json.encode(_as_asked(self._request, reply) | self._tag)
        self.is_complete = True
        self.token_count = _count_tokens(reply)

    def stop_waiting(self) -> None:
        """Does nothing, since nothing is written before `end`."""

    async def end(self, _: WeightRelayError | None) -> None:
        await self.response.prepare(self._http)
        await self.response.write_eof()


class _Events:
    def __init__(self, http: web.Request, load: Load, has_spans: bool = False) -> None:
        self._http = http
        self._tag, headers = _labels(load, "text/event-stream", has_spans)
        self._unsent = bytearray()
        self._writing: asyncio.Timeout | None = None
        self.response = web.StreamResponse(headers=headers)

    def stop_waiting(self) -> None:
        """Interrupts a write. That loses nothing, since the transport has its bytes."""
        if self._writing:
            self._writing.reschedule(0)

    async def _flush_until(self, cut: asyncio.Event, limit_s: float | None = None) -> None:
        try:
            async with asyncio.timeout(limit_s) as self._writing:
                await self._flush()
        except TimeoutError:
            cut.set()
        finally:
            self._writing = None

    async def _flush(self) -> None:
        if not self.response.prepared:
            await self.response.prepare(self._http)
        data, self._unsent = self._unsent, bytearray()
        await self.response.write(data)


class Progressing(_Events):
    """This is a whole reply with tokens or heartbeats sent ahead of it: see `client.progress`."""

    def __init__(self, http: web.Request, load: Load, request: Request) -> None:
        super().__init__(http, load, request.across_versions)
        self._request, self._files_hash = request, load.files_hash
        self._last_tag: Json | None = None
        self._body = b""
        self.is_complete = False
        self.token_count = 0
        self.response.content_type = LINES
        self.response = http.get(BEATING, self.response)

    async def add(self, answer: Json) -> None:
        if not (made := answer.get(PROGRESS)):
            tag = self._tag | {"weights_files_hash": self._files_hash}
            self._body = msgspec.json.encode(_as_asked(self._request, answer) | tag)
            self.is_complete, self.token_count = True, _count_tokens(answer)
            return
        tokens = Tokens(made["ids"], made["logprobs"])
        if not self._last_tag:
            tokens.prompt_ids, tokens.files_hash = made["prompt_ids"], self._files_hash
        if made["tag"] != self._last_tag:
            tokens.tag = self._last_tag = made["tag"]
        self._add_line(tokens)
        if not self._request.cut.is_set():
            await self._flush_until(self._request.cut, _UNREAD_S)

    async def end(self, failure: WeightRelayError | None) -> None:
        status, is_unsound = 200, False
        if failure:
            status = STATUS_OF.get(type(failure), 503)
            is_unsound = any(sign in str(failure) for sign in _SIGNS_OF_BAD_WEIGHTS)
            self._body = msgspec.json.encode(openai_error(status, failure))
        self._add_line(End(status, msgspec.Raw(self._body), is_unsound))
        await self._flush()
        await self.response.write_eof()

    def _add_line(self, line: Line) -> None:
        self._unsent += msgspec.json.encode(line) + b"\n"


class Stream(_Events):
    """This is a stream of server-sent events. The headers wait for the first chunk, so that an
    earlier error gets its own status."""

    def __init__(
        self,
        http: web.Request,
        load: Load,
        request: Request,
        choice_count: int,
        wants_usage: bool,
    ) -> None:
        super().__init__(http, load, request.across_versions)
        # This covers all choices. Until the usage comes, each chunk counts as one token.
        self.token_count = 0
        self._request, self._wants_usage = request, wants_usage
        self._envelope = request.new_envelope()
        self._open = set(range(choice_count))

    @property
    def is_complete(self) -> bool:
        return not self._open

    async def add(self, answer: Json) -> None:
        """Sends a chunk. A slow client gives the engine backpressure, but only until a cut."""
        self._envelope = {key: answer.get(key) for key in _ENVELOPE} | {
            "object": self._envelope["object"]
        }
        self._open -= {it["index"] for it in answer["choices"] if it.get("finish_reason")}
        self.token_count = _count_tokens(answer) or self.token_count + len(answer["choices"])
        # Other chunks than the usage may have no choice either, such as SGLang's routed experts.
        if answer["choices"] or not answer.get("usage") or self._wants_usage:
            self._unsent += _event(_as_chunk(_as_asked(self._request, answer)) | self._tag)
        if self._unsent and not self._request.cut.is_set():
            await self._flush_until(
                self._request.cut, _UNREAD_S if self._request.across_versions else None
            )

    async def end(self, failure: WeightRelayError | None) -> None:
        if failure:
            self._unsent += _event(openai_error(STATUS_OF.get(type(failure), 503), failure))
        else:
            if self._open:  # vLLM says nothing of a choice that is cut before its first token.
                ending = self._request.text_field("") | {"finish_reason": UNFINISHED}
                ending |= {SPANS: []} if self._request.across_versions else {}
                choices = [{"index": index} | ending for index in sorted(self._open)]
                self._unsent += _event(self._envelope | {"choices": choices} | self._tag)
            self._unsent += _DONE
        await self._flush()
        await self.response.write_eof()


class Passed(_Events):
    """This is a reply from an engine's own route, whose first answer shows if it is a stream."""

    def __init__(self, http: web.Request, load: Load, call: Call) -> None:
        super().__init__(http, load)
        self._load, self._cut = load, call.cut
        self.is_complete = False
        if call.path.endswith("/render"):
            # This reply is reused as a request, which a tag would tie to one version.
            self._tag = {}

    async def add(self, answer: Json | Event) -> None:
        if isinstance(answer, Event):
            self._unsent += b"event: %b\n" % answer.name.encode() if answer.name else b""
            self._unsent += _DONE if answer.data is None else _event(answer.data | self._tag)
            if not self._cut.is_set():
                await self._flush_until(self._cut)
            return
        tag = self._tag | {"weights_files_hash": self._load.files_hash}
        tagged = [it | tag for it in answer] if isinstance(answer, list) else answer | tag
        self._unsent += msgspec.json.encode(tagged)
        self.response.content_type = "application/json"
        self.response.content_length, self.is_complete = len(self._unsent), True

    async def end(self, failure: WeightRelayError | None) -> None:
        if failure:  # Anthropic's clients go by the event's name, and OpenAI's by its `error`.
            error = openai_error(STATUS_OF.get(type(failure), 503), failure)
            self._unsent += b"event: error\n" + _event({"type": "error"} | error)
        await self._flush()
        await self.response.write_eof()


Reply = Whole | Progressing | Stream | Passed


def _count_tokens(answer: Json) -> int:
    return int((answer.get("usage") or {}).get("completion_tokens") or 0)


def _as_asked(request: Request, answer: Json) -> Json:
    if request.wants_text:
        return answer
    return answer | {"choices": [choice | _no_text(choice) for choice in answer["choices"]]}


def _no_text(choice: Json) -> Json:
    empty = {"text": "", "message": {"role": "assistant", "content": ""}, "delta": {}}
    return {field: value for field, value in empty.items() if field in choice}


def _as_chunk(answer: Json) -> Json:
    """Converts a whole chat reply, which an engine may give, to a chunk for a streaming client."""
    if answer.get("object") != "chat.completion":
        return answer
    choices = [dict(choice) for choice in answer["choices"]]
    for choice in choices:
        delta = choice["delta"] = dict(choice.pop("message"))
        if calls := delta.get("tool_calls"):
            delta["tool_calls"] = [call | {"index": index} for index, call in enumerate(calls)]
    return answer | {"object": "chat.completion.chunk", "choices": choices}


def _event(message: Json) -> bytes:
    data = msgspec.json.encode(message)
    for line_break, escaped in _LINE_BREAKS.items():
        data = data.replace(line_break, escaped)
    return b"data: %b\n\n" % data


def _labels(load: Load, content_type: str, has_spans: bool) -> tuple[Json, dict[str, str]]:
    """Returns the fields to add to a reply or to each of its chunks, and the reply's headers."""
    headers = {"Content-Type": content_type, "Cache-Control": "no-store"}
    if has_spans:
        return {}, headers
    return tag_of(load), headers | tag_headers(load.version, load.hash, load.step, load.run)
