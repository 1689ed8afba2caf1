# K23: engines took unquantised layers for FP8

**Found by** a review of the documents.

**How it showed.** For the 131 architectures that transformers and vLLM share, we built vLLM's model without memory from our `config.json`, and counted its FP8 elements. 87 could be built from transformers' default configuration.
Fourteen made FP8 of a layer that plain `quantize` leaves alone, among them the image towers of Gemma 3, LLaVA and GLM-4V. A worker's vLLM refuses such a version, and a stock one rounds it.
By reading, a worker's SGLang served it, since its probe only told 32 bits from 16.

**Cause.** An engine looks a layer up under a name of its own.

**Fix.** `ignored_layers` has six more respellings (`publisher/fp8/respellings.py`). SGLang's probe now also finds a parameter of under 16 bits, with no list, and the version is refused.

**Test.** `test_it_is_also_listed_as_vllm_looks_it_up` and `test_a_layer_that_sglang_wrongly_takes_for_fp8_is_refused`.

**Cost.** Most FP8 versions that keep a projection get another `config.json`. A quantised SGLang's first load has one more small load for each block of tensors.

**The last six** were Falcon-H1, Zamba 2, BLIP-2, Cosmos 3 Edge, MiniCPM3 and Whisper. Their names would be wrong for other models, or depend on the configuration, so each is listed only for its own `model_type`.
Zamba 2 and MiniCPM3 give several layers one name, so a pattern that keeps only some of those is refused. With every layer kept, vLLM's model of five of them now looks up no name that is unlisted.
Cosmos 3 Edge needs torchvision, which was missing, so its names are from vLLM's source. The tests are `test_a_name_that_only_one_model_has_is_listed_for_it` and `test_layers_that_vllm_gives_one_name_are_quantised_alike`.

**What no fix can remove.** vLLM compares a listed name with a string that its model's code makes up, such as `model.5.mixer.in_proj` for layer 1. Nothing in a checkpoint determines that string, so for any list there can be a model or a release that misses it.
The 44 architectures that have no usable default configuration were not swept, nor were SGLang's.
