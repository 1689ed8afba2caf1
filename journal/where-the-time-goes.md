# Where the time goes

## The question

**At 141 GB, what is each kind of machine doing while a delta is on its way: computing, sending, waiting for its disk, or waiting for others? And why are the last ones last?**

[The earlier runs](three-stores.md) recorded when each phase ended, and each node's processor time for the whole delta. They did not record what a machine did within a phase.
One machine of 32 cores can't answer this, since it can't hold the weights four times, and its nodes would share one disk and the same cores. The weights need 16 trainers and 12 hosts of 32 GiB,
so the smallest cluster is 33 machines of 8 cores, with three of one core for etcd. Nine deltas fit a store's disk without a compaction.
