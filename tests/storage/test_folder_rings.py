"""Checks the label of folders against long histories, with made-up times in place of files."""

import os
from pathlib import Path
from types import SimpleNamespace
from typing import cast

import pytest

from weightrelay.files.finished import Arrivals

START_NS = 1_800_000_000 * 10**9


def arrivals(folder: Path, *times_s: float) -> Arrivals:
    """Describes a folder whose files came at these times."""
    times_ns = (START_NS + int(it * 1e9) for it in times_s)
    statuses = (SimpleNamespace(st_ino=1, st_ctime_ns=it, st_mtime_ns=it) for it in times_ns)
    folder.mkdir(exist_ok=True)
    files = {folder / str(n): cast(os.stat_result, it) for n, it in enumerate(statuses)}
    return Arrivals(folder, files)


def published(sound: Arrivals, labels: dict[str, str]) -> dict[str, str]:
    assert sound.half_replaced(labels) is None
    return sound.labels_after(labels)


@pytest.mark.parametrize("save_s", [0.5, 1.5, 15.5], ids=["in turn", "two at once", "16 at once"])
@pytest.mark.parametrize("size", [16, 17, 18, 33, 300])
def test_a_ring_of_any_size_takes_every_save_and_no_mixture(
    tmp_path: Path, size: int, save_s: float
) -> None:
    labels: dict[str, str] = {}
    for step in range(3 * size):
        folder, end_s = tmp_path / str(step % size), step + save_s
        if step >= size:
            assert arrivals(folder, step - size, end_s, end_s).half_replaced(labels)
        labels = published(arrivals(folder, step, end_s, end_s), labels)


def test_a_half_copy_stays_refused_while_the_rest_of_its_ring_is_published(tmp_path: Path) -> None:
    labels, size = dict[str, str](), 100
    for step in range(2 * size):
        if step > size:
            assert arrivals(tmp_path / "0", 0, size, size).half_replaced(labels)
        if step != size:
            labels = published(arrivals(tmp_path / str(step % size), step, step + 0.5), labels)


def test_old_checkpoints_may_be_published_again_in_any_order(tmp_path: Path) -> None:
    labels: dict[str, str] = {}
    for step in [*range(101), *(it * 37 % 101 for it in range(101))]:
        labels = published(arrivals(tmp_path / str(step), step, step + 0.5), labels)


def test_the_label_stays_small_however_many_folders_are_published(tmp_path: Path) -> None:
    earlier = (f"{2**40 - 2**bit}@{START_NS}" for bit in range(1, 40))
    labels = {"folders": " ".join(earlier)}
    for step in range(1, 200):
        labels = published(arrivals(tmp_path / str(step), step, step + 0.5), labels)
        assert len(labels["folders"]) < 1200


@pytest.mark.parametrize("name", ["latest", "renamed"])
def test_a_half_copy_is_refused_after_a_change_of_mode(tmp_path: Path, name: str) -> None:
    def look(folder: Path, *times: tuple[int, int]) -> Arrivals:
        statuses = (SimpleNamespace(st_ino=1, st_mtime_ns=m, st_ctime_ns=c) for m, c in times)
        return Arrivals(folder, {folder / str(n): it for n, it in enumerate(statuses)})  # type: ignore[misc]

    (tmp_path / "latest").mkdir()
    labels = published(look(tmp_path / "latest", (1, 1), (2, 2), (3, 3)), {})
    folder = (tmp_path / "latest").rename(tmp_path / name)
    assert look(folder, (1, 5), (2, 5), (3, 5)).half_replaced(labels) is None
    assert "0 is not" in str(look(folder, (1, 5), (7, 7), (8, 8)).half_replaced(labels))
    assert look(folder, (6, 6), (7, 7), (8, 8)).half_replaced(labels) is None
