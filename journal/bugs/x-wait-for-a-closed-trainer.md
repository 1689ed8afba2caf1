# `wait` waited for a trainer that had closed

**How it showed.** In an independent test of the operator's tools, `wait --timeout=60` failed after each of three moves of a server. It said that the trainer might still be running on the old file, though that had closed.

**Cause.** It went only by the head's age, and took a trainer for gone after 5 minutes.

**Fix.** It asks the stores whether the publisher that holds the fence has closed, which etcd records.

**Test.** `test_it_is_waited_for_only_until_it_has_closed`.

**Cost.** While `wait` runs, each store reads etcd twice more for each of its looks. A script that opens a publisher for each version is no longer waited for between them.
