"""Runs beside one worker, as its clients would."""

import contextlib
import http.client
import json
import random
import threading
import time
from collections.abc import Callable
from itertools import cycle
from pathlib import Path
from typing import Any

import weightrelay
from benchmarks.machines.clock import read_offset
from benchmarks.machines.gauges import Connections, process_totals, resolved
from benchmarks.machines.records import (
    LONG_PROMPT,
    LONG_TOKENS,
    PROMPTS,
    TOKENS,
    Answered,
    Checked,
    Counted,
    Long,
    Spell,
    Started,
    append,
    digest_of,
)
from weightrelay.config import Cluster
from weightrelay.errors import WeightRelayError
from weightrelay.machine.probe import Probe
from weightrelay.worker.attachment import Attachment

ROLLOUT_EVERY_S = 0.05  # and so the resolution of the times
_LONG_TOKEN_S = 0.25
SPELL_S = 2.0  # at most, so that the record is never far behind
_CHECK_AFTER_S = 4.0  # Hashing takes the core, so it waits until the others have the version too.
_SENDER_BYTES = 50_000  # Less is only questions, and notifications of commits.


class _Client:
    def __init__(self, cluster: Cluster, address: str) -> None:
        keys = cluster.keys_dir
        assert keys is not None
        self._headers = {"Authorization": f"Bearer {(keys / 'client/api-key').read_text().strip()}"}
        self._link = Probe(address, weightrelay.worker_tls(keys / "trust/ca.pem")).connect(60)

    def roll_out(self, **rollout: object) -> tuple[str, dict[str, Any]]:
        """Gives the outcome and the reply."""
        try:
            self._link.request("POST", "/rollout", json.dumps(rollout).encode(), self._headers)
            reply = self._link.getresponse()
            return "answered" if reply.status == 200 else "refused", json.loads(reply.read())
        except (OSError, http.client.HTTPException) as error:
            self._link.close()
            return "failed", {"error": repr(error)}


class Load:
    """Short rollouts one after another, and one long one at a time."""

    def __init__(
        self,
        cluster: Cluster,
        name: str,
        address: str,
        record: Path,
        on_version: Callable[[int], None],
    ) -> None:
        self._cluster, self._name, self._address = cluster, name, address
        self._record, self._on_version = record, on_version
        self._spell: Spell | None = None

    def run(self) -> None:
        threading.Thread(target=self._roll_out_long, daemon=True).start()
        self._roll_out_short()

    def _roll_out_short(self) -> None:
        client, last, version = _Client(self._cluster, self._address), dict[str, object](), 0
        for prompt in cycle(PROMPTS):
            time.sleep(ROLLOUT_EVERY_S)
            sent_at = time.time()
            outcome, reply = client.roll_out(prompt=prompt, max_tokens=TOKENS)
            self._tally(sent_at, outcome, reply)
            if outcome != "answered":
                continue
            said = (reply["version"], reply["hash"], reply["tokens"])
            if last.get(prompt) != said:
                last[prompt] = said
                append(self._record, Answered(self._name, time.time(), prompt, *said))
            if reply["version"] != version:
                version = reply["version"]
                self._on_version(version)

    def _roll_out_long(self) -> None:
        client = _Client(self._cluster, self._address)
        while True:
            count = random.randint(TOKENS, LONG_TOKENS)
            outcome, reply = client.roll_out(
                prompt=LONG_PROMPT, max_tokens=count, token_interval_s=_LONG_TOKEN_S
            )
            if outcome == "answered":
                said = (reply[key] for key in ("version", "hash", "tokens", "finished"))
                append(self._record, Long(self._name, time.time(), *said))
            else:
                time.sleep(1)

    def _tally(self, sent_at: float, outcome: str, reply: dict[str, Any]) -> None:
        spell, version = self._spell, reply.get("version")
        if spell and (spell.outcome, spell.version) == (outcome, version):
            spell.last_at, spell.count = sent_at, spell.count + 1
            if sent_at - spell.first_at < SPELL_S:
                return
            self._spell = None
        else:
            self._spell = Spell(
                self._name, outcome, version, reply.get("error"), sent_at, sent_at, 1
            )
        if spell:
            append(self._record, spell)


class Watcher:
    def __init__(
        self, cluster: Cluster, name: str, address: str, pid: int, clock: str, record: Path
    ) -> None:
        self._cluster, self._name, self._address, self._pid = cluster, name, address, pid
        self._clock, self._record = clock, record
        self._attachment = Attachment(cluster, name)
        self._relays = {resolved(relay.address): relay.name for relay in cluster.relays}
        self._connections = Connections()

    def run(self) -> None:
        append(self._record, Started(self._name, time.time(), resolved(self._address)))
        Load(self._cluster, self._name, self._address, self._record, self._check_later).run()

    def _check_later(self, _version: int) -> None:
        threading.Timer(_CHECK_AFTER_S, self._check).start()

    def _check(self) -> None:
        name, offset = self._name, read_offset(self._clock)
        append(self._record, Counted(name, time.time(), process_totals(self._pid)))
        with contextlib.suppress(WeightRelayError):  # The report counts those that are missing.
            with self._attachment.pin() as weights:
                digest = digest_of(weights.tensors)
            received = self._connections.since_last_look().received_bytes
            fed = {self._relays.get(p, p): n for p, n in received.items() if n > _SENDER_BYTES}
            append(self._record, Checked(name, weights.version, digest, offset, fed))
