# T27: a keyframe from the trainer makes the delta before it late (open)

**How it showed.** A delta needed 15 s of the link, and the trainer published the next version with `keyframe=True` 6 s later. Workers served neither for 86 s.
No bits were wrong. Found by a tester of the core.

**Cause.** A keyframe's commit releases every version before it, so stores and relays delete a delta that is still crossing.

**Not fixed.** We weighed two ways, and built neither.

- Keeping the older chain for a while. Stores, relays and workers all take the floor for the start of one unbroken chain. Full disks and
  [rotation after a leak](../../docs/security.md) count on the keyframe releasing it.
- Holding a keyframe's commit until 30 s after the last. Every `publish --keyframe` would block for that long, and a delta behind a backlog would still be overtaken.

It needs a keyframe sooner after a delta than that delta takes. An operator avoids it by `weightrelay wait` before the keyframe.

**Test.** `test_a_version_does_not_wait_for_a_long_one_after_it[_keyframe_is_next]` is expected to fail.
