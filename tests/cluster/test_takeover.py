"""A publisher that takes over says so, and the one that is fenced off says by whom."""

import os
import re
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import save_file

from tests.cluster.kit import QUICK, cli
from tests.cluster.rank import Rank, model
from tests.cluster.test_ranks import outcomes
from tests.conftest import Launch
from tests.ports import reserved_port
from weightrelay import Fenced, Publisher, Ranks
from weightrelay.publisher import session
from weightrelay.publisher.identity import this_process


def named(process: object, version: int) -> str:
    host = re.escape(socket.gethostname())
    return rf"process {process} on {host}, whose last version is {version}, from \d+ s ago"


def test_sharded_trainers_and_those_that_follow_them(
    launch: Launch, caplog: pytest.LogCaptureFixture, capfd: pytest.CaptureFixture[str]
) -> None:
    config, port = launch(regions=0, settings=QUICK).config_path, reserved_port()
    ranks = [Rank(config, rank, 2, port) for rank in range(2)]
    try:
        assert [rank.hear() for rank in ranks] == ["open"] * 2
        outcomes(ranks, step=1)
        with Publisher(config) as second:
            assert re.search(f"taken over .* from {named(ranks[0].process.pid, 1)}", caplog.text)
            second.publish(model(2), begins_run=False)
            for outcome in outcomes(ranks, step=2):
                assert re.match(f"Fenced: .* by {named(os.getpid(), 2)}", outcome)

        ranks.append(crashing := Rank(config, 0, 1, port))
        assert crashing.hear() == "open"
        assert "taken over cluster" not in capfd.readouterr().err
        outcomes([crashing], step=3)
    finally:
        for rank in ranks:
            rank.kill()
    with Publisher(config) as restarted:
        assert re.search(f"{named(crashing.process.pid, 3)}.* if it still runs", caplog.text)
        assert restarted.publish(model(4)).number == 4


def test_the_command_line_and_every_rank_under_a_hold(launch: Launch, tmp_path: Path) -> None:
    config, weights = launch(regions=0, settings=QUICK).config_path, {"w": np.arange(1000)}
    with Publisher(config) as trainer:
        trainer.publish(weights)
        said = []
        for step in (1, 2):
            weights["w"][0] = step
            save_file(weights, tmp_path / "w.safetensors")
            said.append(cli("publish", tmp_path / "w.safetensors", "--config", config).stderr)
        assert re.search(f"taken over .* from {named(os.getpid(), 1)}", said[0])
        assert said[1] == ""
        with pytest.raises(Fenced, match=named(r"\d+", 2)):
            trainer.publish(weights)

    assert cli("rollback", 1, "--config", config).returncode == 0
    leader = f"127.0.0.1:{reserved_port()}"
    with ThreadPoolExecutor(3) as pool:
        opened = [pool.submit(Publisher, config, ranks=Ranks(it, 3, leader)) for it in range(3)]
    for outcome in opened:
        with pytest.raises(Fenced, match="after_rollback=4"):
            outcome.result()


def test_a_second_publisher_of_the_same_process_is_named(
    launch: Launch, monkeypatch: pytest.MonkeyPatch
) -> None:
    config, holder = launch(regions=0, settings=QUICK).config_path, this_process()
    monkeypatch.setattr(session, "this_process", lambda: holder)  # as within one second
    with Publisher(config) as first, Publisher(config):
        failure = first.submit(model(1)).exception()
    assert isinstance(failure, Fenced) and f"by process {os.getpid()} " in str(failure)
