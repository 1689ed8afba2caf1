# Does anything grow over 500 versions?

`make bench-fleet ARGS="--scenario soak --compare none"`, seed 360654983, with the package as at fae7039:
501 versions of 50 MB to 24 workers in 3 regions, in 39 minutes. It ran once, on 4 cores of a shared
32-core Xeon Sapphire Rapids VM, with tests on the same cores, so its times say nothing. Every version
was exact. Of 597,860 rollouts none was wrong, and 0.86% were refused, under a cutoff of 2 s.

The most that any process of a role held, in each quarter of the run:

| | Memory, MB | Disk, MB | Descriptors | Threads |
|---|---|---|---|---|
| trainer | 134, 135, 136, 137 | | 45, 51, 51, 61 | 11 throughout |
| etcd | 37, 40, 41, 41 | 128.2, 128.3, 128.5, 128.7 | 39, 51, 41, 51 | 8 throughout |
| store | 67, 81, 81, 87 | 93.1, 93.2, 93.2, 93.3 | 69, 93, 79, 101 | 15, 16, 16, 20 |
| relay | 68, 78, 78, 78 | 93.1, 93.2, 93.2, 93.2 | 135, 168, 184, 185 | 21 throughout |
| worker | 183 throughout | | **116, 107, 129, 127** | 6 throughout |

The last quarter may exceed the second by a tenth and a little. Only the workers' descriptors went over:
127 against 125.7.

- **Descriptors crept up in every role.** aiohttp reuses idle connections in turn, so none was ever idle
  long enough to expire, and each pool kept the most that it had ever needed at once. The last to be
  used now comes first. See below for
  the runs after that.
- **etcd's disk gains 1.3 KB a version.** It keeps an entry for each of the last 10,000 versions and
  1,000 revisions, and 500 versions reach neither bound.
- The run also missed limits that aren't about growth: link bytes (1.24, with deltas of 0.6 MB), relay
  copies (4.08) and the proof that the sent keyframes crossed (the links carried 0.98 of their size, after
  idle traffic is taken off). Starved cores are the likely reason, which was not looked into.

**A first try was given up.** With more workers in a region than cores, the harness set a quarter of the
cores apart for everything else, which here put all the servers on one. It now does so only for a crowd.

## Again, with that fix

Twice at 1ebfa27, on four cores of the same machine.

**Seed 25472150, 16 workers.** From about version 330 other work took those cores, versions took up to
26 s, and 3% of rollouts were refused; none was wrong. Stores' memory and descriptors, and relays'
descriptors, stepped up then and missed their limits. The harness called three versions inexact. It counted
a refused pin as wrong bytes, so which it was can't be told; it now waits for an answer.

**Seed 208207475, 8 workers in one region**, with the cores to itself. All 501 versions were exact, none of
86,807 rollouts was refused, and every limit on growth held:

| | Memory, MB | Disk, MB | Descriptors | Threads |
|---|---|---|---|---|
| trainer | 123, 123, 124, 124 | | 33, 33, 37, 36 | 9 throughout |
| etcd | 34, 36, 38, 38 | 128.2, 128.3, 128.5, 128.7 | 39, 39, 40, 40 | 8 throughout |
| store | 57, 61, 62, 64 | 91.8 to 91.9 | 48, 48, 52, 53 | 12, 14, 14, 14 |
| relay | 56, 64, 62, 66 | 91.8 to 91.9 | 80, 93, 95, 93 | 11, 16, 16, 16 |
| worker | 177 throughout | | 45, 48, 45, 45 | 13, 13, 11, 10 |

A store's memory still rises by a few MB a quarter, less each time. The count of link bytes fails here
too: the worst version shows 1.54, and the sent keyframes 0.88 of their size.

## Why the count of link bytes failed

Two short soaks on four busy cores of the Xeon, with three workers in one region and a keyframe sent early, kept every
reading of the counters (seeds 510706490 and 412545299). Both faults are the harness's.

- **Bytes fell between rounds.** Reading the counters left 0.1 to 0.3 s between one round and the next, just when no
  delta was wanted and the keyframe had the link. In the second soak those gaps carried 10.7 MB of its 33.3. A sent
  keyframe's count now includes them, and came to 1.057.
- **Unfinished pieces are charged to a plain version.** A relay counts a keyframe's piece once it is whole,
  and the harness allows for one round before that. In both soaks the ratio went from 1.09 or less to 1.56 in the round
  after the log first showed the keyframe, two or three rounds before a piece was counted. In the long run above, all
  five plain versions that passed 1.1 lie between a keyframe's falling due and its last piece. Leaving such versions
  out would loosen the check. See [below](#counting-unfinished-pieces).

The second doesn't explain the other two long runs' misses, most of which were far from any keyframe.

A keyframe also starts slowly when versions come about a second apart, since it gives way to each. In the first soak
under 4 of its 33 MB had crossed after 18 versions.

## Counting unfinished pieces

Counting what a relay reads would not do, since a lane that gives way leaves its bytes in the kernel. So a relay shows the
kernel's count for its keyframe lane's connections. The harness takes that off the round's link bytes, at the least that it can
have cost, and gives it to the keyframe. The same versions are judged as before, by the same 1.1. A new limit, `link_copies`,
holds the relays' own count of a version to 1.1 in every healthy round, also beside a keyframe.

Four short runs on four cores of the Xeon, with three workers in one region and a keyframe sent early:

| Seed | Deltas | Worst ratio before | After | |
|---|---|---|---|---|
| 2893424788 | 0.59 MB | 1.56 | 1.09 | worked out from its counters |
| 1562746822 | 0.14 MB | 2.36 | **1.18** | about 1.1 even with no keyframe |
| 3158890617 | 1.2 MB | 1.07 | 1.07 | versions 5.6 s apart |
| 3501022711 | 0.58 MB | 2.69 | 2.19 | relays made to ignore each other; no version was under 2.06 |

**It is not exact.** What is on the link as a round ends has been sent and has not arrived. That moved a judged version's
count by up to 33 kB either way, which is more than so small a delta has to spare.

## 2,000 versions

`make bench-fleet ARGS="--scenario soak --compare none --versions 2001 --size 10MB --link-mbit 200 --regions 1"`, seed 2754138544, at c58c655, with 8 workers.
It ran once, for 48 minutes, on 11 cores that other work kept overloaded, so its times say nothing. Every version was exact. Of 297,771 rollouts none was wrong, and 0.12% were refused.

| Memory, MB | To version 500 | 1,000 | 1,500 | 2,000 |
|---|---|---|---|---|
| trainer | 81.8 | 80.3 | 80.6 | 80.6 |
| etcd | 41.9 | 44.5 | 45.9 | 46.3 |
| store | 64.3 | 70.6 | 75.8 | 76.3 |
| relay | 55.6 | 59.3 | 62.6 | 63.6 |
| worker | 77.3 | 77.6 | 77.6 | 77.6 |

Every role levels off, to 1 MB or less in the last 500 versions, though stores and relays do so only after 1,500. Every limit on growth held, for descriptors, threads and disks too.
The two limits on the link's bytes were missed: the worst version shows 5.8 times its 0.13 MB, and the sent keyframes 0.96 of their size. That was not looked into.
