# K23: engines took unquantised layers for FP8 (partly fixed)

**Found by** a review of the documents.

**How it showed.** For the 131 architectures that transformers and vLLM share, we built vLLM's model without memory from our `config.json`, and counted its FP8 elements. 87 could be built from transformers' default configuration.
Fourteen made FP8 of a layer that plain `quantize` leaves alone, among them the image towers of Gemma 3, LLaVA and GLM-4V. A worker's vLLM refuses such a version, and a stock one rounds it.
By reading, a worker's SGLang served it, since its probe only told 32 bits from 16.

**Cause.** An engine looks a layer up under a name of its own.

**Fix.** `ignored_layers` has six more respellings (`publisher/fp8/scheme.py`). SGLang's probe now also finds a parameter of under 16 bits, with no list, and the version is refused.

**Test.** `test_it_is_also_listed_as_vllm_looks_it_up` and `test_a_layer_that_sglang_wrongly_takes_for_fp8_is_refused`.

**Cost.** Most FP8 versions that keep a projection get another `config.json`. A quantised SGLang's first load has one more small load for each block of tensors.

**Still open,** outside a worker. Under plain `quantize` these are Falcon-H1, Zamba 2, BLIP-2 and Cosmos 3 Edge, and with a pattern MiniCPM3 and Whisper too.
No list can be whole: Zamba 2 gives shared layers no number, and MiniCPM3 gives one the empty name, which by its source SGLang would match with every layer. SGLang's models were not swept.
