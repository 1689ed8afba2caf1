# At full size

The user's model is 140 GB, and nothing larger than 12 GB had run. Each doubling had found something that broke, so we
worked up to the real size on separate machines. These runs are of commit 8faebc0 and its ancestors, which had [groups of stores](groups.md).
[The runs with three stores](three-stores.md) came later.

## The harness

`python -m benchmarks.machines.large` plans a cluster from a list of machines, runs each machine's nodes, and reports.

**The model** has Llama 70B's 723 names and shapes in BF16: 141.1 GB. With fewer layers the vocabulary shrinks in proportion.
Each rank makes only the rows that FSDP2 would give it. Ranks hand `publish` numpy arrays, so no copy from a GPU is timed.

**Making updates.** [`synth`](synth.md) keeps a master and a momentum for each weight, and a machine that holds a shard and the
publisher's copy of it has no room for those. So each step draws the master's low 16 bits afresh, adds a uniform update, and
rounds. The scales of tensors, rows and columns are `synth`'s.

| | `synth` | Here |
|---|---|---|
| Memory, in models | 2.5 | 1 |
| A delta at 3% changed, for 141 GB | about 1.6 GB | 1.57 GB |
| A keyframe | 93 GB | 93.9 GB |
| One step depends on the last | through momentum | not at all, which a delta against its base can't notice |
| Steps with all changes in a few tensors, and FP32 tensors | by option | none |

In numpy a step of 12 GB took 15 to 27 s, with most cores idle: on these virtual machines it is slow to wake a thread, and each
handover of the GIL does that. Thirty lines of C take it in a few tenths of a second.

**Checking bytes.** No machine has the whole model, and ranks and hosts cut it differently. Each rank takes the SHA-256 of its rows of
every tensor. After every version, a program on each host pins it, reads the safetensors file with its own parser, and hashes the same
rows. The report requires every tensor on some host of each replica, and every digest to match. A rollout's version and hash are
checked against what `publish` returned, but its tokens are not recomputed.

**Keeping that work out of the times.** All machines meet at a barrier before each `publish`, and again once every replica has answered
a rollout from that version. Hashing and making the next version come after that. Versions are 10 s apart, and not 90, so that
twenty take minutes. A compaction therefore overlaps several versions, where it would really overlap one.

**The load** on each replica is short rollouts one after another, 50 ms apart, and one long one of up to 8 s at a time. Time-to-fleet
ends at the first answer from the version, so it is up to 0.1 s late.

**The link's bytes** are the kernel's counts for the connections between the region's nodes and the stores, in both directions, with
headers and idle traffic. Packets were up to 60 kB, so headers count for 0.1% where they would usually count for 4.
**The bare link** is the same number of random bytes in plain TCP, from the stores' machines to the relays', on 16 kept
connections for each relay. It includes the request's trip.

**The machines** are AMD EPYC virtual machines with 4 GiB for each core and 25 GB of free disk, and they share their hosts. Their traffic goes through tunnels
that use their own cores. Nodes logged each piece, which is where the times of the stages come from. Settings were the defaults, but for `disk_limit_bytes`.

**The fullest disk** was worked out first. A store of 14 groups needs two keyframes of 6.7 GB and 30 deltas of 0.11: 17 GB. One of 12 relays would
keep a sixth of everything, which is 24 GB on average before any compaction, so we ran 16. Few of those have room for a second keyframe. The third run went on for five versions after the stores had compacted,
and the others ended at once. A relay that compacts at this size was not measured.

## Working up

One run each, in one region 150 ms away. Times are from the first rank's call, and are medians over all the deltas. Every digest and tag was
right, and no rollout was refused once the first version was served.

| | `host` | A quarter | `full`, first run |
|---|---|---|---|
| Commit; seed | f9c0a20; 935232517 | 2e65d17; 2906326589 | 4b6d96b; 4103046565 |
| Model; delta | 12.3 GB; 139 MB | 35.3 GB; 396 MB | 141.1 GB; 1,571 MB |
| Trainers, stores, relays, hosts | 1, 3, 2, 3 replicas of one | 4, 12, 4, 3 | 16, 42, 16, 12 |
| The link | 856 Mbit/s | 2.5 Gbit/s | 10 Gbit/s |
| The first keyframe | 88 s | 105 s | 114 s |
| Deltas | 26 | 14 | 27 |
| **Time-to-fleet**: median; worst | 2.77; 5.69 s | 3.40; 4.74 s | **5.92; 7.00 s** |
| The bare link, median of five | 1.53 s | 1.64 s | 1.72 s |
| The first rank has coded; the last | 1.37 s | 1.44; 2.06 s | 1.18; **3.73 s** |
| `publish` returns | 1.95 s | 2.59 s | 4.41 s |
| The last piece has crossed | 2.44 s | 3.24 s | 4.59 s |
| The last host has its pieces; the manifest | 2.69; 2.39 s | 3.35; 3.01 s | 5.35; 5.21 s |
| A relay's event loop, for each delta | 0.9 s | 1.9 s | **3.9 s** |
| Copies over the link: median; worst | 1.003; 1.003 | 1.003; 1.004 | 1.008; 1.025 |

