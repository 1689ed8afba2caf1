"""What a site's trainer published and its clients got, and the check of one by the other."""

import json
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache, partial
from http.client import HTTPException
from itertools import islice
from typing import Any, NamedTuple

from tests.cluster.kit import send
from tests.deploy.machines import Site
from tests.deploy.trainer import weights_at
from tests.security.lab import repeating, rollout_credentials
from tests.waiting import wait_until
from weightrelay.machine.probe import Probe
from weightrelay.worker.standin import generate

_TOKENS = 4
_ROLLOUT = json.dumps({"prompt": "hi", "max_tokens": _TOKENS, "token_interval_s": 0.025}).encode()


class Outcome(NamedTuple):
    at_s: float
    reply: dict[str, Any]  # with an error, if it was refused or nobody answered


class Traffic:
    def __init__(self, site: Site) -> None:
        self._site = site
        self._tls, self._headers = rollout_credentials(site.desk / "keys")
        self.outcomes: dict[str, list[Outcome]] = {it.address: [] for it in site.cluster.workers}

    @property
    def events(self) -> list[dict[str, Any]]:
        *lines, _ = self._site.log_of(self._site.trainer).split("\n")
        return [json.loads(line) for line in lines if line.startswith("{")]

    @property
    def published(self) -> dict[int, int]:
        """The step of each version whose publish has returned."""
        return {event["version"]: event["step"] for event in self.events if "version" in event}

    @property
    def failures(self) -> list[str]:
        return [event["error"] for event in self.events if "error" in event]

    @property
    def refusals(self) -> dict[str, list[Outcome]]:
        refused = {
            at: [it for it in all_ if "error" in it.reply] for at, all_ in self.outcomes.items()
        }
        return {address: some for address, some in refused.items() if some}

    def roll_out(self, worker: str) -> None:
        try:
            reply = send(Probe(worker, self._tls), "POST", "/rollout", _ROLLOUT, self._headers).json
        except (OSError, HTTPException) as error:
            reply = {"error": repr(error)}
        self.outcomes[worker].append(Outcome(time.monotonic(), reply))
        if "error" in reply:
            time.sleep(0.1)

    def await_version(self, version: int) -> None:
        def has_served(outcomes: list[Outcome]) -> bool:
            return bool(outcomes) and outcomes[-1].reply.get("version", 0) >= version

        wait_until(lambda: all(map(has_served, self.outcomes.values())), f"version {version}")

    def await_a_new_version(self) -> None:
        """One whose publish has not begun yet. Workers may serve one before its publish returns."""
        served = [it[-1].reply.get("version", 0) for it in self.outcomes.values() if it]
        self.await_version(max([0, *self.published, *served]) + 2)

    def audit(self) -> dict[int, int]:
        """Returns the step that each served version's answers show."""
        steps, served = (
            {_tokens_at(event["step"]): event["step"] for event in self.events},
            self.published,
        )
        for worker, outcomes in self.outcomes.items():
            replies = [it.reply for it in outcomes if "error" not in it.reply]
            versions = [reply["version"] for reply in replies]
            assert versions == sorted(versions), f"{worker} went back"
            for reply in replies:
                step = steps[tuple(reply["tokens"])]
                assert served.setdefault(reply["version"], step) == step
        return served


@cache
def _tokens_at(step: int) -> tuple[int, ...]:
    return tuple(islice(generate(weights_at(step).view("u1").data, "hi"), _TOKENS))


@contextmanager
def under_load(site: Site) -> Iterator[Traffic]:
    """From when every worker serves. Every answer is checked at the end."""
    traffic = Traffic(site)
    for worker in traffic.outcomes:
        wait_until(
            partial(Probe(worker, rollout_credentials(site.desk / "keys")[0]).answers, "/readyz"),
            worker,
        )
    began_s = time.monotonic()
    with repeating(*(partial(traffic.roll_out, worker) for worker in traffic.outcomes)):
        traffic.await_version(1)
        yield traffic
    print(
        f"{time.monotonic() - began_s:.0f} s, {len(traffic.audit())} versions,"
        f" {len(traffic.failures)} failed publishes,"
        f" {sum(map(len, traffic.outcomes.values()))} rollouts; refused:",
        [f"{len(it)} in {it[-1].at_s - it[0].at_s:.1f} s" for it in traffic.refusals.values()],
    )
