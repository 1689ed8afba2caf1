# The pump: pieces move on native threads

## The problem

Every piece went through one event loop, in WebSocket frames of 256 kB. A node that receives, checks and forwards did 2 to 3 Gbit/s, and nine tenths
of its CPU was the loop's. In a real keyframe a relay's loop spent 4.3 s/GB. So a region could not fill 10 Gbit/s, and 140 GB would take a worker 300 s.

## The roofline

In CPU s/GB on a Zen 5: `recv` 0.13, `send` 0.12 (0.22 with BBR), AES-256-GCM 0.05 each way (0.24 in OpenSSL 3.0), BLAKE3 0.12, and a signature for each
1.4 MB 0.06. That is 0.55. A real node with no encryption at all took 0.7, so about 0.8 is the practical limit: 40 Gbit/s on 4 cores.

## Designs that were tried as prototypes

One node on 4 cores, with pieces of 1.4 MB. Its loop is idle, half busy, or always busy.

| | Gbit/s | CPU s/GB | Why not |
|---|---|---|---|
| The WebSocket | 2.3 / 1.7 / 1.7 | 3.8 | |
| `ssl` on Python threads | 8.1 / 4.5 / 0.0 | 2.7 | It needs the GIL for each 16 kB. |
| AES-GCM frames of our own, on Python threads | 30 / 16 / 0.5 | 0.9 | It is a record protocol of our own, and it hung with 600 threads. |
| A C loop on Python threads | 28 / 17 / 0.4 | 1.0 | A busy loop starves it. A short switch interval helps, but is global to a trainer. |
| Four processes with `ssl` | 14 / 13 / 12 | 2.0 | 50 MB for each |
| nginx beside the node; pycurl; grpcio; Arrow Flight; ZeroMQ (hardly tuned) | 7.4; 4.6; 3.1; 6.0; 7.8, when idle | 2.4 to 5.0 | Slow, and at most 1.0 beside a busy loop |
| **Threads that never take the GIL**, OpenSSL 3.6 | **29 / 27 / 27** | **1.1** | |
| The same on OpenSSL 3.0; with BBR | 19 / 19 / 15; 22 / 21 / 18 | 1.6; 1.5 | |

The test machine's kernel has no TLS of its own. A large read-ahead in OpenSSL was worse than a buffer beneath it (1.3 s/GB against 1.15).

## What was built

`python -m benchmarks.forwarding --against CHECKOUT` gives a node 4 cores, under the real Fetcher, Scheduler and Uploader, with TLS, on loopback and with no disk. The machine
was a Zen 5 whose other cores were busy, and whose default is BBR. These are three alternating runs of 2 s, and the sink compares every byte.

| | 1.4 MB, Gbit/s | Median CPU s/GB (the loop's) | 11 MB, Gbit/s | Median CPU s/GB (the loop's) |
|---|---|---|---|---|
| 6cb05e6 | 2.8, 2.9, 1.8 | 3.13 (2.72) | 2.1, 2.0, 3.4 | 3.94 (3.71) |
| **The pump, and a Fetcher that takes its buffer** | **20.2, 19.3, 16.6** | 1.42 (0.24) | **23.3, 26.3, 23.8** | 1.24 (0.10) |
| 6cb05e6, at a load of up to 130 | 2.3, 2.6, 2.3 | 3.78 (3.33) | 2.7, 3.2, 2.4 | 3.20 (2.97) |
| The pump in that run, while the Fetcher still copied | 11.8, 11.5, 12.4 | 1.82 (0.43) | 14.5, 14.3, 15.5 | 1.61 (0.29) |

So it is 6.9 and 11 times as fast, by the medians. The aim of 25 Gbit/s at 1.3 s/GB is nearly met for 11 MB, and missed by a quarter for 1.4 MB.
In single pairs of runs, ending the Fetcher's copy by itself took 15.2 to 16.1 Gbit/s, and 21.4 to 27.1. CUBIC in place of BBR took 16.1 to 19.4, but 27.1 to 23.8, which is within the noise.
With pieces of 100 kB the loop is the limit again: 2.0 Gbit/s against 1.1.

The profile is flat: on the node's cores the kernel, copies, BLAKE3, AES and Python each have between a tenth and a third. With small pieces the rest of the gap to the
roofline is Python's 0.35 ms for each, and the hand-overs between threads. Unlike the prototype, the pump doesn't hash a piece as it arrives: that would teach it the trailer,
and need BLAKE3's C code.

## Whose OpenSSL

A machine with only a C compiler and Python's headers must be able to build it, in one way.

| | Verdict |
|---|---|
| The system's headers | They take root to install. A wheel would have to bundle OpenSSL, and follow its fixes. |
| Declaring the functions, and linking `libssl.so.3` | A conda or uv Python on an older system has no such file. Debian 12's is 3.0, at two thirds of the speed. A wheel must bundle it too. |
| CPython's | It may be linked in statically, and its `SSL *` is private ([transport](transport.md)). |
| A package of OpenSSL's own on PyPI | We found none. |
| **The one inside `cryptography`** | We depend on that already. It is current, and `pip` mends it. The module links only libc. |

Python makes the TLS objects through `cryptography`'s binding, and hands the pump eight function pointers. **The price:** that binding is kept for pyOpenSSL, and has no
documented promise of its own. If a release drops a function, a node fails with an AttributeError, and `constraints.txt` names a release that works. It has no buffering BIO,
so the pump uses memory BIOs, which cost a copy within the cache each way. They also bound what a peer can make OpenSSL do in one turn.

