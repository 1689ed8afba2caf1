# S5: one request killed SGLang, or had vLLM killed

**How it showed.** A token id in quotes, or a `top_k` of 2^40, killed SGLang, and a `stop_regex` stalled it. 16 MB
of `bad_words` silenced vLLM until the worker killed it. Found by the reviews of the worker and of security.

**Cause.** Only numbers were checked, and SGLang turns strings into numbers. vLLM tokenizes `bad_words` on its
event loop, and nothing but the gateway's 32 MiB limited them.

**Fix.** The options that SGLang puts into tensors are parsed strictly, with bounds, and `stop_regex` is refused.
So is `rid`: by its source, SGLang aborts every request whose id begins with that of one that is hung up on.
For both servers, all options but the prompt and lists of ids may have 256 KiB together.

**Tests.** `test_numbers_that_are_huge_or_in_quotes_cannot_kill_it` and
`test_a_request_cannot_silence_it_with_long_options`.

**Cost.** No `stop_regex` or `rid` through SGLang, and no schema or grammar of over 256 KiB.

**Trying to break it.** A tester read the change and saw no fault, but did not attack it on a running system.
