# H12: the callback stopped a run that trains without it

**How it showed.** `train` raised "GenerationConfig is invalid" for a checkpoint that has a temperature
but no `do_sample`. Found by the review of the publisher.

**Cause.** The callback wrote the small files with `save_pretrained`, which is stricter than loading.

**Fix.** Both configurations are written with `to_json_file`, as they are.

**Test.** `test_settings_that_transformers_would_not_save_stop_nothing`.

**Cost.** None.

**Trying to break it.** The callback's files build for 226 architectures.
