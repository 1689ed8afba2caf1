# A transport that patches no other project

**Problem.** The transport of [link.md](link.md) and [intake.md](intake.md) depended on the insides of three
other projects. It found CPython's `SSL *` by pointer arithmetic, which had already allowed a segfault before
authentication. It replaced `os` and `tempfile` inside aiofastnet, and the loop's `create_connection`. It overrode a
private method of aiohttp's connector. It also ran a congestion window of its own on top of BBR. All of these are
gone, and this page says what that cost. They can still be run and measured at commit 334e68c.

Figures are from a 32-core EPYC VM that ran nothing else, with the nodes' folders on tmpfs, unless the Xeon is named.
That is a 32-core VM which was shared, at a load of 50 to 70.

## The event loop

`python -m benchmarks.alternatives.transports` sends pieces over a WebSocket with mutual TLS, on loopback. Each pair is the
receiver's and the sender's. There is one run on each machine.

| | asyncio | **uvloop** | aiofastnet, unpatched |
|---|---|---|---|
| 11 MB, ms of CPU | 17.2, 13.2 | 14.4, 14.3 | 17.2, 11.3 |
| 1.5 MB, ms | 2.6, 1.4 | 1.8, 1.3 | 1.4, 1.3 |
| 47 kB, one at a time, µs | 211, 185 | 182, 195 | 182, 193 |
| 100 bytes, one at a time, µs | 143, 145 | 126, 118 | 133, 128 |
| 11 MB on the Xeon, ms | 17.3, 12.5 | 14.2, 10.6 | 11.3, 8.2 |
| 1.5 MB on the Xeon, ms | 1.6, 1.3 | 1.7, 1.3 | 1.3, 1.1 |
| 47 kB on the Xeon, µs | 103, 100 | 73, 72 | 60, 58 |
| 100 bytes on the Xeon, µs | 49, 48 | 27, 27 | 32, 31 |
| The process, with one connection, MB | 57.6 | 58.4 | 59.2 |
| An idle connection that has carried 47 kB messages, kB | 365, 365 | 301, 153 | 215, 109 |
| The same after 1.5 MB messages, kB | 594, 1,823 | 590, 1,821 | 311, 320 |

Nodes and the publisher run on uvloop, which is the cheapest for small messages. aiofastnet is up to a quarter
cheaper for pieces, and smaller. But without our patch it writes every peer's certificate to a temporary file, so a node
whose disk is full can reach nobody.

- A sender's TLS buffer stays as large as the largest message that it has carried. So a piece is sent in frames of 256 KiB.
- glibc gave each piece's buffer back to the kernel. Keeping freed memory took a relay's loop from 2.0 to 1.6 s for a keyframe of
  1.33 GB, and its page faults from about 110,000 to under 5,000, for 24 MB more at the peak (Xeon). Stores and relays keep it, and workers don't.
- uvloop raises if a closed connection is written to, where asyncio does nothing. The fuzzer found the one place that did so: a worker's local readers.
- If a call is cancelled during its handshake, uvloop may write to the connection that it has just closed, and report an error. Busy stores
  logged it often. It is harmless, and the loop's exception handler leaves it out.
- aiohttp reuses idle connections in turn, so those that a burst opened never expired ([soak.md](soak.md)). The client now has a
  list of sessions and uses the first that is free, which has the same effect as the override had.

## Uploads

The same command sends pieces of 11 MB to three stores. After `submit` a trainer goes on running Python, so the
second column has a thread that never releases the GIL of its own accord.

| Gbit/s on the EPYC, and on the Xeon | Alone | Beside a busy thread |
|---|---|---|
| aiohttp on asyncio | 6.7, 8.5 | 0.17, 0.30 |
| aiohttp on uvloop | 7.5, 7.2 | 0.32, 0.48 |
| aiohttp on aiofastnet | 8.0, 9.6 | 3.0, 3.6 |
| **A thread for each connection, with `ssl` and `http.client`** | 12.1, 10.2 | 13.1, 10.3 |
| The same with libcurl | 12.9, 14.3 | 11.8, 11.3 |

A blocking `ssl` socket writes a whole body in one call, without the GIL. So uploads never needed `ctypes`, and libcurl
is not worth a second TLS library. The price is that a store's early refusal is read only after the body has been sent.

A publish of 3 GB to three local stores, in three runs of each, in turn:

| Seconds | 334e68c | Now |
|---|---|---|
| A keyframe of 2.0 GB | 6.0 to 7.2; median 6.8 | 5.5 to 6.7; median 6.0 |
| A delta of 33 MB | 0.89 to 1.18; median 0.99 | 0.81 to 1.31; median 0.92 |
| The same beside a busy thread | 2.1 to 2.4 | **4.5 to 5.3** |

The last row is a loss, and its cause was not found. On the Xeon it was the same with the publisher on asyncio's own loop.

## A fast link

`make bench-link ARGS="intake --relays N --idle-s 3"`: 10 Gbit/s and 150 ms, three stores, eight cores for each relay, and every piece
compared with the stores'. The version waits whole at the stores, and the clock starts when the relays wake. The keyframe is 182 pieces of
11 MB, which the link could carry in 1.7 s. The delta is 1,045 pieces of 1.4 MB, or 1.2 s. The old figures come from 334e68c with
this `benchmarks/link/intake.py`. Every run is given.

