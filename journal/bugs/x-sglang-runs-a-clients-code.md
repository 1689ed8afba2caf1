# A rollout client could run code in SGLang

**How it showed.** With `--enable-custom-logit-processor`, a request's `custom_logit_processor` ran in the process that holds the weights. Found by an independent test of the clients.

**Cause.** The field is a pickle, and the worker passed it on.

**Fix.** It is a 400.

**Test.** `test_a_client_cannot_send_sglang_code`.

**Cost.** Thinking budgets that are built on that field don't work through a worker.
