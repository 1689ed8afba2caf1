"""Every kind of fault: how one is drawn, what it breaks, and when it strikes."""

from collections.abc import Callable, Iterable, Sequence
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass
from functools import partial
from random import Random
from typing import Literal, get_args

from tests.faults import holds, liar
from tests.faults.damage import Damage, Names
from tests.faults.injectors import (
    buckets,
    clocks,
    disks,
    engines,
    network,
    operators,
    patches,
    peers,
    processes,
    streams,
)
from tests.faults.injectors.network import Way
from tests.faults.machines import Need, provided
from tests.faults.rig import FLEET, Rig
from weightrelay.local.topology import BUCKET

# At any time; as pieces go to the stores; milliseconds after the return; as they cross the link.
Moment = Literal["any", "mid_publish", "after_publish", "mid_transfer"]

ROLES = ("trainer", "etcd", "store", "relay", "worker")
DISKS = ("store", "relay", "worker")
DAY_S = 86_400
_S3_SKEW_S = 15 * 60


@dataclass(frozen=True)
class Fault:
    nodes: Sequence[str]
    damage: Damage
    inject: Callable[[Rig], AbstractContextManager[None]]
    # If its victim can be known only when it strikes, this gives the fault that takes its place.
    aim: "Callable[[Rig], Fault] | None" = None


@dataclass(frozen=True)
class Kind:
    draw: Callable[[Random], Fault]
    needs: Need | None = None
    moment: Moment | None = None  # None is drawn at random.
    # Its injector waits for the cluster to make progress, which a second fault could stop.
    alone: bool = False
    in_crowd: bool = False  # It needs workers that are several hops from their relay.
    is_extra: bool = False  # Only `--kinds` deals it, so that each seed keeps its usual schedule.


def _one(rng: Random, *roles: str) -> str:
    return rng.choice(FLEET.having(*roles))


def all_killed(names: Sequence[str]) -> Fault:
    damage = Damage(down=Names(names), dead=Names(names))
    return Fault(names, damage, lambda rig: processes.killed(rig, names))


def all_frozen(names: Sequence[str]) -> Fault:
    return Fault(names, Damage(down=Names(names)), lambda rig: processes.frozen(rig, names))


def kill(role: str, rng: Random) -> Fault:
    return all_killed([_one(rng, role)])


def freeze(role: str, rng: Random) -> Fault:
    return all_frozen([_one(rng, role)])


def both_relays_down(rng: Random) -> Fault:
    return rng.choice([all_killed, all_frozen])(FLEET.within(rng.choice(FLEET.regions), "relay"))


def two_down(role: str, rng: Random) -> Fault:
    return rng.choice([all_killed, all_frozen])(rng.sample(FLEET.having(role), 2))


def of_trainer(inject: Callable[[Rig], AbstractContextManager[None]], down: bool) -> Fault:
    return Fault(["trainer"], Damage(down=Names(["trainer"] if down else [])), inject)


def two_trainers(first_is_frozen: bool, _: Random) -> Fault:
    inject = partial(processes.second_trainer, first_is_frozen=first_is_frozen)
    return of_trainer(inject, down=first_is_frozen)


def paused_past_retention(rng: Random) -> Fault:
    worker = _one(rng, "worker")
    inject = partial(processes.paused_past_retention, worker=worker)
    return Fault([worker], Damage(down=Names([worker])), inject)


def reader_killed(rng: Random) -> Fault:
    worker = _one(rng, "worker")
    return Fault([worker], Damage(), partial(processes.reader_killed, worker=worker))


def engine_fault(how: str, rng: Random) -> Fault:
    worker = _one(rng, "worker")
    inject = partial(engines.engine_failing, worker=worker, how=how)
    return Fault([worker], Damage(starved=Names([worker])), inject)


def server_fault(how: str, rng: Random) -> Fault:
    worker, number = _one(rng, "worker"), rng.randrange(3)
    inject = partial(engines.server_failing, worker=worker, number=number, how=how)
    return Fault([worker], Damage(lost_a_server=Names([worker])), inject)


def in_mid_patch(how: patches.How, rng: Random) -> Fault:
    worker, seed = _one(rng, "worker"), rng.getrandbits(32)
    inject = partial(patches.struck_in_mid_patch, worker=worker, how=how, seed=seed)
    damage = {
        "kill": all_killed([worker]).damage,
        "freeze": all_frozen([worker]).damage,
        "rot": Damage(rotted=Names([worker])),
    }
    return Fault([worker], damage[how], inject)


