"""B12: with no fault, on a link where one piece needs 6 to 9 s, deltas cross up to twice.

The model has 4 MiB, so the link has 300 kbit/s. Three deltas of 5% are published 5 s apart, and then two of 8%, each
onto an idle link. Needs root; about 90 s.
"""

import time

from _transfer_kit import Lab, run


def main():
    with Lab(4) as lab:
        lab.warm_up()
        copies, lags_s = [], []
        for shares in [0.05] * 3, [0.08], [0.08]:
            before, began_s, versions = lab.link_bytes(), time.monotonic(), []
            for turn, share in enumerate(shares):
                time.sleep(max(0, began_s + 5 * turn - time.monotonic()))
                versions.append(lab.publish(share))
            lags_s.append(round(max(lab.lag_s(it, limit_s=50) for it in versions), 1))
            time.sleep(4)
            copies.append(round((lab.link_bytes() - before) / sum(it.size_bytes for it in versions), 2))
        stalls = [lab.local.log_path(f"us-relay-{it}").read_text().count("not passing on") for it in (1, 2)]
    return max(copies) > 1.3, f"copies {copies}; worst lags {lags_s} s; stalls {stalls}"


run(main)
