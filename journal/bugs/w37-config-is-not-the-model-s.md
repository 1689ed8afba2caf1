# A version's config.json was not the live model's (W37)

A model that was loaded with YaRN and published with `files=` was served without it, with logprobs off by 0.5. An export's `config.json` named a file that it lacked. Found by an independent test of the trainers' connectors.

**Cause.** The file was compared with the model only for its quantization, and only the callback dropped `transformers_weights`.

**Fix.** transformers reads the file, and if a setting differs from the model's, the version gets the model's. That covers files that are carried over. The list is of settings that don't count, so an unknown one does. Refusing was the other option, but the right answer is known. Of 234 architectures built from their defaults, 222 kept their file's bytes. The other 12 are decoders of encoder-decoder models, which set `is_decoder` or `is_encoder_decoder` themselves.

The first fix believed `model.config`. An independent test then edited it after loading, which most layers never see, and logprobs were off by up to 1.9. So where the two differ, a blank model is built with each value, and the one whose layers are more like the live ones counts. A key that the file lacks counts only if the layers show it, since a library's note made SGLang skip the version.

That left two faults. Without `files=` no file had the old value. And an edit that layers copy but a mask reads anew, as of Gemma 3's `sliding_window`, was undone though it takes effect.

So old values are now also guessed: from the live layers' attributes and frequencies, the folder that the model was loaded from, and the class's defaults. Sharding changes attributes too, so a guess counts only if it mends a difference and makes none. Then a blank model is put through the same edits, and its forward pass is recorded without values. An edit that changes the record is published. FlashAttention takes its window from the layer, so there the old value stays. A model that no settings describe is refused: if its scaled frequencies are in no file, or only a part of it heeds an edit.

A sweep edited each fraction, activation, window and rotary base of 137 tiny architectures that were made in memory, and compared logits. Before the defaults were among the guesses, 3 edits were published wrongly and 5 were refused.

Values that layers derive from several settings, and edits of the layers themselves, have [their own page](w37-layers-edited-by-hand.md).

**Test.** `test_a_version_has_the_live_model_s_settings_whatever_its_files_say`, `test_a_version_s_configuration_names_no_file_of_weights`, `test_late_edits_need_no_file_with_the_old_values`, `test_a_late_edit_that_only_the_mask_heeds_is_published`.

**Cost.** Rank 0 walks a transformers model's modules once more at each publish, and builds a blank model once for each configuration. Not measured.
