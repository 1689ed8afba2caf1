"""vLLM's own server, started by the worker and loaded from its shared memory.

In the worker:  `engine` loads and asks; `server` starts and ends the processes.
In vLLM:        `gate` stands before its routes; `rank` copies the weights.

Only the last two import vLLM, so it may live in another Python environment.
"""
