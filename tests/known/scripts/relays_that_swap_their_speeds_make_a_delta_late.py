"""B8: one relay's NIC recovers just as the other's turns slow, and a delta of 10 s is late.

It shows only now and then, so it is run by hand. It needs root. With --control the same relay stays slow.
"""

import sys
import time

from _transfer_kit import NIC_FACTOR, Lab, run


def main():
    lags_s = []
    with Lab(size_mib=24, workers=3) as lab:
        lab.warm_up()
        slow, quick = "us-relay-1", "us-relay-2"
        for _ in range(5):
            lab.network.shape_nic(quick, NIC_FACTOR * lab.rate)
            shape = f"tbf rate {lab.rate / 20:.0f}bit burst 3028 limit 40000"
            lab.network.inside(slow).tc(f"qdisc replace dev nic root {shape}")
            time.sleep(1)
            lags_s.append(round(lab.lag_s(lab.publish(0.085), limit_s=60), 1))
            if "--control" not in sys.argv:
                slow, quick = quick, slow
    return max(lags_s) > 30, f"the deltas took {lags_s} s"


run(main)
