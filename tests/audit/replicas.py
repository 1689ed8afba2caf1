"""Scenarios for docs/replicas.md. Their hosts are unlisted, and run beside the cluster's own workers."""

import signal

from tests.audit.rig import STORES, Fault, heal, now, sleep
from tests.audit.scenarios import rotate, scenario
from tests.audit.uses import run

PATTERNS = [r"experts\.[01]$", r"experts\.[23]$", r"^(?!.*experts)"]


class Hosts:
    """Each is named REPLICA-NUMBER, and is asked for rollouts throughout."""

    def __init__(self, r):
        self.r, self.places, self.children, self.has = r, {}, {}, {}

    async def add(self, host, machine, *part):
        r, port = self.r, 7991 + len(self.places)
        place = ["--name", host, "--region", r.regions[0], "--address", f":{port}"]
        self.places[host] = machine, [*place, "--replica", host.split("-")[0], *part]
        r.guests[host] = f"https://{r.c.placements[machine].ip}:{port}"
        await self.start(host)
        r.spawn(self._load(host))

    async def start(self, host):
        r, (machine, flags) = self.r, self.places[host]
        self.children[host] = await run(r, "worker", "--config", r.config, *flags, host=machine)

    async def _ask(self, host):
        async def read(reply):
            got = await reply.json()
            self.has[host] = got["version"]
            return {"tag": got["version"]} | {key: got[key] for key in ("hash", "tokens", "parts")}

        body = {"prompt": self.r.new_prompt(), "max_tokens": 3, "name_tensors": True}
        body["token_interval_s"] = self.r.rng.choice([0, 0, 0.05, 1])
        await self.r._request("across", host, "/rollout", body, read, 60, prompt=body["prompt"])

    async def _load(self, host):
        while True:
            self.r.spawn(self._ask(host))
            await self.r.rest(0.1, 0.4)

    async def recover(self):
        t0, head = now(), self.r.head
        self.has.clear()
        while lacking := [host for host in self.places if self.has.get(host, 0) < head]:
            if now() > t0 + 90:
                break
            await sleep(0.1)
        self.r.log("replica_back", t0=t0, lacking=lacking)

    async def stop(self):
        for child in self.children.values():
            child.terminate()
            await child.wait()
        for log in (self.r.c.dir / "logs").glob("worker-*.log"):
            for line in log.read_text(errors="replace").splitlines():
                if "unexpected error" in line:
                    self.r.log("bug", node=log.name, text=line[-300:])


@scenario(220, regions=1, workers=1, megabytes=14, speed=8, long_rollouts=False)
async def replica(r):
    """Each of a replica's three hosts is killed, and frozen, as a version arrives."""
    hosts = Hosts(r)
    for n in (1, 2, 3):
        await hosts.add(f"stage-{n}", *r.workers(), "--part", f"{n}/3")
    await hosts.recover()
    faults = [(host, how) for host in hosts.places for how in (signal.SIGKILL, signal.SIGSTOP)]
    for host, how in r.rng.sample(faults, len(faults)):
        await r.publish(r.rng.choice(["step", "experts", "add"]), at=r.called + 6)
        await sleep(0.3 * r.rng.random() ** 2)
        fault = Fault(r, now(), None, "replica", host=host, how=how.name)
        hosts.children[host].send_signal(how)
        await sleep(0.1)
        t0 = now()
        await r.versions(2)
        r.log("host_out", t0=t0, host=host)
        if how == signal.SIGKILL:
            await hosts.start(host)
        else:
            hosts.children[host].send_signal(signal.SIGCONT)
        await hosts.recover()
        await fault.heal()
    await hosts.stop()


@scenario(170, regions=1, workers=3, megabytes=14, speed=8, long_rollouts=False)
async def two_replicas(r):
    """One is split by layer, and one by expert. Stores and relays fail, chains end, and a machine is parted from the others."""
    hosts, machines = Hosts(r), r.workers()
    for n, machine in enumerate(machines, 1):
        await hosts.add(f"stage-{n}", machine, "--part", f"{n}/3")
        await hosts.add(f"expert-{n}", machine, "--tensors", PATTERNS[n - 1])
    await hosts.recover()
    for strike in (r.freeze, lambda name: r.kill(name, "empty")):
        await r.publish("dense", 0.15, at=r.called + 6)
        faults = [await strike(r.rng.choice(names)) for names in (r.relays(), STORES)]
        await r.versions(2)
        await heal(*faults)
        await r.cli("wait", "--timeout", 100)
    good = r.head
    await r.publish("reshape", new_layout=True)
    await r.publish(keyframe=True)
    await hosts.recover()
    await r.cli("rollback", good, version=good)
    await r.new_trainer()
    await r.publish(new_layout=True)
    await hosts.recover()
    for n in (1, r.rng.choice([2, 3])):
        await r.publish(at=r.called + 6)
        await sleep(0.3 * r.rng.random() ** 2)
        fault = Fault(r, now(), None, "replica", machine=n)
        others = [machine for machine in machines if machine != machines[n - 1]]
        block = await r.block([machines[n - 1]], others, r.rng.choice(["both", "in", "out"]))
        t0 = now()
        await r.versions(2)
        for name in ("stage", "expert"):
            r.log("host_out", t0=t0, host=f"{name}-{n}")
        await block.heal()
        await hosts.recover()
        await fault.heal()
    await hosts.stop()


@scenario(130, regions=1, workers=1, megabytes=14, speed=8, long_rollouts=False)
async def replica_rotation(r):
    """Every key is replaced under a replica's load. One host sleeps through a stage, and one restarts after the last."""
    hosts = Hosts(r)
    for n in (1, 2, 3):
        await hosts.add(f"stage-{n}", *r.workers(), "--part", f"{n}/3")
    await hosts.recover()
    sleeper, restarted = r.rng.sample([*hosts.places], 2)
    async with r.training():
        await rotate(r, "trust")
        fault = Fault(r, now(), None, "replica", host=sleeper, how="SIGSTOP")
        hosts.children[sleeper].send_signal(signal.SIGSTOP)
        await rotate(r, "switch")
        hosts.children[sleeper].send_signal(signal.SIGCONT)
        await hosts.recover()
        await fault.heal()
    await r.publish(keyframe=True)
    await r.cli("prune")
    await hosts.recover()
    async with r.training():
        await rotate(r, "retire")
    fault = Fault(r, now(), None, "replica", host=restarted, how="SIGKILL")
    hosts.children[restarted].kill()
    await hosts.children[restarted].wait()
    await hosts.start(restarted)
    await hosts.recover()
    await fault.heal()
    await hosts.stop()
