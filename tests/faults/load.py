"""Uneven rollouts over HTTP, long among the short, until SIGTERM. Needs only a client's keys."""

import argparse
import asyncio
import contextlib
import json
import random
import ssl
import threading
import tomllib
from collections.abc import Coroutine
from pathlib import Path
from typing import Any, NamedTuple

import aiohttp
import msgspec
from msgspec.structs import replace

from tests.faults import client
from tests.faults.history import MAX_TOKENS, PROMPTS, Recorder, Rollout, Span, Stage, Status, now

# Longer than any wait that the documents allow a connected worker.
PATIENCE_S = 35.0
# Every worker is asked this often at least, which is how closely a deadline can be checked.
LONGEST_GAP_S = 0.5
STATUS_EVERY_S = 0.5
MAX_IN_FLIGHT = 200
LONG_SHARE = 0.03
BURST_SHARE = 0.02
BURST = 10
MINIMUM_SHARE = 0.2
ACROSS_SHARE = 0.1  # of the short ones


class Ask(NamedTuple):
    prompt: str
    max_tokens: int
    token_interval_s: float = 0.0


class Answer(msgspec.Struct):
    worker: str
    version: int
    hash: str
    tokens: tuple[int, ...]
    finished: bool
    parts: tuple[Stage, ...] = ()
    spans: tuple[Span, ...] | None = None


class Refusal(msgspec.Struct):
    error: str


class Fleet(NamedTuple):
    urls: dict[str, str]
    tls: ssl.SSLContext | bool
    headers: dict[str, str]
    has_gateways: bool


def fleet_of(config: Path) -> Fleet:
    cluster = tomllib.loads(config.read_text())
    keys_dir = cluster.get("security", {}).get("keys_dir")
    scheme = "https" if keys_dir else "http"
    urls = {worker["name"]: f"{scheme}://{worker['address']}" for worker in cluster["workers"]}
    if not keys_dir:
        return Fleet(urls, True, {}, "engine" in cluster)
    keys = config.parent / keys_dir
    key = (keys / "client/api-key").read_text().strip()
    tls = ssl.create_default_context(cafile=keys / "trust/ca.pem")
    return Fleet(urls, tls, {"Authorization": f"Bearer {key}"}, "engine" in cluster)


