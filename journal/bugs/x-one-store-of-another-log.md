# One store with another log's data stopped publishing

**How it showed.** It was a lead from reading the code. On real processes, one store was given the mark of an earlier cluster of the same name, as a wrong `--data-root` may give it. `publish` then raised `BadLog`, though the other two were sound.

**Cause.** One store's word that the log has gone back ends a call, on purpose: it may be the only one in reach that saw the lost commit. "This is not my log" was the same error.
A sound store that took its second opinion from that store refused its own reads for the same reason.

**Fix.** That answer is now `OtherLog`, a kind of `BadLog`. It counts as that store's failure, and is raised only if too few others agree. No second opinion is taken from a store of another log.

**Test.** `test_the_other_two_go_on_without_it`.

**Cost.** If it is the two that have the wrong root, the third no longer ends a publish on their log, as it did whenever it answered first. It still keeps its versions, and keeps empty stores from counting.
