"""Faults of a replica's hosts, aimed at the moments of a swap."""

import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager
from random import Random
from typing import Literal

from tests.faults import holds
from tests.faults.damage import Damage, Names
from tests.faults.history import Published, now
from tests.faults.injectors.processes import frozen, killed
from tests.faults.injectors.streams import held
from tests.faults.rig import Rig, confirm, within

# The next version is in the standby buffers, and is committed once the fault has struck;
# it has just been committed;
# every host has built it but one, which is held up until the fault has struck;
# the first host has just swapped, and the others may not have heard.
Phase = Literal["pending", "committed", "one_lags", "first_swapped"]
PHASES: tuple[Phase, ...] = ("pending", "committed", "one_lags", "first_swapped")

_BUILD_S = 0.5
_STUTTER_VERSIONS = 4


@contextmanager
def in_swap(
    rig: Rig, phase: Phase, first: str, laggard: str, injection: AbstractContextManager[None]
) -> Iterator[None]:
    """Only the harness's own delay, of some milliseconds, lies between the moment and the fault."""
    with ExitStack() as fault:
        with ExitStack() as aim:
            if phase == "pending":
                aim.enter_context(held(rig, rig.pid("trainer"), holds.BEFORE_COMMIT))
            elif phase == "first_swapped":
                _await_swap(rig, first)
            elif phase == "committed":
                _await_commit(rig)
            else:
                with held(rig, rig.pid("trainer"), holds.BEFORE_COMMIT):
                    aim.enter_context(frozen(rig, [laggard]))
                _await_commit(rig)
                time.sleep(_BUILD_S)
            fault.enter_context(injection)
        yield


def _await_commit(rig: Rig) -> None:
    began_s = now()
    confirm(
        within(20, lambda: rig.publishes.of(Published, began_s), 0.001), "nothing was published"
    )


def _await_swap(rig: Rig, host: str) -> None:
    with rig.local.log_path(host).open("rb") as log:
        log.seek(0, 2)
        confirm(within(20, lambda: b"serving version" in log.read(), 0.0005), "it did not swap")


@contextmanager
def restarted(rig: Rig, host: str) -> Iterator[None]:
    damage = Damage(down=Names([host]), dead=Names([host]))
    with rig.within_a_fault("restart", damage, killed(rig, [host])):
        pass
    yield


@contextmanager
def unlisted(
    rig: Rig, hosts: Sequence[str], second: Callable[[Rig], AbstractContextManager[None]]
) -> Iterator[None]:
    """The hosts start again, and must find each other and their first host through the relays."""
    damage = Damage(down=Names(hosts), dead=Names(hosts))
    with rig.within_a_fault("restart_unlisted", damage, killed(rig, hosts)):
        rig.local.list_workers(but=hosts)
    try:
        rig.settle()
        with second(rig):
            yield
        rig.settle()
        if rig.local.status(hosts[0])["first_host"] != hosts[0]:
            damage = Damage(starved=Names(hosts))
            with rig.within_a_fault("first_host_changes", damage, _listed_again(rig, hosts)):
                pass
    finally:
        rig.local.list_workers()


@contextmanager
def _listed_again(rig: Rig, hosts: Sequence[str]) -> Iterator[None]:
    """The file names another first host, so the replica refuses while its hosts change over."""

    def have_changed_over() -> bool:
        return all(rig.local.status(host)["first_host"] == hosts[0] for host in hosts)

    rig.local.list_workers()
    confirm(within(15, have_changed_over), "the hosts kept their first host")
    yield


@contextmanager
def stuttering(rig: Rig, hosts: Sequence[str], seed: int) -> Iterator[None]:
    """Host after host stands still, mostly for an instant, so that words and swaps cross."""
    rng, began_s = Random(seed), now()

    def stutter() -> bool:
        with frozen(rig, [rng.choice(hosts)]):
            time.sleep(min(rng.lognormvariate(-2.5, 1.5), 3.0))
        return len(rig.publishes.returned(began_s)) >= _STUTTER_VERSIONS

    confirm(within(30, stutter, 0.005), "too little was published")
    yield