class Caller:
    """All the traffic to one worker. It doesn't wait for replies, so it can't be slowed down."""

    def __init__(
        self, session: aiohttp.ClientSession, worker: str, url: str, recorder: Recorder, seed: int
    ) -> None:
        self._ways = random.Random(f"{seed} {worker} ways")  # in which each rollout is asked for
        self._session = session
        self._worker = worker
        self._url = url
        self._recorder = recorder
        self._in_flight: set[asyncio.Task[None]] = set()

    async def run(self, options: argparse.Namespace, stop: threading.Event) -> None:
        rng = random.Random(f"{options.seed} {self._worker}")
        rate = options.rate * rng.choice([0.3, 0.7, 2.0])
        status_due = 0.0
        async with asyncio.TaskGroup() as group:
            while not stop.is_set():
                for _ in range(BURST if rng.random() < BURST_SHARE else 1):
                    self._launch(group, self._rollout(_draw(rng, options)))
                if now() > status_due:
                    self._launch(group, self._status())
                    status_due = now() + STATUS_EVERY_S
                await asyncio.sleep(min(rng.expovariate(rate), LONGEST_GAP_S))
            await self._rollout(Ask(PROMPTS[0], MAX_TOKENS))
            for task in self._in_flight:
                task.cancel()

    def _launch(self, group: asyncio.TaskGroup, call: Coroutine[Any, Any, None]) -> None:
        if len(self._in_flight) >= MAX_IN_FLIGHT:
            call.close()
            return
        task = group.create_task(call)
        self._in_flight.add(task)
        task.add_done_callback(self._in_flight.discard)

    async def _rollout(self, ask: Ask) -> None:
        start = now()
        timeout = aiohttp.ClientTimeout(ask.max_tokens * ask.token_interval_s + PATIENCE_S)
        url = f"{self._url}/rollout"
        try:
            async with self._session.post(url, json=ask._asdict(), timeout=timeout) as reply:
                body = await reply.read()
        except (aiohttp.ClientError, OSError) as error:
            record = Rollout(start, self._worker, "http", "silent", reason=client.describe(error))
        else:
            record = self._judge_form(start, ask, reply, body)
        self._recorder.write(record)

    def _judge_form(
        self, start: float, ask: Ask, reply: aiohttp.ClientResponse, body: bytes
    ) -> Rollout:
        try:
            if reply.status == 200:
                answer = msgspec.json.decode(body, type=Answer)
                tag = reply.headers.get("X-Weights-Version"), reply.headers.get("X-Weights-Hash")
                # Any host of a replica may be asked, and its first host answers.
                hosts = {answer.worker, *(part.worker for part in answer.parts)}
                if tag == (str(answer.version), answer.hash) and self._worker in hosts:
                    return _answered(start, ask, replace(answer, worker=self._worker))
            if reply.status == 503 and "Retry-After" in reply.headers:
                reason = msgspec.json.decode(body, type=Refusal).error
                return Rollout(start, self._worker, "http", "refused", reason=reason)
        except msgspec.DecodeError:
            pass
        reason = f"{reply.status} {dict(reply.headers)} {body[:200]!r}"
        return Rollout(start, self._worker, "http", "broken", reason=reason)

    async def _status(self) -> None:
        start = now()
        try:
            async with self._session.get(f"{self._url}/status", raise_for_status=True) as reply:
                status = await reply.json()
        except (aiohttp.ClientError, OSError):
            return
        serving = status["state"] == "serving"
        self._recorder.write(Status(start, self._worker, serving, status["version"]))


class GatewayCaller(Caller):
    """Half of its requests stream, and some ask for the newest version seen on any worker.
    Beside each long rollout, and some others, runs a twin that goes on across versions."""

    newest = 0

    async def _rollout(self, ask: Ask) -> None:
        has_twin = ask.token_interval_s or self._ways.random() < ACROSS_SHARE
        await asyncio.gather(*(self._ask(ask, it) for it in {False, bool(has_twin)}))

    async def _ask(self, ask: Ask, across_versions: bool) -> None:
        start, rng = now(), self._ways
        stream, min_version = rng.random() < 0.5, self.newest * (rng.random() < MINIMUM_SHARE)
        options = {"stream": stream, "min_weights_version": min_version, "return_token_ids": True}
        options |= {"across_versions": across_versions, "replay": True}
        timeout = aiohttp.ClientTimeout(ask.max_tokens * ask.token_interval_s + PATIENCE_S)
        url, request = f"{self._url}/v1/completions", ask._asdict() | options
        try:
            async with self._session.post(url, json=request, timeout=timeout) as reply:
                body = await reply.read()
        except (aiohttp.ClientError, OSError) as error:
            record = Rollout(start, self._worker, "http", "silent", reason=client.describe(error))
        else:
            record = self._judge_form(start, ask, reply, body)
        if record.outcome == "answered" and across_versions == (record.spans is None):
            record = replace(record, outcome="broken", reason=f"with the spans {record.spans}")
        GatewayCaller.newest = max(self.newest, record.version)
        self._recorder.write(replace(record, via="gateway", min_version=min_version))

    def _judge_form(
        self, start: float, ask: Ask, reply: aiohttp.ClientResponse, body: bytes
    ) -> Rollout:
        with contextlib.suppress(ValueError, LookupError, TypeError):
            events = body.removesuffix(b"data: [DONE]\n\n").removesuffix(b"\n\n").split(b"\n\n")
            parts = [json.loads(event.removeprefix(b"data: ")) for event in events]
            is_refusal = reply.status == 503 and "Retry-After" in reply.headers
            if is_refusal or (reply.status == 200 and "error" in parts[-1]):
                reason = parts[-1]["error"]["message"]
                return Rollout(start, self._worker, "http", "refused", reason=reason)
            version = int(reply.headers.get("X-Weights-Version", 0))
            hash = reply.headers.get("X-Weights-Hash", "")
            tags = {(it.get("weights_version", 0), it.get("weights_hash", "")) for it in parts}
            choices = [choice for part in parts for choice in part["choices"]]
            tokens = tuple(token for choice in choices for token in choice.get("token_ids", ()))
            finished = {"length": True, "abort": False}[choices[-1]["finish_reason"]]
            spans = msgspec.convert(choices[-1].get("weights_spans"), tuple[Span, ...] | None)
            has_tag_or_spans = bool(version) == bool(hash) == (spans is None)
            if reply.status == 200 and tags == {(version, hash)} and has_tag_or_spans:
                if spans == tokens == () and not finished:  # So it names no version.
                    cut = Rollout(start, self._worker, "http", "refused", finished=False, spans=())
                    return replace(cut, reason="cut before its first token")
                if spans:
                    version, hash = spans[0].version, spans[0].hash
                answer = Answer(self._worker, version, hash, tokens, finished, spans=spans)
                return _answered(start, ask, answer)
        reason = f"{reply.status} {dict(reply.headers)} {body[-200:]!r}"
        return Rollout(start, self._worker, "http", "broken", reason=reason)


