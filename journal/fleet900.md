# 900 worker processes on one machine

`make bench-fleet PROFILE=fleet900`; `ARGS=--help` lists the scenarios. All figures here are from a
shared 32-core Xeon (Sapphire Rapids) whose load average was 30 to 160, so times are pessimistic.
Unless they say otherwise they are from fleets smaller than 900, at the profile's rates: 28 MB, links of 2 Mbit/s, NICs of 5.

## The harness

- **Rollouts come from several processes**, which time their own answers. One thread judges them.
- **The roll** says who is connected: a worker is away from the strike until the first right answer
  to a request sent after it was let back. An answer from its dead predecessor doesn't count.
- **Every connected worker's bytes are compared at every version**, as one mapped file.
- **Version 1 is no figure.** Links and NICs are ten times faster until the fleet has it.
- **A rest never ends before the next commit is allowed.** With `--rest 1`, small fleets seemed to
  take 3.7 s, of which 1.4 s was the publisher waiting for its turn.

## Memory is what gives way first

Each worker has 56 MB of buffers. The rest, measured as `RssAnon`:

| | Each | Note |
|---|---|---|
| After its imports | 42 MB | 1.6 s of CPU |
| Without `ml_dtypes`, which only readers need | 36 MB | 0.5 s |
| After forwarding a keyframe | 67 to 81 MB | glibc keeps what was freed |
| The same, with fixed `malloc` thresholds | 47 to 54 MB | up to 68 MB while it passes |

The first run of 900 began with 103 GB free and ran out during version 1, when every worker held a
keyframe's pieces at once. So regions now take version 1 in turn, and a run wants 109 GB free.

## Joiners

A keyframe takes 31 s through a NIC. With 3 x 20 workers, only 3 of the first 12 joiners served
within a minute of starting, and some took over 100 s. From the code, two things were wrong.
Joiners sat in rows of four, all fed by the last current row, which may have one seat; and sharing
gained them nothing, since each was at a different piece. And every 10 s a joiner left a healthy
feeder for a spare, dropping all that was in flight. Now each draws on four current workers, and
keeps a piece that is arriving. With 1 x 150 and 5% replaced at each version, 64 joins took 46 s at
the median and 55 s at worst.

## Control traffic, 5,000 times too heavy

With everything shaped, 1 x 120 workers ran four versions at 4 to 6 s and then collapsed for good:
versions took 40 s, each relay's NIC dropped a third of its packets, and it had 430 connections.

1. One urgent read of the head had a relay answer every worker, and all asked again at once. Now it
   answers only those who can't wait. I took this for the whole cause; 1 x 150 collapsed all the same.
2. A late answer is hedged, the loser's connection is closed, and the next read costs a handshake.
   On a NIC of 5 Mbit/s the handshakes keep the answers late. This loop is still there.

Reads of the head and offers now go on connections of their own, marked DSCP AF21, and this profile
lets those pass NICs unshaped. Links shape and count everything. Telling control traffic by the size
of its packets was not tried: each piece's last packet would overtake the rest. After that, 1 x 150
with churn took 8.0 s at the median and 15.0 s at worst, all exact, with no rollout refused.

## All 900: handshakes

The first five runs at full size failed. Each line is one run, with the machine to itself.

| Change before it | What happened |
|---|---|
| | Out of memory during version 1, with 115 GB in use. |
| No numpy in a worker (5 MB) | 123 GB, and version 2 never came. |
| TLS buffers of 32 KB, not 256 | Version 2 took 43 s, and then it ran out. A wrong guess: an idle connection costs only 54 KB. |
| Workers forked from one process; a question that is given up keeps its connection; long rollouts of 12 tokens, not 64 | Idle, the cores were 15% busy. Versions took 36 s, with all the workers' cores full. |
| A worker whose feeders are *all* late stays with them; seats are kept for 10 s | 21, 16 and 41 s, the last with cores to spare. |

**Cores.** A worker has a fortieth of one. A TLS handshake costs 5 ms at the server alone, and workers
were making 100 to 240 each. Being late had them ask their spares, change feeders and change relays;
each change moved other seats, and every new pair had to shake hands, which made all of them later.
I first tried to have a worker notice its own starvation by how late its timer fired. That did nothing
that I could see. What helped is that one bad peer holds up only its own stripes: if several feeders
are late, the cause is shared, and changing can't mend it.

**Donors.** With cores to spare, some workers were resending half of their packets. The likely cause is
that a joiner took five pieces at once, from peers that each sent at the whole rate of its NIC, and
that BBR doesn't slow for loss. A joiner with one thread now takes two.

On the way: aiofastnet wrote every peer's certificate to a temporary file, so a node with a full `/tmp`
could have reached nobody.

## The first whole run

`make bench-fleet PROFILE=fleet900`, seed 2050823200, at b095099: 28 versions, with 45 workers killed and
replaced at each of 24. From version 8 on, four processes of the test suite shared the workers' cores.

