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
| Two flipped sign bits cancelled in vLLM's sum, as an independent test found | The sums of rows and of columns are hashed. On one core, 134 MB took 37, 37 and 38 ms, against 14 each time before. Passes are that much rarer once they take over 0.3 s. | `test_no_two_or_three_flips_cancel_in_a_checksum` |
| vLLM's slots for an adapter | They are summed too, anew after each load. | "rot" in `test_odd_layers_are_reloaded_like_a_fresh_models_or_refused` |
| vLLM's packed matrices on a CPU | Each kernel multiplies a fixed input. That misses damage which the product's rounding hides. | The same |
| Later engines under data parallelism | All are asked. No such server was run. | `test_every_engine_of_a_data_parallel_server_gives_its_checksums` |
| The transformers engine's copies | They are hashed, and rot has the model built again. | `test_rot_in_a_converted_copy_is_found_and_loaded_over` |
| vLLM's buffers, and copies in closures and kernel objects | The first two loads show which of them a load writes, and so can repair. Each is watched once it has stayed the same while the engine generated. | "rot in buffers" in `test_odd_layers_are_reloaded_like_a_fresh_models_or_refused`; `test_memory_beside_the_parameters_is_scrubbed_once_it_has_outlasted_a_step` |
| vLLM's rotary tables | They are watched too. No load renews one, so the next load ends the server. A copy on the host would repair it, but Llama 4's table has 2.7 GB. | The first of those |
| SGLang's copies of an adapter, which its own checker leaves out | A hook adds the copy on the host and the slot on the device. SGLang fills a slot only when a request needs it, so a checksum from after the load would miss it, or take an eviction for rot. The scheduler therefore takes one whenever it fills a slot, and reports whether it still holds. | `test_rot_in_its_copy_of_an_adapter_is_found_and_loaded_over` |

Summing every buffer at once was not taken. Some are scratch space that changes only under load, which would pass for rot and fail running requests.
The sums are now over words of 64 bits, so that they are linear for any dtype (`integrations/weight_memory.py`). On one core, 134 MB took 43, 43 and 39 ms, against 38, 37 and 41 for the earlier sums.
On loaded cores an independent test once waited 45 s in vain, perhaps since a pass's time includes its wait for the engine.

## What no fix can remove

Whatever check runs, the engine reads a weight some time after it, and a bit can flip in between. Only ECC checks each read.

Some memory can't be scrubbed at all:

- What a library keeps behind its own pointers, such as oneDNN's INT8 matrices, can't be read.
- Memory that no load writes, and that is no rotary table, can't be told from scratch space that only some batches use. The same holds for a kernel's integers outside the parameters and buffers.
- The cache of keys and values changes at each step.
