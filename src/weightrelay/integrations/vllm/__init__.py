"""vLLM's own server, started by the worker and loaded from its shared memory.

In the worker:  `engine` loads and asks; `stage` starts and ends this host's processes; `server`
                adds the API, on the first host of a replica.
In vLLM:        `launch` begins them; `gate` stands before the routes; `rank` copies the weights.
In both:        `heartbeat` tells the worker which ranks are alive.

The worker never imports vLLM, so it may live in another Python environment.
"""
