# Streaming: from the sum of the stages to the slowest

**Problem.** Each stage waited for the one before it. On `standin` the commit came at 3.35 s, the last
piece reached the relays at 5.3 to 6.4 s, and the last worker served at 6.9 s, though no stage alone
took more than 3.5 s ([peers.md](peers.md) has the breakdown).

## What a worker may do before the commit

| Option | Verdict |
|---|---|
| A signed preface to the manifest, with the layout and the pieces | A second signed format, and a second path that could be wrong about what is served. |
| **An unsigned hint, and guess** | Chosen. The worker decodes signed pieces against what it serves, and notes the hashes of what came out. The commit compares those with the manifest. |

The guess needs no trust: the standby buffer was already keyed by hash, so a failed attempt, a lying
relay or a rotten base only leave chunks that don't match, and those are built the old way. The price
is that a changed layout, and a keyframe, are streamed only as far as the relays.

A draft never revokes a pin. If a long rollout still holds the standby buffer, that worker stages
late or not at all, and goes on forwarding.

## How a relay learns that a piece exists

| Option | After the last piece is stored | Verdict |
|---|---|---|
| Ask for every piece at once, and let the store hold the request | half a round trip | A held request looks like a slow link or a withholding sibling, and both the window and the patience rest on telling those apart. |
| **A store says which pieces it has, and the relay then asks** | 1.5 to 2.5 round trips | Chosen at first, since the read of the head took 1.5 anyway. See "The last half second". |

Inside a region requests *are* held, at the relay's door and down the rows, since 150 workers can't each
be told of each piece. That is why a worker judges its feeder by its spares and not by a timeout.

## Pieces were too small

With streaming in place, the simulator put 140 GB at 34 s. Nothing was short but the event loops: a
piece cost a relay 1.4 ms to fetch and 1 ms for each copy, two thirds of it by the request and not by
the byte, and there were 8,354 pieces of 180 KB.

| Option | Verdict |
|---|---|
| Several pieces in one request | Framing at every hop, and each piece still has its own signature, file and fsync. |
| Larger pieces throughout | A keyframe's would be 85 MB, in the memory of every store and relay. |
| Cut a piece when it reaches 2 MB | Nobody could name the next piece before it exists. |
| **Deltas get up to eight spans to a piece; keyframes keep one** | Chosen. 1,045 pieces at 140 GB. Threads still work a span at a time, side by side on one piece. |

`slice` (`make bench-fleet PROFILE=slice ARGS="--versions 5 --rest 5.5"`), old and new in turn on an
otherwise idle 32-core EPYC. The median and the worst of four versions:

| | Time-to-fleet, s | A relay's CPU for a version, s |
|---|---|---|
| 433 pieces (eeb1156) | 2.5 (4.5), 2.36 (2.80), 2.58 (3.49) | 1.70, 2.09 |
| 73 pieces (a10e2f4) | 1.7 (1.8), 1.64 (1.98), 1.80 (1.87) | 0.78, 0.84 |

The first run of each was cut off after its last version, so its figures are from the log. The
simulator's 140 GB fell to 16 s. It costs something elsewhere: a fold reads each delta's piece once for
every span in it, and a delta in which nearly everything changed has pieces of 60 MB.

Small models had the opposite trouble. A hop stores a whole piece before it forwards it, and 28 MB made
only 17 for a keyframe, each 2 s on its NIC. Spans are now a 128th of the model.

## Hashing twice

A chunk that was hashed more than `scrub_pause_s` before the swap is hashed again, as nothing scrubs
the standby buffer. With streaming, a build lasts as long as the trainer's coding, and at 140 GB that
would put a second pass over much of the model after the commit. So the allowance grows by 0.2 s for
each GB. That widens the window in which rot goes unseen from 10 s to 38 s, beside a scrub that takes
minutes at that size.

## A pin can undo it

With 6 s between versions and pins of up to 10 s, some worker's standby buffer was nearly always still
pinned when the draft came. That worker staged late or not at all, and `standin` took 4.4 to 5.6 s
where it otherwise takes 3.5. With the defaults, pins end 30 s before the next version. A trainer that
steps faster than `pin_limit_s` should lower it.

