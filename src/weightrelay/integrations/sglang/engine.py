"""SGLang as an engine: a server that runs on the worker's host, driven by its documented routes.

A load's token becomes the server's `weight_version`, which streamed chunks don't carry. So the
server is asked for it once a reply's first chunk has come. That is proof, and not a poll: one
process alone was ever given the token, before the request was sent. If it still answers afterwards,
then it is the one that took the request, and the rest comes over the same connection. One
answer serves all the replies that had begun when it was asked for.
"""

import asyncio
import contextlib
import json
import math
import re
from collections.abc import AsyncGenerator, Callable
from functools import partial
from itertools import zip_longest
from pathlib import Path
from typing import Annotated, Any

import aiohttp
import msgspec

from weightrelay.errors import BadConfig, BadWeights, Rejected, Unavailable
from weightrelay.files.tensorfile import TensorFiles
from weightrelay.integrations.precision import beyond, dtype_for
from weightrelay.integrations.sglang.choices import Chunks, as_choices, ids_in_step
from weightrelay.integrations.sglang.dead_ends import (
    check_logits,
    without_dead_ends,
    without_even_draws,
)
from weightrelay.integrations.sglang.folder import check_unchanged
from weightrelay.integrations.sglang.text import LaggingText, without_echoes
from weightrelay.integrations.streams import (
    broken_as_unavailable,
    check_sizes,
    posting,
    read_chunks,
    streamed,
)
from weightrelay.publisher.files import QUANTIZATION_FILES, read_files
from weightrelay.runtime.tasks import cancel
from weightrelay.runtime.threads import in_thread
from weightrelay.weights.hashing import hash_chunk
from weightrelay.worker.engine import Json, Load, Request, Route, Setup

_NAME = "SGLang"
_ANSWER_S = 10.0
_IDLE_WAIT_S = 30
_ABORT_EVERY_S = 0.1
# Choices that are asked for on their own, and have no token yet. SGLang applies the template for
# each on its one event loop, and thousands at once would silence it until it was taken for dead.
_OPENING_CHOICES = 64
_BEFORE_HASH = "+folder-"  # in a `weight_version`, after the token
_MEDIA_CACHE = "SGLANG_VLM_CACHE_SIZE_MB"
_SANITIZE = "SGLANG_SANITIZE_NAN_LOGITS"
# SGLang ends a reply at these tokens too, if the tokenizer has them.
_MORE_ENDS = ("<|eom_id|>", "<|content_model_end_sampling|>", "<|ifm|im_end|>")
_HEAD, _EMBEDDING = "lm_head.weight", re.compile(r"(embed_tokens|embeddings?|wte)\.weight$")
_KEEP_ALIVE_S = 3.0  # SGLang closes an idle connection after 5 s.
# Each would let tokens depend on other weights, or on what another version left behind.
_FORBIDDEN = ("lora_path", "session_id", "session_params", "bootstrap_host", "bootstrap_room")
# Settings of the server's. Its flush doesn't reach what they keep, and other servers may share it.
_OUTER_CACHES = (
    *("hicache_storage_backend", "enable_lmcache", "enable_flexkv", "enable_mm_global_cache"),
    "enable_unified_cache_external_linker",
)
# A pattern may backtrack for ever, and it aborts every request that a `rid` is a prefix of.
_HARMFUL = ("stop_regex", "rid")
# For these the chat route does more than apply a template.
_CHAT_ONLY = ("tools", "response_format", "input_ids", "return_meta_info")
_GRAMMARS = ("regex", "ebnf", "json_schema")
_PATTERN = re.compile(rb'"pattern":"|"patternProperties":\{')  # in a JSON schema
_UNSTREAMED: Json = {"stream": False, "stream_options": None}
# A chat's stream refuses these, or serves them badly.
_NOT_STREAMED = ("return_token_ids", "return_prompt_token_ids", "return_meta_info", "logprobs")
_IN_SGLEXT = ("return_input_ids_in_sglext", "return_output_ids_in_sglext")  # for chats alone
# A chat ignores these, and a completion or the tokenizing route doesn't.
_NOT_FOR_CHATS = ("prompt", "echo", "suffix", "best_of", "json_schema", "add_generation_prompt")
# What a chat takes from generation_config.json, and a completion doesn't.
_SAMPLING = ("temperature", "top_p", "top_k", "min_p", "repetition_penalty")
# SGLang indexes the vocabulary by these unchecked, and dies of one that is too large.
_INDEXES = ("prompt", "input_ids", "stop_token_ids", "logprobs", "top_logprobs")
# A multimodal model's dtype is that of the first of these that its configuration has.
_TEXT_CONFIGS = ("thinker_config", "llm_config", "language_config", "text_config")
# It can't be asked which parameters it keeps in FP32, but these it does.
_KEPT_WIDE = re.compile(r"[._](scale|scale_inv|scale_2|e_score_correction_bias)$")
_QUANTIZED = re.compile(r"(weight|input|\b[kv])_scale|\.(qweight|weight_packed)$")


