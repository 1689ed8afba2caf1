"""What a host tells its own ranks of a version, when vLLM's pipeline spans a replica.

The first host's order to load reaches every rank, and can't name the other hosts' buffers. So each
worker writes a file, which also outlines the whole model: a rank can't judge a part without that.
"""

import contextlib
import os
from collections.abc import Collection
from pathlib import Path
from typing import Self

import msgspec

from weightrelay.integrations.patch_orders import Offer
from weightrelay.runtime.writing import replace_file
from weightrelay.weights.hashing import HASH_BYTES, hash_chunk
from weightrelay.weights.layout import layer_of
from weightrelay.worker.engine import Load, PatchFile

SHARE = "WEIGHTRELAY_SHARE"  # in the environment: the file's path
_OFFER = "-patch"  # after that path: the file that names the patch to stage


class Share(msgspec.Struct, frozen=True):
    hash: str  # of the version
    path: str  # of this host's part
    tensors: dict[str, tuple[tuple[int, ...], str]]  # the shape and dtype of each, on any host
    digests: dict[str, bytes]  # of the tensors outside the layers, which may be tied across hosts
    patch: Offer | None = None  # of this host's part

    @classmethod
    def read(cls) -> Self | None:
        """In a rank. None if its host has the whole model."""
        path = os.environ.get(SHARE)
        return msgspec.msgpack.decode(Path(path).read_bytes(), type=cls) if path else None

    def twins(self, own: Collection[str]) -> dict[str, str]:
        """Returns each tensor of other hosts that equals one of this host's, with that one. vLLM
        fills a tied head from the embedding, and a last stage may hold only the head."""
        keys = {name: (digest, self.tensors[name]) for name, digest in self.digests.items()}
        here = {key: name for name, key in keys.items() if name in own}
        return {name: here[key] for name, key in keys.items() if key in here and name not in own}


def share_path(data_dir: Path) -> Path:
    return (data_dir / "vllm-share").absolute()


def write_share(load: Load, data_dir: Path) -> None:
    """It blocks."""
    tensors = {it.name: (it.shape, str(it.dtype.array_name)) for it in load.model_layout.tensors}
    digests = {name: digest_of(load, name) for name in tensors if layer_of(name) is None}
    share = Share(load.hash, str(load.path.absolute()), tensors, digests, _offer_of(load.patch))
    write_offer(load.patch, data_dir)
    replace_file(share_path(data_dir), msgspec.msgpack.encode(share), durable=False)


def write_offer(patch: PatchFile | None, data_dir: Path) -> None:
    """Tells this host's ranks which patch to stage when the first host asks them to. It blocks."""
    text = msgspec.msgpack.encode(_offer_of(patch))
    replace_file(Path(f"{share_path(data_dir)}{_OFFER}"), text, durable=False)


def read_offer() -> Offer | None:
    """Returns what `write_offer` has left for this rank."""
    with contextlib.suppress(OSError):
        text = Path(os.environ[SHARE] + _OFFER).read_bytes()
        offer: Offer | None = msgspec.msgpack.decode(text, type=Offer | None)
        return offer
    return None


def _offer_of(patch: PatchFile | None) -> Offer | None:
    return Offer.of(patch) if patch else None


def digest_of(load: Load, name: str) -> bytes:
    """Of a tensor's bytes, on whichever host: each has checked its own against these hashes."""
    chunks = load.model_layout.chunks_of(name)
    return hash_chunk(load.chunk_hashes[chunks.start * HASH_BYTES : chunks.stop * HASH_BYTES])
