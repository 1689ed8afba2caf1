"""Drives a vLLM server from the worker, and loads it from the worker's shared memory.

`base` loads versions and sends requests. `engine` and `server` start and end vLLM's processes,
`attached` uses a server that the user has started, and `pipeline` runs a replica's later stages.
The code that runs inside vLLM is in `weightrelay.integrations.vllm`.
"""
