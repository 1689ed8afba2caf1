"""When the hosts of a replica, with one buffer each, may overwrite their version."""

from weightrelay.codec.piece import Attempt
from weightrelay.protocol.manifest import Entry
from weightrelay.protocol.replica import Agreement, Held, Holding, Host, Order

OLD, NEW = (Entry(Attempt(version, 1, 1), f"{version:064}", b"", version) for version in (1, 2))
OTHER = Host("other", "other:1", "2/2")


def first_host_beside(only_copy: Entry | None, declined: int = 0) -> Agreement:
    first = Agreement(is_first=True)
    first.others[OTHER] = Holding("r", OTHER, (OLD,), declined, None, only_copy=only_copy)
    first.choose(Held(OLD), NEW)
    return first


def test_the_first_host_waits_until_the_others_are_ready_and_names_them() -> None:
    first = first_host_beside(only_copy=OLD)
    assert not first.may_overwrite(Held(OLD))
    assert (wait := first.delay(Held(OLD))) and wait.hosts == ("other",)
    assert first_host_beside(only_copy=None).may_overwrite(Held(OLD))


def test_a_host_that_has_declined_the_target_is_not_waited_for() -> None:
    assert first_host_beside(only_copy=OLD, declined=NEW.version).may_overwrite(Held(OLD))


def test_a_later_host_waits_until_the_first_has_begun() -> None:
    later = Agreement(is_first=False)
    assert not later.may_overwrite(Held(OLD))
    for only_copy, may in ((OLD, False), (None, True), (NEW, True)):
        later.order = Order(OLD, NEW, None, None, None, only_copy=only_copy)
        assert later.may_overwrite(Held(OLD)) == may
