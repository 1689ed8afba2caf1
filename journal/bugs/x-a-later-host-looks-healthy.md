# A load balancer could not tell that a pipeline's later host takes no rollouts

**Found by** a review of the documents, two of which disagreed.

**How it showed.** With an engine, a later host passed both `/readyz` and `/health`, and gave every rollout a 503.

**Cause.** One check answered two questions: whether the host does its job, and whether it takes requests.

**Fix.** `/health`, which routers ask, now fails on a later host and names the first. `/readyz` still answers the first question, or a rolling restart would wait for that host for ever.

**Test.** `test_a_router_finds_only_the_first_host_healthy`.

**Cost.** A load balancer in front of pipelines must ask `/health`.
