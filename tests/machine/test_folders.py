"""What `init` gives each machine, and how a change reaches it."""

import shutil
from pathlib import Path

import pytest
import typer
from typer.testing import CliRunner

from weightrelay.cli import init, rotate
from weightrelay.config import load_cluster
from weightrelay.errors import BadConfig

HOSTS = ["--name=lab", "--etcd=a,b,c", "--store=a,b,s", "--relay=eu=r", "--monitor=operator"]
HOSTS += ["--failure-domain=x,y,z"]


def run_init(folder: Path, *words: str) -> str:
    app = typer.Typer()
    app.command()(init.run)
    result = CliRunner().invoke(app, [f"--dir={folder}", *words], catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.output


def keys_held(lab: Path) -> dict[str, str]:
    folders = (lab / "machines").iterdir()
    return {it.name: " ".join(sorted(key.name for key in it.glob("keys/*"))) for it in folders}


def assert_current(lab: Path) -> None:
    for folder in (lab / "machines").iterdir():
        for file in (folder / "cluster.toml", *folder.glob("keys/*/*")):
            source = lab / file.relative_to(folder)
            assert file.read_text() == source.read_text("utf-8-sig")
            assert file.parent == folder or file.stat().st_mode == source.stat().st_mode


def test_each_machine_gets_its_own_keys_and_its_command(tmp_path: Path) -> None:
    said = run_init(tmp_path, *HOSTS, "--worker=eu=w1,w2")
    assert keys_held(tmp_path) == {
        "a": "etcd store trust",
        "b": "etcd store trust",
        "c": "etcd trust",
        "s": "store trust",
        "r": "relay trust",
        "operator.host": "operator trust",
        "eu-workers": "trust worker",
        "trainer": "client trainer trust",
        "operator": "client operator trust",
    }
    assert_current(tmp_path)
    for name in keys_held(tmp_path).keys() - {"trainer", "operator"}:
        assert f" weightrelay run {tmp_path}/machines/{name}\n" in said


def test_a_lab_s_own_etcd_gets_no_folder_and_keeps_its_port(tmp_path: Path) -> None:
    run_init(tmp_path, *HOSTS, "--own-etcd", "--port-offset=10")
    assert "c" not in keys_held(tmp_path) and keys_held(tmp_path)["a"] == "store trust"
    assert load_cluster(tmp_path / "cluster.toml").members[2:4] == ["c:2379", "a:7410"]


def test_edits_and_rotations_reach_the_folders(tmp_path: Path) -> None:
    run_init(tmp_path, *HOSTS)
    config, authority = tmp_path / "cluster.toml", tmp_path / "keys/authority"
    shutil.move(authority, tmp_path / "offline")
    edited = config.read_text() + "[settings]\nlease_s = 9\n"
    config.write_text(edited, "utf-8-sig", newline="\r\n")
    run_init(tmp_path, "--update")
    assert load_cluster(tmp_path / "machines/r/cluster.toml").settings.lease_s == 9

    config.write_text(edited.replace("a:2379", "d:2379"))
    with pytest.raises(BadConfig, match="authority is not here"):
        run_init(tmp_path, "--update")
    shutil.move(tmp_path / "offline", authority)
    run_init(tmp_path, "--update")
    assert [keys_held(tmp_path)[host] for host in "ad"] == ["store trust", "etcd trust"]
    for stage in (rotate.Stage.TRUST, rotate.Stage.SWITCH):
        rotate.run(stage, config, force=True)
        assert_current(tmp_path)

    config.write_text(edited)
    with pytest.raises(BadConfig, match="finish the rotation"):
        run_init(tmp_path, "--update")


def test_the_engine_is_set_for_every_worker(tmp_path: Path) -> None:
    options = ["url=http://127.0.0.1:8000", "self_check = false", 'arguments=["--a=1"]', "n=2"]
    run_init(tmp_path, *HOSTS, "--engine=vllm", *(f"--engine-option={it}" for it in options))
    engine = load_cluster(tmp_path / "machines/eu-workers/cluster.toml").engine
    assert engine and engine.kind == "vllm"
    assert engine.options == {
        "url": "http://127.0.0.1:8000",
        "self_check": False,
        "arguments": ["--a=1"],
        "n": 2,
    }
    config = tmp_path / "cluster.toml"
    config.write_text(config.read_text().replace('"vllm"', '"vLLM"'))
    with pytest.raises(BadConfig, match="engine's kind"):
        run_init(tmp_path, "--update")


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        ("--engine=vlm", "engine's kind"),
        ("--engine-option=url=x", "goes with --engine"),
        ("--engine=vllm --engine-option=url", "KEY=VALUE"),
        ("--engine=vllm --engine-option=arguments=[--a]", "not TOML"),
        ("--etcd=a", "given 2 times"),
        ("--etcd=https://d:2379", "HOST or HOST:PORT"),
        ("--relay=r2", "with its region"),
        ("--port-offset=60000", "worker_port"),
        ("--update", "takes only --dir"),
    ],
)
def test_a_mistake_is_named_and_nothing_is_written(tmp_path: Path, words: str, cause: str) -> None:
    with pytest.raises(BadConfig, match=cause):
        run_init(tmp_path, *HOSTS, *words.split())
    assert not any(tmp_path.iterdir())