def _draw(rng: random.Random, options: argparse.Namespace) -> Ask:
    if rng.random() < options.long_share:
        prompt, duration_s = rng.choice(PROMPTS), rng.uniform(0.05, 1) * options.long_s
        return Ask(prompt, MAX_TOKENS, duration_s / MAX_TOKENS)
    return Ask(rng.choice(PROMPTS), rng.choice([1, 4, 8, 16, MAX_TOKENS]))


def _answered(start: float, ask: Ask, answer: Answer) -> Rollout:
    # The tokens took this long at least, with room for clocks whose rates differ.
    running_s = max(len(answer.tokens) - 1, 0) * ask.token_interval_s * 0.95
    return Rollout(
        start,
        answer.worker,
        "http",
        "answered",
        admitted_by=max(start, now() - running_s),
        version=answer.version,
        hash=answer.hash,
        finished=answer.finished,
        prompt=ask.prompt,
        max_tokens=ask.max_tokens,
        tokens=answer.tokens,
        stages=answer.parts,
        spans=answer.spans,
    )


async def run(options: argparse.Namespace, recorder: Recorder, stop: threading.Event) -> None:
    fleet = fleet_of(options.config)
    # A connection kept from before a fault could fail after it, through no fault of the worker.
    connector = aiohttp.TCPConnector(ssl=fleet.tls, limit=0, force_close=True)
    timeout = aiohttp.ClientTimeout(PATIENCE_S)
    session = aiohttp.ClientSession(connector=connector, headers=fleet.headers, timeout=timeout)
    kind = GatewayCaller if fleet.has_gateways else Caller
    async with session, asyncio.TaskGroup() as group:
        for name in options.worker or fleet.urls:
            caller = kind(session, name, fleet.urls[name], recorder, options.seed)
            group.create_task(caller.run(options, stop))


def main() -> None:
    stop = client.stop_flag()
    parser = client.parser(__doc__)
    parser.add_argument("--worker", action="extend", nargs="+", help="by default, all")
    parser.add_argument("--rate", type=float, default=8.0, help="a second, to the mean worker")
    parser.add_argument("--long-s", type=float, default=20.0, help="the longest rollout")
    parser.add_argument("--long-share", type=float, default=LONG_SHARE, help="of all rollouts")
    options = parser.parse_args()
    with Recorder(options.history) as recorder:
        asyncio.run(run(options, recorder, stop))


if __name__ == "__main__":
    main()
