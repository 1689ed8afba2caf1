# J34 (H46): another process could take a pipeline's port while vLLM started

**How it showed.** A review of the journal found it, by reading. The start then fails, and a whole new one follows.

**Cause.** The worker picked the port by binding it and freeing it, long before vLLM listens there.

**Fix.** It keeps the port bound, with `SO_REUSEADDR` and without listening, for the server's life.

**Test.** `test_the_port_of_a_pipeline_is_kept_until_vllm_listens_there`.

**Cost.** One socket.
