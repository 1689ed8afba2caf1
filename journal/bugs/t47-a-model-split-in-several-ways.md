# T47: a relay sent over 4 copies if its region split the model in several ways

**Found by** the campaign with `--replicas`, whose check `forwarded` saw 5.5 copies. Its limit was then raised to 7, and a review of loosened tests found that.

**Cause.** Each part gets three seeds for a piece: two from the owner, and one from the other relay. So each part that needs the piece costs a relay 1.5 copies, and three are too many.

**Options.** Hosts of different parts could feed each other, but a host would need peers that cover each of its pieces, and a relay doesn't know what a part covers.
One seed from each relay gives the campaign 4.0 by arithmetic, with no slack. A single seed makes a frozen host cost a stall of 5 s, where D19 allows 3. None of these was built.

**Fix.** A host tells its relays how many stages its replica has. If they hear of several ways, each part gets one seed at once. The piece's owner serves just under half of the parts, and the other relay the rest.
The usual seeds follow 2 s later, by when they usually have the piece, and request nothing. A part then costs a relay half a copy.

**A failed attempt** left a part's only host free to ask either relay, and it always asked the owner. In the campaign usual deltas then cost 2.4 to 4.1 copies, and concentrated ones up to 5.2.
A second gave the owner a full half, beside its sibling's copy, and they cost up to 4.6.

**The campaign's limit is 4 again.** In its three clusters, on overloaded cores, 17 deltas cost a relay 2.7 to 4.0 copies by the nodes' logs. The usual ones cost 3.0 to 3.5.

**Tests.** `test_a_relay_sends_4_copies_however_the_model_is_split`, which was expected to fail, and `test_a_model_that_is_split_in_several_ways_gets_most_of_its_seeds_later`.

**Cost.** A new field in `Hello`. In such a region a piece enters each part's mesh at one host and not three, and one hop later. That was not timed. A frozen seed or relay costs 2 s.

**Still open.** All patterns count as one way, and so do stages that are small enough to share ranges (`test_a_relay_sends_4_copies_of_a_model_that_three_sets_of_patterns_split`).
