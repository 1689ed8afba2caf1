# T27: a keyframe from the trainer makes the delta before it late

**How it showed.** A delta needed 15 s of the link, and the trainer published the next version with `keyframe=True` 6 s later. Workers served neither for 86 s.
No bits were wrong. Found by a tester of the core.

**Cause.** A keyframe's commit releases every version before it, so stores and relays delete a delta that is still crossing.

**Fix.** The stores have come to keep an ended chain for rollbacks. So a relay or worker that is on its way to that chain's head goes on as if the keyframe
had not been committed (`transfer/ended_chain.py`), as long as that head may still be served. A relay keeps the chain for as long, which is three more versions.

A keyframe is also the way out of a lost chain or a leaked key. So a node gives the deltas up once nothing of them has come for two stalls, which delays that keyframe by about 10 s.

We also weighed holding a keyframe's commit until 30 s after the last. Every `publish --keyframe` would block for that long, and a delta behind a backlog would still be overtaken.

**Tests.** `test_a_version_does_not_wait_for_a_long_one_after_it[_keyframe_is_next]` and `test_a_keyframe_does_not_wait_long_for_a_lost_delta_before_it`.
