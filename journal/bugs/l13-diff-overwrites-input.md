# `diff` wrote over a shard of its input (L13)

`weightrelay diff OLD NEW -o OLD/model.safetensors` replaced the base with the delta, and exited with 0. `patch` could likewise
replace one shard of its base with the whole new model. Found by the review of the publisher.

**Cause.** The output was compared with the input folder, and not with the files in it.

**Fix.** It is compared with every shard and with the index. `patch` may still replace a base that is one file.

**Test.** `test_no_output_replaces_a_part_of_an_input_folder`. **Cost.** None.

**Trying to break it.** A tester read the change and saw no fault, but did not attack it on a running system.
