# A busy vLLM was taken for dead

**How it showed.** One chat with tools, `n` = 31 and 20 logprobs for each of 2,000 tokens made the worker log that the engine had lost its version, and cut everyone's
rollouts. Found by a tester of the engines.

**Cause.** The worker took 10 s of silence for death. By vLLM's code, its API process makes events of all that came during the last turn of its event loop, in one turn. When
the core is the quicker, as with a tiny model, the turns grow.

**Fix.** The gate lets one stream go on for each turn. That was enough for this chat, but not for a longer one on a crowded machine, as a single event has no limit. So while the
API process's main thread is using the processor, its last answer stands for up to `step_timeout_s`, and new requests are refused once it has been silent for a quarter of that. No tag rests on that
answer: the gate checks each request's token.

**Tests.** `test_streams_with_a_backlog_leave_vllm_s_event_loop_free_to_answer` and `test_a_silent_vllm_is_given_up_only_if_it_is_idle_or_takes_too_long`.

**Cost.** An API process that spins for ever is replaced after `step_timeout_s`, and not after 10 s. Each event takes a turn or two of vLLM's loop, which was not measured.
Such a chat still slows the others: one of 4 tokens beside it took up to 19 s.

**Trying to break it.** A request that kept the process busy for 25 s cut nothing, except in the first second after a swap, when the last answer was still the old load's.
A load now counts as an answer: `test_a_vllm_that_is_busy_right_after_a_load_holds_that_load`.
