"""What stopping a node costs, by SIGTERM and by SIGKILL, just as a version is crossing the link.

    python -m benchmarks.stops [--workers 16] [--plaintext]

Every worker has rollouts running throughout, and every answer is recomputed.
"""

import argparse
import json
import os
import random
import signal
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPException
from itertools import islice
from typing import Any

import weightrelay
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.network import ShapedProxy
from weightrelay.local.synth import Synth
from weightrelay.machine.probe import Probe
from weightrelay.worker.standin import generate

SIZE_BYTES, LINK_BITS_PER_S = 20_000_000, 2e6  # A delta takes a second to cross.
SETTINGS = Settings(cutoff_s=9.0)


class Lab:
    def __init__(self, local: LocalCluster, publisher: weightrelay.Publisher, seed: int) -> None:
        self.local, self.publisher, self.random = local, publisher, random.Random(seed)
        self.workers = [worker.name for worker in local.cluster.workers]
        self.synth = Synth(SIZE_BYTES, 0.03, seed)
        self.history: list[bytes] = [b""]
        self.outcomes = Counter[str]()
        self.away: tuple[str, float] = ("", 0.0)  # who has been signalled, and when
        self.is_over = threading.Event()

    def publish(self) -> int:
        self.synth.step()
        self.history.append(self.synth.data.tobytes())
        return self.publisher.publish(self.synth.tensors).number

    def load(self, name: str) -> None:
        while not self.is_over.is_set():
            began_s, outcome = time.monotonic(), self._roll_out(name)
            if outcome != "finished" and name == self.away[0] and began_s > self.away[1] - 0.05:
                time.sleep(0.2)  # It was sent to a worker that had gone, or was going.
            else:
                self.outcomes[outcome] += 1

    def _roll_out(self, name: str) -> str:
        tls, headers = self.local.rollout_credentials()
        asked = {"prompt": name, "max_tokens": self.random.randint(1, 30), "token_interval_s": 0.05}
        try:
            with closing(Probe(self.local.address(name), tls).connect(60)) as connection:
                connection.request("POST", "/rollout", json.dumps(asked), headers)
                reply: Any = json.load(connection.getresponse())
        except (OSError, HTTPException):
            return "lost"
        if "error" in reply:
            return "refused"
        expected = generate(memoryview(self.history[reply["version"]]), name)
        assert reply["tokens"] == list(islice(expected, len(reply["tokens"])))
        return "finished" if reply["finished"] else "unfinished"

    def stop(self, name: str, number: signal.Signals | None) -> str:
        local, pid = self.local, self.local.pid(name)
        time.sleep(SETTINGS.min_publish_interval_s + 0.2)
        link_bytes, began_s = local.network.link_bytes("us").down, time.monotonic()

        def send_signal() -> float:
            time.sleep(self.random.uniform(0.2, 0.8))
            self.away = name, time.monotonic()
            if number:
                os.kill(pid, number)
                os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)
            return time.monotonic() - self.away[1]

        with ThreadPoolExecutor(1) as pool:
            stopping = pool.submit(send_signal)
            version = self.publish()
            local.wait_for_version(version, set(self.workers) - {name})
            fleet_s = time.monotonic() - began_s
        link_kb = (local.network.link_bytes("us").down - link_bytes) / 1e3
        if number:
            local.start(name)
        while not local.probe(name).answers("/readyz"):
            time.sleep(0.1)
        return f"exit {stopping.result():4.1f} s  fleet {fleet_s:4.1f} s  link {link_kb:4.0f} KB"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--plaintext", action="store_true")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 16))
    options = parser.parse_args()
    print(options)
    network, tls = ShapedProxy(LINK_BITS_PER_S), not options.plaintext
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(folder, 1, options.workers, SETTINGS, network, tls=tls) as local,
        weightrelay.Publisher(local.config_path) as publisher,
        ThreadPoolExecutor(options.workers) as pool,
    ):
        lab = Lab(local, publisher, options.seed)
        local.wait_for_version(lab.publish(), timeout_s=180)
        loads = [pool.submit(lab.load, name) for name in lab.workers]
        try:
            for number in (None, signal.SIGTERM, signal.SIGKILL):
                names = ["store-1", "store-2", "us-relay-1", "us-relay-2"]
                names += lab.random.sample(lab.workers, 4)
                for name in names if number else names[:3]:
                    print(f"{number.name if number else 'none':8}{name:14}{lab.stop(name, number)}")
                print("rollouts:", dict(lab.outcomes), flush=True)
                lab.outcomes.clear()
        finally:
            lab.is_over.set()
        for load in loads:
            load.result()


if __name__ == "__main__":
    main()
