# T5: a lying relay held a version by dripping its pieces

**How it showed.** `test_one_honest_relay_is_enough_to_keep_the_30_seconds[linger]` failed now and then. Over a link with a round trip of
0.2 s, a version took 50 s. Found in [the unlanded work](../unlanded.md), and by the review of flaky tests.

**Cause.** The relay timed the link by one piece, which on a fast link is all round trip, and allowed the sibling six times that for each piece. So even a relay that had been running let a delta of 4.6 s take a minute.

**Fix.** A first sample of under a second is followed by four pieces together.

Each piece now earns the sibling only the time that the link would have needed. A request of the relay's own stops the stall's timer only while the link is really busy, so claims can't be given up one by one.
After a stall, the relay also downloads what the sibling is sitting on. And a worker says that it is waiting even while pieces drip in.

**Tests.** `test_the_round_trip_of_a_fast_link_does_not_excuse_a_sibling_that_dawdles` and `test_a_relay_that_claims_everything_and_drips_it_costs_seconds`. On real processes that delta took 13 s, against 11 s beside a silent liar.

**Cost.** An honest relay whose connection is starved is taken over sooner. The pieces that time the link no longer cross twice, as an honest sibling has not requested them yet.

**What can't be done.** A liar that keeps downloading takes its part of the link. Both relays ask for the same pieces, and nothing tells a store which of them passes those on.

**Trying to break it.** The lingering relay's script now takes 19 s.
