# Peers, stages, and where each second went

All figures are for `standin` (2.8 GB, 3% changed, 3 x 3 workers, one core for each process,
200 Mbit/s links, seed 50417), on a shared 32-core Xeon (Sapphire Rapids) that had other work.

## Before streaming: commit 473c981

`make bench-fleet ARGS="--versions 5 --seed 50417 --rest 6"`, load average 8. We watched it from
outside: every NIC's counters and every process's CPU time each 10 ms, etcd's revision each 20 ms,
the pieces' file times, and rollouts. These are seconds from the call of `publish`, as medians of
four deltas of 31.5 MB in 171 pieces.

| | Trainer's region | 40 ms | 90 ms | 150 ms |
|---|---|---|---|---|
| The first piece is on a store | 0.05 | | | |
| The last is on all three | 3.32 | | | |
| The commit; `publish` returns | 3.35 | | | |
| A relay has its first 100 kB | | 3.49 | 3.60 | 3.75 |
| A relay has its first piece | | 3.70 | 3.82 | 4.05 |
| The relays have 99% of the bytes | | 5.26 | 5.67 | 5.59 |
| They have the last piece | | 5.34 | 6.39 | 5.62 |
| The first worker serves | | 6.02 | 6.45 | 6.40 |
| The last worker serves | | 6.20 | 6.89 | 6.71 |

Time-to-fleet was 6.89 s, and 7.83 s at worst:

- **3.3 s of coding**, while the links stood idle. The trainer's core was busy for all of it. Storing
  kept pace, and the fsyncs, the manifest and the commit added 0.03 s.
- **0.35 to 0.7 s of round trips** and TCP's ramp, from the commit to a region's first piece.
- **2.4 s of a worker's CPU**, which could not start before that. It hid most of the link's 1.5 to
  1.8 s (1.26 s at line rate).
- **The rest was stragglers.** In three versions of four, the last pieces reached the 90 ms region
  0.35 to 0.9 s after 99% of the bytes had. We did not find out why.

So the stages ran in two shifts, and the first was the longer. Streaming can hide the second behind
it, which leaves about 3.3 s and a few round trips. After that only a faster encoder helps. Each
relay also spent 1.3 s of CPU on a version, so that is the next thing to give way.

## The peers

`make bench-fleet` runs them after our own fleet, on the links, NICs, cores and data that its result
records. Each is timed on versions 2 to 4, from the trainer's call until the last worker holds the
checked bits. Then every worker's bytes are compared with the truth.

| | Median | Worst | On each link | Load average |
|---|---|---|---|---|
| Full weights at line rate, by arithmetic | 112 s | | 2,800 MB | |
| Full weights, shardcast 0.3.2 | 137.6 s | 141.9 s | 2,985 MB | 30 to 37 |
| XOR + zstd-1, nginx 1.22 | 10.0 s | 10.6 s | 107 MB | over 100 |
| The same, half an hour earlier | 12.5 s | 14.1 s | 107 MB | 13 |
| The baseline, 9cd58aa | 8.4 s | 10.7 s | 49 MB | over 100 |
| weightrelay at 473c981 | 6.9 s | 7.8 s | 34 MB | 8 |

Every worker was exact in every run. The load average says little, since what counts is who shares a
pinned core: XOR + zstd took 6 s to code in one run, and 3.8 s in the other. Take the faster.

Where there was a choice, the peer got the better of it. shardcast and XOR + zstd run with no TLS,
signatures, fsync, second copy, log or rollouts, and all their files are in memory. Their one cache in
each region has the cores and NICs of both our relays.

**shardcast** has its origin on the trainer and a middle node in each region. Its server answers one
request at a time, so with one port the three links would take turns; we run four for each region.
That first try took 207 s, although the shards had crossed by 130 s. The middle nodes still had one
server each, whose queue holds five connections, for thirty downloads. With four there too, and longer
queues, the workers finish within seconds of the link. We also poll every 0.25 s and not every 30, retry
every second, and don't join the shards into a file.

**XOR + zstd-1** is our own rendering of what slime and others do. The trainer keeps one base. For
each 256 KiB block, while it is in cache, it takes the XOR, updates the base, takes an XXH3 checksum
and compresses. It writes a file for each 16 MiB straight into the folder that a store's nginx
serves, and last an index. Workers poll for that every 50 ms, fetch 16 files at once over connections
that stay open, and apply and check each as it arrives. `proxy_cache_lock` makes each file cross once.

