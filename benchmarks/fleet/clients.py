"""A process that sends rollouts, short and long, to some of the workers.

It reads one `Orders` from its input, and writes one line for each `Exchange`. It judges nothing,
and it times each answer itself, so a harness that is busy delays no figure.
"""

import asyncio
import random
import ssl
import sys
import time
from typing import Literal

import aiohttp
import msgspec

SHORT_TOKENS, LONG_TOKENS = 4, 12
TIMEOUT_S = 60.0
RETRY_S = 0.5

NoAnswer = Literal["refused", "failed"]


class Orders(msgspec.Struct, frozen=True):
    urls: dict[str, str]  # by worker
    authority: str  # the path of the certificate to trust
    headers: dict[str, str]
    prompts: list[str]
    seed: int
    short_every_s: float
    long_rollouts: int  # at once, on each worker
    long_s: tuple[float, float]  # the least and the most


class Answer(msgspec.Struct, frozen=True):
    version: int
    hash: str
    tokens: list[int]
    finished: bool


class Exchange(msgspec.Struct, frozen=True, array_like=True):
    worker: str
    prompt: str
    max_tokens: int
    newest_version: int  # that the worker had answered from when this was sent
    sent_at: float
    answered_at: float
    answer: Answer | NoAnswer


class Clients:
    def __init__(self, orders: Orders, session: aiohttp.ClientSession) -> None:
        self._orders = orders
        self._session = session
        self._random = random.Random(orders.seed)
        self._newest = dict.fromkeys(orders.urls, 0)

    async def run(self) -> None:
        clients = [self._ask_short] + [self._ask_long] * self._orders.long_rollouts
        await asyncio.gather(*(ask(worker) for worker in self._orders.urls for ask in clients))

    async def _ask_short(self, worker: str) -> None:
        every_s = self._orders.short_every_s
        await asyncio.sleep(self._random.uniform(0, every_s))
        while True:
            await asyncio.gather(self._ask(worker, SHORT_TOKENS, 0.0), asyncio.sleep(every_s))

    async def _ask_long(self, worker: str) -> None:
        while True:
            length_s = self._random.uniform(*self._orders.long_s)
            await asyncio.gather(self._ask(worker, LONG_TOKENS, length_s), asyncio.sleep(RETRY_S))

    async def _ask(self, worker: str, max_tokens: int, length_s: float) -> None:
        prompt = self._random.choice(self._orders.prompts)
        newest, sent_at = self._newest[worker], time.monotonic()
        answer = await self._post(worker, prompt, max_tokens, length_s / max_tokens)
        exchange = Exchange(worker, prompt, max_tokens, newest, sent_at, time.monotonic(), answer)
        if isinstance(answer, Answer):
            self._newest[worker] = max(self._newest[worker], answer.version)
        sys.stdout.buffer.write(msgspec.json.encode(exchange) + b"\n")
        sys.stdout.buffer.flush()

    async def _post(
        self, worker: str, prompt: str, max_tokens: int, interval_s: float
    ) -> Answer | NoAnswer:
        url = f"{self._orders.urls[worker]}/rollout"
        request = {"prompt": prompt, "max_tokens": max_tokens, "token_interval_s": interval_s}
        try:
            async with self._session.post(url, json=request) as reply:
                body = await reply.read()
            if reply.status != 200:
                return "refused" if reply.status == 503 else "failed"
            return msgspec.json.decode(body, type=Answer)
        except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError):
            return "failed"


async def follow(orders: Orders) -> None:
    tls = ssl.create_default_context(cafile=orders.authority)
    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0, ssl=tls),
        timeout=aiohttp.ClientTimeout(TIMEOUT_S),
        headers=orders.headers,
    ) as session:
        await Clients(orders, session).run()


if __name__ == "__main__":
    asyncio.run(follow(msgspec.json.decode(sys.stdin.readline(), type=Orders)))
