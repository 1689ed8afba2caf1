"""What a store tells `status` of its room for the next compaction."""

from pathlib import Path
from types import SimpleNamespace
from typing import Any, cast

import pytest

from weightrelay.storage.disk import DiskBlobStore
from weightrelay.store import compactions


@pytest.mark.parametrize("lacking_bytes", [0, 10])
def test_no_shortfall_is_reported_for_a_compaction_that_just_fits(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, lacking_bytes: int
) -> None:
    monkeypatch.setattr(compactions, "older_chain_bytes", lambda *_: 0)
    store = SimpleNamespace(_blobs=DiskBlobStore(tmp_path, 1000 - lacking_bytes, durable=True))
    state = SimpleNamespace(keyframes=[SimpleNamespace(size_bytes=1000)], compacting=None)
    assert (
        compactions.Compactions.shortfall_bytes(cast(Any, store), cast(Any, state)) == lacking_bytes
    )
