"""More scenarios: what the documents offer beside plain versions and rollouts. See scenarios.py."""

import asyncio
import itertools
import shutil
import subprocess
import sys

import openai

from tests.audit import weights
from tests.audit.clients import failure
from tests.audit.incidents import after, lose_log
from tests.audit.rig import STORES, heal, now, sleep, thread, together
from tests.audit.scenarios import scenario
from weightrelay import segments

PROGRAM = [sys.executable, "-B", "-m", "weightrelay"]


async def run(r, *arguments, host=None):
    child = await asyncio.create_subprocess_exec(
        *(r.c.placements[host].prefix if host else ()),
        *PROGRAM,
        *map(str, arguments),
        stdout=subprocess.DEVNULL,
        stderr=(r.c.dir / "logs" / (log := f"{arguments[0]}-{next(r.ids)}.log")).open("wb"),
    )
    r.children.append(child)
    child.log = r.c.dir / "logs" / log
    return child


async def ending(child, limit=60):
    try:
        await asyncio.wait_for(child.wait(), limit)
    except TimeoutError:
        child.kill()
    said = child.log.read_text(errors="replace")
    return {"code": await child.wait(), "why": said[-300:], "crashed": "Traceback" in said}


@scenario(150, regions=1, workers=8, megabytes=14, speed=2, long_rollouts=False)
async def bad_peer(r):
    """Deltas of one size: with no fault, and then beside one worker that is frozen, dead or slow."""

    async def steps(count):
        for _ in range(count):
            await r.publish("step", 0.08, at=r.called + 7)
            await r.settle(40, others)

    others = r.workers()
    await r.settle()
    r.log("alike")
    await steps(4)
    for fault in (r.freeze, lambda w: r.kill(w, silently=True), lambda w: r.slow_nic(w, 0.05)):
        bad, *others = r.rng.sample(r.workers(), len(r.workers()))
        await sleep(max(0, r.called + 6 - now()))
        out = await fault(bad)
        await steps(3)
        await out.heal()
        await r.settle()


@scenario(
    130,
    regions=1,
    workers=2,
    megabytes=42,
    speed=16,
    settings={"link_limit_mbit_per_s": {"us": 16}},
)
async def link_limit(r):
    """The limit is a third of the link. Large deltas cross with both relays, with one frozen, and as it wakes."""
    await r.publish("dense", 0.6)
    await r.settle()
    frozen = await r.freeze(r.rng.choice(r.relays()))
    await r.publish("dense", 0.6, at=r.called + 6)
    await r.settle()
    await r.publish("dense", 0.6, at=r.called + 6)
    await r.rest(2, 5)
    await frozen.heal()
    await r.settle()
    await r.versions(2)


@scenario(170, regions=1, workers=2, megabytes=14, speed=8)
async def small_files(r):
    """Files come, change, stay and go: over restarts, new layouts, a rollback and a restore. Then torch publishes."""

    def some(*names):
        return {name: r.rng.randbytes(r.rng.randrange(1, 5000)).hex() for name in names}

    async def publish(kind="step", **options):
        await r.publish(kind, **options)
        await r.settle()
        for worker in r.workers():
            r.pin(worker)
        await r.export(r.head, folder=True)

    await publish(files=some("config.json", "tokenizer.json"))
    good = r.head
    await publish()
    await r.new_trainer()
    await heal(await r.kill(r.rng.choice(r.workers()), "empty"))
    await publish("add")
    await publish(files=some("config.json", "additional_chat_templates/tools.jinja"))
    await publish("reshape", new_layout=True, keep_files=True)
    await publish("reshape", new_layout=True)
    await r.cli("rollback", good, version=good)
    await r.export(r.head, folder=True)
    bad_log = await lose_log(r)
    await r.cli("restore")
    await bad_log.heal()
    await r.export(r.head, folder=True)
    await r.new_trainer()
    await publish(new_layout=True, files=some("config.json"))
    await publish(files={})


@scenario(70, regions=1, workers=2, megabytes=14, speed=4)
async def masters(r):
    """A torch trainer has FP32 masters, as strided views, one of them tied. Meanwhile files are diffed and patched."""
    patching = r.spawn(patch_files(r))
    for _ in range(4):
        await r.publish(how="publish", masters=True)
    await r.export(r.head)
    await patching