class Options(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    model_dir: str  # the folder that the server is started on
    url: str = "http://127.0.0.1:30000"  # of the server itself, and not of a router
    api_key_file: str | None = None


_Count = Annotated[int, msgspec.Meta(ge=-1, le=1 << 30)]


class _Numbers(msgspec.Struct):
    """SGLang would take these as strings too, and puts them unchecked into tensors of 32 bits."""

    prompt: str | list[Any] | None = None
    echo: bool | None = None
    input_ids: list[int] | None = None
    stop_token_ids: list[int] | None = None
    logprobs: bool | int | None = None
    top_logprobs: int | None = None
    top_k: _Count | None = None
    max_tokens: _Count | None = None
    max_completion_tokens: _Count | None = None
    min_tokens: _Count | None = None
    routed_experts_start_len: _Count | None = None
    n: Annotated[int, msgspec.Meta(ge=1, le=4096)] | None = None
    # One beyond FP32 would make the probabilities NaN.
    temperature: Annotated[float, msgspec.Meta(le=1e4)] | None = None
    logit_bias: dict[str, Annotated[float, msgspec.Meta(ge=-1e4, le=1e4)]] | None = None
    repetition_penalty: Annotated[float, msgspec.Meta(ge=1e-3)] | None = None


class SglangEngine:
    maps_buffer = False

    def __init__(self, setup: Setup) -> None:
        options = setup.options_as(Options)
        self._model_dir = Path(options.model_dir)
        self._session = aiohttp.ClientSession(
            options.url,
            connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=_KEEP_ALIVE_S),
            headers=_authorization(options.api_key_file),
            timeout=aiohttp.ClientTimeout(),
        )
        self._token: str | None = None  # A failed update leaves the server its old one.
        self._update: asyncio.Task[None] | None = None
        self._abort: asyncio.Task[None] | None = None
        self._vocabulary_size = math.inf
        self._chat_defaults: Json = {}
        self._splits_reasoning = self._steers_reasoning = self._template_stops = False
        self._texts: dict[int, LaggingText] = {}  # by the identity of a running request
        self._token_texts: dict[int, str] = {}
        self._caches_media = self._dies_of_dead_ends = self._gives_logprobs = True
        self._streams_every_logprob = self._gives_output_ids = self._has_long_steps = False
        self._ends: set[int | str] = set()  # the tokens that end a reply, by id or by text
        self._opening = asyncio.Semaphore(_OPENING_CHOICES)
        self._proving = asyncio.Lock()
        self._proofs_asked = 0
        self._proof = 0, ""  # the last that came: its number, and the server's token

    async def check(self, load: Load) -> None:
        with contextlib.suppress(Unavailable):  # That is no fault of the version's.
            await self._check(load)

    async def load(self, load: Load) -> None:
        self._token = None
        # SGLang can't be told to stop an update, and two at once could finish in either order.
        # A late abort would end the next version's requests.
        for task in filter(None, (self._update, self._abort)):
            await asyncio.wait([task])
        self._abort = None
        config, server, folder_hash = await self._check(load)
        self._chat_defaults = await in_thread(None, _chat_defaults, self._model_dir, server)
        self._splits_reasoning = bool(server.get("reasoning_parser"))
        self._streams_every_logprob = self._splits_reasoning or bool(server.get("tool_call_parser"))
        self._ends = await in_thread(None, _end_tokens, self._model_dir, config)
        self._gives_output_ids = bool(server.get("return_output_ids"))
        self._has_long_steps = (server.get("stream_interval") or 1) > 1
        self._steers_reasoning = bool(server.get("enable_strict_thinking"))
        self._template_stops, self._token_texts = await self._has_built_in_template(), {}
        # It keeps the embeddings of images, and neither a flush nor a load drops them.
        self._caches_media = not _has_variable(server, _MEDIA_CACHE, "0")
        self._dies_of_dead_ends = not _has_variable(server, _SANITIZE, "1")
        self._vocabulary_size = (config.get("text_config") or config).get("vocab_size") or math.inf
        self._update = asyncio.create_task(self._replace_weights(load, folder_hash))
        await asyncio.shield(self._update)
        if not self._dies_of_dead_ends:
            ask = partial(self._post_stream, "completions")
            self._gives_logprobs = await check_logits(
                lambda body: ask(streamed(body)), self._vocabulary_size
            )
        self._token = load.token

    async def holds(self, token: str) -> bool:
        with contextlib.suppress(Unavailable):
            held, _ = await self._held()
            return held == token == self._token
        return False

    async def decode(self, request: Request, prompt_ids: list[int], ids: list[int]) -> Json:
        raise Rejected("this engine can't decode token ids")

    def hurry(self, request: Request) -> bool:
        if not self._is_whole(request):
            return id(request) in self._texts and self._texts[id(request)].hurry()
        if self._abort is None:
            self._abort = asyncio.create_task(self._abort_all())
        return True

    async def close(self) -> None:
        await cancel([task for task in (self._update, self._abort) if task])
        await self._session.close()

    async def generate(self, request: Request) -> AsyncGenerator[Json, None]:
        if request.token != self._token:
            raise Unavailable("SGLang does not hold that version")
        if used := [option for option in _FORBIDDEN if request.body.get(option) is not None]:
            raise Rejected(f"with {used[0]} a reply could not be tagged: leave it out")
        if used := [option for option in _HARMFUL if request.body.get(option) is not None]:
            raise Rejected(f"with {used[0]} a request could stop everyone's: leave it out")
        if request.body.get("prompt_embeds") is not None:
            raise Rejected("SGLang would ignore prompt_embeds: give text or token ids")
        if self._caches_media and _has_media(request.body):
            raise Rejected(
                "SGLang could answer from an older version's embedding of an image: send only"
                f" text, or start it with {_MEDIA_CACHE}=0 and SGLANG_EXPOSE_OWN_ENV_VARS=1"
            )
        check_sizes(request.body)
        _check_numbers(request.body, self._vocabulary_size)
        if self._dies_of_dead_ends and _may_bar_every_token(request.body, self._vocabulary_size):
            raise Rejected(
                "a grammar, a constrained tool, or min_tokens may leave no token to pick, and"
                f" SGLang would die: start it with {_SANITIZE}=1 and SGLANG_EXPOSE_OWN_ENV_VARS=1"
            )
        skips = request.body.get("skip_special_tokens", True)
        text = self._texts[id(request)] = LaggingText(partial(self._detokenize, skips=skips))
        try:
            async with contextlib.aclosing(self._ask(request, text)) as chunks:
                async for chunk in chunks:
                    yield chunk
        finally:
            self._texts.pop(id(request), None)

    async def _proven(self, token: str, chunks: Chunks, is_choice: bool = False) -> Chunks:
        """Of one reply of the server's."""
        async with contextlib.aclosing(chunks):
            async with self._opening if is_choice else contextlib.nullcontext():
                first = await anext(chunks, None)
            if first is None or not await self._next_proof() == token == self._token:
                raise Unavailable("SGLang has been restarted, and has lost that version")
            yield first
            async for chunk in chunks:
                yield chunk

    async def _next_proof(self) -> str:
        """The server's token, by a question that is sent after this call. It has no time limit, as
        the reply has none: a server that hangs fails `holds`, and then the worker cuts both."""
        too_early = self._proofs_asked
        async with self._proving:
            if self._proof[0] <= too_early:
                self._proofs_asked += 1
                token, _ = await self._held(is_timed=False)
                self._proof = self._proofs_asked, token
            return self._proof[1]

    async def _check(self, load: Load) -> tuple[Json, Json, str]:
        """Raises unless the version fits. Returns config.json, the server's settings, and the
        folder's hash."""
        config = await in_thread(None, _check_folder, load, self._model_dir)
        server, (_, last_hash) = await self._get("/server_info"), await self._held()
        folder_hash = await in_thread(None, check_unchanged, self._model_dir, last_hash, server)
        await in_thread(None, _check_precision, load, config, server)
        _check_caches(server)
        if server.get("quantization") and not _quantized_by(self._model_dir, config):
            raise BadConfig("SGLang would quantize the weights: start it without --quantization")
        return config, server, folder_hash

    async def _held(self, is_timed: bool = True) -> tuple[str, str]:
        """The token of the server's last load, and the hash that its folder had then."""
        version = str((await self._get("/model_info", is_timed)).get("weight_version"))
        token, _, folder_hash = version.partition(_BEFORE_HASH)
        return token, folder_hash

    async def _has_built_in_template(self) -> bool:
        """Those have stop strings, which no route tells. They alone make this complaint."""
        system = {"role": "system", "content": [{"type": "text", "text": "a"}] * 2}
        try:
            await self._post(
                "/v1/tokenize", {"messages": [system, {"role": "user", "content": "a"}]}
            )
        except (Rejected, Unavailable) as error:
            return "should be a single text" in str(error)
        return False

    async def _get(self, route: str, is_timed: bool = True) -> Json:
        timeout_s = _ANSWER_S if is_timed else None
        with broken_as_unavailable(_NAME):
            async with asyncio.timeout(timeout_s), self._session.get(route) as reply:
                reply.raise_for_status()
                found: Json = await reply.json()
                return found

    async def _replace_weights(self, load: Load, folder_hash: str) -> None:
        update = {
            "model_path": str(load.folder.absolute()),
            "load_format": "safetensors",  # even if it was started on dummy weights
            "weight_version": f"{load.token}{_BEFORE_HASH}{folder_hash}",
            "flush_cache": True,
        }
        try:
            # It goes on with a closed request for a while, and can't flush until that has ended.
            await self._post("/abort_request", {"abort_all": True})
            await self._post(f"/flush_cache?timeout={_IDLE_WAIT_S}", {})
            await self._post("/update_weights_from_disk", update)
        except Rejected as error:
            raise Unavailable(f"SGLang did not load version {load.version}: {error}") from None

    async def _abort_all(self) -> None:
        """Until the next load begins. An abort misses what has yet to reach SGLang's scheduler,
        such as the choices of a chat whose prompt is still waiting."""
        while self._token is not None:
            with contextlib.suppress(Rejected, Unavailable, TimeoutError):
                async with asyncio.timeout(_ANSWER_S):
                    await self._post("/abort_request", {"abort_all": True})
            await asyncio.sleep(_ABORT_EVERY_S)

    async def _post(self, route: str, body: Json) -> bytes:
        async with posting(_NAME, self._session, route, body) as reply:
            return await reply.read()

    def _ask(self, request: Request, text: LaggingText) -> Chunks:
        """SGLang's chat stream has no token ids, and no logprobs for a token that has no text. Nor
        does it say that a choice has ended until all have, so a cut would leave it unfinished."""
        route, body, proven = request.route, request.body, partial(self._proven, request.token)
        if route == "completions":
            return proven(self._completion(body, text))
        if self._is_whole(request):
            return proven(self._whole_chat(body))
        if self._needs_more_than_a_stream(body):
            return proven(self._chat_by_ids(body, text))
        if (count := body.get("n") or 1) == 1:
            return proven(self._stream(route, body))
        one = body | {"n": 1}
        return as_choices([proven(self._stream(route, one), is_choice=True) for _ in range(count)])

    def _is_whole(self, request: Request) -> bool:
        """Whether no stream adds up to SGLang's own reply. Its streaming parser makes a sound tool
        call of one that is malformed or unfinished, and drops the text that it has held back."""
        body = request.body
        if request.route == "completions" or body.get("return_token_ids"):
            return False
        if not body.get("stream") and _callable_tools(body):
            return True
        if not self._needs_more_than_a_stream(body):
            return False
        if any(map(body.get, _IN_SGLEXT)) or has_media(body) or _max_tokens(body) == 0:
            return True  # A completion has no place for these.
        return not _is_plain(body) or self._splits_reasoning or self._template_stops

    def _needs_more_than_a_stream(self, chat: Json) -> bool:
        """A dead end may show only in the logprob of a last token without text, and a chat's stream
        has that only if the server has a parser. With several tokens in a step, a stream often
        repeats CJK characters, which SGLang's whole reply doesn't."""
        may_hide_it = not self._streams_every_logprob and _may_bar_every_token(
            chat, self._vocabulary_size
        )
        may_repeat = self._has_long_steps and not chat.get("stream")
        return may_hide_it or may_repeat or any(map(chat.get, _NOT_STREAMED))

    async def _completion(self, body: Json, text: LaggingText) -> Chunks:
        """It takes the ids to keep its text up with its logprobs, and a whole reply's text right.
        SGLang would score the prompt of any echo with top logprobs, even those that only the worker
        wants. So it is asked to echo only for a client that wants those scores."""
        needs_ids = body.get("logprobs") is not None or not body.get("stream")
        adds_ids = needs_ids and not body.get("return_token_ids")
        asked = body | {"return_token_ids": True} if adds_ids else body
        echoes = await self._echoes(body) if body.get("echo") else {}
        if echoes and not body.get("logprobs"):
            asked = asked | {"echo": False}
        chunks = self._stream("completions", asked)
        chunks = text.follow(without_echoes(chunks, dict(echoes)) if asked.get("echo") else chunks)
        async with contextlib.aclosing(chunks):
            async for chunk in chunks:
                for choice in chunk["choices"]:
                    choice["text"] = echoes.pop(choice["index"], "") + choice["text"]
                    if adds_ids:
                        choice.pop("token_ids", None)
                        choice.pop("prompt_token_ids", None)
                yield chunk

    async def _echoes(self, body: Json) -> dict[int, str]:
        """By choice, as SGLang spells them."""
        prompt, count = body.get("prompt") or [], body.get("n") or 1
        is_one = isinstance(prompt, str) or any(isinstance(it, int) for it in prompt)
        texts = [
            it if isinstance(it, str) else await self._detokenize(it, skips=True)
            for it in ([prompt] if is_one else prompt)
        ]
        return dict(enumerate(it for it in texts for _ in range(count)))

    def _whole_chat(self, chat: Json) -> Chunks:
        async def ask(body: Json) -> Chunks:
            with_ids = body | {"return_output_ids_in_sglext": True}
            reply = msgspec.json.decode(await self._post("/v1/chat/completions", with_ids))
            extras = reply.get("sglext") or {}
            for choice, ids in zip_longest(reply["choices"], extras.get("output_ids") or ()):
                _heed_stops(choice, body)
                if choice["finish_reason"] == "abort" and ids and not body.get("ignore_eos"):
                    await self._heed_stop_tokens(choice, ids, body)
            if not (body.get("return_output_ids_in_sglext") or self._gives_output_ids):
                extras.pop("output_ids", None)
                if not any(extras.values()):
                    reply.pop("sglext", None)
            yield reply

        return self._watched(ask, "chat/completions", chat | _UNSTREAMED)

    async def _heed_stop_tokens(self, choice: Json, ids: list[int], chat: Json) -> None:
        """Nor does SGLang look for a stop token in the step that it aborts."""
        message, ends = choice["message"], self._ends.union(chat.get("stop_token_ids") or ())
        if not ends.isdisjoint(ids[:-1]):  # A step of speculative decoding has several tokens.
            raise Unavailable("SGLang went past the end of a reply as it was cut: ask again")
        text = await self._text_of(ids[-1])
        if ends.isdisjoint((ids[-1], text)):
            return
        if message.get("tool_calls"):
            choice["finish_reason"] = "tool_calls"
        elif chat.get("tool_choice") in (None, "auto", "none"):
            choice.update(finish_reason="stop", matched_stop=ids[-1])
        else:  # That token's text has kept the forced call from being parsed.
            raise Unavailable("SGLang went past the end of a call as it was cut: ask again")
        field = "content" if message.get("content") else "reasoning_content"
        if message.get(field) and not chat.get("no_stop_trim"):
            message[field] = message[field].removesuffix(text)

    def _stream(self, route: Route, body: Json) -> Chunks:
        ask = partial(self._post_stream, route)
        has_ids = route == "completions" and body.get("return_token_ids")
        return self._watched(partial(ids_in_step, ask) if has_ids else ask, route, streamed(body))

    async def _post_stream(self, route: Route, body: Json) -> Chunks:
        async with posting(_NAME, self._session, f"/v1/{route}", body) as reply:
            async for chunk in read_chunks(_NAME, reply):
                yield chunk

    def _watched(self, ask: Callable[[Json], Chunks], route: Route, body: Json) -> Chunks:
        may_bar = _may_bar_every_token(body, self._vocabulary_size)
        hides_nan = not self._dies_of_dead_ends and self._gives_logprobs
        if may_bar or (hides_nan and _max_tokens(body) != 0):  # With 0 it draws no token.
            ask = partial(without_even_draws, ask, route, self._vocabulary_size)
        # A server may make a grammar of any tool.
        return without_dead_ends(ask(body)) if may_bar or _callable_tools(body) else ask(body)

    async def _chat_by_ids(self, chat: Json, text: LaggingText) -> Chunks:
        """SGLang streams token ids for completions alone, so the chat is run as one."""
        if not _is_plain(chat):
            raise Rejected(
                "a chat with return_token_ids needs max_tokens, only text, and no"
                f" {' or '.join(_CHAT_ONLY)}"
            )
        if has_media(chat):
            raise Rejected("token ids can't hold an image or a sound: leave out return_token_ids")
        if self._template_stops and chat.get("ignore_eos") is not True:
            raise Rejected(
                "with token ids a chat would miss the stop strings of SGLang's built-in template:"
                " set return_token_ids to false, or start it with a .jinja --chat-template"
            )
        chat = {name: it for name, it in chat.items() if name not in _NOT_FOR_CHATS}
        if self._steers_reasoning or (self._splits_reasoning and any(map(chat.get, _GRAMMARS))):
            raise Rejected(
                "with token ids SGLang would not keep a grammar for after the reasoning, nor heed"
                " --enable-strict-thinking: set return_token_ids to false"
            )
        prompt = json.loads(await self._post("/v1/tokenize", chat | _UNSTREAMED))["tokens"]
        logprobs = (chat.get("top_logprobs") or 0) if chat.get("logprobs") else None
        body = self._chat_defaults | {name: it for name, it in chat.items() if it is not None}
        body |= {"prompt": prompt, "max_tokens": _max_tokens(chat), "logprobs": logprobs}
        body["return_token_ids"] = True  # They mark a choice's first chunk.
        async with contextlib.aclosing(self._completion(body, text)) as chunks:
            async for chunk in chunks:
                for choice in chunk["choices"]:
                    if found := choice.get("logprobs"):
                        entries = await self._chat_logprobs(found, choice["token_ids"])
                        choice["logprobs"] = {"content": entries}
                yield _as_chat(chunk, chat, self._chat_defaults)

    async def _chat_logprobs(self, found: Json, ids: list[int]) -> list[Json]:
        """A completion shows part of a character as Latin-1, so only a token's id tells it from a
        true letter of that kind. The alternatives have no ids, and then get no bytes."""
        rows = zip_longest(
            found["tokens"], found["token_logprobs"], found.get("top_logprobs") or ()
        )
        entries = []
        for (shown, logprob, top), token in zip(rows, ids, strict=False):
            text = await self._text_of(token) if _may_be_part(shown) else shown
            spelled = shown.encode("latin-1" if "\ufffd" in text and text != shown else "utf-8")
            entry = {"token": text, "logprob": logprob, "bytes": list(spelled)}
            others = [
                entry if it == (shown, logprob) else _alternative(*it) for it in (top or {}).items()
            ]
            entries.append(entry | {"top_logprobs": others})
        return entries

    async def _text_of(self, token: int) -> str:
        if token not in self._token_texts:
            self._token_texts[token] = await self._detokenize([token], skips=False)
        return self._token_texts[token]

    async def _detokenize(self, ids: list[int], skips: object) -> str:
        asked = {"tokens": ids, "skip_special_tokens": skips}
        return str(json.loads(await self._post("/v1/detokenize", asked))["text"])


