"""The units. No systemd runs them: their commands run under as much of their setup as a Box has."""

import re
import shutil
import subprocess
import sys
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path

from tests.cluster.kit import Trainer
from tests.conftest import Launch
from tests.deploy.box import DEPLOY, USER, Box, needs_root, owned_folder
from tests.deploy.programs import program
from tests.waiting import wait_until
from weightrelay.config import Settings

UNITS = DEPLOY / "systemd"
COMMON = UNITS / "weightrelay-.service.d/common.conf"
INSTANCES = ["store@store-1", "relay@us-relay-1", "worker@us", "monitor"]


def test_systemd_accepts_the_units_and_finds_them_hardened(tmp_path: Path) -> None:
    shutil.copytree(UNITS, tmp_path, dirs_exist_ok=True)
    for unit in tmp_path.glob("*.service"):
        unit.write_text(unit.read_text().replace("/opt/weightrelay", sys.prefix))
    for instance in (*INSTANCES, "run@eu-workers"):
        unit = tmp_path / f"weightrelay-{instance}.service"
        verify = [program("systemd-analyze"), "verify", "--man=no", str(unit)]
        said = subprocess.run(verify, capture_output=True, text=True, check=True).stderr
        assert "weightrelay" not in said
        judge = ["systemd-analyze", "security", "--offline=yes", "--threshold=25", str(unit)]
        subprocess.run(judge, check=True)


def settings_of(instance: str) -> dict[str, str]:
    template, at, name = instance.partition("@")
    text = (UNITS / f"weightrelay-{template}{at}.service").read_text() + COMMON.read_text()
    settings = defaultdict[str, str](str)
    for key, value in re.findall(r"^(\w+)=(.*)", text.replace("%i", name), re.M):
        settings[key] = f"{settings[key]} {value}".strip()
    return settings


def test_only_a_worker_sees_other_users_processes_such_as_sglang() -> None:
    hidden = [settings_of(instance)["ProtectProc"] for instance in INSTANCES]
    assert hidden == ["invisible", "invisible", "", "invisible"]


def test_an_engine_may_lock_memory_for_infiniband() -> None:
    for instance in "worker@us", "run@eu-workers":
        assert settings_of(instance)["LimitMEMLOCK"] == "infinity"


def box_of(unit: dict[str, str], host: Path) -> Box:
    state = f"/var/lib/{unit['StateDirectory']}"
    mounts: list[object] = ["--ro-bind", host / "etc", "/etc/weightrelay", "--dir", "/var/lib"]
    mounts += ["--bind", host / "state", state, "--bind", host / "shm", "/dev/shm"]
    (host / "passwd").write_text(f"{unit['User']}:x:{USER}:{USER}::/:/bin/false\n")  # as sysusers
    mounts += ["--ro-bind", host / "passwd", "/etc/passwd"]
    for path in unit["InaccessiblePaths"].split():
        mounts += ["--perms", "0", "--tmpfs", path.lstrip("-")]
    return Box("rollout-7.lab", mounts, dict([unit["Environment"].split("=")]))


@needs_root
def test_the_units_commands_serve_and_stop(launch: Launch, tmp_path: Path) -> None:
    local, host = launch(workers=0), tmp_path / "host"
    for name in ("store-1", "us-relay-1", "us-relay-2"):  # The units must do the work.
        local.stop(name)
    for name in ("state", "shm"):
        owned_folder(host / name)
    shutil.copytree(local.dir / "keys", host / "etc/keys")
    shutil.copy(local.config_path, host / "etc")
    subprocess.run(["chown", "-R", str(USER), host / "etc"], check=True)
    boxes = {}
    with ExitStack() as stack:
        for instance in INSTANCES[:3]:
            unit = settings_of(instance)
            assert int(unit["TimeoutStopSec"]) > Settings().stop_timeout_s + 15
            boxes[instance] = box = box_of(unit, host)
            box.start(unit["ExecStart"].split(), int(unit["UMask"] or "22", 8))
            stack.callback(box.close)
        wait_until(lambda: local.probe("store-1").answers("/readyz"), "the new store to catch up")
        local.stop("store-2")
        trainer = Trainer(local)
        with trainer.publisher:
            trainer.publish()
        script = (
            "import weightrelay\n"
            "with weightrelay.attach('/etc/weightrelay/cluster.toml').pin() as weights:\n"
            "    print(weights.version)"
        )
        wait_until(
            lambda: (
                boxes["worker@us"].run([sys.executable, "-c", script], USER + 1).stdout == "1\n"
            ),
            "another user of the group to attach",
        )
        assert (host / "state/rollout-7").is_dir()
        assert [box.stop() for box in reversed(boxes.values())] == [0, 0, 0]
        assert not any((host / "shm").iterdir())
