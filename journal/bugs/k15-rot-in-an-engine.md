# K15 (W48): rot in an engine's own copy was never seen

**How it showed.** A review of the documents found it. Under LoRA, or on a worker of one version, that copy may serve for days.

**Cause.** The worker hashed only its buffer.

**Fix.** After a load, and then every 30 s, it asks vLLM's or SGLang's ranks for a checksum of each parameter (`integrations/scrub.py`). A change fails the running requests, and the version is loaded again, with its base.
A parameter that changes at once after two loads in a row is taken for one that the engine writes itself.

**Test.** `test_nor_is_one_that_rots_in_the_engine` and `test_rot_in_its_own_copy_is_found_and_loaded_over` write into a real engine's memory.

**Cost.** The engine makes no token during a pass: one after each load, and at most 1% of its time otherwise. It was not measured on a GPU.

**Not taken.** Ignoring any parameter that has changed twice: a weak cell flips again and again.

**Later fixes.**

| What was missed | Now | Test |
|---|---|---|
| Two flipped sign bits cancelled in vLLM's sum, as an independent test found | The sums of rows and of columns are hashed. On one core, 134 MB took 37, 37 and 38 ms, against 14 each time before. Passes are that much rarer once they take over 0.3 s. | `test_no_two_flips_cancel_in_a_checksum` |
| vLLM's slots for an adapter | They are summed too, anew after each load. | "rot" in `test_odd_layers_are_reloaded_like_a_fresh_models_or_refused` |
| vLLM's packed matrices on a CPU | Each kernel multiplies a fixed input. That misses damage which the product's rounding hides. | The same |
| Later engines under data parallelism | All are asked. No such server was run. | `test_every_engine_of_a_data_parallel_server_gives_its_checksums` |
| The transformers engine's copies | They are hashed, and rot has the model built again. | `test_rot_in_a_converted_copy_is_found_and_loaded_over` |

**Still open.** Answers before a pass are wrong. Nothing sees SGLang's slots for an adapter, vLLM's buffers, what other kernels keep outside the parameters, or any of vLLM under `--enable-eplb`.
Summing the buffers too was judged, not built. Some are scratch space that changes only under load, which would pass for rot and fail running requests. And no load rebuilds a table of rotary frequencies, so rot there lasts until vLLM restarts.
On loaded cores an independent test once waited 45 s in vain, perhaps since a pass's time includes its wait for the engine.
