"""Publishes at a steady pace, and notes what each version should answer."""

import time
from itertools import count
from pathlib import Path

import weightrelay
from benchmarks.machines.clock import read_offset
from benchmarks.machines.records import Published, append, digest_of, tokens_of
from weightrelay.local.synth import Synth


def train(config: Path, synth: Synth, rest_s: float, clock: str, record: Path) -> None:
    with weightrelay.Publisher(config) as publisher:
        for step in count():
            changed = synth.step() if step else None
            digest, offset = digest_of(synth.tensors), read_offset(clock)
            tokens = tokens_of(synth.data.data)
            called_at = time.time()
            v = publisher.publish(synth.tensors, step=step)
            what = (v.number, v.hash, digest, tokens, v.raw_bytes, v.size_bytes, changed)
            append(record, Published(*what, called_at, time.time(), offset))
            time.sleep(rest_s)
