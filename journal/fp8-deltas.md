# FP8 deltas by the base's exponent
