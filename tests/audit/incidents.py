"""More scenarios: the kinds of request and fault that have been behind bugs. See scenarios.py."""

import io

from tests.audit import hostile
from tests.audit.rig import ETCD, STORES, heal, now, sleep, together
from tests.audit.scenarios import restore, scenario

EVERY_DISK = ("etcd", "store", "relay", "worker")


async def after(r, low, high, act):
    await r.rest(low, high)
    return await act()


async def lose_log(r):
    faults = [await r.kill(name, "empty") for name in ETCD]
    bad_log = r.note_fault("log")
    for fault in faults:
        await fault.heal()
    return bad_log


async def carry_on(r, bad_log):
    await bad_log.heal()
    await r.new_trainer()
    await r.versions(1)
    await r.settle()


# Trainers.


@scenario(200, regions=1, workers=6, megabytes=2, speed=400, long_rollouts=False)
async def replaced_trainer(r):
    """Again and again a trainer is replaced after its upload, while long pins keep the standby buffers.

    The pins end one by one, as the second attempt arrives, and before the workers know that the first has failed.
    """

    async def pin_all():
        for worker in r.rng.sample(r.workers(), len(r.workers())):
            await sleep(0.12)
            r.end_pins(worker)
        await sleep(2)
        for worker in r.workers():  # on the version that this call is about to replace
            r.pin(worker, 9)

    async def take_over():
        await r.rest(0.5, 1.2)
        if await r.open_trainer(spare):
            await r.publish("step", 0.01, meanwhile=pin_all)

    await r.publish("many", 250)
    await r.versions(1)
    spare = await r.start_trainer("trainer-2")
    for _ in range(24):
        doomed = r.trainer
        await r.publish("step", 0.03, meanwhile=take_over)
        spare = doomed


@scenario(50, regions=1, workers=2, megabytes=2, speed=20)
async def small_tensors(r):
    """A thousand tensors of 4 kB each, so that whatever a chunk costs adds up."""
    await r.publish("many", 1000)
    await r.versions(3)


@scenario(150, regions=1, workers=2, megabytes=42, slow_uploads=True)
async def trainer_outage(r):
    """A restarted trainer loses the stores while it fetches the head: briefly, and then for longer than its timeout."""
    for low, high in [(8, 12), (42, 48)]:
        await r.new_trainer()
        await r.publish(
            meanwhile=lambda: after(
                r, 1, 2, lambda: r.hold(r.block([r.trainer.host], STORES), low, high)
            )
        )
        await r.versions(1)
        await r.export(2)


@scenario(260, regions=1, workers=2, megabytes=42, speed=2, slow_uploads=True)
async def ranks(r):
    """A trainer of three ranks. One freezes, briefly and for long. One dies, and then rank 0. Their number changes."""
    await r.new_trainer(ranks=3)
    await r.versions(2)
    await r.publish("add")
    await r.publish("reshape", new_layout=True)
    for low, high in [(3, 8), (34, 38)]:
        rank = r.rng.choice([1, 2])
        await r.publish(
            "dense",
            0.05,
            at=r.called + 6,
            meanwhile=lambda: after(
                r, 0.05, 1.5, lambda: r.hold(r.strike_rank(rank, "freeze"), low, high)
            ),
        )
        await r.versions(1)
    for rank, count in [(r.rng.choice([1, 2]), 2), (0, 4)]:
        await r.publish(
            "dense",
            0.05,
            at=r.called + 6,
            meanwhile=lambda: after(r, 0.05, 1.5, lambda: r.hold(r.strike_rank(rank, "kill"), 0)),
        )
        await r.kill_trainer()
        await r.new_trainer(ranks=count)
        await r.versions(2)
    await r.export(r.head)


# Disks.


async def each_disk(r, how):
    """A store's, then a relay's in each region, then a member's of etcd. Meanwhile a worker's, and a trainer restarts."""
    store, worker = r.rng.choice(STORES), r.rng.choice(r.workers())
    spoiling = r.spawn(r.hold(r.spoil_disk(store, how), 75))
    await r.versions(4)
    exporting = r.spawn(r.export(r.head))
    await r.new_trainer()
    await r.versions(2)
    async with r.training():
        await together(spoiling, exporting)
        await r.cli("wait", "--timeout", 100)
        relays = [r.rng.choice(r.relays(region)) for region in r.regions]
        await together(*(r.hold(r.spoil_disk(name, how), 50, 55) for name in relays))
        await r.cli("wait", "--timeout", 100)
        await together(
            r.hold(r.spoil_disk(r.rng.choice(ETCD), how), 25, 30),
            r.hold(r.spoil_disk(worker, how), 40, 45),
        )
    await r.export(r.head)


@scenario(230, regions=2, workers=2, megabytes=42, own_disks=EVERY_DISK)
async def failing_disks(r):
    """Disks give errors under running nodes, one at a time."""
    await each_disk(r, "failing")


@scenario(230, regions=2, workers=2, megabytes=42, own_disks=EVERY_DISK)
async def hung_disks(r):
    """Disks finish no write, one at a time, while their nodes go on answering."""
    await each_disk(r, "hung")


