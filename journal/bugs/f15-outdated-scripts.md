# F15: eight old scripts no longer ran

A review found that eight of the scripts which first showed a bug fail on today's interfaces. Each bug still has a test in the project. Where a script was easy to port, we ran that too.

| Bug | Why its script fails | Its port | The project's test |
|---|---|---|---|
| W6 | SGLang needs our launcher | not made | `test_a_replaced_folder_needs_a_restart` |
| W8 | Several ranks need `step=` | not made | `test_tensor_parallel_shards_that_are_plain_tensors_are_refused` |
| W12 | The same | not made | `test_torchrun_ranks_give_the_hashes_of_one_process` |
| W13 | The callback doesn't cast by default | passes | `test_a_best_step_that_was_never_saved_labels_nothing` |
| S1, twice | A constant has moved | both pass | `tests/transfer/test_limits.py`, `test_a_stalled_worker_is_fetched_only_the_pieces_that_exist` |
| S2 | The same | passes | `test_a_source_cannot_pass_the_limit_on_announcements_by_enlarging_old_ones` |
| S3 | The same | its control fails | `test_only_a_store_is_believed_about_a_pending_version` |

The ports under S prove little, as they speak an older transport, and may be turned away before their attack. Those bugs' tests run the parts in one process, where the scripts ran whole nodes.
