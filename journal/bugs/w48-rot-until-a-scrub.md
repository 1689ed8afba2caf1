# W48: rot gives wrong answers until it is found

**Found by** a review of the documents, and an independent test that recorded 54 such answers.

**Cause.** The scrub took a tenth of one core at any size, so by projection a pass over 140 GB took minutes. Edited files were looked for twice a second, and only in the active buffer.

**Fix.** A pass now rests for `scrub_pause_s` in all, as long as it takes no more than a tenth of the host's cores. At 10 GB/s, a chunk of 140 GB is then read every 34 s, where it was 164 (projected, not measured).
Edits are looked for in a pinned replaced buffer too, and again as each reader leaves its pin, so no pin that met a replaced or resized file ends as sound.

**Tests.** `test_a_large_buffer_s_pass_rests_for_one_pause_in_all`, `test_a_pin_whose_file_was_edited_is_not_left_as_sound`.

**Cost.** By the same projection the scrub of 140 GB takes 0.4 of a core, where it took 0.09. Under about 10 GB nothing changes. Each pin costs a few more calls of `stat`.

**Still open.** Answers between a flip and the scrub are wrong: only reading all the weights after each rollout would close that. Rot in an engine's own copy has [a scrub of its own](k15-rot-in-an-engine.md).

## How short the window can be

A flipped bit raises no event, so only reading it shows it. If a scrub reads `S` bytes at `R` a second, some byte goes unread for `S / R`. No order of reading does better.

One core checks 7.9, 8.4 and 8.8 GB/s, where merely reading the same memory gave 11.2, 10.4 and 11.7 (1 GiB, on a busy machine). So a faster check could gain a quarter at most. By projection, for 140 GB:

| The scrub takes, all the time | The window is at least |
|---|---|
| Half a core, about as now | 33 s |
| One core | 17 s |
| Eight cores | 2 s |
| All of a host's 400 GB/s | 0.35 s |

So the present window is near the least for its cost. A lower `scrub_pause_s` buys a shorter one, up to a tenth of the cores. For a small model the window is that pause, since the pass takes next to nothing.

Holding each reply, and the end of each pin, until a pass has begun and ended after it would give no wrong answer from a lasting flip. It was not built, since it adds one or two of these windows to every rollout, and keeps the old buffer from the next version for as long.
Even that would miss a bit that flips in a cache or a register. Memory with ECC checks each read, which no program can.
