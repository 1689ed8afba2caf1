# Two limits of a host that stopped vLLM

## A long TMPDIR

vLLM makes its ZeroMQ sockets under `TMPDIR`, and a socket's path may have 107 bytes. In a batch job's deep scratch folder, every start died.

| Option | Verdict |
|---|---|
| Set `VLLM_RPC_BASE_PATH` | It helps only vLLM's own sockets. SGLang and Python's multiprocessing use `TMPDIR` too. |
| Use `/tmp` instead | The operator may have moved `TMPDIR` because `/tmp` is small or read-only. |
| `/proc/self/fd/N`, as the worker's own sockets use | The processes that an engine spawns don't inherit the descriptor. |
| **Point `TMPDIR` at `/proc/PID/fd/N` of the engine's first process** | Chosen, for a path of over 59 bytes. The files stay in the same folder. Both launchers do it. |

A vLLM that the user starts runs none of our code that early, so the manual names the variable for it.

## The comparison with transformers

The comparison runs in a child process, and a lack of memory was taken to end only that child. But Kubernetes kills the whole container, which may be vLLM's.
By a reading of the sizes, one layer of a 1 TB FP8 model needs over 60 GB in FP32, and our manifest allows 64 GiB. Each restart would have repeated it.

| Option | Verdict |
|---|---|
| Estimate the need from the layout | The copies depend on transformers' conversions for each model, and an estimate that is too low kills the engine. |
| Raise the child's `oom_score_adj` | It picks the victim, but the whole group is killed anyway. |
| **Set `RLIMIT_DATA` to three quarters of the free room** | Chosen. The allocation then fails inside the child, and the worker serves with its usual warning. |

That limit counts a private mapping of the weights, so the child maps them first. The test gives the child a made-up container's limit. No real container was run.