def _heed_stops(choice: Json, chat: Json) -> None:
    """An abort gives a choice one more token, and SGLang doesn't look for a stop string in that."""
    message, stops = choice["message"], chat.get("stop") or ()
    if choice["finish_reason"] != "abort" or message.get("tool_calls"):
        return
    field = "content" if message.get("content") else "reasoning_content"
    text = message.get(field) or ""
    for stop in [stops] if isinstance(stops, str) else stops:
        if stop and stop in text:
            message[field] = text.partition(stop)[0] + (stop if chat.get("no_stop_trim") else "")
            choice.update(finish_reason="stop", matched_stop=stop)
            return


def _max_tokens(chat: Json) -> object:
    return chat.get("max_completion_tokens") or chat.get("max_tokens")


def _is_plain(chat: Json) -> bool:
    """Whether a completion of its tokens is the same."""
    has_more = any(map(chat.get, _CHAT_ONLY)) or _has_media(chat) or _callable_tools(chat)
    return _max_tokens(chat) is not None and not has_more


def _callable_tools(body: Json) -> list[Any]:
    """A message may bring tools too."""
    if body.get("tool_choice") == "none":
        return []
    messages = body.get("messages")
    parts = [body, *messages] if isinstance(messages, list) else [body]
    lists = [it.get("tools") for it in parts if isinstance(it, dict)]
    return [tool for tools in lists if isinstance(tools, list) for tool in tools]


