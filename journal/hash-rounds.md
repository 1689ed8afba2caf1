# BLAKE3's rounds with AVX2

**The problem.** The hash was half of the publisher's pass and of the worker's on a Zen 3: 107 cycles for 128 bytes, where its 280 vector operations need 70.
[We had given up on it once](bundles.md#the-hash-stays-as-it-was), since the best order that we knew needed two thousand lines of assembly.

**Why we came back.** On an idle 32-core Zen 3 VM, a hash in the cache ran at 3.8 GB/s on some cores and at 2.0 on others, and which ones changed from one moment to the next.
With ten threads at work, three of them were slow in one try and seven in the next. With 32 nearly all were. So we take it that the host puts two of the VM's cores on one real core.
Two threads there got 4.0 GB/s together. A second thread fills the first one's waits, so the hash was not waiting: something in the core was full.
Two sets of lanes are 32 words of state in 16 registers, and the compiler loaded and stored nearly every word at every step.

## The search

One set fills the registers, and a rotation by 7 or 12 needs one more. So one word has to be in memory at those moments. A throwaway generator wrote 4,800 orders of the seven rounds.
They differed in how G's steps were grouped, in how far each G lagged behind the others, and in which word was set aside. Half were drawn at random, and the rest were mutations of the best.

| GB/s on that VM | One thread | With 32 at work, the slowest quarter |
|---|---|---|
| The whole hash as it was | 3.84 | 1.97 |
| The rounds alone: the median order | 5.00 | |
| The best that always sets the same word aside | 5.17 | 2.97 |
| **The best with all four Gs in step** | 5.20 | 2.99 |
| The best of all, with the Gs staggered | 5.28 | 3.0 to 3.2 |

The rounds leave out the transposing and the parents, which are about a seventh of the hash. The order matters little once the state stays in registers, so we took the one that is easiest to write.
It is 50 lines of C with one `asm` statement for each instruction, and the compiler still chooses the registers.

**What failed.** The same order in plain C, held in place by empty `asm` statements, compiled to 329 moves for each block, against 82. We did not time it.

## What each change gained

A throwaway script built each variant and ran `benchmarks.codec.passes` on them in turn, with 1.6 GB at 3% changed. These are GB/s on one thread, at best of three or five.

| | Publisher | Worker | Kept |
|---|---|---|---|
| Before | 1.53 | 1.79 | |
| The new rounds | 1.67 | 1.94 | yes |
| And blocks loaded half a vector at a time, in three builds that differed in small ways | 1.68 to 1.81 | 1.83 to 1.96 | yes |
| On another VM: that, and no line fetched twice | 1.82 | 2.01 | yes |
| And the decoder's first tags kept in the first cache | 1.79 | 2.00 | yes, since it touches 512 KiB less |
| And its blocks four times as long | 1.79 | 2.05 | yes |
| Instead, not fetching the next chunk's base | 1.82 | 2.01 | no |
| Instead, fetching twice as far ahead | 1.81 | 2.00 | no |

So the publisher's pass is about 17% quicker, and the worker's 13%. Only the first change is clearly beyond the noise. We had expected 5% from the tags, and **that guess was wrong**.
On 16 threads the worker's pass went from 17.9 to between 18.3 and 20.0 at the median. The publisher's showed no gain there: 15.6 before, and 12.2 to 15.2 after.

The pass after the commit waits for memory. Fetching 512, 1,024 or 4,096 bytes ahead in place of 2,048, or past the caches, gave 11.8 to 14.4 GB/s against 13.2, so it stays as it was.

**What it costs.** A Zen 5 takes two cycles for each vector operation, so one set leaves it waiting. Held to AVX2, its rounds alone ran at 3.8 GB/s, where the whole old hash reached 4.1.
It has AVX-512, which keeps two sets, so only a test or a VM that hides those instructions meets that. Nothing was timed on Intel.
