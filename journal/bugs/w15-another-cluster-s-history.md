# `log` and `explain` answered for another cluster (W15)

With a `cluster.toml` whose addresses had passed to another cluster, both commands showed that one's versions and exited with 0.
The monitor's page had the same history. Found by the review of the publisher.

**Cause.** Neither the request for a node's history nor its reply named a cluster.

**Fix.** The request names it, and a store or a relay of another cluster refuses. With no history and no readable log, the commands fail
with the log's error, which gives both names.

**Test.** `test_a_wrong_cluster_name_is_refused_with_both_names`. **Cost.** One optional parameter in a request.

**Trying to break it.** A tester read the change and saw no fault, but did not attack it on a running system.