## The last half second

With everything streaming, `standin` still took 1.6 to 1.7 times its slowest stage. The times of the
files showed where, behind the 150 ms link (one region, three workers, seed 3072092657): the last piece
was stored at 2.61 s, reached the relays at 3.27, and was served at 3.34. Both the piece and the commit
made the same three crossings: a hint out, a question back, and the answer out.

| The commit | Verdict |
|---|---|
| A hint, then a read over the workers' nonces | As it was: 1.5 round trips. |
| Hold the workers' read at the store until the commit | Half a round trip, but the read ages while it waits, and workers who ask meanwhile miss it. |
| **The hint itself is signed, for no nonce** | Chosen. Half a round trip, and one request fewer. |

I had taken it that a swap needs a fresh read. It needs only proof that the log named the version;
freshness is a separate question, which the periodic reads go on answering. So *news* moves a worker's
head and not its clock. A worker takes it only after a true read of its own, so that a restart can't be
fed an old version, and only while that read is younger than a spacing, so that a relay can't keep it
busy with news. Drafts reach workers the same way, and now cost the link no read either.

| The pieces | Verdict |
|---|---|
| Ask early for the last few only | The whole stream runs two round trips late, and at a fifth of spare speed catching up takes 1.5 s. Not built. |
| The store pushes | It would have to know each relay's share, window and siblings. Not built. |
| **Ask for as many as the trainer's pace will bring in two round trips** | Chosen. The store holds such a request for 0.5 s at most, so it still can't be taken for a slow link. |

My first version held a request for as long as any pieces kept coming. A store that had missed one piece
of a keyframe would have stalled its connection until the end of the upload.

| Same cores, minutes apart | From the return of `publish` to the last worker, s | Time-to-fleet, s |
|---|---|---|
| Before (fae7039), seven deltas | 0.40 to 0.68 | median 3.28 |
| After (08a2257), six deltas | 0.13 to 0.29 | median 2.65 |

What is left is in the trainer: its loop takes 0.3 s of its one core beside 2.0 s of coding. Encryption is
a tenth of that, and the rest is Python and the kernel for 250 requests. Pieces that shrink towards the end
would halve the requests, for perhaps 4%; I didn't build it.

## Where it stands

`make bench-fleet`, seed 50417, at 7638911, on a nearly idle 32-core Xeon: 25 deltas, a keyframe sent
during nine of them, all exact. One run.

| | Measured | Target |
|---|---|---|
| Time-to-fleet | median 3.59 s, worst 4.51 s, or 1.26 times | 1.5 times |
| Beside full weights | 31 times faster than line rate; 38 times than shardcast, which was timed earlier | 25 |
| Beside XOR + zstd (9.78 s) | 2.7 times faster | 2.5 |
| Beside the slowest stage (encode 2.11 s, apply 1.62, link 1.43) | **1.70 times** | 1.3 |

Half of the excess is in `publish`, which takes 2.8 s: the trainer's one core also signs each piece and
sends it three times over TLS. The other half comes after the commit, and grows with the round trip. Two
things would shorten that: a read of the head that waits at the store, and asking for the last pieces
before the store has them.

Before and after, in turn, on an otherwise idle 32-core EPYC (`ARGS="--versions 6 --compare none"`). The
median and the worst of five deltas:

| | Time-to-fleet, s | `publish`, s |
|---|---|---|
| Stored and forwarded (473c981) | 7.80 (8.19), 7.23 (7.95), 7.26 (8.43) | 3.6, 3.5, 3.6 |
| Streamed (ef0a739) | 3.86 (4.12), 4.04 (**6.55**), 3.94 (4.08) | 3.3, 3.1, 3.2 |

The 6.55 s was a run's first delta, and is over 1.5 times the median. It is not explained. It costs
memory, too: 150 MB more for a worker, and 220 MB for the publisher.

## The curve, a pause, and faults

2.8 GB at 6c5de3e, in one region of three workers behind the 150 ms link, on nine cores of the Xeon while
the other 23 were full. One run each, all exact, with no rollout refused.

`--scenario curve`, two versions at each point:

