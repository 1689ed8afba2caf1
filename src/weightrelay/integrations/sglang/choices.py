"""SGLang's replies of several choices, so that each choice is sound wherever a cut falls."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, Callable

from weightrelay.runtime.tasks import cancel
from weightrelay.worker.engine import Json

Chunks = AsyncGenerator[Json, None]


async def ids_in_step(ask: Callable[[Json], Chunks], body: Json) -> Chunks:
    """A busy SGLang puts ids into a completion's chunk whose text and logprobs come in a later one.
    The chunk's own `usage` says how many it should have had. `ask` sends a body to the server."""
    options = body["stream_options"]
    counted = body | {"stream_options": options | {"continuous_usage_stats": True}}
    early: dict[int, list[int]] = {}  # by choice
    sent: dict[int, int] = {}
    async with contextlib.aclosing(ask(counted)) as chunks:
        async for chunk in chunks:
            for choice in chunk["choices"]:
                if choice.get("token_ids") is not None and chunk.get("usage"):
                    index, made = choice["index"], chunk["usage"]["completion_tokens"]
                    ids = early.get(index, []) + choice["token_ids"]
                    due = len(ids) if choice.get("finish_reason") else made - sent.get(index, 0)
                    choice["token_ids"], early[index], sent[index] = ids[:due], ids[due:], made
                if not options.get("continuous_usage_stats"):
                    chunk["usage"] = None
            yield chunk


async def as_choices(streams: list[Chunks]) -> Chunks:
    """Several chat streams, of one choice each, as the stream of one reply."""
    inbox = asyncio.Queue[Json | Exception | None](len(streams))
    totals: list[Json] = [{} for _ in streams]  # what each says after its choice

    async def read(index: int) -> None:
        try:
            async with contextlib.aclosing(streams[index]) as chunks:
                async for chunk in chunks:
                    if choices := [it | {"index": index} for it in chunk["choices"]]:
                        await inbox.put(chunk | {"choices": choices})
                    else:
                        totals[index] |= {key: it for key, it in chunk.items() if it is not None}
        except Exception as error:
            await inbox.put(error)
        await inbox.put(None)

    readers = [asyncio.create_task(read(index)) for index in range(len(streams))]
    envelope: Json = {}
    try:
        for _ in streams:
            while (chunk := await inbox.get()) is not None:
                if isinstance(chunk, Exception):
                    raise chunk
                envelope = envelope or {key: chunk[key] for key in ("id", "created")}
                yield chunk | envelope
    finally:
        await cancel(readers)
    last = totals[0] | envelope
    if last.pop("sglext", None):
        yield last | {"usage": None, "sglext": _extras([it.get("sglext", {}) for it in totals])}
    yield last | {"usage": _usage([it["usage"] for it in totals])}


def _usage(each: list[Json]) -> Json:
    """The prompt counts once."""
    made = ("completion_tokens", "reasoning_tokens")
    usage = each[0] | {key: sum(it.get(key) or 0 for it in each) for key in made}
    if usage["reasoning_tokens"]:
        usage["completion_tokens_details"] = {"reasoning_tokens": usage["reasoning_tokens"]}
    return usage | {"total_tokens": usage["prompt_tokens"] + usage["completion_tokens"]}


def _extras(each: list[Json]) -> Json:
    """As in SGLang's own reply, which has the others of its first choice alone."""
    extras = dict(each[0])
    if "output_ids" in extras:
        extras["output_ids"] = [it["output_ids"][0] for it in each]
    if "spec_tokens_details" in extras:
        extras["spec_tokens_details"] = [it.get("spec_tokens_details") for it in each]
    return extras
