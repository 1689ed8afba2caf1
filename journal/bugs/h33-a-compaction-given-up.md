# Publishing ended for good in the promised room (H33)

Once after one store was short while another was down, and once after a restore had skipped a million numbers. Found by an independent test of the stores.

**Cause.** One store's `NoSpace` and another's silence were taken for two stores' word, and a store passed on another's `NoSpace` as its own. So a finished keyframe was deleted, and deltas took its room.
In the second case, skipped numbers counted as versions, so a third keyframe was made at once.

**Fix.** The writer hears every store, and counts only their own refusals. `LogState` counts versions without the gaps, for all who need that. The error names `prune` only if that would free something.

**Tests.** `tests/simulation/test_what_must_stay.py`: `test_no_compaction_is_given_up_on_the_word_of_one_store` and `test_skipped_numbers_bring_no_compaction_forward`.

**Cost.** With one store down and one short, `publish` raises `NoSpace` sooner than it did.

**What failed.** The first fix counted the refusals as soon as two stores could no longer agree. It then missed the second refusal, and an existing test failed.

**Left.** Versions older than the last `keyframe_every` are still released on one store's word while another is down, since publishing must go on with two.
Disks that one chain has filled still need more room (K60, J31): a keyframe can't be made in place.

**A design that was not built.** Three stores could take turns. One drops the chain while two vouch for it, and compacts from their pieces. A second drops it and copies that keyframe, and the log then records it.
The head has two copies throughout, but in different forms. If the compaction were given up meanwhile, as a retrying trainer or a rollback has it be today, two stores would delete the new keyframe and leave one copy.
So it needs a state in the log that bars giving up, and that `restore` and repair heed. That is a new way to lose the head, for disks that have less than the promised room, and where more room already helps.