| | Measured | Limit |
|---|---|---|
| Exact | every worker at every version; 685,223 rollouts, none wrong or refused | |
| Time-to-fleet | median 16.5 s; **31.0 s** for the first delta, and 11 to 19 s for the rest | 30 |
| `link_bytes_ratio` | **1.44** for the first delta, and **1.12 to 1.20** for the rest, a sent keyframe apart | 1.1 |
| A relay's copies | **4.3** at the median, **16** at worst | 4 |
| 1,080 joins | 58 s at the median, **93 s** at worst | 90 |
| Requests over a link | about **62** a version, where 4 workers make 30 | |

Workers use 0.74 s of CPU each for a version, so 900 of them keep their 24 cores full for most of that
time, and much of this measures the machine: 300 on their own machines take 3.4 s
([separate-machines.md](separate-machines.md)). But some of it is ours:

- The first delta pays for a handshake between every new pair, as all were joiners until then.
  Connecting to new feeders while idle would take that off the path.
- The extra requests are probably reads of the head, which each late or starting worker can hurry.
- A relay that has been idle for a second lends beyond its ration, and a slow fleet leaves it idle a lot.

## Mending those, on one region

`--profile fleet900 --regions 1 --workers 300` on 12 cores, of which the workers have 9: nearly the share
that 900 have. One run each, of 6 or 7 deltas, while the other cores were busy. All were exact.

| | First delta, s | The rest, s | Relay's copies, worst | Link: first; rest | Requests | Joins, worst, s |
|---|---|---|---|---|---|---|
| Before (fae7039) | 18.7 | 7.7 to 11.2 | 24.6 | 1.163; 1.096 to 1.124 | 23 to 58 | 63 |
| Racing, lines, steady spares, 7 pieces, a commit as news | 11.6 | 6.4 to 8.6 | 4.56 | 1.132; 1.080 to 1.097 | 9 to 20 | 55 |
| Spares greeted too; a thread for each line | 8.6 | 7.0 to 9.3 | 24.3 | 1.129; 1.087 to 1.120 | 9 to 18 | 53 |
| Staging goes on past the commit; joiners try again (dc5ab1e) | 8.1 | 6.5 to 7.6 | 4.13 | 1.116; 1.094 to 1.120 | 17 to 19 | 49 |

The ration was halved after the last of these. The benchmark's idle rate came out as 1.8 requests a second
in the first three runs and 1.4 in the last, which alone is 7 requests and about 0.008 of the ratio.

- **Handshakes.** By `perf`, OpenSSL had 17 to 45% of the cores during the first delta and 11 to 32% during
  later ones. Five workers had each opened 47 to 131 connections by version 5: one for each piece on its
  way, one for each spare, and a new one after each request given up. A stripe is now pipelined on one
  connection (`worker/fanout/lines` at 334e68c), opened between versions, and OpenSSL has 2 to 10%. Resuming sessions stays
  off, for the reason in `net/keyring.py`. One multiplexed connection for each pair was not tried.
- **Offers** were next: about 4,500 a version. At the commit a worker dropped its pieces and waited for the
  manifest, which comes last, so one stripe seemed late alone. Now there are 1,400, and about 65 races.
- **A wrong guess:** that loans made the worst copies. A joiner that fell back on the keyframe did ([bugs.md](bugs.md)).
- **Reads of the head** can be hurried only every 0.3 s, and a worker that starts waits its turn.
- **Still missed: the link's ratio in the first one or two deltas.** The excess is in what the region sends
  (0.06 against 0.036), just after the link is slowed tenfold, so it is probably acknowledgements of losses.
  No capture was taken.
- **The cores are still full** for most of a delta. The worst worker's CPU fell only from 0.60 to 0.55 s a
  version, rest included, and with no churn from 0.41 to 0.30 s. A thread for each line is dear on a slow
  NIC, where it wakes for every packet: version 1 took 46 s without, 55 to 67 s with, and 83 s before.

- **300 at once into an empty region miss the 90 s**: 71 s for the first, 117 s at the median and 139 s for
  the last, by their logs (`--scenario join`, seed 3210551240, its last case alone and stopped once all served;
  with one region the benchmark had to be patched to publish to nobody). Cores are one limit, as version 1
  takes them 60 s on NICs ten times faster. NICs are another: a seat sends 1.5 keyframes, which is 46 s.

## Scenarios

| `--scenario` | Fleet | Result |
|---|---|---|
| `bad-peers` | 1 x 40 | others delayed by 0 s (dead, corrupt), 0.8 (frozen), 0.9 (slow), 1.1 (withholding) |
| `paused` | 1 x 8 | serving 12 s after it woke |
| `crowd` | 24 new beside 24 | joins 54 s at the median, 88 s at worst; the others went from 4.4 s to 8.4 at worst |
| `relay-disks` | 1 x 8 | the next versions took 4.6 s at worst; a new worker joined in 45 s; no keyframe crossed |
| `dead-publisher` | 1 x 8 | nothing of it was served; the next publish was a delta, on the fleet in 15 s with the restore |

## Earlier misses, in smaller fleets

- **`link_bytes_ratio` was 1.09 to 1.13.** A delta is only 330 kB, and [link.md](link.md) counts where the
  rest goes.
