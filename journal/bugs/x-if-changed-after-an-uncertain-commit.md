# `if_changed` confirmed weights that the fleet had left

A was published, and B's commit was uncertain but made. With the stores still out, `submit(A, if_changed=True)` returned A's old version. Found by an independent test of the clients.

**Cause.** In an outage the weights are compared with the last confirmed manifest, which an uncertain commit left in place.

**Fix.** It is dropped before each commit.

**Test.** `test_weights_are_not_confirmed_in_an_outage_that_began_in_a_later_commit`.

**Cost.** None.
