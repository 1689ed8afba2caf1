"""What is done to the cluster. A scenario only acts: check.py judges the record.

Each starts with three versions served and the load running, and must leave every fault healed.
A "dense" update of share s takes 112 s times s on the link.
"""

import shutil

from tests.audit.rig import ETCD, STORES, heal, now, sleep, together

SCENARIOS = {}


def scenario(seconds, **options):
    """`seconds` is about how long it takes, so that the longest start first. `options` are Rig's."""

    def register(function):
        SCENARIOS[function.__name__] = (function, seconds, options)
        return function

    return register


# With no fault.


@scenario(220, regions=3, workers=2, megabytes=42)
async def steady(r):
    """Every kind of update, an idle link, rollouts that outlast the pin's limit, and callers with no right to be there."""
    kinds = [
        ("experts", 0.06),
        ("same", 0),
        ("bit", 0),
        ("specials", 0),
        ("noise", 0.04),
        ("dense", 0.09),
        ("step", 0.1),
    ]
    for kind, share in r.rng.sample(kinds, len(kinds)):
        await r.publish(kind, share, at=r.called + 6)
        await r.settle()
    await r.versions(3, every=0)
    await r.settle()
    worker = r.workers()[1]
    r.pin(worker, 80)
    long = r.spawn(r.rollout(worker, 80, 1))
    await sleep(2)
    await r.versions(1)
    await r.export(r.head)
    await r.export(r.rng.randrange(1, r.head))
    rollout = {"prompt": "hi", "max_tokens": 1}
    await r.knock("nobody", worker, "/healthz", may=True)
    await r.knock("a client", worker, "/rollout", body=rollout, key=r.key, may=True)
    await r.knock("nobody", worker, "/rollout", body=rollout)
    await r.knock(
        "a wrong key", worker, "/rollout", body=rollout, key={"Authorization": "Bearer " + "0" * 64}
    )
    for node, path in [
        (worker, "/status"),
        (worker, "/metrics"),
        (r.relays()[0], "/status"),
        ("store-1", "/status"),
        ("etcd-1", "/version"),
    ]:
        await r.knock("nobody", node, path)
        await r.knock("plain HTTP", node, path, scheme="http", key=r.key)
    for node, path in [
        (worker, "/subscribe/worker"),
        (r.relays()[0], "/report"),
        ("store-1", "/inventory"),
    ]:
        await r.knock("a client", node, path, key=r.key)
    for node, path in [
        ("store-1", "/inventory"),
        ("store-1", "/subscribe/relay"),
        ("etcd-1", "/version"),
    ]:
        await r.knock("a worker", node, path, certificate=r.c.dir / "keys/worker/tls.pem")
    await long


@scenario(190, regions=2, workers=2, megabytes=84)
async def dense_row(r):
    """One delta of 23% of the weights, and then four in a row that each outlast a step."""
    await r.settle()
    await r.publish("dense", r.rng.uniform(0.22, 0.23))
    await r.settle()
    await r.versions(1)
    await r.settle()
    for _ in range(4):
        await r.publish("dense", r.rng.uniform(0.13, 0.14), at=r.called + r.rng.uniform(11, 12))
    await r.settle()
    await r.versions(2)


@scenario(170, regions=2, workers=2, megabytes=28)
async def slow_link(r):
    """2 Mbit/s, and then a quarter of that, so that one piece takes many seconds."""
    await r.versions(6)
    await r.settle()
    for region in r.regions:
        await r.set_link(region, 0.25)
    await r.versions(2, every=14)
    for kind, share in [("noise", 0.04), ("experts", 0.03), ("noise", 0.035)]:
        await r.settle()
        await r.publish(kind, share, at=now() + 2)
    await r.settle()


@scenario(
    200,
    regions=1,
    workers=2,
    megabytes=28,
    speed=4,
    settings={"keyframe_every": 8, "send_keyframe_every": 16},
)
async def keyframes(r):
    """Keyframes are compacted, and one is sent, between the deltas."""
    await r.versions(26, every=5.5)
    await r.export(r.head - 7)


