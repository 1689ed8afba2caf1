# `Workers` took rollouts from another cluster's worker

**Found by** an independent test of the clients.

**How it showed.** Of two clusters without keys, one's worker died and the other's got its address. 768 of 3,072 rollouts then came from the wrong weights, under the expected version and run.

**Cause.** A request named no cluster, and any answer to `/healthz` kept the address in use.

**Fix.** `Workers` names its cluster in a header. A node of another one answers 421, also to that probe. Clients that send no such header are served as before, and only keys protect them.

**Test.** `test_a_worker_gives_no_rollout_to_another_cluster_s_trainer`.

**Cost.** One header.
