"""The kinds of fault that aim at a replica's hosts."""

from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from dataclasses import replace
from functools import partial
from random import Random

from tests.faults import kinds
from tests.faults.damage import Damage, Names
from tests.faults.injectors import network, peers, replicas
from tests.faults.kinds import Fault, Kind, all_emptied, all_frozen, all_killed, pairs
from tests.faults.rig import Rig
from tests.faults.split import SPLIT

# Of the other kinds, those whose outcome depends most on how the model is split.
USUAL_KINDS = (
    "log_lost",
    "log_rolled_back",
    "kill_relay",
    "freeze_relay",
    "empty_disk_relay",
    "operator_rolls_back",
)
RELAYS, WORKERS = (SPLIT.having(role) for role in ("relay", "worker"))


def _inside(rig: Rig, kind: str, fault: Fault) -> AbstractContextManager[None]:
    return rig.within_a_fault(kind, fault.damage, fault.inject(rig))


def _severed(victim: str, others: Sequence[str]) -> Fault:
    inject = partial(network.severed, victim=victim, peers=others, ways=["in", "out"])
    return Fault([victim], Damage(severed=pairs([victim], others)), inject)


def _cut_off(host: str, hosts: Sequence[str], rng: Random) -> Fault:
    """From the rest of its replica, from the relays, or from everyone."""
    others, workers = ([name for name in names if name != host] for names in (hosts, WORKERS))
    return _severed(host, rng.choice([others, RELAYS, workers + RELAYS]))


def _restarted(host: str) -> Fault:
    """At once, on its old buffers, before the others may have missed it."""
    inject = partial(replicas.restarted, host=host)
    return Fault([host], Damage(starved=Names([host])), inject)


_OF_A_HOST: dict[str, Callable[[str, Sequence[str], Random], Fault]] = {
    "kill": lambda host, _, rng: rng.choice([all_killed, all_emptied])([host]),
    "freeze": lambda host, *_: all_frozen([host]),
    "cut_off": _cut_off,
    "restart": lambda host, *_: _restarted(host),
}


def host_in_swap(how: str, is_first: bool, rng: Random) -> Fault:
    return _in_swap(rng.choice(SPLIT.replicas), how, is_first, rng)


def _in_swap(hosts: Sequence[str], how: str, is_first: bool, rng: Random) -> Fault:
    phase = rng.choice(replicas.PHASES)
    host = hosts[0] if is_first else rng.choice(hosts[1:])
    laggard = rng.choice([name for name in hosts if name != host])
    fault = _OF_A_HOST[how](host, hosts, rng)

    def inject(rig: Rig) -> AbstractContextManager[None]:
        print(f"aiming at {host}, when {phase}", flush=True)
        return replicas.in_swap(rig, phase, hosts[0], laggard, fault.inject(rig))

    return replace(fault, nodes=[*hosts, "trainer"], inject=inject)


def unlisted_host_in_swap(rng: Random) -> Fault:
    hosts = rng.choice(SPLIT.replicas)
    fault = _in_swap(hosts, rng.choice(["kill", "freeze", "restart"]), rng.random() < 0.5, rng)
    second = partial(_inside, kind="unlisted_host_fails", fault=fault)
    return Fault(hosts, Damage(), partial(replicas.unlisted, hosts=hosts, second=second))


def slow_host(rng: Random) -> Fault:
    """It takes longer over each version than the trainer does, so it skips some."""
    host, bits_per_s = rng.choice(list(SPLIT.parts)), rng.uniform(0.2e6, 1e6)
    inject = partial(peers.throttled, worker=host, bits_per_s=bits_per_s)
    return Fault([host], Damage(starved=Names([host])), inject)


def hosts_stutter(rng: Random) -> Fault:
    hosts = rng.choice(SPLIT.replicas)
    inject = partial(replicas.stuttering, hosts=hosts, seed=rng.getrandbits(32))
    return Fault(hosts, Damage(starved=Names(hosts)), inject)


KINDS: dict[str, Kind] = {
    **{
        f"{how}_{which}_host": Kind(
            partial(host_in_swap, how, which == "first"),
            "root" if how == "cut_off" else None,
            moment="any",
        )
        for how in _OF_A_HOST
        for which in ("first", "other")
    },
    "unlisted_host_fails": Kind(unlisted_host_in_swap, alone=True),
    "slow_host": Kind(slow_host, "root"),
    "hosts_stutter": Kind(hosts_stutter, moment="any"),
    "many_hosts_join": Kind(kinds.many_new_workers),
}