def _may_bar_every_token(body: Json, vocabulary_size: float) -> bool:
    """Only running a client's grammar would tell whether it has a dead end. SGLang's own grammars
    have one at their last token, if `min_tokens` bars that."""
    tools, form = _callable_tools(body), body.get("response_format") or {}
    kind = form.get("type") if isinstance(form, dict) else None
    if any(map(body.get, _GRAMMARS)) or kind not in (None, "text", "json_object"):
        return True
    if tools and (body.get("tool_choice") not in (None, "auto") or any(map(_has_grammar, tools))):
        return True
    bars_most = len(body.get("stop_token_ids") or ()) > vocabulary_size / 2
    return bool(body.get("min_tokens") and (tools or kind == "json_object" or bars_most))


def _has_grammar(tool: object) -> bool:
    """Some servers make a grammar even of a tool that is not strict, its patterns included."""
    function = tool.get("function") if isinstance(tool, dict) else None
    is_strict = isinstance(function, dict) and bool(function.get("strict"))
    return is_strict or bool(_PATTERN.search(msgspec.json.encode(tool)))


def has_media(body: Json) -> bool:
    """Whether a chat has a part that isn't text, such as an image."""
    messages = body.get("messages")
    return isinstance(messages, list) and any(
        isinstance(part, dict) and (part.get("text") is None or part.get("type", "text") != "text")
        for message in messages
        if isinstance(message, dict) and isinstance(message.get("content"), list)
        for part in message["content"]
    )


