"""What `engine.servers` makes of a worker's options, and of its engines' metrics."""

from pathlib import Path
from typing import Any

import msgspec
import pytest
from prometheus_client.parser import text_string_to_metric_families

from weightrelay.config import Cluster, EngineSettings, WorkerNode
from weightrelay.errors import BadConfig
from weightrelay.worker.copying_standin import CopyingStandin
from weightrelay.worker.engine import Setup
from weightrelay.worker.engine_node import engines_for
from weightrelay.worker.serving.engine_metrics import merged
from weightrelay.worker.standin_engine import StandinEngine
from weightrelay.worker.unlisted import fix_at_version

NODE = WorkerNode(name="w", region="eu", address="127.0.0.1:1")
TWO: list[dict[str, Any]] = [{"devices": "0"}, {"devices": "1", "environment": {"B": "own"}}]


def cluster_with(**engine: Any) -> Cluster:
    return Cluster(cluster="c", etcd=[], stores=[], engine=EngineSettings("standin", **engine))


def setups_of(node: WorkerNode = NODE, kind: type = CopyingStandin, **engine: Any) -> list[Setup]:
    def make(setup: Setup) -> Any:
        setups.append(setup)
        return kind(setup)

    setups: list[Setup] = []
    engines_for(cluster_with(**engine), node, make)
    return setups


def test_each_server_has_its_own_options_and_folder() -> None:
    common = {"python": "p", "environment": {"A": "all", "B": "all"}}
    one, other = setups_of(options=common, servers=TWO)
    assert one.options == common | {"devices": "0"}
    assert other.options == common | {"devices": "1", "environment": {"A": "all", "B": "own"}}
    assert (one.data_dir, other.data_dir) == (Path("data/w/server-0"), Path("data/w/server-1"))
    assert one.shared_dir == other.shared_dir == Path("data/w")


def test_a_worker_may_have_other_servers_than_the_rest() -> None:
    [only] = setups_of(servers=TWO, worker_options={"w": {"servers": [{"devices": "7"}]}})
    assert (only.options, only.data_dir) == ({"devices": "7"}, Path("data/w"))


@pytest.mark.parametrize(
    ("given", "why"),
    [
        ({"allow_attach": True}, "leave out allow_attach"),
        ({"kind": StandinEngine}, "can have only one"),
        ({"node": msgspec.structs.replace(NODE, replica="r", part="1/2")}, "part of a replica"),
        ({"servers": [{"devices": "0"}, {"devices": "0"}]}, "have the devices 0"),
        ({"servers": [{}, {}], "options": {"url": "unix:a"}}, "have the url unix:a"),
        ({"worker_options": {"w": {"servers": 8}}}, "a list of tables"),
    ],
)
def test_servers_that_cannot_share_a_worker_are_refused(given: dict[str, Any], why: str) -> None:
    given.setdefault("servers", TWO)
    with pytest.raises(BadConfig, match=why):
        setups_of(**given)


def test_a_worker_for_one_version_takes_no_live_server() -> None:
    cluster = cluster_with(servers=[{"url": "unix:a"}, {"url": "unix:b"}])
    with pytest.raises(BadConfig, match="is a live worker's"):
        fix_at_version(cluster, NODE, 3, {"url": "unix:b"})


def test_the_servers_series_are_told_apart_and_kept_in_their_families() -> None:
    page = (
        b'# HELP e:wait Text.\n# TYPE e:wait histogram\ne:wait_bucket{le="+Inf"} 2\n'
        b"e:wait_count 2\n# TYPE e:running gauge\ne:running{} 1\nprocess_start 5\n"
    )
    assert merged([page]) == page.removesuffix(b"process_start 5\n")
    wait, running = text_string_to_metric_families(merged([page, b"", page]).decode())
    assert (wait.type, len(wait.samples)) == ("histogram", 4)
    assert wait.samples[2].labels == {"server": "2", "le": "+Inf"}
    assert [it.labels for it in running.samples] == [{"server": "0"}, {"server": "2"}]
