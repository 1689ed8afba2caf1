"""More scenarios: what operators and trainers do, on top of faults. See scenarios.py."""

import shutil

from tests.audit.incidents import after, lose_log
from tests.audit.rig import ETCD, STORES, Fault, heal, now, sleep, together
from tests.audit.scenarios import scenario


async def upheavals_of(r, seconds):
    """In each round a worker, a relay, a store and perhaps a link are out, while three rare things happen."""

    async def step(kind="step", **options):
        answer = await r.publish(kind, 0.03, at=r.called + 5.5, new_layout=True, **options)
        if answer and "tag" in answer:
            kept[:] = [*([] if answer["whole"] else kept), answer["tag"]]

    async def keyframe():
        await r.settle(20, awake)
        await step(keyframe=True)

    async def layout():
        await step(next(layouts, "add"))

    async def rollback():
        good = r.rng.choice(kept[-2:])
        kept[:] = [(await r.cli("rollback", good, version=good)).get("tag", good)]
        await r.new_trainer()

    async def restore():
        bad_log = await lose_log(r)
        kept[:] = [(await r.cli("restore")).get("tag", r.head)]
        await bad_log.heal()
        await r.new_trainer()

    async def killed_trainer():
        await step(meanwhile=lambda: after(r, 0.05, 1, r.kill_trainer))
        await r.new_trainer(r.rng.choice(["trainer", "trainer-2"]))

    def strike(name):
        if r.rng.random() < 0.5:
            return r.freeze(name)
        disk = r.rng.choice(["own"] if name in STORES else ["own", "empty"])
        return r.kill(name, disk, silently=r.rng.random() < 0.5)

    kept, layouts, end = [r.head], iter(["reshape", "add", "reshape"]), now() + seconds
    while now() < end:
        names = [r.rng.choice(group) for group in (r.workers(), r.relays(), STORES)]
        faults = [await strike(name) for name in names]
        away = r.rng.choice([None, *r.regions])
        faults += [await r.cut(away)] if away else []
        awake = [w for w in r.workers() if w not in names and r.c.hosts[w].region != away]
        for event in r.rng.sample([keyframe, layout, rollback, restore, killed_trainer], 3):
            await event()
            await step()
            if r.rng.random() < 0.3:
                await faults.pop(r.rng.randrange(len(faults))).heal()
        await heal(*faults)
        for _ in range(2):
            await step()
        await r.settle()
        await together(r.export(r.head), r.cli("wait", "--timeout", 100))


TANGLED = {"regions": 2, "workers": 2, "megabytes": 14, "speed": 8}


@scenario(330, **TANGLED, settings={"keyframe_every": 4})
async def upheavals(r):
    """Keyframes, new layouts, rollbacks, restores and killed trainers, beside nodes that miss them."""
    await upheavals_of(r, 210)


@scenario(330, **TANGLED, settings={"keyframe_every": 4}, bucket=True, engine=True)
async def bucket_upheavals(r):
    """The same with a bucket, and through the gateway."""
    await upheavals_of(r, 210)


@scenario(
    300,
    regions=1,
    workers=2,
    megabytes=28,
    speed=4,
    own_disks=("etcd", "store", "relay"),
    slow_uploads=True,
    settings={"keyframe_every": 3},
)
async def blackouts(r):
    """Everything loses power in mid-publish or mid-compaction, and starts in any order. One machine is late."""
    names = STORES + ETCD + r.relays() + r.workers()

    async def blackout():
        since = now()
        for name in STORES + ETCD:
            r.cut_power(name)
        await r.kill_trainer()
        for name in names:
            disk = "empty" if name in r.workers() else "synced"
            down[name] = await r.kill(name, disk, since=since, cut=name in r.relays())

    for _ in range(3):
        down, machine = {}, r.rng.randrange(3)
        late = [STORES[machine], ETCD[machine]]
        await r.versions(r.rng.randint(1, 3))
        await r.publish(at=r.called + 6, meanwhile=lambda: after(r, 0, 1.2, blackout))
        await together(
            *(after(r, 0, 6, down[name].heal) for name in names if name not in late),
        )
        await sleep(4)
        await r.export(r.head, "power")
        await r.settle()
        await r.new_trainer()
        await r.versions(1)
        await r.settle()
        await heal(*(down[name] for name in late))
        await r.cli("wait", "--timeout", 100)


