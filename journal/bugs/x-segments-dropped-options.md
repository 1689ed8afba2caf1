# `segments` lost a rollout's ids, and ignored headers

With `include_reasoning=False`, rollouts from vLLM had no token ids, logprobs or tag. With `extra_headers={"X-Weights-Version": "1"}`, version 2 answered. Found by an independent test of the clients.

**Cause.** vLLM hides the ids along with the reasoning. And the options that OpenAI's client keeps out of a body went into it, where vLLM ignores them.

**Fix.** `segments` asks for the reasoning, and drops its text itself. A header that names a version becomes its field. Other headers, `extra_query` and `timeout` go to the client, and `Workers` refuses them.

**Test.** The last two of `tests/test_segments.py`.

**Cost.** The reasoning's text crosses the network.
