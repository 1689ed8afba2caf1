# T16: a relay that compacted slowly lost its keyframe

**How it showed.** Once the stores were two compactions ahead of both relays, new workers with no peer needed a keyframe over the link.
Found by [the work that is not in the product](unlanded.md).

**Cause.** A relay deleted by the log's floor. That took the keyframe and the deltas from which it was still making the next one.

**Fix.** A relay compacts and deletes by the log's state with its own last keyframe added (`relay/own_keyframes.py`). It lets that go when it has made a newer one,
has failed to, or needs the room. It then goes straight to the newest. A relay that restarts meanwhile has forgotten which one that was.

**Test.** `test_a_relay_that_falls_several_compactions_behind_still_has_a_keyframe`.

**Cost.** A slow relay holds more deltas for a while, within `disk_limit_bytes`.
