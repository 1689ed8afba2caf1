# A vLLM that died in a load was not replaced for 600 s

**How it showed.** Its core or a rank was killed just before a load, or in it. The worker said that it was loading until `load_timeout_s`. Found by a tester of
clients and connectors.

**Cause.** vLLM never answers a call that waits for a dead core, and the worker watches the server only between loads.

**Fix.** The gate fails a load as soon as vLLM knows of the death. The worker then replaces the server.

**Test.** `test_a_load_fails_when_vllm_s_core_dies_without_answering`.

**Cost.** None.

**Trying to break it.** A tester checked only that its test fails without the fix.
