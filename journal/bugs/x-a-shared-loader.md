# A loader's one connection was shared by processes and threads

**Found by** an independent test of `Attachment.loader`.

**How it showed.** Two children that were forked after the first load admitted 107 of 3,353 rollouts while their worker was cut off. And beside a frozen worker, six threads that called `check()` were refused after one to six timeouts.

**Cause.** The children shared their parent's socket, so a check could take the answer to another process's poll, which never has a refusal. Threads queued for that socket with no limit.

**Fix.** A forked child closes the socket that it has inherited, and makes its own. A thread waits for its turn for one timeout at most. The same scripts then admitted none of 4,563, and refused all six after one timeout.

**Tests.** `tests/worker/test_shared_loader.py`.

**Cost.** A check can still take two timeouts, one for its turn and one for the answer.

**What status doesn't cover.** The same test found that a replica's first host stays ready while another host's loader is dead, and that a restarted worker is ready before any loader has connected. No rollout is wrong, since every rank calls `check()`.
If a host told its replica of that as a refusal, the replica would also refuse the pin that a new loader needs. So the hosts pass it on in a field of its own, which only `/readyz` and the status read, and all of them now report it.
The restart is still open, with an expected failure in `tests/cluster/test_loader.py`. A fix needs a record on disk, and a way for an operator to clear it when the loaders are gone for good.
