"""The kinds of fault that aim at groups of stores, at relays' shares and at a replica's hosts."""

import signal
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from dataclasses import replace
from functools import partial
from random import Random

from tests.faults import holds, kinds
from tests.faults.damage import Damage, Names
from tests.faults.history import now
from tests.faults.injectors import disks, groups, network, peers, replicas, streams
from tests.faults.kinds import Fault, Kind, all_emptied, all_frozen, all_killed, lost, pairs
from tests.faults.rig import Rig
from tests.faults.spread import SPARE, SPREAD

# Of the other kinds, those whose outcome depends most on how the model is spread.
USUAL_KINDS = (
    "machine_lost_after_publish",
    "log_lost",
    "log_rolled_back",
    "kill_relay",
    "freeze_relay",
    "empty_disk_relay",
    "operator_rolls_back",
)
STORES, RELAYS, WORKERS = (SPREAD.having(role) for role in ("store", "relay", "worker"))


def _down(rng: Random, names: Sequence[str]) -> Fault:
    return rng.choice([all_killed, all_frozen])(names)


def _inside(rig: Rig, kind: str, fault: Fault, standing: Damage) -> AbstractContextManager[None]:
    return rig.within_a_fault(kind, fault.damage, standing, fault.inject(rig))


# Stores.


def one_of_each_group_down(rng: Random) -> Fault:
    return _down(rng, [rng.choice(group) for group in SPREAD.groups])


def most_of_a_group_down(rng: Random) -> Fault:
    return _down(rng, rng.sample(rng.choice(SPREAD.groups), rng.choice([2, 3])))


def store_replaced_in_publish(rng: Random) -> Fault:
    store, point = rng.choice(STORES), rng.choice([holds.HALF_WAY, holds.BEFORE_COMMIT])
    inject = partial(
        groups.replaced_in_publish, store=store, point=point, is_quick=rng.random() < 0.5
    )
    # The commit is held until the disk is gone, so the copies that were on it excuse nothing.
    return Fault([store], all_killed([store]).damage, inject)


def store_replaced_in_compaction(rng: Random) -> Fault:
    store = rng.choice(STORES)
    return Fault([store], lost([store]), partial(groups.replaced_in_compaction, store=store))


def store_replaced_in_repair(rng: Random) -> Fault:
    """Then it is replaced again, or so is a store of another group, or one of its sources fails."""
    own, other = rng.sample(SPREAD.groups, 2)
    store, source = rng.sample(own, 2)

    def replacement(name: str) -> Fault:
        return Fault([name], lost([name]), partial(groups.replaced, store=name))

    fault = rng.choice([replacement(store), replacement(rng.choice(other)), _down(rng, [source])])
    # The new store is up, and may catch up in time to count, so nothing is sure to fail.
    standing = Damage(erased=Names([store]))
    second = partial(_inside, kind="second_loss", fault=fault, standing=standing)
    return Fault(
        [store], lost([store]), partial(groups.replaced_in_repair, store=store, second=second)
    )


def regroup(grows: bool, rng: Random) -> Fault:
    """Each of its two keyframes meets a mishap. The change itself excuses nothing."""
    stores = SPARE if grows else SPREAD.groups[-1]
    victims = [rng.choice(stores), rng.choice(SPREAD.groups[0]), rng.choice(RELAYS)]
    mishaps: list[groups.Mishap] = [
        lambda _, send: send(),
        *(partial(_down_during, _down(rng, [victim])) for victim in victims),
        partial(_trainer_killed_during, rng.choice([holds.HALF_WAY, holds.BEFORE_COMMIT])),
        _log_rolled_back_over,
    ]
    inject = partial(groups.regrouped, stores=stores, grows=grows, mishaps=rng.sample(mishaps, 2))
    return Fault(stores, Damage(), inject)


def _down_during(fault: Fault, rig: Rig, send: Callable[[], None]) -> None:
    with _inside(rig, "down_during_keyframe", fault, Damage()):
        _send_and_wait(rig, send)


