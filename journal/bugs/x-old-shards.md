# A folder's old shards were published in place of its new weights

With new weights written as `model.safetensors` into a sharded model's folder, `publish`, `hash` and `diff` took the old shards, though
transformers loads the single file. Found by a tester of the operator's tools.

**Cause.** An index won without a word. **Fix.** Either may be the stale one, so such a folder is refused.

**Test.** `test_a_folder_with_one_file_beside_an_index_of_others_is_refused`. **Cost.** The older of the two must be deleted first.

**Trying to break it.** A tester read the change and saw no fault, but did not attack it on a running system.
