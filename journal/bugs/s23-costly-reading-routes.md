# S23: one request held up a worker's rollouts, or took gigabytes of its memory

**How it showed.** After one `/derender` of 1,000 replies, no rollout was answered for minutes, though its client had gone. One `/render` of 255 kB made the worker grow by 2.5 GB. Found by an independent test of the guards.

**Cause.** vLLM decodes a whole batch at one go, on the thread that tokenizes all prompts. `/render` repeats the options for each prompt, and the worker read replies with no limit.

**Fix.** The worker sends a batch to `/derender` one reply at a time, so others get their turn and a hang-up ends it. One reply may have 262,144 tokens. The options times the prompts of `/render` may take 16 MiB. A reading route's reply may have 256 MiB and 8 million values (`vllm/limits.py`).

**Test.** `test_rendering_and_decoding_are_bounded`.

**Cost.** One call to vLLM for each reply in a batch.

**One long call** could still keep that thread busy: bytes that end no character for `/derender`, or megabytes for `/tokenize`. The reading routes, and requests of over 1 MiB, now have threads of their own (`vllm/queues.py`, `test_a_long_decoding_holds_up_no_rollout`).

**Logprobs of prompts.** An independent test of the clients sent 2,000 tokens with `n` = 64 and 20 `prompt_logprobs`. vLLM wrote those on its event loop for over a minute, and was replaced. A completion may now have 1,048,576 of them (`test_prompt_logprobs_are_bounded`).

**Left.** By projection, a request at that limit holds the loop for 25 s. Large reading calls wait for each other, the decodings of `segments` among them. Replies don't count towards the gateway's room.