def _trainer_killed_during(point: signal.Signals, rig: Rig, send: Callable[[], None]) -> None:
    send()
    fault = kinds.of_trainer(partial(streams.killed_in_mid_stream, point=point), down=True)
    with _inside(rig, "trainer_killed_during_keyframe", fault, Damage()):
        pass


def _log_rolled_back_over(rig: Rig, send: Callable[[], None]) -> None:
    members, meanwhile = SPREAD.having("etcd"), partial(_send_and_wait, rig, send)
    inject = partial(disks.log_lost, rolled_back=True, meanwhile=meanwhile)
    with _inside(
        rig, "log_rolled_back_over_keyframe", Fault(members, lost(members), inject), Damage()
    ):
        pass


def _send_and_wait(rig: Rig, send: Callable[[], None]) -> None:
    began_s = now()
    send()
    groups.await_keyframe(rig, began_s)


def tensors_added(rng: Random) -> Fault:
    return kinds.of_trainer(partial(groups.tensors_added, times=rng.choice([1, 2])), down=False)


# Relays.


def relays_down(count: int, rng: Random) -> Fault:
    return _down(rng, rng.sample(RELAYS, count))


def relays_and_replica_lose_disks(rng: Random) -> Fault:
    """Some ranges lose both their owners, and hosts with no peers need them."""
    return all_emptied(rng.sample(RELAYS, rng.choice([2, 3])) + SPREAD.replicas[-1])


def relay_retired(rng: Random) -> Fault:
    relay = rng.choice(RELAYS)
    return Fault([relay], Damage(), partial(groups.relay_retired, relay=relay))


def relay_parted_from_group(rng: Random) -> Fault:
    return _severed(rng.choice(RELAYS), rng.choice(SPREAD.groups))


def _severed(victim: str, others: Sequence[str]) -> Fault:
    inject = partial(network.severed, victim=victim, peers=others, ways=["in", "out"])
    return Fault([victim], Damage(severed=pairs([victim], others)), inject)


# Hosts.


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
    return _in_swap(rng.choice(SPREAD.replicas), how, is_first, rng)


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
    hosts = rng.choice(SPREAD.replicas)
    fault = _in_swap(hosts, rng.choice(["kill", "freeze", "restart"]), rng.random() < 0.5, rng)
    second = partial(_inside, kind="unlisted_host_fails", fault=fault, standing=Damage())
    return Fault(hosts, Damage(), partial(replicas.unlisted, hosts=hosts, second=second))


def slow_host(rng: Random) -> Fault:
    """It takes longer over each version than the trainer does, so it skips some."""
    host, bits_per_s = rng.choice(list(SPREAD.parts)), rng.uniform(0.2e6, 1e6)
    inject = partial(peers.throttled, worker=host, bits_per_s=bits_per_s)
    return Fault([host], Damage(starved=Names([host])), inject)


def hosts_stutter(rng: Random) -> Fault:
    hosts = rng.choice(SPREAD.replicas)
    inject = partial(replicas.stuttering, hosts=hosts, seed=rng.getrandbits(32))
    return Fault(hosts, Damage(starved=Names(hosts)), inject)


KINDS: dict[str, Kind] = {
    "one_store_of_each_group_down": Kind(one_of_each_group_down),
    "most_of_a_group_down": Kind(most_of_a_group_down),
    "store_replaced_in_publish": Kind(store_replaced_in_publish, alone=True),
    "store_replaced_in_compaction": Kind(store_replaced_in_compaction, alone=True),
    "store_replaced_in_repair": Kind(store_replaced_in_repair, "root", alone=True),
    "group_added": Kind(partial(regroup, True), alone=True),
    "group_retired": Kind(partial(regroup, False), alone=True),
    "tensors_added": Kind(tensors_added, moment="any"),
    "two_relays_down": Kind(partial(relays_down, 2)),
    "three_relays_down": Kind(partial(relays_down, 3)),
    "relays_and_replica_lose_disks": Kind(relays_and_replica_lose_disks),
    "relay_retired": Kind(relay_retired, alone=True),
    "relay_parted_from_group": Kind(relay_parted_from_group, "root"),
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