@scenario(
    170,
    regions=1,
    workers=2,
    megabytes=28,
    settings={"keyframe_every": 5, "disk_limit_bytes": lambda size: int(size * 1.8)},
)
async def small_disks(r):
    """Room for two keyframes and their deltas, and no more. A worker then starts from nothing."""
    await r.versions(14, every=5.5)
    await heal(await r.kill(r.workers()[0], "empty"))
    await r.versions(6, every=5.5)
    await r.export(r.head)
    await r.export(r.head - 4)


@scenario(140, regions=1, workers=3, megabytes=42, speed=2)
async def layouts(r):
    """Tensors come, go and change shape, beside a paused worker; and old weights are rolled back to."""
    before = r.head
    await r.publish("add")
    await r.publish("reshape")
    await r.publish(None, new_layout=True)
    paused = await r.freeze(r.workers()[1])
    await r.versions(2)
    await r.publish("reshape", new_layout=True)
    await r.versions(2)
    await paused.heal()
    await r.export(before + 2)
    await r.cli("rollback", before, version=before)
    await r.publish()
    await r.settle()
    await r.new_trainer()
    await r.publish(new_layout=True)
    await r.versions(2)


# Workers.


@scenario(220, regions=1, workers=5, megabytes=42)
async def paused(r):
    """Workers are paused through 3, 4, 15 and 23 versions. The last wakes beyond a compaction."""
    await r.settle()
    counts = [3, 4, 15, 23]
    faults = [await r.freeze(w) for w in r.rng.sample(r.workers(), len(counts))]
    for done in range(1, max(counts) + 1):
        await r.versions(1, every=5.5)
        if done in counts:
            await r.rest(0, 3)
            await faults[counts.index(done)].heal()
    await r.versions(4)


@scenario(230, regions=2, workers=3, megabytes=42)
async def cuts(r):
    """Links are cut both ways and each way, for long and for short. So are a worker's ways to its relays."""

    async def region(name, ways):
        for way in ways:
            await r.hold(r.cut(name, way), 20, 40)
            await r.rest(25, 30)
        await r.hold(r.cut(name, r.rng.choice(ways)), 2, 9)

    async def worker(name):
        await r.rest(45, 60)
        for way in r.rng.sample(["in", "out", "both"], 2):
            await r.hold(r.block([name], r.relays(name[:2]), way), 20, 28)
            await r.rest(10, 15)

    one, other = r.rng.sample(r.regions, 2)
    async with r.training(every=8):
        await together(
            region(one, ["both", "up"]),
            region(other, ["down", "both"]),
            worker(r.rng.choice(r.workers())),
        )
        await sleep(15)


@scenario(240, regions=2, workers=3, megabytes=42)
async def restarts(r):
    """Workers come back with their own disk, an old one and none, once behind a cut link. Memory rots."""

    async def crashes(region):
        a, b, _ = r.rng.sample(r.workers(region), 3)
        await r.keep_disk(a)
        for name, disk in [(b, "own"), (a, "old"), (b, "empty")]:
            await r.rest(8, 14)
            await r.hold(r.kill(name, disk, silently=r.rng.random() < 0.5), 0, 8)
            await r.settle(100, [name])
        cut = await r.cut(region)
        await heal(await r.kill(a, "empty"))
        await r.rest(20, 25)
        await cut.heal()

    async def rot(region):
        for name, standby in zip(r.workers(region), [False, True, False], strict=False):
            while now() - r.called > 0.5:
                await sleep(0.1)
            await r.rest(2.5, 4.5)  # For the standby: between a version's arrival and its commit.
            await r.rot_memory(name, standby)
            await sleep(30)

    one, other = r.rng.sample(r.regions, 2)
    async with r.training(every=0):
        await together(crashes(one), rot(other))
        await sleep(20)


@scenario(190, regions=1, workers=12, megabytes=28, speed=2, long_rollouts=False)
async def crowd(r):
    """Many workers share one copy. Then some freeze, die or lose their peers, and a third start at once."""
    for _ in range(4):
        await r.settle()
        await r.publish("step", 0.08, at=r.called + 7)
    await r.settle()
    await sleep(18)
    a, b, c, d, *rest = r.rng.sample(r.workers(), len(r.workers()))
    async with r.training():
        await r.rest(0, 6)
        faults = [
            await r.freeze(a),
            await r.kill(b, silently=True),
            await r.block([c, d], [a, b, *rest]),
        ]
        await r.rest(36, 42)
        await heal(*faults)
        await r.settle()
        await heal(*await together(*(r.kill(name, "empty") for name in rest[:4])))
        await sleep(35)


