# T12: a new worker missed its 90 s if all its peers trickled

**How it showed.** Each peer took 4 s over a piece, which is just too quick for a stall. Found by the review of weakened promises.

**Cause.** A peer is judged by the pace of the others, and a worker turned to its relays only when nothing came at all.

**Fix.** Every 14 s a bootstrapping worker checks whether its pace would fill the buffer in 65 s. If not, it asks its relays for the keyframe, if they hold it, and
prefers that wherever it is offered. It can't tell slow peers from its own slow NIC, so it doesn't give up on them, and nothing crosses the link for this.

**Test.** `test_a_new_worker_is_in_time_though_all_its_peers_trickle`: 20 s, and over 120 before.

**Trying to break it.** A tester found that a worker whose own NIC needed 72 s now took 116, since the keyframe and its chain are larger than snapshots. So it first tries one span,
twice at most, and prefers the keyframe only if that alone would be quick enough (`test_a_new_worker_whose_own_nic_is_slow_…`).

**Cost.** A worker that is slow for a reason of its own may take a keyframe from a relay. Many that join together and stay slow are helped as if they had stalled. Not measured.

**Failovers of 10 s** were listed with this bug. [Two runs](../transport.md) on an overloaded machine took 8.8 and 10.3 s, before the relays' sharing was rewritten. We could not make it happen again.
In the rig of `make bench-link ARGS=failover` we froze a relay 18 times and a store 6 times, early, midway and late in a delta. From the call of `publish`, the relays had it after 4.6 to 7.2 s, which is
the 3 s of a missed heartbeat and the transfer.

**A full relay** was listed too. If no relay has room for a keyframe and no worker holds those weights, the region has nowhere to keep it, so a worker that comes later needs it sent again.
