# T16: a relay that compacted slowly lost its keyframe

**How it showed.** Once the stores were two compactions ahead of both relays, new workers with no peer needed a keyframe over the link.
Found by [the work that is not in the product](../unlanded.md).

**Cause.** A relay deleted by the log's floor. That took the keyframe and the deltas from which it was still making the next one.

**Fix.** A relay compacts and deletes by the log's state with its own last keyframe added (`relay/own_keyframes.py`). It lets that go when it has made a newer one,
has failed to, or needs the room. It then goes straight to the newest.

**Test.** `test_a_relay_that_falls_several_compactions_behind_still_has_a_keyframe`.

**Cost.** A slow relay holds more deltas for a while, within `disk_limit_bytes`.

**Trying to break it.** It held for 68 versions while a tester made the relays stutter.

**After a restart** a relay had forgotten its own keyframe, and deleted it. It now looks for it before it deletes anything, by following the manifests on its disk back from a keyframe that the
log names. That needs no new file, and can't find one that a restore has left behind. It costs a starting relay the reading of those manifests
(`test_a_relay_that_restarts_while_it_is_behind_…`: 8 pieces crossed before, and none now).

**Trying to break the restart.** After 13 restarts of both relays, among rot and restores, new workers got exact bits. That run did not count the link's bytes.
