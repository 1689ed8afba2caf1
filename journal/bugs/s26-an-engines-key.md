# S26: an engine's key was on its command line, and could load other weights under a tag

**How it showed.** The manual's command put SGLang's key where every user of the host can read it. The key of a vLLM that you start was enough to learn the worker's token and load other weights under it. Its metrics and tokenizer needed no key. Found by a review of the documents.

**Cause.** The server told its token as its answer to "what do you hold?", and as its epoch. The reading routes were let through before the key was checked.

**Fix.** The server tells only a hash of the token, so another's load makes the worker's requests fail until it has loaded again. Only `/health` and `/ping` need no key. The manual and the tests give SGLang its key in a file, with `--config`.

**Test.** `test_the_key_cannot_load_other_weights_under_the_workers_token` and `test_without_the_key_only_its_health_can_be_read`.

**Cost.** The protocol between the worker and a vLLM that you start is now 2, so that server must be restarted with the upgrade.

**SGLang** told its label to whoever had its key, who could then load other weights under it. Our launcher now puts a door behind its check of the key (`sglang/door.py`).
The server takes only a hash of a label or of an adapter's name, a load drops the old label before it begins, and every other route that could change the model is shut.
The tests are `test_its_key_cannot_load_other_weights_under_a_tag`, `test_nor_can_it_by_a_load_that_fails_or_by_another_route` and `test_nor_can_it_put_another_adapter_under_the_name_of_a_versions`.
It costs one more call to the schedulers in each load, and `--grpc-port` and `--enable-custom-logit-processor` are refused.
