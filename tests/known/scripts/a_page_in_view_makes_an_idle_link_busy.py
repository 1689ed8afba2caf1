"""D17: while the monitor's page is in view, an idle link carries over 5 KB/s for each relay.

Two workers have served seven versions. The control is the same link with no page. Needs root; about a minute.
"""

import time

from _transfer_kit import Lab, run

from tests.cluster.kit import http

LIMIT, SPELL_S, RELAYS = 5000, 10, 2


def bytes_per_s(lab, meanwhile):
    before, began_s = sum(lab.network.link_bytes("us")), time.monotonic()
    while time.monotonic() < began_s + SPELL_S:
        meanwhile()
    return (sum(lab.network.link_bytes("us")) - before) / (time.monotonic() - began_s) / RELAYS


def main():
    with Lab(4, monitor=True) as lab:
        lab.shape(100e6)
        lab.lag_s([lab.publish(0.001) for _ in range(6)][-1])
        time.sleep(10)
        unwatched = bytes_per_s(lab, lambda: time.sleep(0.1))
        watched = bytes_per_s(lab, lambda: http(lab.local, "monitor", "/fleet").json["history"])
    assert unwatched < LIMIT, unwatched
    return watched > LIMIT, f"{watched:.0f} bytes a second, and {unwatched:.0f} with no page"


run(main)
