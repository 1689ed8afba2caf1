# S21, W49: one small request killed vLLM, and one empty prompt SGLang

**How it showed.** `/generate` with `skip_clone` and `extra_args` 900 deep killed vLLM's core. On SGLang, `["hello", ""]` killed the scheduler, or got tokens for a prompt that had none. Found by independent tests of the guards and of the engines.

**Cause.** `sampling_params` is vLLM's inner class, and every field of it was passed on. Nothing limited a body's depth. SGLang refuses only some spellings of an empty prompt.

**Fix.** The gateway takes bodies up to 128 deep. Of `sampling_params`, only listed options reach vLLM: the inner fields that `/render` gives out are dropped, and any other is a 400. On SGLang each text and chat is first tokenized by the server, and a prompt with no token is a 400 on every route.

**Test.** `test_a_body_that_is_too_deep_to_pickle_is_refused`, `test_only_users_options_reach_its_core` and `test_an_empty_prompt_is_rejected_and_harms_nothing`.

**Cost.** SGLang tokenizes a text or a chat twice.
