"""What a host tells its own ranks of a version, when vLLM's pipeline spans a replica.

The first host's order to load reaches every rank, and can't name the other hosts' buffers. So each
worker writes a file, which also outlines the whole model: a rank can't judge a part without that.
"""

import os
from pathlib import Path
from typing import Self

import msgspec

from weightrelay.runtime.writing import replace_file
from weightrelay.weights.hashing import HASH_BYTES, hash_chunk
from weightrelay.weights.layout import layer_of
from weightrelay.worker.engine import Load

SHARE = "WEIGHTRELAY_SHARE"  # in the environment: the file's path


class Share(msgspec.Struct, frozen=True):
    hash: str  # of the version
    path: str  # of this host's part
    tensors: dict[str, tuple[tuple[int, ...], str]]  # the shape and dtype of each, on any host
    digests: dict[str, bytes]  # of the tensors outside the layers, which may be tied across hosts

    @classmethod
    def read(cls) -> Self | None:
        """In a rank. None if its host has the whole model."""
        path = os.environ.get(SHARE)
        return msgspec.msgpack.decode(Path(path).read_bytes(), type=cls) if path else None


def share_path(data_dir: Path) -> Path:
    return (data_dir / "vllm-share").absolute()


def write_share(load: Load, data_dir: Path) -> None:
    """It blocks."""
    tensors = {it.name: (it.shape, str(it.dtype.array_name)) for it in load.model_layout.tensors}
    digests = {name: digest_of(load, name) for name in tensors if layer_of(name) is None}
    share = Share(load.hash, str(load.path.absolute()), tensors, digests)
    replace_file(share_path(data_dir), msgspec.msgpack.encode(share), durable=False)


def digest_of(load: Load, name: str) -> bytes:
    """Of a tensor's bytes, on whichever host: each has checked its own against these hashes."""
    chunks = load.model_layout.chunks_of(name)
    return hash_chunk(load.chunk_hashes[chunks.start * HASH_BYTES : chunks.stop * HASH_BYTES])
