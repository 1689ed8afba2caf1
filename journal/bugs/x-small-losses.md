# Four things that were dropped or taken silently

A tester of clients and connectors suspected each from reading, and a test now shows it.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With `--enable-return-routed-experts`, vLLM's replies had no `routed_experts`. | Only its whole replies have them, and the worker streams. | The gate adds them to each choice's last chunk. | `test_a_choices_last_chunk_has_its_routed_experts` |
| Through SGLang, `completion_tokens_details` counted the reasoning of the first choice alone. | Each choice is asked for on its own. | It is summed. | `test_the_reasoning_of_every_choice_is_counted` |
| `publish FOLDER`, with an adapter beside the model, published the model without it merged. | The adapter's file was ignored, or taken for one more shard. | It is refused. | `test_a_folder_with_an_adapter_beside_its_model_is_not_published` |
| LoRA that was merged and then disabled was published as merged. | PEFT takes it out only at the next forward pass. | It is refused. | `test_lora_that_is_disabled_but_still_merged_is_refused` |

**Cost.** None was measured. The routed experts were tested against a stand-in, since vLLM's CPU build can't record them, and a choice that is cut has none.
