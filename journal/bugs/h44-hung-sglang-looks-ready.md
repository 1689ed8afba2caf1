# H44: an SGLang whose scheduler hung looked ready

**How it showed.** Requests hung until SGLang's own watchdog fired, and the worker took more. Found by a review of the documents.

**Cause.** The worker asked only `/model_info`, which the API process answers alone.

**Fix.** It also keeps one call to `/server_info` open, which the schedulers answer between steps. A hook sends that answer by way of the detokenizer, so its hang shows too. As with vLLM, it refuses new requests after 15 s of silence, and fails the running ones after `step_timeout_s`.

**Test.** `test_a_process_that_hangs_does_not_pass_for_ready`.

**Cost.** One such call a second. A server whose steps take over a minute needs a higher `step_timeout_s`.

**Left.** Neither a pipeline's frozen rank nor a core that freezes in a drain is noticed sooner than before.

**A first try** of the hook killed a server with several detokenizers, whose router needs an id in each message. An independent test of the fix found it. Each answer now has a random one, and a server of `test_rotary_settings_that_sglang_would_mistake_are_the_trainers` has two.
