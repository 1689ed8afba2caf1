# A version's config.json was not the live model's (W37)

A model that was loaded with YaRN and published with `files=` was served without it, with logprobs off by 0.5. An export's `config.json` named a file that it lacked. Found by an independent test of the trainers' connectors.

**Cause.** The file was compared with the model only for its quantization, and only the callback dropped `transformers_weights`.

**Fix.** transformers reads the file, and if a setting differs from the model's, the version gets the model's. That covers files that are carried over. The list is of settings that don't count, so an unknown one does. Refusing was the other option, but the right answer is known. Of 234 architectures built from their defaults, 222 kept their file's bytes. The other 12 are decoders of encoder-decoder models, which set `is_decoder` or `is_encoder_decoder` themselves.

The first fix believed `model.config`. An independent test then edited it after loading, which most layers never see, and logprobs were off by up to 1.9. So where the two differ, a blank model is built with each value, and the one whose layers are more like the live ones counts. A key that the file lacks counts only if the layers show it, since a library's note made SGLang skip the version.

**Still open.** Without `files=`, the callback has only `model.config`, and publishes such an edit. And a late edit that layers copy but a mask reads anew, as of Gemma 3's `sliding_window`, is left out though it takes effect.

**Test.** `test_a_version_has_the_live_model_s_settings_whatever_its_files_say`, `test_a_version_s_configuration_names_no_file_of_weights`.

**Cost.** Rank 0 walks a transformers model's modules once more at each publish. Not measured.