@scenario(110, regions=1, workers=2, megabytes=14, speed=4, slow_uploads=True)
async def quantized(r):
    """One to three ranks publish FP8 from BF16, and resume. They are killed in mid-publish, a store and a relay fail, and one gives an infinity."""
    await r.publish("projections", new_layout=True)
    for ranks in r.rng.sample([1, 2, 3], 3):
        await r.publish(
            "dense", 0.1, at=r.called + 6, meanwhile=lambda: after(r, 0.02, 0.6, r.kill_trainer)
        )
        trainer = await r.new_trainer(ranks=ranks)
        await trainer.ask("prepare", recipes=r.recipes[:-1])
        await trainer.ask("resume", spoiled=None)
        await r.versions(1)
        store, relay = r.rng.choice(STORES), r.rng.choice(r.relays())
        await r.publish(
            "dense",
            0.15,
            at=r.called + 6,
            meanwhile=lambda: together(r.hold(r.freeze(store), 3, 6), r.hold(r.kill(relay), 1, 4)),
        )
        await r.publish(infinite=True)
        await r.versions(1)
        await r.export(r.head)


async def patch_files(r):
    model, (old, new, other, delta, bad, out) = (
        weights.Model(r.seed, r.size // 4),
        (r.tmp / name for name in ("old", "new", "other", "delta", "bad", "out")),
    )

    async def patch(case, base, given):
        out.unlink(missing_ok=True)
        ended = await ending(await run(r, "patch", base, given, "-o", out))
        made = out.exists() and out.read_bytes()
        r.log("patch", case=case, wrote=out.exists(), same=made == new.read_bytes(), **ended)

    for kind in ("step", "specials", "add", "reshape"):
        weights.write_safetensors(old, model.tensors)
        model.update(kind)
        weights.write_safetensors(new, model.tensors)
        await ending(await run(r, "diff", old, new, "-o", delta))
        await patch("sound", old, delta)
        for source, copy in [(old, other), (delta, bad)]:
            shutil.copy(source, copy)
            r._flip(copy)
        await patch("wrong base", other, delta)
        await patch("damaged", old, bad)
    bad.write_bytes(delta.read_bytes()[: -r.rng.randrange(1, 1000)])
    await patch("cut short", old, bad)


def as_recorded(rollout):
    parts = [{"tag": s.version, "hash": s.hash, "tokens": s.token_ids} for s in rollout.segments]
    return {"parts": parts, "finish": rollout.finish_reason}


@scenario(130, regions=1, workers=3, megabytes=14, speed=2, engine=True, long_rollouts=False)
async def long_rollouts(r):
    """`segments` behind a balancer, which picks the workers in turn. One of those is parted from its relays, and lags."""
    turns = itertools.cycle(r.workers())

    async def balance(request):
        host, port = r.c.address(next(turns)).split(":")
        request.url = request.url.copy_with(host=host, port=int(port))

    async def roll_out(is_chat, pauses):
        prompt, t0 = r.new_prompt(), now()
        options = {"model": "policy", "max_tokens": 80, "token_interval_s": 0.5}
        options["across_versions"] = pauses
        try:
            if is_chat:
                messages, prompt = (
                    [{"role": "user", "content": prompt}],
                    f"user: {prompt}\nassistant:",
                )
                made = await segments.chat(client, messages=messages, **options)
            else:
                made = await segments.complete(client, prompt=prompt, **options)
            answer = as_recorded(made)
        except openai.OpenAIError as error:
            answer = failure(error)
        r.log("segments", t0=t0, prompt=prompt, asked=80, **answer)

    client = openai.AsyncOpenAI(
        base_url=f"{r.c.url(r.workers()[0])}/v1",
        api_key=r.key["Authorization"].split()[1],
        max_retries=10,
        http_client=openai.DefaultAsyncHttpxClient(
            verify=r.tls, trust_env=False, event_hooks={"request": [balance]}
        ),
    )
    async with client, r.training(every=12):
        lagging = r.rng.choice(r.workers())
        others = [name for name in r.c.hosts if name != lagging]
        running = []
        for turn in range(12):
            running += [r.spawn(roll_out(turn % 2, pauses)) for pauses in (False, True)]
            if turn == 4:
                running.append(r.spawn(r.hold(r.block([lagging], others), 20, 25)))
            await r.rest(2, 4)
        await together(*running)


@scenario(130, regions=1, workers=3, megabytes=14, speed=2, engine="tests.audit.engine:Fragile")
async def failing_engines(r):
    """One engine dies, the loads of one fail half way, and one can tell that five versions or more won't load."""

    async def ail(worker, how):
        await r.rest(0, 6)
        path = r.c.data_dir(worker) / "ailment"
        path.write_text(how)
        fault = r.note_fault("doubtful", node=worker, engine=how)
        await r.rest(40, 45)
        await fault.heal()
        path.unlink()

    async with r.training():
        await together(*map(ail, r.rng.sample(r.workers(), 3), ["dead", "torn", "unfit"]))
        await sleep(25)


@scenario(130, regions=1, workers=2, megabytes=14, speed=2)
async def moves(r):
    """Two stores and both relays are replaced at new addresses. The third store then dies, so the old file leads nowhere."""
    *moved, last = r.rng.sample(STORES, 3)
    async with r.training():
        for name in r.rng.sample(moved + r.relays(), 4):
            await r.rest(0, 4)
            await r.move(name)
            await r.cli("wait", "--timeout", 100)
        await r.hold(r.kill(last), 25, 30)
    await r.export(r.head)


@scenario(110, regions=1, workers=2, megabytes=14, speed=2)
async def guests(r):
    """Unlisted workers join: a namesake of a listed one, and then another at its address. Another cluster's nodes try too."""
    host, namesake = r.rng.sample(r.workers(), 2)
    text, name = r.c.config_path.read_text(), r.c.cluster.cluster

    def config(cluster, keys=True):
        """With shared memory of its own, as on another machine."""
        path, shm = r.c.dir / f"guest-{next(r.ids)}.toml", r.tmp / f"shm-{next(r.ids)}"
        shm.mkdir()
        mine = text.replace(name, cluster).replace("[settings]\n", "")
        mine = mine if keys else mine.replace('keys_dir = "keys"', "")
        path.write_text(f'{mine}\n[settings]\nshm_dir = "{shm}"\n')
        return path

    async def visit(cluster, guest):
        where = ["--region", r.regions[0], "--address", ":7999", "--name", guest]
        root = r.tmp / f"guest-{next(r.ids)}"
        child = await run(
            r, "worker", "--config", config(cluster), *where, "--data-root", root, host=host
        )
        r.guests[key := f"guest#{next(r.ids)}"] = f"https://{r.c.placements[host].ip}:7999"
        t0 = now()
        while now() < t0 + 25 or (cluster == name and key not in r.has and now() < t0 + 95):
            await r.rollout(key)
            await sleep(0.5)
        r.log("visit", t0=t0, w=key, welcome=cluster == name)
        if child.returncode is None:
            child.terminate()
        await ending(child)

    async with r.training():
        await visit(name, namesake)
        await visit(name, "later")
        await visit("other", "stranger")
    for node in (r.rng.choice(STORES), r.rng.choice(r.relays())):
        down = await r.kill(node)
        before = await thread(r._pieces_on, node)
        arguments = ["--config", config("other", keys=False), "--name", node]
        ended = await ending(await run(r, r.c.hosts[node].role, *arguments, host=node), 15)
        r.log("stranger", node=node, kept=before == await thread(r._pieces_on, node), **ended)
        await down.heal()
        await r.cli("wait", "--timeout", 100)


@scenario(190, regions=1, workers=2, megabytes=28, speed=4)
async def streams(r):
    """Trainers of one to three ranks publish streams of tensors. In mid-stream a store fails, a rank freezes, and one dies."""

    def publish(kind="step", fault=None, **options):
        meanwhile = fault and (lambda: after(r, 0.2, 1.3, fault))
        return r.publish(kind, at=r.called + 6, stream=stream, meanwhile=meanwhile, **options)

    for ranks, stream in [(1, "own"), (3, "own"), (2, "replicated")]:  # noqa: B007
        await r.kill_trainer()
        await r.new_trainer(ranks=ranks)
        await publish()
        await publish("add", lambda: r.hold(r.kill(r.rng.choice(STORES)), 2, 5))
        await publish("experts", lambda: r.hold(r.strike_rank(ranks - 1, "freeze"), 3, 8))
        await publish("reshape", new_layout=True)
        await publish(fault=lambda: r.hold(r.strike_rank(ranks - 1, "kill"), 0))
    await r.kill_trainer()
    await r.new_trainer()
    await r.versions(1)
    await r.export(r.head)