@scenario(290, regions=2, workers=2, megabytes=42, own_disks=EVERY_DISK)
async def full_disks(r):
    """Disks fill, one at a time. Then those of all the stores do."""
    await each_disk(r, "full")
    await r.cli("wait", "--timeout", 100)
    faults = [await r.spoil_disk(name, "full") for name in STORES]
    await r.publish("dense", 0.1)  # The stores give up their older chain for it.
    await sleep(6)
    faults += [await r.spoil_disk(name, "full") for name in STORES]
    await r.publish("dense", 0.05)
    await r.publish()
    await r.export(r.head)
    await heal(*faults)
    await r.versions(3)


@scenario(330, regions=2, workers=2, megabytes=28, speed=4, own_disks=("relay",))
async def dark_region(r):
    """One region loses power, with its relays and workers, and in the other one relay does. The trainer then rests."""
    dark, other = r.rng.sample(r.regions, 2)
    await r.versions(5)
    await r.settle()
    relays = [*r.relays(dark), r.rng.choice(r.relays(other))]
    faults = await together(
        *(r.kill(name, "synced", silently=True) for name in relays),
        *(r.kill(name, "empty", silently=True) for name in r.workers(dark)),
    )
    await r.rest(2, 5)
    await heal(*faults)
    await r.settle(100)
    await r.versions(3)


@scenario(110, regions=1, workers=2, megabytes=28)
async def failed_reads(r):
    """One store lags and one is lost. For a moment the third, which has the only copy, can't read."""
    lagging, lost, last = r.rng.sample(STORES, 3)
    faults = [await r.kill(lagging)]
    await r.versions(2)
    await r.settle()
    await r.kill_trainer()  # or it would still send the lagging store what that has missed
    faults.append(await r.kill(lost, "empty"))
    doubt = r.note_fault("doubtful", node=lost)
    await r.hold(r.fail_reads(last), 14, 16)
    await heal(*faults)
    await sleep(10)
    await r.export(r.head, "survives")
    await doubt.heal()
    await r.new_trainer()
    await r.versions(2)


@scenario(230, regions=1, workers=2, megabytes=28)
async def empty_disks(r):
    """A machine, with a store and a member of etcd, comes back empty beside one that lags. The third is off."""
    lagging, lost, last = ([STORES[n], ETCD[n]] for n in r.rng.sample(range(3), 3))
    asleep = [await r.kill(name) for name in lagging]
    await r.versions(2)
    await r.settle()
    published = r.head
    await r.kill_trainer()
    store, member = [await r.kill(name, "empty") for name in lost]
    doubts = [r.note_fault("doubtful", node=name) for name in lost]
    rebooting = [await r.kill(name) for name in last]
    await heal(*asleep, store)
    await r.start_unadmitted(lost[1])
    member.undo = None
    await member.heal()
    await heal(await r.kill(r.workers()[0], "empty"))
    if await r.open_trainer(await r.start_trainer()):
        await r.versions(3)
    await heal(*rebooting)
    await sleep(15)
    await r.export(published, "survives")
    await restore(r, r.note_fault("log"))  # It mends whatever has become of the log.
    await heal(*doubts)
    await r.cli("wait", "--timeout", 100)


# Restores and rollbacks.


@scenario(270, regions=1, workers=2, megabytes=28, own_disks=("store",))
async def hard_restores(r):
    """The log is lost three times. A restore is killed; one meets a full store; and one an empty, a lagging and a dying one."""
    bad_log = await lose_log(r)
    await r.cli("restore", limit=r.rng.uniform(3, 15), interrupted=True)
    await r.cli("restore")
    await carry_on(r, bad_log)

    full = await r.spoil_disk(r.rng.choice(STORES), "full")
    bad_log = await lose_log(r)
    failed = (await r.cli("restore"))["code"]
    await full.heal()
    if failed:
        await r.cli("restore")
    await carry_on(r, bad_log)
    await r.cli("wait", "--timeout", 100)

    lagging, lost, last = r.rng.sample(STORES, 3)
    asleep = await r.kill(lagging)
    await r.versions(2)
    await r.settle()
    await r.kill_trainer()  # or it would still send the lagging store what that has missed
    bad_log, doubt = await lose_log(r), r.note_fault("doubtful", node=lost)
    await heal(asleep, await r.kill(lost, "empty"))
    first, dead = await together(
        r.cli("restore", may_refuse=True), after(r, 4, 10, lambda: r.kill(last))
    )
    await dead.heal()
    if first["code"]:
        await r.cli("restore")
    await doubt.heal()
    await carry_on(r, bad_log)
    await r.export(r.head)


