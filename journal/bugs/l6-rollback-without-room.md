# L6: a rollback deleted the version that it was rolling back to

**How it showed.** On nearly full disks a rollback failed with "version 1 is no longer kept", and the good weights were gone. Found by the
review of durability.

**Cause.** The rollback's delta found no room, so it asked the stores to make some, as any publish does. They released the older chain,
which it was still reading. A compaction that ended during a rollback did the same, and the documents admitted that.

**Fix.** A rollback's fence pins, in the log, the keyframe that it reads from. Neither of the two changes that release a chain applies
while that chain is pinned. The next commit or another's fence ends the pin, so after `NoSpace` or a crash the version is still there for a
second try. If the version has gone by the time of the fence, nobody is fenced.

**Tests.** `test_a_rollback_that_has_no_room_keeps_the_version_that_it_reads` and
`test_a_pinned_chain_is_not_released_until_the_next_commit_or_fence`.

**Cost.** A rollback into the older chain needs room for its delta beside both chains, and compaction waits for it. The log's record has
a new last field, which older records lack and may. A store that doesn't know of the pin [refuses the log](d44-older-nodes.md).

**Trying to break it.** On disks of 2.4 and 3 keyframes, with stores killed and wiped, 114 publishes and 11 rollbacks all
succeeded. None of those ran out of room.
