"""The worker's side of each inference engine, which implements `weightrelay.worker.engine`.

vLLM and SGLang run in processes of their own, and our code for those processes is in
`weightrelay.integrations`. The worker imports neither engine, so they may live in another Python
environment. The transformers engine runs in the worker's own process.
"""
