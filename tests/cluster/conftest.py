from collections.abc import Iterator

import pytest

from tests.cluster.kit import Train, Trainer
from weightrelay.local.launcher import LocalCluster
from weightrelay.runtime.logging import LEVEL_VARIABLE


@pytest.fixture(autouse=True)
def logs_tell_every_swap(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv(LEVEL_VARIABLE, "debug")


@pytest.fixture
def train(launch: object) -> Iterator[Train]:
    """Depends on `launch`, so that trainers are closed before their cluster is."""
    trainers: list[Trainer] = []

    def start(local: LocalCluster, **options: int) -> Trainer:
        trainers.append(Trainer(local, **options))
        return trainers[-1]

    yield start
    for trainer in trainers:
        trainer.publisher.close()