def _has_media(body: Json) -> bool:
    try:
        contents = [message.get("content") for message in body.get("messages", ())]
        parts = [part for each in contents if not isinstance(each, str) for part in each or ()]
        return any(part["type"] not in ("text", "thinking") for part in parts)
    except (AttributeError, KeyError, TypeError):
        raise Rejected("give messages as a list, each with a text or a list of parts") from None


def _check_caches(server: Json) -> None:
    if used := next(filter(server.get, _OUTER_CACHES), None):
        raise BadConfig(
            "SGLang could answer from a cache of other weights: start it without"
            f" --{used.replace('_', '-')}"
        )


def _has_variable(server: Json, name: str, value: str) -> bool:
    states = server.get("internal_states", ())
    return {it.get("env_vars", {}).get(name) for it in states} == {value}


def _as_chat(chunk: Json, chat: Json, defaults: Json) -> Json:
    with_ids = chat.get("return_token_ids")
    for choice in chunk["choices"]:
        choice["delta"] = {"content": choice.pop("text")}
        if prompt_ids := choice.pop("prompt_token_ids", None):  # in each choice's first chunk
            chunk["prompt_token_ids"], choice["delta"]["role"] = prompt_ids, "assistant"
            if chat.get("return_prompt_token_ids"):
                choice["prompt_token_ids"] = prompt_ids
            if with_ids and defaults:  # for a client that goes on by a completion
                chunk["sampling_defaults"] = defaults
        if not with_ids:
            choice.pop("token_ids", None)
            chunk.pop("prompt_token_ids", None)
    return chunk | {"object": "chat.completion.chunk"}


