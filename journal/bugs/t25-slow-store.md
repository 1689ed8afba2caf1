# T25: three cases of the link held only with some seeds

Found by CI, when an unrelated change made `tests/simulation/test_link.py` draw another run from its seed. Eight seeds of each case then showed:

| Seconds beyond the ideal, at worst | 6573f3b | Before | Now |
|---|---|---|---|
| A relay is cut off from the stores | 1.5 | 5.5 | 1.9 |
| The relays are swamped | 0.4 | 10.9, at 1.9 copies | 0.4 |
| A store is slow | 6.9 | 8.3 | 6.3 |

**Causes.** Both came with the fixes for T14 and T22. A sound relay gave up its share for having sent fewer copies than it expected to, though no worker had asked for more.
And the time that a sibling was given to pass a piece on put off a stall even on a quick link.

**Fix.** A relay yields only while workers have yet to acknowledge what it has sent them. A passing time of under a second is not added.

**What was left.** With one seed of the eight, the slow store's case still wasted 1.3 s of the link, which makes 1.105 copies. At the stall, one relay gave up the slow store and requested its share from another,
just as its sibling began on the same pieces, in the same order. After a stall a relay now takes first what no other has claimed. Eight seeds then wasted 0.1 to 0.2 s.

**Tests.** `test_a_region_whose_relays_work_badly_together_…`, `test_a_slow_store_costs_seconds` and `test_after_a_stall_what_a_sibling_has_requested_crosses_last`.
The file did not exist at e7a5425. At 6573f3b the slow store was allowed 10 s and 3 s of the link, and the other cases 3 s and 3 s of the link. Limits of 7 s, 1.1 copies and 1.05 copies came later, and those are what failed.
For a while the 1.1 was an expected failure in one case. All are asserted again, with the same seed, and so are the slow store's 3 s of the link.

**Cost.** A slow relay whose workers ask it for nothing keeps its share.

**Trying to break it.** Any one worker's backlog counted. One slow or frozen worker alone did no harm, but beside swamped relays it brought the bug back: 20 s late, at 1.96 copies.
It now takes two workers, if the relay has more than one (`_relays_are_swamped_and_a_worker_is_slow`). Two slow workers beside swamped relays, which is three faults, would still do it.
