# S5: one long prompt stopped the transformers engine

**How it showed.** A prompt of 12 MB held up a swap and every other client for 76 s, and took 5 GB. So did 1,000 prompts that were each too long, after their
client had gone. Found by the reviews of the worker and of security.

**Cause.** All of a request's prompts were encoded before any length was checked, in one job on the thread that also generates and loads.

**Fix.** A prompt or a chat of over 16 bytes for each token of the context is refused unread. The others are encoded and checked one at a time, and only one
is ever queued on the thread. So steps and loads come between them, and a request that is cut or abandoned stops at once.

**Test.** `test_a_prompt_that_is_too_long_costs_little_and_ends_its_request`.

**Cost.** A prompt that would have fitted with tokens of over 16 bytes on average is now a 400. Each prompt waits for one step of the running batch, which was not measured.

**Trying to break it.** A prompt and a chat of 12 MB, 1,000 prompts that were each too long, 4 million ids or stop ids, and 400,000 biases held up
another client for 0.8 s at most. But prompts that fit are served in the order they came: one request with 100 of 2,000 tokens made another client
wait 23 s. No swap was made meanwhile. Now requests take turns, a prompt each, and the running batch makes a token after each prompt
(`test_a_request_of_many_prompts_takes_turns_with_others`). So a batch fills more slowly, by one step for each prompt, which was not measured.

A tester of the engines read the change by which requests take turns, and ran nothing against it.
