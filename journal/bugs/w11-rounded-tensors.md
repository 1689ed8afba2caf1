# W11: scales, and tensors that must stay in FP32, were rounded

**How it showed.** `dtype=torch.bfloat16` rounded DeepSeek-V4's `hc_attn_base`, routers' biases, AQLM's
scales, and any scale with an odd name in another layer. Found by the review of the publisher.

**Cause.** Three renamings lost the mark "don't cast": the callback matched a model's patterns against
the checkpoint's names, a conversion that copies kept the buffers' old names, and so did
`modules_to_save`. And scales were told by a list of names, so whatever the list lacked was rounded.

**Fix.** What stays uncast is decided from the module, for `publish` as for the callback. The mark goes
through transformers' own conversion as the dtype of a tensor without values, so no name is matched
afterwards. The rule for scales is turned round: any integers but counters and indexes make a model
quantised, and in such a model only plain weights and biases are cast. A pattern that names a tensor
casts it, whichever of these it is.

**Tests.** `test_what_must_stay_in_fp32_does_under_whatever_name_it_is_published`, three more cases of
`test_a_quantised_models_scales_go_as_they_are`, and
`test_in_a_quantised_model_other_tensors_are_cast_by_name`.

**Cost.** Some tensors that went as BF16 now go as FP32. A run that has published them already must say
`new_layout` once, or name them.

**Trying to break it.** On 226 architectures, names and shapes are as before. Three keep more tensors in FP32.
