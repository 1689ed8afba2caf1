"""vLLM's own server, started by the worker or the user, and loaded from the worker's shared memory.

Each module runs in the worker, runs in vLLM's processes, or is shared. The contracts in
pyproject.toml list them, and keep either side from importing the other.

In the worker:  `engine` loads and asks; `server` starts and ends the processes; `attached` uses a
                server that the user has started; `pipeline` runs the later stages.
In vLLM:        `launch` and `api` begin the worker's own; `door` and `gate` stand before routes;
                `rank` copies the weights.
Shared:         `wire` has the routes and messages; `share` tells each rank of its host's part;
                `heartbeat` tells each worker which of its ranks are alive.

The worker never imports vLLM, so it may live in another Python environment.
"""
