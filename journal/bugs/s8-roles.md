# S8: a worker took another region's relay for a peer, and could watch a store

**How it showed.** Found by the review of security. A `Hello` that named a relay made a worker subscribe to it.

**Cause.** A client takes the role that it demands from the address. And every role could read every node's `/status` and `/metrics`.

**Fix.** A peer's address must not be that of another role. A store refuses a worker those two routes.

**Tests.** `test_a_node_of_another_role_is_not_taken_for_a_peer`, and the table in `tests/security/test_access.py`, which is now stricter.

**Cost.** None. A worker still gets a store's `/healthz` and `/readyz`.

**Trying to break it.** A tester reran its script and its test, and found no way round by reading.
