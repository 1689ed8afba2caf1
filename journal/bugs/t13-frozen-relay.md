# T13, in part: a frozen relay made a dense delta late

**How it showed.** A delta of 23% of the weights took 34 to 36 s if a relay froze in mid-transfer. Found by the review of transfer, and by the audit's `frozen_relay`.

**Cause.** The frozen relay's kernel went on taking all that it had requested, and that then crossed again.

**Fix.** [Short queues](t3-dense-deltas.md). A freeze now costs about 2.4 s: a second for bytes that cross again, and the rest while the other connection speeds up.

| On real processes, from the call of `publish` | The link needs | No fault | A relay frozen |
|---|---|---|---|
| 22.6% of the weights | 26.9 s | 28.1 s | 29.7 s |
| 23.9% | 28.4 s | 29.4 s | 31.7 s |

**Still open.** So the limit is near 23%, and promise B8's is 24.3%. The script now uses the larger delta. Queues of a second were a little worse, and much shorter ones would not cover a round trip.

Measured again after [T22](t22-very-slow-link.md), the larger delta took 29.5 s with no fault and 31.0 s with the freeze. At 24.3% it would need about 30.0 s with no fault, which leaves nothing for a freeze.
That costs at least one piece and a round trip (0.3 s), and up to 3 s if it comes at the very end. So the time would have to come from the case with no fault. We have not tried that.

We did try shorter queues, of a quarter of a second and two spare pieces. The freeze then gave 30.3 and 30.9 s, against 30.6 and 30.8 without them, on a busy machine. We didn't keep them.

**Test.** `test_a_relay_that_freezes_in_mid_transfer_wastes_little_of_the_link`.

**Cost.** See T3.

**Trying to break it.** The audit's `frozen_relay` held with a fresh seed, at 29.5 s.

**A certain trigger.** The script's freeze cost about as much as its runs differed. `test_the_largest_delta_is_in_time_though_a_relay_freezes_near_its_end` replaces it, on virtual time: 31.1 s, and under 30 with no fault.
The largest delta that is not excused leaves 1.1 s, and a relay is taken for frozen after 1 s at the soonest. Only sending the last pieces twice could cover that, which B12 has no room for. No fix was tried.

**Giving up "once over the link" would not buy the time.** The largest delta that is not excused needs 30 / 1.1 = 27.3 s, and 28.9 s with 6% of headers.
So the 1.1 s that B8 leaves are the very bytes that B12 leaves. Any spare copies that break B12 also break B8 for that delta, with no fault at all.
A fix must notice a freeze, and fetch again what was lost, within those 1.1 s. We have not shown that to be impossible.
