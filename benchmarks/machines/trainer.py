"""Publishes at a steady pace, and notes what each version should answer."""

import os
import signal
import threading
import time
from itertools import count
from pathlib import Path

import weightrelay
from benchmarks.machines.clock import read_offset
from benchmarks.machines.gauges import process_totals
from benchmarks.machines.records import Counted, Published, append, digest_of, tokens_of
from weightrelay.local.synth import Synth

NAME = "trainer"


def train(config: Path, synth: Synth, every_s: float, clock: str, record: Path) -> None:
    """On the clock's multiples of `every_s`, so that a fault can be aimed at a transfer."""
    released, cpu_s = threading.Event(), 0.0
    signal.signal(signal.SIGUSR1, lambda *_: released.set())
    with weightrelay.Publisher(config) as publisher:
        for step in count():
            changed = synth.step() if step else None
            digest, tokens = digest_of(synth.tensors), tokens_of(synth.data.data)
            offset = read_offset(clock)
            # Making the versions is not the publisher's work.
            totals = process_totals(os.getpid()) | {"cpu_s": cpu_s}
            append(record, Counted(NAME, time.time(), totals))
            if step:
                released.wait()
                time.sleep(-time.time() % every_s)
            called_at, cpu_before_s = time.time(), time.process_time()
            v = publisher.publish(synth.tensors, step=step)
            cpu_s += time.process_time() - cpu_before_s
            what = (v.number, v.hash, digest, tokens, v.raw_bytes, v.size_bytes, changed)
            append(record, Published(*what, called_at, time.time(), offset))
