"""The hash of a set of weights. It depends on names, dtypes, shapes and bits, and nothing else."""

from blake3 import blake3

from weightrelay.weights.layout import Layout

HASH_BYTES = 32


def hash_chunk(data: bytes | memoryview) -> bytes:
    return blake3(data).digest()


def hash_weights(layout: Layout, chunk_hashes: bytes | memoryview) -> str:
    """`chunk_hashes` holds every chunk's hash, end to end, in order. Files don't count."""
    weights = layout.weights
    hasher = blake3(derive_key_context="weightrelay 2027-01-04 weights")
    hasher.update(len(weights.encoded).to_bytes(8, "little"))
    hasher.update(weights.encoded)
    hasher.update(chunk_hashes[: weights.chunk_count * HASH_BYTES])
    return hasher.hexdigest()
