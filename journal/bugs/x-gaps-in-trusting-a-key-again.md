# Four gaps in retiring a key, and in trusting it again

**Found by** a review of [the fix for `retire` beside an empty log](x-retire-on-an-empty-log.md). Each was then reproduced, the last on a real cluster.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `rotate trust` dropped a retired key that had been trusted again, so its versions were refused once more. | It wrote `trainer.pub` from the generations alone. | It keeps such keys. Only `retire`, which checks the versions first, drops them. | `test_only_retire_drops_a_key_that_was_trusted_again` |
| With such a key, the trainer's keys had another tag than every other role's. By reading, `wait` with those keys would blame every node. | The tag paired authorities with keys from the oldest on, and that key has no authority. | It pairs them from the newest. | `test_a_key_that_is_trusted_again_leaves_all_roles_at_one_stage` |
| A refusal did not point to `retired-trainer.pub`, and the manual's steps left out `machines/`. | | The refusal names the file, and the manual has `init --update`. | `test_a_key_that_was_retired_too_soon_can_be_trusted_again`, `test_an_update_brings_a_key_…` |
| `retire` went on beside a wrong log if the relays and workers had restarted, or that log had gone further than theirs. | It compared only the version that each node has now. | It also refuses while a node says that the log has gone backwards, or has been begun anew. | `test_no_key_is_retired_while_the_log_is_missing_too` |

The last goes by the words of a node's reason, which the test ties to the real nodes. A field of its own would have changed the protocol.
A node that is down still tells nothing, which is why the retired keys are kept.

**Judged, and left.** A key that is trusted again also shifts the count by which a store with no head to compare with refuses an older trainer's key, so that it is more lenient. Counting from the newest would refuse good publishes while `trust/` is half copied. `retire` still checks every recent version.

**Cost.** A worker that refuses the log for a folder of its own that is out of date holds up `retire` until it is mended or stopped, or `--force` is given.
