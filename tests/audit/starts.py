"""Scenarios for starting from what is at hand: a worker's old buffers or `--from`, and a trainer's checkpoint."""

import signal
from pathlib import Path

from tests.audit import weights
from tests.audit.incidents import after
from tests.audit.rig import STORES, heal, now, sleep, thread, together
from tests.audit.scenarios import scenario

SMALL = {"regions": 1, "megabytes": 28, "speed": 4, "settings": {"keyframe_every": 6}}
SPOILS = ["rotten", "torn", "swapped", "foreign", "holed", "short", "renamed", "headless", "files"]


def traffic(pid):
    """What that process's host has received and sent, as the kernel counts it."""
    rows = map(str.split, Path(f"/proc/{pid}/net/dev").read_text().splitlines())
    return next((int(row[1]), int(row[9])) for row in rows if row[0] == "nic:")


def traffic_since(before, pid):
    received, sent = traffic(pid)
    return {"received": received - before[0], "sent": sent - before[1]}


def spoil(r, worker, how):
    """Changes, in place, both buffers that a dead worker has left."""
    paths = sorted(r.c.cluster.shm_dir(worker).glob("*.safetensors"))
    one, two = (path.read_bytes() for path in paths)
    for path, data, other in zip(paths, map(bytearray, (one, two)), (two, one), strict=True):
        body, middle = 8 + int.from_bytes(data[:8], "little"), len(data) // 2
        if how == "rotten":
            for at in (body, r.rng.randrange(body, len(data)), len(data) - 1):
                data[at] ^= 4
        elif how == "torn":
            data[middle:] = other[middle:]
        elif how == "swapped":
            data[:] = other
        elif how == "foreign":  # Another cluster's weights, in this layout.
            tensors = weights.in_order(weights.Model(r.seed + 1, r.size).tensors)
            theirs = b"".join(t.data for _, t in tensors)[: len(data) - body]
            data[body : body + len(theirs)] = theirs
        elif how == "holed":
            data[middle : middle + 3_000_000] = bytes(3_000_000)
        elif how == "short":
            del data[middle:]
        elif how == "renamed":  # The header is still valid, and every chunk is right.
            data[:body] = data[:body].replace(b'"embed"', b'"embee"')
        elif how == "headless":
            data[:body] = r.rng.randbytes(body)
        elif how == "files":
            for file in path.with_suffix("").glob("*.json"):
                file.write_bytes(file.read_bytes().upper())
        with path.open("r+b") as file:
            file.write(data)
            file.truncate()


@scenario(190, **SMALL, workers=4, long_rollouts=False)
async def old_buffers(r):
    """Workers are killed as a version arrives, or restarted, and miss up to five. Most find their buffers spoiled."""

    async def take_down(worker, how):
        if r.rng.random() < 0.4:
            fault = await r.stop(worker, signal.SIGUSR1)
        else:
            r.pin(worker, 3)
            await sleep(0.05 + r.rng.random() ** 2)
            fault = await r.kill(worker)
        if how:
            await sleep(1)  # A file that shrinks would kill a reader that is still hashing it.
            await thread(spoil, r, worker, how)
        return fault

    async def restart(spoils, missed):
        hows = dict(zip(r.rng.sample(r.workers(), len(spoils)), spoils, strict=True))
        await r.settle()
        await sleep(max(0, r.called + 6 - now()))
        t0, had, before = now(), r.head, {w: traffic(r.c.pid(w)) for w in hows}
        if missed:
            await r.publish()
        faults = await together(*map(take_down, hows, spoils))
        for kind in missed[1:]:
            await r.publish(kind, new_layout=kind == "reshape")
        await heal(*faults)
        await r.settle()
        for worker, how in hows.items():
            used = traffic_since(before[worker], r.c.pid(worker))
            r.log("taken_up", t0=t0, w=worker, had=had, spoiled=how, **used)
            r.pin(worker, as_file=True)
        await r.versions(1)  # into the other buffer
        await r.settle()
        for worker in hows:
            r.pin(worker, as_file=True)
        await sleep(2)

    await r.publish(files={"config.json": '{"kind": "made up"}'})
    await r.versions(1)
    spoils = r.rng.sample(SPOILS, len(SPOILS))
    await restart([None] * 4, ["step", "experts"])
    for turn, count in enumerate(r.rng.sample([0, 2, 5], 3)):
        await restart([None, *spoils[turn::3]], ["step"] * count)
    await restart([None, "rotten"], ["step", "add"])
    await restart(["only by a new layout", "torn"], ["step", "reshape", "step"])


@scenario(100, **SMALL, workers=3, long_rollouts=False)
async def hosts_with_checkpoints(r):
    """Workers are replaced by hosts with `--from`: an older version, one with a wrong tensor, another model, and a file cut short."""

    def save(path, how):
        tensors = weights.Model(r.seed, r.size).tensors
        other = weights.Model(r.seed + 1, r.size).tensors
        tensors |= {"foreign": other, "one tensor": {"embed": other["embed"]}}.get(how, {})
        weights.write_safetensors(path, tensors)
        if how == "short":
            path.write_bytes(path.read_bytes()[:-1])

    async def replace(worker, how):
        await thread(save, path := r.tmp / f"{worker}.safetensors", how)
        t0, before = now(), traffic(r.c.pid(worker))
        await heal(await r.kill(worker, "empty", options=["--from", str(path)]))
        await r.settle(workers=[worker])
        used = traffic_since(before, r.c.pid(worker))
        r.log("taken_up", t0=t0, w=worker, had=1, spoiled=how, **used)
        r.pin(worker, as_file=True)

    for spoils in ([None, "foreign"], [None, "one tensor", "short"]):
        await r.versions(2)
        await r.settle()
        await together(*map(replace, r.rng.sample(r.workers(), len(spoils)), spoils))
    await r.versions(2)


