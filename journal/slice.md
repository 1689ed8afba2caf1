# `slice`: the whole path beside the codec, and 140 GB

`make bench-fleet PROFILE=slice ARGS="--versions 4 --compare stages"` at 446b842, three runs with fresh
seeds on a 32-core EPYC that ran nothing else. Folders were on tmpfs, so no fsync is timed. All exact.
Each figure is the median of a run's three deltas.

| | | | | Target |
|---|---|---|---|---|
| Time-to-fleet, s | 1.88 | 1.71 | 1.59 | |
| `publish`, s | 1.78 | 1.66 | 1.44 | |
| Encode alone, on the trainer's 8 cores, s | 0.89 | 0.79 | 0.87 | |
| Apply alone, on a worker's 8, s | 0.73 | 0.63 | 0.65 | |
| **Share of the codec's speed** | 47% | 46% | 55% | 70%: **missed** |
| Encoding 140 GB on 16 threads, projected, s | 11.1 | 10.1 | 10.8 | 15: met |
| Applying it, s | 10.2 | 8.4 | 9.9 | 15: met |
| The keyframe's `publish`, s | 14.9 | 14.8 | 16.0 | |

## Where the rest goes

Nearly all of it is inside `publish`: the fleet serves 0.05 to 0.2 s after that returns. The trainer
spends 8.6 to 10.7 s of CPU on a version, where encoding alone takes at most 6.3 to 7.1, so its cores
are both busier than the codec needs and idle for a quarter of the time.

On the Xeon, under load, the loop took 0.3 s of CPU for a version, the connections' threads 0.6 s, and the
first piece reached a store after 0.18 s. That doesn't explain all of it. The stages are timed one at a
time, but on the path a trainer and two workers pull on one machine's memory at once, and 16 threads
encode only 1.6 times as fast as 8. So the benchmark now also times the bare encoder while two bare appliers
run on the workers' cores. Three more runs, on the same machine:

| | | | |
|---|---|---|---|
| Encode alone, s | 0.88 | 0.85 | 0.85 |
| **Encode beside the appliers, with no network, disk or log, s** | 1.52 | 1.72 | 1.64 |
| `publish`, s | 1.8 | 1.8 | 1.6 |
| Time-to-fleet, s | 2.2 | 2.1 | 1.8 |
| Share of the codec's speed | 41% | 41% | 48% |
| Encoding / applying 140 GB on 16 threads, projected, s | 11.0 / 9.6 | 13.2 / 11.3 | 11.3 / 10.0 |
| Threads for 5 s, to encode / on each worker | 87 / 76 | 103 / 88 | 76 / 67 |

Sharing the machine nearly doubles the encoder's time, so with the trainer and both workers on it the share
can't be much over 55%. Beside that figure the path runs at 70 to 90%. Separate machines would tell.

**A wrong guess:** that threads were idle because the outbox set aside a keyframe's room for each span, which
let in only ten at once. It now follows what the last spans took. In turn with the runs above, the old rule gave
2.0, 1.8 and 2.1 s, so eight threads gained nothing, and the trainer's peak rose by about 100 MB. I kept it
for trainers with more threads than ten, which I have not timed.

## What 5 s needs

The benchmark works it out, and gives each stage only the measured share of the 5 s. For 140 GB at 3%:

- 64 to 76 threads to encode, and 58 to 70 on each worker, each as quick as one of these 16;
- memory that takes 51 to 60 GB/s of weights through them. Encoding reads each byte twice and writes it
  once, so that is some 180 GB/s of traffic, and 120 for a worker;
- a link that carries 4.6 to 5.4 Gbit/s of a delta's pieces.

**That assumes that threads add up, and on this machine they don't.** Sixteen make 13 GB/s. A trainer gets
there with five or more ranks on machines of their own. A worker needs four to five times that in one
machine, which has not been shown. One relay takes in such pieces at 4.2 Gbit/s ([intake.md](intake.md)), so a
region needs both of its relays.

## Why it had no figure

`slice` gave 31 of 32 cores to the nodes. The last one made each 7 GB version, checked it, ran the rollouts and
the delay lines, and then made every version twice more for the stages. Now etcd's members share a
core, versions are made on the trainer's cores while it rests, and the stages make them once. A run takes
about three and a half minutes. It needs over 60 GB: two runs beside other work were stopped for want of memory.
