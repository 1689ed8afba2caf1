"""A member of etcd that has no data starts only when it is told to."""

import shutil
import subprocess
from pathlib import Path

import pytest

from tests.deploy.box import DEPLOY
from tests.waiting import wait_until

_MEMBER = 'mkdir -p "$0/member/wal"; touch "$0/member/wal/0.wal"; echo started; exec cat'


def test_a_permit_is_good_for_one_empty_start(tmp_path: Path) -> None:
    data, permit, pipe = tmp_path / "log", tmp_path / "log.may-start-empty", subprocess.PIPE

    def waits() -> bool:
        command = [str(it) for it in (DEPLOY / "etcd-guard", data, "sh", "-c", _MEMBER, data)]
        with subprocess.Popen(
            command, stdin=pipe, stdout=pipe, stderr=subprocess.STDOUT, text=True
        ) as guard:
            assert guard.stdout
            if is_waiting := f"touch {permit}" in guard.stdout.readline():
                assert not data.exists()
                permit.touch()
                assert guard.stdout.readline() == "started\n"
            wait_until(lambda: not permit.exists(), "the permit to be used up")
        return is_waiting

    assert (waits(), waits()) == (True, False)
    shutil.rmtree(data)
    assert waits()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K4: it asks no other member")
def test_a_member_on_an_old_disk_is_held_back(tmp_path: Path) -> None:
    (wal := tmp_path / "log/member/wal").mkdir(parents=True)
    (wal / "0.wal").touch()
    command = [str(it) for it in (DEPLOY / "etcd-guard", tmp_path / "log", "echo", "started")]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as guard:
        said = guard.stdout and guard.stdout.readline()
        guard.kill()
    assert said != b"started\n"
