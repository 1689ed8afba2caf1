"""One store has the data of an earlier cluster of the same name."""

from msgspec.structs import replace

from tests.cluster.kit import QUICK, Train, versions_on_disk
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.codec.piece import Attempt
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.protocol.messages import seal


def test_the_other_two_go_on_without_it(launch: Launch, train: Train) -> None:
    local = launch(settings=QUICK)
    trainer = train(local)
    trainer.publish()
    folder, name = local.data_dir("store-1"), local.cluster.cluster
    wait_until(lambda: HighWaterMark(name, folder).seen.head and versions_on_disk(local, "store-1"))
    for store in "store-2", "store-3":  # Each counts only once it has heard from the first.
        wait_until(lambda store=store: local.status(store)["state"] == "up")  # type: ignore[misc]
    local.kill("store-1")
    other = replace(HighWaterMark(name, folder).seen, origin=Attempt(1, 1, 99))
    (folder / "seen").write_bytes(seal(other))
    local.start("store-1", wait=False)
    wait_until(lambda: "begun anew" in local.log_path("store-1").read_text())
    for store in "store-2", "store-3":  # As they start, they ask the first for a second opinion.
        local.kill(store)
        local.start(store)
    trainer.assert_served(trainer.publish(3).number)
    assert versions_on_disk(local, "store-1")[0] == 1
