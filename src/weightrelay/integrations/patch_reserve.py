"""This module decides how much memory an engine's rank sets aside for staging patches."""

import math
import os

from weightrelay.errors import BadConfig

VARIABLE = "WEIGHTRELAY_PATCH_RESERVE"
TURNED_OFF = f"{VARIABLE} is 0"
# A change takes 4 bytes and its value. So this share holds 5% of BF16 weights, or 3% of FP8's.
_USUAL_SHARE = 0.15
_MOST_OF_ROOM = 0.25
_LEAST_BYTES = 1 << 20


def reserve_bytes(weights_bytes: int, room_bytes: float = math.inf) -> int:
    """Returns the size for a rank with that many bytes of weights, or 0 if patches are turned off.

    `room_bytes` is what the device has left, mostly for the engine's KV cache. Unless the operator
    has chosen a share, the reserve takes at most a quarter of that. A patch that doesn't fit only
    costs a full load, but a cache that doesn't fit stops the engine.
    """
    if not (given := os.environ.get(VARIABLE)):
        usual = min(_USUAL_SHARE * weights_bytes, _MOST_OF_ROOM * room_bytes)
        return max(int(usual), _LEAST_BYTES)
    try:
        share = float(given)
    except ValueError:
        share = math.nan
    if not 0 <= share <= 1:
        raise BadConfig(f"{VARIABLE} is a share of the weights: give it from 0 to 1, not {given!r}")
    return math.ceil(share * weights_bytes)
