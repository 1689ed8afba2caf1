# A vLLM that froze in a load was waited for 600 s

**How it showed.** With its core stopped, a load lasted until `load_timeout_s`, and the worker refused all that time. A tester of the engines suspected it, and a real server showed it.

**Cause.** The worker watches the server only between loads. It can't ask during one, since the core then answers nothing anyway.

**Fix.** A rank touches the folder of the weights for each tensor that it takes. A load that takes none for `step_timeout_s`, and at least 60 s, has failed, and the server is replaced.
That covers a frozen core, rank, API process or device alike, and a load that is only long goes on. A new server's start and warm-up keep their own, longer limits.

**Tests.** `test_a_server_that_freezes_in_a_load_is_replaced` and `test_a_load_is_waited_for_only_while_vllm_takes_tensors`.

**Cost.** A model that needs over 60 s after its last tensor needs a higher `step_timeout_s`, as the error says. One system call for each tensor.

**Trying to break it.** A tester of clients and connectors froze a rank just before a swap, with `step_timeout_s = 20`. The load began the count again, and from 60 s. Now, while a load waits
for the last step on the old weights, the core's silence goes on being counted (`test_a_swap_does_not_start_the_count_of_a_hung_cores_silence_again`).
