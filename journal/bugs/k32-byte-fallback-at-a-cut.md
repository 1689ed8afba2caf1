# K32 (W50): with byte fallback, a cut rollout's text differed from the uncut one's

**How it showed.** In 56 of 266 random replies with invalid bytes, vLLM's own text lacked them, and sometimes a space. Found by an independent test of the replies.

**Cause.** An invalid byte makes U+FFFD of the whole run of bytes before it. If some of those have been given out as a character, vLLM starts its stream of text again, and loses what that was holding back. Its `/derender` goes on.

**Fix.** For a tokenizer with byte fallback, the API server gets a stream that goes on as `/derender` does (`vllm/byte_fallback.py`).

**Test.** `test_an_uncut_text_has_the_invalid_bytes_that_a_cut_ones_has`, on vLLM's own two detokenizers.

**Cost.** For such tokenizers, two calls from Python for each token, where there was one.

**Not taken.** vLLM's slow detokenizer for these models: by reading, it skips other special tokens, and loses a reply's first space after several of them.
