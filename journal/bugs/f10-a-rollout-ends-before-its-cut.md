# F10: a test's rollout ended before its cut

Found by CI at 2edaa188.

**How it showed.** `test_a_rollout_with_a_grammar_a_penalty_or_a_servers_limit_ends_at_its_cut` failed now and then. Its first rollout ignored its grammar, and ended before the swap.

**Cause.** The test, and not the product. With a reasoning parser, vLLM applies a grammar only after `</think>`, and the prompt `hi` has none. The model's embedding had no seed, so it began
anywhere in its script. With 5 seeds of 60 it ended within 110 tokens. A plain vLLM with nothing of ours in it did the same: 14 tokens of the script for `hi`, and 1,400 `x` for `</think>`.

**A second cause,** found by running the file on one core. `test_swaps_change_nothing_in_a_rollout` had a rollout with no token before the swap. The tests take a request of 100 tokens as proof that the
others are running, but that request was sent first.

**Fix.** The embedding has a seed, and the prompt is `</think>`. The test now also demands that the whole text obeys the grammar, so it is stricter: before, it never cut a grammar at all.
The request of 100 tokens is sent once the worker has admitted the others, and the core's process is looked up before they begin.

Both tests then passed 20 times in a row, with the whole cluster on one core of a busy machine.

**Cost.** None.