Hosts did not yet swap together in the quarter, so its times are those of the last host's swap, and it compacted after 10 versions. A sampling profiler watched a few
nodes for three versions of the two larger runs. An earlier `host` run was stopped after eight deltas, since it made its steps in numpy. Its median was 3.83 s, and its trainer's machine lost
about a third of its time to other tenants.

**The first run of `full` missed the 5 s.** Nothing broke, but four things were slow.

1. **One slow machine holds up every rank.** The guest kernel of one trainer machine reported about as much time stolen by its host as it spent working, all through the run. That rank coded in 3.6 s, where
   most took 1.5. Nearly every range has rows of every rank, so the whole delta left at its pace. A host and a relay were as badly off.
2. **Layers were coded in order.** So each host got all its pieces within a twelfth of the transfer, and the last hosts began to decode 12 GB as the link finished.
   Their last piece came 0.8 s after the last had crossed. Ranks now code in an interleaved order.
3. **A relay's event loop was full**, and over half of its time went on choosing requests. It worked out its own share again for each of 42 stores, after every message. It now does so once.
4. **The manifest is 4.3 MB**, and can't leave until the last piece is stored. It took 0.4 s to reach the other groups, 0.5 s to cross the link on a connection whose window suited
   smaller pieces, and 0.4 to 0.8 s more for the one relay that had it to send it to 27 others.

## The second run

At 999d81d, with seed 2118258476, **the median was 3.70 s, and the worst 6.56 s**.
Four things had changed at once, so this run can't say what each was worth.

- Ranks interleaved the layers, and relays had [their window](mesh.md) and the cheaper choice of requests.
- **We chose the machines.** We started 103, ran bursts of hashing on all of them for 24 s, and used the 89 from which least time was stolen. Four of 20 trainer machines
  and three of 15 hosts were left out. That removes machines that are slow throughout, but not slow spells: the last rank still took 2.4 s where the usual one took 1.4.
- The stores of group 0, which hand out the manifest, had 4 cores and not 2.
- etcd had machines of its own.

| | First run | Second |
|---|---|---|
| The last rank has coded, which mostly measures the machines | 3.73 s | 2.42 s |
| From then until a rollout gets the version | 2.19 s | 1.28 s |
| From the last piece's crossing until its host has it | 0.77 s | 0.13 s |
| A relay's event loop, for each delta | 3.9 s | 1.7 s |

With the first run's slow machine, the second would have been at about 5 s.

A compaction cost the link 7% of one delta, spread over seven versions. With a version every 90 s it would all fall on one, and with ordinary packets' headers too, that version would pass 1.1 copies.
The worst version was held up by one connection, which delivered a piece every half second and finished 3 s after all the others.

## The third run

At b8337c5, with seed 2875304026, **the median was 3.87 s, which is slower than the second run's, and the worst was 5.02 s**. [The figures below](#the-third-run-in-figures) say where each second went.
The code had gained [a faster kernel](kernel-speed.md) and manifests as differences, and stores no longer announced a compaction to relays before it was recorded. The layout was the second run's, and again
**we chose 89 machines of 103**, by the same test. We asked for 31 deltas, so as to see what follows a compaction. The first 27 have the same median. Every digest and tag was right, and no rollout was refused once the first version was served.

| Medians | Second run | Third |
|---|---|---|
| A rank's processor time for a delta; a host's | 6.1; 6.6 s | 5.1; 5.1 s |
| The usual rank has coded | 1.44 s | 1.29 s |
| Time stolen from a trainer machine, over its busy time: the usual machine; the worst | 8.5; 31% | 16; 54% |
| The last rank has coded | 2.42 s | **2.84 s** |
| `publish` returns | 2.99 s | **3.32 s** |
| From the last rank until a rollout gets the version | 1.28 s | 1.03 s |
| Deltas that took over 5 s | 3 of 27 | 1 of 31 |
| A delta's size | 1,570 MB | 1,594 MB |

So the usual rank and all that follows the last one became quicker, and the last rank lost more than that. We put this down to the machines, since ten different ranks were last in some version,
and the three machines that lost the most time were among the four slowest. One run of each can't prove it. The new kernel should account for 0.8% of the delta's size, and the seed differs too.

**A compaction now costs the link 1.8% of one delta, where it cost 7.1%.** That is the sum, over versions 21 to 28, of each one's bytes beyond the median of the deltas before them. It was recorded by version 27, and versions 29 to 32 cost nothing extra.
So the announcements were most of it. We have not found what the rest is.

## The third run in figures

