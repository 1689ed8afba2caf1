# Takeovers, and rollouts for a trainer

**Takeovers.** A second publisher opened without a word, and the first learned only that "another" had come. Each fence now has a key in etcd that
names its holder. It is written in the transactions that take the fence and commit, so a publish makes no more requests. Opening costs one read, and closing one write.
Two options were weighed and not built. A heartbeat can't tell a crash from a live trainer without making each restart wait. A field in the log's state would
have changed its format and gone to every worker. A key for each fence, and not one for all, lets a publisher read its predecessor after it has taken over, so two that open at once miss nothing.

**Rollouts.** A recipe for TRL had to find workers that no file lists, set up TLS, ask for the right version and try again after a refusal. That is now `Workers`.
It reads the relays' registries, which a trainer could already do. A preempted host closes no connection, and a timeout would cut long rollouts, so a request is given up when the relays stop hearing its worker.
TRL 1.21's docstring says that `rollout_func` gets prompts without repeats. It is run with one completion for each prompt that it is given, which is what its trainer accepts.