| Seconds | Relays | 334e68c: in the region | on every relay | Now: in the region | on every relay |
|---|---|---|---|---|---|
| Keyframe, on new connections | 1 | 7.4, 8.8 | the same | 5.1, 5.3 | the same |
| | 2 | 9.6, 10.2 | 10.0, 10.5 | 5.7, 6.0 | 8.9, 9.2 |
| | 4 | 9.9 | 11.8 | 8.5 | 10.2 |
| Keyframe, on used connections | 1 | **2.2, 2.1** | the same | 3.9, 3.8 | the same |
| | 2 | 5.4, 4.6 | 6.4, 6.0 | 4.9, 4.3 | 7.9, 7.9 |
| | 4 | 3.6 | 7.5 | 7.6 | 9.2 |
| Delta, on used connections | 1 | 3.2, 3.8 | the same | 4.7, 4.8 | the same |
| | 2 | 5.7, 4.7 | 8.1, 7.4 | 3.7, 3.8 | 6.3, 6.1 |
| | 4 | 9.3 | 9.4 | 4.2 | 8.2 |
| A relay's peak, MB | | 239 to 349 | | 150 to 197 | |

The link carried 1.047 or 1.048 times the version in every run. The new code resent no packet, and the old at most 135.

- **The old transport filled the link in one case, and the new one fills it in none.** One relay took in a keyframe at 9.0 and 9.5 Gbit/s, and
  now does at 4.7 and 4.8. So the supported way is not within 10% there, nor for one relay's delta, nor for a keyframe to reach two relays.
- A region has two relays by default. There the old transport reached only 2 to 3.6 Gbit/s, and a delta, which is what time-to-fleet
  waits for, now arrives sooner. That and the smaller code decided it.
- **More relays don't help yet, in either design.** Each still takes in every piece, and also sends its share to each of the others, all on one
  event loop. They will share the work only once a relay keeps just its own ranges.
- A profile of a relay's loop (py-spy and `perf`, Xeon) has no peak to cut: a quarter is decrypting, and copies are about as much. A second one (EPYC) agreed: 28% Python, 22% the kernel, 21% decrypting
  and 18% copying, of 2.0 s for 1.33 GB. Not scheduling between a piece's frames saved nothing that we could measure. Frames of 1 MiB as well took the loop to 1.7 to 1.9 s, on an overloaded machine. Neither was kept.

## Slow links, with no window of our own

`make bench-link ARGS="standin fleet900 rate_limit keyframe failover"`, with the five side by side, one run each. There are two relays and
150 ms. A relay keeps up to 32 requests outstanding at a store, and BBR does the rest.

| | 334e68c | Now |
|---|---|---|
| 200 Mbit/s, five deltas of 45 MB: last piece, s | 2.8 to 3.4 | 2.5 to 2.6 |
| Link bytes, of the delta's | 1.062 to 1.066 | 1.061 to 1.066 |
| Packets resent, of about 31,000 | 0 to 1,275 | **5,063 to 8,960** |
| 2 Mbit/s, five deltas of 330 kB: last piece, s | 1.7 to 2.8 | 1.6 to 1.8 |
| Link bytes, in order | 1.104, 1.102, 1.094, 1.090, 1.089 | 1.102, 1.108, 1.091, 1.095, 1.091 |
| Packets resent, in order | 142, 79, 4, 0, 0 | 135, 122, 0, 6, 0 |
| A delta alone, s | 2.3 to 3.3 | 2.6 to 3.1 |
| Beside a sent keyframe, s | 2.4 to 2.8 | 2.5 to 2.6 |
| That keyframe ends after the last delta by, s | 0.0 | **7.7** |
| A limit of 80 Mbit/s, single seconds once under way | 73 to 90 | 73 to 87 |
| With one relay dead | 61 to 92; mostly 80 | **61 to 73** |
| Two greedy flows beside it get, Mbit/s | 138 | 122 |
| From `publish` until the relays hold a delta, with a store frozen, killed, s | 4.0, 3.0 | 5.2, 2.8 |
| With a relay frozen, killed, s | 7.2, 3.6 | **8.8**, 3.6 |

Deltas are no slower without the window, so it is gone. What it did buy:

- **Fewer losses.** BBR overflows the 200 Mbit/s link's queue when a whole delta is requested at once. The shaper drops those packets before
  it counts them. A provider that counted before the drop would see 1.23 to 1.36.
- On 2 Mbit/s both designs miss 1.1 for the first two deltas after the link is slowed tenfold, and meet it from the third.

These runs found two faults in the new transfer code:

- What a frozen relay had requested stayed its own until the series stalled, so failover took 11.7 s. It is now taken over when the relay misses its
  heartbeats. On the Xeon that gave 5.4, 5.8, 6.1 and 10.3 s, the last three at a load of 170. The slow runs, there and in the table, are not explained.
- Under a rate limit a piece waited for its own share of the time before the next was requested, and one relay reached 57 of 80 Mbit/s. It now reaches
  about 67. The rest is probably the one request for each store that so low a limit allows, with this test's small pieces.
