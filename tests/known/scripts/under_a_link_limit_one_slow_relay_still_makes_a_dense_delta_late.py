"""B8: under a limit of 8 Mbit/s, one relay sends at 0.5 Mbit/s, and a delta that needs 17 s takes 40.

The audit's rig and checker are used, so it needs root. With --control the fault is left out.
Exits with 1 if the bug shows, 0 if not, and 2 if the script failed.
"""

import asyncio
import sys
import tempfile
import traceback
from pathlib import Path

sys.path.insert(0, str(Path.cwd()))
from tests.audit import check
from tests.audit.rig import Rig, heal, now, sleep

CONTROL, LAGS_S = "--control" in sys.argv, []


async def serve(r, *arguments, **options):
    await r.publish(*arguments, how="publish", **options)
    published_s = now()
    await r.settle()
    LAGS_S.append(round(now() - published_s, 1))


async def scenario(r):
    await r.settle()
    faults = [] if CONTROL else [await r.slow_nic(r.relays()[1], 0.01, "out")]
    for _ in range(2):
        await sleep(2)
        await serve(r, "dense", 0.4)
    await heal(*faults)


def main():
    with tempfile.TemporaryDirectory() as tmp:
        rig = Rig("find", 1, tmp, tmp, regions=1, long_rollouts=False, workers=2, megabytes=42, speed=16, settings={"link_limit_mbit_per_s": {"us": 8}})
        asyncio.run(rig.run(scenario))
        verdict = check.judge(check.load(Path(tmp, "record.jsonl")))
    found = [it for promise in ("B8",) for it in verdict.broken.get(promise, ())]
    print(verdict.facts, verdict.errors, *found[:4], f"served after {LAGS_S} s", sep="\n")
    return 2 if verdict.errors else int(bool(found))


try:
    code = main()
except Exception:
    traceback.print_exc()
    code = 2
sys.exit(code)
