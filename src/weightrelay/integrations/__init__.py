"""The code that other programs load by name. Each part is imported only if it is used.

`vllm/` and `sglang/` run inside those engines' own processes, and the modules beside them serve
more than one engine. The worker's side of each engine is in `weightrelay.engines`.

`callback`, `trl` and `verl` only give the public import paths of `weightrelay.trainers`.
"""
