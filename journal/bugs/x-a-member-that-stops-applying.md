# One member that had stopped applying writes stopped publishing

A flipped bit in its `consistent_index` made it skip them. Calls then advised `restore`, and `status` named nobody. Found by an independent test of the core, as a sibling of [L21](l21-a-rotten-member-of-etcd.md).

**Cause.** A store believes one member alone if that gives the record which the store last knew. This member gave that record for ever.

**Fix.** A store compares members again whenever something suggests a later state: another store's mark, a commit or a keep that it is asked to confirm, or a read that seems to go backwards.
Once it knows the later record, the member's is odd, and `status` says so. Always asking two members would double every read.

**Test.** `test_they_outlast_a_member_that_has_stopped_applying_writes`.

**Cost.** One more read of etcd in those cases.
