# Two tests that raced with the node they watched

**Found by** CI, in two runs of the same commit. Each run failed one of them.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `test_the_real_log_outlasts_one_that_went_further_on_a_wrong_data_root` | The member's log lacked "the others have begun a new one". | The test took "etcd waits to hear from" for the member's decision, and read the log at once. That line comes before the decision. | It waits for the line that it wants. |
| `test_a_worker_whose_shared_memory_is_emptied_gives_pins_again` | `FileNotFoundError` in the test's own deletion. | The worker noticed the first deleted file, and removed a `.pins` file that the test had listed. | It deletes as `rm -rf` does. |

Neither was a fault of the product, and no limit, timing, workload or assertion changed.

**A failed attempt.** We first made every restart in the first test wait for a line after "etcd waits to hear from". Both cases then failed.
The likely reason is that the second member rightly waits there until the third is put right.

A third test that failed in CI had found [a real race](x-a-signal-counted-twice.md).
