# A wave of preemptions on separate machines

## The question

**Does a region of 300 workers on their own machines keep its time while a third of them and one relay are replaced?**

On one machine the 300 workers share 32 cores, so their model has only 28 MB, and their time-to-fleet is mostly a wait for a core. The smallest cluster that gives each worker a core and a NIC of its own has 306 machines.

## The answer: the newcomers were in time, and the survivors were slowed by a third

This is one run of `python -m benchmarks.machines` with the code of 510b1c3e, with [the set-up of the earlier runs](separate-machines.md#300-workers-against-10): 700 MB, a version every 9 s, NICs of 125 Mbit/s, and a link of 50 Mbit/s and 90 ms.
We killed 100 workers and one relay, deleted their disks and buffers, and started them again on the same machines about 4.5 s later. So their peers saw reset connections, and not the silence of a lost machine. Plain TCP was not timed.

| | Result | Target |
|---|---|---|
| From the kill until a new worker answers a rollout: the first; the median; the last | 40.0; 43.2; 52.6 s | 60 s |
| The 200 survivors' time-to-fleet in the eight versions before: median; worst | 2.24; 2.80 s | |
| The same in the seven versions of the wave | **2.94**; 5.52 s | a fifth more |
| Those versions one by one | 2.14, 2.33, 4.40, 5.36, 5.52, 2.94, 2.53 s | |
| All 300 afterwards, in five versions | 2.52; 2.66 s | |
| Rollouts that survivors refused during the wave | 0 of 231,635 | 0 |

None of 1.7 million answers and 10,266 buffers was wrong. The three slow versions came while the newcomers were copying. We have not traced whether the donors' NICs or the refilling relay delayed them.

A first try at the wave, 19 versions earlier, deleted the same nodes' files but failed to kill them. They went on by themselves, and the records of those 100 workers from before the real wave are not in the counts above.
