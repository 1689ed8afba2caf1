# T4, in part: a restarted relay owned pieces that it did not fetch

**How it showed.** A delta of 24% took 31.7 s if a relay was killed in mid-transfer and started again, and 26.5 s if it stayed dead.
Found by the review of transfer.

**Cause.** The new process took the head for old and downloaded none of it, but its sibling gave it back its half.

**Fix.** One of the last three versions that a sibling announces as crossing counts as new, and so do the versions after it.

**Still open.** A relay that is cut off from the stores keeps its share.

**Test.** `test_a_relay_that_restarts_in_mid_transfer_brings_in_its_share`.

**Cost.** A lying relay can make a sibling that has just started download up to three old versions.

**Trying to break it.** On real processes and a busy machine, a relay was killed and started again 2, 12 and 20 s into a delta that needs 25 s of the link.
Five of six deltas took 26.9 to 28.7 s, and one 30.2 s. The link carried at most 1.08 times their size. Before the fix, three took 28.4 to 32.9 s.
