# Ranks that were each other's replicas published half of the experts

Under HSDP, only each node's first rank published, and workers served 2 experts of 4. Found by an independent test of the clients.

**Cause.** [The check of ranks](w40-one-rank-alone.md) only counted them. A rank offers no tensor for an expert that lies elsewhere, so no gap showed.

**Fix.** An offer names those tensors, and rank 0 refuses any that nobody holds.

**Test.** `test_ranks_that_all_have_the_same_experts_are_refused`.

**Cost.** Each rank sends those names with its first offer. Not measured.