@scenario(190, regions=2, workers=2, megabytes=42, engine=True, attach=True)
async def gateway(r):
    """OpenAI's API on the stand-in engine, with minimum versions, long streams, a pause, a cut and a restart."""

    async def faults():
        a, b = r.rng.sample(r.workers(r.regions[0]), 2)
        await r.hold(r.freeze(a), 30, 40)
        await r.rest(10, 15)
        await r.hold(r.cut(r.regions[1], r.rng.choice(["both", "up", "down"])), 22, 30)
        await r.hold(r.kill(b, r.rng.choice(["own", "empty"])), 0, 5)

    task = r.spawn(faults())
    for _ in range(16):
        await r.versions(1, every=8)
        for worker in r.workers():
            r.spawn(r.rollout(worker, minimum=r.head + r.rng.choice([0, 0, 1])))
        r.spawn(r.rollout(r.rng.choice(r.workers()), 60, 0.5))
    await task
    await r.versions(1)


@scenario(150, regions=1, workers=3, megabytes=42)
async def rolling_stop(r):
    """SIGTERM for each store and relay in turn, and for a worker with rollouts that end in time and that don't."""
    async with r.training():
        for name in r.rng.sample(STORES + r.relays(), 5):
            await r.rest(0, 5)
            await r.hold(r.stop(name), 0, 2)
            await r.cli("wait", "--timeout", 100)
        worker = r.rng.choice(r.workers())
        running = [r.spawn(r.rollout(worker, tokens, 0.5)) for tokens in (10, 100)]
        await sleep(1)
        await heal(await r.stop(worker))
        await together(*running)


# Relays.


@scenario(190, regions=2, workers=2, megabytes=84)
async def frozen_relay(r):
    """In each region a relay freezes in the middle of a dense delta. In the next, one is killed."""
    for fault, share in [
        (r.freeze, 0.22),
        (lambda name: r.kill(name, silently=r.rng.random() < 0.5), 0.2),
    ]:

        async def strike(region):
            await r.rest(4, 16)
            return await fault(r.rng.choice(r.relays(region)))

        await r.settle()
        await r.publish("dense", share + r.rng.uniform(0, 0.01), at=now() + 2)
        faults = await together(*map(strike, r.regions))
        await r.settle()
        await heal(*faults)
        await r.versions(3)


@scenario(130, regions=2, workers=2, megabytes=84, speed=12, long_rollouts=False)
async def paced_link(r):
    """Dense deltas at 72 Mbit/s, which is fast enough to be paced. A relay and a store freeze, and the rate changes."""

    async def dense():
        await r.settle()
        await r.publish("dense", r.rng.uniform(0.3, 0.4), at=r.called + 8)

    for _ in range(3):
        await dense()
    for names in ([r.rng.choice(r.relays(region)) for region in r.regions], [r.rng.choice(STORES)]):
        await dense()
        await together(*(r.hold(r.freeze(name), 6, 8) for name in names))
    for speed in (0.5, 2):
        await r.settle()
        for region in r.regions:
            await r.set_link(region, speed)
        await dense()
        await dense()


@scenario(200, regions=2, workers=2, megabytes=84)
async def woken_relay(r):
    """A relay misses two dense deltas, frozen or cut off. As it wakes, its sibling dies, and a version comes."""
    pairs = [r.rng.sample(r.relays(region), 2) for region in r.regions]
    others = [name for name in r.c.hosts if name != pairs[1][0]]
    await r.settle()
    asleep = [await r.freeze(pairs[0][0]), await r.block(pairs[1][:1], others)]
    for _ in range(2):
        await r.publish("dense", r.rng.uniform(0.19, 0.21))
        await r.settle()
    await heal(*asleep)
    await r.rest(0.5, 3)
    dead = await together(*(r.kill(sibling) for _, sibling in pairs))
    await r.publish(at=now() + r.rng.uniform(1, 7))
    await r.settle()
    await heal(*dead)
    await r.versions(2)


