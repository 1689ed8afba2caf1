# T4, in part: a restarted relay owned pieces that it did not fetch

**How it showed.** A delta of 24% took 31.7 s if a relay was killed in mid-transfer and started again, and 26.5 s if it stayed dead.
Found by the review of transfer.

**Cause.** The new process took the head for old and downloaded none of it, but its sibling gave it back its half.

**Fix.** One of the last three versions that a sibling announces as crossing counts as new, and so do the versions after it.

**Still open.** A relay that is cut off from the stores keeps its share.

**Test.** `test_a_relay_that_restarts_in_mid_transfer_brings_in_its_share`.

**Cost.** A lying relay can make a sibling that has just started download up to three old versions.