COLD = {"regions": 1, "megabytes": 28, "long_rollouts": False}


@scenario(150, **COLD | {"regions": 2}, workers=2)
async def checkpoints_before_keyframe(r):
    """As a chain's keyframe crosses, all workers start with that version on disk. One region's have a wrong tensor. A store and a relay fail."""
    await r.settle()
    model, odd = weights.Model(r.seed, r.size), r.rng.choice(r.regions)
    paths = {worker: r.tmp / f"{worker}.safetensors" for worker in r.workers()}
    faults = await together(
        *(r.kill(w, "empty", options=["--from", str(path)]) for w, path in paths.items())
    )
    size = (await r.publish(keyframe=True))["size"]
    for recipe in r.recipes:
        model.update(**recipe)
    wrong, lacking = weights.Model(r.seed + 1, r.size).tensors["embed"], r.workers(odd)
    for w, path in paths.items():
        weights.write_safetensors(path, model.tensors | ({"embed": wrong} if w in lacking else {}))
    frozen = await r.freeze(r.rng.choice(STORES))
    await heal(*faults)
    t0 = now()
    for w in paths:
        r.log("from_file", w=w, tag=r.head, lacks=len(wrong.data) * (w in lacking))
    await r.rest(0, 3)
    await r.hold(r.kill(r.rng.choice(r.relays(odd))), 2, 5)
    await r.settle(150)
    await frozen.heal()
    # The checker counts the link's bytes between publishes, and the relays still bring the keyframe in.
    await r.publish(at=t0 + 1.3 * 8 * size / r.rate)


@scenario(170, **COLD, workers=6)
async def cold_region_in_faults(r):
    """A region starts cold. As its keyframe crosses, a worker and a store freeze, and a relay and another worker are killed."""
    await r.settle()
    faults = await together(*(r.kill(name, "empty") for name in r.relays() + r.workers()))
    await sleep(3)
    r.log("cold_start", region=r.regions[0], tag=r.head)
    await heal(*faults)
    frozen, killed = r.rng.sample(r.workers(), 2)
    await together(
        after(r, 10, 40, lambda: r.hold(r.freeze(frozen), 15, 25)),
        after(r, 10, 60, lambda: r.hold(r.kill(killed), 0, 5)),
        after(r, 10, 50, lambda: r.hold(r.freeze(r.rng.choice(STORES)), 10, 20)),
        after(r, 20, 50, lambda: r.hold(r.kill(r.rng.choice(r.relays())), 2, 10)),
        after(r, 10, 70, r.publish),
    )
    await r.settle(200)
    await r.versions(2)


@scenario(170, **SMALL, workers=2, slow_uploads=True)
async def checkpoints(r):
    """Trainers of one to three ranks resume: from old versions, from wrong weights and from none. Once a store dies meanwhile."""

    async def resume(age, spoiled=None, lost=None):
        """With no `age` it has no checkpoint."""
        await r.kill_trainer()
        trainer = await r.new_trainer(ranks=next(ranks))
        t0, before, chain = now(), traffic(trainer.process.pid), len(r.recipes)
        if age is not None:
            await trainer.ask("prepare", recipes=r.recipes[: chain - age])
            call = r.spawn(trainer.ask("resume", spoiled=spoiled))
            fault = lost and await r.kill(lost, silently=r.rng.random() < 0.5)
            await call
        head = r.head
        await r.publish()
        used = traffic_since(before, trainer.process.pid)
        r.log("resumed", t0=t0, by=trainer.name, head=head, age=age, spoiled=spoiled, **used)
        if lost:
            await fault.heal()
        await r.versions(1)

    ranks = iter(r.rng.sample([1, 2, 3] * 3, 9))
    await r.versions(3)
    cases = [(0,), (2,), (5,), (None,), (2, "one bit"), (1, "every chunk"), (1, "the layout")]
    for case in r.rng.sample([*cases, (3, "every chunk", r.rng.choice(STORES))], 8):
        await resume(*case)
    await r.publish("add")
    await resume(2)
    await r.export(r.head)


@scenario(120, **SMALL, workers=5)
async def bulk_joins(r):
    """New hosts copy the weights from their peers. In mid-copy a donor freezes, one dies and one rots, and versions go on."""
    async with r.training(every=7):
        for _ in range(2):
            first, second, frozen, killed, rotten = r.rng.sample(r.workers(), 5)
            await heal(*await together(r.kill(first, "empty"), r.kill(second, "empty")))
            await together(
                after(r, 0.5, 4, lambda: r.hold(r.freeze(frozen), 10, 20)),
                after(r, 0.5, 4, lambda: r.hold(r.kill(killed), 2, 10)),
                after(r, 0, 2, lambda: r.rot_memory(rotten)),
            )
            await r.settle()
            await sleep(20)
