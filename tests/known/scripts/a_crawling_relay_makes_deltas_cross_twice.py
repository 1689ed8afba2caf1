"""B13: while a relay's NIC has a twentieth of the link's rate, both ways, it may take its sibling for dead.

It is the first half of the audit's `slow_relay`. It takes a seed, needs root, and takes about 90 s.
"""

import asyncio
import os
import sys
import tempfile
import traceback
from pathlib import Path

if "UNSHARED" not in os.environ:
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {"UNSHARED": "1"})
sys.path.insert(0, ".")
from tests.audit import check
from tests.audit.rig import Rig, sleep


async def play(r):
    async with r.training(every=8):
        faults = [await r.slow_nic(r.relays(region)[0], 0.05, way) for region, way in zip(r.regions, ["out", "both"])]
        await sleep(50)
        for fault in faults:
            await fault.heal()
        await sleep(10)


def main():
    with tempfile.TemporaryDirectory() as tmp, tempfile.TemporaryDirectory() as out:
        rig = Rig("crawling_relay", int(sys.argv[1]), tmp, Path(out), 1, regions=2, workers=3, megabytes=42)
        asyncio.run(rig.run(play))
        record = check.load(Path(out, "record.jsonl"))
        verdict = check.judge(record)
    assert not verdict.errors, verdict.errors
    found = [*verdict.broken.get("B13", ()), *verdict.broken.get("B12", ())]
    print(verdict.facts, *found, "BUG" if found else "ok", sep="\n")
    return int(bool(found))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
