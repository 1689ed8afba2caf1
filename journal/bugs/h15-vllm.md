# H15: a hung vLLM seemed ready for 60 s, and a killed one leaked shared memory

**How it showed.** Found by the review of weakened promises. Requests went on being sent to a server whose core hung, until `step_timeout_s`. With several ranks
on a CPU, each kill left 4 MB for each rank in `/dev/shm`.

**Cause.** One limit decided both when to stop sending and when to kill, and it must be long, since a step may compile a kernel. And vLLM removes its ranks' files
only at a clean exit.

**Fix.** After 15 s of silence the worker refuses new requests, and cuts none. It serves again as soon as the core answers. Each rank unlinks the files once all have mapped them.

**Tests.** `test_a_vllm_whose_core_has_hung_for_30_seconds_is_not_said_to_be_ready`, `test_a_stalled_engine_gets_no_new_rollouts_and_loses_none` and
`test_a_killed_server_leaves_no_shared_memory`.

**Cost.** A sound step of over 15 s makes the worker refuse for the rest of it. A kill in the moment between making the files and unlinking them still leaves them.

**Trying to break it.** A tester of the engines read the change, and ran nothing against it, but saw that the 15 s ignored a raised `step_timeout_s`. It is now a
quarter of that, if that is more (`test_a_raised_step_timeout_lets_a_long_step_go_by_without_refusals`).
