# A model's own code wrote into the verified buffer

**How it showed.** As transformers built a Youtu-LLM that has a `pad_token_id`, it zeroed a row of the embedding. Sound pins had that row until the scrub
called it rot, and the engine generated from it. Found by a tester of the engines.

**Cause.** An engine was given the worker's own writable mapping.

**Fix.** `Load.data` is now a private mapping of the buffer: a page that an engine writes becomes its own copy. The worker drops those copies before each check
and load, so that they hide no later version. The transformers engine drops them again once it has built a model, and so has the trainer's bits.

**Tests.** `test_what_an_engine_writes_reaches_neither_a_reader_nor_a_later_version` and
`test_a_model_that_zeroes_its_padding_row_as_it_is_built_keeps_the_trainers`.

**Cost.** After each load, an engine that maps its buffer faults its pages in again, which was not measured. Those pages count twice in the worker's RSS,
though they take memory once.

**Trying to break it.** With a wider `dtype`, a tester got the zeroed row again, in transformers' own copy of the embedding. The engine now makes those copies
itself, and fills them again after the build. That costs a second pass, and more memory for a moment where transformers joins experts. The test has that case too.
In BF16, the same model had given the trainer's tokens on two versions in a row.
