"""Scenarios on a cluster from `init` and `run`: its machines fail, and it serves evals."""

import contextlib
import os
import shutil
import signal
import subprocess

import weightrelay
from tests.audit import weights
from tests.audit.clients import failure, seen_hash
from tests.audit.lab import EVALS
from tests.audit.rig import ETCD, STORES, Fault, heal, now, sleep, thread, together
from tests.audit.scenarios import scenario
from tests.audit.uses import as_recorded

LAB = {"lab": True, "regions": 1, "megabytes": 14, "speed": 8, "long_rollouts": False}


def is_down(r, name, t0, how, disk="own"):
    """A fault that is over once `run` has brought the node up."""

    async def undo():
        since = now()
        is_up = await thread(r.c.comes_up, name)
        r.log("came_up", t0=since, node=name, how=how, disk=disk, up=is_up)
        if not is_up:
            raise RuntimeError(f"{name} did not come back: {r.c.last_words(name)}")
        r.off.discard(name)

    r.has.pop(name, None)
    return Fault(r, t0, undo, "down", node=name, disk=disk)


async def kill_role(r, name):
    t0 = now()
    r.off.add(name)
    os.kill(r.c.pid(name), signal.SIGKILL)
    await is_down(r, name, t0, "role").heal()


async def end(r, machine, how="machine", disk="own"):
    """Kills a whole machine, or sends the signal `how` to its `run`. Gives what starts it again."""
    t0, nodes = now(), r.c.nodes(machine)
    r.off.update(nodes)
    if how != "machine":
        r.c.runs[machine].send_signal(getattr(signal, how))
        code = await thread(r.c.runs[machine].wait, 60)
        ended = now()
        while (left := await thread(r.c.processes, machine)) and now() < ended + 5:
            await sleep(0.1)
        r.log("run_ended", t0=t0, t=ended, node=machine, how=how, code=code, left=[*left.values()])
    await thread(r.c.wipe if disk != "own" else r.c.kill, machine)
    if disk == "old":
        (r.tmp / f"old-{machine}").rename(r.c.data_dir(machine))
    faults = [is_down(r, name, t0, how, disk) for name in nodes]

    async def start():
        r.c.run(machine)
        await heal(*faults)

    return start


async def restart(r, machine, how="machine", disk="own"):
    start = await end(r, machine, how, disk)
    await start()


@contextlib.asynccontextmanager
async def frozen(r, machine):
    t0 = now()
    await thread(r.c.signal, machine, signal.SIGSTOP)
    await sleep(0.1)
    faults = [Fault(r, t0, None, "frozen", node=name) for name in r.c.nodes(machine)]
    yield
    doubts = [r.note_fault("doubtful", node=name) for name in r.c.nodes(machine)]
    await heal(*faults)
    await thread(r.c.signal, machine, signal.SIGCONT)
    await heal(*doubts)


async def keep_disk(r, machine):
    async with frozen(r, machine):
        copy = ["cp", "-a", "--sparse=always", r.c.data_dir(machine), r.tmp / f"old-{machine}"]
        await thread(subprocess.run, copy, check=True)


def wait(r):
    return r.cli("wait", "--timeout", 100)


def note_keys(r):
    def under(folder):
        paths = [path for path in folder.rglob("*") if path.is_file()]
        return weights.digests({str(p.relative_to(folder)): p.read_bytes() for p in paths})

    roles = {r.c.dir / "machines" / role: [role, "client"] for role in ("trainer", "operator")}
    for machine in r.c.runs:
        roles[r.c.data_dir(machine) / "folder"] = [r.c.hosts[n].role for n in r.c.nodes(machine)]
    made = under(r.c.dir / "keys")
    for folder, its in roles.items():
        r.log("folder", roles=its, holds=under(folder), made=made)


@scenario(130, **LAB, workers=2)
async def run_roles(r):
    """Each kind of role is killed twice under `run`. Then `run` itself is killed, and stopped."""

    async def strike(machine):
        for name in r.c.nodes(machine) * 2:
            await r.rest(0, 3)
            await kill_role(r, name)
        for how in ("SIGKILL", "SIGTERM"):
            await r.rest(2, 5)
            await restart(r, machine, how)

    async with r.training():
        await together(*(strike(r.rng.choice(it)) for it in (STORES, r.relays(), r.workers())))
        await wait(r)
        await together(*(kill_role(r, name) for name in ETCD))
        await wait(r)
    note_keys(r)
    await r.export(r.head)


