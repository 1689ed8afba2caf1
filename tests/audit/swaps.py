"""Scenarios for what an engine's clients see of a swap: pauses, drains, its own routes, and servers that last or restart."""

import os
import signal

import aiohttp

from tests.audit.engine import START_S
from tests.audit.rig import STORES, heal, now, sleep, together
from tests.audit.scenarios import scenario
from tests.faults.lasting_server import LASTING, PID, SOCKET

# A pin of the new version makes short requests wait, so half of the workers have no reader.
SWAPPING = {"regions": 1, "workers": 4, "megabytes": 14, "speed": 4, "pinned_every": 2}
WAVES = SWAPPING | {"workers": 6, "engine": "tests.audit.engine:Slow", "long_rollouts": False}
SHUT = ["/pause", "/sleep", "/abort_requests", "/collective_rpc", "/update_weights"]
SHUT += ["/v1/load_lora_adapter", "/weightrelay/load", "/weightrelay/abort"]


def keep_asking(r, workers, **options):
    """Rollouts of 2 to 30 s, one after another, until the scenario ends."""

    async def ask(worker):
        while True:
            minimum = r.rng.choice([None, None, r.head])
            await r.rollout(worker, r.rng.randint(4, 60), 0.5, minimum, **options)
            await r.rest(0.2, 1)

    for worker in workers:
        r.spawn(ask(worker))


async def try_route(r, worker, route, due, **body):
    async def read(_):
        return {}

    await r._request("shut", worker, route, {"prompt": "hi"} | body, read, 50, route=route, due=due)


@scenario(170, **SWAPPING, engine="tests.audit.engine:Routed", attach=True)
async def paused_rollouts(r):
    """Rollouts go on across versions, beside drains and the engine's own routes. Nodes fail, a rollback comes, and then new files and tensors."""
    frozen, drained, parted, _ = r.workers()
    keep_asking(r, r.workers() * 4, across=True)
    keep_asking(r, [drained])
    for route in ("/generate", "/v1/responses"):
        keep_asking(r, [frozen, drained, parted], route=route)
        await try_route(r, drained, route, 400, across_versions=True)
    async with r.training(every=12):
        await sleep(25)
        await together(
            r.hold(r.freeze(frozen), 10, 20),
            r.hold(r.block([parted], r.relays()), 22, 26),
            r.hold(r.kill(r.rng.choice(r.relays()), "empty"), 5, 15),
            r.hold(r.freeze(r.rng.choice(STORES)), 5, 15),
        )
    await r.cli("rollback", r.head - 2, version=r.head - 2)
    await r.new_trainer()
    await r.publish(at=now() + 10)
    await r.publish(at=r.called + 20, files={"config.json": "{}"})
    await r.publish("add", at=r.called + 14)
    async with r.training(every=12):
        await together(r.hold(r.stop(parted), 0, 2), r.hold(r.kill(frozen), 0, 5))


@scenario(170, **SWAPPING, engine=LASTING)
async def lasting_servers(r):
    """Workers are killed, also in mid-load, and stopped, beside servers that last. Then a server freezes, and one is replaced."""

    def server_of(worker):
        return int((r.c.data_dir(worker) / PID).read_text())

    async def restart(worker, strike):
        t0, before = now(), server_of(worker)
        await strike(worker)
        await r.settle(workers=[worker])
        r.log("outlived", t0=t0, w=worker, servers=[before, server_of(worker)])

    async def kill_in_load(worker):
        folder, doubt = r.c.data_dir(worker), r.note_fault("doubtful", node=worker)
        (folder / "hang-load").touch()
        while not (folder / "half-loaded").exists():
            await sleep(0.05)
        await heal(await r.kill(worker))
        await r.rest(3, 6)
        (folder / "hang-load").unlink()
        await doubt.heal()

    async def strike_server(worker, how):
        doubt = r.note_fault("doubtful", node=worker, server=how.name)
        os.kill(server := server_of(worker), how)
        try:
            await r.rest(22, 26)
            await doubt.heal()
        finally:
            if how == signal.SIGSTOP:
                os.kill(server, signal.SIGCONT)

    async def go_round(worker):
        connector = aiohttp.UnixConnector(str(r.c.data_dir(worker) / SOCKET))
        async with aiohttp.ClientSession(connector=connector) as http:
            for route in [*SHUT, "/v1/completions", "/inference/v1/generate"]:
                async with http.post(f"http://server{route}", json={"prompt": "hi"}) as reply:
                    r.log("shut", w=f"{worker}'s server", route=route, due=403, code=reply.status)

    keep_asking(r, r.workers() * 3, across=True)
    keep_asking(r, r.workers()[1:2])
    a, b, c, d = r.rng.sample(r.workers(), 4)
    await together(go_round(a), *(try_route(r, a, route, 404) for route in SHUT))
    await r.knock("nobody", a, "/health", may=True)
    for route, body in [("/version", None), ("/tokenize", {"a": 1}), ("/generate", {"a": 1})]:
        await r.knock("nobody", a, route, body=body)
    async with r.training(every=12):
        await sleep(25)
        await together(
            restart(a, lambda w: r.hold(r.kill(w), 0, 3)),
            restart(b, lambda w: r.hold(r.stop(w), 0, 3)),
            restart(c, kill_in_load),
            r.hold(r.freeze(r.rng.choice(r.relays())), 10, 20),
        )
        await together(strike_server(d, signal.SIGSTOP), strike_server(a, signal.SIGKILL))
        await sleep(15)


async def wave(r, faults):
    await r.settle()
    await r.publish(at=r.called + 6, files={"config.json": f'{{"after": {r.head}}}'})
    t0, tag = now(), r.head
    await together(faults(), r.versions(1, every=12))
    await r.settle()
    r.log("wave", t0=t0, tag=tag, start_s=START_S)


@scenario(190, **WAVES)
async def restart_waves(r):
    """Three versions need new servers: with no fault, beside a frozen relay and a dead worker, and as each relay in turn loses its disk."""

    async def lose_nodes():
        await together(
            r.hold(r.freeze(r.relays()[0]), 20, 25),
            r.hold(r.kill(r.rng.choice(r.workers()[:3])), 3, 6),
        )

    async def replace_relays():
        for relay in r.relays():
            await heal(await r.kill(relay, "empty"))
            await r.rest(5, 6)

    for faults in (lambda: sleep(0), lose_nodes, replace_relays):
        await wave(r, faults)
    await r.versions(1)


@scenario(190, **WAVES, attach=True)
async def waves_beside_parted_relays(r):
    """A version needs new servers while the relays can't reach each other. So does another, after the first has been restarted."""

    async def part():
        parted = await r.block([first], [second])
        await r.versions(2, every=10)
        await wave(r, lambda: sleep(0))
        await parted.heal()

    first, second = r.relays()
    await part()
    await r.hold(r.stop(first), 2, 3)
    await r.versions(1)
    await part()
