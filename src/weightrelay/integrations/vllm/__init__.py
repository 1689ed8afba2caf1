"""vLLM's own server, started by the worker and loaded from its shared memory.

In the worker:  `engine` loads and asks; `server` starts and ends the processes.
In vLLM:        `launch` and `api` begin them; `gate` stands before the routes; `rank` copies the
                weights.
Across hosts:   `pipeline` runs the later stages; `share` tells each rank of its host's part;
                `heartbeat` tells each worker which of its ranks are alive.

The worker never imports vLLM, so it may live in another Python environment.
"""