@scenario(170, **LAB, workers=2)
async def run_machines(r):
    """Whole machines freeze. Then every server in turn comes back with an empty or an old disk."""
    servers = r.rng.sample(STORES, 3)
    async with r.training():
        for machine in (servers[1], r.relays()[1], r.workers()[1]):
            await keep_disk(r, machine)
        async with frozen(r, servers[2]), frozen(r, r.relays()[0]), frozen(r, r.workers()[0]):
            await r.rest(17, 20)
        await wait(r)
        others = [r.relays()[0], r.workers()[0]], [r.relays()[1], r.workers()[1]], []
        for server, disk, rest in zip(servers, ("empty", "old", "empty"), others, strict=True):
            await r.rest(0, 5)
            await together(*(restart(r, it, disk=disk) for it in (server, *rest)))
            await wait(r)
    for version in (r.head, r.head - 3, max(1, r.head - 18)):
        await r.export(version)


@scenario(200, **LAB, workers=2)
async def run_blackouts(r):
    """All servers die as a publish returns. The two that know least come back first.

    One has an old disk. The next time one has none, and the other had missed the last commit.
    """
    for disk in ("old", "empty"):
        lost, second, last = r.rng.sample(STORES, 3)
        starts = {}
        if disk == "old":
            await keep_disk(r, lost)
        else:
            starts[second] = await end(r, second)
        await r.versions(2)
        rest = [it for it in STORES if it not in starts]
        ended = await together(*(end(r, it, disk=disk if it == lost else "own") for it in rest))
        starts |= zip(rest, ended, strict=True)
        # By the promises' words, they are failed until they have caught up.
        failed = [r.note_fault("doubtful", node=name) for name in r.c.nodes(lost)]
        head, first = r.head, together(starts[lost](), starts[second](), r.publish())
        await r.rest(18, 22)
        await together(first, starts[last]())
        await wait(r)
        await heal(*failed)
        await r.export(head)
        await r.versions(1)


async def ask_by_name(r, worker, version):
    """For that version, for those around the head, and for none."""

    def pin(wanted):
        event = {"w": worker, "t0": now(), "wanted": {"weights_version": wanted}}
        name = f"{worker}@{version}" if worker == EVALS else worker
        try:
            with weightrelay.attach(r.config, name).pin(version=wanted) as it:
                got = {"code": 200, "tag": it.version, "hash": it.hash, "seen": seen_hash(it)}
        except (weightrelay.Stale, weightrelay.PinRevoked) as error:
            got = {"code": 503, "why": str(error)[:200]}
        r.log("named_pin", **event, **got)

    while True:
        await r.rest(0.3, 0.7)
        near = r.head + r.rng.choice([-2, -1, 0, 0, 1])
        for wanted in (
            {"weights_version": version},
            {r.rng.choice(["weights_version", "max_weights_version"]): near},
            {},
        ):
            r.spawn(r.rollout(worker, r.rng.choice([2, 2, 30]), 0.03, wanted=wanted))
        if r.rng.random() < 0.3:
            r.spawn(thread(pin, r.rng.choice([version, near])))


@scenario(200, **LAB, workers=2, engine=True, attach=True, settings={"keyframe_every": 3})
async def evals(r):
    """A kept version grows old, while every store and a relay lose their disks, and is pruned round.

    A worker serves it throughout, though it is killed, wiped and cut off.
    """
    await r.versions(2)
    kept, region = r.head, r.regions[0]
    await r.cli("keep", kept, version=kept)

    def export(version):
        path, config = r.tmp / f"export-{next(r.ids)}", r.c.folder(EVALS) / "cluster.toml"
        words = "-o", f"{path}.safetensors", "--region", region, "--version", version
        return r.cli("export", *words, config=config, version=version, shows="relay_export")

    async def lose_stores():
        for server in r.rng.sample(STORES, 3):
            await restart(r, server, disk="empty")
            await wait(r)

    async def trouble_the_eval():
        await sleep(8)
        r.off.add(EVALS)
        r.c.names.append(EVALS)
        r.c.options[EVALS] = ["--version", str(kept)]
        r.log("eval", w=EVALS, tag=kept)
        r.c.run(EVALS)
        await is_down(r, EVALS, now(), "machine").heal()
        r.spawn(ask_by_name(r, EVALS, kept))
        await r.rest(0, 2)
        await kill_role(r, EVALS)
        await sleep(15)
        await r.hold(r.block([EVALS], r.relays()), 20, 22)

    for worker in r.workers():
        r.spawn(ask_by_name(r, worker, kept))
    async with r.training():
        await together(lose_stores(), trouble_the_eval(), kill_role(r, r.workers()[0]))
        await r.cli("prune", "--keep", 1)
        await r.export(kept, "kept")
        one, other = r.rng.sample(r.relays(), 2)
        await together(restart(r, one, disk="empty"), restart(r, EVALS, disk="empty"), export(kept))
        await wait(r)
        await export(kept)
        await together(export(r.head), kill_role(r, other))
    await r.cli("rollback", kept, version=kept)
    await r.export(kept, "kept")
    await r.cli("keep", kept, "--let-go", version=kept)


