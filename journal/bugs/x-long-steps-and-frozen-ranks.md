# vLLM's long steps were taken for hangs, and two kinds of freeze were told late

**Found by** reading, as what [H15](h15-vllm.md) and [H44](h44-hung-sglang-looks-ready.md) had left.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A sound step of over 15 s made the worker refuse. | The core answers only between steps. | A thread in each rank notes when the one that steps has moved to another call (`vllm/stepping.py`). | `test_a_long_step_is_not_taken_for_a_hang` |
| A core that froze in a drain was told after 30 s. | Nobody asked about stalls once the load had begun. | The worker asks for as long as the load waits for the last step. | `test_a_core_that_froze_in_the_drain_is_told_while_the_load_waits`, `test_an_engine_that_stalls_in_a_load_gets_no_more_requests` |
| A pipeline's frozen rank held requests for 60 s. | A sound rank misses its heartbeats too, while a call holds Python's lock. | One that is silent and uses no processor is given up after 15 s. | `test_a_frozen_rank_is_found_long_before_one_that_is_only_too_busy_to_beat` |

Those tests have stand-ins for vLLM's processes. No real step of over 15 s was run.

**Not taken.** Processor time as the sign of a step's progress. A rank that waits for a hung GPU or a frozen peer may spin.

**Cost.** Each rank walks one stack five times a second, which was not measured.

**What is left.** A call that will return after 16 s and one that never will look the same for 15. The first host's wait for a later stage is such a call, and that stage's progress is not passed on. After `step_timeout_s`, a step still counts as hung even if it moves.
