"""SGLang as an engine: a server that runs on the worker's host, driven by its routes.

To load:    `settings` judges the server by `known_settings`, `folder` the files that it has read,
            and `fitness` a version, by what `probe` has found out. `adapter` loads a LoRA adapter.
To answer:  `requests` refuses what would do harm. `logprobs` and `endings` check a reply, and
            `decoding` gives the text of ids.
In SGLang:  `launch` starts it with hooks. `sampling` keeps logprobs the model's own, `corrections`
            mends some of its models, and `door` guards its weights. `loads` and `repacking` make
            each load exact, and `given` tells how it was started.

`engine` puts these in order, and `server` carries their calls.
"""

from weightrelay.integrations.sglang.engine import SglangEngine

__all__ = ["SglangEngine"]
