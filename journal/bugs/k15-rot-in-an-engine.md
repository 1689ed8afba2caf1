# K15 (W48): rot in an engine's own copy was never seen

**How it showed.** A review of the documents found it. Under LoRA, or on a worker of one version, that copy may serve for days.

**Cause.** The worker hashed only its buffer.

**Fix.** After a load, and then every 30 s, it asks vLLM's or SGLang's ranks for a checksum of each parameter (`integrations/scrub.py`). A change fails the running requests, and the version is loaded again, with its base.
A parameter that changes at once after two loads in a row is taken for one that the engine writes itself.

**Test.** `test_nor_is_one_that_rots_in_the_engine` and `test_rot_in_its_own_copy_is_found_and_loaded_over` write into a real engine's memory.

**Cost.** The engine makes no token during a pass: one after each load, and at most 1% of its time otherwise. It was not measured on a GPU.

**Not taken.** Ignoring any parameter that has changed twice: a weak cell flips again and again.

**Still open.** Answers before a pass are wrong. Nothing sees an adapter's slot, what a kernel has packed outside the parameters (on a CPU, vLLM's matrices), vLLM's later engines under data parallelism or any under `--enable-eplb`, or the copies that the transformers engine makes of converted weights.
An independent test also found that two flipped sign bits in one parameter cancel in vLLM's sum, which has the parameter's own width. A wider one may need a copy on the device. On loaded cores it once waited 45 s in vain, perhaps since a pass's time includes its wait for the engine.
