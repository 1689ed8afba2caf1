# T22: deltas crossed a very slow link twice

**How it showed.** With a model of 4 MiB, a link of 300 kbit/s and no fault, deltas of 5% and 8% crossed up to 2.7 times. Found by a tester of
[the change to how relays share the link](t3-dense-deltas.md), which had made it worse.

**Cause.** A piece takes seconds there, and the relays' logs showed five ways in which that was taken for a fault.

- A sibling was given time for a piece only while that was crossing. It lost that time just as it began to pass the piece on.
- The link's pace was wrong. A piece of a standing request was timed from its last byte, and a few large replies from before a drop in the rate outweighed all later ones.
- A router's queue of 64 packets takes 2.6 s at that rate, so a store that was behind it missed its 2.5 s and was disconnected. Slow reads of the head had connections dialled again too.
- A sibling's claims were queued behind the piece that it was sending, so both relays requested its share.
- Two versions that stalled in one tick counted as two in a row. We saw that only by reading.

**Fix.** These waits follow the measured pace (`link_queue_s`, `_news_delay_s` and `_passing_time_s`). A piece is timed from its first bytes, and one long reply that is three times slower than usual resets the pace.

| On real processes | Copies of dense deltas, with headers and control traffic | Before |
|---|---|---|
| 100 kbit/s | 1.55, or 1.16 with a queue of 16 packets | |
| 150 kbit/s | 1.12 to 1.14 | 2.1 to 2.2 |
| 200 kbit/s | 1.09 to 1.13 | |
| 300 kbit/s | 1.07 to 1.11 | 1.1 to 1.9 |
| 600 kbit/s | 1.06 to 1.07 | |
| 4.5 Mbit/s with three relays, or dropping to a quarter in mid-transfer | 1.05 to 1.06 | 1.11 to 1.13, in single runs of a tester's |
| 500 Mbit/s | 1.05 | |

**Still open.** At 100 kbit/s, 64 packets take 7.8 s, which is longer than a read of the head may take. A piece still crosses twice now and then. And each hop stores a piece of 5 s before it passes it on,
so a delta that needs 22 s took 33 (`deltas_cross_a_very_slow_link_twice.py`).

**Trying to break it.** Under `link_limit_mbit_per_s`, a tester saw one tiny piece that had waited its turn reset the pace for good, so a slow sibling made deltas a minute late.
A small piece no longer resets the pace, nor any under a limit. And a relay that yielded kept its half of the limit, so none now yields under one: there a slow relay's share crosses twice (T14).

**Tests.** The last six in `tests/protocol/test_scheduler.py` and `test_on_a_very_slow_link_a_sibling_may_…` fail without the fixes. One case of that is still expected to fail: a sibling that is 2.5 times slower than the link is given up, as T5 asks.
`tests/cluster/test_slow_link.py` holds the 30 s and once over the link on real processes at 600 kbit/s, but it passed before too.

**Cost.** Below about 1.6 Mbit/s a frozen store is noticed later, in up to 15 s. Below about 550 kbit/s so is a frozen relay, in up to 5.5 s. A relay that withholds a piece is given twice that piece's time on the link
beyond the 5 s of a stall, which is no longer capped at 10 s if pieces have really been taking over 5 s.

**Trying to break it.** At 300 kbit/s a frozen store or relay left deltas in time, and a drop to 240 kbit/s cost up to 1.11 copies. Under a link limit one tiny piece could set the pace for good, which is fixed.
One drop to 160 kbit/s in mid-transfer took 43 s where 29 are ideal, at 2.7 copies, and was not followed up.

**A piece that needs over 15 s** is still open too. A relay that has not yet timed the link gives its sibling a stall and twice 5 s, and then fetches the piece itself. On virtual time, one piece of 21 s took 28, at 1.3 copies,
with each of eight seeds (`test_a_piece_that_needs_over_15_s_on_the_link_crosses_once`). Waiting longer would give a false claim as long, so a store would have to vouch that it is sending. We have not tried that.
