"""Keeps workers busy with rollouts while a benchmark runs, and times and checks each answer."""

import contextlib
import http.client
import json
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np

from weightrelay.local.launcher import LocalCluster

_PROMPTS, _PAUSE_S, _PATIENCE_S = 16, 0.01, 60.0


class _Answer(NamedTuple):
    began_s: float
    took_s: float
    is_refused: bool


class Rollouts:
    def __init__(self) -> None:
        self._answers: list[_Answer] = []
        self._tokens: dict[tuple[int, str], list[int]] = {}  # by version and prompt
        self.do_agree = True  # One version has always answered one prompt in the same way.

    @contextlib.contextmanager
    def running(self, local: LocalCluster, workers: Sequence[str]) -> Iterator[None]:
        """Each worker has one client, which asks again shortly after each answer."""
        is_over = threading.Event()
        with ThreadPoolExecutor(len(workers)) as pool:
            clients = [pool.submit(self._ask, local, name, is_over) for name in workers]
            try:
                yield
            finally:
                is_over.set()
            for client in clients:
                client.result()

    def summary(self, periods: Sequence[tuple[float, float]]) -> dict[str, float]:
        """Describes the rollouts that began in these periods of `time.monotonic`."""
        chosen = [it for it in self._answers if any(a <= it.began_s < b for a, b in periods)]
        times_ms = [1e3 * it.took_s for it in chosen] or [0.0]
        median, p99, worst = np.percentile(times_ms, [50, 99, 100]).round(1).tolist()
        counts = {"count": len(chosen), "refused": sum(it.is_refused for it in chosen)}
        return {**counts, "median_ms": median, "p99_ms": p99, "worst_ms": worst}

    def _ask(self, local: LocalCluster, name: str, is_over: threading.Event) -> None:
        context, headers = local.rollout_credentials()
        connection = http.client.HTTPSConnection(
            local.address(name), timeout=_PATIENCE_S, context=context
        )
        with contextlib.closing(connection):
            while not is_over.wait(_PAUSE_S):
                prompt, began_s = str(len(self._answers) % _PROMPTS), time.monotonic()
                connection.request("POST", "/rollout", json.dumps({"prompt": prompt}), headers)
                body = (reply := connection.getresponse()).read()
                is_refused = reply.status != http.client.OK
                self._answers.append(_Answer(began_s, time.monotonic() - began_s, is_refused))
                if not is_refused:
                    answer = json.loads(body)
                    first = self._tokens.setdefault((answer["version"], prompt), answer["tokens"])
                    self.do_agree &= first == answer["tokens"]
