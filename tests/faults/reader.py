"""Pins the weights of workers on this host until SIGTERM, and hashes all that it sees."""

import argparse
import json
import os
import random
import threading
import traceback
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from http.client import HTTPException
from urllib.request import HTTPSHandler, ProxyHandler, Request, build_opener

import weightrelay
from tests.faults import client, load, reference
from tests.faults.history import Recorder, Rollout, Stage, now

LOOK_EVERY_S = 1.0
MEAN_REST_S = 0.7


class Reader:
    def __init__(
        self, options: argparse.Namespace, worker: str, recorder: Recorder, stop: threading.Event
    ) -> None:
        self._attachment = weightrelay.attach(options.config, worker)
        self._worker = worker
        self._recorder = recorder
        self._stop = stop

    def read(self, rng: random.Random, longest_s: float) -> None:
        while not self._stop.wait(rng.expovariate(1 / MEAN_REST_S)):
            self._recorder.write(self._pin(longest_s * rng.random()))

    def hold(self) -> None:
        while not self._stop.wait(0.1):
            with suppress(weightrelay.WeightRelayError), self._attachment.pin():
                print("pinned", flush=True)
                self._stop.wait()

    def _pin(self, hold_s: float) -> Rollout:
        record = partial(Rollout, now(), self._worker, "pin")
        try:
            with self._attachment.pin() as weights:
                answered = partial(record, "answered", now(), weights.version, weights.hash)
                seen = self._look(weights, hold_s)
        except weightrelay.PinRevoked:
            return answered(finished=False, seen=seen)
        except weightrelay.Stale as error:
            return record("refused", reason=str(error))
        except weightrelay.WeightRelayError as error:
            return record("silent", reason=client.describe(error))
        except Exception as error:
            return record("broken", reason=client.describe(error))
        if not seen:
            return record("broken", reason="leaving a revoked pin did not raise")
        return answered(seen=seen)

    def _look(self, weights: weightrelay.Weights, hold_s: float) -> tuple[str, ...]:
        """A pin is revoked before its buffer is written, so what is read before then counts."""
        until = now() + hold_s
        seen = set()
        while True:
            hash = reference.hash_of(reference.from_arrays(weights.tensors))
            if weights.revoked:
                break
            seen.add(hash)
            if now() >= until or self._stop.wait(min(LOOK_EVERY_S, until - now())):
                break
        return tuple(seen)


class Pipeline(Reader):
    """Pins a replica's first host, and some time later that very version on each other host."""

    def __init__(
        self,
        options: argparse.Namespace,
        hosts: list[str],
        recorder: Recorder,
        stop: threading.Event,
    ) -> None:
        super().__init__(options, hosts[0], recorder, stop)
        self._hosts = {host: weightrelay.attach(options.config, host) for host in hosts}
        self._fleet, self._first_host = load.fleet_of(options.config), hosts[0]

    def _find_first_host(self) -> str:
        """Hosts that are chosen by name may have another first host while they are not listed."""
        fleet = self._fleet
        request = Request(f"{fleet.urls[self._worker]}/status", headers=fleet.headers)
        tls = HTTPSHandler(context=None if isinstance(fleet.tls, bool) else fleet.tls)
        opener = build_opener(ProxyHandler({}), tls)
        with suppress(OSError, HTTPException), opener.open(request, timeout=1) as reply:
            self._first_host = json.load(reply)["first_host"] or self._first_host
        return self._first_host

    def _pin(self, hold_s: float) -> Rollout:
        others = dict(self._hosts)
        on_first = others.pop(first_host := self._find_first_host())
        record = partial(Rollout, now(), first_host, "pin")
        stages: list[Stage] = []

        def run_stage(host: str, weights: weightrelay.Weights) -> None:
            seen = self._look(weights, hold_s / len(self._hosts))
            stages.append(Stage(host, weights.version, weights.hash, seen=seen))

        try:
            with on_first.pin() as first, ExitStack() as stack:
                answered = partial(record, "answered", now(), first.version, first.hash)
                run_stage(first_host, first)
                for host, attachment in others.items():
                    try:
                        pin = attachment.pin(version=first.version, hash=first.hash)
                        weights = stack.enter_context(pin)
                    except weightrelay.Stale:
                        if not first.revoked:
                            raise
                        break
                    run_stage(host, weights)
        except weightrelay.PinRevoked:
            return answered(finished=False, stages=tuple(stages))
        except weightrelay.Stale as error:
            return record("refused", reason=str(error))
        except weightrelay.WeightRelayError as error:
            return record("silent", reason=client.describe(error))
        if len(stages) <= len(others) or not all(stage.seen for stage in stages):
            return record("broken", reason="leaving a revoked pin did not raise")
        return answered(stages=tuple(stages))


def _start(work: Callable[[], None]) -> threading.Thread:
    def run_or_die() -> None:
        try:
            work()
        except Exception:
            traceback.print_exc()
            os._exit(1)

    thread = threading.Thread(target=run_or_die)
    thread.start()
    return thread


def main() -> None:
    stop = client.stop_flag()
    parser = client.parser(__doc__)
    parser.add_argument("--worker", action="extend", nargs="+", required=True)
    parser.add_argument("--replica", action="append", nargs="+", default=[], help="its hosts")
    parser.add_argument("--long-s", type=float, default=20.0, help="the longest pin")
    parser.add_argument("--hold", action="store_true", help='print "pinned", and never let go')
    options = parser.parse_args()
    with Recorder(options.history) as recorder:
        works: list[Callable[[], None]] = []
        readers = {name: Reader(options, name, recorder, stop) for name in options.worker}
        for hosts in options.replica:
            readers[" ".join(hosts)] = Pipeline(options, hosts, recorder, stop)
        for worker, reader in readers.items():
            if options.hold:
                works.append(reader.hold)
                continue
            for longest_s in (0.0, options.long_s):
                rng = random.Random(f"{options.seed} {worker} {longest_s}")
                works.append(partial(reader.read, rng, longest_s))
        threads = [_start(work) for work in works]
        # Signals are handled only in this thread, and only while it is awake.
        while not stop.wait(0.1):
            pass
        for thread in threads:
            thread.join()


if __name__ == "__main__":
    main()
