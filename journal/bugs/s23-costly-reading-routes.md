# S23: one request held up a worker's rollouts, or took gigabytes of its memory

**How it showed.** After one `/derender` of 1,000 replies, no rollout was answered for minutes, though its client had gone. One `/render` of 255 kB made the worker grow by 2.5 GB. Found by an independent test of the guards.

**Cause.** vLLM decodes a whole batch at one go, on the thread that tokenizes all prompts. `/render` repeats the options for each prompt, and the worker read replies with no limit.

**Fix.** The worker sends a batch to `/derender` one reply at a time, so others get their turn and a hang-up ends it. One reply may have 262,144 tokens. The options times the prompts of `/render` may take 16 MiB. A reading route's reply may have 256 MiB and 8 million values (`vllm/limits.py`).

**Test.** `test_rendering_and_decoding_are_bounded`.

**Cost.** One call to vLLM for each reply in a batch.

**Left.** One reply of bytes that end no character, or megabytes of text for `/tokenize`, can still keep that thread busy for tens of seconds. Replies don't count towards the gateway's room.
