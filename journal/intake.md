# TLS on more than one core

**Problem.** A relay took in 6.9 Gbit/s, and a keyframe of 4.66 GB took 20 to 25 s to publish. Both had
one cause: aiofastnet holds the GIL while it encrypts or decrypts, so a process has one core for TLS
([link.md](link.md)). In a profile of a publish (py-spy), writing three copies to TLS kept the loop
busy for about two thirds of the time, while half of the cores were idle.

## Options

| | Verdict |
|---|---|
| A cheaper loop, or AES-128 | The best receiver that was measured makes 8.5 Gbit of a core's second, and AES is a small part of that. Not enough. |
| A thread for each connection, with `ssl` | It takes the GIL back after every 16 KiB. 1.6 to 6.6 Gbit for a second of CPU, from run to run. |
| libcurl | No pipelining, and a new dependency. |
| A process for each connection | Nine more interpreters within a relay's 500 MB, and shared buffers. Not tried. |
| A loop over `SSL_read` in C | The build would need the headers of the very OpenSSL that Python uses. Not tried. |
| **Threads, and OpenSSL's own loop through `ctypes`** | Chosen. `BIO_f_buffer` reads until the buffer is full, so a release of the GIL covers megabytes. |

The thread and the calls are at commit 334e68c; [transport.md](transport.md) says why they went. The price is one private fact about CPython:
where `_SSLSocket` keeps its `SSL *`. It has been run only on 3.11. Beyond 3.14, or where OpenSSL is
built in, `ssl` reads a record at a time, and the tests run both ways. Bodies over 256 KiB are sent
the same way.

## Before and after

`make bench-link ARGS="intake --idle-s 0"`: 10 Gbit/s, 150 ms, mutual TLS, every piece compared with the
stores'. Three runs each, in turn, on a 32-core EPYC that ran nothing else. Folders were on tmpfs, in
memory touched beforehand, so no disk is timed.

| | fae7039 | 446b842 |
|---|---|---|
| 424 pieces of 11 MB, on rested connections, Gbit/s | 6.70, 6.78, 6.91 | **8.04, 8.57, 7.59** |
| The relay's CPU for them, s | 9.5, 9.3, 9.2 | 12.0, 11.2, 12.4 |
| The three stores', s | 13.7, 13.0, 13.3 | 14.8, 14.0, 15.4 |
| On new connections, Gbit/s | 3.9, 4.0, 4.4 | 4.1, 4.3, 4.2 |
| 1,045 pieces of 1.4 MB, Gbit/s | 3.4, 3.9, 3.3 | 4.1, 4.3, 4.2 |
| Publishing the second keyframe, s | 20.4, 19.2, 19.7 | **12.9, 12.4, 12.4** |
| The relay's peak, MB | 384 to 395 | 296 to 298 |
| A store's | 167 to 174 | 228 to 240 |

**9 Gbit/s is still missed.** The limit now seems to be the stores: in all three runs they spent 3.2
seconds of CPU for each second of the transfer, or one core each. A store reads, hashes and
encrypts 512 KiB at a time, with a trip to a thread for each, and encrypts on its loop. Larger blocks, or a
`Stream` at that end, are the next step. Neither was tried.

- **A wrong guess:** that the stores had room. On seven cores of the Xeon, with the whole rig on them,
  one run gave 8.3 Gbit/s (6.9 for the small pieces) and the stores were at three quarters of a core.
  We took the cores for the limit, and expected line rate with more. A later run there gave 5.3.
- **Small pieces got dearer.** Each costs at least two trips to the thread. At 180 KB that is 1,292 µs of
  CPU where the loop spent 255 (`python -m benchmarks.alternatives.transports`, Xeon, one run each). At
  11 MB it is 17.7 ms against 13.8. Reading several replies in one trip would mend it.
- New connections still need about 7 s to reach their rate, since each is opened only when the last is full.
- **A bug:** the thread paused with `time.sleep`, which fails under the faults' faked clock
  ([bugs.md](bugs.md)). A campaign of 21 link, relay and store faults (seed 5117) passed all the same.
  With a model of 200 MB (seed 7731), two links carried up to 1.19 times their first versions.
  With the fix, that campaign has no violation.
- Slow links are no worse (`ARGS="standin fleet900"`, three cores of the Xeon, one run each). The last piece
  came after 2.3 to 2.8 s and 1.7 to 1.9 s at 1ebfa27, and 2.4 to 7.8 s and 1.8 to 3.1 s at 64be8cb. At 446b842,
  on seven cores, it was 2.4 to 2.9 s and 1.8 to 3.8 s. A limit of 80 Mbit/s held, and a keyframe gave way.

## The keyframe

- **A store's memory had no bound**, which the faster publisher showed at once: 1.6 GB. An upload that the
  trainer gave up stayed in the kernel, was read all the same, and could linger in a cycle. Now the
  connection is reset, `read_body` lets go of what it has, and a store has a budget. The old code reached
  659 MB with one core for each store, where the new one took 305, and 5.7 to 6.8 s for 1.5 GB against 9.0 to 11.1.
- What is left is a store's one core: about 3.5 s of CPU for a GB on the Xeon, two fifths of it in the
  kernel and a sixth in copies, with no peak to cut (`perf`). A run's first publishes cost half as much
  again, probably for memory that the VM had never touched.
- **The third store can now fall behind.** On crowded cores it lacked 126 and 152 of 243 pieces when
  `publish` returned; on the quiet machine, at most 6 of 424. In a run that didn't wait for the repair, a
  relay took in only 2.7 Gbit/s. `intake` waits for all three, and reports how many were lacking.
- The publisher's peak grew by about 35 MB (1.75 GB, seven threads: 393 to 429 MB beside its copy).

## Larger blocks at the stores

A store now reads 2 MiB at a time, not 512 KiB. The same command and machine, three runs each, in turn:

| | 512 KiB | 2 MiB |
|---|---|---|
| 424 pieces of 11 MB, on rested connections, Gbit/s | 7.79, 8.16, 8.44 | **9.22, 9.12, 8.29** |
| The three stores' CPU for them, s | 14.8, 14.4, 13.9 | 11.7, 12.0, 12.3 |
| 1,045 pieces of 1.4 MB, Gbit/s | 4.6, 4.1, 4.5 | 4.6, 3.9, 4.2 |
| The relay's peak, MB | 296 to 308 | 329 to 352 |

So 9 Gbit/s is met in two runs of three, and only with a keyframe's large pieces. A delta's are still
taken in at under half the link's rate.