@scenario(160, regions=2, workers=2, megabytes=56)
async def split_relays(r):
    """A region's relays can't reach each other: both ways in one region, and one way in the other."""
    await r.settle()
    faults = [
        await r.block(*([name] for name in r.rng.sample(r.relays(region), 2)), way)
        for region, way in zip(r.rng.sample(r.regions, 2), ["both", "out"], strict=False)
    ]
    await r.versions(5, every=8)
    await r.settle()
    await r.publish("dense", r.rng.uniform(0.15, 0.17))
    await r.settle()
    await heal(*faults)
    await r.versions(4)


@scenario(230, regions=1, workers=3, megabytes=56)
async def relay_disks(r):
    """A relay crashes in mid-transfer, and its disk later has to feed a new worker alone. Disks go old, rot and are lost."""
    crashed, sibling = r.rng.sample(r.relays(), 2)
    new, *others = r.rng.sample(r.workers(), 3)
    await r.keep_disk(sibling)
    await r.settle()
    await r.publish("dense", 0.09)
    await r.rest(2, 6)
    await r.hold(r.kill(crashed), 0, 3)
    await r.versions(3)
    await r.settle()
    faults = [await r.kill(sibling, "old"), await r.block([new], others)]
    await heal(await r.kill(new, "empty"))
    await r.settle()
    await heal(*faults)
    await r.versions(3)
    await r.rot_disk(r.rng.choice(r.relays()))
    await r.versions(4)
    await r.settle()
    await r.versions(1, every=20)
    await r.settle()
    await heal(*await together(*(r.kill(name, "empty") for name in r.relays())))
    await r.versions(5)


# Stores, etcd and trainers.


@scenario(200, regions=1, workers=2, megabytes=42, slow_uploads=True)
async def stores(r):
    """Each in turn freezes, dies, and comes back with an old or an empty disk. Each must then be enough alone."""
    a, b, c = r.rng.sample(STORES, 3)
    await r.keep_disk(a)
    async with r.training():
        await r.rest(0, 6)
        await r.hold(r.freeze(c), 14, 20)
        await r.rest(3, 8)
        await r.hold(r.kill(a, "old", silently=True), 5, 15)
        await r.cli("wait", "--timeout", 100)
        await r.rest(0, 6)
        await r.hold(r.kill(b, "empty"), 0, 5)
        await r.cli("wait", "--timeout", 100)
        await r.rot_disk(c)
        await r.export(r.head, "disk_rot")
        await r.hold(r.block([a], r.relays(), r.rng.choice(["in", "out"])), 20, 25)
    await r.cli("wait", "--timeout", 100)
    for alone in (a, b, c):
        faults = [await r.kill(name) for name in STORES if name != alone]
        await r.export(r.head, "repaired")
        if alone == c:
            await r.publish()
        await heal(*faults)
        await r.cli("wait", "--timeout", 100)
    await r.versions(2)


@scenario(240, regions=1, workers=2, megabytes=28, own_disks=True)
async def lost_machine(r):
    """As `publish` returns, the trainer dies and a store is lost with its disk. In most rounds all others lose power too."""
    for disk, lagging in [("synced", True), ("own", True), ("synced", False), ("synced", True)]:
        lost, slow, _ = r.rng.sample(STORES, 3)
        await r.settle()
        away = [await r.cut(r.regions[0])]
        parted = (
            [await r.block([slow], [name for name in r.c.hosts if name != slow])] if lagging else []
        )
        answer = await r.publish("step", 0.05, at=r.called + 6, then_freeze=STORES + ETCD)
        for name in STORES + ETCD:
            if disk == "synced" and name != lost:
                r.cut_power(name)
        await r.kill_trainer()
        gone = [lost, ETCD[STORES.index(lost)]]
        down = {
            name: await r.kill(name, "empty" if name == lost else disk, since=answer["t"])
            for name in STORES + ETCD
        }
        await heal(*parted)
        for name in ETCD + STORES:
            if name not in gone:
                await down[name].heal()
        await sleep(4)
        await heal(*away)
        await r.export(r.head, "power" if disk == "synced" else "survives")
        await r.settle()
        for name in gone:
            await down[name].heal()
        await together(r.cli("wait", "--timeout", 100, "--no-members"), r.new_trainer())
        await r.versions(1)


