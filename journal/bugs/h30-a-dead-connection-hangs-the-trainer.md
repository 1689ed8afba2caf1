# H30: a worker's quick reboot hung the trainer

Found by an independent test of a lab's use.

**How it showed.** A worker's host was reset in mid-rollout, and was back within 15 s. `Workers.generate` never returned, whatever its `patience_s`.

**Cause.** A rollout was given up only when the relays had lost its worker, and they heard the new process. Nothing watched the connection itself. A firewall that forgets a connection, or a cut between only the
trainer and the worker, did the same.

**Fix.** Each connection sends TCP probes, and ends after 15 s with no acknowledgement. The 15 s for connecting now cover the name and the handshake too. A limit on the request's time would have cut long rollouts.

**Test.** `test_a_rollout_whose_connection_died_without_a_word_starts_again`.

**Cost.** One probe in 8 s on each idle connection. A cut of over 15 s between the trainer and a worker starts its rollouts again.
