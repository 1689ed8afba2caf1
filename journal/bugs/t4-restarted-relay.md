# T4: a relay owned pieces that it did not fetch

**How it showed.** A delta of 24% took 31.7 s if a relay was killed in mid-transfer and started again, and 26.5 s if it stayed dead. One of 20% took 33 s with a relay cut off from the stores.
Found by the review of transfer.

**Cause.** The new process took the head for old and downloaded none of it, but its sibling gave it back its half. Shares went by heartbeats alone.

**Fix.** A piece that its owner leaves for a second is [anyone's](t3-dense-deltas.md). That replaced a first fix, in which a restarted relay joined in what its sibling announced as crossing.

**Tests.** `test_a_relay_that_restarts_in_mid_transfer_brings_in_its_share` and `test_a_region_whose_relays_work_badly_together_loses_no_time_and_no_bytes`. On real processes the delta of 20% took 24.8 s, as it did with that relay dead.

**Cost.** While a relay is cut off from the stores, half of each usual delta begins to cross 1.5 s late.

**Trying to break the first fix.** On real processes and a busy machine, a relay was killed and started again 2, 12 and 20 s into a delta that needs 25 s of the link.
Five of six deltas took 26.9 to 28.7 s, and one 30.2 s. The link carried at most 1.08 times their size. Before the fix, three took 28.4 to 32.9 s.
