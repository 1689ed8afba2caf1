# H31: `Workers` never used a replica that is split by pattern

**Found by** an independent test of the record of clients' requests.

**How it showed.** `Workers.generate` raised `Unavailable` beside a replica of two `--tensors` hosts that answered plain requests.

**Cause.** The balancer knew a first host by a part that starts with `1/`. So did the waves of restarts, which put all such replicas in the first.

**Fix.** A worker's report says whether it is its replica's first host, and both go by that.

**Tests.** `test_a_trainer_asks_the_first_host_however_the_replica_is_split`, `test_nobody_waits_for_a_newcomer_or_a_later_stage`.

**Cost.** One more field in each report, and in `status --json`.
