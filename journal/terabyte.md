# 1 TB: one host's part for real, and a projection

**The problem.** The aim is 15 s to the fleet for a mixture of experts of 1 TB in FP8, with 1% changed. Ours has 986 GB in 141,584 tensors, 1,073,042 chunks and 24,612 ranges, one for each expert.
Its bookkeeping had been timed [a function at a time](ranges.md#the-bookkeeping), and never on running nodes. All figures here are from a busy machine, where a whole run's cores were often shared.

## The bookkeeping

Seconds of one core, from `benchmarks.planning`, `benchmarks.worker_stalls` and `benchmarks.fanout.scheduling 24612`. The aim for each row was half a second.
The scheduler's rows are of three runs, and the others of one.

| Work | Before | Now | What changed |
|---|---|---|---|
| Planning a chain of 21 | 4.2 | **0.55** | A run that starts from a keyframe takes whole steps, with no arrays. |
| Planning a snapshot | 1.7 | 0.20 | The same |
| Opening a new layout; planning its ranges and spans | 0.21; 0.36 | 0.27; 0.29 | |
| Finding a delta's codings | 0.38 | 0.39 | |
| Comparing a buffer's hashes after the commit | 0.02 to 0.11 | | |
| A worker's scheduler | 2.0 to 3.0 | **1.8 to 2.2** | Nothing |
| A relay's | 2.5 to 3.0 | **1.6 to 1.7** | It looks for due items only after news from a store. |
| A full garbage collection | 0.04 | 0.05 | |
| What a chain lacks | 0.39 | 0.46 | |
| Opening a manifest | 0.02 | 0.02 | 21 open ones take 983 MB. |
| Framing a delta's pieces; opening them | 0.80; 0.89 | 0.50; **0.59** | Each thread keeps its Zstandard contexts. |

The rows in bold miss the aim in all, but each is tens of thousands of short calls. The worker's row is for one that holds the whole model. The schedulers would need bitmaps in pages, and even at
the 30 to 45 µs that a piece costs them at 141 GB they would take 0.7 to 1.1 s. At 8,000 ranges they take 0.3 s. Standing requests cover every range up to 3 TB.

The first plan without arrays compared each step's hashes of the whole run, and took 0.90 s. Comparing their first bytes first gave the rest.

## One host's part

`python -m benchmarks.terabyte` runs three stores, a relay and one host, with TLS. Every version has all of the model's pieces and changes every chunk, but outside the host's part only by a byte.
The host's buffer was exact after every version.

| | `--experts 2` | `--experts 4 --from-zeros` | `--layers 10 --experts 10` |
|---|---|---|---|
| The model; the host's part | 986 GB; 5.0 GB | 986 GB; 10.1 GB, which starts as zeros | 165 GB; 4.1 GB |
| Cores | 20, shared at a load of 40 | 20, at a load of 50 to 90 | 8 of its own |
| Pieces in a delta | 24,612 | 24,612 | 4,059 |
| Storing them, from a trainer of one process | 69 and 46 s | 68 s | 8.1 to 9.2 s |
| A store's loop | 27 to 33 s | 24 to 28 s | 3.9 to 5.0 s |
| The relay's | 18 and 19 s | 20 s | 3.0 to 3.2 s |
| The host's loop; all of its threads | 2.0 and 1.6 s; 9.1 and 4.7 s | 2.7 and 4.6 s; 21.5 and 12.4 s | 0.5 s; 7.5, 2.4 and 2.1 s |
| From the last stored piece to the swap | 4.6 and 7.7 s | 3.2 s | 0.18 to 0.23 s |

The host's first delta also takes the standby buffer's pages. In the run from zeros the second delta seems to have met a compaction of the whole terabyte, since one delta outweighs such a keyframe.
A store's loop then took 38 s, and the swap came 20 s after the last piece. We have not traced that, nor why the last row grows faster than the model.
A run with a part of 15 GB, on a machine whose host kept its cores waiting, had not published its keyframe when it was stopped after 280 s.

**The wrong guess was that the table above is what matters.** A piece costs a store's loop 0.7 to 1.4 ms and a relay's 0.5 to 0.8, though it is tiny, and the rows above are a tenth of that.
The profile is flat. Sending on a connection is 14% of a store's samples, and no other function of ours is over 5%.

## The projection

This is a projection, for 64 hosts in a replica, behind 10 Gbit/s and 150 ms. The first five stages overlap.

| Stage | Seconds | From |
|---|---|---|
| The trainer | Not measured | It is taken to have enough ranks. |
| The link | 9 to 10 | These deltas took 1.1% of the weights. Real steps have taken 1.3%. |
| A store's loop | **17 to 33** | Measured with tiny pieces and one relay. Real pieces and more regions can only add to it. |
| A relay's loop | 12 to 20 | Likewise |
| A host of 15 GB, on 16 threads | 1 to 5 | 0.5 to 1.2 core-seconds for each GB, and its loop |
| The commit, and two round trips | 1.5 to 8 | The last row above: the small model's times six, and the others' |

**So 1 TB at 1% projects to 19 to 41 s, and the aim of 15 s is missed.** The link alone would allow 11 to 18.

| What could close the gap | What it costs |
|---|---|
| Three experts in a range. A store's loop would take 6 to 9 s. | A host whose experts are not neighbours by name would fetch up to 3 times its part, where 1.2 is promised. Not built. |
| Several pieces in one request, and one handover to a thread | A change to the protocol, at the trainer, the stores and the relays. It keeps every promise, and is the one to build. |

## What failed

Each commit lists the chain's folders, and `os.listdir` gives up the GIL for each name. Beside a thread that ran Python, 24,612 names took 1.6 to 2.7 s where alone they take 0.013. So we took that for the slow commits,
and listed through libc's `scandir`, in one call. On real stores with a tenth of the model, a commit then took 0.16 to 0.26 s, against 0.21 to 0.41. That is within the noise, and with no other thread the listing took twice as long. It was taken back.
