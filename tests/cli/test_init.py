"""How `init` lays stores and relays out on machines."""

from pathlib import Path

import pytest

from weightrelay.cli import init
from weightrelay.config import Cluster, load_cluster
from weightrelay.errors import BadConfig


def laid_out(folder: Path, stores: str, **counts: int) -> Cluster:
    relays = ["eu=a", "eu=b"]
    init.run(folder, "lab", ["e"], stores.split(), relays, None, None, **counts)
    return load_cluster(folder / "cluster.toml")


@pytest.mark.parametrize(
    ("stores", "each", "expected"),
    [
        ("a b c", 1, "abc"),
        ("a b c d", 1, "abcd"),
        ("a b c d e f", 1, "abc def"),
        ("a b c", 2, "abc abc"),
        ("a b c d", 3, "abc dab cda bcd"),
        ("a:1 b c d e a:2", 1, "abc ade"),
    ],
)
def test_a_group_s_stores_are_on_different_machines(
    tmp_path: Path, stores: str, each: int, expected: str
) -> None:
    cluster = laid_out(tmp_path, stores, stores_per_machine=each)
    machines = ["".join(store.failure_domain for store in group) for group in cluster.groups]
    assert machines == expected.split()


def test_no_two_nodes_of_a_machine_share_a_port(tmp_path: Path) -> None:
    cluster = laid_out(tmp_path, "a b c", stores_per_machine=14, relays_per_machine=6)
    assert (len(cluster.groups), len(cluster.relays_of("eu"))) == (14, 12)
    assert len(set(cluster.members)) == 1 + 42 + 12


@pytest.mark.parametrize(
    ("stores", "each", "words"),
    [("a b c d", 2, "makes 8 stores"), ("a b", 3, "a has over a third")],
)
def test_stores_that_make_no_groups_are_refused_before_anything_is_written(
    tmp_path: Path, stores: str, each: int, words: str
) -> None:
    with pytest.raises(BadConfig, match=words):
        laid_out(tmp_path, stores, stores_per_machine=each)
    assert not list(tmp_path.iterdir())
