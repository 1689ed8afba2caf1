"""The worker's connection to SGLang."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator
from http import HTTPStatus
from pathlib import Path
from typing import Any

import aiohttp
import msgspec

from weightrelay.errors import BadConfig, Unavailable, WeightRelayError
from weightrelay.integrations.progress_lines import PROGRESS_HEADER, read_steps
from weightrelay.integrations.sglang.wire import (
    ANSWER,
    ASK_RANKS,
    Answer,
    Manifest,
    Question,
    refusal_in,
)
from weightrelay.integrations.streams import (
    KEEP_ALIVE_S,
    broken_as_unavailable,
    getting,
    key_in,
    posting,
)
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.tasks import cancel
from weightrelay.worker.engine import Json

_NAME = "SGLang"
_ANSWER_S = 10.0


class Server:
    def __init__(self, url: str, key_file: str) -> None:
        self._headers = {"Authorization": f"Bearer {key_in(key_file)}"}
        self._session = aiohttp.ClientSession(
            url,
            connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=KEEP_ALIVE_S),
            timeout=aiohttp.ClientTimeout(),
        )
        self._ping: asyncio.Task[None] | None = None
        self._pinged_at_s = 0.0

    def silence_s(self) -> float:
        """How long its schedulers or its detokenizer have owed an answer. Its API goes on
        answering while they hang, but a part of /server_info passes through them."""

        async def ping() -> None:
            with contextlib.suppress(WeightRelayError):  # A dead server fails `label` too.
                await self.state("/server_info")

        if self._ping is None or self._ping.done():
            self._ping, self._pinged_at_s = asyncio.create_task(ping()), now_s()
        return now_s() - self._pinged_at_s

    async def get(self, route: str) -> Json:
        with broken_as_unavailable(_NAME):
            asking = self._session.get(route, headers=self._headers)
            async with asyncio.timeout(_ANSWER_S), asking as reply:
                if reply.status == HTTPStatus.UNAUTHORIZED:
                    raise BadConfig("SGLang has another --api-key than api_key_file holds")
                reply.raise_for_status()
                found: Json = await reply.json()
                return found

    async def state(self, path: str) -> tuple[str, bytes]:
        return await getting(_NAME, self._session, path, self._headers)

    async def post(self, route: str, body: Json) -> Any:
        """Has no time limit: a server that hangs fails `holds`, and the worker then cuts this."""
        async with posting(_NAME, self._session, route, body, self._headers) as reply:
            data = await reply.read()
            return msgspec.json.decode(data) if reply.content_type == "application/json" else None

    async def generate(
        self, route: str, body: Json, wants_steps: bool
    ) -> AsyncGenerator[Any, None]:
        """Gives any steps of `progress`, and then the reply. It has no time limit either."""
        headers = self._headers | ({PROGRESS_HEADER: "1"} if wants_steps else {})
        async with posting(_NAME, self._session, route, body, headers) as reply:
            async for step in read_steps(_NAME, reply):
                yield step
            whole = msgspec.json.decode(await reply.read())
        yield whole

    async def is_open(self) -> bool:
        """Whether it answers a caller that has no key."""
        with broken_as_unavailable(_NAME):
            async with asyncio.timeout(_ANSWER_S), self._session.get("/model_info") as reply:
                return reply.ok

    async def label(self) -> str:
        """Its `weight_version`, which a restart loses."""
        return str((await self.get("/model_info")).get("weight_version"))

    async def context_length(self) -> int:
        """The most tokens in a prompt and its reply together."""
        return int((await self.get("/v1/models"))["data"][0]["max_model_len"])

    async def update(
        self, folder: Path, label: str, flush: bool = True, manifest: Manifest | None = None
    ) -> str:
        """Copies the folder's tensors over its own, and takes the label in the same call. Returns
        why it has loaded in full, if the manifest has asked for something else."""
        update = {
            "model_path": str(folder.absolute()),
            "load_format": "safetensors",  # even if it was started on dummy weights
            "weight_version": label,
            "flush_cache": flush,
            "manifest": msgspec.to_builtins(manifest),
        }
        return refusal_in((await self.post("/update_weights_from_disk", update))["message"])

    async def ask_ranks(self, question: Question) -> list[Answer]:
        """The question reaches each rank between two steps."""
        ranks = (await self.post(ASK_RANKS, msgspec.to_builtins(question)))["ranks"]
        return [msgspec.json.decode(it["checksums"][ANSWER], type=Answer) for it in ranks]

    async def abort_all(self) -> None:
        await self.post("/abort_request", {"abort_all": True})

    async def texts_of(self, ids: list[list[int]], skips_special: object) -> list[str]:
        asked = {"tokens": ids, "skip_special_tokens": skips_special}
        texts: list[str] = (await self.post("/v1/detokenize", asked))["text"]
        return texts

    async def close(self) -> None:
        await cancel([self._ping] if self._ping else [])
        await self._session.close()


def check_label(label: str, expected: str) -> None:
    if label != expected:
        raise Unavailable("SGLang has been restarted, and has lost that version")
