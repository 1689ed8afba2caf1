"""vLLM's own server, started by the worker or the user, and loaded from the worker's shared memory.

In the worker:  `engine` loads and asks; `server` starts and ends the processes; `attached` uses a
                server that the user has started.
In vLLM:        `launch` and `api` begin the worker's own; `door` and `gate` stand before routes;
                `rank` copies the weights.
Across hosts:   `pipeline` runs the later stages; `share` tells each rank of its host's part;
                `heartbeat` tells each worker which of its ranks are alive.

The worker never imports vLLM, so it may live in another Python environment.
"""
