"""The checksums of `cells`, for a torch tensor on any device."""

from typing import Any

ROW_WORDS, WORD_BYTES = 4096, 8  # of the matrix that `sums_of` takes memory for


def sums_of(tensor: Any) -> Any:
    """Returns a checksum of a tensor's bits that is linear, as a vector of int64 on its device.

    The bytes are read in the order of memory, padded with zeros, as rows of `ROW_WORDS` words of 64
    bits. The vector has the sum of each column and then of each row, modulo 2**64. So a change of
    one word adds its difference to one sum of each kind, and a list of changes predicts the result.
    No three changed words can cancel. It finds accidents, and is no defence against an attacker.

    It reads the memory twice, and copies it only for a tensor that has gaps or is not aligned.
    `codec.cells` computes and predicts the same sums on the host.
    """
    import torch

    by_stride = sorted(range(tensor.dim()), key=tensor.stride, reverse=True)
    bits = tensor.data.view(torch.uint8) if tensor.itemsize == 1 else tensor.data  # as for FP4
    data = bits.permute(by_stride).contiguous()
    data = data.as_strided([data.numel()], [1]).view(torch.uint8)
    if data.storage_offset() % WORD_BYTES:
        data = data.clone()
    row_bytes = ROW_WORDS * WORD_BYTES
    whole_bytes = len(data) - len(data) % row_bytes
    rows = data[:whole_bytes].view(torch.int64).view(-1, ROW_WORDS)
    last = data.new_zeros(row_bytes)
    last[: len(data) - whole_bytes] = data[whole_bytes:]
    last = last.view(torch.int64)
    return torch.cat([rows.sum(0) + last, rows.sum(1), last.sum(0, keepdim=True)])
