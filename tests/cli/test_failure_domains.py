"""How `init` learns which stores can fail together, and how those are then counted."""

import re
from pathlib import Path
from typing import Any
from unittest.mock import patch

import pytest

from weightrelay.cli import init
from weightrelay.config import StoreNode, load_cluster
from weightrelay.doctor.host import check_failure_domain
from weightrelay.errors import BadConfig
from weightrelay.storage.stores import count_machines


def stores_from_init(folder: Path, answers: str = "", **options: Any) -> list[StoreNode]:
    """With `answers` it runs on a terminal, and otherwise in a script."""
    options = {"etcd": ["a"], "store": ["a,b,c"], "relay": ["eu=r"]} | options
    with (
        patch("sys.stdin", isatty=lambda: bool(answers)),
        patch("typer.prompt", side_effect=answers.split()),
    ):
        init.run(folder, "lab", **options)
    return load_cluster(folder / "cluster.toml").stores


def copies(*stores: StoreNode, boot_id: str | None = None) -> int:
    return count_machines({store: boot_id or store.name for store in stores})


@pytest.mark.parametrize(
    "how", [{"answers": "x x y"}, {"failure_domain": ["x,x,y"]}, {"failure_domain": list("xxy")}]
)
def test_two_stores_in_one_domain_are_one_copy(
    tmp_path: Path, how: Any, capsys: pytest.CaptureFixture[str]
) -> None:
    a, b, c = stores_from_init(tmp_path, **how)
    assert [copies(a, b), copies(a, c), copies(a, b, c)] == [1, 2, 2]
    assert "2 stores in x count as one copy" in capsys.readouterr().out
    assert load_cluster(tmp_path / "machines/trainer/cluster.toml").stores == [a, b, c]


def test_stores_under_one_kernel_are_one_copy_whatever_their_domains(tmp_path: Path) -> None:
    stores = stores_from_init(tmp_path, failure_domain=["x,y,z"])
    assert [copies(*stores), copies(*stores, boot_id="same")] == [3, 1]


@pytest.mark.parametrize(
    ("options", "advice"),
    [
        ({}, "as in --failure-domain rack-1,rack-2,rack-3"),
        ({"failure_domain": ["x,y"]}, "one failure domain for each store"),
        ({"failure_domain": ["x,x,x"]}, "in different failure domains"),
        ({"failure_domain": ["x,y,z"], "store": ["a:1,a:2,c"]}, "the same failure_domain"),
    ],
)
def test_a_script_with_no_sound_answer_is_told_what_to_give(
    tmp_path: Path, options: Any, advice: str
) -> None:
    with pytest.raises(BadConfig, match=advice):
        stores_from_init(tmp_path, **options)
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("options", [{"trial": True}, {"store": ["127.0.0.2,127.0.0.3"]}])
def test_stores_that_are_known_to_share_a_host_need_none(tmp_path: Path, options: Any) -> None:
    assert {store.domain for store in stores_from_init(tmp_path, **options)} == {None}


def test_a_file_without_domains_counts_hosts_and_the_doctor_warns(tmp_path: Path) -> None:
    named = stores_from_init(tmp_path, failure_domain=["x,y,z"])
    config = tmp_path / "cluster.toml"
    config.write_text(re.sub(r', failure_domain = "."', "", config.read_text()))
    unnamed = load_cluster(config).stores
    assert copies(*unnamed) == 3
    assert [check_failure_domain(it[0]).verdict for it in (named, unnamed)] == ["ok", "warn"]
