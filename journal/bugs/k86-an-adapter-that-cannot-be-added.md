# K86 (H45): an adapter that vLLM can't add to its base failed only as it loaded

**How it showed.** The worker then refused rollouts, where it could have served the older version. Found by a review of the documents.

**Cause.** Only the ranks looked for a weight that is tied or quantized.

**Fix.** The worker looks for the usual cases beforehand, by `config.json` and the tensors' names.

**Test.** `test_one_that_cannot_be_added_is_refused_before_a_load`.

**Cost.** None.

**Left.** If only a load shows that vLLM has no place for the adapter, that first load still fails. So does one with a new configuration whose values vLLM can't hold (H25): telling that beforehand takes a second model, for which a device has no room. That was not tried.
