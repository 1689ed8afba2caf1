# T5, in part: a relay that had just started let a lingering sibling hold a version

**How it showed.** `test_one_honest_relay_is_enough_to_keep_the_30_seconds[linger]` failed now and then. Over a link with a round trip of
0.2 s, a version took 50 s. Found in [the unlanded work](unlanded.md), and by the review of flaky tests.

**Cause.** The relay timed the link by one piece, which on a fast link is all round trip, and allowed the sibling six times that for each piece.

**Fix.** A first sample of under a second is followed by four pieces together.

**Still open.** A liar may still take six times as long as the link would.

**Test.** `test_the_round_trip_of_a_fast_link_does_not_excuse_a_sibling_that_dawdles`.

**Cost.** A relay that has hardly used the link, and has waited 5 s for a version, may bring five pieces over it that its sibling brings too. It was one.

**Trying to break it.** The lingering relay's script now takes 19 s.
