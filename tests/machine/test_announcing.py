"""What the relays hear of a worker that `run` refuses to start."""

import json
import socket
from contextlib import ExitStack
from pathlib import Path

import pytest

from tests.machine.kit import Site
from tests.machine.test_restarts_in_turn import ask
from tests.waiting import wait_until


def _start_the_relay(site: Site) -> Path:
    """Returns a workers' folder."""
    a, b, relay = site.hosts[:3]
    site.init("--name=lab", "--trial", f"--etcd={a}", f"--store={a},{b}", f"--relay=eu={relay}")
    site.edit("[security]", f'[settings]\nshm_dir = "{site.folder}/shm"\n[security]')
    site.start(relay)
    site.wait_for(relay, "listening on")
    return site.copy("eu-workers")


@pytest.mark.parametrize("is_port_taken", [False, True])
def test_a_worker_whose_run_exits_at_once_is_missed(site: Site, is_port_taken: bool) -> None:
    folder, worker = _start_the_relay(site), site.hosts[3]
    options = ["--name=new", f"--address={worker}:7402"]
    with ExitStack() as stack:
        if is_port_taken:
            stack.enter_context(socket.create_server((worker, 7402)))
        else:
            options.append("--data-root=/dev/null/data")
        site.spawn(worker, "run", str(folder), *options)
        assert site.runs[worker].wait(60) == 1
    [report] = json.loads(ask(site, "status", "--json").stdout)["workers"]
    assert report["name"] == "new"
    assert is_port_taken or "last failed with: can't use /dev/null/data" in report["reason"]


def test_status_gives_the_reason_for_which_a_worker_has_exited(site: Site) -> None:
    folder, worker = _start_the_relay(site), site.hosts[3]
    with (config := folder / "cluster.toml").open("a") as file:
        file.write('[engine]\nkind = "absent:engine"\n')
    site.spawn(worker, "worker", f"--config={config}", "--region=eu", f"--address={worker}")
    assert site.runs[worker].wait(60) == 1
    [report] = json.loads(ask(site, "status", "--json").stdout)["workers"]
    assert "it last failed with: the engine 'absent:engine' can't be imported" in report["reason"]


@pytest.mark.parametrize("spoiled", ["keys/worker/tls.pem", "cluster.toml", None])
def test_so_is_one_that_is_stopped_with_files_that_its_next_run_cannot_load(
    site: Site, spoiled: str | None
) -> None:
    folder, worker = _start_the_relay(site), site.hosts[3]
    site.spawn(worker, "run", str(folder), "--name=new", f"--address={worker}")
    site.wait_for(worker, "listening on")
    wait_until(lambda: '"starting"' in ask(site, "status", "--json").stdout, "the worker")
    if spoiled:
        (folder / spoiled).write_text("?")
    site.runs[worker].terminate()
    assert site.runs[worker].wait(60) == 0
    assert ('"new"' in ask(site, "status", "--json").stdout) == bool(spoiled)