def _lost(names: Iterable[str]) -> Damage:
    return Damage(down=Names(names), dead=Names(names), erased=Names(names))


def machine_lost(rng: Random) -> Fault:
    store, member = names = rng.choice(
        list(zip(FLEET.having("store"), FLEET.having("etcd"), strict=True))
    )
    return Fault(names, _lost(names), lambda rig: disks.machine_lost(rig, store, member))


def empty_disk(role: str, rng: Random) -> Fault:
    return all_emptied([_one(rng, role)])


def old_disk(role: str, rng: Random) -> Fault:
    name = _one(rng, role)
    return Fault([name], _lost([name]), lambda rig: disks.aged(rig, name))


def log_lost(rolled_back: bool, _: Random) -> Fault:
    members = FLEET.having("etcd")
    return Fault(members, _lost(members), lambda rig: disks.log_lost(rig, rolled_back))


def full_disks(role: str, count: int, rng: Random) -> Fault:
    names = rng.sample(FLEET.having(role), count)
    return Fault(names, Damage(full=Names(names)), lambda rig: disks.filled(rig, names))


def disk_rot(role: str, rng: Random) -> Fault:
    name, share, seed = _one(rng, role), rng.choice([0.1, 0.5, 1.0]), rng.getrandbits(32)
    inject = partial(disks.disk_rotted, name=name, share=share, seed=seed)
    return Fault([name], Damage(erased=Names([name])), inject)


def failing_reads(rng: Random) -> Fault:
    name = _one(rng, "store")
    return Fault([name], Damage(erased=Names([name])), lambda rig: disks.unreadable(rig, [name]))


def failing_reads_everywhere(_: Random) -> Fault:
    names = FLEET.having("store")
    damage = Damage(down=Names(["trainer"]), erased=Names(names))
    return Fault([*names, "trainer"], damage, lambda rig: disks.all_unreadable(rig, names))


def failing_writes(rng: Random) -> Fault:
    name = _one(rng, "store")
    return Fault([name], Damage(erased=Names([name])), lambda rig: disks.read_only(rig, name))


def memory_rot(idle: bool, rng: Random) -> Fault:
    worker, seed = _one(rng, "worker"), rng.getrandbits(32)
    stopped, inject = (["trainer"], disks.idle_memory_rotted) if idle else ([], disks.memory_rotted)
    damage = Damage(down=Names(stopped), rotted=Names([worker]))
    return Fault([worker, *stopped], damage, lambda rig: inject(rig, worker, seed))


def start_from_checkpoint(rng: Random) -> Fault:
    worker, seed = _one(rng, "worker"), rng.getrandbits(32)
    inject = partial(disks.replaced_by_host_with_checkpoint, worker=worker, seed=seed)
    return Fault([worker], _lost([worker]), inject)


def left_buffers_spoiled(rng: Random) -> Fault:
    worker, seed = _one(rng, "worker"), rng.getrandbits(32)
    inject = partial(disks.left_buffers_spoiled, worker=worker, seed=seed)
    return Fault([worker], all_killed([worker]).damage, inject)


def wire_rot(rng: Random) -> Fault:
    victim = _one(rng, *ROLES)
    return Fault([victim], Damage(), lambda rig: network.bits_flipped(rig, victim))


def pairs(ones: Iterable[str], others: Sequence[str]) -> frozenset[Names]:
    return frozenset(Names((one, other)) for one in ones for other in others)


def _ways(one_way: bool, rng: Random) -> list[Way]:
    ways: list[Way] = ["in", "out"]
    return rng.sample(ways, 1) if one_way else ways


def partition(one_way: bool, rng: Random) -> Fault:
    """A node loses all those that it talks to, or all of one role, or just one."""
    victim = _one(rng, rng.choice(ROLES))
    host = FLEET.hosts[victim]
    groups = {
        "trainer": [FLEET.having("store"), FLEET.having("etcd")],
        "etcd": [FLEET.having("etcd"), FLEET.having("store", "trainer")],
        "store": [FLEET.having(role) for role in ("trainer", "etcd", "store", "relay")],
        "relay": [FLEET.having("store"), *(FLEET.within(host.region, r) for r in DISKS[1:])],
        "worker": [FLEET.within(host.region, "relay")],
    }[host.role]
    groups = [[name for name in group if name != victim] for group in groups]
    everyone = [name for group in groups for name in group]
    others = rng.choice([everyone, everyone, rng.choice(groups), [rng.choice(everyone)]])
    ways = _ways(one_way, rng)
    damage = Damage(severed=pairs([victim], others))
    return Fault([victim], damage, lambda rig: network.severed(rig, victim, others, ways))


