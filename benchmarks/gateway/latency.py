"""Each request goes both straight to an engine and through its gateway, in a random order.

Only the gateway has TLS and checks a key, so the difference counts those and the extra hop too.
"""

import asyncio
import random
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

import aiohttp
import msgspec
import numpy as np

from benchmarks.gateway.lab import Lab, running
from weightrelay.config import EngineSettings, Settings
from weightrelay.runtime.tasks import first_of, gather_or_cancel

_BUSY_TOKEN_INTERVAL_S = 0.02


class Case(NamedTuple):
    name: str
    stream: bool = False
    prompt_tokens: int = 100
    max_tokens: int = 16
    other_streams: int = 0
    pace_s: float = 0.0  # between tokens: by default they come as fast as they can be sent


CASES = [
    Case("whole reply"),
    Case("stream", stream=True),
    Case("4,000-token prompt", prompt_tokens=4000),
    Case("256 tokens, whole", max_tokens=256),
    Case("256 tokens, stream", stream=True, max_tokens=256),
    Case("whole, beside 32 streams", other_streams=32),
    Case("stream, beside 32 streams", stream=True, other_streams=32),
    Case("paced, whole", max_tokens=32, pace_s=0.002),
    Case("paced, whole, 4,000, beside", False, 4000, 32, other_streams=32, pace_s=0.002),
]


def main(requests: int = 1000, only: str = "") -> None:
    """What the gateway adds to a request."""
    with _server() as url:
        engine = EngineSettings("benchmarks.gateway.server:RemoteEngine", options={"url": url})
        with running(engine, Settings()) as lab:
            print(f"{'ms, as median / p99':27}{'straight':>16}{'added':>16}{'to first byte':>16}")
            for case in (case for case in CASES if only in case.name):
                straight, through = asyncio.run(_measure(lab, f"{url}/v1", case, requests))
                added = through - straight
                columns = (straight[:, 1], added[:, 1], added[:, 0])
                cells = [f"{np.median(ms):.2f} / {np.percentile(ms, 99):.2f}" for ms in columns]
                print(f"{case.name:27}" + "".join(f"{cell:>16}" for cell in cells), flush=True)


@contextmanager
def _server() -> Iterator[str]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        command = [sys.executable, "-m", "benchmarks.gateway.server", str(listener.fileno())]
        with subprocess.Popen(command, pass_fds=[listener.fileno()]) as process:
            try:
                yield f"http://127.0.0.1:{listener.getsockname()[1]}"
            finally:
                process.kill()


async def _measure(lab: Lab, straight_url: str, case: Case, count: int) -> np.ndarray:
    """For each way and request, the ms to the first byte of the body, and to the last."""
    times_ms, urls = np.zeros((2, count, 2)), (straight_url, lab.url)
    answers: list[tuple[str, bytes]] = []
    connector = aiohttp.TCPConnector(ssl=lab.tls, limit=0)

    async def ask_all(session: aiohttp.ClientSession) -> None:
        for index in range(-20, count):  # The first few only open connections.
            prompt = random.randbytes(case.prompt_tokens // 2).hex()
            options = {"max_tokens": case.max_tokens, "stream": case.stream, "pace_s": case.pace_s}
            body = msgspec.json.encode({"prompt": prompt, "return_token_ids": True, **options})
            for way in random.sample(range(2), 2):
                began_s = time.perf_counter()
                async with session.post(f"{urls[way]}/completions", data=body) as reply:
                    first, first_s = await reply.content.readany(), time.perf_counter()
                    answers.append((prompt, first + await reply.content.read()))
                times_ms[way, index] = first_s - began_s, time.perf_counter() - began_s

    async def keep_busy(session: aiohttp.ClientSession) -> None:
        await asyncio.sleep(random.random() * _BUSY_TOKEN_INTERVAL_S)
        body = {"prompt": "", "stream": True, "token_interval_s": _BUSY_TOKEN_INTERVAL_S}
        while True:
            body["max_tokens"] = random.randint(50, 500)
            async with session.post(f"{lab.url}/completions", json=body) as reply:
                await reply.read()

    async with aiohttp.ClientSession(connector=connector, headers=lab.headers) as session:
        others = [keep_busy(session) for _ in range(case.other_streams)]
        await first_of(ask_all(session), gather_or_cancel(asyncio.Event().wait(), *others))
    for prompt, answer in answers:
        events = [event.removeprefix(b"data: ") for event in answer.split(b"\n\n")]
        parts = [msgspec.json.decode(event) for event in events if event.startswith(b"{")]
        ids = [i for part in parts for choice in part["choices"] for i in choice["token_ids"]]
        assert len(ids) == case.max_tokens
        lab.check(1, prompt, ids)
    return times_ms * 1000
