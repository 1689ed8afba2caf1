# A tensor could pass for a small file

Found by a tester of the core, by reading. A row of bytes named `__file__/x` was taken, and a version keeps its small files under such names.

**Cause.** Only safetensors files were checked for the reserved prefix.

**Fix.** Arrays and state dicts are too, and raise `BadWeights`.

**Test.** `test_a_tensor_cannot_pass_for_a_small_file`.

**Cost.** None.

**Trying to break it.** Such names are refused for numpy, torch and `Rows`, and behind a wrapper.
