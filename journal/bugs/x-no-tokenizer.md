# A version without a tokenizer was served with an empty one

**How it showed.** With only the files that `model.save_pretrained` writes, the transformers engine answered
200 with no text, and blamed the client for every prompt of text. Found by a tester of the engines.

**Cause.** transformers 5 makes an empty tokenizer of such a folder, with no error. The vLLM engine looked
for one only if it had a version loaded already.

**Fix.** Both engines refuse a `config.json` that has no tokenizer beside it, in `check` and in `load`.

**Tests.** `test_a_version_without_a_tokenizer_is_refused` and
`test_a_first_version_without_a_tokenizer_is_refused`.

**Cost.** Such a version no longer serves even prompts of token ids, unless vLLM has `--skip-tokenizer-init`.

**Trying to break it.** A tester had a model refused whose tokenizer works on bytes, and so has no vocabulary file. transformers' four such tokenizers
are now known by the class in `tokenizer_config.json`. Test: `test_a_byte_level_tokenizer_needs_no_vocabulary`.
