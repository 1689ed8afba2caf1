# Slow links from the kernel, and timing a fleet on them

A proxy counts only payload, hides TCP's behaviour on a long link, and can't shape a NIC. So the
fleet benchmark gives each host a network namespace. Figures are from a 32-core Xeon (Sapphire
Rapids) VM, shared and noisy, whose kernel has tbf but no netem, and uses BBR.

## The network

**Namespaces have no names.** `ip netns add` leaves a mount behind after `kill -9`, and names can
clash. Ours are held by descriptors, so the kernel removes them. Addresses are in 127.0.0.0/8, so a
thread left outside can't send a packet off the machine.

**Probes have cables of their own**, from an observer namespace to each host. Hanging the observer
on the bridges would need fewer devices, but rollouts would then queue in the shaped NICs.

**Delay without netem** is 40 lines of Python between two tap devices, while tbf sets the rate.
vde's wirefilter was not tried: it is two more packages and a second bridge for each link. Where
netem exists it is used instead; that branch has never run, for want of such a kernel.

**Bytes are the shaper's count.** A device counts one set of headers for a whole GSO train, and tbf
counts one for each packet. Below 500 Mbit/s trains are split before the wire, so that the receiver
acknowledges as it would on a real one. A full packet should cost 1514 / 1448 = 1.0456, and does.

`python -m benchmarks.shaping --mbit M --streams S`, three links flooded at once:

| Link | Streams | Idle round trips, ms (40, 90, 150 asked) | Payload, Mbit/s | Bytes down | Bytes up |
|---|---|---|---|---|---|
| 200 Mbit/s | 4 | 40.9, 91.1, 151.0 | 191.3 on each: the ceiling | 1.0456 | 0.017 to 0.020 |
| 200 Mbit/s | 1 | 41.4, 91.4, 151.5 | 191, 191, 146 | 1.0456 | 0.010 to 0.012 |
| 2 Mbit/s | 4 | 41.5, 91.4, 151.6 | 1.9 on each | 1.047 | 0.026 to 0.031 |
| 2 Gbit/s | 16 | 41.2, 91.7, 151.3 | 1919, 1867, 1914 | 1.0456 | 0.003 or less |
| 10 Gbit/s | 16 | 41.5, 91.7, 152.0 | 5710, 3922, 2338 | 1.0456 | 0.001 |

- A busy 200 Mbit/s link costs about half a core. 904 hosts take 14 s to set up (`--workers 300`).
- Headers and acknowledgements alone cost 1.065, so a limit of 1.1 leaves the system 3.5%.
- One connection doesn't fill the 150 ms link. Linux's send buffer stops at 4 MB, about the link's
  whole window. We leave TCP's settings as they are.
- **A miss:** 10 Gbit/s is not reached. The send buffers explain the longest link; on the shortest
  it may be the delay line or the measuring threads. It was settled later:
  see [link.md](link.md).

## The benchmark

It takes no node's word. A worker serves a version when it first gives a right answer from it, to a
short rollout sent every 50 ms. Its bytes are then compared with the trainer's, without a hash. A
version is charged both directions of the link until the next publish, less the idle rate, and the
worst region of the worst version is reported. Rollout deadlines are a sixth of the usual ones, and
the longest rollouts outlast them on purpose, so a few end unfinished.

`make bench-fleet PROFILE=standin` at 88af8b8: seed 2478106174, 3% changed, five deltas of 45 MB.

| | Measured | Limit |
|---|---|---|
| Time-to-fleet | median 8.2 s, worst 8.9 s | 30 s |
| Link bytes | 1.082 times the version; idle 0.7 kB/s | 1.1 |
| `publish` blocks | median 3.0 s, worst 3.6 s | |
| Serving pause | swap 0.16 ms (the worker's own figure); slowest short rollout 56 ms | |
| Rollouts | 23,274; none refused or wrong; 7 of 290 long ones unfinished | |
| Memory: worker, publisher's extra | 5770 MB, 3016 MB | 6080 MB, 3280 MB |
| Memory: store, relay | 132 MB, 211 MB | 500 MB |
| First keyframe, 1856 MB | 122 s, of which 25 s in `publish` | |

The rest between versions was 11.5 to 17.5 s, not 10: checking nine workers and making the next
version took that long on the ten spare cores.

## What it showed: too many connections leave a tail

A 45 MB delta needs 1.9 s of link, yet the farthest region took 3.2 to 5.8 s to fetch and apply it.
Sampling the link four times a second (`--size 400MB --changed 0.3 --link-mbit 200`) showed it full
for about 1.5 s, and then a trickle for up to 2 s. The first guess was BBR's stale estimates, but
Reno has the tail too. It comes with 32 requests in flight from each relay: the last connections to
finish have only their own small share of the link.

| Requests in flight, TCP | 40 ms region, s | 150 ms region, s | Time-to-fleet, s | Link bytes |
|---|---|---|---|---|
| 32, BBR | 3.2 to 4.2 | 3.5 to 5.0 | median 5.5, worst 6.3 | 1.086 |
| 32, Reno | 3.2 to 3.6 | 4.3 to 4.5 | median 5.6, worst 5.6 | 1.075 |
| 6, BBR | 2.5 to 2.9 | 3.1 to 3.6 | median 4.8, worst 6.6 | 1.064 |

The regions' times run from the return of `publish`. The 6.6 s came from the third region, which was
not sampled, on a busy machine. Six is not the answer either: `standin`'s pieces are several times
smaller than these, and six of them would not fill the longest link. What wants bounding is the
bytes in flight, on few connections.
