"""A scenario for docs/replicas.md. Its hosts are unlisted, and run beside the cluster's own worker."""

import os
import signal

from tests.audit.rig import Fault, now, sleep
from tests.audit.scenarios import scenario
from tests.audit.uses import run

HOSTS = {f"stage-{n}": n for n in (1, 2, 3)}


@scenario(220, regions=1, workers=1, megabytes=14, speed=8, long_rollouts=False)
async def replica(r):
    """Each of a replica's three hosts is killed, and frozen, as a version arrives. All three are asked throughout."""
    [machine], children, has = r.workers(), {}, {}

    async def start(host):
        place = ["--name", host, "--region", r.regions[0], "--address", f":{7990 + HOSTS[host]}"]
        part = ["--replica", "stages", "--part", f"{HOSTS[host]}/3"]
        children[host] = await run(r, "worker", "--config", r.config, *place, *part, host=machine)

    async def ask(host):
        async def read(reply):
            got = await reply.json()
            has[host] = got["version"]
            return {"tag": got["version"]} | {key: got[key] for key in ("hash", "tokens", "parts")}

        body = {"prompt": os.urandom(6).hex(), "max_tokens": 3, "name_tensors": True}
        body["token_interval_s"] = r.rng.choice([0, 0, 0.05, 1])
        await r._request("across", host, "/rollout", body, read, 60, prompt=body["prompt"])

    async def load(host):
        while True:
            r.spawn(ask(host))
            await r.rest(0.1, 0.4)

    async def recover():
        t0, head = now(), r.head
        has.clear()
        while (lacking := [h for h in HOSTS if has.get(h, 0) < head]) and now() < t0 + 95:
            await sleep(0.1)
        r.log("replica_back", t0=t0, lacking=lacking)

    for host, number in HOSTS.items():
        r.guests[host] = f"https://{r.c.placements[machine].ip}:{7990 + number}"
        await start(host)
        r.spawn(load(host))
    await recover()
    faults = [(host, how) for host in HOSTS for how in (signal.SIGKILL, signal.SIGSTOP)]
    for host, how in r.rng.sample(faults, len(faults)):
        await r.publish(r.rng.choice(["step", "experts", "add"]), at=r.called + 6)
        await sleep(0.3 * r.rng.random() ** 2)
        fault = Fault(r, now(), None, "replica", host=host, how=how.name)
        children[host].send_signal(how)
        await sleep(0.1)
        t0 = now()
        await r.versions(2)
        r.log("host_out", t0=t0, host=host)
        if how == signal.SIGKILL:
            await start(host)
        else:
            children[host].send_signal(signal.SIGCONT)
        await recover()
        await fault.heal()
    for child in children.values():
        child.terminate()
        await child.wait()
