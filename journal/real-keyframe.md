# A real keyframe of 94 GB

## The question

**Does a real keyframe of 94 GB work from end to end with three stores: the first publish, a compaction, a replaced store and a replaced host, with bounded memory and no timeout?**

One machine can't hold the weights four times. They need 16 trainers and 12 hosts of 32 GiB, beside three stores and two relays.
A store needs about 250 GB of disk, and each machine has 25 GB. A bucket would not help, since a store confirms a version only when its own cache holds the chain too.
So each store [borrows its disk](lent-disks.md) from eleven machines of one core, and the times of this run are those of that disk. The smallest cluster has 69 machines and 300 cores.