| Changed | 0.5% | 1% | 3% | 10% | 20% | 35% | 50% | 80% |
|---|---|---|---|---|---|---|---|---|
| Delta, MB | 7.4 | 13 | 31 | 87 | 159 | 267 | 381 | 694 |
| The worse time-to-fleet, s | 3.5 | 3.9 | 3.6 | 5.4 | 9.2 | 13.3 | 21.6 | 34.4 |

From 10% on the link is the limit, and the 30 s hold up to about 70%.

`--scenario paused`: a worker that slept through 15 versions served again after 16.8 s.

`--scenario faults`, each struck in mid-transfer, where no fault takes 3.1 to 4.2 s:

| Time-to-fleet, s | Frozen | Killed |
|---|---|---|
| A store that is receiving | 6.3 | 3.7 |
| A store that is serving | 6.0 | 5.1 |
| A relay | 7.8 | 8.2 |
| A member of etcd | 5.1 | 4.1 |
| A worker (the others' time) | 3.5 | 3.3 |

## A run that I gave up

One run of `standin` took 5 to 10 s for its first deltas and then 15 to 26 s, in one region only. Other
work was on those nodes' cores. I guessed that a late reader narrows its window, which makes its reads
smaller and later still, and had it read more at a time. That changed nothing beside a busy loop, with or
without a keyframe, and I took it out. The likely cause is the kernel's `sched_autogroup`: it shares a core
between login sessions, and a whole cluster is one, so a relay got about a tenth of its core. With the busy
loop in a login session of its own, version 1 had not arrived after 95 s, where it had taken 14.

## After the news

`make bench-fleet ARGS="--compare stages,xor_zstd"` at 1ebfa27, in turn with eight deltas of fae7039, on a
32-core EPYC that ran nothing else. Each new run has 25 deltas, with a keyframe sent during seven or eight.
All exact. The host kept the cores waiting during the second pair.

| | | | | Target |
|---|---|---|---|---|
| Before: median, s | 3.85 | 4.39 | 3.81 | |
| After: median, s | 3.59 | 4.03 | 3.52 | 4.5 |
| After: worst, s | **8.11** | **13.66** | **5.40** | 1.5 times the median |
| Times faster than XOR + zstd | 2.77 | **2.46** | 2.77 | 2.5 |
| Times the slowest stage | **1.49** | **1.71** | **1.48** | 1.3 |
| The most memory of a store / a relay, MB | 191 / 179 | 150 / 195 | 170 / 191 | 500 |

The fleet now serves about 0.2 s after `publish` returns, so what is over 1.3 times is in the trainer: 3.3 s
of CPU, where encoding alone takes 2.4. Its loop is 0.35 of that. The rest is probably the coder running
beside nine workers on one machine's memory; with one region of three, on the Xeon, the ratio was 1.3.

**The worst versions are a miss.** Each run had one or two slow ones, and the others were within 1.3 times
the median. In the first two runs `publish` itself took 7 and 9.6 s. In the first and third they came at
versions 24 and 25, when three stores and six relays fold 1.9 GB each onto the one disk that the stores fsync
to. That is a guess, and the old runs were too short to reach a fold.

## The design as built

### The steps of one version

```mermaid
sequenceDiagram
    autonumber
    participant P as Publisher
    participant E as etcd
    participant S as Stores
    participant R as Relay
    participant A as Worker A
    participant B as Worker B

    P->>S: begin a pending version
    S-)R: pending version, passed on to every worker
    R->>S: standing request for its share
    loop each piece, as it is coded
        P->>S: signed piece, fsynced on two machines
        S->>R: piece, over the link once
        R-)A: announcement, to one or two workers
        R->>A: piece, on request
        A-)B: announcement, to its peers
        A->>B: piece, on request
        Note over A,B: decode into the standby buffer, and hash
    end
    P->>S: signed manifest, and its seal
    S-)R: the seal
    R-)B: the same, to every worker
    S-->>P: two machines hold the version and its chain
    P->>E: compare-and-swap the head
    P->>S: read the log
    S->>E: read
    S-->>P: two stores have seen the commit, so publish returns
    S-)R: signed commit notification
    R-)B: the same, to every worker
    Note over A,B: hash all of it against the manifest, and swap
```