@scenario(230, regions=1, workers=2, megabytes=28)
async def etcd_members(r):
    """Members freeze, die, lose their disk and go back to an old one. Then a majority is out for a while."""
    order = r.rng.sample(ETCD, 3)
    await r.keep_disk(order[0])
    async with r.training():
        for name, fault in zip(
            order,
            r.rng.sample([r.freeze, r.kill, lambda n: r.kill(n, silently=True)], 3),
            strict=False,
        ):
            await r.rest(4, 8)
            await r.hold(fault(name), 8, 12)
        await r.rest(8, 10)
        doubt = r.note_fault(
            "doubtful", node=order[0]
        )  # Raft may refuse it, and it must be replaced anyway.
        await heal(await r.kill(order[0], "old"))
        await r.rest(15, 20)
        await r.hold(r.kill(order[0], "empty"), 0, 5)
        await r.cli("wait", "--timeout", 100)
        await doubt.heal()
        faults = [await r.kill(order[1]), await r.freeze(order[2])]
        await r.rest(36, 40)
        await heal(*faults)
        await sleep(20)


async def roll_back_etcd(r):
    faults = await together(*(r.kill(name, "old") for name in ETCD))
    bad_log = r.note_fault("log")
    await heal(*faults)
    return bad_log


async def restore(r, bad_log):
    """As docs/operations.md has it."""
    for fault in [await r.kill(name, "empty") for name in ETCD]:
        await fault.heal()
    await r.cli("restore")
    await bad_log.heal()
    await r.publish()
    await r.new_trainer()
    await r.versions(2)


@scenario(220, regions=1, workers=3, megabytes=28)
async def lost_log(r):
    """All of etcd goes back by some versions, and a worker and a store lose their disks meanwhile. Later two members are lost."""
    await r.keep_disk(*ETCD)
    await r.versions(r.rng.randint(2, 4))
    await r.rest(6, 8)
    bad_log = await roll_back_etcd(r)
    await heal(
        await r.kill(r.rng.choice(r.workers()), "empty"),
        await r.kill(r.rng.choice(STORES), "empty"),
    )
    await together(r.publish(), sleep(22))
    await restore(r, bad_log)
    await r.export(r.head)
    await r.cli("wait", "--timeout", 100)
    faults = [await r.kill(name, "empty") for name in r.rng.sample(ETCD, 2)]
    bad_log = r.note_fault("log")
    await together(r.publish(), sleep(18))
    for fault in faults:  # They come back with the third, as a new cluster.
        fault.undo = None
        await fault.heal()
    await restore(r, bad_log)
    good = r.head - 1
    await r.cli("rollback", good, version=good)
    await r.publish()


@scenario(140, regions=1, workers=3, megabytes=28, long_rollouts=False)
async def undone_commit(r):
    """All of etcd goes back over one commit, within seconds. The one store that missed it is all that the relays reach. A worker loses its disk."""
    unaware = r.rng.choice(STORES)
    await r.settle()
    await r.keep_disk(*ETCD)
    await sleep(6)
    aware = [name for name in STORES if name != unaware]
    from_stores, from_etcd = await r.block([unaware], aware), await r.block([unaware], ETCD)
    await r.publish("bit")
    deadline = now() + 2.5  # The store must be back within a third of the lease.
    while max(r.has.values()) < r.head and now() < deadline:
        await sleep(0.05)
    worker = max(r.workers(), key=r.has.get)
    bad_log = await roll_back_etcd(r)
    await from_etcd.heal()
    from_relays = await r.block(aware, r.relays())
    await heal(await r.kill(worker, "empty"))
    await sleep(35)
    await heal(from_stores, from_relays)
    await restore(r, bad_log)


