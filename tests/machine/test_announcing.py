"""What the relays hear of a worker that `run` refuses to start."""

import pytest

from tests.known.test_open_bugs import BugShows
from tests.machine.kit import Site
from tests.machine.test_restarts_in_turn import ask

_IS_MUTE = pytest.mark.xfail(strict=True, raises=BugShows, reason="W42: it can tell nobody")


@pytest.mark.parametrize("has_keys", [True, pytest.param(False, marks=_IS_MUTE)])
def test_a_worker_whose_run_exits_at_once_is_missed(site: Site, has_keys: bool) -> None:
    a, b, relay, worker = site.hosts[:4]
    site.init("--name=lab", "--trial", f"--etcd={a}", f"--store={a},{b}", f"--relay=eu={relay}")
    site.start(relay)
    site.wait_for(relay, "listening on")
    folder = site.copy("eu-workers")
    if not has_keys:
        (folder / "keys/worker/tls.pem").write_text("")
    options = "--name=new", f"--address={worker}", "--data-root=/dev/null/data"
    site.spawn(worker, "run", str(folder), *options)
    assert site.runs[worker].wait(60) == 1
    if '"new"' not in ask(site, "status", "--json").stdout:
        raise BugShows
