# vLLM answered garbage for an INT8 model

**How it showed.** A W8A8 checkpoint loaded without an error, and every token was 0. Found by a tester of clients and connectors, on a CPU without AMX.

**Cause.** vLLM's reload makes each oneDNN kernel from temporary scales, and frees them. The kernel also takes its output's type from torch's default, which
vLLM sets only for a first load.

**Fix.** A load runs with the model's dtype as the default, and keeps the scales that it sees a kernel being given.

**Test.** `test_odd_layers_are_reloaded_like_a_fresh_models_or_refused`.

**Cost.** A second copy of the scales, and a Python call for each operation in a quantized model's load. Not measured.

**Trying to break it.** A tester checked only that its test fails without the fix.
