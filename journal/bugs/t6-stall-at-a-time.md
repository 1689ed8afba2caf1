# T6: a region caught up a stall at a time, and old deltas crossed for one worker

**How it showed.** After both relays had been down for 38 deltas, workers took 93 s where the link needs 62. Found by the review of transfer.
A tester of power cuts found its relative: relays whose files were all damaged repaired a few pieces for each stall of 5 s.

**Cause.** A relay fetched an old version, or a lost file, only when a worker stalled on that very one, and a worker awaits only a few at a time.

**Fix.** A stalled worker none of whose peers is serving says that it needs the later versions too, and the relay fetches them all. A worker that
has such a peer doesn't, since a whole chain on the link would hold up that peer's next version. And a relay that is asked for a version of which
it has lost a file reads the other files through, and fetches all that are bad, unless the version never fitted its disk.

**The paused worker.** If both relays had lost their disks, one paused worker pulled old deltas over the link, although its peers held the head. It chose its way by size alone.
A worker that is too far behind to serve, and is offered a snapshot of the head, now asks only for what its relays hold. After four stalls it takes the snapshots. After two more
it has the deltas fetched after all, since its peers may lie (`protocol/detour.py`, `test_laggards.py`). That costs such a worker 20 s and a keyframe on its NIC, and `Stalled` a field.
A tester found that a NIC that needs 75 s for the weights then missed the 90 s. So a worker whose snapshots would take over 50 s has the deltas fetched too: the 90 s come before the link's bytes.

**Tests.** `test_a_region_whose_relays_were_down_stalls_once_for_the_whole_chain` (24 s before, 8 s now) and
`test_relays_repair_all_of_a_version_s_damaged_files_after_one_stall` (over 120 s before, 15 s now), on virtual time.

**Cost.** `Stalled` has one more field, which may be left out. A relay reads a whole version from its disk after losing one file of it.

**Trying to break it.** A tester found that this fix could make a healthy worker late. With both relays' disks lost, a worker that was 16 behind and could
not reach its peers had the whole chain sent ahead of the next version. That took 47 to 58 s in three runs on real processes, against 7 and 9 s before
the fix, and 3 s when the workers could reach each other. On virtual time, a region whose relays were down for 38 deltas caught up in 67 s, and not 93.
The repair of damaged files was only read.
A relay now fetches a whole chain only if most of its subscribers ask for it, and none that reports to it is serving. The second condition alone left 30.6 s, and both give 6.4 s.
That majority was a race: what was fetched for the first worker to stall kept the others from stalling, and a third of the seeds took a stall or two more. Workers that are only waiting now count too.
Another tester tried it with frozen peers, and the fix held.
Woken workers whose NICs need 42 and 50 s for the weights served after 80 and 50 s.

**Slow NICs.** For the second of those the old deltas crossed the link, though a peer held the head. The worker had spent 26 of its 90 s waiting for deltas that no relay had.
A relay now says so (`Lacking`, a new message), and the worker turns to the snapshots once all its relays have. It keeps to them while their pace would fill its buffer in time.

| The NIC needs, for the weights | 32 s | 55 s | 73 s | 76 s | 100 s |
|---|---|---|---|---|---|
| Served after, on virtual time | 43 s | 67 s | 85 s | 39 s | 44 s |
| Old deltas cross | no | no | no | yes | yes |

The test is `test_nothing_old_crosses_the_link_for_a_woken_…`. A worker that does need the deltas has them 15 s sooner than before.

**What is impossible.** The region then holds the version only as whole weights. If the NIC can't carry those in time, either the 90 s or the link must give way, and the 90 s come first.
That is shown for a NIC that needs 90 s or more.

**Still open.** The line is at 75 s, since two stalls of 5 s go by before the worker knows what is gone, and it needs some seconds to hash and swap. The stalls are our own: a relay says `Lacking` only when
it is told of one, though it knows at once. We tried saying it at the first stall, which is for a manifest that the relay does hold. The worker was then served 5 s sooner, but the line stayed at 75 s.
It judges its pace by the whole spans of the last 14 s, of which there are five or six, and one too few makes it turn back. Rounding up would risk the 90 s, so we kept neither. `test_nothing_old_crosses_the_link_for_a_nic_that_is_only_just_fast_enough` is expected to fail. Found by a reader of the documents.
