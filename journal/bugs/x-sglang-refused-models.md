# SGLang was refused for OLMo 3, for dynamic rotary scaling, and for Llama in FP8 (K99)

**How it showed.** An independent test of the clients found the first two computed wrongly, and [the fix](w45-engines-compute-otherwise.md) only refused them. A review of the documents found the third.

**Cause.** SGLang drops the rotary settings that transformers 5 saves for each kind of OLMo 3's layers. It applies dynamic scaling at every length. Its Llama renames `weight_scale_inv`, and then skips it.

**Fix.** Our launcher corrects each (`sglang/corrections.py`). Phi-3 has Llama's loader, and was not run.

**Test.** `test_rotary_settings_that_sglang_would_mistake_are_the_trainers` and `test_replies_come_from_each_version_s_fp8`.

**Cost.** Four more hooks that name SGLang's own classes.
