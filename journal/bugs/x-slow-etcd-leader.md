# The stores swamped a slow leader of etcd

Found by a tester of the core. With the leader's NIC at 200 or 300 kbit/s, its heartbeats still got through, but no read did, and every worker refused.

**Cause.** Each store fetched all of each member's metrics every 10 s, to learn its process's start: 500 kbit/s from each member.

**Fix.** A store fetches them on a new connection, after a failure, and when it relies on the answer. Test: `test_an_idle_store_does_not_fetch_etcd_s_metrics`.

**Cost.** Behind a proxy, a member that restarts between two questions is noticed only when it is relied on. If the other two stores are down by then,
the last one refuses where it might have gone on.

**Trying to break it.** The script passes. An idle member still sent 170 to 190 kbit/s, and a leader that was slower than that still stopped the fleet, as the audit's
`ailing_leader` showed.

## H19: a leader that is slower still

**Cause.** etcd keeps a leader for as long as its heartbeats get through. And the stores made it worse: each read that was late was raced on the leader too, over a new connection.

**Fix.** A store that has had no prompt read for 2 s, and finds the leader slow and a majority prompt, asks the leader to hand over. It uses the connection that it keeps
to each member, as a handshake would take too long. Meanwhile it leaves that member out of its races. Asking alone was not enough: workers still refused in 4 runs of 30, since etcd gives
up a handover whose successor hasn't caught up within a second.

**Tests.** The first two in `tests/cluster/test_slow_etcd.py`, and `test_every_running_store_watches_the_leader_of_etcd`. With a trainer at work and the leader at 60 to 220 kbit/s, no worker refused and no publish failed in 18 runs.
The leader was replaced 2 to 13 s after it was slowed, against a lease of 15 s. A shorter lease may still run out.

**Cost.** A store now changes etcd's leader, which holds up writes for up to a second each time that it asks. An etcd with users and roles lets only root do so, and the store then logs the refusal.

**Trying to break the handover.** One stuttering or slow store caused no election in five runs. Three that stuttered caused one needless handover, which failed no publish.