@scenario(230, regions=1, workers=2, megabytes=42, slow_uploads=True)
async def trainers(r):
    """A trainer is killed in mid-publish, frozen while a second takes over, and parted from etcd as it commits."""

    async def after(low, high, act):
        await r.rest(low, high)
        return await act()

    for low, high in [(0.02, 0.4), (0.4, 1.5), (1.5, 3.2)]:
        await r.settle()
        await r.publish(
            "dense", 0.06, at=r.called + 6, meanwhile=lambda: after(low, high, r.kill_trainer)
        )
        await r.new_trainer(r.rng.choice(["trainer", "trainer-2"]))
        await r.versions(1)

    async def take_over():
        frozen = await after(0.1, 2, lambda: r.freeze_trainer(first))
        await r.new_trainer("trainer-2" if first.host == "trainer" else "trainer")
        await r.versions(r.rng.randint(0, 2))
        await frozen.heal()

    first = r.trainer
    await r.publish("step", 0.1, meanwhile=take_over)
    await r.versions(1)
    await r.publish(trainer=first)
    await r.versions(1)

    def deaf():
        return r.hold(r.block([r.trainer.host], ETCD, r.rng.choice(["in", "both"])), 38, 42)

    await r.publish(meanwhile=lambda: after(1, 4, deaf))
    await r.versions(2)


async def rotate(r, stage):
    await r.cli("rotate", stage)
    await sleep(3)  # "Finish copying before the next."
    r.read_keys()
    for member in ETCD * (stage != "switch"):
        await heal(await r.kill(member))
        await sleep(4)


@scenario(150, regions=1, workers=3, megabytes=28, speed=8)
async def rotation(r):
    """Every key is replaced under load, as docs/security.md has it. The old ones are then tried."""

    async def try_keys(who, keys, key, may):
        await r.knock(who, r.workers()[0], "/rollout", body={"prompt": "hi"}, key=key, may=may)
        for node, role, path in [
            ("store-1", "operator", "/status"),
            (r.relays()[0], "operator", "/status"),
            ("etcd-1", "etcd", "/version"),
        ]:
            await r.knock(who, node, path, certificate=keys / role / "tls.pem", may=may)

    old, old_key = shutil.copytree(r.c.dir / "keys", r.tmp / "old-keys"), r.key
    await try_keys("the keys in use", old, old_key, True)
    async with r.training():
        await rotate(r, "trust")
        await rotate(r, "switch")
    await r.publish(keyframe=True)
    await r.export(r.head - 1)
    await r.cli("prune")
    await r.settle()
    async with r.training():
        await rotate(r, "retire")
        await try_keys("retired keys", old, old_key, False)
        await try_keys("the keys in use", r.c.dir / "keys", r.key, True)
        await heal(await r.kill(r.workers()[-1], "empty"))
        await sleep(10)
    await r.export(r.head)


@scenario(200, regions=2, workers=3, megabytes=42, slow_uploads=True)
async def chaos(r):
    """Random faults at once: in a store, a member of etcd, a relay of each region, a link and a worker."""

    async def lane(names, disks, low, high):
        while now() < end:
            await r.rest(low, high)
            name = r.rng.choice(names)
            others = [other for other in r.c.hosts if other != name]
            fault = r.rng.choice(
                [
                    lambda: r.freeze(name),
                    lambda: r.kill(name, r.rng.choice(disks), silently=r.rng.random() < 0.5),
                    lambda: r.block([name], others, r.rng.choice(["in", "out", "both"])),
                ]
            )
            await r.hold(fault(), 1, 20)
            if name in STORES:  # One machine's loss is all that is promised.
                await r.cli("wait", "--timeout", 10)

    async def links():
        while now() < end:
            await r.rest(30, 70)
            await r.hold(
                r.cut(r.rng.choice(r.regions), r.rng.choice(["both", "up", "down"])), 1, 22
            )

    end = now() + 130
    async with r.training(every=7):
        await together(
            lane(STORES, ["own", "own", "empty"], 15, 30),
            lane(ETCD, ["own"], 10, 30),
            links(),
            lane(r.workers(), ["own", "empty"], 5, 20),
            *(lane(r.relays(region), ["own", "empty"], 10, 30) for region in r.regions),
        )
        await sleep(10)
