"""A node needs room only for the share of the model that it keeps."""

import re
from pathlib import Path

import pytest

from tests.cli.test_init import laid_out
from tests.cluster.kit import Trainer, cli
from tests.conftest import Launch
from weightrelay.doctor.host import check_disk
from weightrelay.net.keyring import Role


@pytest.mark.parametrize(
    ("stores", "each", "role", "words"),
    [
        ("c d e", 1, Role.STORE, "60.0 kB needed"),
        ("c d e f g h", 1, Role.STORE, "30.0 kB needed"),
        ("c d e f g h", 2, Role.STORE, "30.0 kB needed by the 2 nodes that share it"),
        ("c d e", 1, Role.RELAY, "60.0 kB needed"),
        ("c d e", 3, Role.RELAY, "60.0 kB needed by the 3 nodes that share it"),
    ],
)
def test_a_disk_is_sized_by_the_shares_on_it(
    tmp_path: Path, stores: str, each: int, role: Role, words: str
) -> None:
    cluster = laid_out(tmp_path, stores, stores_per_machine=each, relays_per_machine=each)
    node = cluster.stores[0] if role is Role.STORE else cluster.relays[0]
    assert check_disk(cluster, role, node, 12_000).text.endswith(words)


def test_a_stage_needs_room_only_for_its_part(launch: Launch) -> None:
    local = launch(workers=0)
    with (trainer := Trainer(local)).publisher:
        trainer.publish()
    worker = "--region=us", "--name=new", "--replica=r", "--config", local.config_path

    def needed_mb(*options: str) -> float:
        report = cli("doctor", *worker, *options).stdout
        found = re.search(r"shared memory .* ([0-9.]+) MB needed", report)
        assert found, report
        return float(found[1])

    assert needed_mb("--part=1/4", "--size=100MB") == 50
    assert 2 < needed_mb("--part=1/2") < 7  # of the 10 MB that two whole buffers take
