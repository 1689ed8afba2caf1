"""How a node's process ends."""

import subprocess
import sys


def test_a_node_whose_disk_hangs_is_gone_by_its_limit() -> None:
    node = """
import asyncio, signal
from weightrelay.net import service

async def drain_for_ever():
    signal.raise_signal(signal.SIGTERM)
    try:
        await asyncio.Event().wait()
    finally:
        await asyncio.sleep(20)
        print(20)

service._exit_after = print
service.run_node("node", drain_for_ever(), 0.5)
"""
    printed = subprocess.check_output([sys.executable, "-c", node], timeout=60).split()
    assert float(printed[0]) < 0.5 and b"20" not in printed
