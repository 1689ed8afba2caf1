# One request to vLLM falsified the others' top logprobs

Found by a tester of the engines. While a request with `logprob_token_ids` was in the batch, other clients' `top_logprobs` were their sampled token and token 0 at -9999.

**Cause.** vLLM's sampler replaces the top logprobs of the whole batch with those of the ids that were asked for.

**Fix.** That option gets a 400, which is also the cost. Test: `test_no_request_may_take_the_top_logprobs_of_its_neighbours`.

**Trying to break it.** Its finder's script passes. Nobody else has tried.