@scenario(150, **LAB, workers=4, settings={"missing_workers_share": 0.4})
async def preemption(r):
    """One host of four is taken away, which the share allows, and then a second. Trainers take over from each other."""

    async def take_over(host):
        log, old, t0 = r.c.dir / "logs/trainer.log", r.trainer, now()
        before = len(log.read_text())
        await (r.new_trainer(host) if host else r.open_trainer(old))  # That closes it first.
        answer = await r.publish(trainer=old) if host and old.name not in r.off else None
        pids = {"old": old.process.pid, "new": r.trainer.process.pid}
        r.log("takeover", t0=t0, said=log.read_text()[before:], answer=answer, **pids)

    first, second = r.rng.sample(r.workers(), 2)
    async with r.training():
        start_first = await end(r, first, disk="empty")
        await sleep(24)
        await r.cli("status", "--json")
        async with frozen(r, second):
            await sleep(24)
            await r.cli("status", "--json")
    async with frozen(r, r.rng.choice(STORES)):
        await take_over("trainer-2")
        await r.versions(1)
        await r.cli("status", "--json")
    await start_first()
    await r.kill_trainer()
    await take_over("trainer")
    await r.versions(1)
    await take_over(None)
    await r.versions(1)


@scenario(100, **LAB, workers=2)
async def run_rejoins(r):
    """Two servers come back in a row, with their disks. Just after the second asks etcd to let it in, the first dies again."""
    first, second, _ = r.rng.sample(STORES, 3)
    start = await end(r, second)
    [member] = r.c.data_dir(first).glob("weightrelay/*/etcd-*")
    asks = r.c.log_path(first).read_text().count("accept-loss")
    restarting = r.spawn(restart(r, first))
    while r.c.log_path(first).read_text().count("accept-loss") == asks:
        await sleep(0.1)
    (member / "accept-loss").touch()  # Without the operator's word, it would wait for the second.
    await restarting
    before, joining = len(r.c.log_path(second).read_text()), r.spawn(start())
    while "joins the others" not in r.c.log_path(second).read_text()[before:]:
        await sleep(0.02)
    await r.rest(0.5, 1)
    start = await end(r, first)
    await sleep(10)
    await together(r.publish(), joining)
    await start()
    await wait(r)
    await r.versions(1)


async def batch(r):
    """What a trainer asks of `Workers` after a publish. Some outlast a drain."""
    prompts, t0, least = [r.new_prompt() for _ in range(6)], now(), r.head
    options = {"max_tokens": 30, "token_interval_s": r.rng.choice([0.02, 0.2, 0.5])}
    try:
        workers = weightrelay.Workers(r.config, patience_s=120)
        answers = map(as_recorded, await workers.agenerate(prompts, min_version=least, **options))
    except weightrelay.WeightRelayError as error:
        answers = [failure(error) | {"parts": []}] * len(prompts)
    for prompt, answer in zip(prompts, answers, strict=True):
        r.log("segments", t0=t0, prompt=prompt, asked=30, least=least, **answer)


@scenario(220, **LAB, workers=3, engine=True, settings={"keyframe_every": 3})
async def run_batches(r):
    """A trainer uses `Workers` while machines reboot and freeze, and the whole log is lost and restored.

    A kept version outlasts that, and a `prune` on each side of it.
    """

    async def ask():
        while not is_over:
            batches.append(r.spawn(batch(r)))
            await r.rest(3, 5)

    async def trouble(machines):
        rebooted, asleep = r.rng.sample(machines, 2)
        await r.rest(2, 6)
        await restart(r, rebooted, disk=r.rng.choice(["own", "empty"]))
        await r.rest(8, 12)
        async with frozen(r, asleep):
            await r.rest(17, 20)
        await r.rest(4, 6)
        await restart(r, rebooted, "SIGTERM")

    await r.versions(2)
    kept, batches, is_over = r.head, [], False
    await r.cli("keep", kept, version=kept)
    asking = r.spawn(ask())
    async with r.training():
        await together(trouble(r.workers()), trouble(r.relays()))
        await r.cli("prune", "--keep", 1)
    await wait(r)
    starts = await together(*(end(r, server) for server in STORES))
    bad_log = r.note_fault("log")
    for server in STORES:
        shutil.rmtree(*r.c.data_dir(server).glob("weightrelay/*/etcd-*"))
    await together(*(start() for start in starts))
    await r.cli("restore")
    await bad_log.heal()
    await r.new_trainer()
    await r.versions(4)
    await r.cli("prune", "--keep", 1)
    await r.export(kept, "kept")
    await r.cli("rollback", kept, version=kept)
    is_over = True
    await asking
    await together(*batches)
