"""One bit flips in the database of one member of etcd, which etcd doesn't notice."""

import re

import pytest

from tests.cluster.kit import QUICK, Train, cli
from tests.conftest import Launch
from tests.waiting import wait_until

HEAD = 4
_UP_TO_THE_HEAD = rb'"state":\["[^"]+",\d+,\d+,\d+,\d+,\[\[%d,' % HEAD
# In the records of that head. The group is the byte that rots.
PLACES = {
    "the keyframe's number": _UP_TO_THE_HEAD + rb"[^\]]+\][^\]]+\],\[\[\[\[(1),",
    "the JSON": rb'(?=%s)(")' % _UP_TO_THE_HEAD,
    "the key": rb"/stat(e).{1,200}?" + _UP_TO_THE_HEAD,
}


@pytest.mark.parametrize("place", PLACES)
def test_the_other_two_members_outlast_it(launch: Launch, train: Train, place: str) -> None:
    local = launch(regions=0, settings=QUICK)
    trainer, config = train(local, size_bytes=1_000_000), ("--config", local.config_path)
    trainer.publish(HEAD)
    database = local.data_dir("etcd-1") / "member/snap/db"
    pattern = re.compile(PLACES[place], re.DOTALL)
    wait_until(lambda: pattern.search(database.read_bytes()), "the member to save the record")
    local.kill("etcd-1")
    data = bytearray(database.read_bytes())
    for found in pattern.finditer(bytes(data)):  # Free pages may have copies.
        data[found.start(1)] ^= 2
    database.write_bytes(data)
    local.start("etcd-1")
    wait_until(lambda: "is damaged" in cli("status", "--json", *config).stdout, "status to tell")

    trainer.restart()
    assert trainer.publish(2).number == HEAD + 2
    for version in 1, HEAD + 2:
        done = cli("export", "--version", version, "-o", path := local.dir / str(version), *config)
        assert done.returncode == 0, done.stderr
        assert path.read_bytes().endswith(trainer.history[version].tobytes())


def test_they_outlast_a_member_that_has_stopped_applying_writes(
    launch: Launch, train: Train
) -> None:
    local = launch(regions=0, settings=QUICK)
    trainer, config = train(local, size_bytes=1_000_000), ("--config", local.config_path)
    trainer.publish(HEAD)
    database = local.data_dir("etcd-1") / "member/snap/db"
    wait_until(lambda: re.search(_UP_TO_THE_HEAD, database.read_bytes()), "the member to save it")
    local.kill("etcd-1")
    data = bytearray(database.read_bytes())
    for found in re.finditer(b"consistent_index", bytes(data)):
        data[found.end() + 5] ^= 1
    database.write_bytes(data)
    local.start("etcd-1")
    wait_until(lambda: local.probe("etcd-1").answers("/health"), "the member")
    local.kill("store-1")  # After its start, it asks that member first.
    local.start("store-1")
    wait_until(lambda: local.status("store-1")["state"] == "up", "the store to read the log")
    local.kill("store-3")
    assert trainer.publish(3).number == HEAD + 3
    wait_until(lambda: "is damaged" in cli("status", "--json", *config).stdout, "status to tell")
