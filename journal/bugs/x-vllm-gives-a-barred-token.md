# vLLM gave a token that the request had barred

**How it showed.** If `min_tokens` or `bad_words` left none of `allowed_token_ids`, the reply had token 0. Found by an independent test of the clients.

**Cause.** vLLM's sampler picks one even if every logit is -inf, and the model's own logprobs don't show that.

**Fix.** A request that leaves no first token is a 400, and so is one whose reply has a token that is not allowed (`vllm/generations.py`).

**Test.** `test_options_that_bar_every_token_give_none`.

**Cost.** One look-up for each token of such a request.

**Left.** If token 0 is itself allowed, and only bad words of several tokens bar it and all the others, it passes.