def region_cut(one_way: bool, rng: Random) -> Fault:
    region, ways = rng.choice(FLEET.regions), _ways(one_way, rng)
    relays = FLEET.within(region, "relay")
    damage = Damage(severed=pairs(relays, FLEET.within(None)))
    return Fault(relays, damage, lambda rig: network.region_cut(rig, region, ways))


def slow_link(choked: bool, rng: Random) -> Fault:
    """The versions need about 3 Mbit/s. A slow link carries them, and a choked one can't."""
    region = rng.choice(FLEET.regions)
    bits_per_s = rng.uniform(0.2e6, 2e6) if choked else rng.uniform(20e6, 60e6)
    damage = Damage(starved=Names(FLEET.within(region, "worker") if choked else []))
    inject = partial(network.slowed, region=region, bits_per_s=bits_per_s, round_trip_s=0.15)
    return Fault(FLEET.within(region, "relay"), damage, inject)


def clock_jump(rng: Random) -> Fault:
    """Forward by less than the ten years for which the certificates are good."""
    names = [_one(rng, role) for role in rng.sample(["trainer", *DISKS], rng.randint(1, 4))]
    sizes_s = [20, 3600, 30 * DAY_S, 3000 * DAY_S]
    offsets_s = {name: rng.choice([-1, 1]) * rng.choice(sizes_s) for name in names}
    stores = FLEET.having("store") if "bucket" in provided() else []
    skewed = Names(store for store in stores if abs(offsets_s.get(store, 0)) > _S3_SKEW_S)
    return Fault(names, Damage(skewed=skewed), lambda rig: clocks.jumped(rig, offsets_s))


def in_mid_stream(is_killed: bool, rng: Random) -> Fault:
    inject = streams.killed_in_mid_stream if is_killed else streams.frozen_in_mid_stream
    point = rng.choice([holds.HALF_WAY, holds.HALF_WAY, holds.BEFORE_COMMIT])
    return of_trainer(partial(inject, point=point), down=True)


def rank_lost(for_good: bool, _: Random) -> Fault:
    return of_trainer(partial(streams.rank_lost, for_good=for_good), down=True)


def pre_applied_memory_rot(rng: Random) -> Fault:
    worker, seed = _one(rng, "worker"), rng.getrandbits(32)
    damage = Damage(down=Names(["trainer"]), rotted=Names([worker]))
    inject = partial(streams.pre_applied_memory_rotted, worker=worker, seed=seed)
    return Fault([worker, "trainer"], damage, inject)


def all_emptied(names: Sequence[str]) -> Fault:
    return Fault(names, _lost(names), lambda rig: disks.emptied(rig, names))


def both_relays_lose_disks(rng: Random) -> Fault:
    """And in half of the cases, so do half of the region's workers."""
    region = rng.choice(FLEET.regions)
    workers = FLEET.within(region, "worker")
    return all_emptied(FLEET.within(region, "relay") + rng.choice([[], workers[::2]]))