def _may_be_part(shown: str) -> bool:
    """Whether, taken as Latin-1, it has bytes that are no whole characters."""
    try:
        shown.encode("latin-1").decode()
    except UnicodeError as error:
        return isinstance(error, UnicodeDecodeError)
    return False


def _alternative(shown: str, logprob: float) -> Json:
    spelled = None if _may_be_part(shown) else list(shown.encode())
    return {"token": shown, "logprob": logprob, "bytes": spelled}


def _check_folder(load: Load, model_dir: Path) -> Json:
    _check_files(load, model_dir)
    config = _read_config(model_dir)
    _check_tensors(load, model_dir, config)
    if said := _quantized_by(model_dir, config):
        _check_quantized(load, said)
    return config


def _read_config(model_dir: Path) -> Json:
    try:
        config: Json = json.loads((model_dir / "config.json").read_bytes())
    except OSError as error:
        raise BadConfig(f"can't read {error.filename}: {error.strerror}; check model_dir") from None
    return config


def _chat_defaults(model_dir: Path, server: Json) -> Json:
    path = model_dir / "generation_config.json"
    if server.get("sampling_defaults") != "model" or not path.is_file():
        return {}
    given = json.loads(path.read_bytes())
    return {name: given[name] for name in _SAMPLING if given.get(name) is not None}


