"""Versions that are valid, but seldom what the trainer meant."""

from weightrelay.protocol.manifest import Entry, Manifest

_NEARLY_ALL = 0.8  # A step of RL changes a few weights in a hundred.


def surprise(base: Entry, new: Manifest, changed: float, has_same_layout: bool) -> str | None:
    """What is odd about a delta and the likely cause, to follow the words "version N"."""
    if new.hash == base.hash:
        return (
            "changes nothing. Unless the trainer has just resumed, check that the optimizer has"
            " stepped, at a learning rate above zero, that these are the tensors it trains and not"
            " a copy, and that it keeps FP32 masters: BF16 rounds small updates away"
        )
    if changed < _NEARLY_ALL:
        return None
    wide_bytes = sum(it.size_bytes for it in new.layout.tensors if it.dtype.mantissa_bits > 10)
    if not has_same_layout:
        cause = f"Its tensors' names, dtypes or shapes are not those of version {base.version}"
    elif 2 * wide_bytes > new.layout.size_bytes:
        cause = "FP32 shows every update, however small: publish with dtype=torch.bfloat16"
    else:
        cause = "Is it another checkpoint, many steps later, or the learning rate too high?"
    share = new.size_bytes / new.layout.size_bytes
    return f"changes {changed:.0%} of the weights, and takes {share:.0%} of their size. {cause}"
