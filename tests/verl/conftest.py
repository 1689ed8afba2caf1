from collections.abc import Iterator

import pytest
import ray


@pytest.fixture(scope="session")  # A second Ray does not start in one process.
def on_ray(tmp_path_factory: pytest.TempPathFactory) -> Iterator[None]:
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("HOME", str(tmp_path_factory.mktemp("home")))  # where Ray keeps a token
        patch.setenv("RAY_USAGE_STATS_ENABLED", "0")
        patch.setenv("GLOO_SOCKET_IFNAME", "lo")
        options = {"include_dashboard": False, "object_store_memory": 100 << 20}
        # For 127.0.0.1, Ray would take the machine's outer address.
        with ray.init("local", num_cpus=6, _node_ip_address="127.0.0.2", **options):
            yield
