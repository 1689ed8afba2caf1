"""T30: a dense delta fills a slow link's queue, so a read of the head takes about half a second.

With the default lease, a worker that is 3 behind then says that it is stale, though it admits
rollouts. With --short-lease, of 1 s, it refuses them too. It needs root.
"""

import sys
import threading

from _transfer_kit import Lab, run

from tests.cluster.kit import rollout
from weightrelay.config import Settings


def main():
    is_short = "--short-lease" in sys.argv
    statuses, done = [], threading.Event()

    def ask():
        while not done.wait(0.2):
            statuses.append(rollout(lab.local, "us-worker-1").status)

    with Lab(size_mib=24, workers=3, settings=Settings(cutoff_s=1.0 if is_short else 15.0)) as lab:
        lab.warm_up()
        lab.refusals.clear()
        (asking := threading.Thread(target=ask, daemon=True)).start()
        versions = [lab.publish(share) for share in ([0.18] if is_short else [0.18, 0.01, 0.01])]
        lab.lag_s(versions[-1])
        done.set()
        asking.join()
        stale = sum(map(len, lab.refusals.values()))
    refused = len(statuses) - statuses.count(200)
    return stale or refused, f"{stale} answers said stale, and {refused} of {len(statuses)} rollouts were refused"


run(main)
