"""B13: a relay whose packets were lost for 12 s then takes over the link what its sibling already has.

Needs root, as the audit does. With `control`, the relay is not cut off.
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
    for relay in r.relays() * 2:
        await r.versions(1)
        await r.settle()
        fault = "control" not in sys.argv and await r.block([relay], [it for it in r.c.hosts if it != relay], "out")
        await r.versions(2)
        await sleep(6)
        if fault:
            await fault.heal()
        await sleep(1)
        await r.versions(1)


def main():
    with tempfile.TemporaryDirectory() as tmp, tempfile.TemporaryDirectory() as out:
        rig = Rig("cut_relay", 1, tmp, Path(out), 1, regions=1, workers=3, megabytes=42)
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
