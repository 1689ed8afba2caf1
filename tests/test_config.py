from pathlib import Path

import pytest

from weightrelay.config import Cluster, Settings, StoreNode, parse_cluster
from weightrelay.errors import BadConfig
from weightrelay.weights.parts import WHOLE, Part

CLUSTER = """
cluster = "test"
etcd = ["a:1"]
stores = [{name = "a", address = "a:2"}, {name = "b", address = "b:2"}]
[settings]
"""


def test_the_lease_is_read_and_written_as_lease_s() -> None:
    cluster = parse_cluster(CLUSTER + "lease_s = 6", Path("cluster.toml"))
    assert cluster.settings == Settings(cutoff_s=6)
    assert (cluster.settings.lease_s, cluster.settings.min_publish_interval_s) == (6, 2)
    assert "lease_s = 6" in cluster.to_toml()


def test_its_old_key_is_refused_and_not_ignored() -> None:
    with pytest.raises(BadConfig, match="unknown field `cutoff_s`"):
        parse_cluster(CLUSTER + "cutoff_s = 6", Path("cluster.toml"))


def with_stores(places: str) -> Cluster:
    """Each word is a store: its machine, its group, and a minus sign if it is retiring."""
    stores = [
        StoreNode(name=f"s{n}", address=f"{it[0]}:{n + 1}", group=int(it[1]), retiring="-" in it)
        for n, it in enumerate(places.split())
    ]
    text = Cluster(cluster="test", etcd=["a:9"], stores=stores).to_toml()
    return parse_cluster(text, Path("cluster.toml"))


def test_stores_are_listed_by_group_and_groups_may_share_machines() -> None:
    cluster = with_stores("a1 a0 b0 b1 a2- b2-")
    names = [[store.name for store in group] for group in cluster.groups]
    assert names == [["s1", "s2"], ["s0", "s3"], ["s4", "s5"]]
    assert cluster.groups_to_fill == 2


@pytest.mark.parametrize(
    ("places", "words"),
    [
        ("a0 b0 a2 b2", "no store is in group 1"),
        ("a1 b1", "no store is in group 0"),
        ("a0 b0 c1 c1", "too few stores in group 1"),
        ("a0- b0-", "group 0 .* can't retire"),
        ("a0 b0 a1- b1", "s3 must be too"),
        ("a0 b0 a1- b1- a2 b2", "s4 must be too"),
    ],
)
def test_groups_that_could_not_keep_their_ranges_are_refused(places: str, words: str) -> None:
    with pytest.raises(BadConfig, match=words):
        with_stores(places)


def test_nodes_show_whether_a_change_of_groups_has_reached_them() -> None:
    edits = ["a0 b0 c0 d0", "a0 b0 c1 d1", "a0 b0 c1- d1-"]
    assert len({with_stores(places).members_tag for places in edits}) == 3


def worker(**fields: str) -> str:
    lines = "".join(f"{key} = '{value}'\n" for key, value in fields.items())
    relay = "[[relays]]\nname = 'r'\nregion = 'eu'\naddress = 'r:1'\n"
    return f"{CLUSTER}{relay}[[workers]]\nname = 'w'\nregion = 'eu'\naddress = 'w:1'\n{lines}"


def test_a_worker_holds_the_whole_model_unless_it_is_given_a_part() -> None:
    texts = worker(), worker(replica="a", part="2/3"), worker(replica="a", tensors=r"\.mlp\.")
    parts = [parse_cluster(text, Path("cluster.toml")).workers[0].model_part for text in texts]
    assert parts == [WHOLE, Part(2, 3), Part(pattern=r"\.mlp\.")]


@pytest.mark.parametrize(
    "fields",
    [
        {"part": "1/2"},
        {"replica": "a"},
        {"replica": "a", "part": "3/2"},
        {"replica": "a", "tensors": "("},
        {"replica": "a", "part": "1/2", "tensors": "mlp"},
    ],
)
def test_a_replica_goes_with_exactly_one_valid_part(fields: dict[str, str]) -> None:
    with pytest.raises(BadConfig, match="worker 'w'"):
        parse_cluster(worker(**fields), Path("cluster.toml"))
