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
client of our own (at commit 334e68c; see [transport.md](transport.md)), which sends requests back to back and decrypts into the piece's
buffer. This kernel has no kTLS. Helper processes were not tried.

- **A wrong guess:** that TLS was most of the cost. Under aiohttp, aiofastnet gains little. What the
  pipelines save is copying, and growing a buffer.
- aiofastnet 1.2 crashes on an SNI callback, strands what it has received when reading is paused, and
  logs a hang-up during the handshake as a bug. `net/transport.py` steps round all three.

## What a relay takes in

One relay on eight cores, three stores, mutual TLS, every piece checked and on disk
(`ARGS="intake --idle-s 0"`, load 40 to 64). The relay peaked at 376 MB and a store at 211 MB.

| | Gbit/s | CPU of the relay, of the stores |
|---|---|---|
| 424 pieces of 11 MB, on connections that have rested while they were published | 7.4 | 9.9 s, 13.0 s |
| The same on new connections | 3.0; about 10 s to reach 4 | 21.3 s, 13.5 s |
| 8,750 pieces of 180 KB, as a delta then had | 0.85, or 583 a second | 17.4 s, 11.7 s |

**These miss 9 Gbit/s**, and 750 pieces a second. Nothing was resent, and the rested connections
began at nearly their full rate, so the window was not the limit. aiofastnet holds the GIL while it
decrypts, so one core is, and the table above puts that core at 6 to 7 Gbit/s on so busy a machine. A
region's two relays each cross with only half.

Widening the window also showed that a depot parsed a manifest once for each piece that was waiting
for it. That was 82% of a relay's time, before its first piece.

### On a quiet machine

A 32-core EPYC (Zen 3) VM that ran nothing else, `ARGS="intake --size 6GB"`: 4 GB to a keyframe. The
nodes' folders were on tmpfs, in memory touched beforehand: without both, no run finished in 90 s.
So no disk is timed here. Only the runs marked * also compared the relay's files with the stores'.

| | Gbit/s | Over the second half | Last piece, s |
|---|---|---|---|
| New connections, bounded from their first byte | 2.8 | 6.9 | 14.8 |
| **Free for their first 16 rounds** | 3.3, 3.4* | 5.4, 6.5* | 11.9, 11.8* |
| After the rest of a publish, about 25 s | 5.4 | 5.5 | 6.5 |
| The same, with glibc keeping freed memory | 5.8 | 6.3 | 6.2 |
| After 90 s* | 6.9 | 7.2 | 5.5 |
| 1,045 pieces of 1.4 MB | 2.9, or 260 a second | 3.1 | 4.6 |

**9 Gbit/s is still missed, and the load was not the reason.** A rest costs nothing.

- **The slow start was partly ours.** `ss` showed the store's one connection at 116 Mbit/s after 4 s,
  held by our window. BBR takes any limit that it meets for the link's, stops doubling, and then
  climbs by a quarter every eight rounds. With no bound for 16 rounds, a keyframe ends 3 s sooner.
  `standin`, `keyframe` and `rate_limit` came out as before. What is left of the ramp is probably
  that connections are opened one after another; opening all at once was not tried.
- **The limit is the relay's loop.** It spends 1.1 s of CPU on a GB, so it can't pass about 7.3
  Gbit/s, and 1.9 s on a GB of the small pieces. In a profile on the Xeon (py-spy, loopback), 40% of
  the time with the GIL was inside aiofastnet, and 13% went on copying what came before it was asked
  for. Each store's loop spends about 2.3 s on its third of 4 GB, and would be the next limit.
- AES is 0.31 s of that GB, and AES-128 is no faster there (`openssl speed`: 3.2 GB/s for both).
- Keeping freed memory (`MALLOC_TRIM_THRESHOLD_`) took the loop's page faults from 24,000 to 5,000,
  and the relay's peak from 342 to 409 MB. The gain is within the spread, so it was left out.
- Not built: decrypting outside the GIL, with libcurl or a process for each connection. Nothing smaller
  looks able to close the gap. Publishing those 4 GB took about 25 s too, and was not profiled.

[intake.md](intake.md) carries on from here, with a thread for each connection.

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

## Where the bytes go on 2 Mbit/s

One delta of 326,796 bytes to two relays, at 1.107, from a capture of every packet on the link:

| | Bytes | Of the delta |
|---|---|---|
| Ethernet, IP and TCP headers of the replies | 15,642 | 4.8% |
| 133 acknowledgements | 8,778 | 2.7% |
| Six reads of the head | 4,656 | 1.4% |
| 18 requests, with their headers | 2,887 | 0.9% |
| Questions about the draft and the news | 1,450 | 0.4% |
| HTTP and TLS round the replies | 1,392 | 0.4% |

Most reads of the head bring a state that the relay has. It now names that state by a short hash, and
the store sends only the signature, which covers the same bytes as before. An idle link carries 700
bytes a second instead of 1,100.

| | Before | After |
|---|---|---|
| `ARGS=fleet900`, deltas 2 to 10 (EPYC) | 1.102 to 1.104 | 1.097 to 1.101 |
| Its first delta, just after the link is slowed: 143 packets are resent | 1.115 | 1.116 |
| Last piece, s | 1.9 to 2.3 | 1.8 to 2.4 |
| With four workers, seven deltas (Xeon, loaded) | 1.108 to 1.135 | 1.101 to 1.120 |

The last row is `benchmarks.fleet --profile fleet900 --regions 1 --workers 4 --versions 6 --rest 3`,
stopped early and counted from a capture, less the idle rate as the benchmark does. **The limit of 1.1
is on the worst delta, and is still missed.** What varies is the acknowledgements: 137 to 204 in all.
Three ways to thin them were tried, on four streamed deltas each, and none was kept:

| | Acknowledgements | Ratio |
|---|---|---|
| As it is | 129 to 140 | 1.104 to 1.110 |
| `TCP_QUICKACK` off, every 20 ms | 124 to 138 | 1.103 to 1.107 |
| That, and reading only every 35 ms | 108 to 121 | 1.102 to 1.103, but it delays reads |
| The same with no bound on the window | 114 to 139 | 1.101 to 1.107 |

Linux acknowledges every second packet unless its window is closing. TCP's timestamps are another
1.4%, but only a sysctl turns them off, and they guard a fast link against wrapped sequence numbers.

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
