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
