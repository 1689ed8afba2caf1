"""B8: one relay's NIC falls to a fifth of the link's rate, and the next delta, of 18%, is late.

It takes many runs to show, so it is run by hand. test_slow_relay.py has a certain case.
It needs root. With --control the fault is left out.
"""

import sys
import time

from _transfer_kit import Lab, run


def main():
    with Lab(size_mib=24, workers=3) as lab:
        lab.warm_up()
        if "--control" not in sys.argv:
            shape = f"tbf rate {lab.rate / 5:.0f}bit burst 3028 limit 40000"
            lab.network.inside("us-relay-1").tc(f"qdisc replace dev nic root {shape}")
        time.sleep(5)
        version = lab.publish(0.18)
        lab.called_s[version.number] = time.monotonic()  # from the return of `publish`
        lag_s = lab.lag_s(version)
    return lag_s > 30, f"it took {lag_s:.1f} s, and the link needs {lab.wire_s(version):.1f} s"


run(main)
