# A chat through SGLang lacked logprobs

**How it showed.** A chat that wasn't streamed had 5 logprobs for 6 tokens, where SGLang's own reply had all
6. Found by a tester of the engines.

**Cause.** Every request is streamed from the engine, and SGLang's chat stream leaves out any step that has no text.

**Fix.** A chat that wants logprobs is run as a completion of its tokens, where that is the same thing, and is
otherwise asked for whole. By reading, two more things made such a completion differ from its chat: it ignored
the defaults in `generation_config.json`, which it now takes, and it lost any image, for which it is now refused.

**Test.** `test_a_chat_has_every_logprob`.

**Cost.** A chat that must be asked for whole comes all at once, and returns no tokens if SGLang dies. [At a swap it does](x-sglang-tool-calls.md).

**Trying to break it.** A tester read the change and saw no fault, but did not attack it on a running system.
