# `status` dropped a cut-off worker whose namesake still ran

**How it showed.** Two hosts had the same short name. One was cut off, and its row vanished. Found by an independent test of the operator's tools.

**Cause.** A silent row was taken for a worker that had come back at another address.

**Fix.** Relays mark two rows of one name that have run at the same time, and save and copy that mark. Such rows go by name and address, and so does their goodbye.

**Tests.** `test_a_silent_worker_is_not_hidden_by_one_that_shares_its_name`.

**Cost.** One more field in a relay's rows.