- It applies in place, so it has no standby buffer and no atomic swap, and could not serve meanwhile.
- Its checksum finds accidents, not forgeries. It has no keyframes: workers get version 1 for free.
- Nothing crosses before the index is written. That is what "stored and forwarded" means: 3.8 s to
  code, and only then 4.3 s on the link, at line rate.
- A request that waits on nginx's lock looks again only every 0.5 s.

**The baseline**, commit 9cd58aa, is built from the history into an environment of its own, and run by
its own benchmark, under rollouts. It is given today's shaping code and fleet. Its versions' hashes,
its NICs and its cores must match ours, or the figure is not recorded.

On `slice` all three run. On `fleet900` they are skipped unless named: none has workers that forward,
so each relay's NIC would send 150 copies. That is 67 s for each 1% of the model, and nearly two hours
for full weights.

## The stages

Each runs alone, on the cores of its role and on the same versions, and the median counts.

- **Encode** is the publisher's own `Base.advance`: copy, hash, code, keep the base. We first wrote a
  likeness of it. That fell behind the real one within the hour, and a slow likeness flatters the ratio.
- **Link** sends the delta's own bytes over plain TCP from a store to every region at once. It takes the
  best of three tries, so that slow start is held against the system and not against the link.
- **Apply** is the worker's own `make_chunks`, from one buffer in shared memory into another that has
  been used before. The version's hash is checked.

At 473c981, with the likeness: encode 3.54 s, link 1.45 s, apply 1.90 s. Time-to-fleet was 1.9 times
the slowest, and about their sum. That encode was timed under a load average of 70, and is longer than
the whole of `publish` above, so it is an upper bound. An earlier try, on a core that other work was
pinned to as well, gave 7.6 s: the ratio means something only on a quiet machine.

On `slice`, encode and apply are timed again on 16 threads, and scaled to 140 GB by size.

## Running them

```sh
make bench-fleet ARGS="--compare stages,xor_zstd"      # or all, or none
python -m benchmarks.fleet.compare results/fleet-standin.json --only shardcast
python -m benchmarks.fleet.compare results/fleet-standin.json --reuse OLDER.json
```

The second adds to a finished result. The third takes the peers from a result of the same seed, and
measures the rest. A peer that can't run, for want of root, nginx or the git history, is recorded as
`skipped`, with the reason.

## Two real peers: arc_v3 and NeMo RL

