"""Scenarios for engines that take patches from one buffer, alone and three to a worker.

The engine is the fault campaign's. It doesn't check a patch, so a wrong one shows in its tokens.
"""

from collections import Counter

from tests.audit.rig import STORES, heal, now, sleep, thread, together
from tests.audit.scenarios import scenario
from tests.audit.swaps import keep_asking
from tests.faults.engine import FRAIL

PATCHING = {"regions": 1, "workers": 3, "megabytes": 14, "speed": 4, "engine": FRAIL}
NOTICED_S = 3  # Until then a request may still be given to an engine that has failed.


async def until_patched(r):
    """Publishes until every worker has taken a patch, or the scenario would show nothing."""
    tries = Counter()
    await r.settle()
    while left := [w for w in r.workers() if await last_load(r, w) != "patch"]:
        tries.update(left)
        if max(tries.values()) > 3:
            raise RuntimeError(f"{left} took no patch in three versions")
        await r.publish(at=r.called + 6)
        await r.settle()


async def last_load(r, worker):
    return (await thread(r.c.status, worker))["last_load"]


@scenario(150, **PATCHING)
async def patches(r):
    """An engine dies in mid-patch, a worker is killed there, and one's buffer rots. Then come NaNs and a rollback, a dense step, and versions that a worker skips."""

    async def strike_in_patch(worker, how):
        folder, doubt = r.c.data_dir(worker), r.note_fault("doubtful", node=worker)
        (path := folder / f"{how}-in-patch").touch()
        before = (folder / "loading").read_text()
        while (folder / "loading").read_text() in (before, ""):
            await sleep(0.05)
        await r.rest(1, 3)
        if how == "freeze":
            await heal(await r.kill(worker))
        path.unlink()
        await doubt.heal()

    a, b, c = r.rng.sample(r.workers(), 3)
    keep_asking(r, r.workers() * 2, across=True)
    await until_patched(r)
    async with r.training(every=8):
        await together(strike_in_patch(a, "die"), strike_in_patch(b, "freeze"), r.rot_memory(c))
        await sleep(25)
    await until_patched(r)
    await r.publish("specials", at=r.called + 6)
    await r.settle()
    await r.cli("rollback", r.head - 1, version=r.head - 1)
    await r.new_trainer()
    await r.publish("dense", 0.2, at=now() + 6)
    async with r.training():
        await together(
            r.hold(r.freeze(a), 10, 14),
            r.hold(r.kill(r.rng.choice(r.relays()), "empty"), 5, 15),
            r.hold(r.freeze(r.rng.choice(STORES)), 5, 15),
        )
        await sleep(10)
    await until_patched(r)


@scenario(200, **PATCHING, servers=3)
async def several_engines(r):
    """On each worker one engine of three fails for 50 s, and then another. They freeze, or die, hang or fail in a load or in mid-patch."""

    async def ail(worker, number, how):
        await r.rest(0, 6)
        path, t0 = r.c.data_dir(worker) / f"server-{number}" / how, now()
        doubt = r.note_fault("doubtful", node=worker, server=how)
        path.touch()
        if how == "fail-load":  # It has died, and can't start again.
            path.with_name("restart").touch()
        await sleep(NOTICED_S)
        await doubt.heal()
        await r.rest(45, 50)
        path.unlink()
        r.log("ailed", t0=t0, w=worker, how=how)

    keep_asking(r, r.workers(), across=True)
    ailments = ["freeze", "freeze", "fail-load", "hang-load", "die-in-patch", "freeze-in-patch"]
    r.rng.shuffle(ailments)
    for number in r.rng.sample(range(3), 2):
        await until_patched(r)
        async with r.training(every=8):
            await together(*(ail(worker, number, ailments.pop()) for worker in r.workers()))
            await sleep(15)