def _end_tokens(model_dir: Path, config: Json) -> set[int | str]:
    """No route tells them. The model's files name them by id, and the tokenizer's by text."""
    names = ("generation_config.json", "tokenizer_config.json", "special_tokens_map.json")
    paths = [model_dir / name for name in names]
    ends: set[int | str] = set(_MORE_ENDS)
    model = config if config.get("eos_token_id") is not None else config.get("text_config") or {}
    for given in (model, *(json.loads(it.read_bytes()) for it in paths if it.is_file())):
        end = given.get("eos_token_id", given.get("eos_token"))
        end = end.get("content") if isinstance(end, dict) else end
        ends.update(it for it in (end if isinstance(end, list) else [end]) if it is not None)
    return ends


def _check_files(load: Load, model_dir: Path) -> None:
    """SGLang reads them only as it starts."""
    carried = load.read_files()
    # One that carries all that a server needs means, by leaving out a file, to have none.
    is_whole = {"config.json", "tokenizer_config.json"} <= carried.keys()
    for name in sorted({*carried, *(read_files(model_dir) if is_whole else ())}):
        own = model_dir / name
        if not (own.is_file() and own.read_bytes() == carried.get(name)):
            raise BadConfig(
                f"version {load.version} has another {name} than {model_dir}: stop SGLang,"
                " replace that folder by `weightrelay export --folder`, and start it again"
            )


