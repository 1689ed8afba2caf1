# An announcement could make the scheduler raise KeyError

**Found by** `make fuzz`.

**Cause.** A source announced position 0 of a compacted series. That item is the manifest, which belongs to the plain series, so `Scheduler.requests` looked for it under a series that it did not want.
It takes a node that wants all of a compacted series, as the fuzzer's does. By reading, no real node asks for that.

**Fix.** The scheduler drops that position from such an announcement.

**Test.** `test_a_source_cannot_offer_a_manifest_among_snapshot_pieces`.
