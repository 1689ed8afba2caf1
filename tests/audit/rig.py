"""A cluster of real processes with TLS, a network namespace for each, its load, its faults, and the record.

It judges nothing. Of the project it uses the local launcher, the command line, `Publisher`, `attach` and HTTP.
"""

import asyncio
import contextlib
import fcntl
import itertools
import json
import os
import random
import re
import shutil
import signal
import ssl
import struct
import subprocess
import sys
import time
import traceback
import zlib
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from unittest.mock import patch

import aiohttp
from msgspec.structs import replace

import weightrelay
from tests.audit import weights
from tests.audit.clients import Record
from tests.audit.lab import Lab
from tests.net.by_hand import status_of
from tests.stored import stored
from weightrelay.config import EngineSettings, Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.namespaces import Namespaces
from weightrelay.local.network import Host
from weightrelay.net.compatibility import HEADERS

now, sleep, thread, together = time.monotonic, asyncio.sleep, asyncio.to_thread, asyncio.gather
FULL_WEIGHTS_S = 112  # the brief's ratio of the model to the link
NIC_OVER_LINK = 10  # so that a NIC is never the excuse
ROUND_TRIPS_S = (0.04, 0.15, 0.09)
STORES, ETCD = [f"store-{n}" for n in (1, 2, 3)], [f"etcd-{n}" for n in (1, 2, 3)]
EXT4_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
FIFREEZE, FITHAW = 0xC0045877, 0xC0045878
READS = "read,pread64,readv,preadv,preadv2"
CLIENTS = [sys.executable, "-m", "tests.audit.clients"]


class Fault:
    """In the record, a fault and its end each have a time before the act and one after it."""

    def __init__(self, rig, t0, undo, kind, **what):
        self.rig, self.undo, self.id, self.text = rig, undo, next(rig.ids), f"{kind} {what}"[:150]
        rig.log("fault", t0=t0, id=self.id, kind=kind, **what)
        rig.say(self.text)

    async def heal(self):
        t0 = now()
        if self.undo:
            await self.undo()
        self.rig.log("heal", t0=t0, id=self.id)
        self.rig.say(f"ended: {self.text}")


class Trainer:
    def __init__(self, host, ranks):
        self.name, self.host, self.ranks, self.process = None, host, ranks, ranks[0]

    async def ask(self, do, **order):
        """Rank 0's answer, once every rank has given one. None if it has died."""
        for process in self.ranks:
            process.stdin.write(json.dumps({"do": do, **order}).encode() + b"\n")
        line, *_ = await together(*(process.stdout.readline() for process in self.ranks))
        return json.loads(line) if line else None


