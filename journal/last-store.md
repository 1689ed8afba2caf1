# The last store, after a break

The tethers of this page have since been deleted: [a lone store signs no read](lone-store.md).

Since [W3](bugs/w3-step-back.md) and [W16](bugs/w16-last-store-fooled.md), every read counts as coming after a break, and an old
disk or a proxy no longer fools the last store.

**Problem.** A store that has not read the log for `cutoff_s / 3` may have missed a takeover and a
commit, and the log may have gone back since. So it signed nothing until a second store agreed. With
the other two down, one election in etcd or one starved second then cut off every worker until a
store came back. `make faults` met this twice: 113 refusals with seed 24423, and 29 with seed 1.

What else can show that no commit was lost during the break? These were decided by argument and tests.

| Evidence | Verdict |
|---|---|
| The same revision and raft index on both sides | None at all: that is just what a backup from the start of the break shows. |
| The same process leading in the same term | Unsound. The leader is frozen, the other two go on, and are rolled back into its term. It wakes and leads as if nothing had happened. It would not cover an election either. |
| The other stores refuse connections | That shows that they are down now, and not that they were throughout. |
| Leases among the stores | They run out in the very outage that they are for. |
| A majority's start times, from `/metrics` | Much like the next, but by wall clocks, which we trust nowhere else. |
| **A majority answer on connections from before the break** | Chosen, and called a tether. Every commit is on a majority, so on one of those, and that process has forgotten nothing. |

Each store holds one connection to each member, asks on it once a second, and never gives up a request
there. After a break it asks the other stores first, and 0.1 s later makes a linearizable read on each
connection that is old enough.

A log can also go back under members that run on, if someone deletes the record or puts an old one. etcd
counts the writes to a key, and the record counts its own changes. If the difference moves, or the key's
creation does, the connection counts as new.

**Tests.** The simulation's `roles` tier now loses the log in three ways: all members restart, one
survives, or the record is put back. `test_scenarios.py` wakes a fenced publisher after each, and
`tests/cluster/test_last_store.py` rolls back real members beside a frozen one. They fail if one
member is made enough, if the writes are not counted, or if the connections are not used.

`python -m tests.faults --seed 3 --kinds two_stores_down kill_etcd freeze_etcd --faults 36 --jobs 3 --size 10MB`,
on 4 cores of a shared 32-core Xeon Sapphire Rapids VM, gave 36 faults, 8,285 rollouts and no violation. Of seeds
1 to 7, that one pairs `two_stores_down` with another fault most often: 8 times. It was not run without the fix.
`make simulate ARGS="roles:250 service:20"` gave no violation either.

## What is left

The last store still waits for a second:

- after its own restart;
- if a majority of etcd restarted during the break, or a member restarted and another is out of reach.
  That looks exactly like a rollback. `make faults` can draw it, as `two_stores_down` beside a
  `two_etcd_members_down` that kills. The refusals are no violation there: the excuse for etcd's outage
  lasts until the worker is back, or for 90 s ([faults.md](faults.md));
- if its connections to a majority died, as in a partition that outlasts TCP's patience. After a
  shorter one, it waits for TCP's next retransmission.

And it can now be fooled in two ways that it couldn't, if both other stores are out of reach as well.
[configuration.md](../docs/configuration.md) forbids both:

- One member comes back on an old disk *as the same member*, and elects one that had lagged, against
  the only one that still has the commit. etcd itself is then not linearizable.
- A majority are resumed from snapshots of their memory, taken after the store last spoke to them, or the
  store reaches them through a proxy that keeps its connection open across their restarts.

## Starved stores: still open

`make faults SEED=60647 ARGS="--size 10MB --jobs 4"`, squeezed onto three cores, gave 1,078 refusals that no
fault explained, a publish of 22 s and a link at 1.44 times. Every concurrent read mended a break by itself,
so I made them share one. The same run at 092ae31 then gave 305 refusals and nothing else, all within 24 s,
in three of its four clusters at once, while a test suite shared the machine and its disk. In the worst
cluster one member of etcd was half cut off, and for 17 s no store answered another in time. So that was
not the whole cause. No answer was wrong in either run. A store that is short of CPU or disk can stay silent
for longer than a cutoff of 4 s, and whether it prolongs that itself is not known.
