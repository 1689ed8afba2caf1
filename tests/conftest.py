"""What every test may use."""

import gc
import os
from collections.abc import Generator, Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Protocol
from unittest.mock import patch

import pytest
from hypothesis import HealthCheck
from hypothesis import settings as hypothesis_settings

from tests import unexpected
from tests.credentials import use_made_up_credentials
from weightrelay.config import Cluster, EngineSettings, Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.network import Network
from weightrelay.machine.processes import Processes
from weightrelay.storage.bucket_client import Bucket

use_made_up_credentials()

# Tests share their cores with whole clusters, so how long an example takes says nothing.
hypothesis_settings.register_profile(
    "fresh", deadline=None, suppress_health_check=[HealthCheck.too_slow], derandomize=False
)
# Each run draws the same examples, unless it is given `--hypothesis-profile fresh`.
hypothesis_settings.register_profile(
    "fixed", hypothesis_settings.get_profile("fresh"), derandomize=True
)
hypothesis_settings.load_profile("fixed")


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_auto_num_workers() -> int:
    """One test may run a dozen processes, so there are fewer tests at once than cores."""
    return min(max(len(os.sched_getaffinity(0)) * 2 // 3, 2), 8)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport() -> Generator[None, pytest.TestReport, pytest.TestReport]:
    """Keeps the collector from running while pytest parses the source of a failure.

    A finalizer that raises has its traceback parsed too. Python 3.11 can't parse within a parse,
    and its SystemError ends the whole run, even if the failure was an expected one.
    """
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        return (yield)
    finally:
        if was_enabled:
            gc.enable()


@pytest.fixture(autouse=True, scope="session")
def no_cluster_has_an_unexpected_error() -> Iterator[None]:
    """Whoever closes a cluster fails if a node logged one, or this process did meanwhile."""
    enter, leave = Processes.__enter__, Processes.__exit__
    ours: list[str] = []

    def forget_and_enter(processes: Processes) -> Processes:
        ours.clear()
        return enter(processes)

    def leave_and_check(processes: Processes, *_: object) -> None:
        leave(processes)
        errors = ours + unexpected.logged_in(processes.log_path("any").parent)
        assert not errors, "\n".join(errors[:3])

    with (
        unexpected.watching(ours.append),
        patch.multiple(Processes, __enter__=forget_and_enter, __exit__=leave_and_check),
    ):
        yield


@pytest.fixture(autouse=True, scope="session")
def no_bucket_is_opened_without_credentials() -> Iterator[None]:
    """A test may have deleted the made-up ones from the environment."""
    opened = Bucket.__init__

    def check_and_open(bucket: Bucket, cluster: Cluster) -> None:
        has_both = os.environ.get("AWS_ACCESS_KEY_ID") and os.environ.get("AWS_SECRET_ACCESS_KEY")
        assert has_both, "an S3 client would ask the metadata service for credentials"
        opened(bucket, cluster)

    with patch.object(Bucket, "__init__", check_and_open):
        yield


class Launch(Protocol):
    def __call__(
        self,
        regions: int = 1,
        workers: int = 1,
        settings: Settings | None = None,
        network: Network | None = None,
        engine: EngineSettings | None = None,
        hosts_per_replica: int = 1,
    ) -> LocalCluster: ...


@pytest.fixture
def launch(tmp_path: Path) -> Iterator[Launch]:
    """Starts a cluster that lasts until the end of the test, by default a small and quick one."""
    with ExitStack() as stack:

        def start(
            regions: int = 1,
            workers: int = 1,
            settings: Settings | None = None,
            network: Network | None = None,
            engine: EngineSettings | None = None,
            hosts_per_replica: int = 1,
        ) -> LocalCluster:
            settings = settings or Settings(cutoff_s=3.0)
            local = LocalCluster(
                tmp_path / "cluster",
                regions,
                workers,
                settings,
                network,
                engine=engine,
                hosts_per_replica=hosts_per_replica,
            )
            return stack.enter_context(local)

        yield start
