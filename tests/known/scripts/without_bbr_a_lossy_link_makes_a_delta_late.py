"""B8: where the kernel refuses BBR, a link that loses one packet in 1,000 can't carry a delta in time.

The link has 200 Mbit/s and a round trip of 150 ms, and the delta needs 5 s of it. With --bbr it is the control.
Needs root and nftables; about a minute.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from _transfer_kit import Lab, run

# As on a host that doesn't allow BBR, and whose default is CUBIC.
NO_BBR = """
import socket
class Socket(socket.socket):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        if self.family == socket.AF_INET and self.type == socket.SOCK_STREAM:
            self.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
    def setsockopt(self, *arguments):
        if arguments[-1] == b"bbr":
            raise PermissionError
        super().setsockopt(*arguments)
socket.socket = Socket
"""
LOSS = """table inet loss { chain c {
    type filter hook forward priority 0; numgen random mod 1000 0 drop; }; }"""


def main():
    with tempfile.TemporaryDirectory() as folder:
        if "--bbr" not in sys.argv:
            Path(folder, "sitecustomize.py").write_text(NO_BBR)
            os.environ["PYTHONPATH"] = folder
        with Lab(120, workers=1, round_trip_s=0.15) as lab:
            lab.shape(200e6)
            site = lab.network._links["us"][0].target.namespace
            subprocess.run(["nsenter", f"--net={site.path}", "nft", LOSS], check=True)
            lag_s = lab.lag_s(lab.publish(0.95), limit_s=31)
    return lag_s > 30, f"it took {min(lag_s, 31):.1f} s or more"


run(main)
