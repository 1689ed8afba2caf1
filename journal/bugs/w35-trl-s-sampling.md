# Rollouts were not sampled as TRL had asked (W35, K22)

7 of 8 completions ran past the end of turn. vLLM ignored `suppress_tokens`. A seed made a whole group the same. TRL got a whole prompt of which the worker had read 16 tokens. Found by an independent test of a TRL user's work.

**Cause.** `WorkerRollouts` sent `generation_kwargs` unread, and never TRL's end tokens. `Workers` sent one seed with every prompt.

**Fix.** transformers' names are translated, and unknown ones refused. A worker refuses the other engine's own fields, which its engine would ignore. TRL's end tokens and its bar on the image token are sent. Seeds come from the rank, step, call and place. TRL gets the prompt that the worker read. Off a temperature of 1 it gets no logprobs, since it would compare them with its own from after the temperature (K22).

**Test.** `tests/engines/test_trl.py`, which compares greedy tokens with TRL's own, and `test_neither_engine_is_sent_the_other_s_options_to_ignore`.

**Cost.** Options that were ignored now raise. A suppressed token gets a bias of -100, and not minus infinity. Nothing corrects for FP8 or skipped steps, as before.
