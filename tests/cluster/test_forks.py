"""A trainer forks, as for a data loader's workers."""

import subprocess
import sys

from tests.cluster.kit import QUICK
from tests.conftest import Launch
from tests.ports import reserved_port

TRAINER = """
import os, signal, sys, numpy, weightrelay
from concurrent.futures import ThreadPoolExecutor
from weightrelay.errors import BadConfig

def open_both():
    places = [weightrelay.Ranks(rank, 2, f"127.0.0.1:{sys.argv[2]}", 20) for rank in (0, 1)]
    return list(pool.map(lambda it: weightrelay.Publisher(sys.argv[1], ranks=it), places))

def in_child(work):
    said, says = os.pipe()
    if not (pid := os.fork()):
        signal.alarm(30)
        try:
            os.write(says, str(work()).encode())
            signal.pause()
        finally:
            os._exit(0)
    os.close(says)
    print(os.read(said, 100).decode() or "it hung", flush=True)
    return pid

def call():
    try:
        ranks[0].publish(weights)
    except BadConfig:
        ranks[0].close()
        return "refused"

def look_at_the_base():
    bases = [rank._role.share._base for rank in ranks]
    held = [base.view(row) for base in bases for row in range(len(base.extents))]
    return f"{sum(any(it[:8]) for it in held)} of {len(held)} chunks"

pool, weights = ThreadPoolExecutor(2), {"w": numpy.ones(4 << 20, numpy.uint8)}
ranks = open_both()
list(pool.map(lambda it: it.publish(weights, step=1), ranks))
children = [in_child(work) for work in (call, look_at_the_base)]
try:
    list(pool.map(weightrelay.Publisher.close, ranks))
    ranks = open_both()
    print(*pool.map(lambda it: it.publish(weights, step=2).number, ranks))
finally:
    for pid in children:
        os.kill(pid, signal.SIGKILL)
"""


def test_a_child_neither_hangs_in_the_publisher_nor_keeps_its_port_or_copy(launch: Launch) -> None:
    config = launch(regions=0, settings=QUICK).config_path
    command = [sys.executable, "-c", TRAINER, str(config), str(reserved_port())]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    assert done.stdout.splitlines() == ["refused", "0 of 4 chunks", "2 2"], done.stderr
