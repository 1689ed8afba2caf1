# L5: a short outage made the trainer delete every kept version

**How it showed.** The stores were silent for 1.5 timeouts while a restarted trainer fetched its base. It sent a keyframe, which
released every earlier version, though nothing had been lost. Found by the review of durability.

**Cause.** `Share.recall` turned `Unavailable` into `Missing`, and any `Missing` led to a keyframe. So did one store's word in
`_too_few`, the loss of a piece of the attempt itself, and a keyframe that was released for a newer one while the base was read from it.

**Fix.** Silence raises `Unavailable`, which says how to go on. `Missing` is now only a reason to ask: `Leader._check_is_lost` is the one
way to a keyframe that nobody asked for, and it needs every store to answer that it can't get the head's chain. A base whose keyframe has
been released is read from the newer one. With `new_layout=True`, silence about the head's manifest no longer drops its files either.

**What the fix broke.** A tester found that `publish --keyframe --new-layout` no longer replaced a head whose manifest was out of reach:
the command's own check was not told of `--keyframe`. It is now, and the refusal names both flags
(`test_the_command_can_replace_a_head_that_only_a_store_that_is_down_may_hold`).

**Tests.** `test_silent_stores_are_not_taken_to_have_lost_the_chain` and `test_no_keyframe_replaces_a_chain_that_a_store_still_holds`.

**Cost.** If the chain is lost on two stores and the third is down, `publish` raises until that one is back, or it is given
`keyframe=True`, with `new_layout=True` if the manifest is gone too. Where all three have lost it, the keyframe comes a few seconds later than before.

**Trying to break it.** Unreadable stores gave `Unavailable` and then a delta. A piece lost on all three gave a keyframe. The
command's way on had broken, which is now fixed.
