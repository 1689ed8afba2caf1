# Named chat templates and `hf_quant_config.json` were left behind

**How it showed.** A tester of the engines suspected both. `publish(files=)` dropped them without a word. vLLM takes the template called `tool_use` for a chat
with tools, so it made another prompt than the trainer would. And in SGLang's folder, `hf_quant_config.json` makes the server quantize, which
the worker didn't see. These effects were read from the engines' code. What was run shows that the files were dropped, and the versions accepted.

**Cause.** A version's files could have no folder, and our list of them lacked those of a quantization.

**Fix.** Both travel with a version, and so count when SGLang's folder is compared. A version without files is refused if that folder says it is quantized
and it isn't, or if one of its tensors is wider than the folder's quantized one.

**Tests.** `test_named_chat_templates_and_a_quantization_are_taken`, `test_small_files.py`, and
`test_plain_weights_are_refused_if_sglang_s_folder_says_they_are_quantized`.

**Cost.** The format allows one folder, `additional_chat_templates/`. Older nodes reject a version that uses it, so upgrade them before the trainer.

**Trying to break it.** None of a tester's 20 names escaped the folder. A named template with a space in its name now fails the publish, with an error that says
which names are allowed.
