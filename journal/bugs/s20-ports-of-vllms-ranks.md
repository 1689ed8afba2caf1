# S20: whoever reached the ports of vLLM's ranks could run code on the host

**How it showed.** The manual said so of a pipeline, and said nothing of one host. Found by a review of the documents.

**Cause.** The ranks exchange pickles with no authentication, and listen wherever the host's name resolves to.

**Fix.** On one host, the worker puts them on loopback. For a pipeline there is only a stopgap: it doesn't start without `private_network = true`.

**Test.** `test_its_ranks_listen_only_on_loopback` and `test_a_pipeline_needs_a_private_network`.

**Cost.** A pipeline needs one more option.

**Still open.** Traffic between a pipeline's hosts is not authenticated. Gloo, NCCL, torch's store and ZeroMQ each pick their own ports, so no proxy of ours can stand between them. It would take a network namespace and a tunnel, and so privileges that a worker lacks. That was not built.
`test_a_pipeline_is_safe_on_a_network_that_others_reach` is expected to fail. It shows the stopgap's refusal, and starts no vLLM.
