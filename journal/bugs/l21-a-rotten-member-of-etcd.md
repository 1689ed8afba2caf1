# One flipped bit in one member of etcd deleted every version (L21)

The keyframe's number turned from 1 into 3, the next publisher wrote that to all members, and every store deleted the only keyframe. Another bit stopped publishing, with the advice to delete the log. Found by an independent test of the stores.

**Cause.** The record had no checksum, and was decoded only after the race among the members. Stores deleted by the floor alone.

**Fix.** The log's fifth format has a checksum, and a bad record is that member's failure. A checksum covers neither the older formats, nor the history, nor etcd's own key: with a bit flipped there, a member gives the
record before. So a record that is new to a process is also compared with a second member's (`log/comparison.py`). `status` names a member that differs.
A store deletes released versions only once it has seen the oldest kept keyframe whole, by its own disk and the other stores' announcements.

**Tests.** `tests/cluster/test_rotten_log.py` flips bits in a real member. `tests/storage/test_log_format.py` flips each bit of a record. `tests/simulation/test_what_must_stay.py`: `test_no_chain_is_deleted_for_a_keyframe_that_no_store_has`.

**Cost.** A new format, which 0.2.0 refuses. One more read of etcd for each change that a process sees, which was not timed. A node that reaches only one member waits up to 2 s for the others after each change, and can't read a record of an older format.

**Not taken.** A swap that compares values would leave a rotten member apart for good. By revisions, the next write mends it.
