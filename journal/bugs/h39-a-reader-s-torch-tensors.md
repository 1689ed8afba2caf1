# H39: a running reader's `torch_tensors` kept a worker out of service

**Found by** an independent test of the workers.

**How it showed.** A reader stayed in a revoked pin's block, and the worker had no room for a version with other tensors.

**Cause.** The reader's thread unmapped only the shared mapping of a deleted buffer. The pin's private one lasted until the block ended.

**Fix.** Private mappings belong to their buffer's record, and that thread releases them with it. The worker had the same mistake: it kept its own mapping of a buffer that it had
had to unlink, and so waited 10 s in vain for that room.

**Tests.** `test_a_revoked_pin_s_tensors_keep_no_deleted_buffer`, `test_a_smaller_layout_beside_a_revoked_pin_waits_for_no_mapping_of_the_worker_s_own`.

**Cost.** None.

**Still open.** A reader that is paused in a pin ([H8](h8-paused-reader.md)), or that keeps `weights.path` open by itself.
A mapping of it now gets [a copy](w43-arrays-that-outlive-a-pin.md#a-mapping-that-the-program-made-by-itself), if there is room for one. A file that is merely open does not (`test_a_file_that_is_left_open_costs_the_worker_no_buffer`, expected to fail).

A reader also dies of SIGBUS if someone cuts its file short (K71, J30). Only a memfd can be sealed against that, and it has no name, so a restart could not take it up (U1). That was not built.
