"""More scenarios: nodes that fail only in part. See scenarios.py."""

from tests.audit.rig import ETCD, STORES, heal, now, sleep, together
from tests.audit.scenarios import scenario


async def stutter(r, name, seconds, stopped_s, running_s):
    """As on a host that swaps. It counts as out throughout."""
    doubt, end = r.note_fault("doubtful", node=name), now() + seconds
    while now() < end:
        await r.stall(name, stopped_s * r.rng.uniform(0.8, 1))
        await sleep(running_s)
    await doubt.heal()


async def crash_loop(r, name, seconds):
    doubt, end = r.note_fault("doubtful", node=name), now() + seconds
    while now() < end:
        await heal(await r.kill(name))
        await r.rest(0.2, 3)
    await doubt.heal()


@scenario(400, regions=2, workers=2, megabytes=84)
async def slow_store(r):
    """One store's NIC crawls: first what it sends, and then both ways. Meanwhile a trainer restarts."""
    for store, way in zip(r.rng.sample(STORES, 2), ["out", "both"], strict=True):
        await r.settle()
        slow = await r.slow_nic(store, 0.1, way)
        await r.publish("dense", 0.1, at=r.called + 6)
        await r.settle()
        await r.new_trainer()
        await r.versions(2)
        await slow.heal()
        await r.cli("wait", "--timeout", 100)


@scenario(190, regions=2, workers=3, megabytes=42)
async def slow_relay(r):
    """In each region one relay's NIC crawls, and then one worker's."""
    async with r.training(every=8):
        for names in (r.relays, r.workers):
            faults = [
                await r.slow_nic(r.rng.choice(names(region)), 0.05, way)
                for region, way in zip(r.rng.sample(r.regions, 2), ["out", "both"], strict=True)
            ]
            await r.rest(50, 55)
            await heal(*faults)
            await sleep(20)


@scenario(220, regions=2, workers=2, megabytes=42)
async def stutters(r):
    """Each in turn runs only in short bursts: a store, a relay of each region, and a member of etcd."""
    async with r.training(every=7):
        for stopped_s in (0.9, 2.2):
            await stutter(r, r.rng.choice(STORES), 35, stopped_s, 0.05)
            await together(
                *(stutter(r, r.rng.choice(r.relays(it)), 35, stopped_s, 0.05) for it in r.regions)
            )
            await stutter(r, r.rng.choice(ETCD), 15, stopped_s, 0.05)
            await sleep(5)


@scenario(190, regions=2, workers=2, megabytes=42)
async def crash_loops(r):
    """A store, a relay of each region, and a member of etcd each die again and again as they start."""
    async with r.training(every=7):
        await crash_loop(r, r.rng.choice(STORES), 45)
        await sleep(5)
        await together(*(crash_loop(r, r.rng.choice(r.relays(it)), 50) for it in r.regions))
        await crash_loop(r, r.rng.choice(ETCD), 25)
        await sleep(10)


@scenario(240, regions=2, workers=2, megabytes=42, settings={"keyframe_every": 6})
async def partial_partitions(r):
    """Single pairs lose each other, while every worker keeps a path and the trainer two stores."""

    def way():
        return r.rng.choice(["in", "out", "both"])

    async with r.training(every=7):
        for _ in range(4):
            a, b, c = r.rng.sample(STORES, 3)
            pairs = [([r.trainer.host], [a]), ([a], [r.rng.choice([b, c])])]
            pairs += [([name], [r.rng.choice(ETCD)]) for name in [r.trainer.host, *STORES]]
            for region in r.regions:
                # One region reaches only the store that the trainer can't.
                pairs.append((r.relays(region), [b, c] if region == r.regions[0] else [b]))
                pairs += [([w], [r.rng.choice(r.relays(region))]) for w in r.workers(region)]
            faults = [await r.block(these, those, way()) for these, those in pairs]
            await r.rest(32, 38)
            await heal(*faults)
            await r.rest(8, 12)


@scenario(260, regions=1, workers=2, megabytes=28, own_disks=("etcd",))
async def ailing_leader(r):
    """etcd's leader loses one follower, has a NIC that crawls, runs in short bursts, and has its disk hang."""
    async with r.training(every=7):
        leader = await r.etcd_leader()
        follower = r.rng.choice([name for name in ETCD if name != leader])
        await r.hold(r.block([leader], [follower], r.rng.choice(["in", "out"])), 25, 30)
        for speed in (0.1, 0.04):
            await sleep(8)
            await r.hold(r.slow_nic(await r.etcd_leader(), speed, "out"), 38, 42)
        await sleep(8)
        await stutter(r, await r.etcd_leader(), 30, 0.8, 0.02)
        await r.hold(r.spoil_disk(await r.etcd_leader(), "hung"), 30, 35)
        await sleep(10)


@scenario(170, regions=2, workers=2, megabytes=84)
async def lagging_relay(r):
    """In each region one relay's NIC has a fifth of the link's rate, and dense deltas come."""
    await r.settle()
    faults = [
        await r.slow_nic(r.rng.choice(r.relays(region)), 0.2, way)
        for region, way in zip(r.rng.sample(r.regions, 2), ["out", "both"], strict=True)
    ]
    for share in (0.1, 0.16):
        await r.publish("dense", share, at=now() + 6)
        await r.settle()
    await heal(*faults)
    await r.versions(2)
