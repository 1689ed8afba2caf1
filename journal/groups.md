# Groups of stores, and why they lost

## The problem

A store holds every piece of every kept version. At 141 GB that is about 250 GB, and at 1 TB several TB. Our test machines have 25 GB free,
so the first runs at [full size](full-size.md) dealt each version's ranges out among 14 groups of three stores, and among 16 relays. That code is commit 8faebc0.
It was built on e7a5425, beside the work on faults, and never passed CI.

## The options

| | Groups of three | Three stores that each hold everything |
|---|---|---|
| Has run 141 GB | Yes, on 89 machines: 3.7 to 5.9 s | Only with [a lent disk](lent-disks.md) |
| A commit | 0.24 s longer, while 39 stores fetch the manifest from three | |
| Code | About 1,200 lines more, with the relays' ranges | |
| What the stores can send | More than the links can take | The links cap it at 30 Gbit/s, whatever the model's size |
| One store at 141 GB; at 1 TB | | A delta costs 2; 15 core-seconds to take in, and 3; 20 to send to three regions. A compaction costs 600; 4,300 in 1,800 s. One or two NVMe drives. |

The last row is scaled from one core's measured 1.3, 0.6 and 4.3 s/GB.

## Why three stores stay

Every rule that was written since rests on any two of *three* stores having seen each commit, and on each holding everything. By reading, groups break these, and
most of them would have merged with no conflict and no failing test:

| Rule | With 14 groups |
|---|---|
| A commit is confirmed by two stores' marks | Any two of 42 would do, and need not include one that saw it. |
| An empty disk counts once it has heard from all the others | One dead store of 41 keeps every new disk from counting. |
| `restore` needs two machines that witnessed the log | It would reuse a number, or drop a published version. |
| A full store drops an older chain that others vouch for | It would ask stores that never held that chain. |
| A keyframe is sent once every store has lost the chain | It asks one group, so a chain that another has lost stops publishing for good. |
| Every store writes and prunes the bucket's marks | The argument for that was made for three. |

A cherry-pick conflicted in 110 files, and two different messages merged silently under one tag.

So only the test machines needed groups, and the harness now solves that. Our wrong guess was that a larger model needs more stores. It needs larger disks, and cores to compact.
