# vLLM gave a token that the request had barred

**How it showed.** If `min_tokens` or `bad_words` left none of `allowed_token_ids`, the reply had token 0. Found by an independent test of the clients.

**Cause.** vLLM's sampler picks one even if every logit is -inf, and the model's own logprobs don't show that.

**Fix.** A request that leaves no first token is a 400, and so is one whose reply has a token that is not allowed (`vllm/generations.py`).

**Test.** `test_options_that_bar_every_token_give_none`.

**Cost.** A few look-ups for each token of such a request, and its bad words are tokenized twice.

**A second fix.** At first token 0 passed if it was itself allowed, and only a bad word of several tokens barred it. So it did if a grammar had barred the others. Each choice's tokens are now followed (`vllm/barred.py`).