@scenario(
    220,
    regions=1,
    workers=3,
    megabytes=28,
    speed=2,
    own_disks=("store",),
    settings={"keyframe_every": 6},
)
async def rollbacks(r):
    """Rollbacks race a publish, and meet a dead store, a paused worker, a restored log and disks that are nearly full."""

    async def roll_back(good):
        await r.cli("rollback", good, version=good)

    async def resume():
        await r.new_trainer()
        await r.versions(2)

    await r.publish(meanwhile=lambda: after(r, 0, 3, lambda: roll_back(2)))
    await resume()
    faults = [
        await r.kill(r.rng.choice(STORES), silently=True),
        await r.freeze(r.rng.choice(r.workers())),
        await r.freeze(r.rng.choice(r.relays())),
    ]
    await r.versions(2)
    await roll_back(r.head - 4)
    await roll_back(r.head - 1)  # back to what was rolled back
    await heal(*faults)
    await resume()
    await r.cli("wait", "--timeout", 100)
    good, bad_log = r.head, await lose_log(r)
    await r.cli("restore")
    await bad_log.heal()
    await roll_back(good)
    await resume()
    await r.versions(3)
    await r.cli("wait", "--timeout", 100)
    good, faults = r.head - 5, [await r.spoil_disk(name, "full") for name in STORES]
    await r.cli("rollback", good, version=good, may_refuse=True)
    await heal(*faults)
    await r.export(good)
    await resume()


@scenario(280, regions=1, workers=2, megabytes=28, bucket=True)
async def bucket(r):
    """The bucket freezes, and dies. Every store loses its disk as `publish` returns, and the next time all of etcd does too."""
    for fault in (r.freeze, r.kill):
        out = await fault("bucket")
        await r.publish()
        doubt = r.note_fault("doubtful", node="bucket")  # It takes no upload for a while.
        await out.heal()
        for _ in range(60):
            if await r.bucket_takes_uploads():
                break
            await sleep(1)
        await doubt.heal()
        await r.versions(2)
    for with_log in (False, True):
        await r.settle()
        away = await r.cut(r.regions[0])
        answer = await r.publish(at=r.called + 6, then_freeze=STORES)
        faults = [await r.kill(name, "empty", since=answer["t"]) for name in STORES]
        doubts = [r.note_fault("doubtful", node=name) for name in STORES]
        bad_log = with_log and await lose_log(r)
        await heal(*faults, away)
        if bad_log:
            await r.cli("restore")
            await bad_log.heal()
        await r.export(r.head, "bucket")
        await r.cli("wait", "--timeout", 100)
        await heal(*doubts)
        await r.new_trainer()
        await r.versions(2)


# The wrong hands. Nothing here is a fault of an honest node, so those owe all that they did before.


@scenario(260, regions=2, workers=2, megabytes=28)
async def hostile_nodes(r):
    """A worker joins many times, and then cries for every piece. A relay asks the stores for every piece."""

    async def attack(what, act, victims):
        fault = r.note_fault("hostile", what=what)
        await together(act, sleep(45))
        # What has frozen them may last for many minutes, and would hide the next attack.
        await heal(*await together(*map(r.kill, victims)))
        await fault.heal()
        await sleep(15)

    relays = r.relays(r.rng.choice(r.regions))
    async with r.training(every=8):
        await attack("many names", hostile.join_many_times(r, relays, 40, 45), [])
        await attack("stalled", hostile.claim_to_be_stalled(r, relays), relays)
        await attack(
            "standing requests",
            together(*(hostile.ask_for_everything(r, name) for name in STORES)),
            STORES,
        )


async def hostile_clients_of(r, path):
    """Each worker gets one kind of abuse, beside the honest load."""
    slow, abandoned, large, pinned = r.rng.sample(r.workers(), 4)
    long = b'{"prompt": "hi", "max_tokens": 16384, "token_interval_s": 1}'
    broken = [
        b"",
        b"[" * 10**6,
        b'{"prompt": "\\ud800"}',
        b'{"prompt": "\xff"}',
        b'{"prompt": "hi", "max_tokens": 1e999}',
    ]
    fault, end = r.note_fault("hostile", what="clients"), now() + 70
    async with r.training():
        while now() < end:
            for _ in range(20 * r.has_readers):
                r.pin(pinned, 30)
            await together(
                *(hostile.post(r, slow, path, hostile.trickle(), 15) for _ in range(100)),
                *(hostile.post(r, slow, path, body, 15) for body in broken),
                *(hostile.post(r, abandoned, path, long, 3) for _ in range(100)),
                *(
                    hostile.post(r, large, path, io.BytesIO(hostile.nested(30)), 15)
                    for _ in range(3)
                ),
                sleep(15),
            )
        await fault.heal()
        await sleep(15)


@scenario(130, regions=1, workers=4, megabytes=14, speed=2)
async def hostile_clients(r):
    """Bodies that never end, are broken or are huge; rollouts that are abandoned; and pins by the score."""
    await hostile_clients_of(r, "/rollout")


@scenario(150, regions=1, workers=4, megabytes=14, speed=2, engine=True, attach=True)
async def hostile_gateway(r):
    """The same, through the gateway."""
    await hostile_clients_of(r, "/v1/completions")


@scenario(150, regions=1, workers=4, megabytes=14, speed=2, engine=True)
async def hostile_gateway_with_one_buffer(r):
    """The same under an engine's default settings, which allow no pins."""
    await hostile_clients_of(r, "/v1/completions")
