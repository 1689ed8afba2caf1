"""The code that runs inside SGLang's processes. The worker's side is `weightrelay.engines.sglang`.

`launch` starts the server with our hooks. `sampling` keeps the logprobs the model's own,
`corrections` mends some of SGLang's models, and `door` guards the routes that change weights.
`loads` and `repacking` make each load exact, `patching` takes a patch in place of a load, and
`given` reports how the server was started. The worker imports only `wire` from here.
"""
