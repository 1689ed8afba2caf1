"""Two relays can't reach each other while ten versions are published. Then the region's workers start with nothing.

The link carries the full weights in 27 s, four times as fast as the brief's. With `--control` nothing is cut.
Needs root; about 3.5 minutes.
"""

import sys
import time

from _transfer_kit import Lab, run

from weightrelay.config import Settings


def main():
    with Lab(settings=Settings(keyframe_every=4, send_keyframe_every=1000)) as lab:

        def publish_ten():
            versions, began_s = [], time.monotonic()
            for turn in range(10):
                time.sleep(max(0, began_s + 5 * turn - time.monotonic()))
                versions.append(lab.publish(0.011))
            return versions

        lab.shape(20e6)
        lab.warm_up()
        if "--control" not in sys.argv:
            lab.network.block(["us-relay-1"], ["us-relay-2"])
            lab.network.block(["us-relay-2"], ["us-relay-1"])
        time.sleep(8)
        lab.lag_s(publish_ten()[-1])
        for name in lab.workers:
            lab.local.wipe(name)
        for name in lab.workers:
            lab.local.start(name)
        before = lab.link_bytes()
        versions = publish_ten()
        lag_s = lab.lag_s(versions[0], limit_s=150)
        models = (lab.link_bytes() - before - sum(it.size_bytes for it in versions)) / lab.data.nbytes
    return lag_s > 90 or models > 0.5, f"the workers took {lag_s:.0f} s, and the link carried {models:.1f} models beside the deltas"


run(main)