class Rig:
    def __init__(
        self,
        name,
        seed,
        tmp,
        out,
        scale=1,
        megabytes=56,
        regions=2,
        workers=3,
        speed=1,
        engine=False,
        attach=False,
        servers=0,
        long_rollouts=True,
        pinned_every=1,
        own_disks=False,
        slow_uploads=False,
        bucket=False,
        lab=False,
        settings=None,
    ):
        self.name, self.seed, self.tmp, self.out = name, seed, Path(tmp), Path(out)
        self.rng, self.log = random.Random(seed), Record(self.out / "record.jsonl")
        self._prompts = random.Random(f"{seed} prompts")
        self.size = int(megabytes * scale * 1e6)
        self.rate = speed * self.size * 8 / FULL_WEIGHTS_S
        self.engine, self.long_rollouts, self.own_disks, self.slow_uploads = (
            engine,
            long_rollouts,
            own_disks,
            slow_uploads,
        )
        self.settings = {
            key: value(self.size) if callable(value) else value
            for key, value in (settings or {}).items()
        }
        self.servers = servers
        self.has_readers, kind = attach or not engine, "standin" if engine is True else engine
        self.net = Namespaces(self.rate, ROUND_TRIPS_S)
        self.c = (partial(Lab, settings=self.settings) if lab else LocalCluster)(
            self.tmp / "cluster",
            regions,
            workers,
            Settings(**self.settings),
            self.net,
            engine=EngineSettings(kind, allow_attach=attach, servers=[{}] * servers)
            if engine
            else None,
            bucket="local" if bucket else None,
        )
        self.c.hosts["trainer-2"] = Host("trainer-2", "trainer")
        self.regions, self.config = self.c.regions, str(self.c.config_path)
        self.operator = self.c.dir / "machines/operator/cluster.toml" if lab else self.config
        self.ids, self.recipes, self.head, self.has = itertools.count(1), [], 0, {}
        self.last_rollback = None  # until its hold is lifted
        self.off, self.blocks, self.tasks, self.children, self.mounted = set(), [], set(), [], set()
        self.began, self.blocking, self.stopping, self.reader = now(), asyncio.Lock(), set(), None

        self.hung, self.guests, self.pinned = (
            set(),
            {},
            self.workers()[::pinned_every] * self.has_readers,
        )

    def workers(self, region=None):
        return [
            h.name
            for h in self.c.hosts.values()
            if h.role == "worker" and region in (None, h.region)
        ]

    def relays(self, region=None):
        return [
            h.name
            for h in self.c.hosts.values()
            if h.role == "relay" and region in (None, h.region)
        ]

    def say(self, text):
        print(f"{now() - self.began:7.1f} {text}", flush=True)

    def spawn(self, coroutine):
        def done(task):
            self.tasks.discard(task)
            if not task.cancelled() and task.exception():
                self.log(
                    "harness_error",
                    text="".join(traceback.format_exception(task.exception()))[-1500:],
                )

        self.tasks.add(task := asyncio.ensure_future(coroutine))
        task.add_done_callback(done)
        return task

    async def rest(self, low, high=None):
        await sleep(self.rng.uniform(low, high or low))

    # A run.

    async def run(self, scenario):
        self.log(
            "meta",
            scenario=self.name,
            seed=self.seed,
            size=self.size,
            nic=self.rate * NIC_OVER_LINK,
            engine=bool(self.engine),
            servers=self.servers,
            settings=self.settings,
            hosts={h.name: [h.role, h.region] for h in self.c.hosts.values()},
        )
        with self.c:  # From here on, this thread and those that it starts can reach every host.
            asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(32))
            self.read_keys()
            self.http = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=10)
            )
            try:
                await self._warm_up()
                await scenario(self)
                await self.settle(150)
                await sleep(4)
                await self.count_bytes()
                self.log("end")
            except Exception:
                self.log("harness_error", text=traceback.format_exc()[-1500:])
            finally:
                await self._finish()

    async def _warm_up(self):
        """The first version crosses on a quick link. Only then do the link and the NICs get their rates."""
        self.spawn(self._watch_machine())
        if self.own_disks:
            await thread(self._give_disks)
        for region in self.regions:
            await self.set_link(region, 10)
        await self.new_trainer()
        await self.publish(None, how="publish")
        self.reader = await self._child([], "reader", str(self.seed), *self.pinned)
        for worker in self.workers():
            self.spawn(self._load(worker, random.Random(f"{self.seed} {worker}")))
        if not await self.settle(180):
            raise RuntimeError("the first version did not arrive")
        for region in self.regions:
            await self.set_link(region, 1)
        # A publish that returns at once leaves the link the most to do. One that is slow is the easier to hit with a fault.
        for host in self.c.hosts.values():
            if host.region or self.slow_uploads:
                await thread(self.net.shape_nic, host.name, self.rate * NIC_OVER_LINK)
        await sleep(2)
        self.began = self.log("zero")["t"]
        self.spawn(self._watch_usage())
        self.spawn(self._watch_status())
        for worker in self.workers()[::2] if self.long_rollouts else ():
            self.spawn(self._long_load(worker, random.Random(f"{self.seed} {worker} long")))
        await self.versions(2)

    async def _finish(self):
        for name in list(self.hung):  # Nothing can kill a process that waits for such a disk.
            self._thaw(name)
        for task in list(self.tasks):
            task.cancel()
        for child in self.children:
            if child.returncode is None:
                child.kill()
                await child.wait()
        await self.http.close()
        for name in self.c.names:
            self.c.kill(name)
            lines = (
                self.c.log_path(name).read_text(errors="replace").splitlines()
                if name not in ETCD
                else ()
            )
            for line in [line for line in lines if "unexpected error" in line][:3]:
                self.log("bug", node=name, text=line[:200] + " ... " + line[-300:])
        for name in self.mounted:
            subprocess.run(["umount", self.c.data_dir(name)], check=False)
        shutil.copytree(self.c.dir / "logs", self.out / "logs", dirs_exist_ok=True)

    async def _child(self, prefix, kind, *arguments):
        with (self.c.dir / "logs" / f"{kind}.log").open("ab") as errors:
            child = await asyncio.create_subprocess_exec(
                *prefix,
                *CLIENTS,
                kind,
                self.out / "record.jsonl",
                self.config,
                *arguments,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=errors,
            )
        self.children.append(child)
        return child

    async def settle(self, limit=100, workers=None):
        """Waits until the workers serve the head. Whether that took too long is for the checker."""
        end = now() + limit
        while any(self.has.get(w, 0) < self.head for w in workers or self.workers()):
            if now() > end:
                return False
            await sleep(0.1)
        return True

    # The trainer.

    async def start_trainer(self, host="trainer", ranks=1):
        """Its processes, which have opened nothing yet. Ranks share a host: a rank takes any 127.x to be its own."""
        arguments = [host, str(self.seed), str(self.size)]
        processes = [
            await self._child(
                self.c.placements[host].prefix, "trainer", *arguments, str(rank), str(ranks)
            )
            for rank in range(ranks)
        ]
        return Trainer(host, processes)

    async def open_trainer(self, trainer):
        """One try at a new `Publisher`, which has a new name in the record. Says whether it opened."""
        number = next(self.ids)
        trainer.name = f"trainer#{number}"
        leader = f"{self.c.placements[trainer.host].ip}:{20_000 + number % 1000}"
        if "error" in await trainer.ask("open", name=trainer.name, leader=leader):
            return False
        self.trainer = trainer
        return True

    async def new_trainer(self, host="trainer", ranks=1):
        trainer = await self.start_trainer(host, ranks)
        if self.last_rollback:
            if self.last_rollback["code"] == 0 and await self.open_trainer(trainer):
                raise RuntimeError("a restarted trainer could undo the rollback")
            while (await self.cli("unhold"))["code"]:
                await sleep(2)
            self.last_rollback = None
        while not await self.open_trainer(trainer):
            await sleep(2)
        return trainer

    async def publish(
        self,
        kind="step",
        share=0.03,
        *,
        how=None,
        trainer=None,
        at=0,
        meanwhile=None,
        then_freeze=(),
        **options,
    ):
        """Makes the next model, unless `kind` is None, and publishes it at the time `at` or as soon as it can.

        `meanwhile()` is started with the call, and both are waited for. Gives the answer, or None for a trainer that died.
        """
        trainer, how = trainer or self.trainer, how or self.rng.choice(["publish", "submit"])
        if kind:
            self.recipes.append({"kind": kind, "share": share})
            self.log("model", recipe=self.recipes[-1])
        await trainer.ask("prepare", recipes=self.recipes)
        await sleep(max(0, at - now()))
        await self.count_bytes()
        self.called = t0 = now()
        call = asyncio.ensure_future(
            trainer.ask(
                how, id=next(self.ids), options=options, then_freeze=[*map(self.c.pid, then_freeze)]
            )
        )
        beside = self.spawn(meanwhile()) if meanwhile else None
        answer = await call
        if answer is None and trainer.name not in self.off:
            self.log("died", node=trainer.name, text="see logs/trainer.log")
        self.head = max(self.head, (answer or {}).get("tag", 0))
        self.say(
            f"{how} {kind}: {answer and {k: answer[k] for k in ('tag', 'size', 'error', 'why') if k in answer}} in {now() - t0:.1f} s"
        )
        if beside:
            await beside
        return answer

    async def versions(self, count, every=6.0):
        """Ordinary steps, a fifth of them uneven."""
        for _ in range(count):
            kind = "experts" if self.rng.random() < 0.2 else "step"
            await self.publish(
                kind,
                self.rng.uniform(0.015, 0.04),
                at=self.called + every * self.rng.uniform(0.9, 1.1),
            )

    @contextlib.asynccontextmanager
    async def training(self, every=6.0):
        """Publishes ordinary steps while the block runs."""

        async def loop():
            while not stop:
                await self.versions(1, every)

        stop, task = False, self.spawn(loop())
        yield
        stop = True
        await task

    async def kill_trainer(self, trainer=None):
        trainer, t0 = trainer or self.trainer, now()
        self.off.add(trainer.name)
        for process in trainer.ranks:
            if process.returncode is None:
                process.kill()
                await process.wait()
        await Fault(self, t0, None, "killed", node=trainer.name).heal()

    async def freeze_trainer(self, trainer):
        async def undo():
            trainer.process.send_signal(signal.SIGCONT)

        t0 = now()
        trainer.process.send_signal(signal.SIGSTOP)
        return Fault(self, t0, undo, "frozen", node=trainer.name)

    async def strike_rank(self, rank, how):
        """`how` is "freeze" or "kill". After a kill the trainer has to be replaced."""

        async def undo():
            process.send_signal(signal.SIGCONT)

        t0, process = now(), self.trainer.ranks[rank]
        if how == "kill":
            self.off.add(self.trainer.name)
        process.send_signal(signal.SIGSTOP if how == "freeze" else signal.SIGKILL)
        kind, undo = ("frozen", undo) if how == "freeze" else ("killed", None)
        return Fault(self, t0, undo, kind, node=self.trainer.name, rank=rank)

    # The command line.

    async def cli(self, command, *arguments, limit=150, config=None, **notes):
        t0, only_reads = now(), command in ("status", "wait", "export")
        child = await asyncio.create_subprocess_exec(
            sys.executable,
            "-B",
            "-m",
            "weightrelay",
            command,
            *map(str, arguments),
            "--config",
            config or (self.operator if only_reads else self.config),
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        self.children.append(child)
        try:
            out, errors = (
                text.decode(errors="replace")
                for text in await asyncio.wait_for(child.communicate(), limit)
            )
        except TimeoutError:
            child.kill()
            out, errors = "", f"no end within {limit} s"
        event = {
            "t0": t0,
            "t": now(),
            "command": command,
            "arguments": arguments,
            "code": await child.wait(),
            "why": errors[-300:],
            "crashed": "Traceback" in errors,
            "no_space": bool(re.search("is full|no room", errors)),
            **notes,
        }
        if found := re.search(r"version (\d+) ([0-9a-f]{64})(?:: a delta of ([\d,]+))?", out):
            event |= {
                "tag": int(found[1]),
                "hash": found[2],
                "size": int((found[3] or "0").replace(",", "")),
            }
            self.head = max(self.head, event["tag"])
        if command == "rollback":
            self.last_rollback = event
        if command == "status" and out.startswith("{"):
            status = json.loads(out)
            event |= {
                "head": (status["head"] or {}).get("version"),
                "why": str(status["risks"])[:300],
                "listed": [worker for worker in self.workers() if f'"{worker}"' in out],
            }
        elif command == "export" and event["code"] == 0 and "--folder" in arguments:
            files = {
                str(path.relative_to(arguments[1])): path
                for path in Path(arguments[1]).rglob("*.*")
            }
            event["seen"] = weights.hash_of(
                weights.read_safetensors(files.pop("model.safetensors"))
            )
            event["files"] = weights.digests(
                {name: path.read_bytes() for name, path in files.items()}
            )
            shutil.rmtree(arguments[1])
        elif command == "export" and event["code"] == 0:
            event["seen"] = await thread(
                lambda: weights.hash_of(weights.read_safetensors(arguments[1]))
            )
            Path(arguments[1]).unlink()
        if command != "status":
            self.say(
                f"{command} {arguments[-1:]}: exit {event['code']} in {now() - t0:.1f} s {errors[-200:].strip()}"
            )
        return self.log("cli", **event)

    async def export(self, version, shows=None, folder=False):
        """`shows` names the check that this very export is for."""
        path = str(self.tmp / f"export-{next(self.ids)}.safetensors")
        return await self.cli(
            "export",
            "-o",
            path,
            *["--folder"] * folder,
            "--version",
            version,
            version=version,
            shows=shows,
        )

    # Clients.

    def read_keys(self):
        self.tls = weightrelay.worker_tls(self.c.dir / "keys/trust/ca.pem")
        self.key = self.c.rollout_credentials()[1]

    async def _request(self, e, worker, path, body, read, limit, **event):
        event |= {"w": worker, "t0": now()}
        try:
            async with self.http.request(
                "POST" if body else "GET",
                (self.guests.get(worker) or self.c.url(worker)) + path,
                json=body,
                headers=self.key,
                ssl=self.tls,
                timeout=aiohttp.ClientTimeout(limit),
            ) as reply:
                event |= {"t1": now(), "code": reply.status}
                if reply.status == 200:
                    event |= await read(reply)
                else:
                    event["why"] = (await reply.text())[:200]
        except (aiohttp.ClientError, OSError, TimeoutError) as error:
            event |= {
                "t1": now(),
                "code": 0,
                "why": repr(error)[:100],
                "hung": isinstance(error, TimeoutError),
            }
        if e == "roll" and event["code"] == 200:
            self.has[worker] = max(self.has.get(worker, 0), event["tag"] or 0)
        self.log("guest" if worker in self.guests and e != "across" else e, **event)

    def new_prompt(self):
        return self._prompts.randbytes(6).hex()

    def rollout(
        self, worker, tokens=2, interval=0.01, minimum=None, across=False, route=None, wanted=None
    ):
        """`route` is one of the engine's own, which takes a completion's body. `wanted` names a version."""
        prompt, limit = self.new_prompt(), 50 + tokens * interval
        body = {"max_tokens": tokens, "token_interval_s": interval}

        def tagged(reply, tags, made, finished):
            number = reply.headers.get("X-Weights-Version")
            header = (number and int(number), reply.headers.get("X-Weights-Hash"))
            others = [*{*tags} - {header}]
            return {
                "tag": header[0],
                "hash": header[1],
                "other_tags": others,
                "tokens": made,
                "finished": finished,
            }

        async def plain(reply):
            got = await reply.json()
            return tagged(
                reply, [(got.get("version"), got.get("hash"))], got["tokens"], got["finished"]
            )

        async def openai(reply):
            if body["stream"]:
                lines = [line[6:] async for line in reply.content if line.startswith(b"data: {")]
                chunks = [*map(json.loads, lines)]
            else:
                chunks = [await reply.json()]
            if "error" in chunks[-1]:
                return {"code": 503, "why": str(chunks[-1])[:200]}
            choices = [choice for chunk in chunks for choice in chunk["choices"]]
            tags, finish = (
                [(c.get("weights_version"), c.get("weights_hash")) for c in chunks],
                choices[-1]["finish_reason"],
            )
            return tagged(
                reply,
                tags,
                [t for c in choices for t in c.get("token_ids") or ()],
                finish == "length",
            ) | {"finish": finish, "spans": choices[-1].get("weights_spans")}

        notes = {"prompt": prompt, "asked": tokens, "minimum": minimum}
        if not self.engine:
            return self._request(
                "roll", worker, "/rollout", body | {"prompt": prompt}, plain, limit, **notes
            )
        body |= {
            "model": "policy",
            "return_token_ids": True,
            "stream": prompt[0] < "8",
            "min_weights_version": minimum,
        }
        body |= {"across_versions": True} if across else {}
        e, notes["route"] = "spanned" if across else "routed" if route else "roll", route
        if wanted is not None:
            e, notes["wanted"], body = "named", wanted, body | wanted
        if route or prompt[1] < "8":
            body["prompt"] = prompt
            return self._request(
                e, worker, route or "/v1/completions", body, openai, limit, **notes
            )
        body["messages"], notes["prompt"] = (
            [{"role": "user", "content": prompt}],
            f"user: {prompt}\nassistant:",
        )
        return self._request(e, worker, "/v1/chat/completions", body, openai, limit, **notes)

    def pin(self, worker, hold=0, as_file=False):
        order = {"w": worker, "hold": hold, "as_file": as_file}
        self.reader.stdin.write(json.dumps(order).encode() + b"\n")

    def end_pins(self, worker):
        self.reader.stdin.write(json.dumps({"w": worker}).encode() + b"\n")

    async def _load(self, worker, rng):
        """A frozen worker is asked too, though less often: those requests wait in its socket."""

        async def status(reply):
            got = await reply.json()
            return {
                "state": got["state"],
                "tag": got["version"],
                "hash": got["hash"],
                "why": got["reason"] or got.get("delay"),
            }

        async def ready(_):
            return {}

        for turn in itertools.count():
            await sleep(rng.uniform(0.3, 0.7) * (5 if worker in self.c.paused else 1))
            if worker not in self.off - self.stopping:
                self.spawn(self.rollout(worker))
                if turn % 2:
                    self.spawn(self._request("status", worker, "/status", None, status, 50))
                elif turn % 4:
                    self.spawn(self._request("ready", worker, "/readyz", None, ready, 50))

    async def _long_load(self, worker, rng):
        while True:
            await sleep(rng.uniform(0, 12))
            seconds = min(40, rng.lognormvariate(2, 0.8))
            if rng.random() < 0.3 and self.has_readers:
                self.pin(worker, seconds)
                await sleep(seconds)
            else:
                await self.rollout(worker, int(seconds * 2) + 1, 0.5)

    async def knock(
        self, who, node, path, *, may=False, certificate=None, key=None, body=None, scheme="https"
    ):
        """One request with just these credentials. `may` says whether the documents let it in."""
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
        if certificate:
            tls.load_cert_chain(certificate)
        try:
            async with self.http.request(
                "POST" if body else "GET",
                f"{scheme}://{self.c.address(node)}{path}",
                json=body,
                headers=key if may else HEADERS | (key or {}),
                ssl=tls,
                timeout=aiohttp.ClientTimeout(10),
            ) as reply:
                code = reply.status
        except (aiohttp.ClientError, OSError, TimeoutError):
            code = 0
        if path.startswith("/subscribe/"):
            code = await asyncio.to_thread(status_of, self.c.address(node), tls, path)
        self.log("door", who=who, node=node, path=path, may=may, code=code)

    # Gauges.

    async def count_bytes(self):
        def count():
            t0, sent = now(), {}
            links = {region: list(self.net.link_bytes(region)) for region in self.regions}
            for relay in self.relays():
                with contextlib.suppress(OSError):
                    rows = Path(f"/proc/{self.c.pid(relay)}/net/dev").read_text().splitlines()
                    sent[relay] = next(
                        (int(row.split()[9]) for row in rows if row.split()[0] == "nic:"), None
                    )
            self.log("bytes", t0=t0, links=links, sent=sent)

        await thread(count)

    async def _watch_usage(self):
        def used(folder):
            sizes = {}
            for parent, _, names in os.walk(folder):
                for name in names:
                    with contextlib.suppress(OSError):
                        found = os.lstat(Path(parent, name))
                        sizes[found.st_ino] = found.st_size
            return sum(sizes.values())

        def measure():
            self.log(
                "usage",
                disk={name: used(self.c.data_dir(name)) for name in STORES + self.relays()},
                shm={name: used(self.c.cluster.shm_dir(name)) for name in self.workers()},
            )

        while True:
            await self.count_bytes()
            await thread(measure)
            await sleep(4)

    async def _watch_status(self):
        rng = random.Random(f"{self.seed} status")
        while True:
            await sleep(rng.uniform(20, 40))
            await self.cli("status", "--json", limit=60)

    async def _watch_machine(self):
        """Each second: how long this process overslept, the longest that a node waited for a core, and an fsync's time."""

        def sync():
            t0 = now()
            os.pwrite(probe, b"x" * 4096, 0)
            os.fsync(probe)
            return now() - t0

        probe, waited, syncing = os.open(self.tmp / "probe", os.O_WRONLY | os.O_CREAT), {}, None
        while True:
            syncing, overslept, queued = syncing or self.spawn(thread(sync)), 0.0, 0.0
            for _ in range(10):
                t0 = now()
                await sleep(0.1)
                overslept += max(0, now() - t0 - 0.105)
            for name in set(self.c.names) - self.off:
                if not self.c.running(name):
                    self.off.add(name)
                    self.log("died", node=name, text=self.c.last_words(name).split(" (see ")[0])
                    continue
                with contextlib.suppress(OSError, IndexError):
                    total = (
                        int(
                            Path(f"/proc/{(pid := self.c.pid(name))}/schedstat")
                            .read_text()
                            .split()[1]
                        )
                        / 1e9
                    )
                    queued, waited[pid] = max(queued, total - waited.get(pid, total)), total
            if self.reader and self.reader.returncode is not None and "reader" not in self.off:
                self.off.add("reader")
                self.log("died", node="reader", text=f"exit {self.reader.returncode}")
            fsync, syncing = (syncing.result(), None) if syncing.done() else (1.0, syncing)
            self.log(
                "gauge",
                overslept=round(overslept, 3),
                queued=round(queued, 3),
                fsync=round(min(fsync, 1), 3),
            )

    # Faults. Each gives a Fault, whose heal() ends it.

    async def hold(self, fault, low, high=None):
        fault = await fault
        await self.rest(low, high)
        await fault.heal()

    async def freeze(self, name):
        t0 = now()
        await thread(self.c.pause, name)
        return Fault(self, t0, lambda: thread(self.c.resume, name), "frozen", node=name)

    async def stall(self, name, seconds):
        """Too short and too frequent for the record: note a fault that covers them all."""
        await thread(self.c.pause, name)
        await sleep(seconds)
        await thread(self.c.resume, name)

    async def slow_nic(self, name, speed, way="both"):
        """As a multiple of the link's rate, for what it sends ("out") or both ways. It counts as out."""

        def shape(bits, way):
            if way == "both":
                return self.net.shape_nic(name, bits)
            shaper = f"handle 2: tbf rate {bits:.0f}bit burst 3028 limit 40000"
            return self.net.inside(name).tc(f"qdisc replace dev nic root {shaper}")

        t0, is_shaped = now(), self.c.hosts[name].region or self.slow_uploads
        usual = self.rate * NIC_OVER_LINK if is_shaped else 10e9
        await thread(shape, self.rate * speed, way)
        return Fault(
            self, t0, lambda: thread(shape, usual, "both"), "doubtful", node=name, slow=way
        )

    async def kill(self, name, disk="own", *, silently=False, since=None, cut=True, options=()):
        """`disk` is what it has when it is back: "own", "old" (see keep_disk), "empty", or "synced" (see own_disks).

        A machine that goes `silently` resets no connection.
        """
        t0, dark = since or now(), ([name], [other for other in self.c.hosts if other != name])
        self.off.add(name)
        self.has.pop(name, None)
        if silently:
            await self._set_blocks(add=[dark])
        is_measured, files = disk == "synced" and cut and name in self.relays(), {}
        before = await thread(self._pieces_on, name) if is_measured else set()
        if disk == "synced" and cut:
            self.cut_power(name)
        await thread(self.c.wipe if disk == "empty" else self.c.kill, name)
        if disk == "old":
            await thread(shutil.rmtree, self.c.data_dir(name), True)
            (self.tmp / f"old-{name}").rename(self.c.data_dir(name))
        if disk == "synced":
            await thread(subprocess.run, ["umount", self.c.data_dir(name)], check=True)
            await thread(self._mount, name)
        if is_measured:
            after = await thread(self._pieces_on, name)
            files = {
                "destroyed": {path: size for path, size, _ in before - after},
                "survived": [path for path, _, _ in before & after],
            }

        async def undo():
            if silently:
                await self._set_blocks(remove=[dark])
            await self._start(name, options)

        return Fault(self, t0, undo, "down", node=name, disk=disk, **files)

    def _pieces_on(self, name):
        """The path, size and checksum of each piece and manifest. Reading them syncs nothing."""
        root, found = self.c.data_dir(name) / "attempts", set()
        for piece in stored(root, "*/*"):  # Two relays may hold a piece in different packs.
            with contextlib.suppress(FileNotFoundError):
                data = piece.read_bytes()
                found.add((str(piece.path.relative_to(root)), len(data), zlib.crc32(data)))
        return found

    async def stop(self, name, how=signal.SIGTERM):
        """SIGUSR1 has a worker keep its buffers."""
        t0, pid, ended = now(), self.c.pid(name), None
        self.off.add(name)
        self.stopping.add(name)
        draining = Fault(self, t0, None, "doubtful", node=name)
        os.kill(pid, how)
        while not ended and now() < t0 + 45:
            await sleep(0.05)
            ended = os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        self.stopping.discard(name)
        left = [
            p.name
            for p in self.c.cluster.shm_dir(name).glob("*")
            if p.is_file() and p.stat().st_size > 1e6
        ]
        self.log(
            "stopped",
            t0=t0,
            node=name,
            left=left,
            keeps=how == signal.SIGUSR1,
            code=ended
            and (ended.si_status if ended.si_code == os.CLD_EXITED else -ended.si_status),
        )
        fault = await self.kill(name)
        await draining.heal()
        return fault

    async def move(self, name):
        """A store or a relay is lost, and an empty one takes its place in cluster.toml, at another port."""
        fault, old = await self.kill(name, "empty"), self.c.address(name)
        new = f"{old.split(':')[0]}:{19_000 + next(self.ids)}"
        edited = self.c.config_path.with_suffix(".edited")
        edited.write_text(self.c.config_path.read_text().replace(f'"{old}"', f'"{new}"'))
        edited.replace(self.c.config_path)
        self.c._nodes[name] = replace(self.c._nodes[name], address=new)
        self.log("moved", node=name)
        await fault.heal()

    async def _start(self, name, options=()):
        await thread(self.c.start, name, True, options)
        self.off.discard(name)

    async def keep_disk(self, *names):
        """Copies their disks as they are at one moment, for kill(name, "old")."""
        faults = await together(*map(self.freeze, names))
        for name in names:
            shutil.rmtree(self.tmp / f"old-{name}", ignore_errors=True)
        await together(
            *(
                thread(
                    subprocess.run,
                    [
                        "cp",
                        "-a",
                        "--sparse=always",
                        self.c.data_dir(name),
                        self.tmp / f"old-{name}",
                    ],
                    check=True,
                )
                for name in names
            )
        )
        await heal(*faults)

    async def cut(self, region, way="both"):
        t0 = now()
        await thread(self.net.cut, region, down=way != "up", up=way != "down")
        return Fault(self, t0, lambda: thread(self.net.heal, region), "cut", region=region, way=way)

    async def block(self, senders, receivers, way="both"):
        """Loses what these hosts send to those ("out"), or get from them ("in"), or both."""
        t0, blocks = (
            now(),
            [(senders, receivers)] * (way != "in") + [(receivers, senders)] * (way != "out"),
        )
        await self._set_blocks(add=blocks)
        return Fault(
            self,
            t0,
            lambda: self._set_blocks(remove=blocks),
            "block",
            these=senders,
            those=receivers,
            way=way,
        )

    async def _set_blocks(self, add=(), remove=()):
        async with self.blocking:
            for block in remove:
                self.blocks.remove(block)
            freed = {sender for senders, _ in remove for sender in senders}
            await thread(self.net.unblock, freed)
            for senders, receivers in [*add, *((freed & {*s}, r) for s, r in self.blocks)]:
                await thread(self.net.block, senders, receivers)
            self.blocks += add

    async def set_link(self, region, speed):
        """As a multiple of the scenario's rate."""
        await thread(
            self.net.shape_link,
            region,
            self.rate * speed,
            ROUND_TRIPS_S[self.regions.index(region)],
        )
        self.log("rate", region=region, bits=self.rate * speed)

    def note_fault(self, kind, **what):
        """ "log": the log is lost or has gone backwards. "doubtful": a node that can't be counted on."""
        return Fault(self, now(), None, kind, **what)

    def _flip(self, path):
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            size = os.fstat(file.fileno()).st_size
            at = self.rng.randrange(size // 4, size)
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 4]), at)

    async def rot_disk(self, name):
        """Flips a bit in each of its larger files."""
        t0 = now()
        paths = [
            p for p in self.c.data_dir(name).rglob("*") if p.is_file() and p.stat().st_size > 20_000
        ]
        for path in paths:
            self._flip(path)
        await Fault(self, t0, None, "disk_rot", node=name, files=len(paths)).heal()

    async def rot_memory(self, worker, standby=False):
        """Flips a bit in a buffer, and pins the worker often for a while."""

        def flip():
            if not self.has_readers:
                version = self.c.status(worker)["buffer_version"]
                self._flip(next(self.c.cluster.shm_dir(worker).glob("*.safetensors")))
                return version
            with weightrelay.attach(self.config, worker).pin() as pinned:
                others = [
                    p
                    for p in pinned._path.parent.glob("*" + pinned._path.suffix)
                    if not p.samefile(pinned._path)
                ]
                self._flip(others[0] if standby else pinned._path)
                return pinned.version

        async def look():
            for _ in range(30 * self.has_readers):
                self.pin(worker)
                await sleep(1)

        t0 = now()
        with contextlib.suppress(weightrelay.Stale, weightrelay.PinRevoked):
            await Fault(
                self, t0, None, "memory_rot", node=worker, tag=await thread(flip), standby=standby
            ).heal()
            self.spawn(look())

    # Disks that can lose power: an ext4 image each, which is shut down without a flush.

    def _give_disks(self):
        roles = ("etcd", "store") if self.own_disks is True else self.own_disks
        names = [host.name for host in self.c.hosts.values() if host.role in roles]
        self.off.update(names)
        for name in names:
            self.c.kill(name)
        for name in names:
            with (self.tmp / f"{name}.img").open("wb") as image:
                image.truncate(int(max(600e6, 8 * self.size)))
            subprocess.run(
                [
                    "mkfs.ext4",
                    "-q",
                    "-m0",
                    "-E",
                    "lazy_itable_init=1,lazy_journal_init=1",
                    "-d",
                    self.c.data_dir(name),
                    image.name,
                ],
                check=True,
            )
            shutil.rmtree(self.c.data_dir(name))
            self.c.data_dir(name).mkdir()
            self._mount(name)
            self.mounted.add(name)
            self.c.start(name)
        self.off.clear()

    def _mount(self, name):
        folder = self.c.data_dir(name)
        # A store's journal is committed only when it asks. A relay never asks, and gets ext4's default.
        commit_s = 5 if name in self.relays() else 600
        subprocess.run(
            [
                "mount",
                "-o",
                f"loop,discard,noinit_itable,commit={commit_s}",
                self.tmp / f"{name}.img",
                folder,
            ],
            check=True,
        )
        shutil.rmtree(folder / "lost+found", ignore_errors=True)
        folder.chmod(0o700)

    def _control(self, name, request, argument=0):
        folder = os.open(self.c.data_dir(name), os.O_RDONLY)
        try:
            is_loop = os.major(os.fstat(folder).st_dev) == 7
            if (
                name not in self.mounted
                or not is_loop
                or not os.path.ismount(self.c.data_dir(name))
            ):
                raise RuntimeError(f"{name} is not on a loop device of ours")
            fcntl.ioctl(folder, request, struct.pack("I", argument))
        finally:
            os.close(folder)

    def cut_power(self, name):
        self._control(name, EXT4_SHUTDOWN, NO_LOG_FLUSH)

    def _thaw(self, name):
        self._control(name, FITHAW)
        self.hung.discard(name)

    def _fill(self, name):
        """With a file that has no name, and so goes when it is closed."""
        ballast, size, step = os.open(self.c.data_dir(name), os.O_TMPFILE | os.O_WRONLY), 0, 1 << 28
        while step >= 4096:
            try:
                os.posix_fallocate(ballast, size, step)
                size += step
            except OSError:
                step //= 2
        return ballast

    async def spoil_disk(self, name, how):
        """Under a running node. "failing": it gives errors, until a reboot. "hung": no write ends. Or "full"."""
        t0 = now()
        # A member of etcd can do nothing without its disk.
        doubt = self.note_fault("doubtful", node=name) if name in ETCD else None
        if how == "full":
            ballast = await thread(self._fill, name)
        elif how == "hung":
            self.hung.add(name)
            await thread(self._control, name, FIFREEZE)
        else:
            self.cut_power(name)

        async def undo():
            if how == "full":
                os.close(ballast)
            elif how == "hung":
                self._thaw(name)
            if how == "failing" or not self.c.running(name):
                await heal(
                    await self.kill(name, "synced" if how == "failing" else "own", cut=False)
                )
            if doubt:
                await sleep(3)
                await doubt.heal()

        return Fault(self, t0, undo, "disk", node=name, how=how)

    async def fail_reads(self, name):
        """Reads of the files that it has now give EIO for a while. The disk loses nothing."""
        t0, paths = now(), [path for path in self.c.data_dir(name).rglob("*") if path.is_file()]
        tracer = await asyncio.create_subprocess_exec(
            "strace",
            "-qf",
            "-o/dev/null",
            f"-p{self.c.pid(name)}",
            f"-einject={READS}:error=EIO",
            *(f"-P{path}" for path in paths),
        )
        self.children.append(tracer)

        async def undo():
            tracer.terminate()
            await tracer.wait()

        return Fault(self, t0, undo, "disk", node=name, how="failing reads")

    async def etcd_leader(self):
        while True:
            for name in ETCD:
                status = await thread(self.c.status, name)
                if status.get("leader") == status["header"]["member_id"]:
                    return name
            await sleep(1)

    async def bucket_takes_uploads(self):
        return await thread(self.c.bucket_takes_uploads)

    async def start_unadmitted(self, member):
        """With no data and its old name, as the units in deploy/ would. Nobody has removed it and added it again."""
        guard = [str(Path(__file__).parents[2] / "deploy/etcd-guard"), str(self.c.data_dir(member))]
        with patch.object(self.c, "_readmit"):
            command = [*guard, *self.c._etcd_command(member)]
        with patch.object(self.c, "_etcd_command", return_value=command):
            await thread(self.c.start, member, False)
        self.off.discard(member)


async def heal(*faults):
    await together(*(fault.heal() for fault in faults))