`python -m benchmarks.machines.large`, profile `full`, at b8337c5: Llama 70B's real shapes in BF16, on 89 shared EPYC virtual machines. The trainer has 16 machines of 8 cores, cut as FSDP2 cuts it. There are
42 stores in 14 groups, and then 10 Gbit/s and 150 ms to **one** region, with 16 relays and one replica of 12 hosts of 8 cores. So no worker has a peer. This run shows the size, and others the number of workers;
900 whole copies remain a projection. Versions came every 10 s, and all had their changes spread over every tensor.

| | Third run | Second, at 999d81d | First, at 4b6d96b |
|---|---|---|---|
| Deltas; the size of each | 31; 1.59 GB | 27; 1.57 GB | 27; 1.57 GB |
| Time-to-fleet: median, where the aim is 5 s; worst | 3.87; 5.02 s | 3.70; 6.56 s | **5.92**; 7.00 s |
| The same bytes over the bare link, in plain TCP | 1.69 s | 1.73 s | 1.72 s |
| The six or seven deltas beside a compaction: median | 3.65 s | 4.19 s | 5.83 s |
| The first keyframe, of 94 GB, where the link needs 75 s | 106 s | 109 s | 114 s |
| Bytes over the link for a delta, in copies: median; worst | 1.009; 1.013 | 1.009; 1.026 | 1.008; 1.025 |
| What a compaction adds to the link, as a share of one delta | 1.8% | 7.1% | 7.4% |
| Hosts' buffers checked by SHA-256; wrong | 384; 0 | 336; 0 | 336; 0 |
| Rollouts; refused after the first version | 3,636; 0 | 3,569; 0 | 2,490; 0 |

**For the second and third runs we chose the 89 least disturbed machines of 103.** The first was before two fixes, and one of its trainer machines ran at under half speed.
The third has a faster codec than the second, and yet a slower median: its trainer machines lost about twice as much time to other tenants, and every version waits for the slowest of them.
Packets were up to 60 kB, so headers count for little. The journal has the method, all three runs, and what is still slow.

| Where the time goes, in the third run | Ends at (medians) |
|---|---|
| The ranks have offered their tensors, and have their orders | 0.04 s |
| The first piece has crossed the link | 0.42 s |
| The first rank has coded; the last | 1.00; 2.84 s |
| Every piece, and then the manifest, is on two stores | 3.03 s |
| Every group has confirmed the chain | 3.27 s |
| The commit; `publish` returns | 3.29; 3.32 s |
| The last piece has crossed the link; has reached its host | 3.52; 3.58 s |
| The manifest has crossed the link; has reached the last host | 3.31; 3.67 s |
| All 12 hosts have built, verified and swapped | 3.87 s |
| A rollout is answered from the version | 3.87 s |

| Each | Cores | CPU for a delta, median | Peak memory | Peak disk |
|---|---|---|---|---|
| Rank, with its shard of 8.8 GB | 8 | 5.1 s | 19.5 GB | |
| Store | 2, or 4 in group 0 | 1.1 s | 1.0 GB | 17.2 GB |
| Relay | 4 | 2.6 s | 0.6 GB | 21.4 GB |
| Host, with a part of up to 12.4 GB | 8 | 5.1 s | 25.4 GB | |

| Smaller runs | Time-to-fleet: median; worst | Bare link | `publish` |
|---|---|---|---|
| `host`, at f9c0a20: 12.3 GB, 856 Mbit/s, three whole workers | 2.77; 5.69 s | 1.53 s | 1.95 s |
| `full --layers 5`, at b8337c5: 8.8 GB from one machine, three runs | 1.64 to 1.96; 4.08 s | | 1.15, 1.19, 1.26 s |

So 16 machines publish 16 times the weights in **2.8 times** the time of one, where the aim is 1.5. In the second run it was **2.1 times**. The slowest rank accounts for most of that.

## Where to look next

1. **The slowest rank.** The usual rank has coded after 1.3 s, and the last after 2.8. No other rank has its weights, and a faster kernel did not help, so the next run should have dedicated cores.
2. **The manifest.** Every chunk changes, so it is still 4.4 MB. It is stored at 3.03 s, and the last host has it at 3.67 s, which in 21 of 31 versions was after the last piece. It also costs `publish` 0.24 s, while 39 stores
   fetch it from three. Nearly all of it is chunk hashes, which could travel with their pieces. A host needs only a twelfth of them.
3. **One slow connection.** The link's last piece comes 0.5 s after the last was stored. A standing request can't be moved to another store while it makes progress, which cost the second run its worst version.
   The third had nothing as bad.
4. **The start.** The first piece crosses after 0.42 s, and the link is then fed no faster than the ranks code.
5. **The first keyframe** takes 106 s where the link needs 75. Hosts wait for the commit, at 56 s, before they allocate their buffers, which takes 12 s more. Five of the
   keyframe's 8,600 pieces crossed twice, and in the second run 12 did. No piece of a delta did.
