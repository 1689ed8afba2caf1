# The scheduler's cost at 1 TB

**The problem.** A million chunks make about 8,000 ranges, and so bitmaps of 16 kB with one bit in 16 used. Each piece took dozens of operations on them.
Standing requests also stopped at 4,096 ranges, or 0.55 TB.

| On 16 kB, in µs | `a & b` | `a & ~b` | The same with `a` negative | The lowest bit | From bytes |
|---|---|---|---|---|---|
| Python's integers | 0.8 | 7.3 | 14.7 | 7.2 | 12 |
| gmpy2 | 0.9 | 3.1 | 3.1 | 2.8 | 30 |

**The options.** We guessed that gmpy2 would be ten times as fast. It is not, and the table showed where the time goes: on negative integers.
Numbering first pieces densely would change the format, and one busy expert's cut range would make the bitmaps long again. We did not build it.

**What we did.** What is done for each piece uses only `&`, `|` and `^` on positive integers. The table remembers what is open between events, and
a delivery leaves that as it is. A relay looks at its stores only if its sibling has left something. These were made together, and not timed apart.

`benchmarks.fanout.scheduling`, in seconds of one Zen 5 core on a busy machine, for a worker and for a relay:

| Ranges | Before | After |
|---|---|---|
| 1,100 | 0.11; 0.30 | 0.05; 0.06 |
| 8,000 | 2.1; 5.6 | 0.31 to 0.53; 0.39 to 0.55. On a core of its own, 0.36; 0.40. |
| 24,000 | | 2.1; 2.4 |

It is still quadratic, with a far smaller factor. A model of so many small experts that it has 24,000 ranges would need bitmaps in pages.

**Limits in bytes.** 32 requests of 1.4 MB allowed a connection 2.4 Gbit/s at 150 ms. A store may now owe what it has sent in half a second, up to 256 MiB.
