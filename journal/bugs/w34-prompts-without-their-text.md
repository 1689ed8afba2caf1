# Chats lost their text on the way to the model (W34)

With SmolVLM, the workers answered `User: <end_of_utterance>`, and TRL trained on it. The transformers engine lost the text under the same template. Found by an independent test of a TRL user's work.

**Cause.** `WorkerRollouts` had its own copy of TRL's tokenizing, which didn't turn strings into parts. The engine always turned parts into a string.

**Fix.** `WorkerRollouts` calls TRL's `_tokenize_prompts`. That is private, but any copy of it drifts, and a rename fails loudly. The engine tries the template on a marked copy of the chat in each form, and takes the form that shows the most texts, or the given one in a tie. Reading the template's syntax, as vLLM does, would miss one that treats roles differently.

**Test.** `test_a_vision_model_s_prompts_keep_their_text_and_its_image_token_is_barred`, `test_a_template_that_reads_only_parts_gets_a_chat_s_text`.

**Cost.** Three more renderings for each chat on the transformers engine, not measured. A template that reads parts now joins them its own way.
