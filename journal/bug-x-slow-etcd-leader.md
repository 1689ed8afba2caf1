# The stores swamped a slow leader of etcd

Found by a tester of the core. With the leader's NIC at 200 or 300 kbit/s, its heartbeats still got through, but no read did, and every worker refused.

**Cause.** Each store fetched all of each member's metrics every 10 s, to learn its process's start: 500 kbit/s from each member.

**Fix.** A store fetches them on a new connection, after a failure, and when it relies on the answer. Test: `test_an_idle_store_does_not_fetch_etcd_s_metrics`.

**Cost.** Behind a proxy, a member that restarts between two questions is noticed only when it is relied on. If the other two stores are down by then,
the last one refuses where it might have gone on.

**Trying to break it.** The script passes. An idle member still sends 170 to 190 kbit/s, and a leader that is slower than that still stops the fleet, as the audit's
`ailing_leader` showed. That is open, as H19. Left to try: have a store whose reads keep timing out ask etcd to move its leader.
