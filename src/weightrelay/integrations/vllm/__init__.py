"""The code that runs inside vLLM's processes. The worker's side is `weightrelay.engines.vllm`.

`launch` and `api` start a server that the worker owns. `door` and `gate` check each request before
vLLM's routes see it, and `rank` copies the weights into the model.

The worker imports only a few shared modules from here, which a contract in pyproject.toml lists.
`wire` has the routes and messages, `share` tells each rank which part its host holds, and
`heartbeat` tells the worker which ranks are alive.
"""
