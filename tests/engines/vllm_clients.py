"""Rollouts through a gateway, short and long, whole and streamed, each recorded as it came back."""

import json
import random
import threading
from collections.abc import Iterator
from typing import NamedTuple

import httpx

from tests.engines.contract import MODEL
from tests.faults.history import Recorder, Rollout, new_id, now
from weightrelay.worker.engine import Json

# A byte is a token. Most fill blocks of the prefix cache, and each comes up in every version or so.
TEXTS = [f"{n}: " + "so what comes next? " * repeats for n, repeats in enumerate([0, 8, 15, 20])]
MAX_TOKENS = (1, 4, 4, 16, 16, 64, 200, 900)
THINK_S = 0.1


class Ask(NamedTuple):
    route: str
    text: str
    max_tokens: int
    stream: bool

    @property
    def body(self) -> Json:
        question: Json = {"prompt": self.text, "logprobs": 0}
        if self.route == "chat/completions":
            question = {"messages": [{"role": "user", "content": self.text}], "logprobs": True}
        sampling = {"temperature": 1, "max_tokens": self.max_tokens, "ignore_eos": True}
        return (
            question | sampling | {"model": MODEL, "stream": self.stream, "return_token_ids": True}
        )


def keep_asking(
    http: httpx.Client, worker: str, recorder: Recorder, seed: str, stop: threading.Event
) -> None:
    rng = random.Random(seed)
    while not stop.wait(rng.expovariate(1 / THINK_S)):
        route = rng.choice(["completions", "chat/completions"])
        ask = Ask(route, rng.choice(TEXTS), rng.choice(MAX_TOKENS), rng.random() < 0.5)
        record(http, worker, ask, recorder)


def record(http: httpx.Client, worker: str, ask: Ask, recorder: Recorder) -> None:
    recorder.write(_rollout(http, worker, ask, recorder))


def _rollout(http: httpx.Client, worker: str, ask: Ask, recorder: Recorder) -> Rollout:
    start, admitted_by = now(), 0.0
    chunks: list[Json] = []
    try:
        with http.stream("POST", f"/v1/{ask.route}", json=ask.body) as reply:
            admitted_by = now()
            if reply.status_code != 200:
                reason = f"{reply.status_code} {reply.read()[:300]!r}"
                refused = reply.status_code == 503
                return Rollout(
                    start, worker, "gateway", "refused" if refused else "broken", reason=reason
                )
            for chunk in _events(reply) if ask.stream else [json.loads(reply.read())]:
                chunks.append(chunk)
    except httpx.TransportError as error:
        if not chunks:  # Otherwise a client would keep what it has got, so that is checked.
            return Rollout(start, worker, "gateway", "silent", reason=repr(error))
    if failure := chunks[-1].get("error"):  # That needs an excuse, and what came first is checked.
        recorder.write(Rollout(start, worker, "gateway", "refused", reason=failure["message"]))
        chunks.pop()
    version, hash = int(reply.headers["X-Weights-Version"]), reply.headers["X-Weights-Hash"]
    tags = {(chunk.get("weights_version"), chunk.get("weights_hash")) for chunk in chunks}
    if tags != {(version, hash)}:
        return Rollout(start, worker, "gateway", "broken", reason=f"{tags} under version {version}")
    choices = [choice for chunk in chunks for choice in chunk["choices"]]
    return Rollout(
        *(start, worker, "gateway", "answered", admitted_by, version, hash),
        finished=choices[-1].get("finish_reason") == "length",
        prompt=json.dumps([ask.route, ask.text]),
        max_tokens=ask.max_tokens,
        tokens=tuple(token for choice in choices for token in choice.get("token_ids") or []),
        sample=new_id(),
        logprobs=tuple(logprob for choice in choices for logprob in _logprobs(choice)),
    )


def _events(reply: httpx.Response) -> Iterator[Json]:
    for line in reply.iter_lines():
        if line.startswith("data: {"):
            yield json.loads(line.removeprefix("data: "))


def _logprobs(choice: Json) -> list[float]:
    given = choice.get("logprobs") or {}
    return given.get("token_logprobs") or [token["logprob"] for token in given.get("content") or []]
