# H40: planned work dropped rollouts

**Found by** an independent test of the workers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `rotate switch` failed a replica's running rollouts. | A connection with old keys ends when it is idle, and the first host took that for a lost host. | The later host opens another before it closes the old one. An order tells it if the new keys are the first host's. | `test_new_keys_cost_a_replica_none_of_its_hosts` |
| A later host that was told to stop exited before an admitted rollout had reached it. | It waited only for its own pins, or with an engine for that engine's requests. | It asks the first host to answer once it has no rollout of either kind (`/replica/idle`). | `test_a_host_that_is_told_to_stop_waits_for_a_stage_that_has_yet_to_begin` |
| SIGUSR1 to both `run` and its worker cut the drain. | That signal had a handler of its own, which didn't count. | `run` passes it on as SIGRTMAX, and `run_node` counts every signal to stop. | `test_a_signal_that_comes_both_directly_and_through_run_counts_once` |

**Cost.** A later host's stop now lasts as long as any pin on the first host, up to `stop_timeout_s`, and the replica refuses meanwhile.
