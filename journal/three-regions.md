# 141 GB in three regions, under faults

## The question

**At 141 GB in three regions, what does it cost when a store, a relay or a replica's host is destroyed or frozen while a delta is on its way?** Nothing may be wrong or lost, and every whole replica should serve each version within 10 s.

On one machine a delta has 10 MB and crosses in 0.3 s. That can't show a timeout, a queue or a repair that grows with the bytes, and no machine of ours holds the weights eight times.
The trainer needs 16 machines of 32 GiB, and each region's replica 12. With three stores and six relays, 61 machines of 8 cores are the fewest, beside three of one core for etcd.
