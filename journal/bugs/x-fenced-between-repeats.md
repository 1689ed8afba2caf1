# A trainer that was fenced between the repeats of a resume was told to publish again

**How it showed.** A review of the promises found it. A rollback between two repeats raised `Uncertain` on every rank, with the advice to publish again. D3 promises `Fenced`.

**Cause.** D1 says that any other error than `Uncertain` means that nothing was published, and the call's first version was. So every failure of a repeat became `Uncertain`.

**Fix.** The error is both: `FencedMidway` inherits from the two. The callback doesn't count it among the failures that may pass.

**Test.** `test_a_rollback_between_the_repeats_fences_every_rank`.

**Cost.** None. A program that catches `Uncertain` first, and publishes again, gets a plain `Fenced` then, as before.