The aim was to be twice as good as each in bytes and in processor time. **In bytes we miss it against
arc_v3 at its best, at 1.68 times.** Against NeMo RL it is 2.1 times. Time-to-fleet is compared
[in the last section](#nemo-rl-on-shaped-links).

These runs used four busy cores of a 32-core VM with AVX-512, at a load average of 108 to 152. The
figures are processor seconds, which busy cores inflate too. The weights are synthetic: 1 GB of BF16 in 723
tensors, seed 1, with 15,064,140 changes (3.01%). Every byte that came back was compared, and was exact.

### Fireworks' arc_v3

`python -m benchmarks.codec --only synth --changed 0.03 --size 1GB --seed 1` ran once, with
`fireworks-delta-compression` 0.1.0. Nobody is charged for checksums or files.

| | Bytes | Bits for each change | Encode, s | Apply, s |
|---|---|---|---|---|
| weightrelay | 11,380,644 | 6.04 | 0.33 | 0.20 |
| weightrelay, AVX2 | the same | | 0.45 | 0.26 |
| weightrelay, portable | the same | | 0.70 | 0.42 |
| arc_v3, smallest | 19,146,157 | 10.17 | 21.8 | 2.10 |
| arc_v3, quickest | 22,127,447 | 11.75 | 4.3 | 0.42 |

As shipped, arc_v3 races five layouts of each tensor on threads, and keeps the smallest that ends
within 1.5 times the first one's time. So the benchmark has two settings, which both use its internals.
"Smallest" waits for all five, and "quickest" tries only flat gaps with zstd. Both apply by its
in-place function, after a copy of the base. The race now counts the processor time of all threads, for
every coder; it counted wall time before.

Our lead depends on how the peer is run:

| arc_v3 | Its bytes / ours | Encode, s/GB | Apply, s/GB |
|---|---|---|---|
| As shipped, with its checksums, on 200 MB, twice | 2.2 and 2.3 | 48 to 50 | 3.9 to 4.0 |
| Smallest, on 200 MB | 1.82 | about 50 | 4.3 |
| Smallest, on 1 GB | 1.68 | 21.8 | 2.1 |
| Smallest, on 185 MB of it cut into 11 tensors | 1.66 | 14.6 | 2.4 |
| Quickest, on 200 MB | 2.04 | about 13 | 0.53 |
| Quickest, on 1 GB | 1.94 | 4.3 | 0.42 |
| Quickest, on those 11 tensors | 1.90 | 2.4 | 0.54 |

- Our first run, on 200 MB, flattered us. It had as many tensors as the larger one, and arc_v3 pays for
  a header and three new threads on each. Real tensors are larger still, so the fair ratios are those
  of the 11 tensors: 1.66 in bytes, and against the quickest setting 7.6 to encode and 2.6 to apply.
- We guessed that page faults in its threads slowed it. One malloc arena that never trims changed nothing.
- Tuning our coder can't give a factor of two. The entropy given the base's exponent is 5.91 bits, and
  arc_v3's smallest is 1.72 times that. It would take a model of the changes that knows more than the exponent.
- Real checkpoints were not raced.

Three later runs at 500 MB, on an idle 32-core VM, gave 1.72 times our bytes at arc_v3's smallest setting and 1.97 times at its quickest.
We encoded 17 to 20 times and applied 1.7 to 1.8 times as fast as its quickest. **So on idle cores the aim of twice is missed in applying too,** and is met only in encoding.

### NeMo RL's sparse delta refit

We ran commit `d8a3a32d9db788393a812e56f3b6469c39786442` from source, with torch 2.13 on the CPU. Neither
it nor the script is in this repository. One trainer process sent three versions over loopback to
three receiver processes, of which one forwarded to the other two. The first version is the pair above.

- **Its own code, unchanged:** `DeltaCompressionTracker`, the streaming pipeline, the ZeroMQ client,
  `ZmqSparseRefitServer` with its tree, `VllmSparseRefitReceiver`'s queue, and `VllmSparseDeltaApplier`.
  The settings were its defaults, except that the base was in memory and not in a mapped file. Torch had one thread.
- **Stubbed:** vLLM's model was a set of CPU tensors with one `copy_` each, and its RPC was a direct
  call that passed payloads as bytes. The tensors came from a dictionary, not from Megatron. Pipes
  replaced Ray and the HTTP calls that flush a transfer. The packages' `__init__` files, the profiler's
  decorator and the choice of addresses were left out, and only the refit's own configuration classes were loaded.

| For 1 GB, in three runs or versions | NeMo RL | weightrelay |
|---|---|---|
| Bytes of the first version | 24,019,423, or 1.59 for each change | 11,380,644, without the manifest |
| Trainer: code, checksum and update the base | 2.37 to 2.70 s, with sending | 0.53 to 0.56 s, without sending |
| Applier | 4.7 to 6.2 s | 0.42 to 0.43 s in place, with hashing |
| The rest of a receiver: receive, forward, checksum, decompress | 0.2 to 0.3 s | not measured |
| Wall time until all three have applied it | 6.6 to 7.5 s | not measured |

Ours are the publisher's and the worker's own functions, as `benchmarks/codec/scaling.py` calls them,
on one thread. They hash all the weights, while NeMo RL hashes only the payload.

- **The applier's figure says little about NeMo RL in use.** It expands each delta to a dense tensor and
  masks it, which is meant for a GPU. It is also most of the wall time, and four cores were shared by all.
- Its bytes agree with the 1.51 to 1.58 for each change that its authors' figures imply.
- One encoding thread, 64 MiB buckets and no batching of applies gained nothing: 24.06 MB, 2.3 to 2.6 s
  on the trainer, and 7.0 to 7.4 s of wall time.
- Its S3 transport, a real vLLM and a GPU were not tried.

## NeMo RL on shaped links

The aim was to be twice as good as one whole peer system in bytes, processor time and time-to-fleet.
**We meet it in bytes, at 2.1 times. We miss it in time-to-fleet, at 1.7 times.** In processor time the
ratio is 2.1 until the fleet has the version, but **that does not show the aim to be met**. Three quarters
of NeMo RL's time is an applier that is meant for a GPU, and without it NeMo RL uses half of what we do.

### The method

We ran NeMo RL at `d8a3a32d9db788393a812e56f3b6469c39786442` and weightrelay at 202c898c in turn, three
times each, on one busy 32-core VM. Neither the peer nor the scripts are in this repository.

- **The fleet** was `standin` at a tenth of its size, in `benchmarks/fleet`'s namespaces: three regions of
  three workers, links of 20 Mbit/s, and round trips of 40, 90 and 150 ms. Workers' NICs had 50 Mbit/s,
  and both sides used BBR. At this size the links set the times.
- **The weights** were 280 MB of synthetic BF16, with 3% changed at each step. Each pair of runs had a
  seed that tuning had not used, and the two sides' versions had the same hashes.
- **Each run** had five deltas with 10 s of rest between them. The first is left out of the medians on both
  sides, because NeMo RL's connections are cold for it, while our keyframe has warmed ours.
- **NeMo RL's time** runs from the call of `sync_weights` until the last worker has applied the last payload.
- **Our time** runs from the call of `publish` until the last worker gives a right answer from the new
  version. It was the `steady` scenario, with a short rollout on each worker every 50 ms and no long ones.
- **Every process could use any core.** Link bytes are the shaper's count, with headers.
- **Every worker's bytes** were compared with the truth after each version, and all were exact.

Its own code ran unchanged, as on loopback, and this time so did `VllmRemoteSparseWeightSynchronizer`, the
receivers' HTTP servers and both flushes, over the links. Ray's calls were local function calls,
and the invalidation of the KV cache did nothing. The other stubs were those listed above.

### The better of each choice for the peer

Its tree is binary over a list of addresses, and knows no regions. We put two more of its relays at the head
of the list, on our stores' hosts, where they only forward. With eleven nodes, each region is then exactly one subtree,
so one copy crosses each link. All its hosts had the large TCP buffers of our fast links.

We swept its settings on seed 1, at a load average of 49 to 65, with no rest. These are the seconds of each
delta after a setting's first. Except for the defaults, each payload was applied as it came.

| Bucket, MiB | Encoding, sending and forwarding threads | Tree | Time-to-fleet, s |
|---|---|---|---|
| 512, the defaults | 8, 4, 8 | Two relays at home | 8.71 |
| 16 | 2, 4, 8 | the same | 4.13 |
| 8 | 2, 2, 8 | the same | 4.00 |
| 6 | 1, 2, 6 | the same | 3.67, 3.42 |
| **4, chosen** | **2, 4, 8** | the same | **3.39** |
| 4 | 1, 2, 8 | the same | 3.40, 3.70 |
| 4 | 1, 2, 12 | the same | 3.60, 3.51 |
| 4 | 2, 4, 16 | the same | 3.62 |
| 4 | 1, 1, 4 | the same | 4.94 |
| 3 | 1, 2, 12 | the same | 3.89, 3.69 |
| 2 | 1, 2, 16 | the same | 3.36 |
| 1 | 2, 4, 8 | the same | 7.53 |
| 1 | 2, 4, 32 | the same | 3.38 |
| 4 | 1, 2, 8 | The nearest region on the root, and not the farthest | 3.99, 3.83 |
| 3 | 1, 2, 12 | That order too | 3.61, 3.75 |
| 4 | 1, 8, 8 | Nine workers alone, rooted in the nearest region | 8.18, 8.24 |

Of the three that tie, we chose the one with the fewest bytes and the least processor time. A large bucket waits at
every hop, and a small one needs many threads, since each waits for its payload's acknowledgement.
The last row is no fair figure: our regions reach each other only through the trainer's site, so one link carries two copies back.

### Every run

The rows are in the order in which they ran. A process's wait for a core is summed over its threads, until
the fleet has the version. It leaves out threads that had ended, such as NeMo RL's senders.

| Seed | System | First delta, s | The next four, s | Load average | Wait for a core, median and most, s |
|---|---|---|---|---|---|
| 68101 | NeMo RL | 4.26 | 3.53, 3.72, 3.37, 3.31 | 35 to 42 | 0.22, 1.24 |
| 68101 | weightrelay | 2.03 | 1.94, 2.21, 2.15, 2.10 | 54 to 58 | 0.19, 0.88 |
| 68102 | NeMo RL | 4.22 | 4.42, 3.51, 3.41, 4.73 | 37 to 50 | 0.04, 0.35 |
| 68102 | weightrelay | 2.54 | 2.02, **3.07**, 1.98, 2.07 | 32 to 35 | 0.30, 0.77 |
| 68103 | NeMo RL | 4.40 | 4.23, 3.57, 3.86, 3.36 | 34 to 37 | 0.24, 1.21 |
| 68103 | weightrelay | 2.19 | 2.12, 2.09, **2.71**, 2.24 | 33 to 34 | 0.08, 0.37 |
| 68101 | NeMo RL with its default buckets and threads, and no rest | 9.04 | 8.74, 8.57, 8.30, 8.45 | 26 to 28 | |

| Medians of twelve deltas | NeMo RL | weightrelay | Ratio |
|---|---|---|---|
| Bytes towards a region, on each of the three links | 7.28 MB | 3.39 MB | **2.15** |
| Bytes back | 0.18 MB | 0.12 MB | 1.5 |
| Time-to-fleet | 3.55 s | 2.11 s | **1.68** |
| The worst | 4.73 s | 3.07 s | 1.54 |
| The link's bytes at line rate, by arithmetic | 2.91 s | 1.35 s | 2.15 |
| The trainer is blocked | 3.72 s | 0.54 s | 6.9 |
| Processor seconds of all processes, until the fleet has it | 20.8 | 9.9 | **2.1** |
| Of those, the trainer | 1.22 | 0.37 | 3.3 |
| The nine workers | 19.1, of which the applier is 15.7 | 5.5 | 3.5 |
| Relays, stores and etcd | 0.53 | 4.06 | 0.13 |
| All processes, through the rest as well (12.6 s in all) | not measured | 17.6 | |

- The three pairs of runs gave 1.63, 1.94 and 1.70 in time-to-fleet.
- Each side takes 0.6 to 0.8 s more than its bytes need at line rate. That is why half the bytes don't halve the time.
  **Our lead in time is our codec's**, and these runs show no lead in the transport. If the peer lost nothing
  at all beyond its line rate, the ratio would be 1.38.
- Its slow applier does not set its time. The last payload arrived only 0.02 s before it had been applied.
- With its default buckets it is four times slower than we are, but cheaper than when tuned: 7.03 MB on each link, and 16.6
  processor seconds, of which the trainer has 0.83. Against those, our ratios are 2.08, 1.7 and 2.2.
- Our two slow deltas were late in crossing a link. In the slower, only the 40 ms region was late, by 1.3 s, and no process
  waited over 0.1 s for a core. NeMo RL's two slowest were each late in one region too. We did not find out why.
- Our trial run on seed 1 pinned each process to one core, as the benchmark does, and took 2.65 to 2.69 s. One
  worker's threads waited 4 s in all for their core, so we then gave our processes the freedom that the peer's had.
  With 32 cores to use, our publisher took 559 MB in the first run, and missed the benchmark's limit of 508 MB in all three.

### What is unfair

**To NeMo RL:**
- Its applier ran on a CPU, with one thread. A GPU would take over most of those 15.7 s, and the rest is 5.1 s against our 9.9.
- The model is small, with as many tensors as a large one. Its default bucket holds all of it, which would not happen at full size.
- It had one trainer rank, and no direct links between regions. Its S3 transport was not run.

**To weightrelay:**
- NeMo RL's clock stops before its final flush returns, 0.17 s later, and before any engine resumes or answers.
- It applies in place while generation waits. We served rollouts throughout, and their processor time counts against us.
- It has no TLS, signatures, fsync, replicas or log, and it does not hash the result. It got version 1 for free.
- Only the peer was tuned, and its two relays at home are our addition. Our bytes include the idle traffic of the rest.

Nine workers say nothing about 900, and no failure, real checkpoint or real engine was part of this.