def _check_tensors(load: Load, model_dir: Path, config: Json) -> None:
    """SGLang keeps the old bits of a tensor that it isn't given."""
    with TensorFiles(model_dir) as started_on:
        wanted = {(tensor.name, tensor.shape) for tensor in started_on.layout.tensors}
        narrow = {it.name: it.dtype for it in started_on.layout.tensors if it.dtype.bits < 16}
    for it in load.layout.tensors:
        if (dtype := narrow.get(it.name, it.dtype)) != it.dtype:
            raise BadWeights(
                f"SGLang would round {it.name} to {dtype.name}, as in {model_dir}: publish it so"
            )
    given = {(tensor.name, tensor.shape) for tensor in load.layout.tensors}
    if config.get("tie_word_embeddings"):
        _check_tie(load)
        wanted, given = ({it for it in each if it[0] != _HEAD} for each in (wanted, given))
    for problem, odd in (("lacks", wanted - given), ("has a stray", given - wanted)):
        if odd:
            name, shape = min(odd)
            raise BadWeights(
                f"version {load.version} {problem} {name} of shape {shape}: publish the tensors"
                f" that {model_dir} has"
            )


def _check_tie(load: Load) -> None:
    """SGLang has one tensor for both, so a version that has two must have the same bits in them."""
    tensors = {tensor.name: tensor for tensor in load.layout.tensors}

    def hash_of(name: str) -> bytes:
        return hash_chunk(load.data[load.layout.starts_bytes[name] :][: tensors[name].size_bytes])

    if _HEAD in tensors and hash_of(_HEAD) not in map(hash_of, filter(_EMBEDDING.search, tensors)):
        raise BadWeights(f"{_HEAD} differs from the embedding, to which config.json ties it")


def _check_precision(load: Load, config: Json, server: Json) -> None:
    if (dtype := server["dtype"]) == "auto":
        if "dtype" in (server.get("json_model_override_args") or ""):
            raise BadConfig("can't tell which dtype SGLang has picked: start it with --dtype")
        dtype = _picked_dtype(config)
    dtype = dtype_for(load.layout, dtype)
    for tensor in beyond(dtype, load):
        if not _KEPT_WIDE.search(tensor.name):
            raise BadWeights(
                f"SGLang may round {tensor.name} to {dtype}: name it in the publisher's dtype"
            )


def _quantized_by(model_dir: Path, config: Json) -> str | None:
    """The file which tells SGLang that the weights are quantized, whatever its arguments are."""
    if config.get("quantization_config") or config.get("compression_config"):
        return "config.json"
    return next((name for name in QUANTIZATION_FILES if (model_dir / name).exists()), None)


def _check_quantized(load: Load, said_by: str) -> None:
    if not any(_QUANTIZED.search(it.name) or it.dtype.bits < 16 for it in load.layout.tensors):
        raise BadWeights(
            f"version {load.version} is not quantized, but SGLang's {said_by} says so, and it would"
            " round the weights: start it on a folder that doesn't"
        )


def _picked_dtype(config: Json) -> str:
    """What SGLang makes of `--dtype auto`, which it doesn't tell."""
    if re.fullmatch("Llava.*ForCausalLM", (config.get("architectures") or [""])[0]):
        return "float16"
    text = next((config[name] for name in _TEXT_CONFIGS if config.get(name)), config)
    names = (it.get(key) for it in (text, config) for key in ("dtype", "torch_dtype"))
    named = next(filter(None, names), "float32")
    is_gemma = (text.get("model_type") or config.get("model_type", "")).startswith("gemma")
    return "bfloat16" if named == "bfloat16" or (named == "float32" and is_gemma) else "float16"


def _check_numbers(body: Json, vocabulary_size: float) -> None:
    try:
        numbers = msgspec.convert(body, _Numbers)
        if isinstance(prompt := numbers.prompt, list) and not all(
            isinstance(it, str) for it in prompt
        ):
            is_nested = isinstance(prompt[0], list)
            msgspec.convert(prompt, list[list[int]] if is_nested else list[int])
    except msgspec.ValidationError as error:
        raise Rejected(f"check the request's numbers: {error}") from None
    for option in _INDEXES:
        if not _is_below(body.get(option), vocabulary_size):
            raise Rejected(f"this model has {vocabulary_size} tokens: check {option}")


def _is_below(ids: object, limit: float) -> bool:
    if isinstance(ids, list):
        return all(_is_below(each, limit) for each in ids)
    return not isinstance(ids, int | float) or 0 <= ids < limit


def _authorization(key_file: str | None) -> dict[str, str]:
    try:
        return {"Authorization": f"Bearer {Path(key_file).read_text().strip()}"} if key_file else {}
    except OSError as error:
        raise BadConfig(f"can't read {key_file}: {error.strerror}; check api_key_file") from None
