"""How many inputs hypothesis tries. `make fuzz` multiplies them."""

import os
import random

from hypothesis import Phase, settings
from hypothesis import strategies as st

SCALE = int(os.environ.get("FUZZ_SCALE", "1"))
# Uniform bytes reach further than those that hypothesis likes, which are mostly short or zero.
INPUTS = st.integers(0, 1 << 64).map(lambda seed: random.Random(seed).randbytes(200))


def examples(count: int) -> settings:
    count *= SCALE
    return settings(max_examples=count, phases=[Phase.reuse, Phase.generate])  # Seeds don't shrink.
