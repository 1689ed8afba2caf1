"""When a member with data gives up its seat, on virtual time."""

import math
from pathlib import Path
from types import SimpleNamespace

import pytest

from tests.machine.kit import Site
from weightrelay.machine.membership import Membership


def start(site: Site, majorities: list[tuple[float, float]]) -> float | None:
    """When it asks to be removed, if the others have a majority only at these times."""
    own, clock, asked = site.hosts[0], [0.0], []
    (wal := Path(site.folder, "etcd/data/member/wal")).mkdir(parents=True, exist_ok=True)
    (wal / "0.wal").touch()
    member = Membership(site.lab / "cluster.toml", f"{own}:2379", own, site.folder / "etcd")

    def join(*_: object) -> list[str]:
        asked.append(sum(clock))
        return ["etcd"]

    def in_majority(_: object) -> bool:
        return any(since <= sum(clock) < until for since, until in majorities)

    with pytest.MonkeyPatch.context() as patch:
        time = SimpleNamespace(monotonic=lambda: sum(clock), sleep=clock.append)
        patch.setattr("weightrelay.machine.membership.time", time)
        patch.setattr(member, "_is_running", lambda _: True)
        patch.setattr(member, "_in_majority", in_majority)
        patch.setattr(member, "_join", join)
        member.command()
    return min(asked, default=None)


def test_a_member_keeps_its_seat_until_etcd_would_add_it_again(site: Site) -> None:
    hosts = ",".join(site.hosts[:3])
    site.init("--name=lab", f"--etcd={hosts}", f"--store={hosts}", f"--relay=eu={site.hosts[3]}")
    assert start(site, [(0, math.inf)]) == 5
    assert start(site, [(0, 3), (14, 17), (20, math.inf)]) == 25
    assert start(site, [(0, 3)]) is None