@scenario(170, regions=1, workers=2, megabytes=28)
async def overtaken_delta(r):
    """The trainer asks for a keyframe while the delta before it is still on the link."""
    await r.settle()
    await r.publish("dense", 0.12, at=r.called + 6)
    await r.publish(at=r.called + 6, keyframe=True)
    await r.settle(150)
    await r.versions(1)


@scenario(220, regions=1, workers=3, megabytes=42)
async def rot_beside_empty_relays(r):
    """Both relays have lost their disks. Then a worker's memory rots, and later another starts cold."""
    rotten, cold, _ = r.rng.sample(r.workers(), 3)
    await r.settle()
    await heal(*await together(*(r.kill(name, "empty") for name in r.relays())))
    await r.versions(2)
    await r.settle()
    async with r.training(every=10):
        await r.rot_memory(rotten)
        await sleep(70)
        await heal(await r.kill(cold, "empty"))
        await sleep(30)


@scenario(170, regions=1, workers=10, megabytes=28, long_rollouts=False)
async def cold_region(r):
    """Every relay and worker of a region is replaced at once, and the trainer goes on."""
    await r.versions(2)
    await r.settle()
    faults = await together(*(r.kill(name, "empty") for name in r.relays() + r.workers()))
    await sleep(3)
    r.log("cold_start", region=r.c.regions[0], tag=r.head)
    await heal(*faults)
    await sleep(r.rng.uniform(10, 70))
    await r.publish()
    await r.settle(200)
    await r.versions(2)


@scenario(130, regions=1, workers=2, megabytes=28, long_rollouts=False)
async def drain_before_dense(r):
    """A usual delta waits for a long rollout on one worker, and meanwhile a very dense one is published."""
    await r.settle()
    long = r.spawn(r.rollout(r.rng.choice(r.workers()), 80, 0.5))
    await sleep(1)
    await r.versions(2)
    await r.publish("dense", 0.35, at=r.called + 6)
    await r.settle()
    await long
    await r.versions(1)


@scenario(260, regions=1, workers=2, megabytes=28, long_rollouts=False)
async def diverging_run(r):
    """Dense deltas queue for the link until they outweigh a keyframe."""
    await r.settle()
    for _ in range(6):
        await r.publish("dense", 0.16, at=r.called + 6)
    await r.settle(180)
    await r.versions(1)


async def sweep(r, name, folder):
    t0 = now()
    for path in folder.iterdir():
        shutil.rmtree(path, ignore_errors=True) if path.is_dir() else path.unlink(missing_ok=True)
    await Fault(r, t0, None, "swept", node=name).heal()


@scenario(
    200,
    regions=1,
    workers=2,
    megabytes=28,
    speed=2,
    settings={"keyframe_every": 5, "disk_limit_bytes": lambda size: int(size * 1.8)},
)
async def swept_disks(r):
    """Somebody empties the folders of running nodes: a relay's, a worker's, and a store's. Later another store dies."""
    swept, dead, _ = r.rng.sample(STORES, 3)
    await r.versions(5)
    for name in (r.rng.choice(r.relays()), r.rng.choice(r.workers()), swept):
        await sweep(r, name, r.c.data_dir(name))
    await r.versions(2)
    await r.cli("wait", "--timeout", 100)
    down = await r.kill(dead)
    await r.versions(2)
    await r.export(r.head, "repaired")
    await down.heal()


@scenario(90, regions=1, workers=2, megabytes=14, speed=4)
async def swept_memory(r):
    """A worker's folder in shared memory is emptied under it, as systemd's RemoveIPC does."""
    worker = r.rng.choice(r.workers())
    await r.settle()
    await sweep(r, worker, r.c.cluster.shm_dir(worker))
    await r.versions(6)
    await r.publish("add")
    await r.versions(2)
