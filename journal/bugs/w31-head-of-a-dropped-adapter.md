# W31: a vLLM that you start kept the head of an adapter that had gone

**How it showed.** After a version with LoRA on `lm_head` came one with no adapter, and 9 of 9 replies were not that version's. Found by an independent test of the engines.

**Cause.** The old adapter was removed only to make room for a new one, and removing it only marks its slot as free. On a CPU the head takes the slot -1, which means no adapter, for the last slot.

**Fix.** Each load removes every adapter and zeroes every slot of every layer, also those that `--lora-modules` has filled.

**Test.** `test_a_users_server_keeps_nothing_of_an_adapter_that_has_gone`.

**Cost.** A load writes the slots once more.
