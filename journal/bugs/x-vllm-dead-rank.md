# A worker stayed ready after one of vLLM's ranks had died

**How it showed.** With two ranks, `/readyz` said 200 for 9.5 s after one was killed, and requests hung until then. Found by a tester of clients and connectors.

**Cause.** vLLM first stops the other ranks, which are stuck in a collective, and only then tells its API process.

**Fix.** At the first load the gate asks the ranks for their process ids, and from then on looks at those on its host whenever the worker asks for its health.

**Test.** `test_a_ranks_death_is_told_before_vllm_knows_of_it`.

**Cost.** A read of `/proc` for each rank each second.

**Trying to break it.** With one rank, its death was noticed in 0.9 s. Several ranks were not tried again.
