# Filling a long link, and sharing it

**Problem.** 10 Gbit/s and 150 ms hold 187 MB: seventeen of a keyframe's pieces, or a thousand of
180 KB. A relay asked for 16 at once, each on a connection of its own, through asyncio's TLS. On
200 Mbit/s the same 16 overflowed the queue ([failover.md](failover.md)).

Figures are from a 32-core Xeon (Sapphire Rapids) VM with BBR, by `make bench-link` unless another
command is named. **The machine was overloaded throughout**, so the load average is given. Each
figure is one run.

## The rig

One delay line is one Python process, and stopped near 5.7 Gbit/s. A fast link now has up to four,
on a tap with as many queues, and they reuse their buffers. With those and the sysctls of
[configuration.md](../docs/configuration.md), nine plain flows carry 9.27 Gbit/s over 150 ms, of a
possible 9.56 (`python -m benchmarks.shaping --mbit 10000 --streams 9 --seconds 12 --only far`, load
15). C was not needed.

## TLS and HTTP

`python -m benchmarks.alternatives.transports`: the receiver's CPU on loopback, in two runs, at loads
45 and 82. The second run of the pipelines no longer zeroes its buffers.

| | 11 MB pieces, Gbit for a second of CPU | 180 KB pieces, µs each |
|---|---|---|
| aiohttp on asyncio | 2.4, 2.2 | 343, 384 |
| aiohttp on uvloop | 3.5, 3.0 | 418, 313 |
| aiohttp on aiofastnet | 2.4, 2.6 | 323, 333 |
| **pipelines on aiofastnet** | 5.8, 6.6 | 253, 239 |
| the same, on uvloop | 5.6, 7.4 | 253, 197 |
| eight threads and `ssl` | 6.2, 2.1 | 242, 338 |
| eight threads and libcurl | 8.5, 8.3 | 283, 278 |
| reqwest (Rust) | 5.9, 6.9 | 416, 307 |

libcurl is the cheapest for large pieces and can use several cores, but it has dropped pipelining,
and reqwest has none. Both would need a connection for each piece on its way. So crossings use a small
client of our own (`io/pipeline.py`), which sends requests back to back and decrypts into the piece's
buffer. This kernel has no kTLS. Helper processes were not tried.

- **A wrong guess:** that TLS was most of the cost. Under aiohttp, aiofastnet gains little. What the
  pipelines save is copying, and growing a buffer.
- aiofastnet 1.2 crashes on an SNI callback, strands what it has received when reading is paused, and
  logs a hang-up during the handshake as a bug. `io/transport.py` steps round all three.

## What a relay takes in

One relay on eight cores, three stores, mutual TLS, every piece checked and on disk
(`ARGS="intake --idle-s 0"`, load 40 to 64). The relay peaked at 376 MB and a store at 211 MB.

| | Gbit/s | CPU of the relay, of the stores |
|---|---|---|
| 424 pieces of 11 MB, on connections that have rested while they were published | 7.4 | 9.9 s, 13.0 s |
| The same on new connections | 3.0; about 10 s to reach 4 | 21.3 s, 13.5 s |
| 8,750 pieces of 180 KB | 0.85, or 583 a second | 17.4 s, 11.7 s |

**These miss 9 Gbit/s**, and 750 pieces a second. Nothing was resent, and the rested connections
began at nearly their full rate, so the window was not the limit. aiofastnet holds the GIL while it
decrypts, so one core is, and the table above puts that core at 6 to 7 Gbit/s on so busy a machine. If
a quiet one falls short too, libcurl for large pieces is the next step. A region's two relays each
cross with only half. The rest of 90 s, which is the benchmark's default, was not run.

Widening the window also showed that a depot parsed a manifest once for each piece that was waiting
for it. That was 82% of a relay's time, before its first piece.

## The window

Two relays, 200 Mbit/s, 150 ms, whole deltas of about 31,000 packets. The link needs 1.9 s for one,
and 0.5 s pass before it begins. `ARGS=standin`, five deltas to a run, loads from 11 to 700.

| Window | Packets resent | Last piece, s |
|---|---|---|
| 3 x each connection's best round (deltas of 33 MB) | 1,715 to 9,562 | 2.2 to 3.4 |
| 1.4 x each connection's best round | 3,694 to 11,951 | 2.5 to 4.3 |
| **1.4 x the lane's median of three rounds** | none in 16 deltas of 20; at most 1,515 | 2.4 to 4.4; median 2.7 |

The best round is a trap. After a loss TCP hands over several rounds at once, which looks like a faster
link, which opens more connections and loses more. With the median there were no handshakes after the
first version, the middle piece arrives half way, and the link carries 1.064 to 1.070 times the version.

- A window that follows the shortest round trip starves when others fill the queue. So when the rate
  falls to a third, the lane runs dry and times a request again.
- A connection now and then stands still for 0.4 s, which looks like BBR probing for the round trip.
  The first delta after the keyframe was the slowest in most runs, and that is not explained.
- **A miss:** on 2 Mbit/s (`ARGS=fleet900`) the link carries 1.102 to 1.110 times a delta of 330 KB,
  reads of the head included. It was 1.12 to 1.14 before the window was mended and three unread
  headers were dropped. Nothing is resent from the third delta on.

## A region's limit

Each relay reads no faster than its share, and TCP slows the store. Pacing requests instead would send
each 11 MB piece at the link's full rate. A limit of 80 on 200 Mbit/s, by the shaper's count (load 120):

| | Mbit/s, once under way |
|---|---|
| Two relays | 81 on average; single seconds 74 to 89 |
| One of them dead | 80 on average; 72 to 87 |
| Beside two greedy flows | they get 139, and the link is all but full |

With one region at 1 Mbit/s and another frozen in mid-transfer, `publish` took 0.4 to 0.6 s (healthy:
0.4 to 1.0), the third region 1.1 to 1.3 s (1.1 to 1.7), and a store 129 MB and 7 threads either way.

## A keyframe gives way

Its lane stops reading, even within a piece, until no delta has been wanted for 0.4 s. The kernel
would still fill its buffer, so the advertised window is narrowed too. `ARGS=keyframe`: 266 MB, beside
a delta every 7 s.

| Window while it waits | Deltas alone, s | Beside it, s | It ends after the last delta by | Load |
|---|---|---|---|---|
| Four packets | 2.5 to 2.8 | 2.7 to 4.4 | 12.8 s | 86 |
| The same | 2.4 to 3.2 | 2.5 to 3.2 | 11.6 s | 109 |
| **An eighth** | 2.6 to 3.1 | 2.9 to 3.3 | nothing: it was done | 73 |

With four packets BBR took the trickle for the link's rate, and climbed back from 2 Mbit/s by a quarter
each round. The last row also has a better guess at a folded piece's size. Two more runs of it met a
load of 600, when a relay's trace shows nothing for 11 s: one delta took 13.8 s, and the other run failed.

## Failover

One watch now serves all transfers from a node. It asks after 1 s of silence, and gives up 1.5 s later.
From the call of `publish` until the living relays hold the delta (`ARGS=failover`, load 98), which is
about 2.7 s with no fault:

| | Frozen | Killed |
|---|---|---|
| Store | 5.9 s | 3.0 s |
| Relay | 6.1 s | 2.6 s |
