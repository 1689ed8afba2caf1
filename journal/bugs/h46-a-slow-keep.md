# A slow `Publisher.keep` held up `publish` in another thread (H46)

A lead of an independent test of the stores.

**Cause.** `keep` and `let_go` held both of the publisher's locks until they returned.

**Fix.** They wait for the calls before them, and then hold only a lock of their own, for which `close` waits.

**Test.** `test_a_slow_keep_holds_up_close_but_no_publish`.

**Cost.** The end of the process waits for a `keep` in a daemon thread.

**What no fix can change.** `publish` does wait for a compaction that has the last room. The delta has nowhere else to go, and a keyframe that gave way to it [might never fit again](h33-a-compaction-given-up.md).
