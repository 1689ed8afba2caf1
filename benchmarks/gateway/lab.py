"""One worker with an engine, and a trainer that remembers every version."""

import secrets
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import islice

import weightrelay
from weightrelay.config import EngineSettings, Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.synth import Synth
from weightrelay.worker.standin import generate

WORKER = "us-worker-1"


class Lab:
    def __init__(self, local: LocalCluster, publisher: weightrelay.Publisher) -> None:
        self.local = local
        self.url = f"{local.url(WORKER)}/v1"
        tls, self.headers = local.rollout_credentials()
        assert tls is not None
        self.tls = tls
        self._publisher = publisher
        self._synth = Synth(2_000_000, 0.03, secrets.randbits(32))
        self._versions: dict[int, bytes] = {}

    def publish(self) -> int:
        self._synth.step()
        number = self._publisher.publish(self._synth.tensors).number
        self._versions[number] = self._synth.data.tobytes()
        return number

    def check(self, version: int, prompt: str, token_ids: list[int]) -> None:
        right = islice(generate(memoryview(self._versions[version]), prompt), len(token_ids))
        assert token_ids == list(right), f"an answer was not of version {version}"


@contextmanager
def running(engine: EngineSettings, settings: Settings) -> Iterator[Lab]:
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(folder, 1, 1, settings, engine=engine) as local,
        weightrelay.Publisher(local.config_path) as publisher,
    ):
        lab = Lab(local, publisher)
        local.wait_for_version(lab.publish())
        yield lab