- **24 new workers in an empty region** had not served after 115 s. Each hop stored a piece of 1.1 MB
  before it forwarded it, and the relay fed two rows. With pieces a quarter the size and one row, 40 took
  84 s to about 100 s, with deltas arriving all the while. The limit is 90.

## The second whole run

`make bench-fleet PROFILE=fleet900`, seed 3865587632, at 1ebfa27: 28 deltas, with 45 workers killed and
replaced at each of 24, so that 744 to 810 were serving while that went on. Other light work shared four
of the cores.

| | First run | Now | Limit |
|---|---|---|---|
| Exact | all | all; 632,181 rollouts, none wrong | |
| Time-to-fleet, median and worst | 16.5 s, 31.0 s | **10.9 s, 20.8 s** | 30 |
| `link_bytes_ratio`, a sent keyframe apart | 1.12 to 1.44 | 1.091 to **1.118**; 11 of 24 are over | 1.1 |
| A relay's copies, likewise | 4.3 median, 16 worst | at most 3.5, but **5.9** in one version, just as a fold was due | 4 |
| Requests over a link | 62 | 19 | flat |
| 1,080 joins, median and worst | 58 s, 93 s | 53 s, **148 s** | 90 |

The 49 joins that took over 90 s were all in one region and in the first four minutes of churn, and the
eight that I looked at had all started on the same relay. Probably most workers had failed over to the
other one during version 1, and stayed. New workers came to both, so half of them shared a few donors.
A joiner now moves to a relay that has a donor for it. [The third run](#the-third-whole-run) has that.

## Joiners that wanted old deltas

On separate machines a relay sent up to 9.9 copies while 290 joined. A joiner took each span at the head
of its moment, and fetched all the deltas since only at the end, or when a keyframe was folded. Peers keep
eight versions at most, so the older ones came down from the relay again, for each joiner in its turn.
Now it applies each delta when its peers do.

`--profile fleet900 --scenario crowd --workers 8 --rest 0.1 --link-mbit 1.5`, on five cores, in turn. The
slow link makes a join last about 20 versions. With joins of 13 versions there was little to see.

| | Versions with over 4 copies | Most copies | Joins: median; worst | Others, worst |
|---|---|---|---|---|
| Before | 10 and 2 | 14.7 and 4.6 | 108; 133 s and 96; 103 s | 9.0 and 6.1 s |
| After | 1 and 1 | 6.1 and 4.9 | 102; 104 s and 108; 112 s | 7.0 and 5.1 s |

What is left is always the version that has just been folded. Relays then hold its keyframe, so a donor that
is still building it sends a joiner's request on to them, and those pieces count as copies. Keeping the
joiner itself from the relays gave 4.6 and 3.5, and needed a flag across three classes, so it was dropped.

## The third whole run

`make bench-fleet PROFILE=fleet900 ARGS="--compare none"`, seed 1076316712, at b612de7: 27 deltas, with the same
churn. The monitor, a Chromium that showed its page, and other light work shared the cores.

| | Second run | Now | Limit |
|---|---|---|---|
| Exact | all | all; 652,364 rollouts, none wrong | |
| Refused | 1 | 1 | |
| Time-to-fleet, median and worst | 10.9 s, 20.8 s | 12.2 s, 25.9 s | 30 |
| Each worker, p50 and p99 | 6.5 s, 9.8 s | 6.6 s, 11.3 s | |
| `link_bytes_ratio`, a sent keyframe apart | 1.091 to **1.118** | 1.091 to **1.115**; 8 of 22 are over | 1.1 |
| A relay's copies, likewise | at most 3.5, but **5.9** once | at most 3.8, but **10.8** once | 4 |
| Requests over a link | 19 | 12 | flat |
| 1,080 joins, median and worst | 53 s, **148 s** | 49 s, 73 s | 90 |

Joins now meet their limit. The 10.8 copies were in version 21, which had just been folded: the case that is left
above. The four slowest versions, of 19 to 26 s, came straight after it. We don't know whether the fold or the
other work made them so.

## The fourth whole run

Seed 3509903405, with the [fixes to a relay's copies](copies.md) and fb0c72b's rule that unseats a silent newcomer. We feared that
rule most here, where a starved worker may well take a second to ask again. It seems to have cost nothing: time-to-fleet had a
median of 9.8 s and a worst of 18.7, and the slowest join took 63 s. The machine ran little else this time, so not all of that
gain is the code's. No relay sent more than 3.5 copies, and none of 605,546 rollouts was refused or wrong.

The link's ratio, at **1.114**, is the one limit still missed. Towards the region it is 1.067. The rest goes the other way, and
counts for much beside a delta of 0.33 MB.

## The fifth whole run

Seed 702378817, at 49c3bc5, to see what [a worker's goodbye to its old relay](seats.md) costs where joiners change relays all the
time. No limit that had held gave way. Time-to-fleet had a median of 6.9 s and a worst of 10.5, and the slowest join took 51 s. But
this was an idle EPYC and not the Xeon, so the times show no gain of the code's. A sent keyframe apart, a relay served at most
3.2 copies, and its NIC carried 3.5. None of 480,611 rollouts was refused or wrong. The link's ratio is still **1.113**.
