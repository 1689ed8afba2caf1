"""What a running node takes from an edited `cluster.toml`, and what it leaves."""

import asyncio
from collections.abc import Iterable
from pathlib import Path

import pytest
from msgspec.structs import replace

from weightrelay.config import (
    BucketSettings,
    Cluster,
    Node,
    RegionNode,
    Settings,
    StoreNode,
    load_cluster,
)
from weightrelay.net.membership import follow

STORES = [StoreNode(name=name, address=f"{name}:1") for name in "abc"]
RELAYS = [RegionNode(name=f"r{n}", address=f"r{n}:1", region="eu") for n in (1, 2)]
WORKER = RegionNode(name="unlisted", address="w:1", region="eu")
OLD = Cluster(cluster="lab", etcd=["e1:1", "e2:1", "e3:1"], stores=STORES, relays=RELAYS)
NEW = replace(OLD, etcd=["e1:1", "e2:1", "e4:1"])


def first_taken(folder: Path, node: Node | None, looks: Iterable[str]) -> Cluster:
    """The file holds each of `looks` for one look."""
    (path := folder / "cluster.toml").write_text(OLD.to_toml())
    texts = iter(looks)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("weightrelay.net.membership._LOOK_EVERY_S", 0)
        patch.setattr("weightrelay.net.membership.read_config", lambda _: next(texts))
        return asyncio.run(_first(load_cluster(path), node))


async def _first(cluster: Cluster, node: Node | None) -> Cluster:
    return await anext(follow(cluster, node))


def test_members_change_and_settings_do_not(tmp_path: Path) -> None:
    edited = replace(NEW, settings=Settings(cutoff_s=999)).to_toml()
    taken = first_taken(tmp_path, STORES[0], [edited] * 2)
    assert (taken.members, taken.settings) == (NEW.members, OLD.settings)


def test_a_file_that_is_half_written_is_not_taken_though_it_is_valid(tmp_path: Path) -> None:
    half, whole = replace(NEW, stores=STORES[:2], relays=[]).to_toml(), NEW.to_toml()
    assert first_taken(tmp_path, None, [half, whole, whole]).members == NEW.members


@pytest.mark.parametrize(
    ("node", "text", "words"),
    [
        (None, OLD.to_toml()[:-9], "fix"),
        (None, "", "fix"),
        (None, replace(OLD, cluster="other").to_toml(), "that of cluster 'other'"),
        (None, OLD.to_toml().replace("b:1", "a:2").replace("c:1", "a:3"), "different machines"),
        (STORES[0], OLD.to_toml().replace("a:1", "d:1"), "no longer has a at a:1"),
        (RELAYS[1], replace(OLD, relays=RELAYS[:1]).to_toml(), "no longer has r2"),
        (WORKER, replace(OLD, relays=[]).to_toml(), "no relay in 'eu'"),
    ],
    ids=["broken", "empty", "another", "one machine", "store moved", "relay gone", "no relay"],
)
def test_a_bad_file_is_complained_of_once_and_the_next_good_one_is_taken(
    tmp_path: Path, caplog: pytest.LogCaptureFixture, node: Node | None, text: str, words: str
) -> None:
    taken = first_taken(tmp_path, node, [*[text] * 5, *[NEW.to_toml()] * 2])
    assert taken.members == NEW.members
    assert caplog.text.count(words) == 1


def test_the_monitor_follows_a_move_to_a_bucket_and_a_store_does_not(tmp_path: Path) -> None:
    edited = replace(NEW, bucket=BucketSettings(url="s3://lab"))
    assert first_taken(tmp_path, None, [edited.to_toml()] * 2).bucket == edited.bucket
    assert first_taken(tmp_path, STORES[0], [edited.to_toml()] * 2).bucket is None