## Other decisions

- **One port.** A channel's connection begins with the byte 0xF7, which neither TLS nor HTTP can. The listener peeks at it. A proxy that passes TCP on is unaffected; one that routes by TLS's server name is not.
  A node of another release just hangs up, so the caller then asks `/healthz`, whose answer names the release.
- **Frames of one TLS record,** with a header of 2 bytes. A piece costs 0.147% more than its size, where the WebSocket's frames came to about 0.16% by arithmetic.
- **Heartbeats overtake.** They go between two frames of a piece. That is of no use if the kernel holds megabytes, so `TCP_NOTSENT_LOWAT` follows what the connection has just carried, from 16 kB to 2 MB.
  On a slow link at most three frames wait, where there was a frame of 256 kB and the send buffer. Behind a `tbf` with a queue of 0.4 s, a heartbeat in the middle of a piece of 4 MB took
  0.17 to 0.38 s at 2 Mbit/s, and 3.0 to 3.4 s at 100 kbit/s, where the piece takes 6 minutes. Smaller records would shorten that, but cost more bytes.
- **Stripes, since deleted, carried whole messages,** each with its place in the order, and the C knew nothing of them. Heartbeats got a connection of their own, or they would wait behind a piece that waits for another stripe.
- **Threads share one epoll,** with each socket armed for one event, so no connection is tied to a busy thread. A process starts with one thread, and adds one for each 16 MB within 2 s, up to four.
- **aiohttp is no longer subclassed.** `net/rationing.py` stands between it and the transport instead.

## Mistakes

- The first handshakes hung at random: queueing the greeting armed the socket for reading only, before the client had written its hello.
- The loop read the peer's certificate while a thread went on reading. A late session ticket makes OpenSSL replace the session that holds it, so the connection is now paused for that. This was found by reading, and no test provokes it.
- The ration of 8 kB of HTTP was first for each read, and one turn of the loop can have many. Its renewal then ran ahead of the handler that it had woken.
- ThreadSanitizer reported over a hundred races under libFuzzer, all in libFuzzer's own counters. It now gets unguided inputs.
- A heartbeat that overtakes a piece must not wipe out that piece's progress, which is what `pending_bytes` is for. The simulator's stand-in first gave 0 there, and a slow keyframe then crossed the link 1.2 times.

## What an independent try found

A second model read all of the C and its Python, and tried real nodes on a busy machine. It found no memory error, no race and no wrong admission. It found three other faults.

- **One kept body kept a dead pump's whole pool.** A process gets a new pump whenever it has been without a connection, and a body holds the pump that made it.
  Keeping 10 bytes from each of eight pumps held 1,012 MB, and three descriptors for each. A pump now frees both when it stops.
- **Stripes multiplied every limit by 17, and no node used them.** Limits count channels, and any caller could open 17 connections as one. Five subscribers that never read cost a store
  nothing measurable with one connection each, and 51 MB with 17. A caller that opened one of two and hung up was kept for 60 s, so 4,000 mixed connections left 570 descriptors and 30 MB.
  Three stores and two relays give a link six connections already, so stripes were deleted. Commit f22cd52 has them.
- **The sanitizers missed much.** They ran 97% of the lines that they were built with, but neither `module.c` nor TLS. Of ten bugs planted in the rest they missed two, one of which overflows the heap: the limits on a head and on a body.
  The hostile peer nearly always lost its connection within a few frames. It now mostly sends frames in their place, which finds both, and the contract test runs on a sanitized module.

| Tried | Result |
|---|---|
| 17 kinds of caller, at the subscriptions, uploads and reads of a store, a relay and a worker | Only the roles listed got in. No certificate, TLS 1.2, another authority, a wrong signature, one signed by a worker, one expired and one not yet valid were all cut off. |
| Callers that fall silent, or send a byte a second | Dropped after 60 s before the greeting, and after 20 s (45 s at a worker) once subscribed. An upload that stops is refused after 2 s. |
| 30 subscribers that flood a node and never read | It grew by 13 MB, and answered `/status` within 0.1 s. |
| TLS channels cancelled at random moments, with the whole module sanitized | No report in 1,485 under ASan and UBSan, or 1,010 under TSan. OpenSSL itself was not instrumented. |
| A cluster under ASan, with floods, and stores and relays killed and paused | No report, and 32 versions were served bit for bit. |
| 100 forks and 20 exits amid handshakes and transfers | No crash or hang. Each child opened channels of its own. |
| A heartbeat beside pieces of 4 MB, behind a `tbf` | At worst 0.03 s at 50 Mbit/s, 1.0 s at 2 Mbit/s, and 2.8 s at 256 kbit/s. |
| A fresh clone, without root or OpenSSL's headers | `make demo` and `make dist` pass. So do the pump's tests on that wheel with `cryptography` 50.0.0, the oldest allowed. |

Three things are looser than over HTTP, by reading, and were left. A caller that sends its first byte late has up to 120 s for its handshake, where it had 60.
A trainer that doesn't wait for `Room` can have a store hold one item for each connection, outside its 96 MB; ours waits. And a store doesn't ask for BBR when `export` reads, so that depends on the host's default.
