# A swap turned a rollout's reasoning into its answer

**How it showed.** With vLLM's reasoning parser, a chat that never left its reasoning had an empty `text`. Cut by a swap, its `text` was the last 1,826 letters
of the reasoning. Found by a tester of the engines.

**Cause.** The engine parses only the first segment. The others are completions, and `segments` took all of their text for the answer.

**Fix.** A segment has `reasoning` beside `text`. If the first was cut before its answer began, the others are parted at `reasoning_end`. If the rollout stops and that
mark never came, nothing tells an answer from none, so it ends with `abort`. Without token ids, a chat that has reasoned is not continued, since its text lacks the reasoning.

**Test.** `test_a_cut_does_not_turn_reasoning_into_the_answer`.

**Cost.** A model that doesn't end its reasoning with `</think>` needs the option. A rollout that is cut just after that mark and before its answer ends with
`abort`, or, if it runs to `max_tokens`, has its unfinished answer in `reasoning`.

**Trying to break it.** A swap cut twenty sampled chats through vLLM's `deepseek_r1` parser, some before the mark and some after it. In each,
`reasoning` and `text` were just what the ids spell on either side of it. With `include_reasoning: false` no reasoning came out as text. Other parsers
were not tried.
