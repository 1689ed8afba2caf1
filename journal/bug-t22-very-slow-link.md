# T22, open: deltas cross a very slow link twice

Found by a tester of [the change to how relays share the link](bug-t3-dense-deltas.md), which caused it. With a model of 4 MiB, a link of 300 kbit/s and no fault, deltas
of 5% and 8% crossed 1.7 to 2.7 times, and took up to 26 s. At c58c655 it was 1.1 times and 13 s, though it had the same bug at 225 kbit/s. At 900 kbit/s neither has it.

**Cause, in part.** The relays take each other to have stalled. While the link is busy, `_check_stalls` now pauses its timer, where it used to set it anew. Putting that
back gave 1.4 and 1.9 copies. [T21](bug-t21-cold-region.md) also has pieces that take many seconds each, and may share the cause.

**Why the change stays.** The bugs that it fixed showed at the brief's own sizes, and made versions late.

**Test.** `deltas_cross_a_very_slow_link_twice.py`.

**Leads, from reading.** `_on_stalled` takes two versions that stall in one tick for two in a row, so one hiccup could start the 120 s of distrust.
