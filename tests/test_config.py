from pathlib import Path

import pytest

from weightrelay.config import Settings, parse_cluster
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


def test_four_stores_are_refused_since_two_pairs_of_them_need_not_overlap() -> None:
    def with_more(names: str) -> str:
        more = "".join(f', {{name = "{name}", address = "{name}:2"}}' for name in names)
        return CLUSTER.replace("}]", f"}}{more}]")

    assert len(parse_cluster(with_more("c"), Path("cluster.toml")).stores) == 3
    with pytest.raises(BadConfig, match="at most three"):
        parse_cluster(with_more("cd"), Path("cluster.toml"))


@pytest.mark.parametrize(
    ("old", "new"),
    [('"a:2"', '"a:2", machine = "m"'), ('name = "b"', 'name = "c"'), ('"eu"', '"us"')],
)
def test_the_members_tag_covers_all_that_running_nodes_go_by(old: str, new: str) -> None:
    text = 'relays = [{name = "r", address = "r:1", region = "eu"}]' + CLUSTER
    before, after = (parse_cluster(it, Path("c.toml")) for it in (text, text.replace(old, new)))
    assert before.members_tag != after.members_tag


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


@pytest.mark.parametrize("part", ["part = '2/3'", "tensors = 'mlp'"])
def test_the_listed_hosts_of_a_replica_split_it_alike(part: str) -> None:
    other = f"[[workers]]\nname = 'x'\nregion = 'eu'\naddress = 'x:1'\nreplica = 'a'\n{part}"
    with pytest.raises(BadConfig, match="'w' and 'x' split 'a' differently"):
        parse_cluster(worker(replica="a", part="1/2") + other, Path("cluster.toml"))
    parse_cluster(worker(replica="b", part="1/2") + other, Path("cluster.toml"))
