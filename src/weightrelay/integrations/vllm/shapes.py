"""Run in vLLM's environment: prints the tensors' shapes that each of some configurations calls for.

It reads a JSON list of them, and builds each model without memory. One that fails has its error.
"""

import gc
import json
import sys
from typing import Any


def _shapes_of(given: dict[str, Any]) -> dict[str, list[int]] | str:
    import torch
    import transformers
    from transformers.core_model_loading import revert_weight_conversion

    try:
        config = transformers.AutoConfig.for_model(**given)
        with torch.device("meta"):
            model = getattr(transformers, config.architectures[0])(config)
        state = {
            n: it for n, it in model.state_dict().items() if n not in model.all_tied_weights_keys
        }
        return {name: list(it.shape) for name, it in revert_weight_conversion(model, state).items()}
    except Exception as error:  # transformers may raise anything.
        return f"{type(error).__name__}: {error}"[:300]


if __name__ == "__main__":
    gc.disable()  # It would take a third of the time.
    print("\n" + json.dumps([_shapes_of(config) for config in json.load(sys.stdin)]), flush=True)
