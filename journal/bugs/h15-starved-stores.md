# H15: a store that was short of CPU was given handshakes to do

**How it showed.** On starved cores, stores fell silent for longer than the fault campaign's lease of 4 s, and [it was not known](../last-store.md#starved-stores-still-open)
whether they prolonged that themselves. In one such silence, etcd's log was full of handshakes that the stores had begun and dropped.

**Cause.** Reads of etcd, and relays' reads of the head, are raced across nodes. Giving up the losers closed their connections, so the later a node was, the more handshakes it had to do.

**Fix.** The answer to a read that has been given up is still taken, for up to 5 s more, which keeps the connection.

It shows at will if each store is let run for only a sliver of the time. Each figure is one run of 20 s, on a crowded machine, with a lease of 4 s:

| A store runs for | New connections, before | After | Share of the time that the worker refused, before | After |
|---|---|---|---|---|
| 20 ms in 320 | 241 | 92 | 0% | 0% |
| 15 ms in 515 | 163 | 54 | 7% | 10% |
| 15 ms in 815 | 170 | 58 | 81% | 42% |

So the handshakes were a part of it. With all three stores on 3% of a core or less, workers still refuse at that lease, as they must when no store answers in time.
After the fix, three clusters of the fault campaign on three cores still had 117 refusals in 12,417 rollouts, and no other violation. One cluster on those cores had none.
No store logged a traceback (H16), and none asked etcd's leader to hand over.

That fix at first covered relays too, as in the table. They then kept more connections over the link, and `test_a_relay_crosses_its_link_on_few_connections` failed on a busy machine.
So a relay gives up a late read's connection as before, and only reads of etcd and between stores keep theirs. The table was not measured again.

**Test.** `test_a_node_that_is_late_with_a_read_is_given_no_handshake_to_do`.

**Cost.** A client keeps up to 16 more connections to nodes that are frozen. These reads now carry the mark of control traffic.

**Seen again.** The campaign with a bucket (seed 1, two clusters) had 105 violations on three cores that other work shared, and 1,256 on cores that were busier still. The 16 of the 105 that were
read were refusals. The same seed had none when it was given every core and a higher priority.

**Trying to break it.** At 600 kbit/s, a frozen or stuttering store cost no refusal, and deltas of 15% took at most 23.4 s and 1.13 copies.
