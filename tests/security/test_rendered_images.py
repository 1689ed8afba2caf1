"""What one worker's /render gives, any other takes, and no client can make."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.security.test_setup import keyless
from weightrelay.config import Cluster, Security
from weightrelay.errors import Rejected
from weightrelay.integrations.vllm import features
from weightrelay.net.authority import Authority
from weightrelay.net.keyring import SHARED_KEYS, Keyring, Role, read_keys
from weightrelay.worker.engine import Json


@pytest.fixture
def cluster(tmp_path: Path) -> Cluster:
    made = replace(keyless(tmp_path), security=Security(keys_dir="keys"))
    made = replace(made, workers=[replace(made.workers[0], replica="eu-1", part="1/1")])
    Authority(made).create()
    return made


def keys_of(cluster: Cluster, replica: str | None = None) -> list[bytes]:
    return Keyring(cluster, Role.WORKER, replica).shared_keys()


def rendered(keys: list[bytes]) -> Json:
    image = {"mm_hashes": {"image": ["a"]}, "mm_placeholders": {"image": [{"length": 99}]}}
    features.add_checksums(image, keys)
    return image


def test_a_client_cannot_forge_a_rendered_image(cluster: Cluster, tmp_path: Path) -> None:
    for known in [], read_keys(tmp_path / "keys/client/api-key"):
        with pytest.raises(Rejected):
            features.check_are_as_rendered(rendered(known), keys_of(cluster))


def test_any_worker_takes_another_s_image_throughout_two_rotations(cluster: Cluster) -> None:
    authority = Authority(cluster)
    for stage in [authority.add_generation, authority.issue, authority.retire] * 2:
        before = keys_of(cluster)
        stage()
        after = keys_of(cluster, "eu-1")
        features.check_are_as_rendered(rendered(before), after)
        features.check_are_as_rendered(rendered(after), before)


def test_the_keys_of_an_earlier_release_still_load(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "keys/worker" / SHARED_KEYS).unlink()
    features.check_are_as_rendered(rendered(keys_of(cluster)), keys_of(cluster))
    Authority(cluster).issue()
    assert keys_of(cluster)