def many_new_workers(rng: Random) -> Fault:
    workers = FLEET.having("worker")
    return all_emptied(rng.sample(workers, len(workers) * 2 // 3))


def slow_join(loses_peer: bool, rng: Random) -> Fault:
    new_worker, how = _one(rng, "worker"), rng.choice(["kill", "freeze"]) if loses_peer else None
    inject = partial(peers.joining_slowly, new_worker=new_worker, peer_fault=how)
    return Fault([new_worker], Damage(down=Names([new_worker])), inject)


def donor_rots(rng: Random) -> Fault:
    new_worker = _one(rng, "worker")
    inject = partial(peers.joining_slowly, new_worker=new_worker, peer_fault="rot")
    return Fault([new_worker], Damage(down=Names([new_worker])), inject)


def of_busiest(fault: Callable[[str], Fault], _: Random) -> Fault:
    """It strikes the worker that is forwarding most."""
    workers = FLEET.having("worker")
    return Fault(
        workers, Damage(), lambda _: nullcontext(), lambda rig: fault(peers.busiest(rig, workers))
    )


def _throttled(worker: str) -> Fault:
    inject = partial(peers.throttled, worker=worker, bits_per_s=0.2e6)
    return Fault([worker], Damage(starved=Names([worker])), inject)


def _lying(lie: str, worker: str) -> Fault:
    inject = partial(peers.replaced_by_liar, worker=worker, lie=lie)
    return Fault([worker], Damage(down=Names([worker])), inject)


def _partitioned_from_peers(worker: str) -> Fault:
    """It still reaches its relays, which go on listing it, and nobody is excused."""
    others = [name for name in FLEET.having("worker") if name != worker]
    inject = partial(network.severed, victim=worker, peers=others, ways=["in", "out"])
    return Fault([worker], Damage(severed=pairs([worker], others)), inject)


def _on_a_peer(
    fault: Callable[[str], Fault], needs: Need | None = None, alone: bool = False
) -> Kind:
    return Kind(partial(of_busiest, fault), needs, alone=alone, in_crowd=True)


def bucket_rot(is_lost: bool, rng: Random) -> Fault:
    share, seed = rng.choice([0.1, 0.5, 1.0]), rng.getrandbits(32)
    return Fault([BUCKET], Damage(), lambda rig: buckets.objects_spoiled(rig, is_lost, share, seed))


def all_stores_lost(with_log: bool, _: Random) -> Fault:
    names = FLEET.having("store", *["etcd"] * with_log)
    return Fault(
        names, _lost(names), buckets.stores_and_log_lost if with_log else buckets.stores_lost
    )


def objects_then_stores_lost(rng: Random) -> Fault:
    names, seed = FLEET.having("store"), rng.getrandbits(32)
    damage = _lost(names) | Damage(erased=Names([BUCKET]))
    return Fault(names, damage, lambda rig: buckets.objects_then_stores_lost(rig, seed))


def stop(role: str, rng: Random) -> Fault:
    name = _one(rng, role)
    inject = operators.worker_stopped if role == "worker" else operators.spare_stopped
    return Fault([name], all_killed([name]).damage, lambda rig: inject(rig, name))


def move(role: str, rng: Random) -> Fault:
    name = _one(rng, role)
    return Fault([name], _lost([name]), lambda rig: operators.moved(rig, name))


def join_unlisted(rng: Random) -> Fault:
    worker = _one(rng, "worker")
    return Fault([worker], _lost([worker]), lambda rig: operators.joined_unlisted(rig, worker))


KINDS: dict[str, Kind] = {
    **{f"kill_{role}": Kind(partial(kill, role)) for role in ROLES},
    **{f"freeze_{role}": Kind(partial(freeze, role)) for role in ROLES},
    "kill_trainer_in_mid_publish": Kind(
        lambda _: of_trainer(processes.killed_in_mid_publish, down=True), moment="mid_publish"
    ),
    "freeze_trainer_in_mid_publish": Kind(
        lambda _: of_trainer(processes.frozen_in_mid_publish, down=True), moment="mid_publish"
    ),
    "machine_lost_after_publish": Kind(machine_lost, moment="after_publish", alone=True),
    "both_relays_down": Kind(both_relays_down),
    "two_stores_down": Kind(partial(two_down, "store")),
    "two_etcd_members_down": Kind(partial(two_down, "etcd")),
    "partition": Kind(partial(partition, False), "root"),
    "one_way_partition": Kind(partial(partition, True), "root"),
    "region_cut_off": Kind(partial(region_cut, False), "root"),
    "region_cut_off_one_way": Kind(partial(region_cut, True), "root"),
    "slow_link": Kind(partial(slow_link, False), "root"),
    "choked_link": Kind(partial(slow_link, True), "root"),
    **{f"empty_disk_{role}": Kind(partial(empty_disk, role)) for role in ("etcd", *DISKS)},
    **{f"old_disk_{role}": Kind(partial(old_disk, role)) for role in DISKS},
    **{f"full_disk_{role}": Kind(partial(full_disks, role, 1), "root") for role in DISKS},
    "full_disks_of_two_stores": Kind(partial(full_disks, "store", 2), "root"),
    **{f"disk_rot_{role}": Kind(partial(disk_rot, role)) for role in DISKS},
    "failing_reads_store": Kind(failing_reads),
    "failing_reads_of_all_stores": Kind(failing_reads_everywhere, alone=True),
    "failing_writes_store": Kind(failing_writes, "root"),
    "wire_rot": Kind(wire_rot, "root"),
    "memory_rot": Kind(partial(memory_rot, False)),
    "memory_rot_while_idle": Kind(partial(memory_rot, True), alone=True),
    "clock_jump": Kind(clock_jump, "libfaketime"),
    "two_trainers": Kind(partial(two_trainers, False), alone=True),
    "two_trainers_one_frozen": Kind(partial(two_trainers, True), moment="mid_publish", alone=True),
    "trainer_rolls_back": Kind(lambda _: of_trainer(processes.rolled_back, down=False), alone=True),
    "burst_of_publishes": Kind(lambda _: of_trainer(processes.burst, down=False), alone=True),
    "worker_paused_past_retention": Kind(paused_past_retention, alone=True),
    "reader_killed_with_pin": Kind(reader_killed, "two buffers"),
    "log_lost": Kind(partial(log_lost, False), alone=True),
    "log_rolled_back": Kind(partial(log_lost, True), alone=True),
    "kill_trainer_in_mid_stream": Kind(partial(in_mid_stream, True), moment="any"),
    "freeze_trainer_in_mid_stream": Kind(partial(in_mid_stream, False), moment="any"),
    "kill_rank": Kind(partial(rank_lost, True), alone=True),
    "freeze_rank": Kind(partial(rank_lost, False), alone=True),
    "staged_memory_rot": Kind(pre_applied_memory_rot, alone=True),
    "left_buffers_spoiled": Kind(left_buffers_spoiled),
    "start_from_checkpoint": Kind(start_from_checkpoint, alone=True, is_extra=True),
    "both_relays_lose_disks": Kind(both_relays_lose_disks),
    **{f"stop_{role}": Kind(partial(stop, role), alone=role == "worker") for role in DISKS},
    **{f"move_{role}": Kind(partial(move, role), alone=True) for role in ("store", "relay")},
    "join_unlisted": Kind(join_unlisted, alone=True),
    "operator_rolls_back": Kind(
        lambda _: of_trainer(operators.rolled_back, down=False), alone=True
    ),
    "kill_feeder": _on_a_peer(lambda worker: all_killed([worker])),
    "freeze_feeder": _on_a_peer(lambda worker: all_frozen([worker])),
    "throttle_feeder": _on_a_peer(_throttled, "root"),
    "feeder_parted_from_peers": _on_a_peer(_partitioned_from_peers, "root"),
    **{f"feeder_{lie}": _on_a_peer(partial(_lying, lie), alone=True) for lie in liar.LIES},
    "many_joiners": Kind(many_new_workers, in_crowd=True),
    "slow_join": Kind(partial(slow_join, False), "root", alone=True, in_crowd=True),
    "donor_lost": Kind(partial(slow_join, True), "root", alone=True, in_crowd=True),
    "donor_rots": Kind(donor_rots, "root", alone=True, in_crowd=True, is_extra=True),
    **{
        f"engine_{how.replace('-', '_')}": Kind(partial(engine_fault, how), "gateway")
        for how in ("restart", "freeze", "fail-load", "hang-load")
    },
    **{
        f"{how}_in_mid_patch": Kind(partial(in_mid_patch, how), "one buffer", "any", alone=True)
        for how in get_args(patches.How)
    },
    **{
        f"server_{how.replace('-', '_')}": Kind(
            partial(server_fault, how), "servers", alone=True, is_extra=True
        )
        for how in engines.SERVER_FAULTS
    },
    "kill_bucket": Kind(lambda _: all_killed([BUCKET]), "bucket"),
    "freeze_bucket": Kind(lambda _: all_frozen([BUCKET]), "bucket"),
    "bucket_rot": Kind(partial(bucket_rot, False), "bucket", alone=True),
    "bucket_loses_objects": Kind(partial(bucket_rot, True), "bucket", alone=True),
    "all_stores_lost": Kind(partial(all_stores_lost, False), "bucket", "after_publish", alone=True),
    "objects_then_stores_lost": Kind(objects_then_stores_lost, "bucket", alone=True),
    "all_stores_and_log_lost": Kind(partial(all_stores_lost, True), "bucket", alone=True),
}
