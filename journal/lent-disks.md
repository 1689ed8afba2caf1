# Lending a store a disk

## The question

A store of a 141 GB model needs about 250 GB, and our test machines have 25 GB free. [Groups of stores](groups.md) solved that in the
product, and lost. So the harness stripes one disk over ten small machines, by NBD. On one machine that works, but there it measures only the
page cache. What only separate machines can tell: **does such a disk sustain about 1 GB/s past the store's memory, and how long do a delta's
1,100 fsyncs take on it?** The smallest cluster that can tell is one borrower of 8 cores and ten lenders of one.

## The answer: no

EPYC (Zen 5) virtual machines, whose traffic goes through tunnels that use their own cores. A throwaway script wrote files as a store does, each with an fsync
and a rename, and compared every byte that it read back. A delta is 1,120 files of 1.4 MB, and a keyframe's pieces have 11 MB. Each figure is one pass.

| | A delta, with 32 or 64 threads | Writing a keyframe | Reading it, from no cache |
|---|---|---|---|
| The machine's own disk | 0.94 to 1.20 s (six passes) | | |
| **One btrfs, striped over ten lenders** | **3.39, 4.35, 4.64 s**; 7.72 s with 8 threads | 0.45, 0.51, 0.54 GB/s, for 50 GB | 0.41, 0.46, 0.56 GB/s |
| An ext4 on each lender, with the files dealt in turn | 2.06, 2.15, 2.19 s | 1.06 GB/s, for 9 GB | 0.60 GB/s |
| Bare NBD to all ten, with no file system | | 0.78, 0.79, 0.88 GB/s | |

Neither side was short of CPU: the lenders were 64 to 78% idle, and the borrower mostly waited. We had guessed that FUSE would be the limit. But bare NBD is hardly
faster, so it is what one machine's tunnel carries, or its latency. We did not tell those two apart. A store also needs that tunnel to take the delta in, and to send it on.

**So a lent disk can't be under a run that aims at 3 s.** The fsyncs alone would take longer than that, and with ext4 they would take two thirds of it. A compaction
would read and write 220 GB, in about 7 minutes.

## What to do instead

- For time-to-fleet, keep the stores on their own disks, and publish 141 GB whose keyframe is small: weights of low entropy, with deltas of the real size. 25 GB
  hold a keyframe of 10 GB and about eight deltas. Even the own disk takes 1 s of a delta's 3, so its writes must overlap the rest.
- For a real keyframe, a cold start and a compaction at the real size, lend the disks (the role `disk`), and say that the times are the lent disk's.

The harness ran with lent disks on one machine, on a tiny model, with every byte right. It has not yet done so on separate machines.

In the first attempt the lenders' servers were gone when the borrower came, and had logged nothing. Started with no standard input, and logging to a file, they stayed. We did not find out why.
