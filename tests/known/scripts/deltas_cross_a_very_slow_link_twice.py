"""B12: with no fault, on a link whose queue takes 8 s, a piece may cross twice, and a delta be late.

The model has 4 MiB, and the link 100 kbit/s. Two deltas that need 18 and 22 s are each published onto an idle link.
With --300 the link has 300 kbit/s, and only the copies count: of three deltas 5 s apart, and then of two alone.
With --largest there is one delta, for which an ideal link needs 29.6 s, and only its lateness counts.
Needs root; about 2 minutes.
"""

import sys
import time

from _transfer_kit import Lab, run


def largest():
    with Lab(4) as lab:
        lab.shape(100e3)
        lab.warm_up()
        lag_s = lab.lag_s(version := lab.publish(0.08), limit_s=150)
    assert lag_s < 150 and 1.1 * 8 * version.size_bytes / 100e3 < 30
    return lag_s > 30, f"it took {lag_s:.1f} s"


def main():
    is_slowest = "--300" not in sys.argv
    with Lab(4) as lab:
        if is_slowest:
            lab.shape(100e3)
        lab.warm_up()
        copies, lags_s = [], []
        for shares in ([0.05], [0.06]) if is_slowest else ([0.05] * 3, [0.08], [0.08]):
            before, began_s, versions = lab.link_bytes(), time.monotonic(), []
            for turn, share in enumerate(shares):
                time.sleep(max(0, began_s + 5 * turn - time.monotonic()))
                versions.append(lab.publish(share))
            lags_s.append(round(max(lab.lag_s(it, limit_s=50) for it in versions), 1))
            time.sleep(4)
            copies.append(round((lab.link_bytes() - before) / sum(it.size_bytes for it in versions), 2))
        stalls = [lab.local.log_path(f"us-relay-{it}").read_text().count("not passing on") for it in (1, 2)]
    return max(copies) > 1.3 or (is_slowest and max(lags_s) > 30), f"copies {copies}; worst lags {lags_s} s; stalls {stalls}"


run(largest if "--largest" in sys.argv else main)
